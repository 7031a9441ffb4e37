//! W1: one replica has a wrong row that no checksum shows, and the replicas compare what they apply.

use tessera_map::Change;
use tessera_model::{Answer, Guard, Key, Operation, Test, Value, Verdict};
use tessera_protocol::Overrule;
use tessera_protocol::dispute::State;
use tessera_protocol::report::{Condition, Event};

use super::quarantine::{bring_back, remove_node_4, twins};
use super::*;

const PAYER: &str = "k0/payer";
const NEAR: &str = "k0/payee";
const FAR: &str = "k1/payee";

/// The payer has 10, and the payees nothing.
fn bank() -> Script {
    bank_with(unattended_plan(&[&[1, 2, 3], &[4, 5, 6]]))
}

fn bank_with(plan: Plan) -> Script {
    let mut cluster = Script::with(plan);
    let open = |(key, value)| Operation::Put(Key::new(key), Value::new(value));
    let call = cluster.write(1, vec![], [(PAYER, "10"), (NEAR, "0"), (FAR, "0")].map(open).into());
    assert_eq!(verdict(&mut cluster, call), Some(Verdict::Committed));
    cluster.run_for(FORGETTING * 3);
    // From now on no replay writes those rows again.
    (0..2).for_each(|_| restart(&mut cluster, &[1, 2, 3]));
    cluster.run_for(FORGETTING * 3);
    cluster
}

fn with_90_on(machine: u32) -> Script {
    let mut cluster = bank();
    cluster.plant(machine, PAYER, Some("90"));
    cluster
}

/// Two replicas differ on a payment of 1, and the third is dead.
fn in_dispute(wrong: u32) -> Script {
    let mut cluster = with_90_on(wrong);
    cluster.kill(3);
    cluster.run_for(ms(1000));
    pay(&mut cluster, Operation::Add, 7, NEAR, 1);
    cluster.run_for(FORGETTING * 2);
    assert_eq!([1, 2].map(|machine| condition(&cluster, machine)), [Condition::Disputed; 2]);
    cluster
}

fn pay(
    cluster: &mut Script,
    add: fn(Key, i64) -> Operation,
    machine: u32,
    payee: &str,
    amount: i64,
) -> usize {
    let guard = Guard { key: Key::new(PAYER), test: Test::AtLeast(amount) };
    cluster.write(machine, vec![guard], vec![add(Key::new(PAYER), -amount), add(Key::new(payee), amount)])
}

fn verdict(cluster: &mut Script, call: usize) -> Option<Verdict> {
    if let Ok(Answer::Ran { outcome, .. }) = cluster.await_reply(call) { Some(outcome.verdict) } else { None }
}

fn condition(cluster: &Script, machine: u32) -> Condition {
    replica(cluster, machine).unwrap().condition
}

fn wants_copy(message: &Message) -> bool {
    matches!(message, Message::Range(_, ToRange::WantCopy(_)))
}

#[track_caller]
fn assert_repaired(cluster: &mut Script, balance: &str) {
    assert_repairs(cluster, balance, 1);
}

#[track_caller]
fn assert_repairs(cluster: &mut Script, balance: &str, outvoted: u64) {
    cluster.run_for(FORGETTING * 3);
    assert_eq!(
        [1, 2, 3].map(|machine| cluster.stored_value(machine, PAYER).unwrap_or_default()),
        [balance; 3]
    );
    assert_eq!([1, 2, 3].map(|machine| condition(cluster, machine)), [Condition::Current; 3]);
    assert_eq!([1, 2, 3].map(|machine| replica(cluster, machine).unwrap().records), [0; 3]);
    assert_eq!(cluster.count(Event::Outvoted), outvoted);
    cluster.commit(7, &["k0"]);
}

#[test]
fn a_wrong_or_hidden_row_is_found_when_it_is_used_and_the_alarm_names_the_request() {
    for (wrong, row) in (1..=3).flat_map(|wrong| [(wrong, Some("90")), (wrong, None)]) {
        for add in [Operation::Add, Operation::QuietAdd] {
            let mut cluster = bank();
            cluster.plant(wrong, PAYER, row);
            let call = pay(&mut cluster, add, 7, NEAR, 1);
            cluster.run_for(ms(1000));
            let [dispute] = &replica(&cluster, wrong % 3 + 1).unwrap().disputes[..] else {
                panic!("not one alarm")
            };
            assert_eq!((dispute.state, &dispute.outvoted), (State::Settled, &[NodeId(wrong)].into()));
            assert_eq!(dispute.request.as_ref(), cluster.request(call).id());
            assert_eq!(dispute.keys, [PAYER, NEAR].map(Key::new));
            assert_repaired(&mut cluster, "9");
        }
    }
}

#[test]
fn a_wrong_row_is_found_though_it_changes_no_effect() {
    let mut cluster = with_90_on(1);
    pay(&mut cluster, Operation::Add, 7, NEAR, 500);
    assert_repaired(&mut cluster, "10");
}

#[test]
fn a_read_by_consensus_finds_a_wrong_balance() {
    for way in WITH_AND_WITHOUT_WITNESSES {
        let mut cluster = bank_with(way(unattended_plan(&[&[1, 2, 3], &[4, 5, 6]])));
        cluster.plant(1, PAYER, Some("90"));
        cluster.get(7, &[PAYER]);
        assert_repaired(&mut cluster, "10");
    }
}

/// The overdraft passes an attempt that never commits, so no sum is compared.
#[test]
fn a_wrong_ruling_of_a_tally_that_passes_is_found() {
    let mut cluster = with_90_on(1);
    cluster.cut(&[10], &[4, 5, 6]);
    pay(&mut cluster, Operation::QuietAdd, 10, FAR, 1);
    cluster.run_for(ms(2));
    cluster.crash(10);
    pay(&mut cluster, Operation::QuietAdd, 2, NEAR, 50);
    assert_repaired(&mut cluster, "10");
    assert_eq!(cluster.stored_value(1, NEAR).unwrap(), "0");
}

/// Node 2 gets no decision, so it asks its fellows, and hears the wrong one first.
#[test]
fn a_replica_does_not_take_a_fellows_ruling_on_an_attempt_of_one_range() {
    let mut cluster = with_90_on(1);
    let loss = cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 2
            && parcel.from.0 != 1
            && matches!(message, Message::Share(..))
            && !pre_accept(message)
    });
    pay(&mut cluster, Operation::Add, 7, NEAR, 50);
    cluster.run_for(ms(10));
    cluster.kill(7);
    cluster.run_for(ms(200));
    cluster.lift(loss);
    cluster.start(7);
    assert_repaired(&mut cluster, "10");
}

#[test]
fn lists_that_are_lost_are_sent_again() {
    for versions in SERVED {
        let mut cluster = bank_with(Plan { versions, ..unattended_plan(&[&[1, 2, 3], &[4, 5, 6]]) });
        cluster.plant(1, PAYER, Some("90"));
        let loss = cluster.discard_messages(|parcel, message| {
            [parcel.from.0, parcel.to.0].contains(&1)
                && matches!(message, Message::Range(_, ToRange::Checks(_) | ToRange::WideChecks(_)))
        });
        pay(&mut cluster, Operation::Add, 7, NEAR, 1);
        cluster.run_for(ms(900));
        assert_eq!(cluster.count(Event::ChecksDiffer), 0);
        cluster.lift(loss);
        assert_repaired(&mut cluster, "9");
    }
}

/// The sound replicas hear nothing of node 1 when they reach their floors, and it then forgets on their reports.
#[test]
fn a_replica_that_is_taken_for_down_is_sent_checks_with_the_reports() {
    let mut cluster = with_90_on(1);
    let stall = cluster.hold(|parcel| parcel.from.0 == 1 && [2, 3].contains(&parcel.to.0));
    [2, 3].into_iter().for_each(|machine| cluster.commit(machine, &["k0"]));
    cluster.run_for(FORGETTING);
    pay(&mut cluster, Operation::Add, 7, NEAR, 50);
    cluster.run_for(FORGETTING * 2);
    cluster.lift(stall);
    assert_repaired(&mut cluster, "10");
}

#[test]
fn replicas_whose_links_stall_and_lose_nothing_still_compare() {
    for wrong in 1..=3 {
        let mut cluster = with_90_on(wrong);
        pay(&mut cluster, Operation::Add, 7, NEAR, 1);
        let stall = cluster.hold_messages(|_, message| {
            matches!(message, Message::Range(_, ToRange::Checks(_) | ToRange::WideChecks(_)))
        });
        cluster.run_for(ms(4000));
        cluster.lift(stall);
        assert_repaired(&mut cluster, "9");
    }
}

/// A later write hides the wrong row, but not what it has caused.
#[test]
fn a_replica_that_was_away_compares_what_the_others_have_forgotten() {
    let mut cluster = with_90_on(1);
    pay(&mut cluster, Operation::Add, 7, NEAR, 50);
    cluster.run_for(ms(100));
    cluster.kill(1);
    pay(&mut cluster, Operation::Add, 7, FAR, 1);
    cluster.run_for(FORGETTING * 2);
    assert_eq!(cluster.count(Event::ChecksDiffer), 0);
    cluster.start(1);
    assert_repaired(&mut cluster, "9");
    assert_eq!(cluster.stored_value(1, NEAR).unwrap(), "0");
}

/// Node 1 applies an overdraft whose effect it must journal in full, since it has no vote or a checkpoint has followed that.
#[test]
fn a_check_outlasts_restarts_in_whichever_form_its_effect_was_journaled() {
    for (votes, incarnations) in [(true, 1), (true, 4), (false, 1), (false, 4)] {
        let mut cluster = with_90_on(1);
        cluster.discard_messages(move |parcel, message| parcel.to.0 == 1 && !votes && pre_accept(message));
        let early = cluster.hold_messages(move |parcel, message| {
            votes && parcel.from.0 == 7 && matches!(message, Message::Share(..)) && !pre_accept(message)
        });
        pay(&mut cluster, Operation::Add, 7, NEAR, 50);
        cluster.run_for(ms(5));
        if votes {
            cluster.kill(1);
            cluster.start(1);
        }
        cluster.lift(early);
        cluster.run_until(|cluster| cluster.stored_value(1, NEAR).unwrap() == "50");
        // Each short incarnation journals the record again.
        for _ in 1..incarnations {
            let apart = cluster.isolate(&[1]);
            cluster.kill(1);
            cluster.start(1);
            cluster.run_for(ms(100));
            cluster.lift(apart);
        }
        cluster.kill(1);
        assert_eq!(cluster.count(Event::ChecksDiffer), 0);
        cluster.lift_all();
        cluster.start(1);
        assert_repaired(&mut cluster, "10");
        assert_eq!(cluster.stored_value(1, NEAR).unwrap(), "0");
    }
}

/// If it returns after the merge has ended, it takes a copy anyway.
#[test]
fn a_replica_that_was_away_keeps_no_wrong_effect_although_its_range_is_merged() {
    for lateness in [5, 10_000] {
        let mut cluster = with_90_on(1);
        cluster.propose(OPERATOR, Change::Split(Key::new("k0/z")));
        cluster.run_for(FORGETTING);
        pay(&mut cluster, Operation::Add, 7, NEAR, 50);
        cluster.run_for(ms(100));
        cluster.kill(1);
        cluster.run_for(FORGETTING * 2);
        cluster.propose(OPERATOR, cluster.merge_of(cluster.map().range_of(&Key::new(PAYER)).id.0));
        cluster.run_for(ms(lateness));
        let standstill = cluster.isolate(&[8, 9, 10, 11, OPERATOR]);
        cluster.start(1);
        cluster.run_for(FORGETTING);
        cluster.lift(standstill);
        cluster.run_for(FORGETTING * 3);
        assert_eq!([PAYER, NEAR].map(|key| cluster.stored_value(1, key).unwrap()), ["10", "0"], "{lateness}");
    }
}

/// The learner has the attempt by its copy, so it has no check to give.
#[test]
fn the_old_set_settles_a_dispute_in_the_middle_of_a_move() {
    let mut cluster = with_90_on(1);
    pay(&mut cluster, Operation::Add, 7, NEAR, 1);
    cluster.run_for(ms(5));
    move_range(&mut cluster, 1, 3, 7);
    cluster.run_for(FORGETTING);
    assert_eq!([1, 2, 7].map(|machine| cluster.stored_value(machine, PAYER).unwrap()), ["9"; 3]);
}

#[test]
fn two_that_differ_halt_until_the_third_has_evaluated_the_attempt() {
    for wrong in [1, 2] {
        let mut cluster = in_dispute(wrong);
        let calls = [cluster.get(wrong, &[PAYER]), pay(&mut cluster, Operation::Add, wrong, NEAR, 50)];
        assert_eq!(calls.map(|call| verdict(&mut cluster, call)), [None; 2]);
        cluster.commit(7, &["k1"]);
        cluster.start(3);
        assert_repaired(&mut cluster, "9");
    }
}

#[test]
fn a_halt_outlasts_restarts() {
    let mut cluster = in_dispute(1);
    for _ in 0..3 {
        [1, 2].into_iter().for_each(|machine| cluster.kill(machine));
        [1, 2].into_iter().for_each(|machine| cluster.start(machine));
        // Later they could have found the difference anew.
        assert_eq!([1, 2].map(|machine| replica(&cluster, machine).unwrap().disputes.len()), [1; 2]);
        cluster.run_for(FORGETTING * 2);
        assert_eq!([1, 2].map(|machine| condition(&cluster, machine)), [Condition::Disputed; 2]);
    }
    cluster.start(3);
    assert_repaired(&mut cluster, "9");
}

/// No floor covers the payment, since its other range cannot finish it. Blocks of later attempts would still hold it.
#[test]
fn a_straggler_does_not_replay_a_wrong_effect_that_is_unfinished() {
    for wrong in [1, 2] {
        let mut cluster = with_90_on(wrong);
        cluster.kill(3);
        cluster.run_for(ms(1000));
        let silence = cluster.discard_messages(|parcel, message| {
            parcel.from.0 > 3
                && matches!(message, Message::Share(_, ToShare::Applied { .. } | ToShare::Over(_)))
        });
        pay(&mut cluster, Operation::Add, 7, FAR, 1);
        cluster.run_for(ms(10));
        cluster.commit(7, &["k0"]);
        cluster.run_for(FORGETTING * 2);
        let detour = cluster.cut(&[3], &[3 - wrong]);
        cluster.start(3);
        cluster.run_for(FORGETTING * 2);
        assert_ne!(cluster.stored_value(3, PAYER).unwrap(), "89");
        [silence, detour].into_iter().for_each(|rule| cluster.lift(rule));
        assert_repaired(&mut cluster, "9");
    }
}

/// Node 2 gets the payee's part only after node 1 has put its wrong effect into a block.
fn balance_of_a_straggler_beside_a_dispute(versions: Versions) -> String {
    let mut cluster = bank_with(Plan { versions, ..unattended_plan(&[&[1, 2, 3], &[4, 5, 6]]) });
    cluster.plant(1, PAYER, Some("90"));
    cluster.kill(3);
    cluster.run_for(ms(1000));
    let delay = cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 2 && matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }))
    });
    pay(&mut cluster, Operation::Add, 7, FAR, 1);
    cluster.run_for(ms(10));
    cluster.commit(7, &["k0"]);
    cluster.run_until(|cluster| cluster.report(1).counters.get(Event::BlockSpilled) > 0);
    cluster.lift(delay);
    cluster.run_until(|cluster| condition(cluster, 1) == Condition::Disputed);
    cluster.cut(&[3], &[2]);
    cluster.start(3);
    cluster.run_for(FORGETTING * 2);
    cluster.stored_value(3, PAYER).unwrap()
}

/// The block leaves the payment out, so 3 evaluates it on its own row.
#[test]
fn a_straggler_evaluates_what_only_one_fellow_has_found() {
    assert_eq!(SERVED.map(balance_of_a_straggler_beside_a_dispute), ["9"; 3]);
}

/// Even if the block had it. The wrong effect would leave 89.
#[test]
fn a_straggler_refuses_a_block_with_an_effect_that_is_in_dispute() {
    assert_ne!(balance_of_a_straggler_beside_a_dispute(Versions::Newest), "89");
}

/// Node 3 lacks only the body. The others reach a floor over the overdraft before they can compare it.
#[test]
fn a_replica_that_lacks_a_body_replays_no_effect_that_nobody_has_seconded() {
    for (wrong, hears_both) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut cluster = with_90_on(wrong);
        cluster.discard_messages(move |parcel, message| {
            let (from, to) = (parcel.from.0, parcel.to.0);
            match message {
                Message::Share(_, ToShare::PreAccept(_) | ToShare::Body(_)) => to == 3,
                Message::Range(_, ToRange::Checks(_) | ToRange::WideChecks(_)) => {
                    from + to == 3 || from == 3 - wrong && !hears_both
                }
                _ => false,
            }
        });
        pay(&mut cluster, Operation::Add, 7, NEAR, 50);
        cluster.run_for(ms(1500));
        cluster.lift_all();
        assert_repaired(&mut cluster, "10");
    }
}

#[test]
fn nobody_is_given_a_copy_of_rows_that_are_in_dispute() {
    let mut cluster = in_dispute(1);
    cluster.begin_move(OPERATOR, 1, 3, 7);
    cluster.run_for(ms(30_000));
    assert_eq!(cluster.count(Event::CopyInstalled), 0);
}

#[test]
fn an_operator_ends_a_halt_by_naming_the_replica_to_keep() {
    let mut cluster = in_dispute(1);
    cluster.overrule(2, Overrule::KeepRows(RangeId(1)));
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.read(1, PAYER), "9");
    cluster.start(3);
    assert_repaired(&mut cluster, "9");
}

#[test]
fn a_late_word_does_not_stop_a_repair() {
    for word in [Overrule::KeepRows, Overrule::KeepRowsByForce] {
        let mut cluster = with_90_on(1);
        pay(&mut cluster, Operation::Add, 7, NEAR, 1);
        cluster.run_until(|cluster| cluster.count(Event::Outvoted) == 1);
        cluster.overrule(1, word(RangeId(1)));
        assert_repaired(&mut cluster, "9");
    }
}

/// A removed node has made nodes 2 and 3 apply a write that node 1 never hears of.
#[test]
fn an_attempt_that_one_replica_lacks_is_a_difference() {
    let [mut cluster, mut other] = twins();
    let packets = other.hold(|parcel| (parcel.from.0, parcel.to.0) == (4, 3));
    other.commit(4, &["k0"]);
    other.run_for(ms(10));
    cluster.expect_to_differ(1);
    // A copy that still remembered the write would halt node 1, which has found it invalid.
    cluster.discard_messages(|_, message| wants_copy(message));
    let absence = remove_node_4(&mut cluster, &[2, 3]);
    cluster.run_for(ms(2000));
    cluster.read(3, "k0");
    other.held(packets).iter().for_each(|packet| cluster.deliver(packet.clone()));
    cluster.run_for(ms(100));
    bring_back(&mut cluster, absence, (0, 0));
    assert_eq!(replica(&cluster, 2).unwrap().disputes[0].checks[&NodeId(1)], None);
}

#[test]
fn an_outvoted_replica_gives_no_rows_even_after_restarts_until_an_operator_keeps_them() {
    let mut cluster = with_90_on(1);
    let delay = cluster.discard_messages(|parcel, message| parcel.from.0 == 1 && wants_copy(message));
    pay(&mut cluster, Operation::Add, 7, NEAR, 1);
    cluster.run_until(|cluster| cluster.count(Event::Outvoted) == 1);
    // Each short incarnation writes a checkpoint, and trims the journal to it.
    for incarnation in [FORGETTING, ms(100), ms(100), ms(100)] {
        cluster.run_for(incarnation);
        cluster.kill(1);
        cluster.start(1);
    }
    for machine in [2, 3] {
        cluster.lose_keys(machine, PAYER, "k0/q");
    }
    cluster.lift(delay);
    [2, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(FORGETTING * 4);
    assert_eq!(cluster.count(Event::CopyInstalled), 0);
    assert_eq!(condition(&cluster, 1), Condition::Disputed);
    cluster.overrule(1, Overrule::KeepRowsByForce(RangeId(1)));
    assert_repairs(&mut cluster, "89", 3);
}

/// Of five replicas one is away, and will hear only the wrong one, before its repair or after it.
#[test]
fn an_outvoted_replica_hands_on_no_wrong_effect() {
    for (is_repaired, restarts) in [(false, false), (true, false), (true, true)] {
        let mut cluster = unattended(&[&[1, 2, 3, 4, 5]]);
        cluster.write(1, vec![], vec![Operation::Put(Key::new(PAYER), Value::new("10"))]);
        cluster.run_for(FORGETTING * 3);
        cluster.plant(1, PAYER, Some("90"));
        let absence = cluster.isolate(&[5]);
        if !is_repaired {
            cluster.stall_bulk(1, ms(60_000));
        }
        pay(&mut cluster, Operation::Add, 7, NEAR, 1);
        let event = if is_repaired { Event::LostRowsReplaced } else { Event::Outvoted };
        cluster.run_until(|cluster| cluster.count(event) == 1);
        if restarts {
            cluster.kill(1);
            cluster.start(1);
        }
        cluster.run_for(FORGETTING * 2);
        // The others lose their backlogs.
        for machine in 2..=4 {
            cluster.kill(machine);
            cluster.start(machine);
            cluster.run_for(ms(2000));
        }
        cluster.lift(absence);
        cluster.run_for(FORGETTING * 3);
        assert_eq!(cluster.stored_value(5, PAYER).unwrap(), "9");
        assert_eq!(cluster.count(Event::BlockReplayed) > 0, is_repaired);
    }
}

#[test]
fn a_dead_replica_does_not_keep_the_others_from_forgetting() {
    let mut cluster = bank();
    cluster.kill(3);
    pay(&mut cluster, Operation::Add, 7, FAR, 1);
    cluster.run_for(FORGETTING * 2);
    assert_eq!([1, 2].map(|machine| replica(&cluster, machine).unwrap().records), [0; 2]);
}
