//! What `tessera status` and `tessera node` say about the archive.

use std::fmt;
use std::time::Duration;

use serde::Serialize;
use tessera_console::ArchiveHealth;
use tessera_map::Map;

use crate::cluster::Reports;
use crate::output::{roughly, some_of};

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
        if health.has_doubted_gap {
            f.write_str("\nit has a gap, with writes that may be false; see `tessera backup doubted`")?;
        }
        failures(health).iter().try_for_each(|words| write!(f, "\n{words}"))
    }
}

pub(super) fn failures(health: &ArchiveHealth) -> Option<String> {
    let first = health.failures.values().next()?;
    Some(format!("{} cannot write to the archive: {first}", some_of(health.failures.keys())))
}
