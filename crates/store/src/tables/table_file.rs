//! Table files that are written outside RocksDB, for it to adopt.

use std::path::Path;
use std::sync::Arc;

use rocksdb::SstFileWriter;
use tessera_budget::{DiskBudget, Work};

use super::tuning;
use crate::Error;
use crate::cell::Bounds;

/// Creates table files whose writes count as one kind of work.
#[derive(Clone)]
pub struct TableFiles(Arc<rocksdb::Options>);

/// Keys must be added in order.
pub struct TableFile {
    /// It borrows the options, and so is dropped first.
    writer: SstFileWriter<'static>,
    _options: Arc<rocksdb::Options>,
}

impl TableFiles {
    pub fn new(budget: &DiskBudget, work: Work) -> Self {
        Self(Arc::new(tuning::staged_tables(budget, work)))
    }

    #[expect(unsafe_code, reason = "the binding's writer cannot own its options")]
    pub fn create(&self, path: &Path) -> Result<TableFile, Error> {
        // SAFETY: the options do not move, and the file holds them for longer than its writer.
        let writer = SstFileWriter::create(unsafe { &*Arc::as_ptr(&self.0) });
        writer.open(path)?;
        Ok(TableFile { writer, _options: self.0.clone() })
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
