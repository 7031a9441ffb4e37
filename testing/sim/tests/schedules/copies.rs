//! A copy that can end does, and one that cannot is given up: with too little room, many overwrites, or a source that hangs.

use tessera_map::{Cause, Change};
use tessera_model::{Key, Operation, Request, RequestId, Transaction, Value};
use tessera_protocol::report::{Condition, CopyProgress, Event};
use tessera_sim::{Trace, Versions};

use super::*;

const ROWS: usize = 400;
const ROW_BYTES: usize = 1000;
const HOUR: Duration = ms(3_600_000);

/// A range of 400 kB on 1, 2 and 3, whose copy takes four seconds. Only 4 and the spare could take it.
fn loaded(adjust: impl FnOnce(&mut Plan)) -> Script {
    let mut plan = Plan::calm(4, &[&[1, 2, 3]]);
    (plan.limits.chunk_bytes, plan.limits.tail_bytes) = (8 << 10, 64 << 10);
    // Only what is flushed counts towards a range's size.
    (plan.limits.checkpoint_bytes, plan.settings.copy_bytes_per_second) = (32 << 10, 100_000);
    adjust(&mut plan);
    let mut cluster = Script::traced(plan, Trace::default());
    extend(&mut cluster, ROWS, ROW_BYTES);
    cluster.run_for(FORGETTING);
    cluster
}

/// Appends to the first rows, one every 2 ms. Requests without ids leave no outcomes, so the range grows by nothing else.
fn extend(cluster: &mut Script, rows: usize, bytes: usize) {
    for row in 0..rows {
        let word = Value::new("x".repeat(bytes - 1) + ",");
        let operations = vec![Operation::Append(Key::new(format!("k0.{row}")), word)];
        cluster.submit(1, Request::Transact(Transaction { operations, ..Transaction::default() }));
        cluster.run_for(ms(2));
    }
}

/// A write is of the whole row, so this adds 500 kB a second to a copy's tail.
fn overwrite(cluster: &mut Script, rows: usize) {
    extend(cluster, rows, 2);
}

fn copy(cluster: &Script) -> Option<CopyProgress> {
    replica(cluster, 4)?.copy
}

#[track_caller]
fn copy_up_to(cluster: &mut Script, percent: usize) -> u32 {
    let bytes = (ROWS * ROW_BYTES * percent / 100) as u64;
    cluster.run_until(|cluster| copy(cluster).is_some_and(|copy| copy.bytes >= bytes));
    copy(cluster).unwrap().source.0
}

#[track_caller]
fn run_short_at(cluster: &mut Script, percent: usize) {
    copy_up_to(cluster, percent);
    cluster.cram(4, ms(200));
    cluster.run_until(|cluster| copy(cluster).is_none());
}

fn has_moved(cluster: &Script) -> bool {
    let range = cluster.map().range(RangeId(1)).unwrap();
    range.step().is_none() && range.replicas().contains(&NodeId(4))
}

fn aborted_moves(cluster: &Script) -> Vec<(NodeId, Cause)> {
    cluster.map().range(RangeId(1)).unwrap().aborted_moves.iter().collect()
}

#[test]
fn a_copy_that_runs_short_twice_at_the_same_point_is_turned_back() {
    let mut cluster = loaded(|_| {});
    cluster.begin_move(1, 1, 3, 4);
    (0..2).for_each(|_| run_short_at(&mut cluster, 60));
    cluster.run_for(ms(100));
    assert_eq!(aborted_moves(&cluster), [(NodeId(4), Cause::NoRoom)]);
}

#[test]
fn a_copy_outlasts_two_passing_shortages() {
    let mut cluster = loaded(|_| {});
    cluster.begin_move(1, 1, 3, 4);
    [60, 10].into_iter().for_each(|percent| run_short_at(&mut cluster, percent));
    cluster.run_until(has_moved);
    assert_eq!(cluster.count(Event::NoRoomForCopy), 2);
}

#[test]
fn a_copy_ends_beside_overwrites_that_are_five_times_as_fast() {
    let mut cluster = loaded(|_| {});
    cluster.begin_move(1, 1, 3, 4);
    (0..8).for_each(|_| overwrite(&mut cluster, ROWS));
    assert!(has_moved(&cluster) && cluster.count(Event::CopyOutrun) == 0);
}

/// Nothing is flushed, so the store's estimate is far too low, as it is for rows that compress well.
#[test]
fn a_drain_ends_beside_overwrites_although_the_size_of_its_range_is_underestimated() {
    let mut cluster = loaded(|plan| (plan.limits.checkpoint_bytes, plan.timing.learner) = (1 << 30, ms(500)));
    // So that each try has the same source.
    cluster.cut(&[4], &[2]);
    cluster.propose(1, Change::Drain(NodeId(3)));
    for _ in 0..40 {
        overwrite(&mut cluster, ROWS);
        if has_moved(&cluster) {
            return assert!(cluster.count(Event::CopyOutrun) > 0);
        }
    }
    panic!("{} copies were given up", cluster.count(Event::CopyOutrun));
}

#[test]
fn a_source_whose_reads_hang_is_left_although_its_writes_still_come() {
    for percent in [0, 70] {
        let mut cluster = loaded(|_| {});
        cluster.begin_move(1, 1, 3, 4);
        let source = copy_up_to(&mut cluster, percent);
        cluster.hang_chunks(source, HOUR);
        for _ in 0..20 {
            overwrite(&mut cluster, 10);
            cluster.run_for(ms(1000));
        }
        assert!(has_moved(&cluster), "{:?}", copy(&cluster));
    }
}

/// Every source has been left once for being slow, and once for having stopped.
fn after_all_have_hung() -> Script {
    let mut cluster = loaded(|_| {});
    (1..=3).for_each(|machine| cluster.hang_chunks(machine, HOUR));
    cluster.begin_move(1, 1, 3, 4);
    cluster.run_until(|cluster| cluster.count(Event::SlowSourceLeft) == 6);
    cluster
}

#[test]
fn a_source_that_hangs_a_second_time_is_left_again() {
    let mut cluster = after_all_have_hung();
    let source = copy_up_to(&mut cluster, 0);
    (1..=3).filter(|&other| other != source).for_each(|other| cluster.hang_chunks(other, Duration::ZERO));
    cluster.run_until(has_moved);
}

#[test]
fn a_copy_ends_although_every_source_takes_longer_to_read_than_it_is_first_given() {
    let mut cluster = after_all_have_hung();
    (1..=3).for_each(|machine| cluster.hang_chunks(machine, ms(15_000)));
    cluster.run_until(has_moved);
    assert_eq!(cluster.count(Event::SlowSourceLeft), 6);
}

/// One short list. No backlog keeps anything.
fn without_backlogs() -> Script {
    let mut plan = Plan::calm(4, &[&[1, 2, 3]]);
    (plan.backlog_bytes, plan.limits.backlog_bytes, plan.limits.tail_bytes) = (0, 0, 256 << 10);
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.commit(1, &["k0"]);
    cluster
}

/// Writes ten times a second, for half a minute. The machine's disk stages something only every seven seconds, so
/// by the time that it installs a copy the others have forgotten more than that has.
fn write_beside_late_installs(cluster: &mut Script, machine: u32, write: fn(&mut Script)) {
    for tenth in 0..300 {
        if tenth % 71 == 0 {
            cluster.stall_bulk(machine, ms(7000));
        }
        write(cluster);
        cluster.run_for(ms(100));
    }
}

#[test]
fn a_drain_ends_although_its_copy_is_behind_when_it_is_installed() {
    let mut cluster = without_backlogs();
    cluster.propose(1, Change::Drain(NodeId(3)));
    write_beside_late_installs(&mut cluster, 4, |cluster| cluster.commit(1, &["k0"]));
    assert!(has_moved(&cluster) && cluster.count(Event::CopyInstalled) == 2, "{:?}", aborted_moves(&cluster));
    assert!(cluster.count(Event::BlockReplayed) > 0);
    cluster.finish();
}

#[test]
fn a_voter_catches_up_although_its_copy_is_behind_when_it_is_installed() {
    let mut cluster = without_backlogs();
    let absence = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING * 3);
    cluster.lift(absence);
    write_beside_late_installs(&mut cluster, 3, |cluster| cluster.commit(1, &["k0"]));
    assert_eq!(replica(&cluster, 3).unwrap().condition, Condition::Current);
    assert!(cluster.count(Event::CopyInstalled) == 1 && cluster.count(Event::BlockReplayed) > 0);
    cluster.finish();
}

#[test]
fn a_source_keeps_no_more_for_a_receiver_than_a_tail_may_hold() {
    let mut cluster = without_backlogs();
    cluster.propose(1, Change::Drain(NodeId(3)));
    write_beside_late_installs(&mut cluster, 4, |cluster| extend(cluster, 1, 2000));
    assert_eq!(aborted_moves(&cluster), [(NodeId(4), Cause::TooSlow)]);
}

/// The rows keep the window full, so each write waits a moment. There are never two.
#[test]
fn a_long_copy_ends_beside_rare_writes_that_are_each_larger_than_a_tail() {
    let mut cluster = loaded(|plan| {
        (plan.limits.chunk_bytes, plan.limits.tail_bytes) = (1, ROW_BYTES / 2);
        plan.settings.copy_bytes_per_second = 1 << 30;
    });
    cluster.begin_move(1, 1, 3, 4);
    for _ in 0..300 {
        overwrite(&mut cluster, 1);
        cluster.run_for(ms(101));
        assert_eq!(cluster.count(Event::CopyOutrun), 0);
        if has_moved(&cluster) {
            return;
        }
    }
    panic!("the move never ends");
}

/// Each epoch has left a row, which is a chunk by itself, and the expiry of ids adds epochs all through the copy.
#[test]
fn a_system_range_of_many_epochs_is_drained_while_more_are_written() {
    let mut plan = Plan::calm(6, &[&[1, 2, 4]]);
    (plan.limits.chunk_bytes, plan.limits.tail_bytes, plan.backlog_bytes) = (1, 64, 0);
    (plan.settings.retention, plan.timing.gossip) = (ms(400), ms(70));
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.run_for(ms(30_000));
    let is_holder = |cluster: &Script| cluster.map().system_range().replicas().contains(&NodeId(3));
    assert!(is_holder(&cluster) && cluster.map().epoch().0 > 200, "{:?}", cluster.map().epoch());
    let installed = cluster.count(Event::CopyInstalled);
    cluster.propose(1, Change::Drain(NodeId(3)));
    cluster.run_until(|cluster| !is_holder(cluster));
    assert!(cluster.count(Event::CopyInstalled) > installed);
    assert_eq!(cluster.count(Event::CopyOutrun), 0);
}

/// A row of 1 kB beyond the last one, as a ledger adds them.
fn add_row(cluster: &mut Script, row: u128) {
    let word = Value::new("x".repeat(ROW_BYTES - 1) + ",");
    let operations = vec![Operation::Append(Key::new(format!("k0.z{row:06}")), word)];
    cluster.submit(1, Request::Transact(Transaction { operations, ..Transaction::default() }));
}

#[track_caller]
fn grow_until(cluster: &mut Script, pause: Duration, condition: impl Fn(&Script) -> bool) {
    for row in 0..ms(120_000).as_millis() / pause.as_millis() {
        if condition(cluster) {
            return;
        }
        add_row(cluster, row);
        cluster.run_for(pause);
    }
    panic!("the move never ends: {} copies were given up", cluster.count(Event::CopyOutrun));
}

#[test]
fn a_drain_ends_although_its_range_grows_five_times_as_fast_as_the_rate_limit() {
    let mut cluster = loaded(|plan| plan.timing.learner = ms(500));
    cluster.propose(1, Change::Drain(NodeId(3)));
    grow_until(&mut cluster, ms(2), has_moved);
    assert_eq!(cluster.count(Event::CopyOutrun), 1);
}

/// A voter whose copy is outrun waits for as long as that took.
#[test]
fn a_voter_copies_again_soon_although_its_clock_source_jumped_during_a_copy() {
    let mut cluster = loaded(|plan| (plan.limits.backlog_bytes, plan.settings.autopilot.repair) = (0, false));
    cluster.kill(3);
    overwrite(&mut cluster, ROWS);
    cluster.run_for(FORGETTING * 3);
    cluster.start(3);
    cluster.run_until(|cluster| replica(cluster, 3).is_some_and(|it| it.copy.is_some_and(|it| it.bytes > 0)));
    cluster.jump_clock_source(3, HOUR);
    grow_until(&mut cluster, ms(2), |cluster| cluster.count(Event::CopyOutrun) > 0);
    cluster.run_for(ms(60_000));
    assert_eq!(replica(&cluster, 3).unwrap().condition, Condition::Current);
}

/// Such a copy was not even given up.
#[test]
fn a_drain_ends_although_its_range_grows_a_little_faster_than_the_rate_limit() {
    let mut cluster = loaded(|plan| plan.timing.learner = ms(500));
    cluster.propose(1, Change::Drain(NodeId(3)));
    grow_until(&mut cluster, ms(7), has_moved);
    assert_eq!(cluster.count(Event::CopyOutrun), 1);
}

/// Such rows take twice as many bytes in a chunk as in the tail, so the tail seemed slower than the copy.
#[test]
fn a_drain_ends_although_batches_of_small_rows_outgrow_the_rate_limit() {
    let mut cluster = loaded(|plan| plan.timing.learner = ms(500));
    cluster.propose(1, Change::Drain(NodeId(3)));
    for batch in 0..4000 {
        let add = |row| Operation::Append(Key::new(format!("k0.z{batch:04}{row:02}")), Value::new(","));
        let operations = (0..45).map(add).collect();
        cluster.submit(1, Request::Transact(Transaction { operations, ..Transaction::default() }));
        cluster.run_for(ms(10));
        if has_moved(&cluster) {
            return assert_eq!(cluster.count(Event::CopyOutrun), 1);
        }
    }
    panic!("the move never ends: {} copies were given up", cluster.count(Event::CopyOutrun));
}

/// A chunk doubles each zero of a home, so these outcomes too are faster than the copy although their tail is slower.
#[test]
fn a_drain_ends_although_outcomes_with_long_homes_outgrow_the_rate_limit() {
    let mut cluster = loaded(|plan| plan.timing.learner = ms(500));
    cluster.propose(1, Change::Drain(NodeId(3)));
    let home = Key::new([&b"k0"[..], &[0; 2000]].concat());
    for row in 0..3000 {
        let id = Some(RequestId { home: home.clone(), uuid: cluster.fresh_uuid() });
        let operations = vec![Operation::Append(Key::new(format!("k0.z{row:04}")), Value::new(","))];
        cluster.submit(1, Request::Transact(Transaction { id, guards: vec![], operations }));
        cluster.run_for(ms(25));
        if has_moved(&cluster) {
            return assert_eq!(cluster.count(Event::CopyOutrun), 1);
        }
    }
    panic!("the move never ends: {} copies were given up", cluster.count(Event::CopyOutrun));
}

/// The leaver is dead, so the second copy may have another source than the first.
#[test]
fn a_repair_ends_although_its_range_grows_faster_than_the_rate_limit() {
    let mut cluster = loaded(|plan| plan.timing.learner = ms(500));
    cluster.destroy(3);
    cluster.propose(1, Change::Drain(NodeId(3)));
    grow_until(&mut cluster, ms(4), has_moved);
    assert_eq!(cluster.count(Event::CopyOutrun), 1);
}

/// Nothing is flushed, and it is the sources' disks that are slow, so passing the rate limit does not help.
#[test]
fn a_drain_from_slow_disks_ends_beside_overwrites_although_the_size_of_its_range_is_underestimated() {
    let mut cluster = loaded(|plan| (plan.limits.checkpoint_bytes, plan.timing.learner) = (1 << 30, ms(500)));
    cluster.propose(1, Change::Drain(NodeId(3)));
    for _ in 0..600 {
        (1..=3).for_each(|machine| cluster.hang_chunks(machine, ms(100)));
        overwrite(&mut cluster, 45);
        if has_moved(&cluster) {
            return assert!(cluster.count(Event::CopyOutrun) > 0);
        }
    }
    panic!("{} copies were given up", cluster.count(Event::CopyOutrun));
}

/// The learner takes every write, and so would do as a replica.
#[test]
fn a_drain_ends_although_its_range_grows_faster_than_its_sources_can_read() {
    let mut cluster = loaded(|plan| plan.timing.learner = ms(500));
    cluster.propose(1, Change::Drain(NodeId(3)));
    for row in 0..10_000 {
        (1..=3).for_each(|machine| cluster.hang_chunks(machine, ms(100)));
        add_row(&mut cluster, row);
        cluster.run_for(ms(4));
    }
    assert!(cluster.count(Event::CopyOutrun) > 0);
    assert!(has_moved(&cluster), "the drain never ends");
}

/// Rows of 200 kB a second are added under the prefix. They reach the learner as a tail, and as shares unless it stands aside.
fn repair_over_a_link(versions: Versions, bytes_per_second: u64, prefix: &str) {
    let mut cluster = loaded(|plan| {
        (plan.limits.tail_bytes, plan.settings.copy_bytes_per_second) = (256 << 10, 1 << 20);
        plan.versions = versions;
    });
    cluster.narrow(4, bytes_per_second);
    cluster.destroy(3);
    cluster.propose(1, Change::Drain(NodeId(3)));
    copy_up_to(&mut cluster, 1);
    for row in 0.. {
        assert!(row < 4000, "the repair never ends");
        let word = Value::new("x".repeat(4 * ROW_BYTES - 1) + ",");
        cluster.write(1, vec![], vec![Operation::Append(Key::new(format!("{prefix}{row:06}")), word)]);
        cluster.run_for(ms(20));
        if has_moved(&cluster) {
            break;
        }
    }
    assert!(cluster.count(Event::CopyOutrun) > 0);
    cluster.run_for(FORGETTING);
    assert!(cluster.stored_rows(4) == cluster.stored_rows(1), "the new replica has not kept up");
}

/// The new rows lie among the others, or beyond them.
#[test]
fn a_repair_ends_although_its_range_grows_faster_than_the_writes_leave_room_on_the_link() {
    ["k0.5z", "k0.z"].into_iter().for_each(|prefix| repair_over_a_link(Versions::Nine, 560_000, prefix));
}

/// An open bug. See the known issues. The copy ends, but the learner then falls behind.
#[test]
#[should_panic(expected = "the new replica has not kept up")]
fn a_repair_ends_although_its_link_cannot_carry_the_writes_twice() {
    [330_000, 340_000, 360_000]
        .into_iter()
        .for_each(|rate| repair_over_a_link(Versions::Newest, rate, "k0.z"));
}

/// The outcomes of declined requests do not say when they were written, so no chunk can leave them out.
#[test]
fn a_drain_ends_although_outcomes_without_versions_outgrow_the_rate_limit() {
    let mut cluster = loaded(|plan| plan.timing.learner = ms(500));
    cluster.propose(1, Change::Drain(NodeId(3)));
    for row in 0..6000 {
        let id = Some(RequestId { home: Key::new("k0".repeat(2000)), uuid: cluster.fresh_uuid() });
        let operations = vec![Operation::Append(Key::new(format!("k0.z{row:04}")), Value::new(","))];
        let guards = vec![tessera_model::Guard {
            key: Key::new("k0.absent"),
            test: tessera_model::Test::Exists(true),
        }];
        cluster.submit(1, Request::Transact(Transaction { id, guards, operations }));
        cluster.run_for(ms(25));
        if has_moved(&cluster) {
            return assert!(cluster.count(Event::CopyAbandoned) > 0);
        }
    }
    panic!("the move never ends");
}

/// Three quarters of the rows are never written, so no chunk can leave them out. At the limit they take three seconds.
#[test]
fn a_copy_passes_the_rate_limit_once_the_one_before_was_outrun() {
    let mut cluster = loaded(|plan| (plan.limits.checkpoint_bytes, plan.timing.learner) = (1 << 30, ms(500)));
    // So that each try has the same source.
    cluster.cut(&[4], &[2]);
    cluster.propose(1, Change::Drain(NodeId(3)));
    let mut fifths_of_a_second = |is_over: fn(&Script) -> bool| {
        (1..200).find(|_| {
            overwrite(&mut cluster, ROWS / 4);
            is_over(&cluster)
        })
    };
    assert!(fifths_of_a_second(|cluster| cluster.count(Event::CopyAbandoned) > 0).is_some());
    let retry = fifths_of_a_second(|cluster| cluster.stored_value(4, "k0.399").is_some());
    assert!(retry.is_some_and(|fifths| fifths <= 10), "{retry:?}");
}
