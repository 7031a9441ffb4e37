//! W14: a part that is given ahead of the decision counts only if it is what its replica would find afterwards.

use super::*;

const NEIGHBOUR: &str = "k0/other";
/// It holds none of the ranges.
const STRANGER: u32 = 10;

const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

/// Nothing that follows the decision reaches the coordinator.
fn lose_later_parts(cluster: &mut Script) {
    cluster.discard_messages(|_, message| matches!(message, Message::Evaluated(..)));
}

#[test]
fn a_payment_across_ranges_needs_no_round_trip_after_its_decision() {
    let faults: [fn(&mut Script, u32); 3] = [
        |_, _| {},
        |cluster, _| [2, 5].into_iter().for_each(|machine| cluster.kill(machine)),
        // The attempt commits above its id.
        |cluster, coordinator| {
            cluster.set_clock(11, 5);
            assert_eq!(pay(cluster, 11, PAYEE, 0), COMMITTED);
            cluster.discard(move |parcel| (parcel.from.0, parcel.to.0) == (11, coordinator));
        },
    ];
    for (coordinator, fault) in [1, 4, STRANGER].into_iter().flat_map(|it| faults.map(|fault| (it, fault))) {
        let mut cluster = funded(unattended(&RANGES));
        fault(&mut cluster, coordinator);
        lose_later_parts(&mut cluster);
        for expected in [COMMITTED, DECLINED] {
            let call = begin_to_pay(&mut cluster, coordinator, PAYEE, 6);
            assert!(cluster.await_wait(call) < ms(4), "through {coordinator}");
            assert_eq!(verdict(&mut cluster, call), expected);
            cluster.run_for(FORGETTING * 3);
        }
        assert_balance(&cluster, &[1, 3], PAYER, "4");
        assert_balance(&cluster, &[4, 6], PAYEE, "6");
    }
}

#[test]
fn no_early_part_is_asked_for_before_the_upgrade_is_finalized() {
    for versions in SERVED {
        let mut cluster = funded(Script::with(Plan { versions, ..unattended_plan(&RANGES) }));
        assert_eq!(pay(&mut cluster, STRANGER, PAYEE, 6), COMMITTED);
        assert_eq!(cluster.count(Event::EarlyPart) > 0, cluster.map().version().has_early_parts());
    }
}

/// The balance covers one payment, and the wrong one covers both. So that agrees with a replica that knows only the second.
/// The first reaches that replica after its vote: while it waits for its certificate, or when nobody waits for it any more.
#[test]
fn a_replica_that_has_missed_an_earlier_payment_bears_out_no_wrong_balance() {
    let head_starts = [micros(100), micros(400), ms(3)];
    let delays = [micros(300), micros(450), micros(600), ms(2), AT_ONCE];
    for (head_start, delay) in head_starts.into_iter().flat_map(|it| delays.map(|delay| (it, delay))) {
        let mut cluster = with_a_wrong_balance_on(1);
        let cut = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (3, 2));
        let first = begin_to_pay(&mut cluster, 3, NEIGHBOUR, 10);
        cluster.run_for(head_start);
        let second = begin_to_pay(&mut cluster, 1, PAYEE, 10);
        cluster.run_for(delay);
        cluster.lift(cut);
        let verdicts = [first, second].map(|call| verdict(&mut cluster, call));
        assert!(verdicts.contains(&COMMITTED) && verdicts != [COMMITTED; 2], "{head_start:?}, {delay:?}");
        if verdicts[1] != COMMITTED {
            assert_no_money_is_made(cluster);
        }
    }
}

/// The payer's range finds that the balance covers T. The payee's then votes so high that U comes first, and takes it all.
#[test]
fn an_early_part_counts_for_no_other_timestamp() {
    let mut cluster = funded(unattended(&RANGES));
    let slow = cluster.hold(|parcel| parcel.from.0 == STRANGER && RANGES[1].contains(&parcel.to.0));
    let early = cluster.hold_messages(|_, message| gives_part(message));
    let t = begin_to_pay(&mut cluster, STRANGER, PAYEE, 10);
    cluster.run_until(|cluster| cluster.held(early).len() == 2);
    cluster.lift(early);
    let u = begin_to_pay(&mut cluster, 1, NEIGHBOUR, 10);
    cluster.run_for(micros(50));
    cluster.write(4, vec![], vec![Operation::QuietAdd(Key::new(PAYEE), 0)]);
    cluster.run_for(micros(300));
    cluster.lift(slow);
    assert_eq!([t, u].map(|call| verdict(&mut cluster, call)), [DECLINED, COMMITTED]);
    assert_eq!(cluster.count(Event::Retried), 0);
    assert_no_money_is_made(cluster);
}
