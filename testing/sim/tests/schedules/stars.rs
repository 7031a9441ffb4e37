//! Transfers of one busy account that share its side of an attempt. A story names the mutants that it catches.
//!
//! `k0` is that account. It, `k1`, `k2` and `k3` begin at 100, and their ranges have no node in common.

mod mishaps;

use tessera_model::{Answer, Guard, Key, Operation, Request, Test, Value};
use tessera_protocol::Overrule;
use tessera_protocol::message::ToProposer;
use tessera_protocol::report::{Event, Wait};
use tessera_sim::RuleId;

use super::bundles::{DECLINED, DONE, guard, outcome, pay, put};
use super::tallies::{add, decision, opened, stored, verdict};
use super::*;

const HUB: [u32; 3] = [1, 2, 3];
const FIRST: [u32; 3] = [4, 5, 6];
const SECOND: [u32; 3] = [7, 8, 9];
const COORDINATOR: u32 = 12;

fn layout() -> Plan {
    plan(&[&HUB, &FIRST, &SECOND, &[10, 11, 12]])
}

/// Any two transfers of a turn form a star.
fn bank(mut plan: Plan) -> Script {
    (plan.limits.busy_adds, plan.limits.spokes) = (2, 2);
    open(plan)
}

fn open(plan: Plan) -> Script {
    let mut cluster = opened(plan);
    let call = cluster.write(7, vec![], vec![put("k2", 100), put("k3", 100), put("k1.full", i64::MAX)]);
    assert_eq!(verdict(&mut cluster, call), DONE);
    cluster.run_for(FORGETTING);
    cluster
}

/// Makes `k0` the coordinator's busiest key, for the requests that follow in this turn.
fn warm_up(cluster: &mut Script) {
    for other in ["k3.a", "k3.b", "k3.c"] {
        let call = add(cluster, COORDINATOR, &[("k0", 0), (other, 0)]);
        assert_eq!(verdict(cluster, call), DONE);
    }
}

/// `k1` and `k2` pay `k0` these amounts.
fn pay_merchant(cluster: &mut Script, amounts: [i64; 2]) -> [usize; 2] {
    warm_up(cluster);
    pay_busy_merchant(cluster, amounts)
}

fn pay_busy_merchant(cluster: &mut Script, [first, second]: [i64; 2]) -> [usize; 2] {
    [("k1", "k0", first), ("k2", "k0", second)].map(|it| pay(cluster, COORDINATOR, Operation::QuietAdd, it))
}

fn balance(cluster: &mut Script, machine: u32, key: &str) -> i64 {
    cluster.read(machine, key).parse().unwrap()
}

#[track_caller]
fn end(mut cluster: Script, balances: [i64; 3]) {
    assert!(cluster.count(Event::Star) > 0);
    cluster.lift_all();
    for machine in Vec::from_iter((1..=12).filter(|&machine| !cluster.is_running(machine))) {
        cluster.start(machine);
    }
    cluster.run_for(FORGETTING * 3);
    for ((key, machines), balance) in [("k0", HUB), ("k1", FIRST), ("k2", SECOND)].into_iter().zip(balances) {
        assert_eq!(machines.map(|machine| stored(&cluster, machine, key)), [Some(balance); 3], "{key}");
    }
    cluster.finish();
}

/// The first spoke votes, and is heard no more.
fn lose_first_spoke(cluster: &mut Script) -> RuleId {
    cluster.discard_messages(|parcel, message| {
        let is_share = matches!(message, Message::Share(..)) && !pre_accept(message);
        is_share && [parcel.from.0, parcel.to.0].iter().any(|machine| FIRST.contains(machine))
    })
}

/// `S2-spoke-counts-from-zero`, `S2-whole-part`.
#[test]
fn each_rider_of_a_star_has_its_own_verdict_and_version() {
    for way in BOTH_WAYS {
        let mut cluster = bank(way(layout()));
        let [declined, paid] = pay_merchant(&mut cluster, [500, 20]);
        let capped = vec![Operation::QuietAdd(Key::new("k2"), -1), Operation::QuietAdd(Key::new("k0"), 1)];
        let late = cluster.write(COORDINATOR, guard("k0.open", Test::Exists(true)), capped);
        assert_eq!(
            [declined, paid, late].map(|call| verdict(&mut cluster, call)),
            [DECLINED, DONE, DECLINED]
        );
        assert_eq!([Event::Star, Event::Rider, Event::RiderRetried].map(|it| cluster.count(it)), [1, 3, 0]);

        let resend = cluster.submit(7, cluster.request(paid));
        assert_eq!(cluster.await_reply(resend), Ok(Answer::Recorded(outcome(&mut cluster, paid))));
        end(cluster, [120, 100, 80]);
    }
}

/// `S-waits-for-a-mute-spoke`, `S-all-riders-fail`.
#[test]
fn a_star_goes_on_without_a_spoke_that_does_not_vote() {
    let mut cluster = bank(layout());
    cluster.isolate(&FIRST);
    let [lost, other] = pay_merchant(&mut cluster, [10, 20]);
    assert!(cluster.await_wait(other) < ms(100) && verdict(&mut cluster, other) == DONE);
    assert!(cluster.await_reply(lost).is_err());
    end(cluster, [120, 100, 80]);
}

/// `S1-spokes-accept`, `S2-answers-in-order`, `S2-hub-lags-behind-its-spokes`.
#[test]
fn no_other_rider_waits_for_a_spoke_that_is_lost_after_its_vote() {
    let mut cluster = bank(layout());
    let doubt = lose_first_spoke(&mut cluster);
    let [held, other] = pay_merchant(&mut cluster, [10, 20]);
    assert!(cluster.await_wait(other) < ms(20) && verdict(&mut cluster, other) == DONE);
    assert_eq!(balance(&mut cluster, 7, "k2"), 80);
    let question = cluster.submit(8, Request::Close(cluster.request(other).id().unwrap().clone()));
    assert_eq!(cluster.await_reply(question), Ok(Answer::Recorded(outcome(&mut cluster, other))));

    let delegated = cluster.count(Event::Delegated);
    for _ in 0..50 {
        let later = pay(&mut cluster, 10, Operation::QuietAdd, ("k3", "k0", 1));
        assert!(cluster.await_wait(later) < ms(5));
        cluster.run_for(ms(10));
    }
    assert_eq!((cluster.count(Event::Delegated) - delegated, cluster.reply(held)), (50, None));
    cluster.lift(doubt);
    assert_eq!(verdict(&mut cluster, held), DONE);
    end(cluster, [180, 90, 80]);
}

/// `W14-spokes-unasked`. The hub has witnessed a later time, which the spokes learn of only from the question.
#[test]
fn a_star_needs_no_round_trip_after_its_decision() {
    for lead_ms in [0, 5] {
        let mut cluster = bank(layout());
        warm_up(&mut cluster);
        cluster.set_clock(1, lead_ms);
        add(&mut cluster, 1, &[("k0", 0)]);
        cluster.discard_messages(|_, message| matches!(message, Message::Evaluated(..)));
        let calls = pay_busy_merchant(&mut cluster, [500, 20]);
        assert!(calls.iter().all(|&call| cluster.await_wait(call) < ms(3)));
        assert_eq!(calls.map(|call| verdict(&mut cluster, call)), [DECLINED, DONE]);
        end(cluster, [120, 100, 80]);
    }
}

#[test]
fn a_rider_is_answered_although_the_one_whose_call_began_the_star_has_left() {
    let mut cluster = bank(layout());
    let doubt = lose_first_spoke(&mut cluster);
    warm_up(&mut cluster);
    let [first, held] =
        ["k2", "k1"].map(|it| pay(&mut cluster, COORDINATOR, Operation::QuietAdd, ("k0", it, 10)));
    assert_eq!((verdict(&mut cluster, first), cluster.reply(held)), (DONE, None));
    cluster.run_for(ms(300));
    cluster.lift(doubt);
    assert_eq!(verdict(&mut cluster, held), DONE);
    end(cluster, [80, 110, 110]);
}

/// `S-one-spoke-bypasses-all`, `S-direct-spoke-is-not-counted`.
#[test]
fn a_spoke_that_must_do_without_its_delegate_costs_the_other_spokes_nothing() {
    let mut bypassed = 0;
    for mute in FIRST {
        let mut cluster = bank(layout());
        cluster.discard_messages(move |parcel, it| parcel.from.0 == mute && gives_part(it));
        let direct = cluster.hold_messages(|parcel, message| {
            matches!(message, Message::Share(_, ToShare::Ask { .. }))
                || SECOND.contains(&parcel.to.0) && matches!(message, Message::Share(_, ToShare::Decide(_)))
        });
        let calls = pay_merchant(&mut cluster, [10, 20]);
        assert!(calls.iter().all(|&call| cluster.await_wait(call) < ms(10)));
        cluster.run_for(FORGETTING);
        assert!(
            cluster.held(direct).is_empty() && (1..=9).all(|machine| cluster.report(machine).records == 0)
        );
        bypassed += cluster.count(Event::DelegatesBypassed);
        end(cluster, [130, 90, 80]);
    }
    assert_eq!(bypassed, 2);
}

/// `S-early-word-is-dropped`.
#[test]
fn a_star_is_finished_unasked_although_one_spoke_was_done_before_its_hub_had_the_ruling() {
    for is_direct in [false, true] {
        let mut cluster = hasty_bank();
        warm_up(&mut cluster);
        cluster.run_for(ms(1));
        let mute = if is_direct { FIRST[0] } else { 0 };
        cluster.discard_messages(move |parcel, it| parcel.from.0 == mute && gives_part(it));
        let ruling = hold_ruling_of_hub(&mut cluster);
        let asks = cluster.hold_messages(|_, it| matches!(it, Message::Share(_, ToShare::Ask { .. })));
        assert_eq!(pay_busy_merchant(&mut cluster, [10, 20]).map(|it| verdict(&mut cluster, it)), [DONE; 2]);
        cluster.run_for(ms(9));
        assert!(!cluster.held(ruling).is_empty());
        cluster.lift(ruling);
        cluster.run_for(FORGETTING);
        assert!(cluster.held(asks).is_empty() && (1..=9).all(|machine| cluster.report(machine).records == 0));
        assert_eq!(cluster.count(Event::DelegatesBypassed), u64::from(is_direct));
        end(cluster, [130, 90, 80]);
    }
}

/// `R14-discount-strangers`. 10 holds none of the star's ranges.
#[test]
fn the_early_word_of_a_spoke_outlasts_the_restart_of_a_stranger() {
    let mut cluster = hasty_bank();
    warm_up(&mut cluster);
    cluster.run_for(ms(1));
    let ruling = hold_ruling_of_hub(&mut cluster);
    assert_eq!(pay_busy_merchant(&mut cluster, [10, 20]).map(|it| verdict(&mut cluster, it)), [DONE; 2]);
    cluster.run_for(ms(9));
    restart(&mut cluster, &[10]);
    let call = add(&mut cluster, 10, &[("k0.other", 1)]);
    assert_eq!(verdict(&mut cluster, call), DONE);
    cluster.lift(ruling);
    cluster.run_for(FORGETTING * 2);
    assert_eq!(cluster.count(Event::DelegationCalledOff), 0);
    end(cluster, [130, 90, 80]);
}

/// `S-early-word-covers-all`.
#[test]
fn the_early_word_of_one_spoke_does_not_finish_a_star_that_another_has_yet_to_apply() {
    let mut cluster = hasty_bank();
    warm_up(&mut cluster);
    cluster.run_for(ms(1));
    let ruling = hold_ruling_of_hub(&mut cluster);
    cluster.hold_messages(|parcel, it| {
        FIRST.contains(&parcel.to.0) && matches!(it, Message::Share(_, ToShare::Ruled { .. }))
    });
    let finished = cluster.hold_messages(|parcel, it| {
        SECOND.contains(&parcel.to.0) && matches!(it, Message::Share(_, ToShare::Covered(_)))
    });
    assert_eq!(pay_busy_merchant(&mut cluster, [10, 20]).map(|it| verdict(&mut cluster, it)), [DONE; 2]);
    cluster.run_for(ms(9));
    assert!(!cluster.held(ruling).is_empty());
    cluster.lift(ruling);
    cluster.run_for(ms(9));
    assert!(cluster.held(finished).is_empty());
    end(cluster, [130, 90, 80]);
}

/// Word that an attempt is applied is held back for under 2 ms.
fn hasty_bank() -> Script {
    let mut plan = layout();
    plan.timing.lazy_sync = ms(1) / 20;
    bank(plan)
}

fn hold_ruling_of_hub(cluster: &mut Script) -> RuleId {
    cluster.hold_messages(
        |_, it| matches!(it, Message::Share(_, ToShare::Ruled { partners, .. }) if partners.len() == 2),
    )
}

/// `S1-recovery-commits`. The hub cannot know that the first spoke never voted.
#[test]
fn the_hub_alone_ends_a_star_whose_coordinator_is_lost_with_a_spoke() {
    let mut cluster = bank(layout());
    cluster.isolate(&FIRST);
    pay_merchant(&mut cluster, [10, 20]);
    cluster.run_for(ms(5));
    cluster.crash(COORDINATOR);
    cluster.run_for(ms(200));
    assert_eq!([(1, "k0"), (7, "k2")].map(|(machine, key)| balance(&mut cluster, machine, key)), [100; 2]);
    end(cluster, [100; 3]);
}

#[test]
fn a_coordinator_frees_the_spokes_of_a_hub_that_does_not_vote() {
    let mut cluster = bank(layout());
    warm_up(&mut cluster);
    cluster.isolate(&HUB);
    let calls = pay_busy_merchant(&mut cluster, [10, 20]);
    assert!(calls.iter().all(|&call| cluster.await_reply(call).is_err()));
    assert_eq!([(4, "k1"), (7, "k2")].map(|(machine, key)| balance(&mut cluster, machine, key)), [100; 2]);
    end(cluster, [100; 3]);
}

/// `S1-fast-path`. All vote for the id, and only the spokes hear more from the coordinator.
#[test]
fn a_star_is_not_committed_on_its_votes_alone() {
    let mut cluster = bank(layout().without_delegates());
    warm_up(&mut cluster);
    cluster.withhold(COORDINATOR, &HUB, pre_accept);
    cluster.cut(&HUB, &[FIRST, SECOND].concat());
    pay_busy_merchant(&mut cluster, [10, 20]);
    cluster.run_for(ms(5));
    cluster.crash(COORDINATOR);
    cluster.run_for(ms(500));
    end(cluster, [100; 3]);
}

/// `S1-spoke-decides`. 4 and 5 have voted, and 4 then recovers with 6, which has not.
#[test]
fn a_spoke_cannot_end_a_star_without_the_hub() {
    let mut cluster = bank(layout());
    cluster.discard_messages(|parcel, message| {
        parcel.from.0 == COORDINATOR
            && FIRST.contains(&parcel.to.0)
            && matches!(message, Message::Share(..))
            && !pre_accept(message)
    });
    cluster.cut(&[COORDINATOR], &[6]);
    cluster.cut(&HUB, &FIRST);
    cluster.cut(&[5], &[4, 6]);
    let [_, other] = pay_merchant(&mut cluster, [10, 20]);
    assert_eq!(verdict(&mut cluster, other), DONE);
    cluster.crash(COORDINATOR);
    cluster.run_for(ms(2000));
    assert!(cluster.count(Event::RecoveryStarted) > 0);
    end(cluster, [130, 90, 80]);
}

/// `S1-gone-at-a-spoke`. The second spoke has forgotten the star. The first gave its part and then lost the decision, which
/// 3 never had.
#[test]
fn a_star_that_one_spoke_has_forgotten_may_yet_have_to_be_applied_by_another() {
    let mut cluster = bank(layout().without_delegates());
    let tells = |message: &Message| {
        matches!(
            message,
            Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. })
                | Message::Proposer(_, ToProposer::Known(_))
        )
    };
    cluster.discard_messages(move |parcel, message| {
        parcel.to.0 == 3 && (tells(message) || decision(message))
            || FIRST.contains(&parcel.to.0) && tells(message)
    });
    let calls = pay_merchant(&mut cluster, [10, 20]);
    assert_eq!(calls.map(|call| verdict(&mut cluster, call)), [DONE; 2]);
    cluster.discard_messages(|parcel, message| {
        FIRST.contains(&parcel.to.0) && decision(message)
            || FIRST.contains(&parcel.from.0) && matches!(message, Message::Share(_, ToShare::Prepare(_)))
    });
    cluster.run_for(ms(5));
    restart(&mut cluster, &FIRST);
    cluster.run_for(FORGETTING * 3);
    assert_eq!((cluster.report(7).records, stored(&cluster, 4, "k1")), (0, Some(100)));
    end(cluster, [130, 90, 80]);
}

/// `S2-hub-takes-one-spokes-ruling`, `S2-fellows-not-sliced`, `S2-whole-word`. 1 and 2 miss the parts of the first spoke, and 3 hears only them.
#[test]
fn rulings_stand_in_for_lost_parts_spoke_by_spoke() {
    let mut cluster = bank(layout().without_delegates());
    cluster.cut(&[3], &[FIRST, SECOND].concat());
    cluster.discard_messages(|parcel, message| {
        (FIRST.contains(&parcel.from.0) || SECOND.contains(&parcel.to.0))
            && matches!(message, Message::Share(_, ToShare::Part(..)))
    });
    let calls = pay_merchant(&mut cluster, [500, 20]);
    assert_eq!(calls.map(|call| verdict(&mut cluster, call)), [DECLINED, DONE]);
    cluster.run_for(ms(1500));
    assert_eq!(HUB.map(|machine| stored(&cluster, machine, "k0")), [Some(120); 3]);
    assert_eq!((stored(&cluster, 7, "k2"), cluster.count(Event::TallyReplayed)), (Some(80), 0));
    end(cluster, [120, 100, 80]);
}

/// Two riders add so much to `k0`, and the second also has this operation. Returns whether it could pass the first.
fn passes(guards: [Vec<Guard>; 2], deltas: [i64; 2], more: Operation) -> bool {
    let mut cluster = bank(layout());
    lose_first_spoke(&mut cluster);
    warm_up(&mut cluster);
    let adds = |key, delta| vec![put(key, 1), Operation::QuietAdd(Key::new("k0"), delta)];
    let [first, second] = guards;
    cluster.write(COORDINATOR, first, adds("k1.row", deltas[0]));
    let second = cluster.write(COORDINATOR, second, [adds("k2.row", deltas[1]), vec![more]].concat());
    cluster.run_for(ms(50));
    let has_passed = cluster.reply(second).is_some_and(Result::is_ok);
    assert_eq!(cluster.count(Event::Star), 1);
    cluster.finish();
    has_passed
}

/// `S3-nothing-conflicts`, `S3-only-after-writes`, `S3-earlier-riders-only`, `S3-reads-conflict`.
#[test]
fn a_rider_passes_one_of_another_spoke_only_if_their_order_makes_no_difference() {
    let (row, at_least) = (|| put("k0.row", 1), |least| guard("k0", Test::AtLeast(least)));
    let is_free = || guard("k0.lock", Test::Version(Value::default()));
    assert!(passes([at_least(50), at_least(50)], [-50, -50], row()));
    assert!(passes([is_free(), is_free()], [1, 1], row()));
    assert!(!passes([at_least(60), at_least(60)], [-60, -60], row()));
    assert!(!passes([at_least(100), vec![]], [0, -1], row()));
    assert!(!passes([is_free(), vec![]], [1, 1], put("k0.lock", 1)));
}

/// `S-young-blocker`. The coordinator has no replica of the hub, and so cannot see its queues.
#[test]
fn a_rider_that_is_blocked_at_the_hub_is_taken_out_of_its_star() {
    let mut cluster = bank(layout());
    lose_first_spoke(&mut cluster);
    cluster.write(10, vec![], vec![put("k0.row", 1), put("k1.row", 1)]);
    cluster.run_for(ms(2));
    warm_up(&mut cluster);
    let credit = || Operation::QuietAdd(Key::new("k0"), 0);
    cluster.write(COORDINATOR, vec![], vec![put("k1.other", 2), put("k0.row", 2), credit()]);
    let other = cluster.write(COORDINATOR, vec![], vec![put("k2.row", 2), credit()]);
    assert!(cluster.await_wait(other) < ms(20) && verdict(&mut cluster, other) == DONE);
    end(cluster, [100; 3]);
}

/// `S2-orphan-ends-all`. An operator has trusted an old disk in the first spoke.
#[test]
fn an_orphan_is_ended_only_for_the_riders_of_the_spoke_that_lost_it() {
    let mut plan = unattended_plan(&[&HUB, &FIRST, &SECOND, &[10, 11, 12]]);
    plan.backlog_bytes = 1 << 20;
    let mut cluster = bank(plan);
    cluster.back_up(5);
    let (missed, doubt) = (cluster.isolate(&[6]), lose_first_spoke(&mut cluster));
    warm_up(&mut cluster);
    let [lost, other] =
        ["k1", "k2"].map(|it| pay(&mut cluster, COORDINATOR, Operation::QuietAdd, ("k0", it, 10)));
    assert_eq!(verdict(&mut cluster, other), DONE);
    cluster.destroy(4);
    cluster.roll_back(5);
    let absence = cluster.cut(&FIRST, &HUB);
    cluster.lift(missed);
    cluster.start(5);
    // It has seen the disk's later incarnation.
    cluster.get(COORDINATOR, &["k1"]);
    cluster.run_for(ms(6000));
    cluster.trust_wrongly(5);
    cluster.lift(doubt);
    assert!(serves(&mut cluster, 5));
    add(&mut cluster, 6, &[("k1", 0)]);
    cluster.run_for(FORGETTING);
    cluster.lift(absence);
    for _ in 0..4 {
        cluster.run_for(ms(5000));
        cluster.overrule(6, Overrule::Resume(RangeId(2)));
    }
    let [orphan] = &cluster.node(1).stuck(10)[..] else { panic!("{:?}", cluster.node(1).stuck(10)) };
    assert_eq!((&orphan.waits_for, orphan.request.as_ref()), (&Wait::LostPart, cluster.request(lost).id()));
    assert!(orphan.more_requests.is_empty());
    HUB.into_iter().for_each(|machine| cluster.overrule(machine, Overrule::EndOrphan(orphan.attempt)));
    cluster.run_for(ms(1000));
    assert_eq!((stored(&cluster, 1, "k0"), stored(&cluster, 7, "k2")), (Some(90), Some(110)));
}

/// One coordinator gets so many payments to `k0` from eight ranges, with this time between them. Returns the stars and their riders.
fn trickle(count: usize, gap: Duration) -> [u64; 2] {
    let ranges = [&[&HUB[..]][..], &[&FIRST[..]; 8]].concat();
    let mut cluster = open(Plan { hop: ms(2), ..plan(&ranges) });
    let mut calls = vec![];
    for number in 0..count {
        calls.push(add(&mut cluster, 4, &[(&format!("k{}.{number}", 1 + number % 8), -1), ("k0", 1)]));
        // A few come in one turn, as happens now and then.
        if !(20..25).contains(&number) {
            cluster.run_for(gap);
        }
    }
    assert!(calls.into_iter().all(|call| verdict(&mut cluster, call) == DONE));
    let counts = [Event::Star, Event::Rider].map(|event| cluster.count(event));
    cluster.finish();
    counts
}

/// `S-no-spacing`.
#[test]
fn the_payments_of_several_turns_share_a_star_only_while_their_key_is_busy() {
    let [stars, riders] = trickle(300, ms(1) / 3);
    assert!(riders > 200 && riders > 8 * stars, "{stars} stars had {riders} riders");
    assert_eq!(trickle(50, ms(10)), [0, 0]);
}
