//! The layers that hold rows, and how rows sink through them: recent, buffers, tables.
//!
//! Writes go to the newest buffer. A *drain* starts a new one, pours the old into RocksDB in key order,
//! which is the one cheap way to fill a memtable, and flushes it with its mark. Only then is the old
//! buffer dropped, so a read that looks from the top down cannot miss a row on its way.

mod buffer;
mod cached;
mod leaves;
mod log;
mod recent;
mod snapshot;
mod warm;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard, RwLock};
use rocksdb::WriteBatch;
use tessera_budget::DiskBudget;
use tessera_model::{Row, Span};
use tessera_protocol::disk::Writes;

use self::buffer::Buffer;
pub use self::buffer::Cursor;
pub use self::cached::CachedRows;
pub use self::log::Record;
use self::log::{Log, Spares};
use self::recent::Recent;
use self::snapshot::OpenSnapshots;
pub use self::snapshot::Snapshot;
use self::warm::warm;
use crate::cell::{Bounds, Family};
use crate::tables::{Tables, Times};
use crate::{Error, Options};

/// A clear or an install waits for one such piece of a drain.
const PIECE_BYTES: usize = 256 << 10;
/// So many cells are warmed together.
const CHANGES_AT_ONCE: usize = 256;
/// So much is encoded first, and then written under one hold of the locks that loads need.
const LOG_BYTES: usize = 8 << 10;

/// Newest first, and never none.
type Buffers = Arc<[Arc<Buffer>]>;

/// The locks are listed in the order in which they are taken.
pub struct Rows {
    /// Held for a whole drain, so that a flush does not take half of one.
    draining: Mutex<()>,
    /// Held while batches are written, so that a buffer ends with a whole batch.
    writing: Mutex<()>,
    /// Held from reading a piece of a buffer until RocksDB has it.
    pouring: Mutex<()>,
    /// How often a span was taken out of the buffers. Held while one is.
    removals: Mutex<u64>,
    snapshots: OpenSnapshots,
    buffers: RwLock<Buffers>,
    recent: RwLock<Recent>,
    pub tables: Tables,
    pub buffer_bytes: usize,
    /// A row was deleted since the last drain began.
    pub has_buffered_deletes: AtomicBool,
    spares: Spares,
}

impl Rows {
    pub fn open(parent: &Path, options: &Options, budget: &DiskBudget) -> Result<Self, Error> {
        let tables = Tables::open(parent, options, budget)?;
        let spares = Spares::default();
        let buffer = Buffer::new(options.write_buffer_bytes, tables.mark()?, spares.clone());
        Ok(Self {
            draining: Mutex::default(),
            writing: Mutex::default(),
            pouring: Mutex::default(),
            buffers: RwLock::new([buffer.into()].into()),
            recent: Recent::new(options.recent_bytes()).into(),
            tables,
            removals: Mutex::default(),
            snapshots: OpenSnapshots::default(),
            buffer_bytes: options.write_buffer_bytes,
            has_buffered_deletes: AtomicBool::default(),
            spares,
        })
    }

    /// Take them before looking in the tables.
    pub fn buffers(&self) -> Buffers {
        self.buffers.read().clone()
    }

    /// The row, if it is among the recent values.
    pub fn recent(&self, family: Family, key: &[u8]) -> Option<Row> {
        (family == Family::Short).then(|| self.recent.read().row(key))?
    }

    pub fn newest(&self) -> Arc<Buffer> {
        self.buffers.read()[0].clone()
    }

    /// The newest buffer stays the same while this is held.
    pub fn begin_writing(&self) -> MutexGuard<'_, ()> {
        self.writing.lock()
    }

    pub fn write(&self, writes: &[&Writes]) {
        let mut changes = Vec::new();
        for Writes { version, cells } in writes {
            changes.extend(cells.iter().map(|(cell, value)| (cell, *version, value.as_ref())));
        }
        self.has_buffered_deletes.fetch_or(changes.iter().any(|(.., value)| value.is_none()), Relaxed);
        let mut logs = Family::ALL.map(|_| self.spares.take());
        for changes in changes.chunks(CHANGES_AT_ONCE) {
            let values = changes.iter().filter_map(|(.., value)| *value);
            warm(changes.iter().map(|(cell, ..)| &cell.key()[..]));
            warm(values.filter(|value| value.len() < LOG_BYTES).map(|value| &value[..]));
            for &(cell, version, value) in changes {
                let family = Family::of(cell);
                let log = &mut logs[family as usize];
                log.encode(cell, version, value);
                if log.bytes() >= LOG_BYTES {
                    self.write_log(family, log);
                }
            }
        }
        for (family, mut log) in Family::ALL.into_iter().zip(logs) {
            self.write_log(family, &mut log);
            self.spares.give(log);
        }
    }

    /// Leaves the log empty.
    fn write_log(&self, family: Family, log: &mut Log) {
        let buffer = self.newest();
        self.snapshots.save_overwritten(&buffer, family, log);
        buffer.write(family, log);
        if family == Family::Short {
            self.write_recent(log);
        }
        log.clear();
    }

    /// A load from the cache is kept out by neither of the slow parts: the misses of the cache, and a shard's growing.
    /// There is one writer, so nothing changes between these holds of the lock.
    fn write_recent(&self, log: &Log) {
        self.recent.read().warm(log.records().map(|(key, _)| key));
        let crowded = self.recent.write().write(log);
        for shard in crowded {
            let grown = self.recent.read().grown(shard);
            let _freed_unlocked = self.recent.write().swap(shard, grown);
        }
    }

    /// Lets `change` clear or replace a span in the tables, then drops what lay above it.
    ///
    /// The tables may thus be flushed with this change and an earlier mark, and without earlier
    /// writes to the span. A replay makes the change again, so those are not missed.
    pub fn replace(&self, span: &Span, change: impl FnOnce() -> Result<(), Error>) -> Result<(), Error> {
        let _pouring = self.pouring.lock();
        self.tables.expiry.lock().unset(span);
        self.recent.write().forget(span);
        self.snapshots.void(&Family::Short.bounds(span));
        change()?;
        let mut removals = self.removals.lock();
        *removals += 1;
        self.buffers().iter().for_each(|buffer| buffer.remove(span));
        Ok(())
    }

    /// Repeats a read that may have seen an old row, uncovered as a span was taken out of the buffers.
    pub fn steadily<T>(&self, mut read: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        loop {
            let before = *self.removals.lock();
            let result = read()?;
            if *self.removals.lock() == before {
                return Ok(result);
            }
        }
    }

    /// Makes all earlier writes durable.
    pub fn drain(&self) -> Result<(), Error> {
        let _draining = self.draining.lock();
        let fresh = Arc::new(Buffer::new(self.buffer_bytes, Default::default(), self.spares.clone()));
        let full = {
            let (_writing, mut buffers) = (self.writing.lock(), self.buffers.write());
            let full = buffers.clone();
            self.has_buffered_deletes.store(false, Relaxed);
            fresh.set_mark(full[0].mark());
            *buffers = [&fresh].into_iter().chain(&*full).cloned().collect();
            full
        };
        // There is more than one only after a drain that failed.
        for buffer in full.iter().rev() {
            Family::ALL.into_iter().try_for_each(|family| self.pour(buffer, family))?;
        }
        self.tables.write_mark(full[0].mark())?;
        self.tables.flush()?;
        *self.buffers.write() = [fresh].into();
        Ok(())
    }

    /// Flushes what RocksDB has been given, such as tombstones, and leaves the buffers alone.
    pub fn flush_tables(&self) -> Result<(), Error> {
        let _draining = self.draining.lock();
        self.tables.flush()
    }

    fn pour(&self, buffer: &Buffer, family: Family) -> Result<(), Error> {
        let (handle, mut times) = (self.tables.family(family), Times::default());
        let mut unread: Bounds = Vec::new()..buffer.end(family);
        while !unread.is_empty() {
            let pouring = self.pouring.lock();
            let mut batch = WriteBatch::with_capacity_bytes(PIECE_BYTES + PIECE_BYTES / 4);
            while !unread.is_empty() && batch.size_in_bytes() < PIECE_BYTES {
                let leaf = buffer.read_leaf(family, &mut unread, false);
                for (key, stored) in leaf.sorted().into_iter().map(|offset| leaf.at(offset)) {
                    times.note(family, key);
                    match stored {
                        Some(stored) => batch.put_cf(handle, key, stored),
                        None => batch.delete_cf(handle, key),
                    }
                }
            }
            self.tables.write(batch)?;
            MutexGuard::unlock_fair(pouring);
        }
        self.tables.times.write().merge(&times);
        Ok(())
    }
}
