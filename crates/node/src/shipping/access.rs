//! Which archives a node may write to, and the check that all nodes find the same one at a URL.

use std::path::PathBuf;
use std::time::Duration;

use tessera_archive::{Archive, Location, NoteKind, Options, PERIOD_TICKS, Probe};
use tessera_map::{Destination, Map};
use tessera_model::Timestamp;
use tessera_protocol::disk::is_outcome_row;

use super::settings::SettingsNote;
use crate::LoadOrder;

/// The keys come from the node's environment.
#[derive(Clone, Debug, Default)]
pub struct ArchiveAccess {
    /// An archive must lie within one of these, so that no administrator alone can have rows sent, or files written, elsewhere.
    /// If there are none, a node of `tessera dev` accepts any archive.
    pub accepted: Vec<Location>,
    /// As in [`Options`].
    pub uses_machine_role: bool,
    /// It is a node of `tessera dev`, by its own knowledge and never on a caller's word. It then has an authority of its own,
    /// so the names that an archive's cluster has revoked mean nothing here.
    pub is_development: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum ShippingError {
    #[error(
        "its change log and another replica's differ about the writes from {0} on, so it ships those only if a third bears it out; \
         run `tessera check`"
    )]
    LogsDiffer(tessera_model::Timestamp),
    #[error(transparent)]
    Archive(#[from] tessera_archive::Error),
    #[error("the node does not accept {0}; add that URL, or one above it, to its --archives")]
    NotAccepted(String),
    #[error(
        "{0} lacks what another node has just written there; give all nodes the same bucket, or one shared folder"
    )]
    NotShared(String),
    #[error(
        "the archive's notes/settings tell of a removed node that this node's map does not; \
         if that lasts, it is cut off from the cluster, or was given a false map"
    )]
    MissedRemoval,
    #[error("the change log cannot be read: {0}")]
    Log(std::io::Error),
    #[error("the node has no change log, or cannot write it")]
    NoLog,
    #[error("a restore of what was shipped would fail: {0}")]
    Unrestorable(tessera_archive::Error),
}

impl ArchiveAccess {
    /// `None` unless the URL is valid, and so free of secrets.
    pub fn spell(url: &str) -> Option<String> {
        url.parse::<Location>().ok().map(|location| location.to_string())
    }

    /// Returns the URL in the spelling that the map keeps.
    pub fn accept(&self, url: &str) -> Result<String, ShippingError> {
        let location: Location = url.parse()?;
        let is_accepted = self.accepted.iter().any(|outer| location.is_within(outer))
            || self.accepted.is_empty() && self.is_development;
        if is_accepted {
            Ok(location.to_string())
        } else {
            Err(ShippingError::NotAccepted(location.to_string()))
        }
    }

    /// It begins no archive, which on a machine that lacks the mount would be one of its own.
    pub(super) fn open(&self, map: &Map, to: &Destination) -> Result<Archive, ShippingError> {
        Ok(Archive::open(&self.accept(&to.url)?, self.options(to))?.of_cluster(map.cluster())?)
    }

    /// For a restore, which sorts in the `scratch` folder.
    pub(crate) fn open_source(&self, order: &LoadOrder, scratch: PathBuf) -> Result<Archive, ShippingError> {
        let options =
            Options { uses_machine_role: self.uses_machine_role, scratch, ..Options::new(is_outcome_row) };
        Ok(Archive::open(&self.accept(&order.url)?, options)?.of_cluster(order.cut.source)?)
    }

    /// An archive that it begins has the given period, or else one that suits the tick.
    pub(super) fn probe(
        &self,
        map: &Map,
        to: &Destination,
        probe: Probe,
        period: Option<Duration>,
    ) -> Result<(), ShippingError> {
        let (url, usual) = (self.accept(&to.url)?, self.options(to));
        let options = Options { period: period.unwrap_or(usual.period), ..usual };
        probe.run(&url, map.cluster(), options)?.then_some(()).ok_or(ShippingError::NotShared(url))
    }

    /// Opens the archive afresh, as a restore does, brings its settings up to date, and fails unless it has this cut.
    /// If it `closes`, it notes that there.
    pub fn confirm(
        &self,
        map: &Map,
        to: &Destination,
        at: Timestamp,
        closes: bool,
    ) -> Result<(), ShippingError> {
        let archive = self.open(map, to)?;
        SettingsNote::default().check(&archive, map)?;
        archive.confirm(&[tessera_model::Span::data()], at).map_err(ShippingError::Unrestorable)?;
        if closes {
            archive.put_note(NoteKind::Closed, at.0, &[])?;
        }
        Ok(())
    }

    fn options(&self, to: &Destination) -> Options {
        Options {
            uses_machine_role: self.uses_machine_role,
            object_memory_bytes: usize::MAX,
            period: to.tick.saturating_mul(PERIOD_TICKS),
            // All of a node's work is tried again anyway, and another holder may have done it by then.
            retry_for: Duration::from_secs(2),
            ..Options::new(is_outcome_row)
        }
    }
}
