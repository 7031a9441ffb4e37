//! Which cores a process uses. It keeps off the one that serves the disk, and off those that are set apart.
//!
//! A disk with one queue, as most virtual ones have, completes every request on one core. The kernel
//! does that ahead of any thread, and may still count the core as idle. A node's protocol thread that
//! lands there runs at a fraction of its speed, and every transaction of the node waits for it.

use std::fs;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// With fewer cores than this, one is too much to give up.
const CORES_MIN: usize = 16;

/// Binds this thread and all that it starts from now on. Where it cannot, nothing changes.
pub fn avoid_disk_interrupts() -> Option<()> {
    sched_setaffinity(None, &set_of(&usable())).ok()
}

/// The cores that this thread may use, in order.
pub fn allowed() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

/// Those of them that a node will use.
pub fn usable() -> Vec<usize> {
    let mut cores = allowed();
    if cores.len() >= CORES_MIN {
        let busy = fs::read_to_string("/proc/softirqs").ok().and_then(|softirqs| disk_core(&softirqs));
        cores.retain(|&core| Some(core) != busy);
    }
    cores
}

/// Binds every thread of the process to some of the allowed cores.
pub fn confine_to(cores: &[usize]) {
    for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let thread = thread.file_name().to_str().and_then(|number| Pid::from_raw(number.parse().ok()?));
        _ = sched_setaffinity(thread, &set_of(cores));
    }
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

/// The core that has completed most of all requests, if one has.
fn disk_core(softirqs: &str) -> Option<usize> {
    let row = softirqs.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let counts: Vec<u64> = row.split_whitespace().map(|count| count.parse().ok()).collect::<Option<_>>()?;
    let total: u64 = counts.iter().sum();
    let column = counts.iter().position(|&count| count > total / 2)?;
    softirqs.split_whitespace().nth(column)?.strip_prefix("CPU")?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_core_with_most_of_the_completions_is_avoided() {
        let core = |row| disk_core(&format!("   CPU0 CPU1 CPU4\n  TIMER: 900 1 1\n  BLOCK: {row}\n"));
        assert_eq!(["3 0 70", "30 40 30", "0 0 0"].map(core), [Some(4), None, None]);
    }
}
