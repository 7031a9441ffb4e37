//! The cluster version, which says what formats the members may write.
//!
//! Formats only grow, and nothing is converted. Every build reads all that was written since version 7, and writes a
//! newer form only under a map that has begun the version of that form. Versions 7 and 8 are no longer served: under
//! such a map a node goes by version 9, and takes no request until it has begun that.

mod features;

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_model::{Epoch, NodeId};

use crate::ages::Stalls;
use crate::loss::EarlyIds;
use crate::quotas::Quotas;
use crate::{
    ArchiveSetting, AutoLimits, Change, HotKey, Loss, Map, Recovery, Refusal, Restored, Revoked, Settings,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClusterVersion {
    V7 = 7,
    V8 = 8,
    V9 = 9,
    V10 = 10,
    V11 = 11,
}

impl ClusterVersion {
    /// The newest that this build knows, at which new clusters begin.
    pub const NEWEST: Self = Self::V11;
    /// The oldest at which a cluster serves.
    pub const OLDEST: Self = Self::V9;

    pub fn is_served(self) -> bool {
        self >= Self::OLDEST
    }

    pub fn numbered(number: u32) -> Option<Self> {
        [Self::V7, Self::V8, Self::V9, Self::V10, Self::V11]
            .into_iter()
            .find(|version| version.number() == number)
    }

    pub const fn number(self) -> u32 {
        self as u32
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.number().fmt(f)
    }
}

/// The part of a map's header that can grow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub(crate) struct Extension {
    pub rezoned: Option<Epoch>,
    pub v8: Option<V8>,
    /// Only from version 8 on.
    pub restored: Option<Arc<Restored>>,
    /// Empty before version 8.
    pub revoked: Revoked,
    /// Never without `v8`.
    pub v9: Option<V9>,
    /// Never without `v9`.
    pub v10: Option<V10>,
    /// Never without `v10`.
    pub v11: Option<V11>,
}

/// What version 8 adds to the header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct V8 {
    /// The first epoch of this version.
    pub since: Epoch,
    /// A write within one range is answered only when two replicas have found the same, as one over several always is.
    /// One wrong replica can then confirm no payment that the others decline. It costs those writes a round trip unless
    /// a forecast seconds them (W4), and nothing measurable at the peak (`journal/decisions/two-parts.md`).
    pub verify_all_writes: bool,
    pub archive: Option<Arc<ArchiveSetting>>,
}

impl V8 {
    pub fn since(since: Epoch) -> Self {
        Self { since, verify_all_writes: true, archive: None }
    }
}

/// What version 9 adds to the header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct V9 {
    /// The first epoch of this version.
    pub since: Epoch,
}

impl V9 {
    pub fn since(since: Epoch) -> Self {
        Self { since }
    }
}

/// What version 10 adds to the header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct V10 {
    /// The first epoch of this version.
    pub since: Epoch,
    pub auto_limits: AutoLimits,
    pub hot_keys: Arc<[HotKey]>,
    pub quotas: Quotas,
    pub loss: Option<Arc<Loss>>,
    pub recoveries: Arc<[Recovery]>,
}

impl V10 {
    /// As a new cluster has it, and one that has just been upgraded.
    pub fn since(since: Epoch, settings: &Settings) -> Self {
        Self {
            since,
            auto_limits: AutoLimits::of(&settings.autopilot),
            loss: None,
            recoveries: Arc::default(),
            hot_keys: Arc::default(),
            quotas: Quotas::default(),
        }
    }
}

/// What version 11 adds to the header. It may gain fields until that version is released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct V11 {
    /// The first epoch of this version.
    pub since: Epoch,
    pub stalls: Stalls,
    pub early_ids: EarlyIds,
}

impl V11 {
    /// As a new cluster has it, and one that has just been upgraded.
    pub fn since(since: Epoch) -> Self {
        Self { since, early_ids: EarlyIds::default(), stalls: Stalls::default() }
    }
}

/// The first two variants have the bytes of an `Option<Epoch>`, which is all that version 7 reads in this place.
#[derive(Serialize, Deserialize)]
enum Encoded {
    V7,
    V7Rezoned(Epoch),
    V8(Option<Epoch>, V8),
    V8Restored(Option<Epoch>, V8, Arc<Restored>),
    V8Revoked(Option<Epoch>, V8, Option<Arc<Restored>>, Revoked),
    V9(Option<Epoch>, V8, Option<Arc<Restored>>, Revoked, V9),
    V10(Option<Epoch>, V8, Option<Arc<Restored>>, Revoked, V9, V10),
    V11(Option<Epoch>, V8, Option<Arc<Restored>>, Revoked, V9, V10, V11),
}

impl From<Encoded> for Extension {
    fn from(encoded: Encoded) -> Self {
        let (rezoned, v8, restored, revoked) = match encoded {
            Encoded::V7 => (None, None, None, None),
            Encoded::V7Rezoned(epoch) => (Some(epoch), None, None, None),
            Encoded::V8(rezoned, v8) => (rezoned, Some(v8), None, None),
            Encoded::V8Restored(rezoned, v8, restored) => (rezoned, Some(v8), Some(restored), None),
            Encoded::V8Revoked(rezoned, v8, restored, revoked) => {
                (rezoned, Some(v8), restored, Some(revoked))
            }
            Encoded::V9(rezoned, v8, restored, revoked, v9) => {
                return Self { rezoned, v8: Some(v8), restored, revoked, v9: Some(v9), v10: None, v11: None };
            }
            Encoded::V10(rezoned, v8, restored, revoked, v9, v10) => {
                return Self {
                    rezoned,
                    v8: Some(v8),
                    restored,
                    revoked,
                    v9: Some(v9),
                    v10: Some(v10),
                    v11: None,
                };
            }
            Encoded::V11(rezoned, v8, restored, revoked, v9, v10, v11) => {
                let (v8, v9, v10, v11) = (Some(v8), Some(v9), Some(v10), Some(v11));
                return Self { rezoned, v8, restored, revoked, v9, v10, v11 };
            }
        };
        Self { rezoned, v8, restored, revoked: revoked.unwrap_or_default(), v9: None, v10: None, v11: None }
    }
}

impl From<Extension> for Encoded {
    fn from(Extension { rezoned, v8, restored, revoked, v9, v10, v11 }: Extension) -> Self {
        match (v8, restored, v9) {
            (Some(v8), restored, Some(v9)) => match (v10, v11) {
                (Some(v10), Some(v11)) => Self::V11(rezoned, v8, restored, revoked, v9, v10, v11),
                (Some(v10), None) => Self::V10(rezoned, v8, restored, revoked, v9, v10),
                (None, _) => Self::V9(rezoned, v8, restored, revoked, v9),
            },
            (Some(v8), restored, None) if !revoked.is_empty() => {
                Self::V8Revoked(rezoned, v8, restored, revoked)
            }
            (Some(v8), Some(restored), None) => Self::V8Restored(rezoned, v8, restored),
            (Some(v8), None, None) => Self::V8(rezoned, v8),
            (None, ..) => rezoned.map_or(Self::V7, Self::V7Rezoned),
        }
    }
}

impl Map {
    #[inline]
    pub fn verifies_all_writes(&self) -> bool {
        self.header.extension.v8.as_ref().is_some_and(|v8| v8.verify_all_writes)
    }

    /// The first map of a cluster that begins with this setting, if its version has it.
    pub fn verifying_all_writes(mut self, is_on: bool) -> Self {
        assert_eq!(self.epoch(), Epoch(1), "a later map changes only by a new epoch");
        self.header.extension.v8.iter_mut().for_each(|v8| v8.verify_all_writes = is_on);
        self
    }

    /// The first map of a cluster that begins at this version, and not at the newest.
    pub fn beginning_at(mut self, version: ClusterVersion) -> Self {
        assert_eq!(self.epoch(), Epoch(1), "no cluster goes back to an older version");
        self.header.extension.v8.take_if(|_| version < ClusterVersion::V8);
        self.header.extension.v9.take_if(|_| version < ClusterVersion::V9);
        self.header.extension.v10.take_if(|_| version < ClusterVersion::V10);
        self.header.extension.v11.take_if(|_| version < ClusterVersion::V11);
        self
    }

    /// Makes the epoch that is being drafted the first of the version, and of any that it skips.
    pub(crate) fn finalize(&mut self, version: u32, last_node: NodeId) -> Result<(), Refusal> {
        let newer = ClusterVersion::numbered(version).filter(|&version| version > self.version());
        let version = newer.filter(|_| last_node == self.last_node()).ok_or(Refusal::Outdated)?;
        let epoch = self.epoch();
        self.header.extension.v8.get_or_insert(V8::since(epoch));
        if version >= ClusterVersion::V9 {
            self.header.extension.v9.get_or_insert(V9::since(epoch));
        }
        if version >= ClusterVersion::V10 {
            self.header.extension.v10.get_or_insert(V10::since(epoch, &self.header.settings));
        }
        if version >= ClusterVersion::V11 {
            self.header.extension.v11.get_or_insert(V11::since(epoch));
        }
        Ok(())
    }

    /// The version whose forms a node writes under this map, and that its peers must therefore speak.
    pub fn written_version(&self) -> ClusterVersion {
        self.version().max(ClusterVersion::OLDEST)
    }

    /// What the members of a cluster that is too old to serve do first, unasked.
    pub fn migration(&self) -> Option<Change> {
        let version = ClusterVersion::OLDEST.number();
        (!self.version().is_served()).then(|| Change::Finalize { version, last_node: self.last_node() })
    }

    pub fn version(&self) -> ClusterVersion {
        self.version_at(self.epoch())
    }

    /// The version in this or an earlier epoch. What an attempt means goes by that of the epoch in its shares.
    #[inline]
    pub fn version_at(&self, epoch: Epoch) -> ClusterVersion {
        match self.header.extension {
            Extension { v11: Some(V11 { since, .. }), .. } if since <= epoch => ClusterVersion::V11,
            Extension { v10: Some(V10 { since, .. }), .. } if since <= epoch => ClusterVersion::V10,
            Extension { v9: Some(V9 { since, .. }), .. } if since <= epoch => ClusterVersion::V9,
            Extension { v8: Some(V8 { since, .. }), .. } if since <= epoch => ClusterVersion::V8,
            _ => ClusterVersion::V7,
        }
    }
}
