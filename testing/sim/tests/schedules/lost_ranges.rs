//! D1 to D5: machines 1 and 2 are lost for good. They have held `k0` with 3, while 4 to 6 hold `k1`, and 7 holds nothing.

mod given_up;
mod witnesses;

use std::time::Duration;

use tessera_map::{Change, Stage};
use tessera_model::{Answer, Failure, Key, Operation, Request, RequestId, Transaction, Uuid, Value, Verdict};
use tessera_protocol::message::{Message, ToShare};
use tessera_protocol::report::Event;
use tessera_recovery::Draft;
use tessera_sim::{Plan, RuleId, Script, Versions};

const TICK: Duration = Duration::from_millis(100);
/// Long enough for a range to forget an attempt.
const LONG: Duration = Duration::from_secs(5);
const HEALTHY: &[u32] = &[4, 5, 6];

fn plan() -> Plan {
    Plan::calm(7, &[&[1, 2, 3], HEALTHY]).without_delegates()
}

fn cluster(plan: Plan) -> Script {
    let mut cluster = Script::with(plan);
    cluster.start_full_backup(4, TICK);
    cluster.commit(4, &["k0", "k1"]);
    await_archive(&mut cluster);
    cluster
}

fn await_archive(cluster: &mut Script) {
    let answered = cluster.latest_answered();
    cluster.run_until(|it| it.archived_until() > Some(answered));
}

fn lists(cluster: &mut Script) -> [String; 2] {
    ["k0", "k1"].map(|list| cluster.read(4, list))
}

/// How many transactions are torn, completed and dropped.
fn counts(draft: &Draft) -> [usize; 3] {
    [draft.torn.len(), draft.completed.len(), draft.dropped.len()]
}

fn tells_a_result(message: &Message) -> bool {
    use ToShare::*;
    matches!(
        message,
        Message::Share(_, Part(..) | Applied { .. } | Replayed { .. } | Ruled { .. } | Relayed { .. })
    )
}

pub fn lose_results_for(cluster: &mut Script, deaf: &'static [u32]) -> RuleId {
    cluster.discard_messages(move |parcel, message| deaf.contains(&parcel.to.0) && tells_a_result(message))
}

fn resend(cluster: &mut Script, call: usize) -> Result<Answer, Failure> {
    let again = cluster.submit(4, cluster.request(call));
    cluster.await_reply(again)
}

/// Only the dead have had the lost half, and the healthy range has forgotten the attempt.
fn tear(lists: &[&str]) -> (Script, usize) {
    let mut cluster = cluster(plan());
    cluster.take_archive_away(LONG * 2);
    let isolation = cluster.isolate(&[3]);
    let call = cluster.append(4, lists);
    assert!(cluster.await_reply(call).is_ok());
    cluster.run_for(LONG);
    assert_eq!(cluster.report(4).records, 0);
    cluster.lose(&[1, 2]);
    cluster.lift(isolation);
    (cluster, call)
}

#[test]
fn a_transaction_whose_home_stands_is_listed_with_its_id_and_is_not_run_again() {
    let (mut cluster, call) = tear(&["k1", "k0"]);
    let id = cluster.request(call).id().cloned();
    let draft = cluster.recover();
    assert_eq!((counts(draft), &draft.torn[0].id, draft.torn[0].keys_written), ([1, 0, 0], &id, Some(2)));
    assert!(matches!(resend(&mut cluster, call), Ok(Answer::Recorded(_))));
    assert_eq!(lists(&mut cluster), ["1,", "1,2,"]);
    cluster.finish_recovered();
}

#[test]
fn the_id_of_a_transaction_whose_home_was_lost_is_refused() {
    let (mut cluster, call) = tear(&["k0", "k1"]);
    let draft = cluster.recover();
    assert_eq!((counts(draft), &draft.torn[0].id), ([1, 0, 0], &None));
    let [standing] = &draft.torn[0].standing[..] else { panic!("one write stands") };
    assert_eq!(
        [&standing.before, &standing.after].map(|it| it.as_deref()),
        [Some(&b"1,"[..]), Some(b"1,2,")]
    );

    assert_eq!(resend(&mut cluster, call), Err(Failure::IdExpired));
    let id = cluster.request(call).id().cloned().unwrap();
    for question in [Request::Peek(id.clone()), Request::Close(id)] {
        let asked = cluster.submit(4, question);
        assert_eq!(cluster.await_reply(asked), Err(Failure::IdExpired));
    }
    assert!(
        matches!(resend(&mut cluster, 0), Ok(Answer::Recorded(_))),
        "an outcome that stands is still told"
    );
    cluster.commit(4, &["k0", "k1"]);
    assert_eq!(lists(&mut cluster), ["1,3,", "1,2,3,"]);
    cluster.finish_recovered();
}

/// The dead cannot have shipped it either, since it was not finished (R12).
#[test]
fn what_only_the_survivor_has_applied_is_kept() {
    for lists_of_call in [["k0", "k1"], ["k1", "k0"]] {
        let mut cluster = cluster(plan());
        let deafness = lose_results_for(&mut cluster, HEALTHY);
        let call = cluster.append(1, &lists_of_call);
        assert!(cluster.await_reply(call).is_ok());
        cluster.run_for(LONG);
        assert!(cluster.archived_until() <= Some(cluster.latest_answered()));
        assert_eq!(
            [3, 4].map(|it| cluster.stored_value(it, &format!("k{}", it - 3)).unwrap()),
            ["1,2,", "1,"]
        );
        cluster.lose(&[1, 2]);
        assert_eq!(counts(cluster.recover()), [0, 0, 0]);
        cluster.lift(deafness);
        assert!(matches!(resend(&mut cluster, call), Ok(Answer::Recorded(_))));
        assert_eq!(lists(&mut cluster), ["1,2,", "1,2,"]);
        cluster.finish_recovered();
    }
}

#[test]
fn a_silent_holder_stops_the_command_and_what_only_it_has_applied_is_kept() {
    let mut cluster = cluster(plan());
    let (isolation, deafness) = (cluster.isolate(&[3]), lose_results_for(&mut cluster, &[4, 5]));
    cluster.append(1, &["k1", "k0"]);
    cluster.run_until(|it| it.stored_value(6, "k1").as_deref() == Some("1,2,"));
    cluster.lose(&[1, 2]);
    cluster.kill(6);
    cluster.lift(isolation);
    cluster.let_recovery_reach(None);
    cluster.run_for(LONG);
    assert_eq!(cluster.recovery_obstacle(), Some(("settling", "NodeId(6)")));
    cluster.start(6);
    assert_eq!(counts(cluster.recover()), [1, 0, 0]);
    cluster.lift(deafness);
    assert_eq!(lists(&mut cluster), ["1,", "1,2,"]);
    cluster.finish_recovered();
}

#[test]
fn a_transaction_that_nobody_has_applied_is_completed_if_every_range_has_its_part() {
    let mut cluster = cluster(plan());
    let deafness = lose_results_for(&mut cluster, &[1, 2, 3, 4, 5, 6]);
    let call = cluster.append(7, &["k0", "k1"]);
    assert!(cluster.await_reply(call).is_ok());
    cluster.lose(&[1, 2]);
    assert_eq!(counts(cluster.recover()), [0, 1, 0]);
    cluster.lift(deafness);
    assert!(
        matches!(resend(&mut cluster, call), Ok(Answer::Recorded(it)) if it.verdict == Verdict::Committed)
    );
    assert_eq!(lists(&mut cluster), ["1,2,", "1,2,"]);
    cluster.finish_recovered();
}

#[test]
fn a_commit_that_is_heard_only_after_the_replicas_have_spoken_is_dropped_everywhere() {
    for is_after_the_plan in [false, true] {
        let mut cluster = cluster(plan());
        let delay = cluster.hold_messages(|parcel, message| {
            parcel.from.0 == 7 && matches!(message, Message::Share(_, ToShare::Decide(_)))
        });
        let (decided, call) = (cluster.count(Event::FastPath), cluster.append(7, &["k0", "k1"]));
        cluster.run_until(|it| it.count(Event::FastPath) > decided);
        cluster.lose(&[1, 2]);
        cluster.let_recovery_reach(Some("drafting"));
        cluster.run_until(|it| it.recovery_obstacle().is_some_and(|(_, what)| what.contains("the plan")));
        if is_after_the_plan {
            cluster.run_until(|it| it.recovery_obstacle().is_some_and(|(step, _)| step == "drafting"));
            cluster.run_for(TICK / 4);
        } else {
            cluster.let_recovery_reach(Some("settling"));
        }
        cluster.lift(delay);
        cluster.run_for(TICK);
        assert_eq!(counts(cluster.recover()), [0, 0, 1]);
        let healthy = cluster.report(6).ranges.iter().find(|it| it.range.0 == 2).map(|it| it.applied);
        assert_eq!(healthy, Some(1), "it is invalid, and so is not even applied without writes");
        assert_eq!(lists(&mut cluster), ["1,", "1,"]);
        assert!(matches!(resend(&mut cluster, call), Ok(Answer::Ran { .. } | Answer::Recorded(_))));
        assert_eq!(lists(&mut cluster), ["1,2,", "1,2,"]);
        cluster.finish_recovered();
    }
}

/// The coordinator has answered, and its word to the delegates is late.
#[test]
fn a_ruling_that_is_heard_only_after_the_replicas_have_spoken_is_not_applied() {
    let mut cluster = cluster(Plan::calm(7, &[&[1, 2, 3], HEALTHY]));
    let isolation = cluster.isolate(&[3]);
    cluster.run_for(LONG);
    let delay = cluster.hold_messages(|parcel, message| parcel.from.0 == 7 && tells_a_result(message));
    let deafness = cluster.discard_messages(|parcel, message| parcel.from.0 <= 2 && tells_a_result(message));
    let call = cluster.append(7, &["k0", "k1"]);
    assert!(cluster.await_reply(call).is_ok());
    cluster.lose(&[1, 2]);
    cluster.lift(isolation);
    cluster.let_recovery_reach(None);
    cluster.run_until(|it| it.recovery_obstacle().is_some_and(|(_, what)| what.contains("the plan")));
    cluster.let_recovery_reach(Some("settling"));
    [delay, deafness].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_for(TICK);
    assert_eq!(counts(cluster.recover()), [0, 0, 1]);
    assert_eq!(lists(&mut cluster), ["1,", "1,"]);
    cluster.finish_recovered();
}

#[test]
fn the_survivors_tally_is_added_to_an_earlier_one_that_only_the_archive_has() {
    let mut plan = plan();
    (plan.tallies, plan.timing.straggler) = (true, LONG);
    let mut cluster = cluster(plan);
    let add = |key, delta| Operation::QuietAdd(Key::new(key), delta);
    let deafness = lose_results_for(&mut cluster, &[3]);
    let earlier = cluster.write(4, vec![], vec![add("k0/sum", 5), add("k1/sum", -5)]);
    assert!(cluster.await_reply(earlier).is_ok());
    await_archive(&mut cluster);
    cluster.take_archive_away(LONG);
    cluster.write(1, vec![], vec![add("k0/sum", 10)]);
    cluster.run_until(|it| it.stored_value(3, "k0/sum").is_some());
    assert_eq!(cluster.stored_value(3, "k0/sum").unwrap(), "10");
    cluster.lose(&[1, 2]);
    assert_eq!(counts(cluster.recover()), [0, 0, 0]);
    cluster.lift(deafness);
    assert_eq!(cluster.read(4, "k0/sum"), "15");
    cluster.finish_recovered();
}

/// The survivor has a write from a copy, and has gone on from that.
fn lose_after_a_copy(pause: Duration) -> Script {
    let mut cluster = cluster(Plan { backlog_bytes: 0, ..plan() });
    cluster.take_archive_away(LONG * 3);
    let isolation = cluster.isolate(&[3]);
    cluster.commit(4, &["k1", "k0"]);
    cluster.run_for(LONG);
    cluster.lift(isolation);
    cluster.run_until(|it| it.count(Event::CopyInstalled) > 0);
    cluster.run_for(pause);
    cluster.commit(4, &["k0"]);
    cluster.run_until(|it| it.stored_value(3, "k0").as_deref() == Some("1,2,3,"));
    cluster.lose(&[1, 2]);
    cluster
}

#[test]
fn the_slices_that_follow_a_gap_in_the_lost_keys_are_replaced() {
    let mut cluster = lose_after_a_copy(LONG / 5);
    cluster.let_recovery_reach(Some("drafting"));
    cluster.run_until(|it| !it.archive_gaps().is_empty());
    let draft = cluster.recover();
    assert_eq!((counts(draft), draft.unseen[0].1), ([1, 0, 0], false));
    assert_eq!(lists(&mut cluster), ["1,", "1,2,"]);
    cluster.finish_recovered();
}

#[test]
fn the_log_of_a_survivor_that_has_taken_a_copy_is_refused() {
    let mut cluster = lose_after_a_copy(Duration::ZERO);
    let draft = cluster.recover();
    assert_eq!((counts(draft), draft.unseen[0].1), ([1, 0, 0], false));
    assert_eq!(lists(&mut cluster), ["1,", "1,2,"]);
    cluster.finish_recovered();
}

#[test]
fn founders_that_all_restart_after_their_loads_load_again() {
    let mut cluster = cluster(plan());
    cluster.lose(&[1, 2]);
    cluster.let_recovery_reach(None);
    cluster.run_until(|it| it.recovery_obstacle().is_some_and(|(step, _)| step == "loading"));
    for machine in 3..=7 {
        cluster.kill(machine);
        cluster.start(machine);
    }
    assert_eq!(counts(cluster.recover()), [0, 0, 0]);
    cluster.commit(4, &["k0", "k1"]);
    assert_eq!(lists(&mut cluster), ["1,2,", "1,2,"]);
    cluster.finish_recovered();
}

/// Together they are still a majority under their old map.
#[test]
fn lost_nodes_that_return_together_change_nothing_and_give_up_their_disks() {
    let mut cluster = cluster(plan());
    cluster.lose(&[1, 2]);
    assert_eq!(counts(cluster.recover()), [0, 0, 0]);
    let isolation = cluster.isolate(&[1, 2]);
    for machine in [1, 2] {
        cluster.expect_set_aside(machine);
        cluster.start(machine);
    }
    cluster.run_for(LONG);
    let false_call = cluster.append(1, &["k0"]);
    _ = cluster.await_reply(false_call);
    cluster.commit(4, &["k0", "k1"]);
    cluster.lift(isolation);
    cluster.run_until(|it| {
        [1, 2].iter().all(|&m| it.is_running(m) && it.node(m).id().is_some_and(|id| id.0 > 7))
    });
    assert_eq!(lists(&mut cluster), ["1,3,", "1,3,"]);
    cluster.finish_recovered();
}

#[test]
fn nothing_stricken_is_applied_before_the_plan() {
    let mut cluster = cluster(plan());
    let deafness = lose_results_for(&mut cluster, &[4, 5]);
    cluster.append(1, &["k0", "k1"]);
    cluster.run_until(|it| {
        [it.stored_value(3, "k0"), it.stored_value(6, "k1")].iter().all(|it| it.as_deref() == Some("1,2,"))
    });
    cluster.lose(&[1, 2]);
    cluster.let_recovery_reach(Some("settling"));
    cluster.run_until(|it| it.recovery_obstacle().is_some_and(|(step, _)| step == "settling"));
    cluster.run_for(TICK);
    cluster.lift(deafness);
    cluster.run_for(LONG);
    assert_eq!(cluster.stored_value(4, "k1").unwrap(), "1,");
    assert_eq!(counts(cluster.recover()), [0, 0, 0]);
    assert_eq!(lists(&mut cluster), ["1,2,", "1,2,"]);
    cluster.finish_recovered();
}

/// Only the lost range has accepted that it is invalid, and no floor has passed it.
#[test]
fn an_invalid_attempt_that_comes_back_with_a_restart_is_ended_without_a_plan() {
    let mut cluster = cluster(plan());
    let censorship = cluster.discard_messages(|parcel, message| match message {
        Message::Share(_, ToShare::PreAccept(_)) => [2, 3].contains(&parcel.to.0),
        Message::Share(_, ToShare::Prepare(_)) => parcel.from.0 != 1,
        Message::Proposer(..) => HEALTHY.contains(&parcel.from.0),
        Message::Share(_, ToShare::Accept(..)) => HEALTHY.contains(&parcel.to.0),
        _ => false,
    });
    let standstill = cluster
        .discard_messages(|_, message| matches!(message, Message::Range(generation, _) if generation.0 == 2));
    cluster.append(7, &["k0", "k1"]);
    cluster.run_until(|it| it.count(Event::InvalidByBallot) > 0);
    cluster.kill(7);
    cluster.run_for(TICK / 4);
    cluster.lose(&[1, 2]);
    cluster.start(7);
    cluster.lift(censorship);
    cluster.let_recovery_reach(None);
    cluster.run_until(|it| it.recovery_obstacle().is_some_and(|(_, what)| what.contains("the plan")));
    HEALTHY.iter().for_each(|&machine| cluster.kill(machine));
    cluster.lift(standstill);
    HEALTHY.iter().for_each(|&machine| cluster.start(machine));
    assert_eq!(counts(cluster.recover())[..2], [0, 0]);
    assert_eq!(lists(&mut cluster), ["1,", "1,"]);
    cluster.finish_recovered();
}

#[test]
fn a_resend_is_not_listed_as_dropped_if_its_id_has_run() {
    let mut cluster = cluster(plan());
    let delay =
        cluster.discard_messages(|_, message| matches!(message, Message::Share(_, ToShare::Decide(_))));
    let decided = cluster.count(Event::FastPath);
    cluster.submit(7, cluster.request(0));
    cluster.run_until(|it| it.count(Event::FastPath) > decided);
    cluster.lose(&[1, 2]);
    cluster.let_recovery_reach(Some("settling"));
    cluster.run_for(LONG);
    cluster.lift(delay);
    assert_eq!(counts(cluster.recover()), [0, 0, 0]);
    cluster.finish_recovered();
}

#[test]
fn two_founders_serve_if_the_third_dies_after_its_load() {
    let mut cluster = cluster(Plan::calm(7, &[&[1, 6, 7], &[3, 4, 5]]));
    cluster.lose(&[6, 7]);
    cluster.let_recovery_reach(None);
    cluster.run_until(|it| it.recovery_obstacle().is_some_and(|(step, _)| step == "loading"));
    let founders = cluster.map().founders(|node| node.0 < 6).unwrap();
    let dead = founders[0].1[0].0;
    cluster.kill(dead);
    cluster.recover();
    cluster.commit(4, &["k0", "k1"]);
    assert_eq!(lists(&mut cluster), ["1,2,", "1,2,"]);
    cluster.start(dead);
    cluster.finish_recovered();
}

#[test]
fn a_second_command_with_the_same_nodes_does_not_begin_the_loss_anew() {
    let mut cluster = cluster(plan());
    cluster.lose(&[1, 2]);
    cluster.let_recovery_reach(Some("settling"));
    cluster.run_until(|it| it.recovery_obstacle().is_some_and(|(step, _)| step == "settling"));
    let loss = cluster.map().loss().cloned().unwrap();
    cluster.propose(4, Change::Recover(Stage::Close(loss.nodes.clone()).into()));
    cluster.run_for(TICK * 10);
    assert_eq!(cluster.map().loss(), Some(&loss));
    cluster.recover();
    cluster.finish_recovered();
}

#[test]
fn the_id_of_a_fast_clock_is_refused_if_its_outcome_was_lost() {
    resend_the_lost_id_of_a_fast_clock(Versions::Newest);
}

/// That map has no room for such ids.
#[test]
#[should_panic = "right: Err(IdExpired)"]
fn before_version_11_the_lost_id_of_a_fast_clock_is_refused_too() {
    resend_the_lost_id_of_a_fast_clock(Versions::Previous);
}

/// The plan has an entry for each attempt in each healthy range, and must fit one row of the map.
#[test]
#[should_panic = "more than the map can hold"]
fn a_recovery_ends_however_many_attempts_are_in_doubt() {
    const RANGES: usize = 10;
    let mut layout = [HEALTHY; RANGES];
    layout[0] = &[1, 2, 3];
    let mut cluster = cluster(Plan::calm(7, &layout).without_delegates());
    lose_results_for(&mut cluster, HEALTHY);
    for number in 0..2500 {
        let lists = Vec::from_iter((0..RANGES).map(|range| format!("k{range:02}/{number}")));
        let call = cluster.append(1, &Vec::from_iter(lists.iter().map(String::as_str)));
        assert!(cluster.await_reply(call).is_ok());
    }
    cluster.lose(&[1, 2]);
    cluster.recover();
}

fn resend_the_lost_id_of_a_fast_clock(versions: Versions) {
    let mut cluster = cluster(Plan { versions, ..plan() });
    cluster.take_archive_away(LONG * 2);
    let isolation = cluster.isolate(&[3]);
    let uuid = Uuid((u128::from_be_bytes(cluster.fresh_uuid().0) + (300_000 << 80)).to_be_bytes());
    let operations = ["k0", "k1"].map(|list| Operation::Append(Key::new(list), Value::new("2,"))).into();
    let id = Some(RequestId { home: Key::new("k0"), uuid });
    let call = cluster.submit(4, Request::Transact(Transaction { id, guards: vec![], operations }));
    assert!(cluster.await_reply(call).is_ok());
    cluster.run_for(LONG);
    cluster.lose(&[1, 2]);
    cluster.lift(isolation);
    assert_eq!(counts(cluster.recover()), [1, 0, 0]);
    assert_eq!(resend(&mut cluster, call), Err(Failure::IdExpired));
    assert!(cluster.map().has_all_outcomes_since() > uuid.time());
    cluster.commit(4, &["k1", "k0"]);
    assert_eq!(lists(&mut cluster), ["1,3,", "1,2,3,"]);
    cluster.finish_recovered();
}
