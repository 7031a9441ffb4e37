//! Some node knows of a range that has no replica left, also where the map cannot say so.

use tessera_sim::Trace;

use super::*;

const SYSTEM: [u32; 5] = [8, 9, 10, 11, 12];

/// How many of the machines the observer finds quiet.
fn quiet(cluster: &Script, observer: u32, machines: &[u32]) -> usize {
    cluster.report(observer).quiet.iter().filter(|(node, _)| machines.contains(&node.0)).count()
}

/// Some observer misses all the victims while those are away, and none misses most of them once they are back.
fn miss_for_as_long_as_they_are_away(observers: &[u32], victims: &[u32]) {
    let mut plan = Plan::calm(40, &[&[21, 27, 33]]);
    plan.layout.last_mut().unwrap().1 = SYSTEM.map(NodeId).into_iter().collect();
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.run_for(ms(5000));
    let epoch = cluster.map().epoch();
    let cut = cluster.isolate(victims);
    cluster.run_until(|cluster| observers.iter().any(|&one| quiet(cluster, one, victims) == victims.len()));
    cluster.run_for(ms(20_000));
    assert_eq!(cluster.map().epoch(), epoch);
    cluster.lift(cut);
    cluster
        .run_until(|cluster| observers.iter().all(|&one| 2 * quiet(cluster, one, victims) < victims.len()));
}

#[test]
fn the_system_range_misses_dead_nodes_while_the_autopilot_is_paused() {
    miss_for_as_long_as_they_are_away(&SYSTEM, &[21, 27, 33]);
}

#[test]
fn other_nodes_miss_the_system_range() {
    miss_for_as_long_as_they_are_away(&Vec::from_iter(13..=40), &SYSTEM);
}
