//! Some node knows of a range that has no replica left, also where the map cannot say so.

use tessera_map::{Autopilot, Health};
use tessera_sim::Trace;

use super::*;

const SYSTEM: [u32; 5] = [8, 9, 10, 11, 12];

/// How many of the machines the observer finds quiet.
fn quiet(cluster: &Script, observer: u32, machines: &[u32]) -> usize {
    cluster.report(observer).quiet.iter().filter(|(node, _)| machines.contains(&node.0)).count()
}

/// Most nodes have no reason to talk to the replicas of its one range. The autopilot is paused.
fn in_a_large_cluster() -> Script {
    let mut plan = Plan::calm(40, &[&[21, 27, 33]]);
    plan.layout.last_mut().unwrap().1 = SYSTEM.map(NodeId).into_iter().collect();
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.run_for(ms(5000));
    cluster
}

/// Some observer misses all the victims while those are away, and none misses most of them once they are back.
fn miss_for_as_long_as_they_are_away(observers: &[u32], victims: &[u32]) {
    let mut cluster = in_a_large_cluster();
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

/// One replica at a time is away, so the range always has its majority. An alert waits for a minute.
#[test]
fn the_system_range_misses_no_node_that_has_come_back_from_a_restart() {
    for away in [ms(500), ms(6500)] {
        let mut cluster = in_a_large_cluster();
        SYSTEM.into_iter().for_each(|machine| cluster.commit(machine, &["k0"]));
        for victim in [21, 27, 33] {
            cluster.kill(victim);
            cluster.run_for(away);
            cluster.start(victim);
            cluster.run_until(|cluster| cluster.report(victim).serving);
        }
        cluster.run_for(ms(30_000));
        assert_eq!(SYSTEM.map(|one| quiet(&cluster, one, &[21, 27, 33])), [0; 5], "{away:?}");
    }
}

fn with_repairs() -> Script {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.settings.autopilot = Autopilot { repair: true, repair_after: ms(20_000), ..Autopilot::OFF };
    let mut cluster = Script::with(plan);
    cluster.commit(1, &["k0"]);
    cluster
}

#[test]
fn a_node_that_sends_but_hears_nothing_is_replaced_and_is_up_once_it_hears() {
    for deaf in [3, SYSTEM[0]] {
        let mut cluster = with_repairs();
        let firewall = cluster.discard(move |parcel| parcel.to.0 == deaf);
        cluster.run_until(|cluster| cluster.map().held_by(NodeId(deaf)).next().is_none());
        cluster.lift(firewall);
        cluster.run_until(|cluster| cluster.map().member(NodeId(deaf)).unwrap().health == Health::Up);
        cluster.finish();
    }
}

/// The last thing that it hears is that the map calls it quiet.
#[test]
fn a_node_that_hears_nothing_does_not_put_off_its_repair_by_saying_that_it_is_up() {
    let mut cluster = with_repairs();
    cluster.cut(&[3], &[1, 8, 9, 10, 11, 12]);
    let health = |cluster: &Script| cluster.node(3).map().unwrap().member(NodeId(3)).unwrap().health;
    cluster.run_until(|cluster| health(cluster) == Health::Quiet);
    cluster.lift_all();
    cluster.discard(|parcel| parcel.to.0 == 3);
    cluster.run_until(|cluster| cluster.map().held_by(NodeId(3)).next().is_none());
    cluster.finish();
}

/// A firewall may drop packets, or refuse connections.
#[test]
fn a_peer_that_sends_but_hears_nothing_is_reported_as_long_quiet() {
    for refuses in [false, true] {
        let mut cluster = cluster(&[&[1, 2, 3]]);
        cluster.commit(1, &["k0"]);
        cluster.discard(|parcel| parcel.to.0 == 3);
        cluster.run_for(ms(30_000));
        if refuses {
            cluster.break_connection(1, 3);
            cluster.run_for(ms(1));
        }
        let quiet = cluster.report(1).quiet;
        assert!(matches!(quiet[..], [(NodeId(3), time)] if time > ms(15_000)), "{quiet:?}");
    }
}
