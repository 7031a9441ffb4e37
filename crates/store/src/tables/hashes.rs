//! Which history of its journal the tables hold.
//!
//! Two histories of one incarnation have the same [authors](super::authors). So the journal's running hashes at the
//! applied position and at the reach are stored with those two as well.

use std::collections::BTreeMap;
use std::path::Path;

use rocksdb::DB;
use serde::{Deserialize, Serialize};
use tessera_format::trust::incarnation::AnchorKey;
use tessera_model::{JournalHash, Position};

use super::{FOLDER, applied_position_of, authors_of, manifest, note, reach_of};
use crate::Error;

pub(super) const HASHES: &[u8] = b"hashes";

/// In memory, those of all batches from the applied position on, since any of them may become the next such position,
/// or the reach.
#[derive(Default, Serialize, Deserialize)]
pub struct Hashes(BTreeMap<Position, JournalHash>);

impl Hashes {
    pub fn add(&mut self, position: Position, hash: JournalHash) {
        self.0.insert(position, hash);
    }

    pub fn at(&self, position: Position) -> Option<JournalHash> {
        self.0.get(&position).copied()
    }

    pub(super) fn only(&self, positions: [Position; 2]) -> Self {
        Self(positions.into_iter().filter_map(|position| Some((position, *self.0.get(&position)?))).collect())
    }

    pub(super) fn forget_before(&mut self, applied_position: Position) {
        self.0 = self.0.split_off(&applied_position);
    }
}

/// What a store says of the journal that it was written from.
pub struct Origin {
    /// The author of the reach. `None` if the tables hold no batch.
    pub member: Option<AnchorKey>,
    pub applied_position: Position,
    pub reach: Position,
    /// At those two.
    pub hashes: BTreeMap<Position, JournalHash>,
}

impl Origin {
    /// Reads it from a closed store, and changes nothing. `None` if that takes more than a look, as after damage.
    pub fn peek(store: &Path) -> Option<Self> {
        manifest::check(&store.join(FOLDER)).ok()?;
        let mut options = rocksdb::Options::default();
        options.set_paranoid_checks(false);
        options.set_max_file_opening_threads(1);
        // Only the family of the notes is opened.
        Self::of(&DB::open_for_read_only(&options, store.join(FOLDER), false).ok()?).ok()
    }

    /// Whether a journal with these hashes has the same at the applied position and at the reach, wherever it has one.
    pub fn agrees_with(&self, journal: &BTreeMap<Position, JournalHash>) -> bool {
        let mut ends = [self.applied_position, self.reach].into_iter().filter(|end| *end > Position(0));
        ends.all(|end| journal.get(&end).is_none_or(|hash| self.hashes.get(&end) == Some(hash)))
    }

    pub(crate) fn of(db: &DB) -> Result<Self, Error> {
        let (applied_position, reach, Hashes(hashes)) =
            (applied_position_of(db)?, reach_of(db)?, note(db, HASHES)?);
        let member = authors_of(db)?.of(reach).map(|author| author.member);
        Ok(Self { member, applied_position, reach, hashes })
    }
}
