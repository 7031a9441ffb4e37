//! The scans that a node's store has open.
//!
//! A scan's size is known only once it has been read. But its snapshot costs little and holds up no writer, so it
//! can wait there until the pages before it have left, and until the processor has time for it.

use std::collections::{BTreeSet, VecDeque};

use tessera_model::{AttemptId, Instant};

use super::Context;
use crate::Timing;
use crate::context::report::Chore;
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
    /// Those that have yet to get their turn at the processor, if they are large. Oldest first.
    unpaid: VecDeque<(ReadId, Instant)>,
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
        self.unpaid.push_back((read, now));
    }

    pub fn is_open(&self, read: ReadId) -> bool {
        self.all.iter().any(|(_, other, _)| *other == read)
    }

    pub fn has(&self, share: ShareId) -> bool {
        self.all.iter().any(|(other, ..)| *other == share)
    }

    /// Returns the share's read, unless it has none open.
    pub fn close(&mut self, share: ShareId) -> Option<ReadId> {
        let index = self.all.iter().position(|(other, ..)| *other == share)?;
        let (_, read, _) = self.all.remove(index);
        self.unpaid.retain(|(other, _)| *other != read);
        Some(read)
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
        self.give_scans_their_turns();
        let unpaid = self.scans.unpaid.iter().map(|&(read, _)| read);
        let reads = waiting.into_iter().map(|(_, read, _)| read).chain(unpaid).collect();
        if reads != self.scans.deferred {
            self.scans.deferred.clone_from(&reads);
            self.output.deferred_scans =
                Some(DeferredScans { reads, small_bytes: self.limits.light_bytes() });
        }
    }

    /// A scan is charged only when it has been read, so a turn lets no more begin than the budget has cores for.
    fn give_scans_their_turns(&mut self) {
        if self.scans.unpaid.is_empty() {
            return;
        }
        let (now, patience) = (self.now(), self.timing.longest_chore_wait());
        let mut turns = self.pieces_due(Chore::Scan);
        while let Some((_, since)) =
            self.scans.unpaid.pop_front_if(|(_, since)| turns > 0 || now - *since >= patience)
        {
            turns = turns.saturating_sub(1);
            self.note_chore_wait(Chore::Scan, now - since);
        }
    }

    pub(super) fn next_scan_at(&self) -> Option<Instant> {
        let &(_, since) = self.scans.unpaid.front()?;
        let due = self.node.cpu.due_at(Chore::Scan, self.now()).max(self.now() + self.timing.easy_wait());
        Some(due.min(since + self.timing.longest_chore_wait()))
    }
}
