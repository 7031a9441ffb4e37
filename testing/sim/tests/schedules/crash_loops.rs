//! Nodes whose lives are too short for a checkpoint in the background.

use tessera_sim::Trace;

use super::*;

/// Crashes the machines forty times under a steady load, and returns what each round of starts replayed.
fn replays(machines: &[u32], life_ms: u32) -> Vec<u64> {
    let mut plan = Plan::calm(3, &[&[1, 2, 3]]);
    plan.limits.checkpoint_bytes = 64 << 10;
    let mut cluster = Script::traced(plan, Trace::default());
    let live_and_die = |life| {
        for beat in 0..life_ms / 10 {
            cluster.append(1, &[&format!("k0.{life}.{beat}")]);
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
