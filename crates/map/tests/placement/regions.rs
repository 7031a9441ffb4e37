//! No region has a majority of any range while there are three, at any step of any move.

use std::collections::BTreeSet;

use fastrand::Rng;
use tessera_map::domains::Unit;
use tessera_map::placement::{Outage, foresee, outage, steer};
use tessera_map::{Autopilot, Change, ClusterVersion, Gauge, Health, Labels, SettingsChange, Site, Usage};
use tessera_model::{Epoch, NodeId};

use crate::cluster::Cluster;

const NINE: [&str; 9] = ["eu/a", "eu/b", "eu/c", "us/a", "us/b", "us/c", "ap/a", "ap/b", "ap/c"];

fn random_zone(rng: &mut Rng, region: usize) -> String {
    format!("r{region}/z{}", rng.u8(..3))
}

/// Each of three to five regions has two nodes at the least, so that five replicas can be spread too.
fn random_cluster(seed: u64) -> (Cluster, usize) {
    let mut rng = Rng::with_seed(seed);
    let regions = rng.usize(3..=5);
    let mut homes = Vec::from_iter((0..2 * regions).map(|node| node % regions));
    homes.extend((0..rng.u8(..12)).map(|_| rng.usize(..regions).min(rng.usize(..regions))));
    let zones = Vec::from_iter(homes.into_iter().map(|region| random_zone(&mut rng, region)));
    let cluster = Cluster::found_in(&zones, rng.usize(1..60), if rng.bool() { 3 } else { 5 });
    (Cluster { rng, ..cluster }, regions)
}

fn replicas(count: usize) -> Change {
    Change::Configure(SettingsChange { replicas: Some(count), ..Default::default() })
}

fn relabel(cluster: &mut Cluster, node: u32, zone: &str) {
    let labels = cluster.map.member(NodeId(node)).unwrap().profile.labels();
    cluster.make(Change::Relabel(NodeId(node), Labels { zone: zone.into(), ..labels }));
}

fn exposed(cluster: &Cluster) -> Vec<Site<'_>> {
    cluster.map.exposure().into_keys().collect()
}

/// Goes by the sets alone, and so checks [`tessera_map::Map::exposure`] too.
#[track_caller]
fn check_every_set(cluster: &Cluster) {
    let region = |node: &NodeId| cluster.map.member(*node).unwrap().profile.region();
    for set in cluster.map.ranges().flat_map(|range| range.generations()).flat_map(|open| &open.sets) {
        let most = set.iter().map(|one| set.iter().filter(|other| region(other) == region(one)).count());
        assert!(most.max().unwrap() * 2 < set.len(), "{set:?}");
    }
    assert_eq!(exposed(cluster), []);
}

fn settle_unexposed(cluster: &mut Cluster) {
    for _ in 0..20_000 {
        check_every_set(cluster);
        if !cluster.follow_plan() && cluster.map.moving().next().is_none() {
            return cluster.check_whole();
        }
        check_every_set(cluster);
        cluster.advance_moves();
    }
    panic!("the plans do not end; the next is {:?}", cluster.plan());
}

#[test]
fn nine_zones_in_three_regions_are_founded_evenly_with_no_two_replicas_in_a_zone() {
    for replicas in [3, 5] {
        let cluster = Cluster::found_in(&NINE, 90, replicas);
        check_every_set(&cluster);
        cluster.check_zones();
        assert_eq!((cluster.plan(), cluster.spread()), (vec![], 0));
        assert_eq!(cluster.map.system_range().replicas().len(), 5);
    }
}

#[test]
fn joins_drains_lost_disks_and_changes_of_the_replicas_expose_no_region_at_any_step() {
    for seed in 0..400 {
        println!("seed {seed}");
        let (mut cluster, regions) = random_cluster(seed);
        assert_eq!(cluster.plan(), []);
        for _ in 0..5 {
            for _ in 0..cluster.rng.u8(1..3) {
                let staying = cluster.staying();
                let node = *cluster.rng.choice(&staying).unwrap();
                let region = |node| cluster.map.member(node).unwrap().profile.region().map(String::from);
                let fellows = staying.iter().filter(|&&other| region(other) == region(node)).count();
                let none_lost = cluster.map.members().all(|member| cluster.map.is_present(member.id));
                match cluster.rng.u8(..4) {
                    0 if fellows > 2 => cluster.make(Change::Drain(node)),
                    1 if none_lost => _ = cluster.wipe(node),
                    2 => cluster.make(replicas(8 - cluster.map.settings().replicas)),
                    _ => {
                        let region = cluster.rng.usize(..regions);
                        let zone = random_zone(&mut cluster.rng, region);
                        cluster.join_in(&zone);
                    }
                }
                cluster.follow_plan();
                cluster.advance_moves();
            }
            settle_unexposed(&mut cluster);
        }
    }
}

#[test]
fn balancing_evens_out_each_region_and_exposes_none() {
    let mut cluster = Cluster::found_in(&NINE, 90, 3);
    cluster.make(Change::Configure(SettingsChange { balance: Some(true), ..Default::default() }));
    let heavy = BTreeSet::from_iter(cluster.map.held_by(NodeId(1)).map(|range| range.id));
    for range in Vec::from_iter(cluster.map.ranges().filter(|range| !range.is_system()).cloned()) {
        let bytes = Autopilot::ON.range_max.bytes / if heavy.contains(&range.id) { 2 } else { 16 };
        let gauge = Gauge { usage: Usage { bytes, load: 0 }, ..Gauge::default() };
        cluster.make(Change::Gauge(range.current[0].id, gauge));
    }
    for seed in 0..200 {
        cluster.offer(&steer(&cluster.map, seed, &|_| true, Epoch(0)));
        settle_unexposed(&mut cluster);
    }
    let bytes = || cluster.staying().into_iter().map(|node| cluster.map.usage(node).bytes as f64);
    assert!(
        bytes().fold(0.0, f64::max) < 1.15 * bytes().fold(f64::MAX, f64::min),
        "{:?}",
        Vec::from_iter(bytes())
    );
}

#[test]
fn a_new_node_takes_its_share_of_its_region() {
    let mut cluster = Cluster::found_in(&NINE, 120, 3);
    let new = cluster.join_in("eu/d");
    assert_eq!(cluster.settle(), 30);
    assert_eq!([NodeId(1), NodeId(2), NodeId(3), new].map(|node| cluster.load(node)), [30; 4]);
}

#[test]
fn a_cluster_that_is_given_regions_node_by_node_gets_there_and_piles_nothing_on_the_last() {
    for regions in [1, 2, 3] {
        let mut cluster = Cluster::found(6, 6, 60, 3);
        for node in 1..=6 {
            relabel(&mut cluster, node, &format!("r{}/z{node}", (node - 1) * regions / 6));
            cluster.settle();
            assert!((1..=6).all(|node| cluster.load(NodeId(node)) < 55), "{regions} regions, n{node}");
        }
        assert_eq!(cluster.map.rezoned(), None);
        assert_eq!(exposed(&cluster).len(), if regions == 2 { 2 } else { 0 });
    }
}

#[test]
fn a_zone_stays_one_while_only_some_of_its_nodes_have_a_region() {
    const ZONES: [&str; 6] = ["a", "b", "c", "a", "b", "c"];
    for relabelled in 1..=ZONES.len() {
        let mut cluster = Cluster::found_in(&ZONES, 12, 3);
        for (node, zone) in (1..).zip(&ZONES[..relabelled]) {
            relabel(&mut cluster, node, &format!("eu/{zone}"));
        }
        cluster.make(Change::Drain(NodeId(6)));
        cluster.settle();
        for range in cluster.map.ranges() {
            let zones = BTreeSet::from_iter(range.replicas().iter().map(|node| ZONES[node.0 as usize - 1]));
            assert_eq!(zones.len(), 3, "after n{relabelled}: {range:?}");
        }
    }
}

#[test]
fn five_replicas_are_drained_and_spread_while_only_some_nodes_have_a_region() {
    const ZONES: [&str; 9] = ["a", "b", "c", "a", "b", "c", "a", "b", "c"];
    for (relabelled, drained) in (1..9).flat_map(|count| (1..=9).map(move |node| (count, NodeId(node)))) {
        let mut cluster = Cluster::found_in(&ZONES, 6, 5);
        for (node, zone) in (1..).zip(&ZONES[..relabelled]) {
            relabel(&mut cluster, node, &format!("eu/{zone}"));
        }
        cluster.make(Change::Drain(drained));
        cluster.settle();
        assert_eq!(cluster.map.held_by(drained).count(), 0, "after n{relabelled}");
        assert!(exposed(&cluster).iter().all(|site| *site == Site::Region("eu")), "after n{relabelled}");
    }
}

#[test]
fn a_majority_in_a_zone_is_seen_under_both_its_labels() {
    let mut cluster = Cluster::found_in(&["a", "a", "b"], 1, 3);
    relabel(&mut cluster, 1, "eu/a");
    assert_eq!(exposed(&cluster), [Site::Zone("a"), Site::Zone("eu/a")]);
}

#[test]
fn regions_count_only_from_the_end_of_the_upgrade() {
    let mut cluster = Cluster::found(9, 9, 60, 3);
    cluster.map = cluster.map.beginning_at(ClusterVersion::V9);
    (1..).zip(NINE).for_each(|(node, zone)| relabel(&mut cluster, node, zone));
    assert_eq!(cluster.settle(), 0);
    assert!(!exposed(&cluster).is_empty() && matches!(Unit::of(&cluster.map), Unit::Zone));
    cluster.make(Change::Finalize { version: 10, last_node: cluster.map.last_node() });
    cluster.settle();
    check_every_set(&cluster);
    assert!(matches!(Unit::of(&cluster.map), Unit::Region));
}

#[test]
fn with_two_regions_each_has_a_replica_of_every_range_and_no_zone_has_a_majority() {
    let cluster = Cluster::found_in(&["eu/a", "eu/a", "eu/a", "eu/b", "eu/c", "us/a", "us/a"], 40, 3);
    let in_us = |set: &[NodeId]| set.iter().filter(|node| node.0 > 5).count();
    assert!(cluster.map.ranges().all(|range| (1..range.replicas().len()).contains(&in_us(range.replicas()))));
    assert_eq!(exposed(&cluster), [Site::Region("eu")]);
}

#[test]
fn a_repair_goes_into_two_regions_and_is_undone_when_the_third_returns() {
    let (mut cluster, only) = (Cluster::found_in(&NINE[..7], 30, 3), NodeId(7));
    cluster.make(Change::Configure(SettingsChange { repair: Some(true), ..Default::default() }));
    cluster.down.insert(only);
    [Health::Quiet, Health::Down].into_iter().for_each(|health| cluster.make(Change::Health(only, health)));
    cluster.settle();
    assert_eq!(exposed(&cluster), [Site::Region("eu"), Site::Region("us")]);
    cluster.down.clear();
    cluster.make(Change::Health(only, Health::Up));
    cluster.settle();
    check_every_set(&cluster);
}

#[test]
fn a_small_region_that_falls_silent_is_an_outage() {
    let zones = [&NINE[..6], &NINE[..6], &NINE[6..8]].concat();
    let mut cluster = Cluster::found_in(&zones, 30, 3);
    [13, 14].into_iter().for_each(|node| cluster.make(Change::Health(NodeId(node), Health::Quiet)));
    assert_eq!(outage(&cluster.map), Some(Outage::Site { site: "region ap".into(), quiet: 2, nodes: 2 }));
}

#[test]
fn what_is_foreseen_of_a_change_is_exposed_exactly_if_its_outcome_is() {
    let mut warned = 0;
    for seed in 0..600 {
        let mut rng = Rng::with_seed(seed);
        let zones = Vec::from_iter((0..rng.u8(5..10)).map(|_| match seed % 2 {
            0 => format!("z{}", rng.u8(..4)),
            _ => format!("r{}/z{}", rng.u8(..3), rng.u8(..2)),
        }));
        let mut cluster = Cluster::found_in(&zones, 20, 3);
        let change = if rng.bool() { replicas(5) } else { Change::Drain(NodeId(rng.u32(1..=5))) };
        let (was_safe, foreseen) = (exposed(&cluster).is_empty(), foresee(&cluster.map, &change).unwrap());
        cluster.make(change);
        cluster.settle();
        assert_eq!(foreseen.exposure().is_empty(), exposed(&cluster).is_empty(), "seed {seed}: {zones:?}");
        warned += usize::from(was_safe && !exposed(&cluster).is_empty());
    }
    assert!(warned > 30, "{warned}");
}
