//! Random clusters, to which things happen while earlier moves are still under way.

use fastrand::Rng;
use tessera_map::placement::{drain_obstacles, drain_plan};
use tessera_map::{Change, SettingsChange};

use crate::cluster::Cluster;

pub fn random_cluster(seed: u64) -> (Cluster, usize) {
    let mut rng = Rng::with_seed(seed);
    let (nodes, zones) = (rng.u32(3..24), rng.usize(1..6));
    let replicas = if nodes >= 5 && rng.u8(..4) == 0 { 5 } else { 3 };
    let cluster = Cluster::found(nodes, zones, rng.usize(1..120), replicas);
    (Cluster { rng, ..cluster }, zones)
}

pub fn disturb(cluster: &mut Cluster, zones: usize) {
    let present = cluster.map.members().map(|member| member.id).filter(|&id| cluster.map.is_present(id));
    let node = cluster.rng.choice(Vec::from_iter(present)).unwrap();
    let zone = cluster.rng.usize(..=zones);
    // A second lost disk could take a majority with it.
    let none_lost = cluster.map.members().all(|member| cluster.map.is_present(member.id));
    match cluster.rng.u8(..9) {
        0 | 1 => _ = cluster.join(zone),
        2 | 3 => _ = cluster.offer(&[Change::Drain(node)]),
        4 => cluster.make(Change::Activate(node)),
        5 if none_lost => _ = cluster.wipe(node),
        6 => cluster.down = [node].into(),
        7 => {
            let replicas = if cluster.rng.bool() { 3 } else { 5 };
            cluster.offer(&[Change::Configure(SettingsChange {
                replicas: Some(replicas),
                ..Default::default()
            })]);
        }
        _ => {
            drain_obstacles(&cluster.map, node, &|_| false);
            if let Ok(steps) = drain_plan(&cluster.map, node) {
                assert_eq!(steps.len(), cluster.map.held_by(node).count());
            }
        }
    }
}

#[test]
fn plans_end_in_a_whole_cluster_even_when_old_ones_arrive_late() {
    for seed in 0..1_000 {
        println!("seed {seed}");
        let (mut cluster, zones) = random_cluster(seed);
        let mut plans = vec![];
        for _ in 0..40 {
            if cluster.rng.u8(..3) == 0 {
                disturb(&mut cluster, zones);
            }
            plans.push(cluster.plan());
            cluster.follow_plan();
            cluster.advance_moves();
        }
        cluster.down.clear();
        let staying = cluster.staying();
        for _ in 0..10 {
            let late = cluster.rng.choice(&plans).unwrap();
            cluster.offer(late);
            cluster.advance_moves();
        }
        cluster.settle();
        cluster.check_whole();
        assert_eq!(cluster.staying(), staying);
    }
}

#[test]
fn joins_drains_and_lost_disks_keep_zones_apart() {
    for seed in 0..500 {
        println!("seed {seed}");
        let (mut cluster, zones) = random_cluster(seed);
        for _ in 0..6 {
            let node = cluster.rng.choice(cluster.staying()).unwrap();
            match cluster.rng.u8(..3) {
                0 => (0..cluster.rng.u8(1..4)).for_each(|_| {
                    let zone = cluster.rng.usize(..=zones);
                    cluster.join(zone);
                }),
                1 => _ = cluster.offer(&[Change::Drain(node)]),
                _ => _ = cluster.wipe(node),
            }
            cluster.settle();
            cluster.check_whole();
            cluster.check_zones();
        }
    }
}
