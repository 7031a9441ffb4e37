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
    /// After the last sync.
    spacing: Duration,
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
        Self {
            origin,
            now: 0.0,
            schedule: Schedule::new(origin),
            disk,
            sync_delay: 0.0,
            spacing: Duration::ZERO,
        }
    }

    /// Each writer always has more to write, and is urgent or not.
    fn run(&mut self, length: f64, urgent: &[bool]) -> Outcome {
        let (origin, end) = (self.origin, self.now + length);
        let at = |time: f64| origin + Duration::from_secs_f64(time);
        let writers = (0..urgent.len()).map(|writer| Step::Book { writer });
        let mut threads: Vec<_> = writers.chain([Step::Sync]).map(|step| (self.now, step)).collect();
        let mut outcome = Outcome { mib_per_second: vec![0.0; urgent.len()], stalled: 0.0 };
        while self.now < end {
            let thread = threads.iter_mut().min_by(|a, b| a.0.total_cmp(&b.0)).unwrap();
            let (now, schedule, disk) = (thread.0, &mut self.schedule, &mut self.disk);
            *thread = match thread.1 {
                Step::Sync => (disk.serve(now, 4096.0) + self.sync_delay, Step::Synced { since: now }),
                Step::Synced { since } => {
                    self.spacing = schedule.note_sync(at(since)..at(now)) - at(since);
                    outcome.stalled += if now - since > 10.0 * MS { (now - since) / length } else { 0.0 };
                    (now.max(since + MS.max(self.spacing.as_secs_f64())), Step::Sync)
                }
                Step::Book { writer } => {
                    let bytes = schedule.piece_bytes();
                    let turn = schedule.book(Access::Write, at(now), bytes, urgent[writer]);
                    (now.max((turn - origin).as_secs_f64()), Step::Write { writer, bytes })
                }
                Step::Write { writer, bytes } => {
                    outcome.mib_per_second[writer] += bytes as f64 / MIB / length;
                    (disk.serve(now, bytes as f64), Step::Written { writer, since: now })
                }
                Step::Written { writer, since } => {
                    schedule.note_piece(Access::Write, at(since)..at(now));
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
    for seed in 1..=8 {
        let mut node = Node::on(Disk { random: fastrand::Rng::with_seed(seed), ..Disk::new(FAST, FAST) });
        node.run(10.0, &[false]);
        node.disk.hiccups = 0.002;
        assert_within(node.run(120.0, &[false]).mib_per_second[0], 500.0..2000.0);
    }
}

#[test]
fn urgent_work_takes_the_disk_and_the_rest_still_moves() {
    let outcome = Node::on(Disk::new(FAST, 125.0 * MIB)).run(30.0, &[true, false]);
    assert_within(outcome.mib_per_second[0], 110.0..125.0);
    assert_within(outcome.mib_per_second[1], 0.2..5.0);
}

#[test]
fn syncs_are_spaced_beside_writes_and_not_for_long_after() {
    let mut node = Node::on(Disk::new(FAST, 20.0 * MIB));
    node.run(10.0, &[false]);
    assert_eq!(node.spacing, SYNC_SPACING_MAX);
    node.run(1.0, &[]);
    assert_eq!(node.spacing, Duration::ZERO);
}

#[test]
fn syncs_are_spaced_beside_writes_that_do_not_use_up_the_rate() {
    let now = Instant::now() + Duration::from_secs(1);
    let mut schedule = Schedule::new(now - Duration::from_secs(1));
    assert_eq!(schedule.book(Access::Write, now, 4096, false), now);
    schedule.note_piece(Access::Write, now..now);
    assert!(schedule.note_sync(now..now) > now);
}

#[test]
fn a_rate_that_reads_have_reached_is_not_spent_on_writes() {
    let mut now = Instant::now();
    let mut schedule = Schedule::new(now);
    let mut mib_per_second = |access, mib: u32| {
        let start = now;
        (0..mib).for_each(|_| now = schedule.book(access, now, 1 << 20, false));
        f64::from(mib) / (now - start).as_secs_f64()
    };
    assert_within(mib_per_second(Access::Read, 2000), 500.0..2000.0);
    assert_within(mib_per_second(Access::Write, 32), 125.0..200.0);
}

#[test]
fn one_huge_scan_holds_up_the_next_for_a_second_at_most() {
    let now = Instant::now();
    let mut schedule = Schedule::new(now);
    schedule.book(Access::Scan, now, 1 << 30, false);
    assert_within((schedule.book(Access::Scan, now, 4096, false) - now).as_secs_f64(), 0.9..1.001);
}

#[test]
fn bursts_that_fit_into_a_bucket_do_not_raise_the_rate() {
    let mut node = Node::on(Disk::new(FAST, 125.0 * MIB));
    for _ in 0..30 {
        node.run(0.06, &[false]);
        node.run(1.0, &[]);
    }
    assert_eq!(node.schedule.bytes_per_second(), RATE_FIRST);
}

/// A minute of a journal that always has more to sync. Each `slice` allows so many syncs, and holds the next up until its
/// end. Returns the syncs a second, and the share of the time in which they were held up.
fn sync_alone(slice: Duration, allowed: u32) -> (f64, f64) {
    let origin = Instant::now();
    let (mut schedule, mut now, mut slice_end) = (Schedule::new(origin), origin, origin + slice);
    let (mut syncs, mut in_slice, mut stalled) = (0, 0, Duration::ZERO);
    while now < origin + Duration::from_secs(60) {
        let start = now;
        if in_slice == allowed || now >= slice_end {
            now = now.max(slice_end);
            (slice_end, in_slice, stalled) = (now + slice, 0, stalled + (now - start));
        }
        (syncs, in_slice, now) = (syncs + 1, in_slice + 1, now + Duration::from_micros(200));
        now = now.max(schedule.note_sync(start..now));
    }
    (f64::from(syncs) / 60.0, stalled.as_secs_f64() / 60.0)
}

#[test]
fn a_journal_that_meets_the_limit_on_requests_by_itself_stays_just_below_it() {
    let (syncs, stalled) = sync_alone(Duration::from_millis(100), 150);
    assert_within(syncs, 1200.0..1500.0);
    assert_within(stalled, 0.0..0.03);
}

#[test]
fn rare_stalls_cost_the_journal_few_syncs() {
    let (syncs, stalled) = sync_alone(Duration::from_millis(2010), 10_000);
    assert!(syncs > 4900.0 && stalled > 0.003, "{syncs}, {stalled}");
}
