//! An attempt in the queues of all its cells. Waiters come and go only here, since the table notes which slots have any.

use tessera_model::Version;
use tessera_model::warm::warm;

use super::{Footprint, QueuedScan, Runnable, SLOTS_AHEAD, SlotId, Table, Touch, Waiter};
use crate::format::body::Tallies;

impl Table {
    /// Adds those who become calm by that to `freed`.
    #[inline(always)]
    pub fn join_queue(&mut self, id: SlotId, waiter: Waiter, freed: &mut Runnable) {
        let slot = &mut self.slots[id.index()];
        slot.queue.insert(waiter);
        slot.settle(freed);
        self.tenancy.set_waiters(id, slot.queue.len());
    }

    /// Adds those whom the attempt has held up to `freed`.
    pub fn leave_queues(&mut self, footprint: &Footprint, place: Version, freed: &mut Runnable) {
        for (cell, touch) in footprint.touches.iter().enumerate() {
            self.warm_ahead(&footprint.touches, cell);
            let slot = &mut self.slots[touch.slot.index()];
            slot.queue.remove(place, freed);
            slot.settle(freed);
            self.tenancy.set_waiters(touch.slot, slot.queue.len());
        }
    }

    /// Those with which the attempt stands at this place.
    pub fn tallies_at(&self, footprint: &Footprint, place: Version) -> Tallies {
        let tally = |touch: &Touch| touch.is_tally.then(|| self[touch.slot].queue.tally_at(place))?;
        footprint.touches.iter().map(tally).collect()
    }

    /// Whether the attempt writes a cell that the scan covers.
    pub fn writes_in(&self, footprint: &Footprint, scan: &QueuedScan) -> bool {
        let is_covered = |id| scan.covers(self.tenancy.head(id), &self[id]);
        footprint.touches.iter().any(|touch| touch.writes && is_covered(touch.slot))
    }

    #[inline(always)]
    pub fn is_crowded(&self, id: SlotId) -> bool {
        self.tenancy.is_crowded(id)
    }

    /// Call it at each cell in turn, in the first pass over a share that has waited. Its slots have gone cold since.
    #[inline(always)]
    pub(super) fn warm_ahead(&self, touches: &[Touch], cell: usize) {
        if let Some(later) = touches.get(cell + SLOTS_AHEAD) {
            warm(&self[later.slot]);
        }
    }
}
