//! The scans that a node's store has open.
//!
//! A scan's size is known only once it has been read. But its snapshot costs little and holds up no writer, so it
//! can wait there until the pages before it have left.

use std::collections::BTreeSet;

use tessera_model::{AttemptId, Instant};

use super::Context;
use crate::Timing;
use crate::format::attempt::ShareId;
use crate::format::disk::{DeferredScans, ReadId, StoreWork};
use crate::format::envelope::ScanQueue;

/// The queue is long once so many scans are late, which is still enough to keep the store's threads busy.
/// Scans that memory answers are not late, however many come at once.
const LATE_LONG: usize = 16;
const LATE_FULL: usize = 256;

/// The scans that the store is reading or has yet to read.
#[derive(Default)]
pub(crate) struct OpenScans {
    /// Oldest first.
    all: Vec<(ShareId, ReadId, Instant)>,
    /// These do not wait for the disk, and so are no reason to refuse others.
    deferred: BTreeSet<ReadId>,
}

impl OpenScans {
    fn queue(&self, now: Instant, timing: &Timing) -> ScanQueue {
        let late = self.all.iter().take_while(|(.., since)| now - *since >= timing.scan_lateness());
        match late.filter(|(_, read, _)| !self.deferred.contains(read)).take(LATE_FULL).count() {
            ..LATE_LONG => ScanQueue::Short,
            LATE_LONG..LATE_FULL => ScanQueue::Long,
            _ => ScanQueue::Full,
        }
    }

    pub fn open(&mut self, share: ShareId, read: ReadId, now: Instant) {
        self.all.push((share, read, now));
    }

    pub fn has(&self, share: ShareId) -> bool {
        self.all.iter().any(|(other, ..)| *other == share)
    }

    /// Returns the share's read, unless it has none open.
    pub fn close(&mut self, share: ShareId) -> Option<ReadId> {
        let index = self.all.iter().position(|(other, ..)| *other == share)?;
        Some(self.all.remove(index).1)
    }
}

impl Context {
    pub fn scan_queue(&self) -> ScanQueue {
        self.scans.queue(self.now(), &self.timing)
    }

    /// Call it at the end of every turn. `has_room` speaks for the attempts that this node coordinates.
    pub fn defer_scans(&mut self, has_room: impl Fn(AttemptId) -> bool) {
        let must_wait = |id: AttemptId| !has_room(id) || !self.has_room_for_results(id.coordinator);
        let (overdue, waiting): (Vec<_>, Vec<_>) = (self.scans.all.iter().copied())
            .filter(|(id, ..)| must_wait(id.attempt))
            .partition(|&(.., since)| self.now() - since >= self.timing.request);
        // Their calls have ended.
        for (id, read, _) in overdue {
            self.scans.close(id);
            self.output.store.push(StoreWork::Withdraw(read));
        }
        let reads = waiting.into_iter().map(|(_, read, _)| read).collect();
        if reads != self.scans.deferred {
            self.scans.deferred.clone_from(&reads);
            self.output.deferred_scans =
                Some(DeferredScans { reads, small_bytes: self.limits.light_bytes() });
        }
    }
}
