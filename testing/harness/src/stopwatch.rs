//! The nodes' own time, which stands still while the machine has no core for them.
//!
//! Where cores are free it is the time of the clock, and so it is if the kernel keeps no such account.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::fleet::Fleet;
use crate::machine::Machine;

pub struct Stopwatch<'a> {
    fleet: &'a Fleet,
    began: Instant,
    waits: HashMap<PathBuf, Duration>,
}

impl<'a> Stopwatch<'a> {
    pub fn start(fleet: &'a Fleet) -> Self {
        Self { fleet, waits: waits_for_a_core(fleet), began: Instant::now() }
    }

    /// The longest that any one thread of a node has been ready to run, and has not run.
    pub fn withheld(&self) -> Duration {
        let since = |(thread, wait): (PathBuf, Duration)| {
            wait.saturating_sub(self.waits.get(&thread).copied().unwrap_or_default())
        };
        waits_for_a_core(self.fleet).into_iter().map(since).max().unwrap_or_default()
    }

    pub async fn wait_for(&self, time: Duration) {
        sleep(time.saturating_sub(self.began.elapsed())).await;
        while let Some(left) = (time + self.withheld()).checked_sub(self.began.elapsed()) {
            sleep(left).await;
        }
    }
}

/// By thread, since its start.
fn waits_for_a_core(fleet: &Fleet) -> HashMap<PathBuf, Duration> {
    let processes = fleet.machines.iter().filter_map(Machine::pid);
    let threads = processes.flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")));
    let wait = |thread: fs::DirEntry| {
        let nanos =
            fs::read_to_string(thread.path().join("schedstat")).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some((thread.path(), Duration::from_nanos(nanos)))
    };
    threads.flatten().flatten().filter_map(wait).collect()
}
