//! W4: a forecast seconds the coordinator's part only if it is what the seconder will find.

use super::*;

const NEIGHBOUR: &str = "k0/other";

#[test]
fn a_payment_within_a_range_is_answered_without_a_second_round_trip() {
    let mut cluster = funded(unattended(&RANGES));
    cluster.discard_messages(|_, message| matches!(message, Message::Evaluated(..)));
    for (amount, expected) in [(6, COMMITTED), (6, DECLINED)] {
        let before = cluster.count(Event::SecondedByForecast);
        assert_eq!(pay(&mut cluster, 1, NEIGHBOUR, amount), expected);
        assert_eq!(cluster.count(Event::SecondedByForecast), before + 1);
        cluster.run_for(FORGETTING * 3);
    }
}

#[test]
fn the_third_replica_is_asked_at_once_if_a_forecast_differs() {
    for wrong in [1, 2] {
        let mut cluster = with_a_wrong_balance_on(wrong);
        let call = begin_to_pay(&mut cluster, 1, NEIGHBOUR, 50);
        assert!(cluster.await_wait(call) < AT_ONCE);
        assert_eq!(verdict(&mut cluster, call), DECLINED);
    }
}

/// The balance covers one payment, and the coordinator's wrong one covers both. So it agrees with a seconder that knows only one.
#[test]
fn a_seconder_that_has_missed_an_earlier_payment_confirms_no_overdraft() {
    for head_start in (1..=8).map(|steps| Duration::from_micros(50 * steps)) {
        let mut cluster = with_a_wrong_balance_on(1);
        let cut = cluster.hold_messages(|parcel, _| (parcel.from.0, parcel.to.0) == (3, 2));
        let first = begin_to_pay(&mut cluster, 3, NEIGHBOUR, 10);
        cluster.run_for(head_start);
        let second = begin_to_pay(&mut cluster, 1, "k0/third", 10);
        cluster.run_for(AT_ONCE);
        cluster.lift(cut);
        let verdicts = [first, second].map(|call| verdict(&mut cluster, call));
        assert!(verdicts.contains(&COMMITTED) && verdicts != [COMMITTED; 2], "{head_start:?}: {verdicts:?}");
    }
}

/// The same, but the coordinator has announced the first payment. The seconder lacks its body, or that notice too.
#[test]
fn a_seconder_that_cannot_follow_the_coordinator_confirms_no_overdraft() {
    for (head_start, loses_notice) in (1..=5).flat_map(|millis| [(ms(millis), false), (ms(millis), true)]) {
        let mut cluster = with_a_wrong_balance_on(1);
        cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (3, 2));
        let loss = cluster.discard(move |parcel| loses_notice && (parcel.from.0, parcel.to.0) == (1, 2));
        let first = begin_to_pay(&mut cluster, 3, NEIGHBOUR, 10);
        cluster.run_for(head_start);
        // The notice leaves with this.
        cluster.append(1, &["k0"]);
        cluster.run_for(ms(1));
        cluster.lift(loss);
        let second = begin_to_pay(&mut cluster, 1, "k0/third", 10);
        cluster.run_for(AT_ONCE);
        cluster.lift_all();
        let verdicts = [first, second].map(|call| verdict(&mut cluster, call));
        assert!(verdicts[0] == COMMITTED && verdicts[1] != COMMITTED, "{head_start:?}: {verdicts:?}");
    }
}
