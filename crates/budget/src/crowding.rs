//! A thread that has had to wait for a core has also kept others waiting, and makes up for that by a rest.
//!
//! On idle cores it never rests. Unlike a low priority, this ends at once when the work becomes urgent, and never holds a thread
//! back while it has a lock. `journal/yielding-cores.md` has the measurements.

use std::cell::Cell;
use std::fs;
use std::time::Duration;

/// A thread rests so many times as long as it has waited.
const REST_RATIO: u32 = 6;
/// A shutdown waits this out.
const REST_MAX: Duration = Duration::from_millis(250);

/// For how long this thread has ever been ready to run, and not running. Zero where the kernel does not tell.
pub fn waited_for_a_core() -> Duration {
    let counts = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(counts.split(' ').nth(1).and_then(|nanos| nanos.parse().ok()).unwrap_or_default())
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
    use std::time::Instant;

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
