//! The autopilot's plans, on maps whose gauges and health the tests write themselves.

use std::collections::BTreeMap;

use tessera_map::placement::{Outage, outage, steer};
use tessera_map::{Autopilot, Change, Gauge, Health, Map, Range, Reason, SettingsChange, Usage};
use tessera_model::{Epoch, NodeId, RangeId};

use crate::cluster::Cluster;

pub const MEGABYTE: u64 = 1 << 20;
pub const NONE_RECENT: Epoch = Epoch(u64::MAX);

/// Its limits on ranges are an operator's: 1 GiB and 10,000 transactions a second.
pub fn piloted(nodes: u32, ranges: usize) -> Cluster {
    let mut cluster = Cluster::found(nodes, 3, ranges, 3);
    cluster.configure(Autopilot::ON);
    cluster
}

pub fn bytes(megabytes: u64) -> Gauge {
    Gauge { usage: Usage { bytes: megabytes * MEGABYTE, load: 0 }, ..Gauge::default() }
}

pub fn data(map: &Map) -> impl Iterator<Item = &Range> {
    map.ranges().map(|range| &**range).filter(|range| !range.is_system())
}

impl Cluster {
    pub fn configure(&mut self, autopilot: Autopilot) {
        self.make(Change::Configure(SettingsChange {
            repair: Some(autopilot.repair),
            split: Some(autopilot.split),
            merge: Some(autopilot.merge),
            balance: Some(autopilot.balance),
            repair_after: Some(autopilot.repair_after),
            merge_after: Some(autopilot.merge_after),
            range_bytes_max: Some(autopilot.range_max.bytes),
            range_load_max: Some(autopilot.range_max.load),
            ranges_per_node_min: Some(autopilot.ranges_per_node_min),
            ..Default::default()
        }));
    }

    pub fn gauge(&mut self, mut read: impl FnMut(&Range, Gauge) -> Gauge) {
        let change =
            |range: &Range| Change::Gauge(range.current[0].id, read(range, self.map.gauge(range.id)));
        self.offer(&Vec::from_iter(data(&self.map).map(change)));
    }

    fn gauge_at_random(&mut self) {
        let mut rng = self.rng.fork();
        self.gauge(|_, _| bytes(rng.u64(300..1000)));
    }

    fn lose(&mut self, nodes: impl IntoIterator<Item = u32>) {
        for node in nodes {
            [Health::Quiet, Health::Down]
                .into_iter()
                .for_each(|health| self.make(Change::Health(NodeId(node), health)));
        }
    }

    /// Runs until the autopilot rests, and gives the bytes that it copied, by reason.
    pub fn fly(&mut self) -> BTreeMap<String, u64> {
        self.fly_minding(NONE_RECENT)
    }

    pub fn fly_minding(&mut self, recent_after: Epoch) -> BTreeMap<String, u64> {
        let (mut copied, mut rested) = (BTreeMap::new(), 0);
        for _ in 0..20_000 {
            let changes = Some(self.plan()).filter(|plan| !plan.is_empty());
            let changes =
                changes.unwrap_or_else(|| steer(&self.map, self.rng.u64(..), &|_| true, recent_after));
            for change in &changes {
                if let Change::Move { range, reason, .. } = change {
                    *copied.entry(reason.to_string()).or_default() += self.map.gauge(*range).usage.bytes;
                }
            }
            assert!(self.offer(&changes), "a fresh plan was refused: {changes:?}");
            let busy = !changes.is_empty() || self.map.ranges().any(|range| range.step().is_some());
            rested = if busy { 0 } else { rested + 1 };
            if rested == 8 {
                return copied;
            }
            self.advance_moves();
            let merging = self.map.ranges().filter(|range| range.movement.is_none());
            self.offer(&Vec::from_iter(merging.filter_map(|range| crate::cluster::progress(range))));
        }
        panic!("the autopilot does not rest");
    }

    /// How far the node that is furthest from the mean is, as a part of the mean.
    pub fn unevenness(&self, measure: fn(Usage) -> u64) -> f64 {
        let figures: Vec<_> =
            self.staying().iter().map(|&node| measure(self.map.usage(node)) as f64).collect();
        let mean = figures.iter().sum::<f64>() / figures.len() as f64;
        figures.iter().map(|figure| (figure / mean - 1.0).abs()).fold(0.0, f64::max)
    }
}

#[test]
fn doubling_the_nodes_evens_out_bytes_with_little_copying() {
    for ranges in [600, 3000] {
        let mut cluster = piloted(30, ranges);
        cluster.gauge_at_random();
        cluster.fly();
        let held: u64 = cluster.staying().iter().map(|&node| cluster.map.usage(node).bytes).sum();
        (0..30).for_each(|node| _ = cluster.join(node % 3));
        let copied = cluster.fly();
        let ratio = copied.values().sum::<u64>() as f64 / (held / 2) as f64;
        let (unevenness, sets) = (cluster.unevenness(|usage| usage.bytes), cluster.map.replica_sets());
        println!("{ranges} ranges: {ratio:.3} of the least, {unevenness:.3} uneven, {sets} sets, {copied:?}");
        assert!(ratio <= 1.2 && unevenness <= 0.1 && sets <= 6 * 60);
        cluster.check_zones();
        cluster.check_whole();
    }
}

#[test]
fn noise_in_the_gauges_moves_next_to_nothing() {
    let mut cluster = piloted(30, 600);
    cluster.gauge_at_random();
    cluster.fly();
    let (truth, mut rng) = (cluster.map.clone(), cluster.rng.fork());
    let mut rounds_with_moves = vec![];
    for round in 0..60 {
        cluster
            .gauge(|range, _| bytes(truth.gauge(range.id).usage.bytes / MEGABYTE * rng.u64(94..=106) / 100));
        rounds_with_moves.extend((!cluster.fly().is_empty()).then_some(round));
    }
    assert!(rounds_with_moves.iter().filter(|&&round| round >= 30).count() <= 1, "{rounds_with_moves:?}");
}

#[test]
fn hot_ranges_are_spread_and_bytes_stay_even() {
    let mut cluster = piloted(12, 240);
    let hot: Vec<RangeId> = cluster.map.held_by(NodeId(1)).map(|range| range.id).collect();
    cluster.gauge(|range, _| {
        let load = if hot.contains(&range.id) { 1000 } else { 10 };
        Gauge { usage: Usage { bytes: 500 * MEGABYTE, load }, ..Gauge::default() }
    });
    assert!(cluster.fly().contains_key("load"));
    assert!(cluster.unevenness(|usage| usage.load) <= 0.25);
    assert!(cluster.unevenness(|usage| usage.bytes) <= 0.1);
}

/// A cluster in which each range of node 1 has these megabytes and this load, and the others 500 and 500.
pub fn with_one_node_at(megabytes: u64, load: u64) -> Cluster {
    let mut cluster = piloted(12, 240);
    cluster.gauge(|range, _| {
        let (megabytes, load) =
            if range.replicas().contains(&NodeId(1)) { (megabytes, load) } else { (500, 500) };
        Gauge { usage: Usage { bytes: megabytes * MEGABYTE, load }, ..Gauge::default() }
    });
    cluster
}

#[test]
fn a_strain_is_evened_out_only_once_it_has_lasted_unless_it_is_gross() {
    for cluster in [with_one_node_at(700, 500), with_one_node_at(500, 5000)] {
        assert_eq!(steer(&cluster.map, 1, &|_| false, NONE_RECENT), []);
        assert_ne!(steer(&cluster.map, 1, &|_| true, NONE_RECENT), []);
    }
    assert_ne!(steer(&with_one_node_at(5000, 500).map, 1, &|_| false, NONE_RECENT), []);
}

#[test]
fn a_range_whose_gauge_is_a_guess_stays_where_it_is() {
    let mut cluster = with_one_node_at(500, 5000);
    cluster.gauge(|_, gauge| Gauge { guessed: true, ..gauge });
    assert_eq!(steer(&cluster.map, 1, &|_| true, NONE_RECENT), []);
}

#[test]
fn old_rows_are_not_copied_for_the_little_load_that_they_have() {
    let mut cluster = piloted(12, 240);
    let hot = cluster.map.held_by(NodeId(1)).next().unwrap().id;
    cluster.gauge(|range, _| {
        let load = if range.id == hot { 9000 } else { 5 };
        Gauge { usage: Usage { bytes: 500 * MEGABYTE, load }, ..Gauge::default() }
    });
    assert_eq!(cluster.fly().get("load"), None);
}

#[test]
fn a_dead_node_is_replaced_and_takes_a_share_when_it_returns() {
    let mut cluster = piloted(12, 120);
    cluster.make(Change::Health(NodeId(2), Health::Quiet));
    assert!(cluster.fly().is_empty());
    cluster.make(Change::Health(NodeId(2), Health::Down));
    cluster.fly();
    assert_eq!(cluster.map.held_by(NodeId(2)).count(), 0);
    cluster.check_zones();
    cluster.make(Change::Health(NodeId(2), Health::Up));
    cluster.fly();
    assert!(cluster.spread() <= 1);
    cluster.check_whole();
}

#[test]
fn ranges_with_the_fewest_live_replicas_are_repaired_first() {
    let mut cluster = Cluster::found(30, 1, 300, 5);
    cluster.configure(Autopilot::ON);
    let (first, second) = (NodeId(1), NodeId(15));
    let risky = data(&cluster.map).filter(|range| range.replicas().contains(&first)).last().unwrap().clone();
    let from = risky.replicas().last().copied();
    cluster.make(Change::Move { range: risky.id, from, to: Some(second), reason: Reason::Operator });
    cluster.settle();
    cluster.lose([first.0, second.0]);
    let moved = cluster.plan().into_iter().filter_map(|change| match change {
        Change::Move { range, .. } => Some(range).filter(|&range| range != cluster.map.system_range().id),
        _ => None,
    });
    assert_eq!(moved.take(1).collect::<Vec<_>>(), [risky.id]);
}

#[test]
fn it_holds_back_when_a_zone_or_a_large_share_goes_quiet() {
    let mut cluster = piloted(30, 300);
    cluster.gauge_at_random();
    let mut widespread = Cluster { map: cluster.map.clone(), ..piloted(3, 1) };
    cluster.lose((3..=18).step_by(3));
    assert_eq!(outage(&cluster.map), Some(Outage::Site { site: "zone zone0".into(), quiet: 6, nodes: 10 }));
    assert!(cluster.fly().is_empty());
    widespread.lose(10..17);
    assert_eq!(outage(&widespread.map), Some(Outage::Widespread { quiet: 7, nodes: 30 }));
    assert!(widespread.fly().is_empty());
}

#[test]
fn a_zone_that_returns_gets_its_replicas_back() {
    let mut cluster = piloted(5, 20);
    cluster.lose([3]);
    assert!(cluster.fly().contains_key("node-down"));
    cluster.make(Change::Health(NodeId(3), Health::Up));
    cluster.fly();
    cluster.check_zones();
}

#[test]
fn each_part_can_be_paused() {
    let mut cluster = piloted(12, 120);
    cluster.configure(Autopilot { repair: false, balance: false, ..Autopilot::ON });
    cluster.gauge(|range, _| bytes(if range.replicas().contains(&NodeId(1)) { 900 } else { 300 }));
    cluster.lose([2]);
    assert!(cluster.fly().is_empty());
    cluster.configure(Autopilot { balance: false, ..Autopilot::ON });
    assert!(cluster.fly().keys().eq(["node-down"]));
    cluster.configure(Autopilot::ON);
    assert!(cluster.fly().contains_key("bytes"));
}

#[test]
fn a_node_that_is_filling_up_gets_no_more() {
    let mut cluster = piloted(12, 120);
    cluster.gauge(|range, _| bytes(if range.replicas().contains(&NodeId(1)) { 1 } else { 900 }));
    let before: Vec<_> = cluster.map.held_by(NodeId(1)).map(|range| range.id).collect();
    cluster.make(Change::Filling(NodeId(1), true));
    cluster.lose([4]);
    cluster.fly();
    assert!(cluster.map.held_by(NodeId(1)).all(|range| before.contains(&range.id)));
}

#[test]
fn dormant_ranges_are_merged_down_to_a_few_for_each_node() {
    let mut cluster = piloted(9, 200);
    for _ in 0..8 {
        cluster.gauge(|_, gauge| Gauge { dormant: true, ..gauge });
        cluster.fly();
    }
    assert!((30..=36).contains(&data(&cluster.map).count()));
    let mut merged_away = (1..=200).map(RangeId).filter(|&id| cluster.map.range(id).is_none());
    assert!(merged_away.all(|id| cluster.map.gauge(id) == Gauge::default()));
    cluster.check_zones();
    cluster.check_whole();
}

#[test]
fn scattered_ranges_are_gathered_into_few_replica_sets() {
    let mut cluster = piloted(30, 900);
    cluster.gauge_at_random();
    for _ in 0..3 {
        let mut rng = cluster.rng.fork();
        let scatter = |range: &Range| {
            let from = rng.choice(range.replicas()).copied();
            let to = from.map(|from| NodeId((from.0 + 3 * rng.u32(1..10) - 1) % 30 + 1));
            Change::Move { range: range.id, from, to, reason: Reason::Operator }
        };
        cluster.offer(&Vec::from_iter(data(&cluster.map).map(scatter)));
        cluster.settle();
    }
    assert!(cluster.map.replica_sets() > 400);
    cluster.fly();
    assert!(cluster.map.replica_sets() <= 6 * 30, "{}", cluster.map.replica_sets());
    assert!(cluster.unevenness(|usage| usage.bytes) <= 0.1);
}
