//! Table files that are written outside RocksDB, for it to adopt.

use std::path::Path;
use std::sync::Arc;

use rocksdb::SstFileWriter;
use tessera_budget::{DiskBudget, Work};

use super::tuning;
use crate::Error;
use crate::cell::{Bounds, Family};

/// Creates table files whose writes count as one kind of work.
#[derive(Clone)]
pub struct TableFiles(Arc<[rocksdb::Options; Family::ALL.len()]>);

/// Keys must be added in order.
pub struct TableFile {
    /// It borrows the options, and so is dropped first.
    writer: SstFileWriter<'static>,
    _options: TableFiles,
}

impl TableFiles {
    pub fn new(budget: &DiskBudget, work: Work) -> Self {
        Self(Arc::new(tuning::adopted_tables(budget, work)))
    }

    #[expect(unsafe_code, reason = "the binding's writer cannot own its options")]
    pub fn create(&self, family: Family, path: &Path) -> Result<TableFile, Error> {
        // SAFETY: the options do not move, and the file holds them for longer than its writer.
        let writer = SstFileWriter::create(unsafe { &(*Arc::as_ptr(&self.0))[family as usize] });
        writer.open(path)?;
        Ok(TableFile { writer, _options: self.clone() })
    }
}

impl TableFile {
    /// `None` deletes the row.
    pub fn add(&mut self, key: &[u8], stored: Option<&[u8]>) -> Result<(), Error> {
        match stored {
            Some(stored) => Ok(self.writer.put(key, stored)?),
            None => Ok(self.writer.delete(key)?),
        }
    }

    /// Deletes these keys from all that lies beneath the file.
    ///
    /// The first is also deleted by itself, since RocksDB hurries to compact a file that has one span's
    /// tombstone and nothing else, and with it all of level 0.
    pub fn bury(&mut self, keys: &Bounds) -> Result<(), Error> {
        self.add(&keys.start, None)?;
        Ok(self.writer.delete_range(&keys.start, &keys.end)?)
    }

    /// Makes just such a file, for a key that is deleted anyway. The binding has no other way to mark a file.
    pub fn ask_for_compaction_at(&mut self, deleted: &[u8]) -> Result<(), Error> {
        Ok(self.writer.delete_range(deleted, &[deleted, &[0]].concat())?)
    }

    /// Deletes these keys from all that lies beneath the file, and has their space freed soon.
    pub fn delete_all(&mut self, keys: &Bounds) -> Result<(), Error> {
        Ok(self.writer.delete_range(&keys.start, &keys.end)?)
    }

    pub fn bytes(&self) -> u64 {
        self.writer.file_size()
    }

    /// Syncs it too.
    pub fn finish(mut self) -> Result<(), Error> {
        Ok(self.writer.finish()?)
    }
}
