//! Bugs that Tessera once had.

use tessera_map::{Change, Reason, Standing};
use tessera_model::{
    Answer, Failure, Key, NodeId, Operation, Request, RequestId, Scan, Span, Transaction, Uuid,
    VALUE_BYTES_MAX, Value,
};
use tessera_protocol::message::{Message, ToProposer, ToRange, ToShare};
use tessera_protocol::report::{Condition, Event};
use tessera_sim::{RuleId, Script, Trace};

use super::*;

/// Commits T and X on `k0`. T starts first, and is held up until X has committed.
fn commit_against_the_order_of_ids(cluster: &mut Script) {
    let delay = cluster.hold(|parcel| parcel.from.0 == 4);
    let t = cluster.append(4, &["k0"]);
    cluster.run_for(ms(1));
    cluster.commit(5, &["k0"]);
    cluster.lift(delay);
    assert!(cluster.await_reply(t).is_ok());
}

/// T has the lower id and the higher timestamp. In the order of ids, a summary would certify T
/// before it told of X.
#[test]
fn a_summary_tells_every_vote_before_it_certifies_anything() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let partition = cluster.cut(&[3], &[1, 2, 5]);
    commit_against_the_order_of_ids(&mut cluster);
    cluster.run_for(ms(5));
    cluster.lift(partition);
    cluster.run_until(|cluster| cluster.count(Event::Applied) == 6);
    assert_eq!(cluster.read(3, "k0"), "2,1,");
    cluster.finish();
}

/// 3 never voted for X, so after a restart all that it has of X is the exception in its floor.
#[test]
fn an_exception_outlives_a_restart_that_loses_its_record() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let ignorance =
        cluster.withhold(4, &[3], |message| matches!(message, Message::Share(_, ToShare::Body(_))));
    cluster.commit(4, &["k0"]);
    cluster.run_until(|cluster| cluster.count(Event::FloorWithExceptions) > 0);
    cluster.run_for(ms(10));
    let summaries =
        cluster.hold_messages(|_, message| matches!(message, Message::Range(_, ToRange::Subscribed { .. })));
    restart(&mut cluster, &[3]);
    cluster.run_for(ms(10));
    [ignorance, summaries].into_iter().for_each(|rule| cluster.lift(rule));
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

#[test]
fn a_delayed_application_does_not_bring_back_a_removed_node() {
    let mut cluster = Script::new(3, &[&[1, 2, 3]]);
    let delay = cluster.hold(|parcel| parcel.from.0 == 4);
    cluster.start(4);
    cluster.run_until(|cluster| !cluster.held(delay).is_empty());
    let application = cluster.held(delay)[0].clone();
    cluster.lift(delay);
    let standing = |cluster: &Script| cluster.map().member_named("m4").map(|member| member.standing);
    cluster.run_until(|cluster| standing(cluster) == Some(Standing::Active) && cluster.report(4).serving);
    cluster.propose(1, Change::Drain(NodeId(4)));
    cluster.run_until(|cluster| {
        standing(cluster) == Some(Standing::Draining) && cluster.map().held_by(NodeId(4)).next().is_none()
    });
    cluster.propose(1, Change::Remove(NodeId(4)));
    cluster.run_for(ms(100));
    cluster.destroy(4);
    cluster.deliver(application);
    cluster.run_for(ms(1000));
    assert_eq!(standing(&cluster), None);
    cluster.finish();
}

/// The source is alive and answers probes, but has no replica left to answer for the copy.
#[test]
fn a_receiver_gives_up_a_source_that_has_left_the_range() {
    let mut cluster = Script::with(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3]]) });
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.discard_messages(|parcel, message| {
        matches!(message, Message::Range(_, ToRange::Piece { .. })) && parcel.to.0 == 3
    });
    cluster.lift(absence);
    let source = |cluster: &Script| Some(replica(cluster, 3)?.copy?.source);
    cluster.run_until(|cluster| source(cluster).is_some());
    let leaver = source(&cluster).unwrap();
    move_range(&mut cluster, 1, leaver.0, 4);
    // Long before it would be left for sending nothing.
    cluster.run_for(ms(100));
    assert_ne!(source(&cluster), Some(leaver));
    cluster.finish();
}

#[test]
fn a_transaction_that_fills_the_record_budget_by_itself_still_runs() {
    let mut plan = Plan::calm(3, &[&[1, 2, 3][..]; 4]);
    plan.limits.record_bytes = 1;
    let mut cluster = Script::with(plan);
    let wide = cluster.get(1, &["k0", "k1", "k2", "k3"]);
    assert!(matches!(cluster.await_reply(wide), Ok(Answer::Ran { .. })));
    cluster.finish();
}

/// 1 has reached a floor without X and 3 one without Y. 2 forgets both, and dies. Returns the rule
/// that keeps the two from asking for help.
fn leave_two_replicas_behind(cluster: &mut Script) -> RuleId {
    let gaps = [cluster.withhold(4, &[1], pre_accept), cluster.withhold(5, &[3], pre_accept)];
    let unserved = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.commit(4, &["k0"]);
    cluster.commit(5, &["k0.1"]);
    cluster.run_until(|cluster| {
        [1, 3].map(|machine| replica(cluster, machine).unwrap().condition) == [Condition::Behind; 2]
    });
    cluster.destroy(2);
    gaps.into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_for(FORGETTING);
    unserved
}

/// The restart takes their backlogs, so one of them must hand on what it has only reached.
#[test]
fn two_replicas_that_are_both_behind_complete_each_other() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let unserved = leave_two_replicas_behind(&mut cluster);
    restart(&mut cluster, &[1, 3]);
    cluster.lift(unserved);
    assert_eq!(cluster.read(1, "k0"), "1,");
    cluster.finish();
}

/// 3 asks for the second block, and loses the first in a crash. The answer reaches its next incarnation.
#[test]
fn a_block_answers_only_the_request_that_asked_for_it() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.chunk_bytes = 1;
    let mut cluster = Script::with(plan);
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.commit(1, &["k0.1"]);
    cluster.run_for(FORGETTING);
    cluster.lift(absence);
    cluster.crash(2);
    cluster.run_until(|cluster| cluster.count(Event::BlockReplayed) == 1);
    cluster.stall_bulk(1, ms(1500));
    cluster.run_for(ms(1));
    restart(&mut cluster, &[3]);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

/// `bug-stale-block`. The same, but the source stalls before the first block arrives, since 3 asks for the second at once.
#[test]
fn a_block_that_an_earlier_incarnation_asked_for_is_not_replayed() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.chunk_bytes = 1;
    let mut cluster = Script::with(plan);
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.commit(1, &["k0.1"]);
    cluster.run_for(FORGETTING);
    cluster.lift(absence);
    cluster.crash(2);
    let first =
        cluster.hold_messages(|_, message| matches!(message, Message::Range(_, ToRange::Block(_, Some(_)))));
    cluster.run_until(|cluster| !cluster.held(first).is_empty());
    // Without 2, the next incarnation takes a second to ask.
    cluster.stall_bulk(1, ms(1500));
    cluster.stall_journal(3, ms(20));
    cluster.lift(first);
    cluster.run_for(ms(5));
    assert_eq!(cluster.count(Event::BlockReplayed), 1);
    restart(&mut cluster, &[3]);
    assert_eq!(cluster.stored_value(3, "k0"), None);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.stored_value(3, "k0").as_deref(), Some("1,"));
    cluster.finish();
}

/// 3 misses X, of a generation that is then retired, and 1 misses Y, of the next. If 3 forgot Y, it
/// could hand it on only by a copy, which it is unfit to give until 1 has given it one.
#[test]
fn a_replica_that_is_unfilled_keeps_what_it_has_applied() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let gaps = [cluster.withhold(4, &[3], pre_accept), cluster.withhold(5, &[1], pre_accept)];
    let unserved = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.commit(4, &["k0"]);
    cluster.propose(OPERATOR, Change::Split(Key::new("z")));
    cluster.run_for(ms(200));
    cluster.commit(5, &["k0.1"]);
    cluster.run_for(FORGETTING * 2);
    assert_eq!(replica(&cluster, 3).unwrap().condition, Condition::Unfilled);
    cluster.destroy(2);
    restart(&mut cluster, &[3]);
    gaps.into_iter().chain([unserved]).for_each(|rule| cluster.lift(rule));
    cluster.finish();
}

/// The store stops reading after four large values, and names only the fifth key. All five are
/// then overwritten by small ones, so nothing in the page shows that there is a sixth.
#[test]
fn a_scan_over_its_own_writes_does_not_end_early() {
    let mut cluster = Script::traced(Plan::calm(3, &[&[1, 2, 3]]), Trace::default());
    let key = |index: u8| Key::new([b'/', b'a' + index]);
    let puts =
        |count, value: Value| (0..count).map(|index| Operation::Put(key(index), value.clone())).collect();
    let mut transact = |number: u8, operations| {
        let uuid = Uuid((1_000_000_000 << 80 | u128::from(number)).to_be_bytes());
        let id = Some(RequestId { home: key(0), uuid });
        let call = cluster.submit(1, Request::Transact(Transaction { id, guards: vec![], operations }));
        let Ok(Answer::Ran { mut results, .. }) = cluster.await_reply(call) else { panic!("it did not run") };
        results.pop().unwrap()
    };
    transact(1, puts(6, Value::new(vec![b'x'; VALUE_BYTES_MAX])));
    let mut operations: Vec<_> = puts(5, Value::new("small"));
    operations.push(Operation::Scan(Scan { span: Span::data(), limit: 10, reverse: false }));
    let page = transact(2, operations);
    assert!(page.more || page.entries.len() == 6, "{} entries, and no more", page.entries.len());
}

/// All the ids are close to the highest, and no later attempt comes to make them look old.
#[test]
fn a_burst_is_recovered_though_the_range_then_falls_idle() {
    let mut cluster = Script::with(unbundled(Plan::calm(4, &[&[1, 2, 3]])));
    let votes =
        cluster.hold_messages(|_, message| matches!(message, Message::Proposer(_, ToProposer::Vote(_))));
    for _ in 0..300 {
        cluster.get(4, &["k0", "k0.1"]);
    }
    cluster.run_until(|cluster| cluster.held(votes).len() == 3);
    cluster.destroy(4);
    cluster.lift(votes);
    cluster.run_until(|cluster| cluster.count(Event::Applied) == 900);
    cluster.finish();
}

/// T has the lower id and the higher timestamp, and a restart loses the order in which the two ran.
#[test]
fn a_block_is_in_the_order_of_timestamps_after_a_restart() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let absence = cluster.isolate(&[3]);
    commit_against_the_order_of_ids(&mut cluster);
    cluster.run_for(ms(10));
    restart(&mut cluster, &[1, 2]);
    cluster.run_until(|cluster| [1, 2].map(|machine| cluster.report(machine).records) == [0; 2]);
    cluster.lift(absence);
    cluster.run_until(|cluster| cluster.count(Event::BlockReplayed) > 0);
    assert_eq!(cluster.read(3, "k0"), "2,1,");
    cluster.finish();
}

/// Every block is evicted as soon as it is written, and stays in the index until it is asked for.
#[test]
fn two_replicas_that_are_both_behind_need_no_room_in_their_backlogs() {
    let mut cluster = Script::with(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3]]) });
    let unserved = leave_two_replicas_behind(&mut cluster);
    cluster.lift(unserved);
    cluster.finish();
}

/// The read waits at 1 behind a write whose decision 1 never hears. 1 then gets both from a block,
/// and the others have left the results to it.
#[test]
fn a_read_that_its_coordinator_gets_by_a_block_is_run_again() {
    for verifies_all_writes in [false, true] {
        let mut cluster = Script::with(Plan { verifies_all_writes, ..plan(&[&[1, 2, 3]]) });
        cluster.commit(1, &["k0"]);
        cluster.withhold(4, &[1], pre_accept);
        cluster.commit(4, &["k0"]);
        let call = cluster.get(1, &["k0", "k0.1"]);
        assert!(matches!(cluster.await_reply(call), Ok(Answer::Ran { .. })));
        // A read that needs two replicas has its answer from the others.
        assert!(verifies_all_writes || cluster.count(Event::BlockReplayed) > 0);
        cluster.finish();
    }
}

#[test]
fn a_queue_that_is_full_of_writers_has_room_for_a_reader() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let ignorance = cluster.withhold(4, &[1, 2, 3], pre_accept);
    for coordinator in [4].into_iter().chain([5; 20]) {
        cluster.append(coordinator, &["k0"]);
        cluster.run_for(ms(1));
    }
    cluster.run_for(ms(270));
    let writer = cluster.append(5, &["k0"]);
    assert_eq!(cluster.await_reply(writer), Err(Failure::Overloaded));
    let reader = cluster.get(5, &["k0", "k0.1"]);
    cluster.run_for(ms(5));
    cluster.lift(ignorance);
    assert!(matches!(cluster.await_reply(reader), Ok(Answer::Ran { .. })));
    cluster.finish();
}

fn scan_of_both_ranges() -> Request {
    let span = Span { start: Key::new("k0"), end: Key::new("k2") };
    let operations = vec![Operation::Scan(Scan { span, limit: 1, reverse: false })];
    Request::Transact(Transaction { operations, ..Transaction::default() })
}

#[test]
fn scans_do_not_pile_up_behind_a_writer_that_has_outlasted_a_call() {
    let mut cluster = cluster(&[&[1, 2, 3], &[4, 5, 6]]);
    cluster.withhold(4, &[1, 2, 3], pre_accept);
    cluster.append(4, &["k0"]);
    for _ in 0..100 {
        cluster.run_for(ms(60));
        cluster.submit(7, scan_of_both_ranges());
    }
    let scan = cluster.submit(7, scan_of_both_ranges());
    assert_eq!(cluster.await_reply(scan), Err(Failure::Overloaded));
    cluster.finish();
}

/// No list has two writers, but scans chain them all together, and each link takes two slow hops.
#[test]
fn writers_that_scans_chain_together_are_refused_before_the_chain_outgrows_a_call() {
    let mut cluster = Script::with(Plan { hop: ms(30), ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
    let (mut scans, mut writes) = (vec![], vec![]);
    for number in 0..400 {
        writes.push(cluster.append(7, &[&format!("k0.{number}"), &format!("k1.{number}")]));
        cluster.run_for(ms(10));
        scans.push(cluster.submit(7, scan_of_both_ranges()));
        cluster.run_for(ms(10));
    }
    assert!(scans.into_iter().all(|scan| cluster.await_reply(scan).is_ok()));
    assert!(writes[300..].iter().any(|&write| cluster.await_reply(write).is_ok()));
    cluster.finish();
}

#[test]
fn a_burst_of_writers_and_scans_makes_no_chain_that_outlasts_a_call() {
    let mut cluster = Script::with(Plan { hop: ms(15), ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
    let mut scans = vec![];
    for number in 0..240 {
        cluster.append(7, &[&format!("k0.{number}"), &format!("k1.{number}")]);
        scans.push(cluster.submit(7, scan_of_both_ranges()));
        cluster.run_for(ms(1) / 10);
    }
    assert!(scans.into_iter().all(|scan| cluster.await_reply(scan).is_ok()));
    cluster.finish();
}

/// 1 votes, and from then on hears nothing. Its ballots would still reach the others.
#[test]
fn a_node_that_cannot_hear_starts_no_recovery() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let ignorance = cluster.withhold(4, &[1, 2, 3], pre_accept);
    cluster.append(4, &["k0"]);
    cluster.run_for(ms(5));
    cluster.discard(|parcel| parcel.to.0 == 1);
    cluster.run_for(ms(500));
    cluster.destroy(4);
    cluster.lift(ignorance);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.report(1).counters.get(Event::RecoveryStarted), 0);
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}

#[test]
fn a_node_whose_disk_has_stalled_seems_dead() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.stall_journal(3, FORGETTING * 2);
    cluster.commit(1, &["k0"]);
    cluster.run_for(ms(1100));
    let records = cluster.report(3).records;
    let packets = cluster.hold(|parcel| parcel.from.0 == 3);
    cluster.commit(1, &["k0"]);
    assert_eq!(cluster.report(3).records, records);
    let call = cluster.append(3, &["k0"]);
    assert_eq!(cluster.await_reply(call), Err(Failure::NotServing));
    cluster.run_for(FORGETTING);
    assert!(cluster.held(packets).is_empty());
    cluster.finish();
}

/// 1 misses a write to the left range and 3 one to the right, and each forgets what the other lacks.
/// Then 2 dies, and the ranges are merged.
fn merge_after_opposite_gaps(mut cluster: Script) -> Script {
    let gaps = [cluster.withhold(4, &[1], pre_accept), cluster.withhold(5, &[3], pre_accept)];
    let unserved = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.commit(4, &["k0"]);
    cluster.commit(5, &["k1"]);
    cluster.run_for(FORGETTING * 2);
    cluster.destroy(2);
    cluster.propose(OPERATOR, cluster.merge_of(1));
    cluster.run_for(ms(100));
    gaps.into_iter().chain([unserved]).for_each(|rule| cluster.lift(rule));
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    assert_eq!([cluster.read(1, "k0"), cluster.read(3, "k1")], ["1,", "2,"]);
    cluster
}

#[test]
fn backlogs_outlive_a_merge() {
    let cluster = merge_after_opposite_gaps(cluster(&[&[1, 2, 3], &[1, 2, 3]]));
    assert_eq!(cluster.count(Event::CopyInstalled), 0);
    cluster.finish();
}

#[test]
fn without_backlogs_a_merge_is_completed_by_a_copy_of_one_half() {
    let mut plan = plan(&[&[1, 2, 3], &[1, 2, 3]]);
    plan.backlog_bytes = 0;
    let cluster = merge_after_opposite_gaps(Script::with(plan));
    assert!(cluster.count(Event::HalfInstalled) > 0);
    cluster.finish();
}

/// A quorum of range 1 takes all three survivors. 2 and 3 each miss that range 2 has applied a different attempt.
#[test]
fn a_quorum_whose_floors_have_different_exceptions_forgets_what_they_share() {
    let mut cluster = cluster(&[&[1, 2, 3, 4, 5], &[6, 7, 8, 9, 10]]);
    [4, 5].into_iter().for_each(|machine| cluster.crash(machine));
    for (coordinator, deaf) in [(6, 2), (7, 3)] {
        cluster.withhold(coordinator, &[deaf], |message| {
            !matches!(message, Message::Share(_, ToShare::Applied { .. } | ToShare::Over(_)))
        });
        cluster.commit(coordinator, &["k0", "k1"]);
    }
    (0..20).for_each(|_| cluster.commit(1, &["k0"]));
    cluster.run_for(FORGETTING * 2);
    assert_eq!(replica(&cluster, 1).unwrap().records, 2);
    cluster.finish();
}

/// 3 hears its peers again long before they hear it, so it sees the gap while it still takes them for down.
/// Its own packets are only late. They see no gap, and so send nothing that would wake it.
#[test]
fn an_idle_replica_catches_up_after_a_long_partition() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.run_for(ms(10));
    let deaf = cluster.discard(|parcel| parcel.to.0 == 3);
    let mute = cluster.hold(|parcel| parcel.from.0 == 3);
    cluster.commit(1, &["k0"]);
    cluster.run_for(ms(60_000));
    cluster.lift(deaf);
    cluster.run_for(ms(15_000));
    cluster.lift(mute);
    cluster.run_for(ms(15_000));
    assert_eq!(cluster.count(Event::BlockReplayed), 1);
    cluster.finish();
}

/// 5 hears nothing for far longer than any pause would allow for, so its map still has the range moving.
#[test]
fn a_node_with_an_old_map_refuses_no_change_that_the_newest_allows() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let copy = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.begin_move(OPERATOR, 1, 3, 4);
    cluster.run_until(|cluster| cluster.node(5).map().is_some_and(|map| map.moving().next().is_some()));
    let deaf = cluster.hold(|parcel| parcel.to.0 == 5);
    cluster.lift(copy);
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    let (range, from, to) = (RangeId(1), Some(NodeId(4)), Some(NodeId(3)));
    cluster.propose(5, Change::Move { range, from, to, reason: Reason::Operator });
    cluster.run_for(ms(500));
    cluster.lift(deaf);
    cluster.run_until(|cluster| cluster.map().moving().next().is_some());
    cluster.finish();
}

/// With 3 away, a record lasts some seconds, and the refusals of that time would fill the budget by themselves.
#[test]
fn refusals_do_not_keep_a_node_full() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.record_bytes = 8 << 10;
    let mut cluster = Script::with(plan);
    cluster.crash(3);
    let mut ask = |_| {
        let call = cluster.get(4, &["k0", "k0.other"]);
        cluster.run_for(ms(20));
        cluster.await_reply(call).is_ok()
    };
    let answers: Vec<_> = (0..600).map(&mut ask).collect();
    let late = answers[300..].iter().filter(|&&is_answered| is_answered).count();
    assert!(answers[..300].contains(&false) && late >= 30, "{late} of the last 300 were answered");
    cluster.finish();
}

/// The narrow attempt takes the last room of its replicas, and so would that of every later call.
#[test]
fn a_scan_that_has_been_widened_waits_for_room() {
    let mut plan = Plan::calm(3, &[&[1, 2, 3][..]; 6]);
    plan.limits.record_bytes = 1;
    let mut cluster = Script::with(plan);
    (0..3).for_each(|_| cluster.commit(1, &["k0"]));
    let span = Span { start: Key::new("k0"), end: Key::new("k9") };
    let operations = vec![Operation::Scan(Scan { span, limit: 10, reverse: false })];
    let scan = cluster.submit(1, Request::Transact(Transaction { id: None, guards: vec![], operations }));
    assert!(matches!(cluster.await_reply(scan), Ok(Answer::Ran { .. })));
    assert!(cluster.count(Event::ScanWidened) == 1 && cluster.count(Event::VoteRefused) > 0);
    cluster.finish();
}

/// 4 is given a place, and loses it before it knows. It applies again, and then its first invitation comes.
#[test]
fn an_applicant_takes_no_place_that_it_has_applied_past() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let (first, second) = (NodeId(OPERATOR + 1), NodeId(OPERATOR + 2));
    cluster.wipe(4);
    cluster.start(4);
    let late = cluster.hold(|parcel| format!("{:?}", parcel.envelope).starts_with("Envelope(Invite"));
    cluster.run_until(|cluster| !cluster.held(late).is_empty());
    cluster.run_for(ms(500));
    let silence = cluster.discard(|parcel| parcel.from.0 == 4);
    cluster.propose(OPERATOR, Change::Remove(first));
    cluster.run_until(|cluster| cluster.map().member(first).is_none());
    cluster.run_for(ms(50));
    cluster.lift(silence);
    cluster.run_until(|cluster| cluster.map().member(second).is_some());
    cluster.lift(late);
    cluster.run_until(|cluster| cluster.report(4).id.is_some());
    assert_eq!(cluster.report(4).id, Some(second));
    cluster.finish();
}
