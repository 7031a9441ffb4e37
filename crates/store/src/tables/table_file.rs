//! Table files that are written outside RocksDB, for it to adopt.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rocksdb::SstFileWriter;
use serde::{Deserialize, Serialize};
use tessera_budget::{DiskBudget, Work};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::tuning::{self, Life};
use crate::Error;
use crate::cell::{Bounds, Family};
use crate::damage::{is_bad_sector, read_back};

/// Of a table's rows and deletions, in order.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct RowsHash(u64);

impl RowsHash {
    pub fn add(&mut self, key: &[u8], stored: Option<&[u8]>) {
        let with_key = xxh3_64_with_seed(key, self.0);
        self.0 = stored.map_or(!with_key, |stored| xxh3_64_with_seed(stored, with_key));
    }
}

/// Creates table files whose writes count as one kind of work.
#[derive(Clone)]
pub struct TableFiles(Arc<[rocksdb::Options; Family::ALL.len()]>);

/// Keys must be added in order.
pub struct TableFile {
    /// It borrows the options, and so is dropped first.
    writer: SstFileWriter<'static>,
    _options: TableFiles,
    path: PathBuf,
    hash: RowsHash,
    tombstones: Vec<Bounds>,
}

impl TableFiles {
    pub fn new(budget: &DiskBudget, work: Work) -> Self {
        Self::for_life(budget, work, Life::Long)
    }

    pub fn for_life(budget: &DiskBudget, work: Work, life: Life) -> Self {
        Self(Arc::new(tuning::adopted_tables(budget, work, life)))
    }

    #[expect(unsafe_code, reason = "the binding's writer cannot own its options")]
    pub fn create(&self, family: Family, path: &Path) -> Result<TableFile, Error> {
        // SAFETY: the options do not move, and the file holds them for longer than its writer.
        let writer = SstFileWriter::create(unsafe { &(*Arc::as_ptr(&self.0))[family as usize] });
        writer.open(path)?;
        let (path, hash) = (path.into(), RowsHash::default());
        Ok(TableFile { writer, _options: self.clone(), path, hash, tombstones: vec![] })
    }
}

impl TableFile {
    /// `None` deletes the row.
    pub fn add(&mut self, key: &[u8], stored: Option<&[u8]>) -> Result<(), Error> {
        self.hash.add(key, stored);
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
        self.delete_all(keys)
    }

    /// Makes just such a file, for a key that is deleted anyway. The binding has no other way to mark a file.
    pub fn ask_for_compaction_at(&mut self, deleted: &[u8]) -> Result<(), Error> {
        self.delete_all(&(deleted.to_vec()..[deleted, &[0]].concat()))
    }

    /// Deletes these keys from all that lies beneath the file, and has their space freed soon.
    pub fn delete_all(&mut self, keys: &Bounds) -> Result<(), Error> {
        self.tombstones.extend((!keys.is_empty()).then(|| keys.clone()));
        Ok(self.writer.delete_range(&keys.start, &keys.end)?)
    }

    pub fn bytes(&self) -> u64 {
        self.writer.file_size()
    }

    pub fn hash(&self) -> RowsHash {
        self.hash
    }

    /// Syncs it too, and fails unless it [reads back](read_back) as what was added.
    pub fn finish(mut self) -> Result<(), Error> {
        self.writer.finish()?;
        let mut hash = RowsHash::default();
        match read_back(&self.path, |key, stored| hash.add(key, stored)) {
            Ok(Some(tombstones)) if hash == self.hash && tombstones == self.tombstones => Ok(()),
            Ok(_) => Err(Error::WrongRow(vec![])),
            Err(error) if is_bad_sector(&error) => Err(Error::of_failed_read("a new table", &error)),
            Err(error) => Err(error.into()),
        }
    }
}
