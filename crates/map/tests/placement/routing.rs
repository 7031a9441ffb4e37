//! Which replica clients ask first, and which next.

use std::collections::BTreeMap;

use tessera_map::routing::rank;
use tessera_map::{Change, ClusterVersion, Gauge, Health, Nodes, Reason, Usage};
use tessera_model::NodeId;

use crate::cluster::Cluster;

/// Of the data ranges.
fn ranked(cluster: &Cluster, region: &str) -> Vec<Nodes> {
    let mut all = rank(&cluster.map, region);
    all.pop();
    all
}

fn counts(nodes: impl Iterator<Item = NodeId>) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    nodes.for_each(|node| *counts.entry(node).or_default() += 1);
    counts
}

fn firsts(cluster: &Cluster, region: &str) -> Vec<NodeId> {
    ranked(cluster, region).iter().map(|nodes| nodes[0]).collect()
}

fn set_load(cluster: &mut Cluster, range: usize, load: u64) {
    let current = cluster.map.ranges().nth(range).unwrap().current[0].id;
    cluster.make(Change::Gauge(current, Gauge { usage: Usage { bytes: 0, load }, ..Gauge::default() }));
}

fn in_regions(ranges: usize) -> Cluster {
    Cluster::found_in(&["a/1", "b/1", "c/1", "a/2", "b/2", "c/2"], ranges, 3)
}

#[test]
fn coordinators_are_spread_evenly_over_few_ranges_and_many() {
    for (nodes, ranges, slack) in [(3, 3, 0), (3, 6, 0), (6, 12, 0), (6, 18, 0), (6, 24, 0), (9, 27, 0)]
        .into_iter()
        .chain([(30, 90, 1), (120, 360, 1), (600, 1800, 1), (6, 600, 10)])
    {
        let counts = counts(firsts(&Cluster::found(nodes, 3, ranges, 3), "").into_iter());
        let is_fair = |count: &usize| count.abs_diff(ranges / nodes as usize) <= slack;
        assert!(counts.len() == nodes as usize && counts.values().all(is_fair), "{ranges}: {counts:?}");
    }
}

#[test]
fn a_failed_coordinators_ranges_fall_to_several_nodes() {
    for (nodes, ranges) in [(3, 12), (6, 24), (6, 600)] {
        let ranked = ranked(&Cluster::found(nodes, 3, ranges, 3), "");
        for failed in (1..=nodes).map(NodeId) {
            let heirs = counts(ranked.iter().filter(|nodes| nodes[0] == failed).map(|nodes| nodes[1]));
            let all: usize = heirs.values().sum();
            assert!(heirs.values().all(|&count| count * 2 <= all + all / 8), "{ranges}: {heirs:?}");
        }
    }
}

#[test]
fn the_coordinator_of_a_hot_range_has_no_other() {
    for hot in 0..24 {
        let mut cluster = Cluster::found(6, 3, 24, 3);
        (0..24).for_each(|range| set_load(&mut cluster, range, if range == hot { 40_000 } else { 3000 }));
        let firsts = firsts(&cluster, "");
        assert_eq!(counts(firsts.iter().copied())[&firsts[hot]], 1, "{firsts:?}");
    }
}

#[test]
fn a_move_or_a_new_load_shifts_few_other_ranges() {
    let mut cluster = Cluster::found(6, 3, 600, 3);
    (0..600).for_each(|range| set_load(&mut cluster, range, 200));
    let (before, range) = (firsts(&cluster, ""), cluster.map.ranges().nth(7).unwrap().clone());
    let to = (1..=6).map(NodeId).find(|node| !range.replicas().contains(node));
    cluster.make(Change::Move { range: range.id, from: Some(before[7]), to, reason: Reason::Operator });
    set_load(&mut cluster, 100, 300);
    let after = firsts(&cluster, "");
    assert_ne!(before[7], after[7]);
    assert!(before.iter().zip(&after).filter(|(before, after)| before != after).count() < 10);
}

#[test]
fn near_replicas_come_first_and_share_the_work() {
    let cluster = in_regions(60);
    let counts = counts(firsts(&cluster, "b").into_iter());
    assert_eq!(Vec::from_iter(counts), [(NodeId(2), 30), (NodeId(5), 30)]);
    assert!(ranked(&cluster, "b/2").iter().all(|nodes| !nodes[1..].contains(&NodeId(5))));
    assert_eq!(ranked(&cluster, "nowhere"), ranked(&cluster, ""));
}

#[test]
fn slow_nodes_are_last_in_every_region_but_for_silent_ones() {
    let (mut cluster, [slow, silent]) = (in_regions(60), [NodeId(1), NodeId(2)]);
    cluster.make(Change::Slow(slow, true));
    cluster.make(Change::Health(silent, Health::Quiet));
    for nodes in ["", "a", "b"].into_iter().flat_map(|region| ranked(&cluster, region)) {
        assert!(nodes.is_sorted_by_key(|&node| (node == silent, node == slow)), "{nodes:?}");
    }
}

#[test]
fn at_most_a_third_of_the_nodes_are_flagged_and_none_before_version_10() {
    let mut cluster = Cluster::found(6, 3, 6, 3);
    let mut earlier = Cluster::found(6, 3, 6, 3);
    earlier.map = earlier.map.beginning_at(ClusterVersion::V9);
    assert!(!earlier.offer(&[Change::Slow(NodeId(1), true)]));
    assert_eq!([1, 2, 3].map(|node| cluster.offer(&[Change::Slow(NodeId(node), true)])), [true, true, false]);
    cluster.make(Change::Slow(NodeId(1), false));
    cluster.make(Change::Slow(NodeId(3), true));
}
