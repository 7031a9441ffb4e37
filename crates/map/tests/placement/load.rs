//! Placement by load, on machines whose speeds the tests choose.

use std::num::NonZeroU32;

use tessera_map::placement::steer;
use tessera_map::{Change, Gauge, Range, Reason, Usage};
use tessera_model::{Epoch, NodeId, RangeId};

use crate::autopilot::{MEGABYTE, piloted};
use crate::cluster::Cluster;

/// A thread's work grows only with this power of its load, since a busy one shares more among its transactions.
const ELASTICITY: f64 = 0.6;

struct Fleet {
    cluster: Cluster,
    /// The load that fills each node, from the first on.
    speeds: Vec<f64>,
}

impl Fleet {
    /// The fastest machine is `spread` times as fast as the slowest, and the mean one is full at 30,000.
    fn new(nodes: u32, ranges: usize, spread: f64) -> Self {
        let mut cluster = piloted(nodes, ranges);
        let speed = |_| 60_000.0 / (1.0 + spread) * (1.0 + (spread - 1.0) * cluster.rng.f64());
        Self { speeds: (0..nodes).map(speed).collect(), cluster }
    }

    fn offer(&mut self, load: impl Fn(&Range) -> u64) {
        let usage = |range: &Range| Usage { bytes: 500 * MEGABYTE, load: load(range) };
        self.cluster.gauge(|range, _| Gauge { usage: usage(range), ..Gauge::default() });
    }

    /// Over 600 ranges: the hottest has 5%, and the coolest 0.11%.
    fn offer_zipf(&mut self, rate: f64, stride: u64) {
        self.offer(|range| (rate * (0.05 / ((range.id.0 * stride) % 600 + 1) as f64 + 0.65 / 600.0)) as u64);
    }

    fn busy(&self, node: NodeId) -> f64 {
        (self.cluster.map.usage(node).load as f64 / self.speeds[node.0 as usize - 1]).powf(ELASTICITY)
    }

    /// The median node's and the busiest's.
    fn threads(&self) -> (f64, f64) {
        let mut all = Vec::from_iter(self.cluster.staying().into_iter().map(|node| self.busy(node)));
        all.sort_by(f64::total_cmp);
        (all[all.len() / 2], all[all.len() - 1])
    }

    fn measure(&mut self, noise: f64) {
        for node in self.cluster.staying() {
            let busy = self.busy(node).min(1.0) * (1.0 + noise * (2.0 * self.cluster.rng.f64() - 1.0));
            let capacity = NonZeroU32::new((self.cluster.map.usage(node).load as f64 / busy) as u32);
            self.cluster.offer(&Vec::from_iter(capacity.map(|capacity| Change::Capacity(node, capacity))));
        }
    }

    /// Measures and lets the autopilot come to rest, so many times. Returns how many moves that took.
    fn run(&mut self, rounds: usize, noise: f64) -> u64 {
        let round = |_| {
            self.measure(noise);
            self.cluster.fly_minding(Epoch(0)).values().sum::<u64>() / (500 * MEGABYTE)
        };
        (0..rounds).map(round).sum()
    }

    fn holds(&self, node: u32, range: RangeId) -> bool {
        self.cluster.map.range(range).unwrap().replicas().contains(&NodeId(node))
    }

    fn range_of(&self, node: u32, number: usize) -> RangeId {
        self.cluster.map.held_by(NodeId(node)).nth(number).unwrap().id
    }
}

#[test]
fn skew_and_unequal_machines_are_evened_out_and_then_left_alone() {
    // A stride of 1 puts all the hottest ranges on the same nodes.
    for (spread, stride) in [(1.0, 1), (1.0, 217), (3.0, 1), (3.0, 217)] {
        let mut fleet = Fleet::new(30, 600, spread);
        fleet.offer_zipf(150_000.0, stride);
        let (before, moves, (median, busiest)) = (fleet.threads(), fleet.run(8, 0.0), fleet.threads());
        let (sets, noisy) = (fleet.cluster.map.replica_sets(), [(); 3].map(|()| fleet.run(20, 0.07)));
        println!(
            "{spread} {stride}: {before:.2?} to {:.2?}, {moves} moves, {sets} sets, {noisy:?}",
            (median, busiest)
        );
        assert!(busiest < before.1 - 0.04 && busiest <= median * 1.2 && moves <= 300 && sets <= 6 * 30);
        assert!(noisy[2] <= 10, "{noisy:?}");
        assert!(fleet.cluster.staying().into_iter().all(|node| fleet.cluster.load(node) < 120));
        fleet.cluster.check_zones();
        fleet.cluster.check_whole();
    }
}

#[test]
fn hot_ranges_are_parted_although_no_node_has_room_for_one() {
    let mut fleet = Fleet::new(12, 240, 1.0);
    let hot = [fleet.range_of(1, 0), fleet.range_of(1, 1)];
    let cool = |range: &Range| if range.replicas().contains(&NodeId(1)) { 0 } else { 220 };
    fleet.offer(|range| if hot.contains(&range.id) { 13_000 } else { cool(range) });
    fleet.run(8, 0.0);
    assert!((1..=12).all(|node| !hot.iter().all(|&range| fleet.holds(node, range))));
    let (median, busiest) = fleet.threads();
    assert!(busiest <= median * 1.2, "{median} {busiest}");
}

#[test]
fn a_merchant_s_range_gets_its_machines_to_itself() {
    let mut fleet = Fleet::new(30, 600, 3.0);
    let merchant = fleet.range_of(1, 0);
    fleet.offer(|range| if range.id == merchant { 30_000 } else { 100 });
    fleet.run(8, 0.0);
    for &node in fleet.cluster.map.range(merchant).unwrap().replicas() {
        assert_eq!(fleet.cluster.load(node), 1);
    }
    assert_eq!(fleet.run(4, 0.0), 0);
}

#[test]
fn a_quiet_night_brings_nothing_back_but_a_quiet_week_does() {
    let mut fleet = Fleet::new(30, 600, 3.0);
    let moves = [150_000.0, 10_000.0, 0.0, 150_000.0, 10_000.0].map(|rate| {
        fleet.offer_zipf(rate, 217);
        fleet.run(8, 0.0)
    });
    assert!(moves[0] > 50 && moves[1] + moves[3] < moves[0] / 2 && moves[4] <= 5, "{moves:?}");
    fleet.cluster.fly();
    assert!(fleet.cluster.unevenness(|usage| usage.bytes) <= 0.1);
}

#[test]
fn a_machine_that_has_become_fast_again_gets_its_bytes_back() {
    let mut fleet = Fleet::new(12, 240, 1.0);
    fleet.offer(|_| 250);
    for (speed, ranges) in [(10_000.0, 15..=32), (30_000.0, 50..=63)] {
        fleet.speeds[0] = speed;
        fleet.run(8, 0.0);
        assert!(ranges.contains(&fleet.cluster.load(NodeId(1))), "{}", fleet.cluster.load(NodeId(1)));
    }
}

#[test]
fn nothing_moves_for_a_load_that_is_light_or_brief() {
    let mut fleet = Fleet::new(30, 600, 3.0);
    fleet.offer_zipf(15_000.0, 217);
    assert_eq!(fleet.run(4, 0.07), 0);
    fleet.offer_zipf(150_000.0, 217);
    fleet.measure(0.0);
    assert_eq!(steer(&fleet.cluster.map, 1, &|_| false, Epoch(0)), []);
    assert_ne!(steer(&fleet.cluster.map, 1, &|strain| strain.is_urgent(), Epoch(0)), []);
}

#[test]
fn a_hot_range_stays_where_an_operator_has_put_it_and_others_make_way() {
    let mut fleet = Fleet::new(12, 240, 1.0);
    fleet.speeds[3] = 9000.0;
    let hot = fleet.range_of(1, 0);
    fleet.cluster.make(Change::Move {
        range: hot,
        from: Some(NodeId(1)),
        to: Some(NodeId(4)),
        reason: Reason::Operator,
    });
    fleet.cluster.settle();
    fleet.offer(|range| if range.id == hot { 8000 } else { 150 });
    fleet.run(8, 0.0);
    assert!(fleet.holds(4, hot) && fleet.cluster.load(NodeId(4)) == 1);
    fleet.cluster.fly();
    assert!(!fleet.holds(4, hot));
}

#[test]
fn a_slow_machine_is_given_cold_ranges_and_not_those_of_a_drain() {
    let mut fleet = Fleet::new(15, 300, 1.0);
    fleet.speeds[0] = 8000.0;
    fleet.offer(|range| range.id.0 % 2 * 500);
    fleet.run(8, 0.0);
    assert!(fleet.cluster.unevenness(|usage| usage.bytes) <= 0.1 && fleet.busy(NodeId(1)) < 0.85);

    let mut fleet = Fleet::new(15, 300, 1.0);
    fleet.speeds[0] = 8000.0;
    fleet.offer(|_| 220);
    fleet.run(8, 0.0);
    fleet.cluster.make(Change::Drain(NodeId(4)));
    fleet.cluster.settle();
    assert!(fleet.busy(NodeId(1)) <= fleet.busy(NodeId(7)) * 1.15 && fleet.cluster.load(NodeId(4)) == 0);
}
