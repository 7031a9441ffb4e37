//! Lining attempts up in the queues of their cells, and finding what holds one up.
//!
//! Scans stand in no queue, and are compared with all of them.

use super::Replica;
use super::queue::Waiter;
use super::slots::{Footprint, Touch};
use crate::Version;
use crate::attempt::ShareId;

impl Replica {
    /// Lines up an attempt, if it has a body and is still to be applied.
    pub(super) fn enqueue(&mut self, id: ShareId) {
        let record = self.records.get_mut(&id).expect("only a record is lined up");
        if let (Some(share), Some(work), None) = (&record.share, &mut record.work, &record.applied) {
            work.footprint = self.slots.pin_share(share);
            work.place = None;
            self.requeue(id);
        }
    }

    /// Puts an attempt that is lined up where its decision, or the lack of one, says.
    pub(super) fn requeue(&mut self, id: ShareId) {
        let record = &self.records[&id];
        let place = Version { at: record.committed_at().unwrap_or(id.attempt.time), attempt: id.attempt };
        self.runnable.extend(record.decision.map(|_| id));
        if record.share.is_none() || record.work.as_ref().is_none_or(|work| work.place == Some(place)) {
            return;
        }
        self.leave_queues(id);
        let record = self.records.get_mut(&id).expect("just read");
        let Some(work) = &mut record.work else { unreachable!("just read") };
        work.place = Some(place);
        let waiter = |writes| Waiter { place, generation: id.generation, writes };
        for touch in &work.footprint.touches {
            self.slots[touch.slot].queue.insert(waiter(touch.writes));
        }
        if !work.footprint.spans.is_empty() {
            self.scans.push((waiter(false), work.footprint.spans.clone()));
        }
    }

    /// Takes an attempt out of its queues for good.
    pub(super) fn dequeue(&mut self, id: ShareId) {
        self.leave_queues(id);
        self.latecomers.waiting.remove(&id);
        if let Some(work) = &mut self.records.get_mut(&id).expect("only a record is lined up").work {
            work.footprint.touches.drain(..).for_each(|touch| self.slots.unpin(touch.slot));
        }
    }

    fn leave_queues(&mut self, id: ShareId) {
        let record = self.records.get_mut(&id).expect("only a record is lined up");
        let Some(work) = &mut record.work else { return };
        let Some(place) = work.place.take() else { return };
        let Footprint { touches, spans, .. } = &work.footprint;
        for touch in touches {
            self.slots[touch.slot].queue.remove(place, &mut self.runnable);
        }
        if self.scans.is_empty() {
            return;
        }
        self.scans.retain(|(waiter, _)| waiter.id() != id);
        let writes_in = |span| touches.iter().any(|touch| touch.writes && self.slots[touch.slot].is_in(span));
        let freed = self.scans.iter().filter(|(waiter, span)| waiter.place > place && writes_in(span));
        self.runnable.extend(freed.map(|(waiter, _)| waiter.id()));
        let firsts = self.slots.within(spans).filter_map(|slot| slot.queue.first());
        self.runnable.extend(firsts.filter(|first| first.writes && first.place > place).map(Waiter::id));
    }

    /// An attempt that conflicts with the footprint and stands ahead of it.
    pub(super) fn blocker(
        &self,
        Footprint { touches, spans, .. }: &Footprint,
        place: Version,
    ) -> Option<ShareId> {
        let on_cell = |touch: &Touch| self.slots[touch.slot].queue.ahead(place, touch.writes);
        (touches.iter().find_map(|touch| on_cell(touch).or_else(|| self.scan_ahead(touch, place))))
            .or_else(|| self.slots.within(spans).find_map(|slot| slot.queue.ahead(place, false)))
    }

    pub(super) fn scan_ahead(&self, touch: &Touch, place: Version) -> Option<ShareId> {
        let mut scans = self.scans.iter().filter(|(waiter, _)| touch.writes && waiter.place < place);
        scans.find(|(_, span)| self.slots[touch.slot].is_in(span)).map(|(waiter, _)| waiter.id())
    }
}
