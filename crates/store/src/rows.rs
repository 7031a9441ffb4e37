//! The open RocksDB, and the few ways in which the other modules reach into it.

use std::fs;
use std::path::Path;

use rocksdb::{
    Cache, ColumnFamily, ColumnFamilyDescriptor, DB, DBRawIterator, DEFAULT_COLUMN_FAMILY_NAME, FlushOptions,
    ReadOptions, WriteBatch,
};
use tessera_protocol::{Position, Span};

use crate::cell::{Bounds, Family};
use crate::expiry::Expiry;
use crate::recent::Recent;
use crate::{Error, Options, tuning};

const FOLDER_PREFIX: &str = "rows-";
const FOLDER: &str = "rows-v1";
const MARK: &[u8] = b"mark";

/// The default column family holds *notes*: the mark, and the spans whose space is to be reclaimed.
pub struct Rows {
    pub db: DB,
    pub expiry: Expiry,
    pub recent: Recent,
    cache: Cache,
}

impl Rows {
    pub fn open(parent: &Path, options: &Options) -> Result<Self, Error> {
        for entry in fs::read_dir(parent)? {
            let name = entry?.file_name();
            if name.to_string_lossy().starts_with(FOLDER_PREFIX) && name != FOLDER {
                return Err(Error::UnknownFormat(parent.join(name).display().to_string()));
            }
        }
        let (cache, expiry) = (tuning::cache(options), Expiry::default());
        let mut outcomes = tuning::family(options, &cache);
        outcomes.set_compaction_filter_factory(expiry.clone());
        let families = [
            ColumnFamilyDescriptor::new(DEFAULT_COLUMN_FAMILY_NAME, tuning::notes(options, &cache)),
            ColumnFamilyDescriptor::new(Family::Values.name(), tuning::family(options, &cache)),
            ColumnFamilyDescriptor::new(Family::Outcomes.name(), outcomes),
        ];
        let db = DB::open_cf_descriptors(&tuning::database(options), parent.join(FOLDER), families)?;
        Ok(Self { db, expiry, recent: Recent::new(options.cache_bytes / 2), cache })
    }

    pub fn family(&self, family: Family) -> &ColumnFamily {
        self.db.cf_handle(family.name()).expect("every family was opened")
    }

    pub fn mark(&self) -> Result<Position, Error> {
        let Some(stored) = self.db.get(MARK)? else { return Ok(Position(0)) };
        let bytes = stored.try_into().map_err(|_| Error::Corrupt("its mark is unreadable".into()))?;
        Ok(Position(u64::from_be_bytes(bytes)))
    }

    pub fn write_marked(&self, mut batch: WriteBatch, mark: Position) -> Result<(), Error> {
        batch.put(MARK, mark.0.to_be_bytes());
        self.write(batch)
    }

    pub fn write(&self, batch: WriteBatch) -> Result<(), Error> {
        Ok(self.db.write_without_wal(batch)?)
    }

    /// Drops what is kept in memory about a span that is about to be cleared or replaced.
    pub fn forget(&self, span: &Span) {
        self.expiry.unset(span);
        self.recent.forget(span);
    }

    pub fn flush(&self) -> Result<(), Error> {
        let notes = self.db.cf_handle(DEFAULT_COLUMN_FAMILY_NAME).expect("every family was opened");
        let families = [notes, self.family(Family::Values), self.family(Family::Outcomes)];
        Ok(self.db.flush_cfs_opt(&families, &FlushOptions::default())?)
    }

    /// Not yet positioned.
    pub fn iterator(&self, family: Family, bounds: Bounds, mut options: ReadOptions) -> DBRawIterator<'_> {
        options.set_iterate_range(bounds);
        self.db.raw_iterator_cf_opt(self.family(family), options)
    }

    pub fn is_empty(&self, family: Family, bounds: Bounds) -> Result<bool, Error> {
        let mut iterator = self.iterator(family, bounds, ReadOptions::default());
        iterator.seek_to_first();
        iterator.status()?;
        Ok(!iterator.valid())
    }

    /// A numeric property, summed over the families.
    pub fn total(&self, property: &str) -> u64 {
        let read = |family| self.db.property_int_value_cf(self.family(family), property).ok().flatten();
        Family::ALL.into_iter().filter_map(read).sum()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.cache.get_usage() as u64
            + self.total("rocksdb.size-all-mem-tables")
            + self.total("rocksdb.estimate-table-readers-mem")
    }
}
