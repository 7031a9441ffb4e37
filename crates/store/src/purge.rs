//! The store's part of a purge: taking the values that a span no longer has out of its files.
//!
//! Only RocksDB's compaction decides which rows go, so a purge can lose none that a read would find.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use rocksdb::{BottommostLevelCompaction, CompactOptions};
use tessera_format::disk::BlockId;
use tessera_model::Span;

use crate::cell::Family;
use crate::damage::WRITE_PREFIX;
use crate::rows::Rows;
use crate::tables::{Tables, path_of};
use crate::{Error, Store, damaged_files, folder};

const FAMILIES: [Family; 2] = [Family::Short, Family::Long];

/// A compaction may take minutes, for which a store that is being closed must not wait.
pub struct Compactor {
    rows: Arc<Rows>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl Compactor {
    pub fn new(rows: Arc<Rows>) -> Self {
        Self { rows, thread: Mutex::default() }
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        if let Some(thread) = self.thread.get_mut().take() {
            self.rows.tables.db.cancel_all_background_work(false);
            thread.join().ok();
        }
    }
}

impl Store {
    /// For [`Store::has_scan_from_before`].
    pub fn sequence(&self) -> u64 {
        self.rows.tables.db.latest_sequence_number()
    }

    /// A compaction keeps the rows that such a scan sees.
    pub fn has_scan_from_before(&self, sequence: u64) -> Result<bool, Error> {
        let db = &self.rows.tables.db;
        Ok(db.property_int_value("rocksdb.num-snapshots")? != Some(0)
            && db.property_int_value("rocksdb.oldest-snapshot-sequence")? < Some(sequence))
    }

    /// Begins to rewrite the tables that have any of these keys, and tells `done` of the old files that have yet to go.
    /// Returns false, and does nothing, while another span is being compacted or the disk lacks the room.
    pub fn compact(
        &self,
        span: Span,
        done: impl FnOnce(Result<Vec<PathBuf>, Error>) + Send + 'static,
    ) -> Result<bool, Error> {
        let (mut thread, rows) = (self.compactor.thread.lock(), self.rows.clone());
        let bytes = FAMILIES.iter().map(|&family| rows.tables.estimate(family, &family.bounds(&span))).sum();
        if thread.as_ref().is_some_and(|it| !it.is_finished()) || self.room_for_copies()? <= bytes {
            return Ok(false);
        }
        let work = move || done(compact(&rows.tables, &span));
        *thread = Some(thread::Builder::new().name("store-purge".into()).spawn(work)?);
        Ok(true)
    }

    /// Those of these old files that are still there. A table that has come into use meanwhile was a new one.
    pub fn remaining(&self, files: Vec<PathBuf>) -> Result<Vec<PathBuf>, Error> {
        remaining(&self.rows.tables, files)
    }

    pub fn staged_folders(&self) -> Result<Vec<PathBuf>, Error> {
        Ok(folder::list(&self.folder.join("staged"))?)
    }

    /// Has the change log go on in new files. Returns those that hold writes, which go once they are archived.
    pub fn turn_changelog(&self) -> Result<Vec<PathBuf>, Error> {
        Ok(self
            .changelog
            .end_segment()?
            .iter()
            .map(|name| self.folder.join("changelog").join(name))
            .collect())
    }

    /// A peer that would have caught up from it takes a copy instead.
    pub fn drop_backlog(&self, next: BlockId) -> Result<(), Error> {
        self.backlog.lock().clear(next);
        Ok(folder::sync(&self.folder.join("backlog"))?)
    }

    /// Has no power cut bring back the files that are gone.
    pub fn sync_folders(&self) -> Result<(), Error> {
        for place in folder::list(&self.folder)?.iter().filter(|place| place.is_dir()).chain([&self.folder]) {
            folder::sync(place)?;
        }
        Ok(())
    }

    /// What may hold old rows, and is kept because live ones may depend on it.
    pub fn unpurged(&self, kept_backlog: bool) -> Result<Vec<PathBuf>, Error> {
        let (mut places, backlog) = (damaged_files(&self.folder), self.folder.join("backlog"));
        places.extend((kept_backlog && !folder::list(&backlog)?.is_empty()).then_some(backlog));
        Ok(places)
    }
}

fn compact(tables: &Tables, span: &Span) -> Result<Vec<PathBuf>, Error> {
    tables.flush()?;
    let mut options = CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
    for family in FAMILIES {
        let keys = family.bounds(span);
        match tables.tiers.has(family) {
            true => tables.merge_down(family, 0, keys, true)?,
            false => tables.db.compact_range_cf_opt(
                tables.family(family),
                Some(keys.start),
                Some(keys.end),
                &options,
            ),
        }
    }
    tables.db.compact_range_opt(Some(WRITE_PREFIX), None::<&[u8]>, &options);
    // RocksDB's own calls report nothing, but a compaction that has failed fails every later flush.
    tables.flush()?;
    let mut files = folder::list(tables.db.path())?;
    files.retain(|file| file.extension() == Some("sst".as_ref()));
    remaining(tables, files)
}

fn remaining(tables: &Tables, mut files: Vec<PathBuf>) -> Result<Vec<PathBuf>, Error> {
    let live = BTreeSet::from_iter(tables.db.live_files()?.iter().map(|it| path_of(it, tables.db.path())));
    files.retain(|file| !live.contains(file) && file.try_exists().unwrap_or(true));
    // If a lookup was the last to use a table, RocksDB deletes it only with its next job, and an idle store has none.
    if files.iter().any(|file| file.starts_with(tables.db.path())) {
        tables.db.disable_file_deletions()?;
        tables.db.enable_file_deletions()?;
    }
    Ok(files)
}
