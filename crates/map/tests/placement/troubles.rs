//! Nodes that are silent, behind or short of something, and disks of unequal sizes.

use std::num::{NonZeroU32, NonZeroU64};

use tessera_map::placement::{source_of_repair, steer, strains};
use tessera_map::{Autopilot, Change, Condition, Gauge, Health, Reason};
use tessera_model::NodeId;

use crate::autopilot::{MEGABYTE, NONE_RECENT, bytes, data, piloted, with_one_node_at};
use crate::cluster::Cluster;

const NONE: Condition = Condition { is_behind: false, is_full: false, lacks_memory: false };
const BEHIND: Condition = Condition { is_behind: true, ..NONE };
const FULL: Condition = Condition { is_full: true, ..NONE };

fn give_disks(cluster: &mut Cluster, megabytes: impl Fn(u32) -> u64) {
    for node in cluster.staying() {
        cluster.offer(&[Change::Disk(node, NonZeroU64::new(megabytes(node.0) * MEGABYTE).unwrap())]);
    }
}

fn megabytes(cluster: &Cluster, node: u32) -> u64 {
    cluster.map.usage(NodeId(node)).bytes / MEGABYTE
}

fn steered(cluster: &Cluster) -> Vec<Change> {
    (0..8).flat_map(|seed| steer(&cluster.map, seed, &|_| true, NONE_RECENT)).collect()
}

#[test]
fn nothing_is_balanced_or_merged_beside_a_node_that_is_silent_or_behind() {
    let node = NodeId(2);
    let troubles = [
        [Change::Health(node, Health::Quiet), Change::Health(node, Health::Up)],
        [Change::Condition(node, BEHIND), Change::Condition(node, NONE)],
    ];
    for ([begins, ends], dormant) in troubles.iter().flat_map(|it| [(it.clone(), false), (it.clone(), true)])
    {
        let mut cluster = piloted(6, 60);
        cluster.gauge(|range, _| Gauge {
            dormant,
            ..bytes(if range.replicas().contains(&NodeId(1)) { 90 } else { 30 })
        });
        cluster.make(begins);
        let is_peer = |node: NodeId| cluster.map.held_by(node).any(|it| it.replicas().contains(&NodeId(2)));
        assert!(is_peer(NodeId(1)) && steered(&cluster).is_empty() && strains(&cluster.map).is_empty());
        cluster.make(ends);
        assert!(cluster.fly().contains_key(if dormant { "merge" } else { "bytes" }));
    }
}

#[test]
fn a_silent_node_among_many_holds_up_only_its_peers() {
    let mut cluster = piloted(120, 1200);
    cluster.gauge(|range, _| bytes(if range.replicas().contains(&NodeId(1)) { 900 } else { 300 }));
    let is_near = |node| {
        cluster.map.held_by(node).any(|it| {
            it.replicas()
                .iter()
                .any(|&peer| cluster.map.held_by(peer).any(|it| it.replicas().contains(&NodeId(1))))
        })
    };
    let far = cluster.staying().into_iter().find(|&node| !is_near(node)).unwrap();
    cluster.make(Change::Health(far, Health::Quiet));
    assert!(cluster.fly().contains_key("bytes"));
}

#[test]
fn a_full_node_gives_ranges_away_only_for_their_load_and_to_a_node_with_room() {
    let mut cluster = with_one_node_at(700, 500);
    cluster.make(Change::Condition(NodeId(1), FULL));
    let is_on_1 = |change: &Change| matches!(change, Change::Move { range, .. } if cluster.map.range(*range).unwrap().replicas().contains(&NodeId(1)));
    assert!(!steered(&cluster).iter().any(is_on_1));

    let mut cluster = with_one_node_at(500, 1000);
    (1..=12).for_each(|node| cluster.make(Change::Capacity(NodeId(node), NonZeroU32::new(60_000).unwrap())));
    cluster.make(Change::Condition(NodeId(1), FULL));
    let relieves =
        |change: &Change| matches!(change, Change::Move { from: Some(NodeId(1)), reason: Reason::Load, .. });
    assert!(steered(&cluster).iter().any(relieves));
    (2..=12).for_each(|node| cluster.make(Change::Condition(NodeId(node), FULL)));
    assert_eq!(steered(&cluster), []);
}

#[test]
fn full_nodes_merge_their_ranges_with_one_copy_at_a_time() {
    let mut cluster = piloted(6, 60);
    cluster.gauge(|_, _| Gauge { dormant: true, ..bytes(30) });
    let moves = |cluster: &Cluster| {
        let plan = steer(&cluster.map, 1, &|_| true, NONE_RECENT);
        plan.iter().filter(|change| matches!(change, Change::Move { .. })).count()
    };
    assert!(moves(&cluster) > 1);
    (1..=6).for_each(|node| cluster.make(Change::Condition(NodeId(node), FULL)));
    assert_eq!(moves(&cluster), 1);
    cluster.fly();
    assert!(data(&cluster.map).count() < 40);
}

#[test]
fn the_copies_of_a_repair_are_dealt_evenly_among_their_sources() {
    for nodes in [12, 30, 600] {
        let mut cluster = piloted(nodes, 3 * nodes as usize);
        cluster.gauge(|_, _| bytes(900));
        [Health::Quiet, Health::Down].into_iter().for_each(|it| cluster.make(Change::Health(NodeId(7), it)));
        cluster.down.insert(NodeId(7));
        cluster.follow_plan();
        let repairs = || cluster.map.moving().filter(|range| !range.is_system());
        let dealt = Vec::from_iter(repairs().map(|range| source_of_repair(&cluster.map, range.id).unwrap()));
        let copies = |node: &NodeId| dealt.iter().filter(|source| *source == node).count();
        assert!(dealt.len() >= 8 && copies(&NodeId(7)) == 0, "{dealt:?}");
        assert!(dealt.iter().all(|source| copies(source) <= 3), "{dealt:?}");
    }
}

#[test]
fn bytes_are_shared_by_the_sizes_of_the_disks() {
    for (nodes, zones) in [(6, 3), (30, 3), (12, 1)] {
        let mut cluster = Cluster::found(nodes, zones, 240, 3);
        cluster.configure(Autopilot::ON);
        cluster.gauge(|_, _| bytes(100));
        give_disks(&mut cluster, |node| if node <= nodes / 2 { 120_000 } else { 30_000 });
        cluster.fly();
        let share = 3 * 24_000 / u64::from(nodes / 2) / 5;
        for node in 1..=nodes {
            let share = if node <= nodes / 2 { 4 * share } else { share };
            assert!(megabytes(&cluster, node).abs_diff(share) <= share / 12 + 100, "{node} of {nodes}");
        }
    }
}

#[test]
fn a_huge_disk_takes_one_replica_of_everything_and_the_others_share_the_rest() {
    let mut cluster = Cluster::found(4, 1, 120, 3);
    cluster.configure(Autopilot::ON);
    cluster.gauge(|_, _| bytes(100));
    give_disks(&mut cluster, |node| [1_000_000, 30_000, 20_000, 20_000][node as usize - 1]);
    cluster.fly();
    let held = [1, 2, 3, 4].map(|node| megabytes(&cluster, node));
    assert!(held[0] > 11_000 && held[1] > 9500 && held[2].max(held[3]) < 7500, "{held:?}");
}

/// Its one range is too large to be worth a move for evenness, and another node is behind.
#[test]
fn a_disk_that_is_filling_is_relieved_with_no_split_and_waits_for_nobody() {
    let mut cluster = piloted(6, 2);
    cluster.gauge(|_, _| bytes(900));
    give_disks(&mut cluster, |node| if node == 1 { 1000 } else { 1900 });
    assert!(cluster.fly().is_empty());
    cluster.make(Change::Condition(NodeId(2), BEHIND));
    give_disks(&mut cluster, |node| if node == 1 { 950 } else { 3000 });
    assert!(cluster.fly().is_empty());
    cluster.make(Change::Filling(NodeId(1), true));
    cluster.fly();
    assert_eq!((megabytes(&cluster, 1), data(&cluster.map).count()), (0, 2));
    cluster.make(Change::Filling(NodeId(1), false));
    cluster.make(Change::Condition(NodeId(2), NONE));
    assert!(cluster.fly().is_empty());
}

#[test]
fn a_node_without_memory_takes_a_range_only_if_no_other_can() {
    for (nodes, takes) in [(9, false), (6, true)] {
        let mut cluster = piloted(nodes, 36);
        cluster.gauge(|range, _| bytes(if range.replicas().contains(&NodeId(1)) { 100 } else { 900 }));
        cluster.make(Change::Condition(NodeId(1), Condition { lacks_memory: true, ..NONE }));
        let before = cluster.load(NodeId(1));
        cluster.fly();
        assert_eq!(cluster.load(NodeId(1)), before);
        cluster.make(Change::Drain(NodeId(4)));
        cluster.fly();
        assert_eq!((cluster.load(NodeId(4)), cluster.load(NodeId(1)) > before), (0, takes));
    }
}
