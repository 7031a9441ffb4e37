//! The nodes' own time, which stands still while other processes keep them from a core.
//!
//! Where nothing else runs it is the time of the clock, however many threads the nodes keep busy themselves. So it is
//! if the kernel keeps no such account. The tests of the commands use this file too.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// The unit of `/proc/stat`.
const TICK: Duration = Duration::from_millis(10);

pub struct Stopwatch {
    processes: Vec<u32>,
    /// The nodes inherit them from this process.
    cores: Vec<usize>,
    began: Instant,
    idle: Duration,
    threads: HashMap<PathBuf, Times>,
}

/// Since a thread's start.
#[derive(Clone, Copy, Default)]
struct Times {
    ran: Duration,
    waited: Duration,
}

impl Stopwatch {
    pub fn start(processes: impl IntoIterator<Item = u32>) -> Self {
        let (processes, cores) = (Vec::from_iter(processes), allowed_cores().unwrap_or_default());
        Self {
            threads: threads_of(&processes),
            idle: idle_time(&cores),
            began: Instant::now(),
            processes,
            cores,
        }
    }

    /// The longest that any one thread of a node has waited for a core, but no longer than others have run on any.
    pub fn withheld(&self) -> Duration {
        let (mut ran, mut longest_wait) = (Duration::ZERO, Duration::ZERO);
        for (thread, now) in threads_of(&self.processes) {
            let then = self.threads.get(&thread).copied().unwrap_or_default();
            ran += now.ran.saturating_sub(then.ran);
            longest_wait = longest_wait.max(now.waited.saturating_sub(then.waited));
        }
        let idle = idle_time(&self.cores).saturating_sub(self.idle);
        let others_ran = (self.began.elapsed() * self.cores.len() as u32).saturating_sub(idle + ran);
        longest_wait.min(others_ran)
    }

    pub async fn wait_for(&self, time: Duration) {
        sleep(time.saturating_sub(self.began.elapsed())).await;
        while let Some(left) = (time + self.withheld()).checked_sub(self.began.elapsed()) {
            sleep(left).await;
        }
    }
}

fn threads_of(processes: &[u32]) -> HashMap<PathBuf, Times> {
    let threads = processes.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")));
    let times = |thread: fs::DirEntry| {
        let line = fs::read_to_string(thread.path().join("schedstat")).ok()?;
        let mut figures = line.split(' ').flat_map(str::parse).map(Duration::from_nanos);
        Some((thread.path(), Times { ran: figures.next()?, waited: figures.next()? }))
    };
    threads.flatten().flatten().filter_map(times).collect()
}

fn allowed_cores() -> Option<Vec<usize>> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
    let mut cores = vec![];
    for run in list.trim().split(',') {
        let (first, last) = run.split_once('-').unwrap_or((run, run));
        cores.extend(first.parse::<usize>().ok()?..=last.parse().ok()?);
    }
    Some(cores)
}

/// Of these cores together, since the machine's start. It includes the time in which they waited for a disk.
fn idle_time(cores: &[usize]) -> Duration {
    let of_core = |line: &str| {
        let mut figures = line.strip_prefix("cpu")?.split(' ');
        figures.next()?.parse().ok().filter(|core| cores.contains(core))?;
        Some(TICK * figures.skip(3).take(2).flat_map(str::parse::<u32>).sum())
    };
    fs::read_to_string("/proc/stat").unwrap_or_default().lines().filter_map(of_core).sum()
}
