//! A journal and some writers on a model of a disk, in virtual time.

use super::*;

const MS: f64 = 0.001;
const FAST: f64 = 2000.0 * MIB;

/// Serves requests in order. Times are seconds.
struct Disk {
    bytes_per_second: f64,
    /// The bytes a second that flow into a bucket of tokens. When it is empty, all waits for a tenth of a second.
    limit: f64,
    tokens: f64,
    filled_at: f64,
    busy_until: f64,
    /// The share of requests that take 15 ms longer for no reason of ours.
    hiccups: f64,
    random: fastrand::Rng,
}

impl Disk {
    fn new(bytes_per_second: f64, limit: f64) -> Self {
        let random = fastrand::Rng::with_seed(1);
        Self { bytes_per_second, limit, tokens: limit, filled_at: 0.0, busy_until: 0.0, hiccups: 0.0, random }
    }

    /// Returns when the request ends.
    fn serve(&mut self, now: f64, bytes: f64) -> f64 {
        let start = now.max(self.busy_until);
        self.tokens = (self.tokens + (start - self.filled_at) * self.limit).min(self.limit / 10.0) - bytes;
        self.filled_at = start;
        let refill = if self.tokens < 0.0 { 100.0 * MS } else { 0.0 };
        let hiccup = if self.random.f64() < self.hiccups { 15.0 * MS } else { 0.0 };
        self.busy_until = start + refill + hiccup + 0.1 * MS + bytes / self.bytes_per_second;
        self.busy_until
    }
}

#[derive(Clone, Copy)]
enum Step {
    Sync,
    Synced { since: f64 },
    Book { writer: usize },
    Write { writer: usize, bytes: u64 },
    Written { writer: usize, since: f64 },
}

struct Node {
    origin: Instant,
    now: f64,
    schedule: Schedule,
    disk: Disk,
    /// What each sync loses while it waits for a core.
    sync_delay: f64,
}

struct Outcome {
    /// For each writer.
    mib_per_second: Vec<f64>,
    /// The share of the time that was spent in syncs of over 10 ms.
    stalled: f64,
}

impl Node {
    fn on(disk: Disk) -> Self {
        let origin = Instant::now();
        Self { origin, now: 0.0, schedule: Schedule::new(origin), disk, sync_delay: 0.0 }
    }

    /// Each writer always has more to write, and is urgent or not.
    fn run(&mut self, length: f64, urgent: &[bool]) -> Outcome {
        let (origin, end) = (self.origin, self.now + length);
        let at = |time: f64| origin + seconds(time);
        let writers = (0..urgent.len()).map(|writer| Step::Book { writer });
        let mut threads: Vec<_> = writers.chain([Step::Sync]).map(|step| (self.now, step)).collect();
        let mut outcome = Outcome { mib_per_second: vec![0.0; urgent.len()], stalled: 0.0 };
        while self.now < end {
            let thread = threads.iter_mut().min_by(|a, b| a.0.total_cmp(&b.0)).unwrap();
            let (now, Self { schedule, disk, .. }) = (thread.0, &mut *self);
            *thread = match thread.1 {
                Step::Sync => (disk.serve(now, 4096.0) + self.sync_delay, Step::Synced { since: now }),
                Step::Synced { since } => {
                    schedule.note_sync(at(since)..at(now));
                    outcome.stalled += if now - since > 10.0 * MS { (now - since) / length } else { 0.0 };
                    (now.max(since + MS.max(schedule.sync_spacing(at(now)).as_secs_f64())), Step::Sync)
                }
                Step::Book { writer } => {
                    let bytes = schedule.piece_bytes();
                    let turn = schedule.book(at(now), bytes, urgent[writer]);
                    (now.max((turn - origin).as_secs_f64()), Step::Write { writer, bytes })
                }
                Step::Write { writer, bytes } => {
                    outcome.mib_per_second[writer] += bytes as f64 / MIB / length;
                    (disk.serve(now, bytes as f64), Step::Written { writer, since: now })
                }
                Step::Written { writer, since } => {
                    schedule.note_piece(at(since)..at(now));
                    (now, Step::Book { writer })
                }
            };
            self.now = now;
        }
        outcome
    }
}

#[track_caller]
fn assert_within(value: f64, bounds: Range<f64>) {
    assert!(bounds.contains(&value), "{value} is not within {bounds:?}");
}

#[test]
fn a_copy_gets_most_of_a_limited_disk_and_seldom_empties_its_bucket() {
    let outcome = Node::on(Disk::new(FAST, 125.0 * MIB)).run(120.0, &[false]);
    assert_within(outcome.mib_per_second[0], 0.85 * 125.0..125.0);
    assert_within(outcome.stalled, 0.0..0.04);
}

#[test]
fn writers_share_a_slow_disk_equally_and_no_sync_waits_long() {
    let mut node = Node::on(Disk::new(40.0 * MIB, FAST));
    node.run(1.0, &[false; 4]);
    let outcome = node.run(60.0, &[false; 4]);
    outcome.mib_per_second.iter().for_each(|&rate| assert_within(rate, 7.5..10.0));
    assert_within(outcome.stalled, 0.0..0.005);
}

#[test]
fn a_fast_disk_is_found_within_two_seconds() {
    let mut node = Node::on(Disk::new(FAST, FAST));
    node.run(2.0, &[false]);
    assert_within(node.schedule.bytes_per_second(), 1000.0 * MIB..2.0 * FAST);
}

#[test]
fn the_rate_follows_a_limit_that_changes() {
    let mut node = Node::on(Disk::new(FAST, FAST));
    node.run(10.0, &[false]);
    node.disk.limit = 50.0 * MIB;
    node.run(3.0, &[false]);
    assert_within(node.run(30.0, &[false]).stalled, 0.0..0.04);
    node.disk.limit = FAST;
    node.run(10.0, &[false]);
    assert_within(node.schedule.bytes_per_second(), 1000.0 * MIB..2.0 * FAST);
}

#[test]
fn syncs_that_are_late_alone_do_not_lower_the_rate() {
    let mut node = Node { sync_delay: 50.0 * MS, ..Node::on(Disk::new(FAST, FAST)) };
    assert_within(node.run(10.0, &[false]).mib_per_second[0], 1000.0..2000.0);
}

#[test]
fn delays_that_the_disk_shows_at_rest_do_not_lower_the_rate() {
    let mut node = Node::on(Disk { hiccups: 0.002, ..Disk::new(FAST, FAST) });
    node.run(10.0, &[]);
    assert_within(node.run(10.0, &[false]).mib_per_second[0], 1000.0..2000.0);
}

#[test]
fn delays_that_begin_during_the_work_and_outlast_a_pause_do_not_starve_it() {
    let mut node = Node::on(Disk::new(FAST, FAST));
    node.run(10.0, &[false]);
    node.disk.hiccups = 0.002;
    assert_within(node.run(120.0, &[false]).mib_per_second[0], 500.0..2000.0);
}

#[test]
fn urgent_work_takes_the_disk_and_the_rest_still_moves() {
    let outcome = Node::on(Disk::new(FAST, 125.0 * MIB)).run(30.0, &[true, false]);
    assert_within(outcome.mib_per_second[0], 110.0..125.0);
    assert_within(outcome.mib_per_second[1], 0.2..5.0);
}

#[test]
fn syncs_are_spaced_only_while_the_rate_is_used_up() {
    let mut node = Node::on(Disk::new(FAST, 20.0 * MIB));
    let spacing = |node: &Node| node.schedule.sync_spacing(node.origin + seconds(node.now));
    node.run(10.0, &[false]);
    assert_eq!(spacing(&node), SYNC_SPACING_MAX);
    node.run(1.0, &[]);
    assert_eq!(spacing(&node), Duration::ZERO);
}
