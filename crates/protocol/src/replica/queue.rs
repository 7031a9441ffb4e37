//! Who goes first: for each cell, a queue of the attempts that have yet to be applied.
//!
//! A committed attempt stands at its timestamp. An undecided one stands at its id, the earliest
//! place it can end up in, and so holds up whatever it might precede. Nothing waits for anything
//! behind it, so there are no cycles. Scans stand in no queue, and are compared with all of them.

use smallvec::SmallVec;

use super::Replica;
use crate::attempt::{Share, ShareId, Touch};
use crate::{Cell, GenerationId, HashMap, Span, Timestamp, Version};

#[derive(Default)]
pub(super) struct Queues {
    by_cell: HashMap<Cell, SmallVec<[Waiter; 1]>>,
    scans: Vec<(Waiter, Span)>,
    /// The attempts that may be able to go further.
    pub runnable: Vec<ShareId>,
}

#[derive(Clone, Copy)]
struct Waiter {
    place: Version,
    generation: GenerationId,
    writes: bool,
}

impl Waiter {
    fn id(self) -> ShareId {
        ShareId { generation: self.generation, attempt: self.place.attempt }
    }
}

fn in_span(cell: &Cell, span: &Span) -> bool {
    matches!(cell, Cell::Value(key) if span.contains(key))
}

/// The first waiter ahead of `place` that conflicts with a read, or with a write.
fn ahead(queue: &[Waiter], place: Version, writes: bool) -> Option<ShareId> {
    queue
        .iter()
        .take_while(|waiter| waiter.place < place)
        .find(|waiter| writes || waiter.writes)
        .map(|waiter| waiter.id())
}

/// The waiters that nothing in this queue holds up: one writer, or a run of readers.
fn front(queue: &[Waiter]) -> impl Iterator<Item = ShareId> {
    let count = queue.iter().take_while(|waiter| !waiter.writes).count().max(1);
    queue.iter().take(count).map(|waiter| waiter.id())
}

impl Queues {
    fn insert(&mut self, share: &Share, touches: &[Touch], place: Version) {
        let waiter = |writes| Waiter { place, generation: share.id.generation, writes };
        for touch in touches {
            let queue = self.by_cell.entry(touch.cell.clone()).or_default();
            queue.insert(queue.partition_point(|other| other.place < place), waiter(touch.writes));
        }
        self.scans.extend(share.scans().map(|scan| (waiter(false), scan.span.clone())));
    }

    fn remove(&mut self, share: &Share, touches: &[Touch], place: Version) {
        for touch in touches {
            let queue = self.by_cell.get_mut(&touch.cell).expect("a queued attempt is in all its queues");
            if queue.len() == 1 {
                self.by_cell.remove(&touch.cell);
                continue;
            }
            let index = queue.partition_point(|other| other.place < place);
            queue.remove(index);
            if touch.writes && ahead(queue, place, false).is_none() {
                self.runnable.extend(front(queue));
            } else if index == 0 && queue[0].writes {
                self.runnable.push(queue[0].id());
            }
        }
        self.scans.retain(|(waiter, _)| waiter.id() != share.id);
        let freed = self
            .scans
            .iter()
            .filter(|(_, span)| touches.iter().any(|touch| touch.writes && in_span(&touch.cell, span)));
        self.runnable.extend(freed.map(|(waiter, _)| waiter.id()));
        for scan in share.scans() {
            let covered = self.by_cell.iter().filter(|(cell, _)| in_span(cell, &scan.span));
            self.runnable.extend(covered.flat_map(|(_, queue)| front(queue)));
        }
    }

    /// An attempt that conflicts with the share and stands ahead of it.
    pub fn blocker(&self, share: &Share, touches: &[Touch], place: Version) -> Option<ShareId> {
        let on_cell = |touch: &Touch| ahead(&self.by_cell[&touch.cell], place, touch.writes);
        let scanning = |touch: &Touch| {
            let mut scans = self.scans.iter().filter(|(waiter, _)| touch.writes && waiter.place < place);
            scans.find(|(_, span)| in_span(&touch.cell, span)).map(|(waiter, _)| waiter.id())
        };
        let writing = |span| {
            self.by_cell
                .iter()
                .filter(|(cell, _)| in_span(cell, span))
                .find_map(|(_, queue)| ahead(queue, place, false))
        };
        (touches.iter().find_map(|touch| on_cell(touch).or_else(|| scanning(touch))))
            .or_else(|| share.scans().find_map(|scan| writing(&scan.span)))
    }

    pub fn has_writer_up_to(&self, cell: &Cell, at: Timestamp) -> bool {
        let place = Version { at: at.next(), ..Version::default() };
        self.by_cell.get(cell).is_some_and(|queue| ahead(queue, place, false).is_some())
    }

    /// Whether the touch would wait for something that has stood there since before this time.
    pub fn is_stuck(&self, touch: &Touch, since: Timestamp) -> bool {
        ahead(&self.by_cell[&touch.cell], Version { at: since, ..Version::default() }, touch.writes).is_some()
    }

    /// Gives back the memory of a burst, which every scan would otherwise have to walk through.
    pub fn shrink(&mut self) {
        if self.by_cell.capacity() > 8 * self.by_cell.len().max(64) {
            self.by_cell.shrink_to(2 * self.by_cell.len());
        }
    }
}

impl Replica {
    /// Lines up an attempt, if it has a body and is still to be applied.
    pub(super) fn enqueue(&mut self, id: ShareId) {
        let record = self.records.get_mut(&id).expect("only a record is lined up");
        let place = Version { at: record.committed_at().unwrap_or(id.attempt.time), attempt: id.attempt };
        if let (Some(share), Some(work), None) = (&record.share, &mut record.work, &record.applied) {
            if work.touches.is_empty() {
                work.touches = share.touches();
            }
            work.place = Some(place);
            self.queues.insert(share, &work.touches, place);
            if record.decision.is_some() {
                self.queues.runnable.push(id);
            }
        }
    }

    pub(super) fn dequeue(&mut self, id: ShareId) {
        let record = self.records.get_mut(&id).expect("only a record is lined up");
        if let (Some(share), Some(work)) = (&record.share, &mut record.work)
            && let Some(place) = work.place.take()
        {
            self.queues.remove(share, &work.touches, place);
        }
    }

    /// Moves an attempt that has just been committed to its timestamp.
    pub(super) fn requeue(&mut self, id: ShareId) {
        if self.records[&id].committed_at() == Some(id.attempt.time) {
            self.queues.runnable.push(id);
        } else {
            self.dequeue(id);
            self.enqueue(id);
        }
    }
}
