//! A write over several ranges goes through a delegate in each, and no fault of that costs a timeout.

mod waiters;

use std::cell::Cell;
use std::rc::Rc;

use tessera_model::{Answer, Guard, Key, Operation, Test, Value, Verdict};
use tessera_protocol::message::ToProposer;
use tessera_protocol::report::{Condition, Event};
use tessera_sim::{Parcel, RuleId};

use super::rejoin_rights::{stray, three_nodes};
use super::*;

const RANGES: [&[u32]; 2] = [&[1, 2, 3], &[4, 5, 6]];
const BOTH: [&str; 2] = ["k0", "k1"];
const ACCOUNTS: [&str; 2] = ["k0/account", "k1/account"];
/// In the second range, for attempts that 1 coordinates.
const DELEGATE: u32 = 4;
const SECONDER: u32 = 5;
const BYSTANDER: u32 = 6;
/// The spare machine.
const STRANGER: u32 = 13;
/// Less than anything is held back for, or it takes to find a peer quiet.
const AT_ONCE: Duration = ms(8);
/// For a delegated attempt to be finished everywhere.
const FINISHING: Duration = ms(240);

/// Both accounts have 10, and all the nodes have met.
pub(super) fn settled(plan: Plan) -> Script {
    let mut cluster = Script::with(plan);
    for machine in 1..=7 {
        let call = cluster.write(
            machine,
            vec![],
            ACCOUNTS.map(|key| Operation::Put(Key::new(key), Value::new("10"))).into(),
        );
        cluster.await_reply(call).unwrap();
    }
    cluster.run_for(FORGETTING * 3);
    cluster
}

fn two_ranges() -> Script {
    settled(Plan { tallies: true, ..unbundled(plan(&RANGES)) })
}

fn pay(cluster: &mut Script, machine: u32, amount: i64) -> usize {
    let [payer, payee] = ACCOUNTS.map(Key::new);
    let guard = Guard { key: payer.clone(), test: Test::AtLeast(amount) };
    cluster.write(
        machine,
        vec![guard],
        vec![Operation::QuietAdd(payer, -amount), Operation::QuietAdd(payee, amount)],
    )
}

/// Counts the packets that have such a message, from now on.
pub(super) fn watch(
    cluster: &mut Script,
    matches: impl Fn(&Parcel, &Message) -> bool + 'static,
) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    cluster.discard(move |parcel| {
        if parcel.envelope.messages().any(|message| matches(parcel, &message)) {
            counted.set(counted.get() + 1);
        }
        false
    });
    count
}

/// Begins a write at 1, and stops when such a message is on its way.
pub(super) fn write_until(
    cluster: &mut Script,
    matches: impl Fn(&Parcel, &Message) -> bool + 'static,
) -> (usize, RuleId) {
    let rule = cluster.hold_messages(matches);
    let call = cluster.append(1, &BOTH);
    cluster.run_until(|cluster| !cluster.held(rule).is_empty());
    (call, rule)
}

#[track_caller]
fn assert_prompt(cluster: &mut Script, call: usize) {
    let wait = cluster.await_wait(call);
    assert!(wait < AT_ONCE && cluster.await_reply(call).is_ok(), "{wait:?}");
}

fn is_ruled(message: &Message) -> bool {
    matches!(message, Message::Share(_, ToShare::Ruled { .. }))
}

fn is_relayed(message: &Message) -> bool {
    matches!(message, Message::Share(_, ToShare::Relayed { .. }))
}

pub(super) fn is_applied(message: &Message) -> bool {
    matches!(message, Message::Share(_, ToShare::Applied { .. }))
}

pub(super) fn is_covered(message: &Message) -> bool {
    matches!(message, Message::Share(_, ToShare::Covered(_)))
}

fn detours(cluster: &Script) -> u64 {
    cluster.count(Event::DelegatesBypassed) + cluster.count(Event::DelegationCalledOff)
}

fn has_finished(cluster: &Script, machine: u32) -> bool {
    cluster.node(machine).stuck(1).is_empty()
}

/// Three shares, three votes, two parts, a ruling, and a word each way that a quorum has applied.
#[test]
fn a_transfer_takes_eleven_packets_between_its_ranges() {
    let mut cluster = two_ranges();
    let before = (detours(&cluster), cluster.count(Event::Applied));
    let between = watch(&mut cluster, |parcel, message| {
        (parcel.from.0 <= 3) != (parcel.to.0 <= 3)
            && matches!(message, Message::Share(..) | Message::Proposer(..) | Message::Evaluated(..))
    });
    cluster.commit(1, &BOTH);
    cluster.run_for(FINISHING);
    assert!((1..=6).all(|machine| has_finished(&cluster, machine)));
    assert_eq!(
        (between.get(), detours(&cluster), cluster.count(Event::Applied)),
        (11, before.0, before.1 + 6)
    );
    cluster.finish();
}

#[test]
fn payments_that_pass_each_other_stay_delegated() {
    let mut cluster = two_ranges();
    let before = (cluster.count(Event::Delegated), detours(&cluster));
    for machine in (1..=7).chain(1..=3) {
        pay(&mut cluster, machine, 1);
        cluster.run_for(ms(1) / 4);
    }
    cluster.run_for(FORGETTING);
    assert!(cluster.count(Event::TallyPassed) > 0);
    assert_eq!((cluster.count(Event::Delegated), detours(&cluster)), (before.0 + 10, before.1));
    assert_eq!(cluster.stored_value(BYSTANDER, ACCOUNTS[1]).unwrap(), "20");
    cluster.finish();
}

#[test]
fn a_chain_of_writes_to_one_key_takes_no_round_trip_for_each() {
    Script::with_and_without_early_parts(|| {
        let mut cluster = two_ranges();
        let calls =
            Vec::from_iter((0..100).map(|number| cluster.append(1, &[&format!("k0.{number}"), "k1"])));
        let waits = Vec::from_iter(calls.into_iter().map(|call| cluster.await_wait(call)));
        assert!(waits.iter().all(|&wait| wait < ms(3)), "{waits:?}");
        cluster.finish();
    });
}

#[test]
fn a_replica_that_freezes_as_it_is_chosen_costs_no_timeout() {
    for frozen in [2, DELEGATE, SECONDER] {
        let mut plan = Plan { tallies: true, ..unbundled(plan(&RANGES)) };
        plan.limits.early_parts = false;
        let mut cluster = settled(plan);
        let (call, choice) = write_until(&mut cluster, move |parcel, message| {
            parcel.to.0 == frozen && matches!(message, Message::Share(_, ToShare::Delegated { .. }))
        });
        cluster.pause(frozen, FORGETTING);
        cluster.lift(choice);
        assert_prompt(&mut cluster, call);
        cluster.finish();
    }
}

/// It has voted, and its part waits for a fellow's notice.
#[test]
fn a_replica_that_freezes_before_its_early_part_costs_no_timeout() {
    for frozen in [2, DELEGATE, SECONDER] {
        let mut cluster = two_ranges();
        let (call, notice) = write_until(&mut cluster, move |parcel, message| {
            parcel.to.0 == frozen && matches!(message, Message::Range(_, ToRange::Notice(_)))
        });
        cluster.run_for(ms(1) / 4);
        cluster.pause(frozen, FORGETTING);
        cluster.lift(notice);
        assert_prompt(&mut cluster, call);
        cluster.finish();
    }
}

#[test]
fn a_replica_that_is_dead_slow_or_without_its_rows_is_not_chosen() {
    Script::with_and_without_early_parts(|| {
        let faults: [fn(&mut Script); 4] = [
            |cluster| cluster.kill(DELEGATE),
            |cluster| cluster.pause(DELEGATE, FORGETTING),
            |cluster| cluster.delay(DELEGATE, ms(50)),
            |cluster| {
                cluster.stall_bulk(DELEGATE, FORGETTING);
                cluster.lose_rows(DELEGATE, 2);
                cluster.start(DELEGATE);
                cluster
                    .run_until(|cluster| cluster.report(DELEGATE).ranges[0].condition == Condition::Damaged);
            },
        ];
        for fault in faults {
            let mut cluster = two_ranges();
            fault(&mut cluster);
            let before = (cluster.count(Event::Delegated), detours(&cluster));
            for _ in 0..10 {
                cluster.run_for(ms(30));
                let call = pay(&mut cluster, 1, 1);
                assert_prompt(&mut cluster, call);
            }
            assert_eq!((cluster.count(Event::Delegated), detours(&cluster)), (before.0 + 10, before.1));
            cluster.delay(DELEGATE, ms(0));
            cluster.finish();
        }
    });
}

/// The direct exchange would only add to its load. The other range's replicas have not heard from it, and so not of its lag.
#[test]
fn a_range_that_lags_keeps_its_delegate() {
    let mut cluster = two_ranges();
    for machine in 4..=6 {
        cluster.delay(machine, ms(80));
        cluster.report_wait(machine, ms(80));
    }
    (0..2).for_each(|_| cluster.commit(7, &["k1"]));
    let before = (cluster.count(Event::Delegated), detours(&cluster));
    pay(&mut cluster, 7, 1);
    cluster.run_for(FORGETTING);
    assert_eq!((cluster.count(Event::Delegated), detours(&cluster)), (before.0 + 1, before.1));
}

/// The client has its answer, and the delegate has yet to pass the ruling on.
fn with_a_ruling_held_back() -> Script {
    let mut cluster = two_ranges();
    let relayed = watch(&mut cluster, |parcel, message| parcel.from.0 == DELEGATE && is_relayed(message));
    cluster.commit(1, &BOTH);
    cluster.run_for(ms(1));
    assert_eq!(relayed.get(), 0);
    cluster
}

const FAILURES: [fn(&mut Script, u32); 2] =
    [Script::kill, |cluster, machine| cluster.pause(machine, FORGETTING * 2)];

#[test]
fn a_ruling_that_is_lost_with_its_delegate_holds_up_no_writer() {
    for (fail, coordinator) in
        FAILURES.into_iter().flat_map(|fail| [1, SECONDER, BYSTANDER].map(|it| (fail, it)))
    {
        let mut cluster = with_a_ruling_held_back();
        fail(&mut cluster, DELEGATE);
        let call = cluster.append(coordinator, &["k1"]);
        assert_prompt(&mut cluster, call);
        cluster.finish();
    }
}

#[test]
fn a_ruling_that_is_lost_with_its_delegate_is_missed_although_nobody_waits() {
    for (fail, patience) in FAILURES.into_iter().zip([AT_ONCE, ms(90)]) {
        let mut cluster = with_a_ruling_held_back();
        let applied = cluster.count(Event::Applied);
        fail(&mut cluster, DELEGATE);
        cluster.run_for(patience);
        assert_eq!(cluster.count(Event::Applied), applied + 4);
        cluster.run_for(FORGETTING);
        assert!([1, 2, 3, 5, 6].into_iter().all(|machine| cluster.report(machine).records == 0));
        cluster.finish();
    }
}

#[test]
fn a_bystander_asks_for_a_ruling_that_only_the_seconder_has() {
    let mut cluster = with_a_ruling_held_back();
    cluster.discard(|parcel| (parcel.from.0, parcel.to.0) == (DELEGATE, BYSTANDER));
    cluster.run_for(ms(18));
    cluster.kill(DELEGATE);
    cluster.run_for(ms(80));
    assert!(cluster.stored_value(BYSTANDER, "k1").is_some());
    cluster.finish();
}

#[test]
fn an_attempt_is_finished_although_the_count_is_lost_with_its_delegate() {
    let mut cluster = with_a_ruling_held_back();
    cluster.run_for(ms(50));
    cluster.kill(DELEGATE);
    cluster.run_for(FINISHING + ms(50));
    assert!([1, 2, 3, 5, 6].into_iter().all(|machine| has_finished(&cluster, machine)));
    cluster.finish();
}

#[test]
fn all_the_payments_of_a_coordinator_that_fails_are_released_at_once() {
    Script::with_and_without_early_parts(|| {
        for (fail, (machine, account)) in
            FAILURES.into_iter().flat_map(|fail| [(3, 0), (6, 1)].map(|it| (fail, it)))
        {
            let mut cluster = two_ranges();
            let delegated = cluster.count(Event::Delegated);
            cluster.discard_messages(|parcel, message| parcel.to.0 == 7 && gives_part(message));
            pay(&mut cluster, 7, 0);
            cluster.run_for(ms(1));
            (0..50).for_each(|_| _ = pay(&mut cluster, 7, -1));
            cluster.run_until(|cluster| cluster.count(Event::Delegated) == delegated + 51);
            cluster.run_for(ms(1) / 2);
            fail(&mut cluster, 7);
            let call = cluster.write(machine, vec![], vec![Operation::Add(Key::new(ACCOUNTS[account]), 1)]);
            assert_prompt(&mut cluster, call);
            cluster.finish();
        }
    });
}

#[test]
fn nobody_who_comes_next_waits_for_what_is_held_back() {
    let nexts: [fn(&mut Script, u32) -> usize; 4] = [
        |cluster, machine| cluster.get(machine, &["k1"]),
        |cluster, machine| cluster.get(machine, &BOTH),
        |cluster, machine| cluster.append(machine, &["k1"]),
        |cluster, machine| cluster.append(machine, &["k1", "k0.other"]),
    ];
    for (first, lists) in [(1, &BOTH[..]), (4, &["k1"])] {
        let mut cluster = two_ranges();
        for (next, machine) in nexts.into_iter().flat_map(|next| (1..=7).map(move |it| (next, it))) {
            for micros in [0, 100, 300, 600, 3000] {
                let earlier = cluster.append(first, lists);
                cluster.run_for(Duration::from_micros(micros));
                let later = next(&mut cluster, machine);
                [earlier, later].into_iter().for_each(|call| assert_prompt(&mut cluster, call));
                cluster.run_for(ms(100));
            }
        }
        cluster.finish();
    }
}

/// Each of its two steps has a grace of 100 ms.
#[test]
fn a_move_waits_for_nothing_that_is_held_back() {
    let mut cluster = two_ranges();
    cluster.commit(1, &BOTH);
    cluster.begin_move(OPERATOR, 2, BYSTANDER, 7);
    for _ in 0..24 {
        pay(&mut cluster, 1, -1);
        cluster.run_for(ms(10));
    }
    assert!(cluster.map().moving().next().is_none());
    cluster.finish();
}

#[test]
fn no_ruling_rests_on_a_wrong_balance() {
    for (wrong, coordinator) in (1..=3).flat_map(|wrong| [1, 7].map(|it| (wrong, it))) {
        let mut cluster = settled(unattended_plan(&RANGES));
        cluster.plant(wrong, ACCOUNTS[0], Some("90"));
        let (delegated, call) = (cluster.count(Event::Delegated), pay(&mut cluster, coordinator, 50));
        assert_prompt(&mut cluster, call);
        let Ok(Answer::Ran { outcome, .. }) = cluster.await_reply(call) else { panic!("it did not run") };
        assert_eq!(
            (outcome.verdict, cluster.count(Event::Delegated)),
            (Verdict::GuardFailed(0), delegated + 1)
        );
        cluster.run_for(FORGETTING * 3);
        assert_eq!(cluster.count(Event::Outvoted), 1);
        assert!((1..=6).all(|it| cluster.stored_value(it, ACCOUNTS[usize::from(it > 3)]).unwrap() == "10"));
    }
}

/// R12. Only the delegate of the last range gets anywhere. Neither the first range, nor one that hears only from that, may forget.
#[test]
fn a_delegate_that_has_applied_is_no_quorum() {
    let mut cluster = settled(Plan { tallies: true, ..plan(&[RANGES[0], RANGES[1], &[7, 8, 9]]) });
    let applied = cluster.count(Event::Applied);
    cluster.withhold(1, &[7, 9], |message| {
        pre_accept(message)
            || matches!(message, Message::Share(_, ToShare::AskEarly { .. } | ToShare::Delegated { .. }))
    });
    cluster.commit(1, &["k0", "k1", "k2"]);
    cluster.run_for(FINISHING);
    assert_eq!(cluster.count(Event::Applied), applied + 7);
    cluster.run_for(FORGETTING);
    assert!((1..=6).all(|machine| !has_finished(&cluster, machine)));
    cluster.finish();
}

/// R14. The delegate is 5, and three of five are a quorum.
#[test]
fn a_delegate_takes_back_the_word_of_a_voter_that_restarts() {
    for restarts in [false, true] {
        let mut plan = plan(&[&[1, 2, 3, 11, 12], &[2, 3, 4, 5, 6]]);
        plan.timing.fence = ms(2000);
        let mut cluster = settled(Plan { tallies: true, ..plan });
        let covered = watch(&mut cluster, |parcel, message| parcel.from.0 == 5 && is_covered(message));
        cluster.discard_messages(|parcel, message| parcel.from.0 <= 3 && is_applied(message));
        let (_, last) =
            write_until(&mut cluster, |parcel, message| parcel.from.0 == 6 && is_applied(message));
        cluster.run_for(ms(100));
        if restarts {
            restart(&mut cluster, &[4]);
        }
        cluster.lift(last);
        cluster.run_for(ms(100));
        assert_eq!(covered.get(), usize::from(!restarts));
        cluster.finish();
    }
}

/// R14. 4 has counted a quorum of its range for 1, which has yet to hear from its own. 7 holds neither range.
#[test]
fn a_delegate_takes_back_the_quorum_of_a_partner_whose_voter_restarts() {
    for (restarts, is_finished) in [(7, true), (SECONDER, false)] {
        let mut plan = plan(&RANGES);
        plan.timing.fence = ms(2000);
        let mut cluster = settled(Plan { tallies: true, ..plan });
        let is_secure = |message: &Message| matches!(message, Message::Share(_, ToShare::Secure(_)));
        let secure = watch(&mut cluster, move |parcel, message| parcel.from.0 == 1 && is_secure(message));
        let own =
            cluster.hold_messages(|parcel, message| (2..=3).contains(&parcel.from.0) && is_applied(message));
        let (_, covered) =
            write_until(&mut cluster, |parcel, message| parcel.from.0 == DELEGATE && is_covered(message));
        cluster.lift(covered);
        cluster.run_for(ms(1));
        restart(&mut cluster, &[restarts]);
        cluster.append(restarts, &["k0/other"]);
        cluster.run_for(ms(5));
        cluster.lift(own);
        cluster.run_for(ms(200));
        assert_eq!(secure.get() > 0, is_finished, "{restarts} has restarted");
        cluster.finish();
    }
}

/// That is also how a replica in quarantine stands.
#[test]
fn a_delegate_that_is_not_vouched_for_passes_nothing_on() {
    let mut cluster = two_ranges();
    let relayed = watch(&mut cluster, |parcel, message| parcel.from.0 == DELEGATE && is_relayed(message));
    let (_, ruling) = write_until(&mut cluster, |_, message| is_ruled(message));
    cluster.discard_messages(|_, message| matches!(message, Message::Range(_, ToRange::Recollected(..))));
    cluster.kill(DELEGATE);
    cluster.start(DELEGATE);
    cluster.run_for(ms(50));
    cluster.lift(ruling);
    cluster.run_for(FINISHING);
    assert_eq!((cluster.report(DELEGATE).ranges[0].condition, relayed.get()), (Condition::Unvouched, 0));
    cluster.finish();
}

/// A write waits for votes that are merely slow, and 5 asks about it only if a packet may have been lost.
#[test]
fn the_first_packet_of_a_stranger_is_no_gap_but_its_second_is() {
    for first_is_lost in [false, true] {
        let mut cluster = cluster(&RANGES);
        cluster.run_for(ms(300));
        cluster.discard_messages(|parcel, message| {
            parcel.to.0 == 4 && matches!(message, Message::Proposer(_, ToProposer::Vote(_)))
        });
        let questions = watch(&mut cluster, |parcel, message| {
            parcel.from.0 == 5
                && matches!(message, Message::Share(id, ToShare::Ask { .. }) if id.attempt.coordinator == NodeId(4))
        });
        let loss =
            cluster.discard(move |parcel| first_is_lost && (parcel.from.0, parcel.to.0) == (STRANGER, 5));
        cluster.append(4, &["k1"]);
        cluster.start(STRANGER);
        cluster.run_until(|cluster| cluster.report(STRANGER).serving);
        cluster.commit(STRANGER, &["k1.other"]);
        cluster.lift(loss);
        cluster.commit(STRANGER, &["k1.other"]);
        cluster.run_for(ms(200));
        assert_eq!(questions.get() > 0, first_is_lost);
        cluster.finish();
    }
}

/// Two shares, and two votes. One of those brings the forecast.
#[test]
fn a_write_within_one_range_has_two_parts_after_four_packets() {
    let mut cluster = two_ranges();
    let packets = watch(&mut cluster, |_, message| !matches!(message, Message::Probe(_) | Message::Echo(_)));
    cluster.commit(1, &["k0"]);
    cluster.run_for(AT_ONCE);
    assert_eq!(packets.get(), 4);
    cluster.finish();
}

#[test]
fn a_spare_part_is_sent_as_soon_as_the_second_is_late() {
    for is_evaluated in [false, true] {
        let mut cluster = two_ranges();
        cluster.discard_messages(|parcel, message| parcel.from.0 == 2 && gives_part(message));
        let call = cluster.append(if is_evaluated { 8 } else { 1 }, &["k0"]);
        assert_prompt(&mut cluster, call);
        cluster.finish();
    }
}

/// R19: no coordinator might hear both folders in time.
#[test]
fn a_write_to_ranges_on_a_node_with_two_folders_is_not_delegated() {
    let mut cluster = three_nodes(&[&[1, 2, 3], &[1, 2, 3]]);
    let is_delegated = |cluster: &mut Script| {
        cluster.run_for(ms(500));
        let before = cluster.count(Event::Delegated);
        cluster.commit(3, &BOTH);
        cluster.count(Event::Delegated) > before
    };
    assert!(is_delegated(&mut cluster));
    stray(&mut cluster);
    assert!(!is_delegated(&mut cluster));
    cluster.finish();
}
