//! A thread that has had to wait for a core has also kept others waiting, and makes up for that by a rest.
//!
//! On idle cores it never rests. Unlike a low priority, this ends at once when the work becomes urgent, and never holds a thread
//! back while it has a lock. `journal/yielding-cores.md` has the measurements.

use std::cell::Cell;
use std::fs;
use std::time::{Duration, Instant};

/// A thread rests so many times as long as it has waited.
const REST_RATIO: u32 = 6;
/// A shutdown waits this out.
const REST_MAX: Duration = Duration::from_millis(250);
const GAUGE_PERIOD: Duration = Duration::from_millis(50);

/// For how long this thread has ever been ready to run, and not running. Zero where the kernel does not tell.
pub fn waited_for_a_core() -> Duration {
    waits_for_a_core().0
}

/// With how many times it has then got one.
fn waits_for_a_core() -> (Duration, u64) {
    let counts = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let count =
        |index| counts.split_whitespace().nth(index).and_then(|it| it.parse().ok()).unwrap_or_default();
    (Duration::from_nanos(count(1)), count(2))
}

/// Measures how crowded the cores of one thread are.
#[derive(Default)]
pub struct CoreGauge {
    read_at: Option<Instant>,
    waited: Duration,
    runs: u64,
}

impl CoreGauge {
    /// The thread's mean wait for a core since the last reading, if another is due.
    pub fn read(&mut self, now: Instant) -> Option<Duration> {
        if self.read_at.is_some_and(|at| now - at < GAUGE_PERIOD) {
            return None;
        }
        let (waited, runs) = waits_for_a_core();
        let last = std::mem::replace(self, Self { read_at: Some(now), waited, runs });
        Some(waited.saturating_sub(last.waited).div_f64(runs.saturating_sub(last.runs).max(1) as f64))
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
