//! Where the cluster's writes are shipped, if anywhere.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_model::Epoch;

use crate::{Map, Refusal};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    /// It holds no secret, since each node has its own credentials.
    pub url: String,
    /// Every range is resolved, and shipped, up to each whole multiple of this.
    pub tick: Duration,
}

impl Destination {
    pub const TICKS: RangeInclusive<Duration> = Duration::from_millis(1)..=Duration::from_secs(60);
    /// Every epoch repeats it.
    pub const URL_BYTES_MAX: usize = 1024;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveSetting {
    pub destination: Destination,
    /// The epoch that set this URL. What was logged or shipped under another says nothing about this one.
    pub since: Epoch,
}

impl Map {
    #[inline]
    pub fn archive(&self) -> Option<&ArchiveSetting> {
        self.header.extension.v8.as_ref()?.archive.as_deref()
    }

    pub(crate) fn set_archive(&mut self, destination: Option<Destination>) -> Result<(), Refusal> {
        let is_bad = |to: &Destination| {
            !Destination::TICKS.contains(&to.tick)
                || !(1..=Destination::URL_BYTES_MAX).contains(&to.url.len())
        };
        if destination.as_ref().is_some_and(is_bad) {
            return Err(Refusal::BadSettings);
        }
        let archive = destination.map(|destination| {
            let same = self.archive().filter(|set| set.destination.url == destination.url);
            ArchiveSetting { since: same.map_or(self.epoch(), |set| set.since), destination }.into()
        });
        self.header.extension.v8.as_mut().ok_or(Refusal::Outdated)?.archive = archive;
        Ok(())
    }
}
