//! W4: a forecast seconds the coordinator's part only if it is what the seconder will find.

use tessera_sim::LanePlan;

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
    pay_twice_past_a_seconder_that_cannot_follow(|_| {});
}

#[test]
fn in_a_move_a_seconder_that_cannot_follow_the_coordinator_confirms_no_overdraft() {
    pay_twice_past_a_seconder_that_cannot_follow(|cluster| {
        cluster.hang_chunks(3, ms(500));
        cluster.begin_move(OPERATOR, 1, 3, 4);
        cluster.run_until(|cluster| replica(cluster, 4).is_some_and(|learner| learner.copy.is_some()));
    });
}

fn pay_twice_past_a_seconder_that_cannot_follow(prepare: impl Fn(&mut Script)) {
    for (head_start, loses_notice) in (1..=5).flat_map(|millis| [(ms(millis), false), (ms(millis), true)]) {
        let mut cluster = with_a_wrong_balance_on(1);
        prepare(&mut cluster);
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

fn funded_with_lanes() -> Script {
    funded(Script::with(Plan { lanes: LanePlan::Fixed(2), ..unattended_plan(&RANGES) }))
}

#[test]
fn a_forecast_counts_although_the_turn_has_forked() {
    let mut cluster = funded_with_lanes();
    cluster.discard_messages(|_, message| matches!(message, Message::Evaluated(..)));
    let before = cluster.count(Event::SecondedByForecast);
    assert_eq!(pay(&mut cluster, 1, NEIGHBOUR, 6), COMMITTED);
    assert_eq!(cluster.count(Event::SecondedByForecast), before + 1);
}

/// The coordinator's replica votes a turn after the share has left, and may have announced the first payment in between.
#[test]
fn with_lanes_a_seconder_that_has_missed_an_earlier_payment_confirms_no_overdraft() {
    for head_start in (1..=8).map(|steps| Duration::from_micros(50 * steps)) {
        let mut cluster = funded_with_lanes();
        cluster.plant(1, PAYER, Some("90"));
        let calls = pay_twice_behind_the_seconders_back(&mut cluster, head_start);
        let forks = cluster.report(1).counters.get(Event::TurnForked);
        cluster.run_until(|cluster| cluster.report(1).counters.get(Event::TurnForked) > forks);
        let seconder = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (2, 1));
        cluster.pause(1, Duration::from_micros(300));
        cluster.run_for(Duration::from_micros(400));
        cluster.lift(seconder);
        cluster.run_for(AT_ONCE);
        assert_no_overdraft(&mut cluster, calls);
    }
}

/// The coordinator's own vote is so late that it asks again, and by then it has announced the first payment.
#[test]
fn a_share_that_is_sent_again_vouches_for_no_forecast() {
    let head_starts = (1..=12).map(|steps| Duration::from_micros(50 * steps));
    // Some stall must end after the share is sent again, and before the first payment is recovered.
    for (head_start, stall) in head_starts.flat_map(|it| [80, 90].map(|stall| (it, ms(stall)))) {
        let mut cluster = with_a_wrong_balance_on(1);
        let calls = pay_twice_behind_the_seconders_back(&mut cluster, head_start);
        let seconder = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (2, 1));
        cluster.discard_messages(|parcel, message| {
            parcel.from.0 == 3 && matches!(message, Message::Proposer(_, ToProposer::Vote(_)))
        });
        // That is half a sync.
        cluster.run_for(Duration::from_micros(100));
        cluster.stall_journal(1, stall);
        // Any lost packet has the share sent again. The first payment keeps its accept, or it would be recovered as invalid.
        let loss = cluster.discard(|parcel| {
            (parcel.from.0, parcel.to.0) == (3, 1)
                && !parcel.envelope.messages().any(|it| matches!(it, Message::Share(_, ToShare::Accept(..))))
        });
        cluster.run_for(ms(5));
        cluster.lift(loss);
        cluster.run_for(stall);
        cluster.lift(seconder);
        cluster.run_for(ms(50));
        assert_no_overdraft(&mut cluster, calls);
    }
}

fn pay_twice_behind_the_seconders_back(cluster: &mut Script, head_start: Duration) -> [usize; 2] {
    cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (3, 2));
    let first = begin_to_pay(cluster, 3, NEIGHBOUR, 10);
    cluster.run_for(head_start);
    [first, begin_to_pay(cluster, 1, "k0/third", 10)]
}

#[track_caller]
fn assert_no_overdraft(cluster: &mut Script, calls: [usize; 2]) {
    cluster.lift_all();
    let verdicts = calls.map(|call| verdict(cluster, call));
    assert!(verdicts.contains(&COMMITTED) && verdicts != [COMMITTED; 2], "{verdicts:?}");
}
