//! No change but a forced one ends the return of a disk that a range needs.

use fastrand::Rng;
use tessera_map::{Change, Map, Refusal, placement};
use tessera_model::NodeId;

use crate::cluster::{Cluster, candidate};

const LOST: NodeId = NodeId(3);
const DEAD: NodeId = NodeId(2);

fn join(map: &Map, name: &str, address: &str) -> Change {
    let mut candidate = candidate(name, 0, 100 + map.epoch().0);
    candidate.profile.peer_address = address.into();
    Change::Join { candidate, vacancy: map.vacancy(name) }
}

fn removal(map: &Map, name: &str) -> Change {
    Change::Revoke { name: name.into(), member: map.member_named(name).map(|it| it.id), removal_secret: None }
}

fn beside_a_dead_disk(map: &Map, change: &Change) -> Result<Map, Refusal> {
    let (delta, mut results) = map.draft_knowing([change], &|node, _| node != DEAD);
    results.remove(0).map(|()| map.advance(&delta.unwrap()).unwrap())
}

#[test]
fn a_disk_keeps_its_right_when_its_node_joins_at_a_new_address() {
    let mut cluster = Cluster::found(3, 3, 1, 3);
    cluster.make(Change::Condemn(LOST));
    cluster.make(join(&cluster.map, "n3", "elsewhere:1"));
    assert!(cluster.map.rejoin_right(LOST).unwrap().condemned.is_some());
    assert_eq!(cluster.map.rejoin_right(LOST).unwrap().replacement, None, "both can run at once");
    assert_eq!(cluster.map.draft([&join(&cluster.map, "n3", "n3:1")]).1, [Err(Refusal::Outdated)]);
}

#[test]
fn a_disk_that_runs_beside_its_successor_makes_a_majority_for_repairs() {
    let mut cluster = Cluster::found(3, 3, 1, 3);
    cluster.make(Change::Condemn(LOST));
    cluster.make(join(&cluster.map, "n3", "elsewhere:1"));
    cluster.make(Change::Disown(DEAD));
    cluster.wipe(DEAD);
    let leavers = |down: &[NodeId]| -> Vec<_> {
        let plan = placement::plan(&cluster.map, &|node| down.contains(&node));
        plan.iter()
            .filter_map(|change| if let Change::Move { from, .. } = change { *from } else { None })
            .collect()
    };
    assert_eq!(leavers(&[DEAD, LOST]), []);
    assert_eq!(leavers(&[DEAD]), [DEAD, DEAD], "the dead disk leaves both ranges first");
}

#[test]
fn a_node_is_not_removed_while_a_range_needs_its_earlier_disk() {
    for has_rejoined in [false, true] {
        let mut cluster = Cluster::found(3, 3, 1, 3);
        cluster.join(0);
        if has_rejoined {
            cluster.make(Change::Drain(LOST));
            cluster.wipe(LOST);
        } else {
            cluster.make(Change::Condemn(LOST));
        }
        let change = removal(&cluster.map, "n3");
        assert_eq!(cluster.map.guarantors(&change)[..], [NodeId(1), DEAD]);
        assert!(matches!(beside_a_dead_disk(&cluster.map, &change), Err(Refusal::Needed(..))));
        cluster.make(change);
    }
}

#[test]
fn no_series_of_unforced_changes_ends_the_return_of_a_needed_disk() {
    for seed in 0..300 {
        let (mut rng, mut map) = (Rng::with_seed(seed), Cluster::found(5, 3, 2, 3).map);
        for _ in 0..40 {
            let (node, name) = (NodeId(rng.u32(1..=map.last_node().0)), format!("n{}", rng.u8(1..=5)));
            let address = format!("{name}:{}", rng.u8(..2));
            let change = match rng.u8(..7) {
                0 => Change::Condemn(node),
                1 => Change::Drain(node),
                2 => Change::Remove(node),
                3 => Change::Return(node, map.rejoin_right(node).map_or(map.epoch(), |it| it.since)),
                4 => Change::Readdress { node, peer_address: address.into(), client_address: "".into() },
                5 => removal(&map, &name),
                _ => join(&map, &name, &address),
            };
            let Ok(next) = beside_a_dead_disk(&map, &change) else { continue };
            for range in next.ranges() {
                let sound = range.replicas().iter().filter(|&&node| node != DEAD && next.may_speak(node));
                assert!(sound.count() >= 2, "seed {seed}: {change:?} has lost {range:?}");
            }
            map = next;
        }
    }
}

#[test]
fn a_disk_is_still_expected_on_its_machine_when_its_node_moves_again() {
    let mut cluster = Cluster::found(3, 3, 1, 3);
    cluster.make(Change::Condemn(LOST));
    cluster.make(join(&cluster.map, "n3", "elsewhere:1"));
    let node = cluster.map.last_node();
    cluster.make(Change::Readdress { node, peer_address: "third:1".into(), client_address: "".into() });
    assert_eq!(cluster.map.draft([&join(&cluster.map, "n3", "n3:1")]).1, [Err(Refusal::Outdated)]);
}
