//! The memory that the records of all a node's replicas take.
//!
//! A busy range forgets thousands of records at once, and freeing them in that turn would hold up every
//! other. So their drops are deferred, and each turn does a few.

use std::any::Any;

const SPARES_MAX: usize = 512;
const FREED_MIN: usize = 8;
const FREED_ONE_IN: usize = 64;

#[derive(Default)]
pub(crate) struct RecordMemory {
    bytes: usize,
    /// Of those, the writes that heavy attempts have computed.
    pub computed_bytes: usize,
    deferred_drops: Vec<Box<dyn Send>>,
    /// Some were deferred since the last call of `free_if_stale`.
    fresh: bool,
    /// Records that are blank. The one that was in use last is still in the processor's cache, and the allocator's is not.
    spares: Vec<Box<dyn Any + Send>>,
}

impl RecordMemory {
    /// What counts against `Limits::record_bytes`.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn charge(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    pub fn refund(&mut self, bytes: usize) {
        self.bytes -= bytes;
    }

    pub(super) fn totals(&self) -> [usize; 2] {
        [self.bytes, self.computed_bytes]
    }

    pub(super) fn set_totals(&mut self, totals: [usize; 2]) {
        [self.bytes, self.computed_bytes] = totals;
    }

    /// Takes in what a branch has charged, refunded and deferred since it had these totals.
    pub(super) fn join(&mut self, branch: &mut Self, at_fork: [usize; 2]) {
        self.set_totals([0, 1].map(|kind| self.totals()[kind] + branch.totals()[kind] - at_fork[kind]));
        branch.deferred_drops.drain(..).for_each(|record| self.drop_later(record));
    }

    pub fn blank<Record: Any + Default>(&mut self) -> Box<Record> {
        self.spares.pop().map_or_else(Box::default, |spare| spare.downcast().expect("records have one type"))
    }

    pub fn keep_blank(&mut self, record: Box<dyn Any + Send>) {
        if self.spares.len() < SPARES_MAX {
            self.spares.push(record);
        }
    }

    pub fn drop_later(&mut self, record: Box<dyn Send>) {
        self.deferred_drops.push(record);
        self.fresh = true;
    }

    pub fn free_some(&mut self) {
        let count = self.deferred_drops.len();
        self.deferred_drops.truncate(count.saturating_sub(FREED_MIN + count / FREED_ONE_IN));
    }

    pub fn free_all(&mut self) {
        (self.deferred_drops, self.fresh) = (Vec::new(), false);
    }

    /// A node that has fallen idle has too few turns to do it by degrees.
    pub fn free_if_stale(&mut self) {
        if !std::mem::take(&mut self.fresh) {
            self.free_all();
        }
    }
}
