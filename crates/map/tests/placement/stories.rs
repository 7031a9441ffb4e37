//! One event at a time, and exactly what it costs.

use tessera_map::placement::{Obstacle, drain_obstacles, drain_plan};
use tessera_map::{Change, Labels, Reason, Refusal, SettingsChange, Standing};
use tessera_model::NodeId;

use crate::cluster::{Cluster, candidate, key, progress};

const FIRST: NodeId = NodeId(1);

fn obstacles(cluster: &Cluster) -> Vec<Obstacle> {
    let found = drain_obstacles(&cluster.map, FIRST, &|node| cluster.down.contains(&node));
    found.into_iter().map(|(_, obstacle)| obstacle).collect()
}

#[test]
fn joining_nodes_get_their_share_with_hardly_a_move_to_spare() {
    for (nodes, more, zones, ranges) in
        [(3, 1, 1, 40), (6, 1, 1, 64), (6, 3, 3, 64), (3, 9, 1, 11), (30, 30, 3, 1_000), (30, 30, 1, 1_000)]
    {
        let mut cluster = Cluster::found(nodes, zones, ranges, 3);
        let joined: Vec<_> = (0..more).map(|n| cluster.join(n % zones)).collect();
        let moves = cluster.settle();
        cluster.check_whole();
        cluster.check_zones();
        let taken: usize = joined.iter().map(|&node| cluster.load(node)).sum();
        assert!(moves <= taken + taken / 100, "{nodes}+{more}: {moves} moves for {taken} replicas");
        let mean = ranges * 3 / cluster.staying().len();
        assert!(cluster.spread() <= (mean / 10).max(1), "{nodes}+{more}: {} at {mean}", cluster.spread());
    }
}

#[test]
fn a_move_gives_its_slot_back_after_the_copy_but_those_that_never_settle_are_bounded() {
    let mut cluster = Cluster::found(6, 3, 600, 3);
    cluster.join(0);
    let mut under_way = Vec::new();
    while cluster.follow_plan() {
        under_way.push(cluster.map.moving().count());
        let copying = cluster.map.moving().filter(|range| range.learners().next().is_some());
        assert!(cluster.offer(&Vec::from_iter(copying.filter_map(|range| progress(range)))));
    }
    assert_eq!(under_way, [4, 8, 12, 16, 20, 24, 28, 32]);
}

#[test]
fn a_new_zone_gets_a_replica_of_every_range() {
    let mut cluster = Cluster::found(6, 2, 60, 3);
    let joined = [cluster.join(2), cluster.join(2), cluster.join(2)];
    assert_eq!(cluster.settle(), 60);
    cluster.check_zones();
    assert_eq!(joined.map(|node| cluster.load(node)), [20; 3]);
}

#[test]
fn a_node_among_hundreds_comes_and_goes_with_few_peers() {
    let mut cluster = Cluster::found(300, 3, 9_000, 3);
    let joined = cluster.join(0);
    assert_eq!(cluster.settle(), 89);
    assert!(cluster.most_peers() <= 45, "{}", cluster.most_peers());
    cluster.make(Change::Drain(joined));
    cluster.make(Change::Drain(FIRST));
    cluster.settle();
    assert!(cluster.most_peers() <= 45, "{}", cluster.most_peers());
}

#[test]
fn a_drain_moves_each_range_once_whether_the_node_is_up_or_down() {
    for down in [None, Some(FIRST)] {
        let mut cluster = Cluster::found(7, 1, 70, 3);
        cluster.down.extend(down);
        let foreseen = drain_plan(&cluster.map, FIRST).unwrap();
        assert!(foreseen.iter().map(|step| step.0).eq(cluster.map.held_by(FIRST).map(|range| range.id)));
        assert!(foreseen.iter().all(|(_, to)| to.is_some()));
        cluster.make(Change::Drain(FIRST));
        assert_eq!(cluster.settle(), 30);
        cluster.check_whole();
        assert!(cluster.spread() <= 3, "{}", cluster.spread());
    }
}

#[test]
fn a_drain_feeds_a_joining_node_directly() {
    let mut cluster = Cluster::found(6, 1, 200, 3);
    cluster.join(0);
    cluster.make(Change::Drain(FIRST));
    let moves = cluster.settle();
    assert!(moves <= 120, "{moves}");
    assert!(cluster.spread() <= 1);
}

#[test]
fn a_drain_gets_past_a_target_that_is_silently_down() {
    let mut cluster = Cluster::found(6, 1, 24, 3);
    let empty = cluster.join(0);
    cluster.make(Change::Joined(empty));
    cluster.silent.insert(empty);
    cluster.make(Change::Drain(FIRST));
    cluster.settle();
    cluster.check_whole();
}

#[test]
fn a_drain_that_is_called_off_drops_its_copies() {
    let mut cluster = Cluster::found(6, 1, 24, 3);
    let before: Vec<_> = cluster.map.ranges().cloned().collect();
    cluster.make(Change::Drain(FIRST));
    assert!(cluster.follow_plan());
    cluster.make(Change::Activate(FIRST));
    assert!(cluster.follow_plan());
    assert!(cluster.map.ranges().eq(&before));
}

#[test]
fn a_drain_says_what_it_waits_for() {
    let mut cluster = Cluster::found(6, 3, 60, 3);
    cluster.make(Change::Drain(FIRST));
    let only_target = NodeId(4);
    for (down, obstacle) in [(&[4][..], Obstacle::ZoneDown), (&[2, 3, 5, 6], Obstacle::NoMajority)] {
        cluster.down = down.iter().copied().map(NodeId).collect();
        assert_eq!(obstacles(&cluster)[..30], vec![obstacle; 30]);
    }
    cluster.down.clear();
    cluster.follow_plan();
    assert_eq!(obstacles(&cluster)[0], Obstacle::NoSlot(format!("n{only_target}")));
    assert_eq!(drain_plan(&Cluster::found(3, 1, 4, 3).map, FIRST), Err(Refusal::TooFewReplicas(3)));
}

#[test]
fn the_system_range_shrinks_to_three_and_grows_back() {
    let mut cluster = Cluster::found(5, 1, 10, 3);
    let system = cluster.map.system_range().id;
    assert_eq!(drain_plan(&cluster.map, FIRST).unwrap().last(), Some(&(system, None)));
    cluster.make(Change::Drain(FIRST));
    cluster.settle();
    cluster.check_whole();
    cluster.join(0);
    cluster.settle();
    cluster.check_whole();
}

#[test]
fn data_ranges_follow_the_setting() {
    let mut cluster = Cluster::found(9, 3, 45, 3);
    for replicas in [5, 3] {
        cluster.make(Change::Configure(SettingsChange { replicas: Some(replicas), ..Default::default() }));
        assert_eq!(cluster.settle(), 90);
        cluster.check_whole();
        cluster.check_zones();
    }
}

#[test]
fn a_lost_disk_is_refilled_in_place_system_range_first() {
    let mut cluster = Cluster::found(5, 3, 50, 3);
    let held = |cluster: &Cluster, node| Vec::from_iter(cluster.map.held_by(node).map(|range| range.id));
    let before = held(&cluster, FIRST);
    cluster.make(Change::Disown(FIRST));
    assert_eq!(cluster.plan(), []);
    let successor = cluster.wipe(FIRST);
    let range = cluster.map.system_range().id;
    let first = Change::Move { range, from: Some(FIRST), to: Some(successor), reason: Reason::LostDisk };
    assert_eq!(cluster.plan()[0], first);
    assert_eq!(cluster.settle(), before.len() - 1);
    assert_eq!(held(&cluster, successor), before);
    cluster.check_whole();
}

#[test]
fn a_lost_disk_whose_node_stays_away_is_refilled_elsewhere_even_in_a_crowded_zone() {
    let mut cluster = Cluster::found(6, 3, 20, 3);
    cluster.make(Change::Disown(FIRST));
    cluster.down.extend([FIRST, NodeId(4)]);
    assert_eq!(cluster.settle(), 10);
    assert_eq!(cluster.map.member(FIRST), None);
}

#[test]
fn a_node_gets_no_seat_beside_that_of_its_lost_disk() {
    let mut cluster = Cluster::found(3, 1, 1, 3);
    let (range, to) = (cluster.map.range_of(&key(0)).id, Some(cluster.wipe(FIRST)));
    let move_from = |from| Change::Move { range, from, to, reason: Reason::Operator };
    for from in [Some(NodeId(2)), None] {
        let (_, results) = cluster.map.draft([&move_from(from)]);
        assert_eq!(results, [Err(Refusal::AlreadyAReplica(range, "n1".into()))]);
    }
    let spare = cluster.join(0);
    let plan = drain_plan(&cluster.map, NodeId(2)).unwrap();
    assert!(plan.iter().all(|&(_, to)| to == Some(spare)), "{plan:?}");
    cluster.make(move_from(Some(FIRST)));
}

/// The node of the first lost disk stays away, and the only free node is the one that has lost the second.
#[test]
fn of_two_lost_disks_a_node_refills_its_own() {
    let mut cluster = Cluster::found(5, 1, 3, 5);
    cluster.make(Change::Disown(FIRST));
    cluster.down.insert(FIRST);
    let successor = cluster.wipe(NodeId(2));
    cluster.settle();
    for range in cluster.map.ranges() {
        assert_eq!(range.replicas()[..], [FIRST, NodeId(3), NodeId(4), NodeId(5), successor]);
    }
}

#[test]
fn two_replicas_of_a_range_are_never_condemned_together() {
    let cluster = Cluster::found(3, 3, 2, 3);
    let (_, results) = cluster.map.draft(&[Change::Condemn(FIRST), Change::Condemn(NodeId(2))]);
    assert!(matches!(results[..], [Ok(()), Err(Refusal::Needed(..))]), "{results:?}");
}

#[test]
fn what_operators_move_stays_moved() {
    let mut cluster = Cluster::found(6, 3, 12, 3);
    let range = cluster.map.range_of(&key(0)).clone();
    let to = cluster.staying().into_iter().rfind(|node| !range.replicas().contains(node));
    cluster.make(Change::Move {
        range: range.id,
        from: Some(range.replicas()[0]),
        to,
        reason: Reason::Operator,
    });
    assert_eq!(cluster.settle(), 0);
}

#[test]
fn a_late_plan_does_not_call_off_a_drain() {
    let mut cluster = Cluster::found(6, 1, 1, 3);
    let joined = cluster.join(0);
    let late = cluster.plan();
    assert_eq!(late, [Change::Joined(joined)]);
    cluster.make(Change::Drain(joined));
    assert!(!cluster.offer(&late));
    assert_eq!(cluster.map.member(joined).unwrap().standing, Standing::Draining);
}

#[test]
fn the_last_spare_node_is_not_removed() {
    let mut cluster = Cluster::found(3, 1, 4, 3);
    let spare = cluster.join(0);
    cluster.make(Change::Disown(FIRST));
    assert_eq!(cluster.map.draft([&Change::Remove(spare)]).1, [Err(Refusal::TooFewReplicas(3))]);
}

#[test]
fn a_disowned_node_is_removed_by_name_before_or_after_the_map_forgets_it() {
    for is_forgotten in [false, true] {
        let mut cluster = Cluster::found(4, 1, 4, 3);
        let name = cluster.map.member(FIRST).unwrap().profile.name.clone();
        let revoke =
            |name: &str, member| Change::Revoke { name: name.into(), member, removal_secret: Some(7) };
        assert!(!cluster.offer(&[revoke(&name, None), revoke(&name, Some(FIRST)), revoke("nobody", None)]));
        cluster.down.insert(FIRST);
        cluster.make(Change::Disown(FIRST));
        if is_forgotten {
            cluster.settle();
        }
        assert_eq!(cluster.map.member(FIRST).is_none(), is_forgotten);
        let before = cluster.map.clone();
        assert!(!before.has_removed(&name));

        cluster.make(revoke(&name, None));
        let late = Change::Join { candidate: candidate(&name, 0, 99), vacancy: before.vacancy(&name) };
        assert!(cluster.map.has_removed(&name) && !cluster.offer(&[late]));
        cluster.settle();
        assert!(cluster.map.has_removed(&name) && cluster.map.member(FIRST).is_none());
        assert!(
            cluster.map.keeps_removal_secrets_of(&before) && !before.keeps_removal_secrets_of(&cluster.map)
        );
    }
}

#[test]
fn a_lost_member_changes_places_with_its_replacement_until_its_name_is_removed() {
    let mut cluster = Cluster::found(4, 1, 4, 3);
    let replacement = cluster.wipe(FIRST);
    cluster.follow_plan();
    let copying = cluster.map.moving().find(|range| range.is_learner(replacement)).unwrap();
    let filled = Change::Filled(copying.id, copying.movement.as_ref().unwrap().since);
    let homecoming = Change::Return(FIRST, cluster.map.rejoin_right(FIRST).unwrap().since);
    cluster.make(homecoming.clone());
    assert!(
        cluster.map.is_present(FIRST)
            && !cluster.map.is_present(replacement)
            && cluster.map.may_speak(replacement)
    );
    assert!(!cluster.offer(&[filled]), "a learner that is lost was given a vote");

    cluster.make(Change::Condemn(FIRST));
    assert!(cluster.map.may_speak(FIRST) && !cluster.offer(&[homecoming]));
    cluster.make(Change::Revoke { name: "n1".into(), member: None, removal_secret: None });
    assert!(!cluster.map.may_speak(FIRST) && !cluster.map.may_speak(replacement));
}

/// A member that has not heard of the removal would pass on whatever application the removed node made up.
#[test]
fn only_a_name_that_was_removed_without_tls_is_used_again() {
    for removal_secret in [None, Some(7)] {
        let mut cluster = Cluster::found(3, 1, 4, 3);
        let member = Some(cluster.join(0));
        cluster.make(Change::Revoke { name: "n4".into(), member, removal_secret });
        let join = Change::Join { candidate: candidate("n4", 0, 99), vacancy: cluster.map.vacancy("n4") };
        assert_eq!(cluster.offer(&[join]), removal_secret.is_none());
        assert_eq!(cluster.map.has_removed("n4"), removal_secret.is_some());
    }
}

impl Cluster {
    fn rezone(&mut self, node: NodeId, zone: &str) {
        let labels = Labels { zone: zone.into(), ..self.map.member(node).unwrap().profile.labels() };
        self.make(Change::Relabel(node, labels));
    }
}

#[test]
fn ranges_are_spread_again_after_any_change_of_a_zone() {
    for (nodes, zones, replicas) in [(3, 3, 3), (6, 6, 3), (7, 4, 3), (9, 2, 3), (9, 4, 5), (20, 5, 5)] {
        let mut cluster = Cluster::found(nodes, zones, 60, replicas);
        for _ in 0..12 {
            let (node, zone) = (NodeId(cluster.rng.u32(1..=nodes)), cluster.rng.usize(..3));
            if cluster.map.member(node).unwrap().profile.zone != format!("zone{zone}") {
                cluster.rezone(node, &format!("zone{zone}"));
            }
            cluster.follow_plan();
            cluster.advance_moves();
        }
        cluster.settle();
        cluster.check_whole();
        cluster.check_zones();
        assert_eq!(cluster.map.rezoned(), None);
    }
}

#[test]
fn a_range_with_a_replica_down_is_not_moved_for_the_sake_of_zones() {
    let mut cluster = Cluster::found(4, 4, 40, 3);
    cluster.down.insert(FIRST);
    cluster.rezone(FIRST, "zone2");
    assert_eq!(cluster.settle(), 0);
    cluster.down.clear();
    assert_eq!(cluster.settle(), 20);
    cluster.check_zones();
}

#[test]
fn renaming_a_zone_node_by_node_moves_nothing() {
    let mut cluster = Cluster::found(9, 3, 45, 3);
    for node in [1, 4, 7] {
        cluster.rezone(NodeId(node), "east");
        assert_eq!(cluster.settle(), 0);
    }
}
