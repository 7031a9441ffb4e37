//! The open RocksDB, and the few ways in which the other modules reach into it.
//!
//! It shares a disk with the journal, for whose syncs every transaction waits. So what it writes has a
//! [pace], and what it deletes goes through a [`Shredder`].

mod compaction;
mod expiry;
mod offered;
mod pace;
mod times;
pub mod tuning;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rocksdb::{
    ColumnFamily, ColumnFamilyDescriptor, DB, DBRawIterator, DEFAULT_COLUMN_FAMILY_NAME, FlushOptions,
    IngestExternalFileOptions, LiveFile, ReadOptions, WriteBatch,
};
use tessera_protocol::Position;

use self::compaction::Filters;
use self::expiry::Expiry;
use self::offered::Offered;
use self::pace::Pace;
pub use self::times::Times;
use crate::cell::{Bounds, Family};
use crate::shredder::Shredder;
use crate::{Error, Options, folder};

const FOLDER_PREFIX: &str = "rows-";
pub const FOLDER: &str = "rows-v2";
const MARK: &[u8] = b"mark";
const TIMES: &[u8] = b"times";

/// The default column family holds *notes*: the mark, the times of outcomes, and spans to be reclaimed.
pub struct Tables {
    pub db: DB,
    pub expiry: Arc<Mutex<Expiry>>,
    /// Covers all outcomes here, but for those that a buffer also holds or that a replay brings again.
    pub times: RwLock<Times>,
    pub shredder: Shredder,
    offered: Offered,
    pace: Arc<Pace>,
}

impl Tables {
    pub fn open(parent: &Path, options: &Options) -> Result<Self, Error> {
        for entry in fs::read_dir(parent)? {
            let name = entry?.file_name();
            if name.to_string_lossy().starts_with(FOLDER_PREFIX) && name != FOLDER {
                return Err(Error::UnknownFormat(parent.join(name).display().to_string()));
            }
        }
        let (rows, offered) = (parent.join(FOLDER), Offered::under(parent)?);
        if rows.join("CURRENT").try_exists()? {
            if offered.is_pending()? {
                offered.put_back(named_in(&rows)?, &rows)?;
            }
        } else if folder::list(&rows)?.iter().any(|file| file.extension() == Some("sst".as_ref())) {
            // RocksDB would begin afresh, and delete the tables.
            return Err(Error::Corrupt("its manifest is missing".into()));
        }
        let (cache, expiry, pace) = (tuning::cache(options), Arc::default(), Arc::new(Pace::new()));
        let cells = Family::ALL.map(|family| {
            let mut cells = tuning::cell_family(family, options, &cache);
            let expiry = (family == Family::Outcomes).then(|| Arc::clone(&expiry));
            cells.set_compaction_filter_factory(Filters { pace: pace.clone(), expiry });
            ColumnFamilyDescriptor::new(family.name(), cells)
        });
        let notes =
            ColumnFamilyDescriptor::new(DEFAULT_COLUMN_FAMILY_NAME, tuning::plain_family(options, &cache));
        let families = [notes].into_iter().chain(cells);
        let db = DB::open_cf_descriptors(&tuning::database(options), &rows, families)
            .map_err(Error::of_opening)?;
        offered.withdraw()?;
        let times =
            db.get(TIMES)?.map_or_else(|| Ok(Times::default()), |stored| postcard::from_bytes(&stored));
        let times = times.map_err(|_| Error::Corrupt("the times of its outcomes are unreadable".into()))?;
        let tables =
            Self { db, expiry, times: times.into(), shredder: Shredder::new(rows, "sst"), offered, pace };
        tables.set_pace();
        Ok(tables)
    }

    pub fn family(&self, family: Family) -> &ColumnFamily {
        self.db.cf_handle(family.name()).expect("every family was opened")
    }

    pub fn mark(&self) -> Result<Position, Error> {
        let Some(stored) = self.db.get(MARK)? else { return Ok(Position(0)) };
        let bytes = stored.try_into().map_err(|_| Error::Corrupt("its mark is unreadable".into()))?;
        Ok(Position(u64::from_be_bytes(bytes)))
    }

    pub fn write_mark(&self, mark: Position) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.put(TIMES, postcard::to_stdvec(&*self.times.read()).expect("times can be encoded"));
        batch.put(MARK, mark.0.to_be_bytes());
        self.write(batch)
    }

    pub fn write(&self, batch: WriteBatch) -> Result<(), Error> {
        Ok(self.db.write_without_wal(batch)?)
    }

    pub fn flush(&self) -> Result<(), Error> {
        self.shredder.watch();
        let notes = self.db.cf_handle(DEFAULT_COLUMN_FAMILY_NAME).expect("every family was opened");
        let families = [&[notes][..], &Family::ALL.map(|family| self.family(family))].concat();
        self.db.flush_cfs_opt(&families, &FlushOptions::default())?;
        self.set_pace();
        Ok(())
    }

    /// Links in finished table files, of which the later wins.
    pub fn adopt(&self, family: Family, tables: &[PathBuf]) -> Result<(), Error> {
        let paths = self.offered.offer(tables)?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.db.ingest_external_file_cf_opts(self.family(family), &options, paths)?;
        self.set_pace();
        Ok(())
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

    /// The bytes that the files give to these keys, overwritten and cleared rows included.
    pub fn estimate(&self, family: Family, keys: &Bounds) -> u64 {
        let range = rocksdb::Range::new(&keys.start, &keys.end);
        self.db.get_approximate_sizes_cf(self.family(family), &[range])[0]
    }

    pub fn live_bytes(&self) -> u64 {
        self.property("rocksdb.live-sst-files-size").sum()
    }

    /// Call it when files were added.
    fn set_pace(&self) {
        let level_zero_files = self.property("rocksdb.num-files-at-level0").max().unwrap_or_default();
        self.pace.set(self.property("rocksdb.estimate-pending-compaction-bytes").sum(), level_zero_files);
    }

    /// For each family.
    fn property(&self, name: &str) -> impl Iterator<Item = u64> {
        let read = move |family| self.db.property_int_value_cf(self.family(family), name).ok().flatten();
        Family::ALL.into_iter().filter_map(read)
    }
}

/// The tables that RocksDB's manifest names, even those that are missing or damaged. It changes nothing.
pub fn named_in(rows: &Path) -> Result<Vec<LiveFile>, Error> {
    let mut options = rocksdb::Options::default();
    options.set_paranoid_checks(false);
    let db = DB::open_cf_for_read_only(&options, rows, Family::ALL.map(Family::name), false);
    Ok(db.map_err(Error::of_opening)?.live_files()?)
}

pub fn path_of(table: &LiveFile, rows: &Path) -> PathBuf {
    rows.join(table.name.trim_start_matches('/'))
}
