//! The first layout, at every small size and at the largest.

use crate::cluster::Cluster;

#[test]
fn every_layout_is_whole_and_as_even_as_its_zones_allow() {
    for (nodes, zones) in (3..=20).flat_map(|nodes| (1..=6).map(move |zones| (nodes, zones))) {
        for (ranges, replicas) in [(1, 3), (2, 3), (7, 3), (64, 3), (1, 5), (45, 5)] {
            if replicas > nodes as usize {
                continue;
            }
            let cluster = Cluster::found(nodes, zones, ranges, replicas);
            assert_eq!(cluster.map.ranges().count(), ranges + 1);
            cluster.check_whole();
            cluster.check_zones();
            assert_eq!(cluster.plan(), []);
            if (nodes as usize).is_multiple_of(zones) {
                assert!(cluster.spread() <= 1, "{nodes} nodes, {zones} zones, {ranges} ranges of {replicas}");
            }
        }
    }
}

#[test]
fn neighbours_differ_in_a_small_cluster() {
    for (nodes, zones) in (6..=12).flat_map(|nodes| [(nodes, 1), (nodes, 3)]) {
        for ranges in [8, 12, 16, 24, 64, 100] {
            let map = Cluster::found(nodes, zones, ranges, 3).map;
            let sets: Vec<_> = map.ranges().map(|range| range.replicas()).collect();
            assert!(sets.windows(2).all(|pair| pair[0] != pair[1]), "{nodes} nodes, {zones} zones: {sets:?}");
        }
    }
}

#[test]
fn a_node_among_a_thousand_has_few_peers() {
    // Three zones hold a replica of everything each, with 333 nodes or with 334.
    for (zones, ranges, spread) in [(1, 3_000, 0), (3, 3_000, 2), (3, 30_000, 2), (7, 30_000, 0)] {
        let cluster = Cluster::found(1_000, zones, ranges, 3);
        cluster.check_zones();
        assert_eq!(cluster.spread(), spread);
        assert!(cluster.most_peers() <= 12, "{}", cluster.most_peers());
    }
}
