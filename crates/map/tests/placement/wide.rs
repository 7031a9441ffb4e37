//! The autopilot's own limits, on a ledger whose ranges the tests survey and split as replicas would.

use std::num::{NonZeroU32, NonZeroU64};

use tessera_map::{
    AutoLimits, Autopilot, Boundary, Change, ClusterVersion, Gauge, Map, Range, Settings, SettingsChange,
    Usage,
};
use tessera_model::{ClusterId, Epoch, Key, NodeId, Span};

use crate::autopilot::data;
use crate::cluster::{Cluster, candidate, key, progress};

const GIGABYTE: u64 = 1_000_000_000;
/// The keys are divided into so many parts, which no split can cut.
const PARTS: usize = 72_000;
/// What fills a node's thread.
const CAPACITY: u32 = 110_000;

struct Ledger {
    cluster: Cluster,
    bytes: u64,
    load: f64,
    /// Of all the load, what lies before each part.
    loads_before: Vec<f64>,
    /// Each gauge is wrong by up to this part.
    noise: f64,
}

#[derive(Debug, Default, PartialEq)]
struct Work {
    splits: usize,
    merges: usize,
    copied: u64,
}

fn part(key: &Key) -> usize {
    let number = str::from_utf8(key).ok().and_then(|text| text.parse().ok());
    number.unwrap_or(if *key == Span::data().start { 0 } else { PARTS })
}

fn switched_on(mut cluster: Cluster) -> Cluster {
    let on = Some(true);
    cluster.make(Change::Configure(SettingsChange {
        repair: on,
        split: on,
        merge: on,
        balance: on,
        ..Default::default()
    }));
    cluster
}

impl Ledger {
    /// Its bytes are even, and its load follows Zipf's law over 40 million accounts, of which the hottest has 5%.
    fn new(nodes: u32, ranges: usize, bytes: u64, load: f64) -> Self {
        let founders =
            Vec::from_iter((1..=nodes).map(|n| candidate(&format!("n{n}"), n as usize % 3, n.into())));
        let cuts = Vec::from_iter((1..ranges).map(|cut| key(cut * PARTS / ranges)));
        let layout = tessera_map::placement::founding_layout(&founders, &cuts, 3);
        let map = Map::found(ClusterId(1), Settings::default(), founders, layout);
        let cluster = switched_on(Cluster { map, ..Cluster::found(3, 3, 1, 3) });
        let mut loads = vec![7.3 / PARTS as f64; PARTS];
        (0..PARTS)
            .for_each(|rank| loads[(PARTS / 3 + rank * 44_497) % PARTS] += (rank as f64 + 1.0).powf(-0.99));
        let (whole, mut loads_before) = (loads.iter().sum::<f64>(), vec![0.0]);
        loads.iter().for_each(|load| loads_before.push(loads_before.last().unwrap() + load / whole));
        let mut ledger = Self { cluster, bytes, load, loads_before, noise: 0.0 };
        // Replicas wait for the other gauges before they split a range that is large beside those.
        let mut findings = ledger.survey();
        findings.retain(|finding| !matches!(finding, Change::Divide(..)));
        ledger.cluster.offer(&findings);
        ledger
    }

    fn survey(&mut self) -> Vec<Change> {
        let Self { cluster: Cluster { map, rng, .. }, loads_before, .. } = self;
        let (limits, mut changes) = (map.limits(), vec![]);
        for range in data(map) {
            let (start, end, current) = (part(&range.span.start), part(&range.span.end), range.current[0].id);
            let mut blurred = |figure: f64| (figure * (1.0 + self.noise * (2.0 * rng.f64() - 1.0))) as u64;
            let usage = Usage {
                bytes: blurred((self.bytes / PARTS as u64 * (end - start) as u64) as f64),
                load: blurred(self.load * (loads_before[end] - loads_before[start])),
            };
            let gauge = Gauge { usage, dormant: limits.is_narrow(map, range, usage), ..Gauge::default() };
            let is_news = map.settings().autopilot.is_news(map.gauge(range.id), gauge, None);
            changes.extend(is_news.then_some(Change::Gauge(current, gauge)));
            let cut = if usage.bytes > limits.split.bytes {
                Some(start.midpoint(end))
            } else if limits.is_too_busy(usage.load, usage.load as f64 / f64::from(CAPACITY)) {
                let share = |cut: usize| {
                    (loads_before[cut] - loads_before[start]) / (loads_before[end] - loads_before[start])
                };
                (start..end).find(|&cut| share(cut) > 0.3).filter(|&cut| share(cut) < 0.875)
            } else {
                None
            };
            changes.extend(cut.map(|cut| Change::Divide(current, key(cut))));
        }
        let busy = map.members().filter(|node| map.usage(node.id).load > u64::from(CAPACITY / 5));
        changes.extend(busy.map(|node| Change::Capacity(node.id, NonZeroU32::new(CAPACITY).unwrap())));
        changes
    }

    /// Surveys and lets the autopilot come to rest, so many times.
    fn run(&mut self, rounds: usize) -> Work {
        let mut work = Work::default();
        for _ in 0..rounds {
            let (before, findings) = (self.ranges(), self.survey());
            self.cluster.offer(&findings);
            self.cluster
                .offer(&Vec::from_iter(self.cluster.map.ranges().filter_map(|range| progress(range))));
            let (split, epoch) = (self.ranges(), self.cluster.map.epoch());
            work.copied += self.cluster.fly_minding(Epoch(0)).values().sum::<u64>();
            (work.splits, work.merges) = (work.splits + split - before, work.merges + split - self.ranges());
            if (before, epoch) == (split, self.cluster.map.epoch())
                && self.survey().iter().all(|it| matches!(it, Change::Capacity(..)))
            {
                break;
            }
        }
        work
    }

    fn ranges(&self) -> usize {
        data(&self.cluster.map).count()
    }

    fn replicas_per_node(&self) -> usize {
        self.ranges() * 3 / self.cluster.staying().len()
    }

    /// It reaches a layout with these replicas on each node, and keeps it through noise, nights and days.
    #[track_caller]
    fn check_rest(&mut self, replicas: std::ops::RangeInclusive<usize>) -> Work {
        let (first, work, peak) = (self.ranges(), self.run(16), self.load);
        let stored = (3 * self.bytes) as f64;
        let (uneven, sets) = (self.cluster.unevenness(|usage| usage.bytes), self.cluster.map.replica_sets());
        let (nodes, copied) = (self.cluster.staying().len(), work.copied as f64 / stored);
        println!(
            "{nodes} nodes: {first} to {} ranges, {copied:.2} copied, {uneven:.2} uneven, {sets} sets",
            self.ranges()
        );
        assert!(replicas.contains(&self.replicas_per_node()), "{}", self.replicas_per_node());
        self.noise = 0.04;
        let days = [(); 3].map(|()| {
            let [night, day] = [0.05, 1.0].map(|part| {
                self.load = peak * part;
                self.run(2)
            });
            (
                night.splits + day.splits,
                night.merges + day.merges,
                (night.copied + day.copied) as f64 / stored,
            )
        });
        println!("  then {days:.3?}");
        let (splits, merges, copied) = days[2];
        assert!(splits + merges <= nodes / 50 && copied < 0.002, "{days:?}");
        assert!(days.iter().all(|day| day.0 == 0) || days.iter().all(|day| day.1 == 0), "it flaps: {days:?}");
        self.cluster.check_zones();
        self.cluster.check_whole();
        work
    }
}

#[test]
fn a_new_cluster_is_split_into_a_few_ranges_for_each_node_and_rests() {
    for (nodes, ranges) in [(6, 1), (6, 8), (30, 8)] {
        let mut ledger = Ledger::new(nodes, ranges, 20 * GIGABYTE * u64::from(nodes), 180_000.0);
        assert_eq!(ledger.check_rest(6..=12).merges, 0);
        assert!(nodes != 6 || ledger.ranges() == 16);
    }
}

#[test]
fn a_busy_cluster_of_600_ranges_is_merged_into_a_few_for_each_node_and_rests() {
    for nodes in [3, 6, 9, 30] {
        let mut ledger =
            Ledger::new(nodes, 600, 20 * GIGABYTE * u64::from(nodes), 30_000.0 * f64::from(nodes.min(6)));
        let work = ledger.check_rest(6..=12);
        assert!(work.splits == 0 && work.copied < 3 * 3 * ledger.bytes, "{work:?}");
        assert!(ledger.cluster.unevenness(|usage| usage.bytes) < 0.25);
    }
}

#[test]
fn twelve_terabytes_on_600_nodes_come_to_rest_from_either_side() {
    for ranges in [600, 6000] {
        Ledger::new(600, ranges, 12_000 * GIGABYTE, 180_000.0).check_rest(6..=12);
    }
}

#[test]
fn no_range_grows_beyond_20_gigabytes_or_a_tenth_of_a_disk() {
    for (disk, limit) in [(4000, 20), (100, 10)] {
        let mut ledger = Ledger::new(6, 8, (disk * 3 / 2).min(1000) * GIGABYTE, 0.0);
        (1..=6).for_each(|node| {
            ledger.cluster.make(Change::Disk(NodeId(node), NonZeroU64::new(disk * GIGABYTE).unwrap()))
        });
        ledger.run(8);
        let map = &ledger.cluster.map;
        let largest = data(map).map(|range| map.gauge(range.id).usage.bytes).max().unwrap();
        assert!((limit / 2..=limit).contains(&(largest / GIGABYTE)), "{largest}");
    }
}

#[test]
fn a_stray_small_disk_cuts_no_slivers() {
    let mut ledger = Ledger::new(6, 16, 100 * GIGABYTE, 0.0);
    ledger.run(1);
    let disks = [1, 1000, 1000, 1000, 1000, 1000].map(|size| NonZeroU64::new(size * GIGABYTE).unwrap());
    (1..).zip(disks).for_each(|(node, size)| ledger.cluster.make(Change::Disk(NodeId(node), size)));
    assert_eq!(ledger.run(4).splits, 0);
}

#[test]
fn a_little_data_is_split_only_for_a_load_that_fills_a_thread_and_stays_so_overnight() {
    let mut ledger = Ledger::new(6, 1, GIGABYTE / 5, 30_000.0);
    assert_eq!(ledger.run(4).splits, 0);
    ledger
        .cluster
        .make(Change::Configure(SettingsChange { ranges_per_node_min: Some(0), ..Default::default() }));
    ledger.load = 180_000.0;
    assert!((4..12).contains(&ledger.run(8).splits));
    ledger.load = 0.0;
    assert_eq!(ledger.run(4).merges, 0);
    let ranges = ledger.ranges();
    ledger.cluster.fly();
    assert!(ledger.ranges() < ranges, "a quiet week merges them");
}

fn split(cluster: &mut Cluster, at: usize) {
    cluster.make(Change::Split(key(at)));
    cluster.offer(&Vec::from_iter(progress(cluster.map.range_of(&key(at)))));
}

#[test]
fn an_operators_boundaries_outlast_the_merges_around_them() {
    let mut ledger = Ledger::new(6, 600, 100 * GIGABYTE, 0.0);
    // The last is a boundary already.
    let kept = [7, 8, 36_001, 120];
    kept.into_iter().for_each(|at| split(&mut ledger.cluster, at));
    assert!(!ledger.cluster.offer(&[Change::Split(key(120))]));
    ledger.run(12);
    let map = &ledger.cluster.map;
    let is_kept = |range: &&Range| range.boundary() == Boundary::Operator;
    assert_eq!(
        Vec::from_iter(data(map).filter(is_kept).map(|range| part(&range.span.start))),
        [7, 8, 120, 36_001]
    );
    assert!(ledger.ranges() <= 24 + kept.len(), "{}", ledger.ranges());
}

#[test]
fn an_operators_limits_stand_until_they_are_given_back() {
    let mut ledger = Ledger::new(6, 600, 300 * GIGABYTE, 0.0);
    let limit =
        |bytes| Change::Configure(SettingsChange { range_bytes_max: Some(bytes), ..Default::default() });
    ledger.cluster.make(limit(Autopilot::ON.range_max.bytes));
    assert_eq!(ledger.run(4), Work::default());
    ledger.cluster.make(limit(SettingsChange::AUTO));
    ledger.run(12);
    assert!(ledger.ranges() < 40, "{}", ledger.ranges());
}

#[test]
fn an_upgrade_takes_over_only_the_limits_that_were_left_alone() {
    for (load, is_auto) in [(None, true), (Some(5000), false)] {
        let mut cluster = Cluster::found(6, 3, 8, 3);
        cluster.map = cluster.map.beginning_at(ClusterVersion::V9);
        cluster.make(Change::Configure(SettingsChange { range_load_max: load, ..Default::default() }));
        split(&mut cluster, 100);
        assert_eq!(cluster.map.range_of(&key(100)).boundary(), Boundary::Free);
        assert_eq!(
            (cluster.map.auto_limits(), cluster.map.limits().split.bytes),
            (AutoLimits::default(), 1 << 30)
        );
        cluster.make(Change::Finalize { version: 10, last_node: NodeId(6) });
        assert_eq!(cluster.map.auto_limits(), AutoLimits { bytes: true, load: is_auto });
    }
}
