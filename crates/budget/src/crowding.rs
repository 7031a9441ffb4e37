//! A thread that has had to wait for a core has also kept others waiting, and makes up for that by a rest.
//!
//! On idle cores it never rests. Unlike a low priority, this ends at once when the work becomes urgent, and never holds a thread
//! back while it has a lock. `journal/decisions/yielding-cores.md` has the measurements.

use std::cell::{Cell, OnceCell};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// A thread rests so many times as long as it has waited.
const REST_RATIO: u32 = 6;
/// A shutdown waits this out.
const REST_MAX: Duration = Duration::from_millis(250);
const GAUGE_PERIOD: Duration = Duration::from_millis(50);
/// A share is the mean of about so many readings.
const SHARE_READINGS: f64 = 4.0;

/// What the kernel has counted of a thread. All is zero where it does not tell.
#[derive(Clone, Copy, Default)]
struct Counts {
    ran: Duration,
    /// It was ready to run, and not running.
    waited: Duration,
    runs: u64,
}

impl Counts {
    fn of(schedstat: Option<&File>) -> Self {
        let mut bytes = [0; 64];
        let length = schedstat.and_then(|file| file.read_at(&mut bytes, 0).ok()).unwrap_or_default();
        let mut words = str::from_utf8(&bytes[..length]).unwrap_or_default().split_whitespace();
        let [ran, waited, runs] = [(); 3].map(|()| words.next().and_then(|it| it.parse().ok()).unwrap_or(0));
        Self { ran: Duration::from_nanos(ran), waited: Duration::from_nanos(waited), runs }
    }
}

fn own_schedstat() -> Option<File> {
    File::open("/proc/thread-self/schedstat").ok()
}

/// For how long this thread has ever been ready to run, and not running. Zero where the kernel does not tell.
pub fn waited_for_a_core() -> Duration {
    Counts::of(own_schedstat().as_ref()).waited
}

/// Measures how crowded the cores are of the one thread that reads it.
#[derive(Default)]
pub struct CoreGauge {
    schedstat: OnceCell<Option<File>>,
    read_at: Option<Instant>,
    counts: Counts,
    waiting_share: f64,
}

impl CoreGauge {
    /// The thread's mean wait for a core since the last reading, if another is due.
    pub fn read(&mut self, now: Instant) -> Option<Duration> {
        if self.read_at.is_some_and(|at| now - at < GAUGE_PERIOD) {
            return None;
        }
        self.read_at = Some(now);
        let counts = Counts::of(self.schedstat.get_or_init(own_schedstat).as_ref());
        let last = std::mem::replace(&mut self.counts, counts);
        let (ran, waited) = (counts.ran.saturating_sub(last.ran), counts.waited.saturating_sub(last.waited));
        let share = waited.div_duration_f64((ran + waited).max(Duration::from_nanos(1)));
        self.waiting_share += (share - self.waiting_share) / SHARE_READINGS;
        Some(waited.div_f64(counts.runs.saturating_sub(last.runs).max(1) as f64))
    }

    /// For how much of the time in which it was ready the thread has lately had a core.
    pub fn running_share(&self) -> f64 {
        1.0 - self.waiting_share
    }
}

/// For this thread's waits since it last asked.
pub fn rest() -> Duration {
    thread_local!(static WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) });
    let waited = waited_for_a_core();
    REST_MAX.min(waited.saturating_sub(WAITED.replace(waited)) * REST_RATIO)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::thread;

    use super::*;

    #[test]
    fn one_of_more_busy_threads_than_cores_comes_to_rest() {
        let (has_rested, began) = (AtomicBool::new(false), Instant::now());
        let work = || {
            while !has_rested.load(Relaxed) && began.elapsed() < Duration::from_secs(60) {
                has_rested.fetch_or(rest() > Duration::from_millis(1), Relaxed);
            }
        };
        let cores = thread::available_parallelism().unwrap().get();
        thread::scope(|scope| (0..=cores).for_each(|_| _ = scope.spawn(work)));
        assert!(has_rested.into_inner());
    }
}
