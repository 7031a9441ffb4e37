//! What the process has spent.

use std::fmt::Debug;
use std::fs;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

pub fn spread<T: Copy + Debug + Default + Ord>(mut times: Vec<T>) -> String {
    times.sort();
    let quantile =
        |percent| times.get(times.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default();
    format!("p50 {:.1?}, p99 {:.1?}, max {:.1?}", quantile(50), quantile(99), quantile(100))
}

/// Adds the CPU time that this thread spends on the work.
pub fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = cpu_time(ClockId::ThreadCPUTime);
    let result = work();
    *total += cpu_time(ClockId::ThreadCPUTime) - began;
    result
}

pub fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

/// One of the kernel's counts of reads and writes, for `self` or `thread-self`.
pub fn io_count(whose: &str, name: &str) -> u64 {
    let counts = fs::read_to_string(format!("/proc/{whose}/io")).unwrap();
    counts.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")?.parse().ok()).unwrap()
}
