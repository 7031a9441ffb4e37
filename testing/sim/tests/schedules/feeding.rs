//! A holder that is hard to feed: its link is slow, its disk is full, or it is behind. No writer ever pays for that.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tessera_map::placement::stranded;
use tessera_map::{Autopilot, Cause, Change, Reason, SettingsChange};
use tessera_model::{Answer, Failure, Key, Operation, Request, RequestId, Transaction, Value, Verdict};
use tessera_protocol::message::Piece;
use tessera_protocol::report::{Bottleneck, Condition, Event, Obstacle};
use tessera_sim::Trace;

use super::*;

const ROW_BYTES: usize = 1000;

/// Offers a row through machine 1 every 5 ms, each once.
#[derive(Default)]
struct Writer {
    calls: Vec<usize>,
}

impl Writer {
    fn write(&mut self, cluster: &mut Script, rows: usize) {
        for _ in 0..rows {
            let key = Key::new(format!("k{}", self.calls.len().reverse_bits()));
            let id = Some(RequestId { home: key.clone(), uuid: cluster.fresh_uuid() });
            let operations = vec![Operation::Append(key, Value::new("x".repeat(ROW_BYTES) + ","))];
            self.calls
                .push(cluster.submit(1, Request::Transact(Transaction { id, guards: vec![], operations })));
            cluster.run_for(ms(5));
        }
    }

    /// Writes until the condition holds, and returns how long that took.
    #[track_caller]
    fn write_until(&mut self, cluster: &mut Script, condition: impl Fn(&Script) -> bool) -> Duration {
        let mut took = Duration::ZERO;
        while !condition(cluster) {
            assert!(took < ms(60_000), "it never came about");
            self.write(cluster, 20);
            took += ms(100);
        }
        took
    }

    /// Every write has committed, none later than the next was offered.
    #[track_caller]
    fn finish(self, mut cluster: Script) {
        for call in self.calls {
            let reply = cluster.reply(call).expect("no call waits");
            assert!(
                matches!(reply, Ok(Answer::Ran { outcome, .. }) if outcome.verdict == Verdict::Committed),
                "{reply:?}"
            );
            assert!(cluster.await_wait(call) <= ms(5), "call {call} took {:?}", cluster.await_wait(call));
        }
        cluster.finish();
    }
}

/// A range of 1 MB on 1, 2 and 3, which its writer offers 200 kB a second. A window of its copy holds 64 kB.
fn loaded(adjust: impl FnOnce(&mut Plan)) -> (Script, Writer) {
    let mut plan = plan(&[&[1, 2, 3]]);
    (plan.limits.chunk_bytes, plan.limits.tail_bytes) = (8 << 10, 256 << 10);
    adjust(&mut plan);
    let (mut cluster, mut writer) = (Script::traced(plan, Trace::default()), Writer::default());
    writer.write(&mut cluster, 1000);
    (cluster, writer)
}

/// Leaves the machine about 130 kB a second of a copy.
fn slow_link(cluster: &mut Script, machine: u32) {
    cluster.delay(machine, ms(500));
}

fn is_at_rest(cluster: &Script) -> bool {
    cluster.map().moving().next().is_none()
}

fn replicas(cluster: &Script) -> Vec<u32> {
    cluster.map().range(RangeId(1)).unwrap().replicas().iter().map(|node| node.0).collect()
}

fn aborted_moves(cluster: &Script) -> Vec<(NodeId, Cause)> {
    cluster.map().range(RangeId(1)).unwrap().aborted_moves.iter().collect()
}

fn move_at(copy_bytes_per_second: u64) -> (Script, Writer, Duration) {
    let (mut cluster, mut writer) =
        loaded(|plan| plan.settings.copy_bytes_per_second = copy_bytes_per_second);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    let took = writer.write_until(&mut cluster, is_at_rest);
    (cluster, writer, took)
}

#[test]
fn a_move_that_is_no_faster_than_the_writers_ends_and_refuses_nothing() {
    for rate in [200_000, 1_200_000] {
        let (cluster, writer, took) = move_at(rate);
        assert!(took < ms(16_000) && replicas(&cluster) == [1, 2, 4], "{took:?}");
        writer.finish(cluster);
    }
}

#[test]
fn a_move_at_half_the_writers_rate_is_turned_back_and_refuses_nothing() {
    let (cluster, writer, took) = move_at(100_000);
    assert!(took < ms(40_000), "{took:?}");
    assert_eq!(
        (replicas(&cluster), aborted_moves(&cluster)),
        (vec![1, 2, 3], vec![(NodeId(4), Cause::TooSlow)])
    );
    writer.finish(cluster);
}

#[test]
fn a_move_whose_rows_would_never_end_is_turned_back_and_refuses_nothing() {
    let (cluster, writer, took) = move_at(50_000);
    assert!(took < ms(16_000), "{took:?}");
    assert_eq!(
        (replicas(&cluster), aborted_moves(&cluster)),
        (vec![1, 2, 3], vec![(NodeId(4), Cause::TooSlow)])
    );
    writer.finish(cluster);
}

#[test]
fn a_move_over_a_link_that_is_slower_than_the_writers_is_turned_back_and_refuses_nothing() {
    let (mut cluster, mut writer) = loaded(|_| {});
    slow_link(&mut cluster, 4);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    assert!(writer.write_until(&mut cluster, is_at_rest) < ms(12_000));
    assert_eq!(aborted_moves(&cluster), [(NodeId(4), Cause::TooSlow)]);
    cluster.delay(4, Duration::ZERO);
    writer.finish(cluster);
}

#[test]
fn a_move_is_turned_back_although_the_word_that_it_is_too_slow_was_lost() {
    let (mut cluster, mut writer) = loaded(|plan| plan.settings.copy_bytes_per_second = 50_000);
    let loss =
        cluster.discard_messages(|_, message| matches!(message, Message::Range(_, ToRange::Outrun(_))));
    cluster.begin_move(OPERATOR, 1, 3, 4);
    writer.write_until(&mut cluster, |cluster| cluster.count(Event::CopyOutrun) > 0);
    cluster.lift(loss);
    writer.write_until(&mut cluster, is_at_rest);
    assert_eq!(
        (aborted_moves(&cluster), cluster.count(Event::CopyOutrun)),
        (vec![(NodeId(4), Cause::TooSlow)], 1)
    );
    writer.finish(cluster);
}

#[test]
fn a_new_rate_limit_holds_at_once() {
    let (mut cluster, writer) = loaded(|plan| plan.settings.copy_bytes_per_second = 64);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    cluster.run_for(ms(3000));
    assert_eq!(replica(&cluster, 4).unwrap().copy.unwrap().bottleneck, Bottleneck::RateLimit);
    let corrected = SettingsChange { copy_bytes_per_second: Some(64 << 20), ..Default::default() };
    cluster.propose(OPERATOR, Change::Configure(corrected));
    cluster.run_for(ms(1000));
    assert_eq!((replicas(&cluster), cluster.count(Event::CopyAbandoned)), (vec![1, 2, 4], 0));
    writer.finish(cluster);
}

#[test]
fn a_learners_restart_does_not_end_its_move() {
    let (mut cluster, mut writer) = loaded(|plan| plan.settings.copy_bytes_per_second = 500_000);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    // A refused connection once counted as silence since the start of the move.
    cluster.stall_bulk(4, ms(11_000));
    cluster.run_for(ms(11_000));
    cluster.kill(4);
    writer.write(&mut cluster, 1000);
    cluster.start(4);
    writer.write_until(&mut cluster, is_at_rest);
    assert_eq!(replicas(&cluster), [1, 2, 4]);
    writer.finish(cluster);
}

#[test]
fn a_copy_comes_from_the_leaver_and_leaves_one_that_is_slow() {
    // Only what is flushed counts towards a range's size.
    let (mut cluster, writer) = loaded(|plan| plan.limits.checkpoint_bytes = 256 << 10);
    let slow = Rc::new(Cell::new(None));
    let first = slow.clone();
    cluster.discard_messages(move |parcel, message| {
        let Message::Range(_, ToRange::Piece { index, .. }) = message else { return false };
        first.set(first.get().or(Some(parcel.from.0)));
        first.get() == Some(parcel.from.0) && *index > 3
    });
    cluster.begin_move(OPERATOR, 1, 3, 4);
    cluster.run_for(ms(3000));
    assert!(slow.get() == Some(3) && is_at_rest(&cluster));
    assert_eq!((replicas(&cluster), cluster.count(Event::SlowSourceLeft)), (vec![1, 2, 4], 1));
    writer.finish(cluster);
}

#[test]
fn a_move_ends_although_its_leavers_link_is_slower_than_the_writers() {
    move_from_behind_a_slow_link(loaded(|plan| plan.verifies_all_writes = false));
}

/// Here the leaver fills its first window as fast as the rate limit allows, and never reads another chunk.
#[test]
fn a_slow_link_is_not_taken_for_the_rate_limit() {
    move_from_behind_a_slow_link(loaded(|plan| plan.verifies_all_writes = true));
}

fn move_from_behind_a_slow_link((mut cluster, mut writer): (Script, Writer)) {
    slow_link(&mut cluster, 3);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    let took = writer.write_until(&mut cluster, is_at_rest);
    assert_eq!((replicas(&cluster), aborted_moves(&cluster)), (vec![1, 2, 4], vec![]), "{took:?}");
    cluster.delay(3, Duration::ZERO);
    cluster.finish();
}

/// Of five nodes, two could take the range.
#[test]
fn a_drain_tries_each_learner_and_then_says_that_it_is_stranded() {
    let mut cluster = Script::traced(Plan::calm(5, &[&[1, 2, 3]]), Trace::default());
    cluster.commit(1, &["k0"]);
    [4, 5].into_iter().for_each(|machine| cluster.cram(machine, ms(55_000)));
    cluster.propose(1, Change::Drain(NodeId(3)));
    cluster.run_until(|cluster| aborted_moves(cluster).len() == 1);
    assert_eq!(stranded(cluster.map()), []);
    cluster.run_until(|cluster| aborted_moves(cluster).len() == 2);
    for _ in 0..40 {
        cluster.run_for(ms(1003));
        assert_eq!(stranded(cluster.map()), [RangeId(1)]);
    }
    // Two rounds, in which each of two learners has tried twice.
    assert_eq!(cluster.count(Event::NoRoomForCopy), 8);
    cluster.run_until(|cluster| !replicas(cluster).contains(&3) && is_at_rest(cluster));
    assert_eq!((stranded(cluster.map()), aborted_moves(&cluster)), (vec![], vec![]));
    cluster.finish();
}

/// Four ranges of 200 kB on 1, 2 and 3. A chunk has 4 kB, and a piece a sixteenth of that.
fn four_ranges(copy_bytes_per_second: u64) -> Script {
    let mut plan = plan(&[&[1, 2, 3][..]; 4]);
    (plan.limits.chunk_bytes, plan.settings.copy_bytes_per_second) = (4 << 10, copy_bytes_per_second);
    let mut cluster = Script::with(plan);
    for row in 0..800 {
        let key = Key::new(format!("k{}.{row}", row % 4));
        let id = Some(RequestId { home: key.clone(), uuid: cluster.fresh_uuid() });
        let operations = vec![Operation::Append(key, Value::new("x".repeat(ROW_BYTES) + ","))];
        cluster.submit(1, Request::Transact(Transaction { id, guards: vec![], operations }));
        cluster.run_for(ms(1));
    }
    cluster
}

#[test]
fn copies_to_one_receiver_wait_at_its_disk_and_together_put_little_on_its_link() {
    let mut cluster = four_ranges(4_000_000);
    cluster.stall_bulk(4, ms(1000));
    (1..=4).for_each(|range| cluster.begin_move(OPERATOR, range, 3, 4));
    cluster.run_for(ms(700));
    let taken: Vec<_> =
        cluster.report(4).ranges.iter().filter_map(|range| Some(range.copy.as_ref()?.bytes)).collect();
    assert!(taken.len() == 4 && taken.iter().all(|bytes| (30_000..50_000).contains(bytes)), "{taken:?}");

    let rows = |message: &Message| match message {
        Message::Range(_, ToRange::Piece { copy, index, piece, .. }) => match &**piece {
            Piece::Rows(rows, _) => Some(((*copy, *index), rows.len())),
            _ => None,
        },
        _ => None,
    };
    let link = cluster.hold_messages(move |_, message| rows(message).is_some());
    cluster.run_for(ms(400));
    let messages = cluster.held(link).iter().flat_map(|parcel| parcel.envelope.messages());
    let on_the_link: usize =
        messages.filter_map(|message| rows(&message)).collect::<BTreeMap<_, _>>().values().sum();
    assert!((2000..=4000).contains(&on_the_link), "{on_the_link}");
    cluster.lift(link);
    cluster.run_until(is_at_rest);
    cluster.finish();
}

/// Four copies have one source.
#[test]
fn copies_from_one_source_take_turns() {
    let mut cluster = four_ranges(40_000);
    (1..=4).for_each(|range| cluster.begin_move(OPERATOR, range, 3, 3 + range as u32));
    let copied = |cluster: &Script| {
        [4, 5, 6, 7].map(|receiver| cluster.report(receiver).ranges[0].copy.as_ref().unwrap().bytes)
    };
    cluster.run_for(ms(1000));
    let before = copied(&cluster);
    cluster.run_for(ms(2000));
    let after = copied(&cluster);
    assert!(before.iter().zip(after).all(|(before, after)| after > before + 10_000), "{before:?}, {after:?}");
    cluster.finish();
}

/// 3 comes back after 3.5 s, and then replays a third of what is offered.
fn with_a_straggler(autopilot: Autopilot) -> (Script, Writer) {
    let (mut cluster, mut writer) = loaded(|plan| {
        (plan.backlog_bytes, plan.limits.backlog_bytes) = (4 << 20, 3 << 20);
        plan.settings.autopilot = autopilot;
    });
    let absence = cluster.isolate(&[3]);
    writer.write(&mut cluster, 700);
    cluster.lift(absence);
    slow_link(&mut cluster, 3);
    writer.write_until(&mut cluster, |cluster| {
        replica(cluster, 3).is_none_or(|report| report.failure.is_some())
    });
    (cluster, writer)
}

#[test]
fn a_straggler_that_cannot_keep_up_says_so_and_refuses_nothing() {
    let (mut cluster, mut writer) = with_a_straggler(Autopilot::OFF);
    writer.write(&mut cluster, 8000);
    // It rests for as long as each copy took.
    assert!(cluster.count(Event::CopyAbandoned) <= 8, "{} copies", cluster.count(Event::CopyAbandoned));
    assert_eq!(replica(&cluster, 3).unwrap().failure, Some(Cause::TooSlow));
    cluster.delay(3, Duration::ZERO);
    writer.write_until(&mut cluster, |cluster| {
        replica(cluster, 3)
            .is_some_and(|report| (report.condition, report.failure) == (Condition::Current, None))
    });
    writer.finish(cluster);
}

#[test]
fn a_straggler_that_cannot_keep_up_is_replaced_by_the_autopilot() {
    let (mut cluster, mut writer) = with_a_straggler(Autopilot { repair: true, ..Autopilot::OFF });
    writer.write_until(&mut cluster, |cluster| !replicas(cluster).contains(&3) && is_at_rest(cluster));
    assert_eq!(cluster.map().range(RangeId(1)).unwrap().past_moves.latest().unwrap().reason, Reason::Lagging);
    cluster.delay(3, Duration::ZERO);
    writer.finish(cluster);
}

/// A replica that a split or a merge has just made once dropped the requests for votes of that same turn.
#[test]
fn a_split_or_a_merge_delays_no_write() {
    for change in [Change::Split(Key::new("k0.m")), Change::Merge(RangeId(1), RangeId(2))] {
        // A busy node lets input gather between turns.
        let busy = Plan { gather: ms(1), ..plan(&[&[1, 2, 3], &[1, 2, 3]]) };
        let mut cluster = Script::traced(busy, Trace::default());
        cluster.run_for(ms(10));
        cluster.propose(OPERATOR, change.clone());
        let mut calls = vec![];
        for number in 0..4000 {
            calls.push(cluster.append([1, 2, 3, OPERATOR][number % 4], &[&format!("k0.{number}")]));
            cluster.run_for(Duration::from_micros(100));
        }
        let longest = calls.into_iter().map(|call| cluster.await_wait(call)).max();
        assert!(longest < Some(ms(25)), "{change:?}: {longest:?}");
    }
}

#[test]
fn a_copy_waits_for_room_and_says_so() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    cluster.cram(4, ms(2000));
    cluster.begin_move(OPERATOR, 1, 3, 4);
    cluster.run_for(ms(1000));
    assert!(matches!(replica(&cluster, 4).unwrap().waits_for, Some(Obstacle::Room(NodeId(4), _))));
    assert_eq!((cluster.count(Event::NoRoomForCopy), cluster.count(Event::CopyInstalled)), (1, 0));
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    assert_eq!(cluster.read(4, "k0"), "1,");
    cluster.finish();
}

#[test]
fn a_replica_that_is_behind_sends_its_clients_elsewhere() {
    let mut cluster = cluster(&[&[1, 2, 3], &[1, 2, 3]]);
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.lift(absence);
    cluster.run_until(|cluster| replica(cluster, 3).unwrap().condition == Condition::Behind);
    cluster.run_for(ms(100));
    let call = cluster.append(3, &["k0"]);
    assert_eq!(cluster.await_reply(call), Err(Failure::NotServing));
    cluster.commit(3, &["k1"]);
    cluster.finish();
}
