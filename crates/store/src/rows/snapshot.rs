//! The rows of a span as they were at one moment, for a scan that runs while writes go on.
//!
//! RocksDB has snapshots of its own, and a buffer that is being drained no longer changes. That leaves the newest
//! buffer, which keeps only the last record of a key. So the writer first saves what it is about to overwrite
//! there, for each snapshot whose span has the key. That takes no disk, and the writer never waits for a scan.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tessera_model::Span;

use super::buffer::Buffer;
use super::log::Log;
use super::{Buffers, Rows};
use crate::cell::{Bounds, Family};
use crate::tables::TablesSnapshot;

pub struct Snapshot<'a> {
    rows: &'a Rows,
    pub buffers: Buffers,
    pub tables: TablesSnapshot<'a>,
    pub undo: Arc<Undo>,
}

impl<'a> Snapshot<'a> {
    pub fn take(rows: &'a Rows, families: &'static [Family], keys: Bounds) -> Self {
        let (_between_batches, buffers) = (rows.begin_writing(), rows.buffers());
        let undo = Undo {
            families,
            keys,
            buffer: buffers[0].clone(),
            saved: Mutex::default(),
            is_void: false.into(),
        };
        let undo = Arc::new(undo);
        rows.snapshots.0.lock().push(undo.clone());
        Self { rows, buffers, tables: TablesSnapshot::take(&rows.tables), undo }
    }

    /// Whether part of its span has been cleared or replaced, which deletes whole files from under it.
    pub fn is_void(&self) -> bool {
        self.undo.is_void.load(Ordering::SeqCst)
    }
}

impl Drop for Snapshot<'_> {
    fn drop(&mut self) {
        self.rows.snapshots.0.lock().retain(|other| !Arc::ptr_eq(other, &self.undo));
    }
}

/// What a buffer had for a key: nothing, a delete, or a stored row.
type Saved = Option<Option<Vec<u8>>>;

/// Takes back the writes that came to one buffer after a snapshot.
pub struct Undo {
    /// They have one space of keys.
    families: &'static [Family],
    keys: Bounds,
    buffer: Arc<Buffer>,
    saved: Mutex<HashMap<Vec<u8>, Saved>>,
    is_void: AtomicBool,
}

impl Undo {
    /// Turns records that have just been read from the buffer into those that it had at the time.
    pub(super) fn restore(&self, records: Log) -> Log {
        let saved = self.saved.lock();
        if saved.is_empty() {
            return records;
        }
        let mut restored = Log::default();
        for (key, stored) in records.records() {
            let former = saved.get(key).map_or(Some(stored), |former| former.as_ref().map(Option::as_deref));
            former.into_iter().for_each(|stored| restored.push((key, stored)));
        }
        restored
    }
}

#[derive(Default)]
pub struct OpenSnapshots(Mutex<Vec<Arc<Undo>>>);

impl OpenSnapshots {
    /// Call it before the log is written to the buffer.
    pub fn save_overwritten(&self, buffer: &Arc<Buffer>, family: Family, log: &Log) {
        let is_affected =
            |undo: &&Arc<Undo>| undo.families.contains(&family) && Arc::ptr_eq(&undo.buffer, buffer);
        for undo in self.0.lock().iter().filter(is_affected) {
            for (key, _) in
                log.records().filter(|(key, _)| *undo.keys.start <= **key && **key < *undo.keys.end)
            {
                undo.saved
                    .lock()
                    .entry(key.to_vec())
                    .or_insert_with(|| buffer.get(family, key, <[u8]>::to_vec));
            }
        }
    }

    /// Call it before the keys are cleared or replaced.
    pub fn void(&self, span: &Span) {
        for undo in self.0.lock().iter() {
            let keys = undo.families[0].bounds(span);
            if undo.keys.start < keys.end && keys.start < undo.keys.end {
                undo.is_void.store(true, Ordering::SeqCst);
            }
        }
    }
}
