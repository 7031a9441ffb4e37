//! What `tessera status` and `tessera node` say about the archive.

use std::fmt;
use std::time::{Duration, Instant};

use serde::Serialize;
use tessera_console::ArchiveHealth;
use tessera_map::Map;

use crate::cluster::{Cluster, Reports};
use crate::output::{note, roughly, some_of};

#[derive(Serialize)]
pub struct ArchiveStatus {
    url: String,
    tick_ms: u128,
    /// Only if the nodes were asked.
    #[serde(flatten)]
    health: Option<ArchiveHealth>,
}

impl ArchiveStatus {
    pub fn of(map: &Map, reports: Option<&Reports>) -> Option<Self> {
        let to = &map.archive()?.destination;
        let health = reports.and_then(|reports| ArchiveHealth::of(map, reports.values()));
        Some(Self { url: to.url.clone(), tick_ms: to.tick.as_millis(), health })
    }
}

impl fmt::Display for ArchiveStatus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "ARCHIVE\n{}", self.url)?;
        let Some(health @ ArchiveHealth { slowest_range, ranges_without_base, .. }) = &self.health else {
            return Ok(());
        };
        match health.lag_ms.map(Duration::from_millis) {
            Some(lag) => write!(f, " is {} behind, in range {slowest_range}", roughly(lag))?,
            None => write!(f, " is held back by range {slowest_range}, of which no holder answers")?,
        }
        if !ranges_without_base.is_empty() {
            write!(
                f,
                "\nit can restore no recent time until ranges {} have a base",
                some_of(ranges_without_base)
            )?;
        }
        if !health.nodes_that_dropped_writes.is_empty() {
            write!(
                f,
                "\n{} dropped unshipped writes; `tessera backup verify` shows whether that left a gap",
                some_of(&health.nodes_that_dropped_writes)
            )?;
        }
        failures(health).iter().try_for_each(|words| write!(f, "\n{words}"))
    }
}

pub(super) fn failures(health: &ArchiveHealth) -> Option<String> {
    let first = health.failures.values().next()?;
    Some(format!("{} cannot write to the archive: {first}", some_of(health.failures.keys())))
}

/// A node keeps the writes that it has yet to ship when their ranges leave it. This gives it a few ticks to ship them.
pub async fn has_leftovers(cluster: &Cluster, name: &str) -> bool {
    let Some((member, archive)) = cluster.map.member_named(name).zip(cluster.map.archive()) else {
        return false;
    };
    let deadline = Instant::now() + archive.destination.tick * 3 + Duration::from_secs(5);
    loop {
        let reports = cluster.reports(|node| node == member.id).await;
        let has = reports.values().flat_map(|report| &report.archive).any(|archive| archive.has_leftovers);
        if !has || Instant::now() >= deadline {
            return has;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// A node of an older build tells only whether its last try has failed.
pub async fn warn_of_unshipped_writes(cluster: &Cluster, name: &str) {
    let Some(member) = cluster.map.member_named(name).filter(|_| cluster.map.archive().is_some()) else {
        return;
    };
    let leftovers = has_leftovers(cluster, name).await.then(|| format!("{name} has unshipped writes"));
    let reports = cluster.reports(|node| node == member.id).await;
    if reports.is_empty() {
        note(format_args!(
            "warning: {name} does not answer, and may have unshipped writes; keep its data folder until \
             `tessera backup verify` finds no gap"
        ));
    } else if let Some(words) =
        ArchiveHealth::of(&cluster.map, reports.values()).as_ref().and_then(failures).or(leftovers)
    {
        note(format_args!(
            "warning: {words}. It may have the last copy of writes that the archive lacks, which then has a gap once {name} is gone"
        ));
    }
}
