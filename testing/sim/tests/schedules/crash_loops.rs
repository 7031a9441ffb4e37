//! Nodes whose incarnations are too short for a checkpoint in the background.

use tessera_model::{Key, Operation, Request, RequestId, Transaction, Value};
use tessera_sim::Trace;

use super::*;

/// Crashes the machines forty times under a steady load, and returns what each round of starts replayed.
fn replays(machines: &[u32], incarnation_ms: u32) -> Vec<u64> {
    let mut plan = Plan::calm(3, &[&[1, 2, 3]]);
    plan.limits.checkpoint_bytes = 64 << 10;
    let mut cluster = Script::traced(plan, Trace::default());
    let live_and_die = |incarnation| {
        for beat in 0..incarnation_ms / 10 {
            cluster.append(1, &[&format!("k0.{incarnation}.{beat}")]);
            cluster.run_for(ms(10));
        }
        let before = cluster.replayed_bytes();
        machines.iter().for_each(|&machine| cluster.crash(machine));
        machines.iter().for_each(|&machine| cluster.start(machine));
        cluster.replayed_bytes() - before
    };
    let replays = (0..40).map(live_and_die).collect();
    cluster.finish();
    replays
}

#[track_caller]
fn assert_level(replays: &[u64]) {
    let (early, late) = replays.split_at(replays.len() / 4);
    let most = |part: &[u64]| *part.iter().max().unwrap();
    assert!(most(late) <= most(early) * 3 / 2, "the bytes replayed keep growing: {replays:?}");
}

#[test]
fn a_node_that_keeps_crashing_replays_no_more_each_time() {
    assert_level(&replays(&[3], 500));
}

#[test]
fn a_cluster_that_keeps_crashing_replays_no_more_each_time() {
    assert_level(&replays(&[1, 2, 3], 1000));
}

/// Machine 1 is left alone with records of twenty times as many bytes as a start writes again in its first batch.
fn alone_with_many_records() -> Script {
    let mut plan = Plan::calm(3, &[&[1, 2, 3]]);
    (plan.limits.checkpoint_bytes, plan.limits.chunk_bytes) = (RECORDS_BYTES as usize / 20 * 8, 16 << 10);
    plan.timing.fence = ms(60_000);
    let mut cluster = Script::traced(plan, Trace::default());
    for number in 0..100 {
        let key = Key::new(format!("k0.{number}"));
        let id = Some(RequestId { home: key.clone(), uuid: cluster.fresh_uuid() });
        let operations =
            vec![Operation::Put(key, Value::new("x".repeat(RECORDS_BYTES as usize / 100) + ","))];
        let call = cluster.submit(1, Request::Transact(Transaction { id, guards: vec![], operations }));
        cluster.await_reply(call).expect("all are up");
    }
    cluster.run_for(ms(100));
    [2, 3].into_iter().for_each(|machine| cluster.crash(machine));
    cluster
}

const RECORDS_BYTES: u64 = 1 << 20;

#[test]
fn a_start_with_many_records_takes_no_more_memory_than_the_incarnation_before() {
    let mut cluster = alone_with_many_records();
    let remembered = cluster.report(1).record_bytes;
    for _ in 0..4 {
        cluster.crash(1);
        cluster.start(1);
        let (_, pending) = cluster.node(1).journaled_bytes();
        assert!(pending < RECORDS_BYTES / 10, "the first batch has {pending} bytes");
        assert!(cluster.report(1).record_bytes < remembered * 5 / 4);
        cluster.run_for(ms(500));
    }
}

#[test]
fn incarnations_that_are_too_short_to_write_many_records_again_do_it_between_them() {
    let mut cluster = alone_with_many_records();
    for incarnation in 0..100 {
        let before = cluster.replayed_bytes();
        cluster.crash(1);
        cluster.start(1);
        let replayed = cluster.replayed_bytes() - before;
        assert!(replayed < 3 * RECORDS_BYTES, "start {incarnation} replayed {replayed} bytes");
        let has_written = |cluster: &Script| cluster.node(1).journaled_bytes().0 > RECORDS_BYTES / 5;
        for _ in 0..1000 {
            if !has_written(&cluster) {
                cluster.run_for(ms(1) / 10);
            }
        }
    }
    [2, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| cluster.report(1).serving);
    (0..100).for_each(|number| assert!(cluster.read(1, &format!("k0.{number}")).ends_with("x,")));
}

#[test]
fn a_crash_before_the_last_records_are_written_again_loses_none() {
    for tenths in (10..25).step_by(2) {
        let mut cluster = alone_with_many_records();
        let records = |cluster: &Script| cluster.report(1).ranges[0].records;
        let (before, incarnation) = (records(&cluster), Plan::calm(3, &[&[1, 2, 3]]).sync * tenths / 10);
        for _ in 0..40 {
            cluster.crash(1);
            cluster.start(1);
            assert_eq!(records(&cluster), before, "with incarnations of {incarnation:?}");
            cluster.run_for(incarnation);
        }
    }
}
