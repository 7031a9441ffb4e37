//! W11: what the protocol and a store agree on about *seals*.
//!
//! A store cuts its values, and its outcomes, into *stretches* of its own choosing. A stretch's seal is the wrapping sum of
//! its rows' hashes, and only writes keep it up: each adds the hash of its row, and subtracts that of the row which its
//! evaluation met. So a stretch of which the store has ever given a wrong row that was then written over never adds up again.
//!
//! A seal has a sum for each period of expiries, and stops counting one once its start is behind the horizon (L5).

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessera_model::{CellView, Expiry, Row, Version};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// What a row adds to its seal. An outcome counts without its home and its version.
#[inline]
pub fn row_hash(cell: CellView, version: Version, expiry: Expiry, value: &[u8]) -> u64 {
    let name = match cell {
        CellView::Value(key) => xxh3_64_with_seed(&version.to_bytes(), xxh3_64(key)),
        CellView::Outcome(_, uuid) => !xxh3_64(&uuid.0),
    };
    xxh3_64_with_seed(value, name ^ expiry.unix_ms())
}

/// The row that a write replaces, as the replica had it in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Met(u64);

impl Met {
    /// The write is blind, so the store looks the row up. It also does for a row that happens to have this hash.
    pub const UNKNOWN: Self = Self(1);

    /// The store also looks up a row with a lifetime, since only it knows whether that still counts (L5).
    #[inline]
    pub fn of(cell: CellView, row: Option<&Row>) -> Self {
        match row {
            None => Self(0),
            Some(row) if row.expiry.is_set() => Self::UNKNOWN,
            Some(row) => Self(row_hash(cell, row.version, row.expiry, &row.value)),
        }
    }

    /// It is zero if there was no row.
    #[inline]
    pub fn hash(self) -> Option<u64> {
        (self != Self::UNKNOWN).then_some(self.0)
    }
}

/// One for each write of an effect.
pub type MetRows = SmallVec<[Met; 8]>;
