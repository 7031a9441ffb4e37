//! Moves by hand, which balancing would like to undo.

use tessera_map::{Change, Gauge, Reason, SettingsChange, Usage};
use tessera_model::{Epoch, Key, NodeId};

use crate::autopilot::MEGABYTE;
use crate::cluster::{Cluster, progress};

/// Nodes 1 and 4 share a zone, as do 2 and 5.
fn found(nodes: u32) -> Cluster {
    Cluster::found(nodes, 3, 24, 3)
}

fn starts_on(cluster: &Cluster, node: u32) -> Vec<Key> {
    let ranges = cluster.map.held_by(NodeId(node)).filter(|range| !range.is_system());
    ranges.map(|range| range.span.start.clone()).collect()
}

fn move_by_hand(cluster: &mut Cluster, key: &Key, from: u32, to: u32) {
    let (range, [from, to]) = (cluster.map.range_of(key).id, [from, to].map(|node| Some(NodeId(node))));
    cluster.make(Change::Move { range, from, to, reason: Reason::Operator });
    cluster.settle();
}

/// These keys' ranges are just what node 1 lacks of its share. They go back only once their moves are old.
#[track_caller]
fn assert_kept_off_node_1(cluster: &mut Cluster, keys: &[Key]) {
    cluster.make(Change::Configure(SettingsChange { balance: Some(true), ..Default::default() }));
    let map = cluster.map.clone();
    let is_moved = |start: &Key| keys.iter().any(|key| map.range_of(key).span.start == *start);
    let ballast =
        [1, 4].map(|node| starts_on(cluster, node).into_iter().find(|start| !is_moved(start)).unwrap());
    cluster.gauge(|range, _| {
        let start = &range.span.start;
        let megabytes = if ballast.contains(start) { 900 } else { 200 * u64::from(is_moved(start)) };
        Gauge { usage: Usage { bytes: megabytes * MEGABYTE, load: 0 }, ..Gauge::default() }
    });
    for (recent_after, goes_back) in [(Epoch(0), false), (Epoch(u64::MAX), true)] {
        cluster.fly_minding(recent_after);
        assert_eq!(
            keys.iter().any(|key| cluster.map.range_of(key).replicas().contains(&NodeId(1))),
            goes_back
        );
    }
}

#[test]
fn a_move_by_hand_outlasts_a_merge_into_the_left_neighbour() {
    let mut cluster = found(4);
    let (on_1, map) = (starts_on(&cluster, 1), cluster.map.clone());
    let lefts = Vec::from_iter(map.held_by(NodeId(4)).filter(|left| on_1.contains(&left.span.end)).take(3));
    for left in &lefts {
        move_by_hand(&mut cluster, &left.span.end, 1, 4);
        cluster.make(Change::Merge(left.id, map.range_of(&left.span.end).id));
        cluster.make(progress(cluster.map.range(left.id).unwrap()).unwrap());
    }
    assert_kept_off_node_1(&mut cluster, &Vec::from_iter(lefts.iter().map(|left| left.span.end.clone())));
}

#[test]
fn a_move_by_hand_outlasts_the_move_of_another_replica() {
    let mut cluster = found(5);
    let keys = &starts_on(&cluster, 1)[..3];
    for key in keys {
        move_by_hand(&mut cluster, key, 1, 4);
        let (from, to) = if starts_on(&cluster, 2).contains(key) { (2, 5) } else { (5, 2) };
        move_by_hand(&mut cluster, key, from, to);
    }
    assert_kept_off_node_1(&mut cluster, keys);
}

#[test]
fn moves_to_and_fro_do_not_pile_up() {
    let mut cluster = found(5);
    let key = starts_on(&cluster, 1).into_iter().find(|key| starts_on(&cluster, 2).contains(key)).unwrap();
    for (from, to) in [(1, 4), (2, 5), (4, 1), (5, 2)].repeat(5) {
        move_by_hand(&mut cluster, &key, from, to);
    }
    let past = &cluster.map.range_of(&key).past_moves;
    let bytes = postcard::to_stdvec(past).unwrap();
    assert_eq!(bytes[..2], [2, 2]);
}
