//! From three replicas to five and back, in one move.

use tessera_map::{Cause, Change, ClusterVersion, Reason, SettingsChange, Step};
use tessera_model::{NodeId, RangeId};

use crate::cluster::Cluster;

const RANGE: RangeId = RangeId(1);

fn set_replicas(cluster: &mut Cluster, count: usize) {
    cluster.make(Change::Configure(SettingsChange { replicas: Some(count), ..Default::default() }));
}

fn pair(from: Option<NodeId>, to: Option<NodeId>, second: NodeId) -> Change {
    Change::MovePair { range: RANGE, from, to, second, reason: Reason::ReplicaCount }
}

/// With the range's replicas, and the other nodes.
fn due_to_grow(version: ClusterVersion) -> (Cluster, Vec<NodeId>, Vec<NodeId>) {
    let mut cluster = Cluster::found(6, 3, 1, 3);
    cluster.map = cluster.map.beginning_at(version);
    set_replicas(&mut cluster, 5);
    let replicas = cluster.map.range(RANGE).unwrap().replicas().clone();
    let (inside, outside) = cluster.staying().into_iter().partition(|node| replicas.contains(node));
    (cluster, inside, outside)
}

#[test]
fn before_the_end_of_the_upgrade_replicas_come_and_go_one_by_one() {
    let (mut cluster, _, outside) = due_to_grow(ClusterVersion::V9);
    assert!(!cluster.offer(&[pair(None, Some(outside[0]), outside[1])]));
    for count in [5, 3] {
        set_replicas(&mut cluster, count);
        assert_eq!(cluster.settle(), 2);
        cluster.check_whole();
    }
}

#[test]
fn a_pair_that_makes_no_sense_or_comes_late_is_refused() {
    let (mut cluster, inside, outside) = due_to_grow(ClusterVersion::NEWEST);
    let (old, new) = (Some(inside[0]), Some(outside[0]));
    for (from, to, second) in [
        (None, new, outside[0]),
        (None, new, inside[0]),
        (None, new, NodeId(9)),
        (None, None, outside[0]),
        (old, new, outside[1]),
        (old, None, inside[1]),
    ] {
        assert!(!cluster.offer(&[pair(from, to, second)]), "{from:?} {to:?} {second}");
    }
    set_replicas(&mut cluster, 3);
    assert!(!cluster.offer(&[pair(None, new, outside[1])]));
}

#[test]
fn the_joint_step_needs_the_word_of_each_learner_by_name() {
    let (mut cluster, inside, outside) = due_to_grow(ClusterVersion::NEWEST);
    cluster.make(pair(None, Some(outside[0]), outside[1]));
    let since = cluster.map.epoch();
    let filled = |node| Change::Learned { range: RANGE, since, node, failure: None };
    cluster.make(filled(outside[1]));
    let nameless = [Change::Filled(RANGE, since), Change::TurnBack(RANGE, since, Cause::Silent)];
    for change in [filled(outside[1]), filled(outside[2]), filled(inside[0])].into_iter().chain(nameless) {
        assert!(!cluster.offer(std::slice::from_ref(&change)), "{change:?}");
    }
    cluster.make(filled(outside[0]));
    let range = cluster.map.range(RANGE).unwrap();
    assert_eq!((range.step(), range.current[0].sets[1].len()), (Some(Step::Joint), 5));
}

#[test]
fn two_are_dropped_only_if_a_majority_of_the_rest_is_fit() {
    let mut cluster = Cluster::found(5, 5, 1, 5);
    set_replicas(&mut cluster, 3);
    let change = pair(Some(NodeId(1)), None, NodeId(2));
    assert!(cluster.map.check_majorities(&change, &|node, _| node.0 != 3).is_ok());
    assert!(cluster.map.check_majorities(&change, &|node, _| ![3, 4].contains(&node.0)).is_err());
}

#[test]
fn a_zone_s_only_replica_is_replaced_before_the_range_shrinks() {
    let mut cluster = Cluster::found_in(&["a", "a", "b", "b", "c"], 10, 5);
    cluster.join_in("c");
    cluster.make(Change::Drain(NodeId(5)));
    set_replicas(&mut cluster, 3);
    while cluster.follow_plan() || cluster.map.moving().next().is_some() {
        assert!(cluster.map.exposure().is_empty());
        cluster.advance_moves();
    }
    cluster.check_whole();
}
