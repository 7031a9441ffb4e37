//! All rows as they were between two batches, for as long as a snapshot of the cluster lasts.
//!
//! A pin ends the newest buffer, so that nothing which it reads ever changes, and costs the writer nothing afterwards. Once
//! exactly its buffers are drained, a snapshot of the tables takes their place. It then holds no memory, and of the disk
//! only the rows that have been overwritten since.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_format::snapshot::PinId;
use tessera_model::Age;

use super::Rows;
use super::buffer::Buffer;
use crate::cell::Family;
use crate::tables::{Hold, TablesSnapshot};

#[derive(Default)]
pub struct Pins(Mutex<BTreeMap<PinId, Arc<Pin>>>);

/// It must not outlive the rows that it is of.
pub struct Pin {
    /// Newest first.
    pub buffers: Vec<Arc<Buffer>>,
    pub tables: TablesSnapshot<'static>,
    hold: Hold,
}

impl Pin {
    fn take(rows: &Rows, buffers: Vec<Arc<Buffer>>, hold: Hold) -> Arc<Self> {
        Arc::new(Self { buffers, tables: rows.tables.snapshot_for_pin(), hold })
    }
}

impl Rows {
    /// Returns the weight of the buffer that it has ended, which then wants a drain.
    pub fn pin(&self, id: PinId, age: Age) -> usize {
        let hold = self.tables.expiry.lock().hold(age);
        let (writing, weight) = (self.begin_writing(), self.newest().weight());
        if weight > 0 {
            self.put_on_top(self.fresh_buffer(), &writing);
        }
        let mut pins = self.pins.0.lock();
        let is_undrained =
            |buffer: &&Arc<Buffer>| !Family::ALL.iter().all(|&family| buffer.is_adopted(family));
        let buffers = self.buffers()[1..].iter().filter(is_undrained).cloned().collect();
        pins.insert(id, Pin::take(self, buffers, hold));
        weight
    }

    pub fn unpin(&self, id: PinId) {
        let _freed_unlocked = self.pins.0.lock().remove(&id);
    }

    /// Lends the pin, unless it has been let go.
    pub fn with_pin<T>(&self, id: PinId, read: impl FnOnce(&Pin) -> T) -> Option<T> {
        let pin = self.pins.0.lock().get(&id)?.clone();
        Some(read(&pin))
    }

    /// Call it when the tables have this buffer, and no later one.
    pub(super) fn settle_pins(&self, drained: &Arc<Buffer>) {
        for pin in self.pins.0.lock().values_mut() {
            if pin.buffers.first().is_some_and(|newest| Arc::ptr_eq(newest, drained)) {
                *pin = Pin::take(self, vec![], pin.hold.clone());
            }
        }
    }
}
