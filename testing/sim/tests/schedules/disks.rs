//! What R14 detects of a disk that is rolled back, what it repairs, and what nothing can.
//!
//! In most stories 1 and 2 acknowledge a write while 3 is cut off, and 2 then returns to a disk from
//! before it. So 1 is the only witness.

use tessera_model::{Key, NodeId, Operation, Request, RequestId, Transaction, VALUE_BYTES_MAX, Value};
use tessera_protocol::message::ToRange;
use tessera_protocol::report::{Condition, Event};
use tessera_sim::{RuleId, Script, Trace};

use super::*;

pub fn after_a_rollback(mut cluster: Script) -> Script {
    cluster.run_for(ms(10));
    cluster.back_up(2);
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.roll_back(2);
    cluster.run_for(ms(1));
    cluster.lift(absence);
    cluster
}

#[test]
fn a_rolled_back_node_returns_as_a_new_member() {
    let mut cluster = after_a_rollback(Script::new(3, &[&[1, 2, 3]]));
    cluster.start(2);
    cluster.run_until(|cluster| cluster.map().member(NodeId(2)).is_none());
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}

#[test]
fn a_slow_witness_is_waited_for() {
    let mut cluster = after_a_rollback(Script::new(3, &[&[1, 2, 3]]));
    cluster.pause(1, ms(800));
    cluster.start(2);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

/// The edge of the promise. To 2 and 3 this is exactly a cluster in which 1 is down and nothing was
/// written, and there they must serve. An old disk and an unreachable node are two failures, and
/// three replicas tolerate one. The rollback shows as soon as the witness is heard again.
#[test]
fn a_rollback_goes_unnoticed_while_every_witness_is_unreachable() {
    let mut cluster = after_a_rollback(Script::new(3, &[&[1, 2, 3]]));
    let partition = cluster.isolate(&[1]);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.report(2).serving);
    assert_eq!(cluster.read(3, "k0"), "", "the acknowledged write is missed");
    cluster.lift(partition);
    cluster.run_until(|cluster| cluster.count(Event::RollbackFound) > 0);
}

/// A witness journals how far its peers have come only now and then, so its own restart may leave it
/// with nothing to show against a disk that is only a little older. The write is recollected, and
/// outlives the witness.
#[test]
fn a_short_rollback_loses_nothing_though_every_witness_restarts() {
    for way in WITH_AND_WITHOUT_WITNESSES {
        let mut cluster = after_a_rollback(Script::with(way(Plan::calm(3, &[&[1, 2, 3]]))));
        cluster.crash(1);
        [1, 2].into_iter().for_each(|machine| cluster.start(machine));
        cluster.run_until(|cluster| cluster.report(2).serving);
        assert_eq!((cluster.count(Event::RollbackFound), cluster.count(Event::VoteRecollected)), (0, 1));
        cluster.isolate(&[1]);
        assert_eq!(cluster.read(3, "k0"), "1,");
        cluster.finish();
    }
}

/// The only witness is the coordinator, which holds no range and is not asked. It has the vote of 2,
/// and must not add to it one that 1 casts after 2 has recollected.
#[test]
fn an_answer_from_before_a_restart_makes_no_quorum() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    let delay = cluster.hold(|parcel| parcel.from.0 == 4 && [1, 3].contains(&parcel.to.0));
    let silence = cluster.discard(|parcel| parcel.from.0 == 2 && parcel.to.0 != 4);
    cluster.append(4, &["k0"]);
    cluster.run_for(ms(5));
    cluster.roll_back(2);
    cluster.lift(silence);
    cluster.cut(&[4], &[2]);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.report(2).serving);
    cluster.lift(delay);
    cluster.run_for(ms(20));
    assert_eq!(cluster.count(Event::AnswerDiscounted), 1);
    cluster.finish();
}

/// 2 comes back just as 3 dies, so the range waits until 2 has the body of all that 1 remembers.
#[test]
fn a_replica_that_has_much_to_recollect_is_not_long_about_it() {
    let mut cluster = Script::traced(unbundled(plan(&[&[1, 2, 3]])), Trace::default());
    cluster.crash(2);
    for round in 0..30 {
        for number in 0..100 {
            cluster.append(1, &[&format!("k0.{round}.{number}")]);
        }
        cluster.run_for(ms(2));
    }
    cluster.crash(3);
    cluster.start(2);
    cluster.run_for(ms(1100));
    assert!(cluster.report(2).serving, "it has {} bodies", cluster.count(Event::BodyFetched));
    assert!(cluster.count(Event::VoteRecollected) > 2500);
    cluster.finish();
}

/// Only 1 has heard that 2 witnessed B, and 1 is out of reach when 2 returns without that. A then commits
/// below B on 2, 4 and 5. So the old word of 2 must not make a certificate for B with those of 1 and 3.
#[test]
fn a_notice_from_before_a_restart_certifies_nothing() {
    for way in BOTH_WAYS {
        let mut plan = plan(&[&[1, 2, 3, 4, 5]]);
        plan.timing.fence = FORGETTING;
        let mut cluster = Script::with(way(plan));
        cluster.run_for(ms(10));
        cluster.back_up(2);
        let silence = cluster.discard(|parcel| parcel.from.0 == 2 && parcel.to.0 != 1);
        let a_is_late = cluster.hold(|parcel| parcel.from.0 == 7);
        let b_is_late = cluster.hold(|parcel| parcel.from.0 == 6 && parcel.to.0 != 2);
        for coordinator in [7, 6] {
            cluster.append(coordinator, &["k0"]);
            cluster.run_for(ms(1));
            cluster.pause(coordinator, ms(1030));
        }
        cluster.run_until(|cluster| cluster.count(Event::BodyFetched) > 0);
        cluster.run_for(ms(1));
        cluster.roll_back(2);
        cluster.lift(silence);
        cluster.cut(&[1], &[2, 4, 5, 7]);
        cluster
            .discard_messages(|parcel, message| parcel.from.0 == 1 && matches!(message, Message::Share(..)));
        cluster.withhold(7, &[3], nothing);
        cluster.start(2);
        cluster.run_until(|cluster| replica(cluster, 2).unwrap().condition == Condition::Current);
        cluster.lift(a_is_late);
        cluster.run_for(ms(5));
        cluster.lift(b_is_late);
        cluster.run_for(ms(500));
        assert_eq!(cluster.read(4, "k0"), "1,2,");
        cluster.finish();
    }
}

/// 1 misses A, and the packet in which 2 tells of it. The notice of B that follows the gap must not make a certificate.
#[test]
fn a_notice_that_follows_a_gap_certifies_nothing() {
    for way in BOTH_WAYS {
        let mut cluster = Script::with(way(plan(&[&[1, 2, 3]])));
        cluster.commit(6, &["k0"]);
        cluster.run_for(ms(10));
        let apart = cluster.cut(&[1], &[3, 7]);
        let gap = cluster.discard(|parcel| (parcel.from.0, parcel.to.0) == (2, 1));
        cluster.append(7, &["k0"]);
        cluster.run_for(ms(2));
        cluster.lift(gap);
        cluster.commit(6, &["k0"]);
        cluster.run_for(ms(500));
        assert_eq!(cluster.read(1, "k0"), "1,2,3,");
        cluster.lift(apart);
        cluster.finish();
    }
}

/// The same, but 1 has noticed the gap, and is steady again while it asks for the stream in vain.
#[test]
fn a_notice_of_a_stream_that_is_still_asked_for_certifies_nothing() {
    for (way, coordinator) in BOTH_WAYS.into_iter().flat_map(|way| [(way, 6), (way, 1)]) {
        let mut cluster = Script::with(way(plan(&[&[1, 2, 3]])));
        cluster.commit(6, &["k0"]);
        cluster.run_for(ms(10));
        let apart = cluster.cut(&[1], &[3, 7]);
        let gap = cluster.discard(|parcel| (parcel.from.0, parcel.to.0) == (2, 1));
        cluster.append(7, &["k0"]);
        cluster.run_for(ms(100));
        cluster.lift(gap);
        let unanswered = cluster.discard_messages(|parcel, message| {
            parcel.from.0 == 1 && matches!(message, Message::Range(_, ToRange::Subscribe { .. }))
        });
        let broken = cluster.count(Event::StreamBroken);
        cluster.append(6, &["k0.other"]);
        cluster.run_until(|cluster| cluster.count(Event::StreamBroken) > broken);
        cluster.run_for(ms(2));
        cluster.append(coordinator, &["k0"]);
        cluster.run_for(ms(500));
        cluster.lift(unanswered);
        assert_eq!(cluster.read(1, "k0"), "1,2,4,");
        cluster.lift(apart);
        cluster.finish();
    }
}

/// 2 and 3 have voted for a transfer and applied it, so 1 need not vote again. But its other range has
/// yet to apply it, and hears from 1 alone, who must not say that it never voted.
#[test]
fn a_replica_that_recollects_no_vote_recollects_the_decision() {
    let mut cluster = direct(&[&[1, 2, 3], &[4, 5, 6]]);
    cluster.run_for(ms(10));
    cluster.back_up(1);
    let unfinished = cluster.withhold(7, &[4, 5, 6], |message| {
        !matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }))
    });
    cluster.commit(7, &["k0", "k1"]);
    cluster.run_for(ms(5));
    (2..=OPERATOR).for_each(|machine| cluster.crash(machine));
    cluster.roll_back(1);
    let cut = cluster.cut(&[2, 3], &[4, 5, 6]);
    (1..=6).for_each(|machine| cluster.start(machine));
    cluster.run_for(FORGETTING);
    assert_eq!((cluster.count(Event::RollbackFound), cluster.count(Event::InvalidByBallot)), (0, 0));
    [unfinished, cut].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_for(FORGETTING * 2);
    assert_eq!(cluster.read(4, "k1"), "1,");
    cluster.finish();
}

/// The cluster's first write, with a body that is too heavy to come with an answer.
fn commit_with_ballast(cluster: &mut Script, machine: u32, lists: &[&str]) {
    let appends = lists.iter().map(|list| Operation::Append(Key::new(list), Value::new("1,")));
    let ballast =
        Operation::Append(Key::new("k0.ballast"), Value::new("1".repeat(VALUE_BYTES_MAX - 1) + ","));
    let id = Some(RequestId { home: Key::new(lists[0]), uuid: cluster.fresh_uuid() });
    let operations = appends.chain([ballast]).collect();
    let call = cluster.submit(machine, Request::Transact(Transaction { id, guards: vec![], operations }));
    cluster.await_reply(call).expect("nothing has failed yet");
}

fn hold_bodies(cluster: &mut Script, machine: u32) -> RuleId {
    cluster.hold_messages(move |parcel, message| {
        parcel.to.0 == machine && matches!(message, Message::Share(_, ToShare::Body(_)))
    })
}

/// 1 has lost a vote of the fast path, and hears of it from 2 and 3. Some of them crash before it has the body.
fn witnesses_leave_before_the_body(leave: &[u32]) {
    let mut cluster = cluster(&[&[1, 2, 3], &[4, 5, 6]]);
    cluster.run_for(ms(10));
    cluster.back_up(1);
    commit_with_ballast(&mut cluster, 7, &["k0", "k1"]);
    (2..=OPERATOR).for_each(|machine| cluster.crash(machine));
    cluster.roll_back(1);
    let cut = cluster.cut(&[2, 3], &[4, 5, 6]);
    let bodies = hold_bodies(&mut cluster, 1);
    (1..=3).for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| !cluster.held(bodies).is_empty());
    let gone = cluster.isolate(leave);
    leave.iter().for_each(|&machine| cluster.crash(machine));
    if leave.len() < 2 {
        cluster.lift(bodies);
    }
    (4..=6).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(5000));
    if leave.len() == 2 {
        cluster.lift(bodies);
    }
    [cut, gone].into_iter().for_each(|rule| cluster.lift(rule));
    leave.iter().for_each(|&machine| cluster.start(machine));
    cluster.run_for(FORGETTING * 2);
    assert_eq!((cluster.read(4, "k1"), cluster.read(2, "k0")), ("1,".into(), "1,".into()));
    cluster.finish();
}

#[test]
fn a_replica_whose_witnesses_both_crash_while_it_recollects_waits_for_them() {
    witnesses_leave_before_the_body(&[2, 3]);
}

#[test]
fn a_replica_recollects_from_the_witness_that_is_left() {
    witnesses_leave_before_the_body(&[2]);
}

/// 2 asks its only witness for a body, and that one crashes. 2 and 3 are a majority, but must not go on.
#[test]
fn a_replica_that_has_heard_of_a_vote_waits_for_its_body() {
    let mut cluster = Script::new(3, &[&[1, 2, 3]]);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    let absence = cluster.isolate(&[3]);
    commit_with_ballast(&mut cluster, 1, &["k0"]);
    cluster.roll_back(2);
    [1, 3].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.lift(absence);
    let (cut, bodies) = (cluster.cut(&[1], &[3]), hold_bodies(&mut cluster, 2));
    (1..=3).for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| !cluster.held(bodies).is_empty());
    cluster.crash(1);
    cluster.run_for(ms(6000));
    [cut, bodies].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.start(1);
    cluster.run_for(FORGETTING * 2);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

/// The same with a light body. The witness says nothing but its answer, and need never come back.
#[test]
fn an_answer_is_all_that_a_witness_need_give() {
    let mut cluster = after_a_rollback(Script::new(3, &[&[1, 2, 3]]));
    [1, 3].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.cut(&[1], &[3]);
    cluster.discard_messages(|parcel, message| parcel.from.0 == 1 && matches!(message, Message::Share(..)));
    let answer = cluster.hold_messages(|parcel, message| {
        (parcel.from.0, parcel.to.0) == (1, 2)
            && matches!(message, Message::Range(_, ToRange::Recollected(..)))
    });
    (1..=3).for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| cluster.held(answer).len() > 3);
    cluster.lift(answer);
    cluster.run_for(ms(1));
    cluster.crash(1);
    cluster.run_until(|cluster| cluster.report(2).serving);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}
