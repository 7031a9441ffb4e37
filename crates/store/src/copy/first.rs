//! The copies with which a store begins in a restore. Their rows come from an archive, and each is written by a thread of its own.

use std::fs::File;

use tessera_model::{Cell, CopyHash, CopyId, Row};

use super::draft::Draft;
use super::staging::FIRST;
use crate::{Error, Store};

pub struct FirstCopyWriter<'a> {
    store: &'a Store,
    copy: CopyId,
    draft: Draft,
}

impl Store {
    /// Replaces any copy with this id.
    pub fn begin_first_copy(&self, copy: CopyId) -> Result<FirstCopyWriter<'_>, Error> {
        self.staging.discard(copy)?;
        Ok(FirstCopyWriter { store: self, copy, draft: self.staging.begin(copy)? })
    }

    /// Until its first batch, a store has only those of a restore.
    pub fn staged_copies(&self) -> Result<Vec<CopyId>, Error> {
        Ok(self.staging.copies()?)
    }

    /// Reads all of a copy that an earlier start has left. `None` if it must be written again.
    pub fn check_first_copy(&self, copy: CopyId) -> Option<CopyHash> {
        self.staging.hash_if_sound(copy).filter(|_| self.staging.folder_of(copy).join(FIRST).exists())
    }
}

impl FirstCopyWriter<'_> {
    /// They must come in the order of their cells.
    pub fn add(&mut self, rows: &[(Cell, Row)]) -> Result<(), Error> {
        self.draft.add_rows(rows)
    }

    pub fn seal(self) -> Result<CopyHash, Error> {
        let Self { store: Store { staging, rows, .. }, copy, draft } = self;
        let hash = staging.seal_draft(rows, copy, draft)?;
        File::create(staging.folder_of(copy).join(FIRST))?;
        Ok(hash)
    }
}
