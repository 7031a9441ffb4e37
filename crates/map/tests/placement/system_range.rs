//! The map must outlast the loss of any one zone, wherever the nodes allow that, and with the autopilot off.

use tessera_map::{Change, Health, Reason, SettingsChange};
use tessera_model::NodeId;

use crate::cluster::Cluster;

/// How many replicas the system range has once all is settled. No zone may have a majority of them.
#[track_caller]
fn settled_replicas(cluster: &mut Cluster) -> usize {
    cluster.settle();
    assert_eq!(cluster.map.vital_sites(cluster.map.system_range()), []);
    cluster.map.system_range().replicas().len()
}

#[test]
fn it_has_five_replicas_only_while_no_zone_would_have_three() {
    let mut cluster = Cluster::found(3, 3, 6, 3);
    [1, 1].into_iter().for_each(|zone| _ = cluster.join(zone));
    assert_eq!(settled_replicas(&mut cluster), 3);
    let sixth = cluster.join(2);
    assert_eq!(settled_replicas(&mut cluster), 5);
    cluster.make(Change::Drain(sixth));
    assert_eq!(settled_replicas(&mut cluster), 3);
}

#[test]
fn it_is_spread_again_after_a_move_has_crowded_it() {
    let mut cluster = Cluster::found(4, 3, 6, 3);
    let system = cluster.map.system_range().clone();
    let to = cluster.staying().into_iter().find(|node| !system.replicas().contains(node));
    cluster.make(Change::Move { range: system.id, from: Some(NodeId(2)), to, reason: Reason::Operator });
    assert_eq!(settled_replicas(&mut cluster), 3);
}

#[test]
fn the_only_node_of_a_zone_takes_its_share_again_on_a_new_disk() {
    let mut cluster = Cluster::found(5, 3, 6, 3);
    cluster.make(Change::Configure(SettingsChange { repair: Some(true), ..Default::default() }));
    for health in [Health::Quiet, Health::Down] {
        cluster.make(Change::Health(NodeId(3), health));
    }
    cluster.settle();
    assert_eq!(cluster.map.held_by(NodeId(3)).count(), 0);
    cluster.wipe(NodeId(3));
    assert_eq!(settled_replicas(&mut cluster), 5);
    cluster.check_zones();
}

#[test]
fn a_late_plan_adds_no_replica_too_many() {
    let mut cluster = Cluster::found(7, 1, 1, 3);
    cluster.settle();
    for range in Vec::from_iter(cluster.map.ranges().cloned()) {
        let to = cluster.staying().into_iter().find(|node| !range.replicas().contains(node));
        assert!(!cluster.offer(&[Change::Move {
            range: range.id,
            from: None,
            to,
            reason: Reason::ReplicaCount
        }]));
    }
}

/// The node that takes it from the lost member may fall silent meanwhile, or be drained.
#[test]
fn a_refill_ends_with_it_whole_and_spread() {
    let layouts: [&[usize]; 6] = [&[], &[0], &[3], &[0, 0], &[0, 1], &[0, 0, 0]];
    for (added, seed) in layouts.into_iter().flat_map(|added| (0..200).map(move |seed| (added, seed))) {
        let mut cluster = Cluster::found(3, 3, 6, 3);
        cluster.rng.seed(seed);
        added.iter().for_each(|&zone| _ = cluster.join(zone));
        let replicas = settled_replicas(&mut cluster);
        let system = cluster.map.system_range().replicas().clone();
        let lost = *cluster.rng.choice(&system).unwrap();
        cluster.wipe(lost);
        for _ in 0..cluster.rng.usize(1..6) {
            cluster.advance_moves();
            cluster.follow_plan();
        }
        let other = cluster.map.system_range().learners().find(|node| node.0 as usize <= 3 + added.len());
        match (other, seed % 3) {
            (Some(other), 0) => _ = cluster.silent.insert(other),
            (Some(other), 1) => cluster.make(Change::Drain(other)),
            _ => {}
        }
        assert_eq!(settled_replicas(&mut cluster), replicas, "{added:?}, {seed}");
        assert!(cluster.map.member(lost).is_none(), "{added:?}, {seed}");
    }
}
