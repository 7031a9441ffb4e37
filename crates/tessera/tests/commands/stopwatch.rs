//! The nodes' own time, which stands still while the machine has no core for them.
//!
//! Where cores are free it is the time of the clock, and so it is if the kernel keeps no such account.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use crate::harness::Dev;

pub struct Stopwatch<'a> {
    dev: &'a Dev,
    began: Instant,
    waits: HashMap<PathBuf, Duration>,
}

impl<'a> Stopwatch<'a> {
    pub fn start(dev: &'a Dev) -> Self {
        Self { dev, began: Instant::now(), waits: waits_for_a_core(dev) }
    }

    /// The longest that any one thread of a node has been ready to run, and has not run.
    pub fn withheld(&self) -> Duration {
        let since = |(thread, wait): (PathBuf, Duration)| {
            wait.saturating_sub(self.waits.get(&thread).copied().unwrap_or_default())
        };
        waits_for_a_core(self.dev).into_iter().map(since).max().unwrap_or_default()
    }

    pub async fn wait_for(&self, time: Duration) {
        while let Some(left) = (time + self.withheld()).checked_sub(self.began.elapsed()) {
            tokio::time::sleep(left).await;
        }
    }
}

/// By thread, since its start.
fn waits_for_a_core(dev: &Dev) -> HashMap<PathBuf, Duration> {
    let threads =
        dev.nodes().into_iter().flat_map(|node| fs::read_dir(format!("/proc/{}/task", node["pid"])));
    let wait = |thread: fs::DirEntry| {
        let nanos =
            fs::read_to_string(thread.path().join("schedstat")).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some((thread.path(), Duration::from_nanos(nanos)))
    };
    threads.flatten().flatten().filter_map(wait).collect()
}
