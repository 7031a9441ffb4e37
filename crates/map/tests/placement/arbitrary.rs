//! Every planning function, on maps with arbitrary loads, sizes, capacities and settings, whose ranges are moving.

use std::num::NonZeroU32;

use fastrand::Rng;
use tessera_map::placement::{outage, replace_lagging, steer, strains, stranded, system_size};
use tessera_map::{Change, Gauge, Health, Reason, SettingsChange, Usage};
use tessera_model::Epoch;

use crate::cluster::{Cluster, key, progress};
use crate::random::{disturb, random_cluster};

/// Each order of magnitude is as likely as any other.
fn any(rng: &mut Rng, bits: u32) -> u64 {
    rng.u64(..) >> rng.u32(64 - bits..64)
}

fn any_settings(rng: &mut Rng) -> SettingsChange {
    let mut figure = || Some(if rng.u8(..4) == 0 { u64::MAX } else { any(rng, 20).max(1) });
    SettingsChange {
        repair: Some(true),
        split: Some(true),
        merge: Some(true),
        balance: Some(true),
        range_bytes_max: figure().map(|bytes| bytes.max(1 << 20)),
        range_load_max: figure(),
        moves_per_node: figure().map(|moves| moves as usize),
        ranges_per_node_min: figure().map(|ranges| ranges as usize),
        ..Default::default()
    }
}

fn any_change(cluster: &mut Cluster) -> Change {
    let Cluster { map, rng, .. } = cluster;
    let node = rng.choice(Vec::from_iter(map.members())).unwrap().id;
    let range = rng.choice(Vec::from_iter(map.ranges())).unwrap();
    match rng.u8(..8) {
        0 => Change::Configure(any_settings(rng)),
        1 | 2 => Change::Capacity(node, NonZeroU32::new(any(rng, 32) as u32).unwrap_or(NonZeroU32::MIN)),
        3 => Change::Health(node, rng.choice([Health::Up, Health::Quiet, Health::Down]).unwrap()),
        4 => Change::Filling(node, rng.bool()),
        5 => Change::Split(key(rng.usize(..200))),
        _ => {
            let from = rng.choice(range.replicas()).copied();
            Change::Move { range: range.id, from, to: Some(node), reason: Reason::Operator }
        }
    }
}

#[test]
fn every_map_has_plans_and_they_are_allowed() {
    let mut steered = 0;
    for seed in 0..600 {
        println!("seed {seed}");
        let (mut cluster, zones) = random_cluster(seed);
        let rng = &mut cluster.rng.fork();
        while !cluster.offer(&[Change::Configure(any_settings(rng))]) {}
        for step in 0..40 {
            if step % 8 == 0 {
                let bits = [rng.u32(1..=46), rng.u32(1..=32)];
                cluster.gauge(|_, _| {
                    let [bytes, load] = bits.map(|bits| any(rng, bits));
                    Gauge { usage: Usage { bytes, load }, dormant: rng.u8(..4) == 0, ..Gauge::default() }
                });
            }
            if rng.u8(..10) == 0 {
                disturb(&mut cluster, zones);
            }
            let change = any_change(&mut cluster);
            cluster.offer(&[change]);

            let map = &cluster.map;
            let range = rng.choice(Vec::from_iter(map.ranges())).unwrap();
            _ = (outage(map), strains(map), stranded(map), system_size(map));
            let optional = steer(map, rng.u64(..), &|_| true, Epoch(rng.u64(..=map.epoch().0)));
            let lagging = replace_lagging(map, range.current[0].id, range.replicas()[0], &|_| false);
            steered += optional.len();
            let plans = [cluster.plan(), optional, Vec::from_iter(lagging)];
            for plan in &plans {
                let (_, results) = map.draft(plan);
                assert!(results.iter().all(Result::is_ok), "a fresh plan was refused: {plan:?}, {results:?}");
            }
            cluster.offer(rng.choice(&plans).unwrap());
            let steps = cluster.map.moving().filter(|_| rng.bool()).filter_map(|range| progress(range));
            cluster.offer(&Vec::from_iter(steps));
        }
    }
    assert!(steered > 1000, "{steered}");
}
