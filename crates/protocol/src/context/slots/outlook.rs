//! What stands ahead of an attempt, for its executor and for the overload policy.

use tessera_model::{Age, Spans, Timestamp, Version};

use super::{Footprint, Head, Heads, Owner, Slot, Slots, Touch, Waiter};
use crate::format::attempt::ShareId;

/// An attempt whose scans have yet to be read, and are still wanted.
pub(crate) struct QueuedScan {
    pub waiter: Waiter,
    pub age: Age,
    spans: Spans,
    heads: Heads,
}

impl QueuedScan {
    pub fn new(waiter: Waiter, Footprint { spans, age, .. }: &Footprint) -> Self {
        Self { waiter, age: *age, heads: Heads::of(spans), spans: spans.clone() }
    }

    pub fn has(&self, slot: &Slot) -> bool {
        slot.is_in(&self.spans)
    }

    pub fn overlaps(&self, spans: &Spans) -> bool {
        self.spans.iter().any(|ours| spans.iter().any(|theirs| ours.overlaps(theirs)))
    }

    /// The head is the slot's.
    #[inline(always)]
    pub(super) fn covers(&self, head: Head, slot: &Slot) -> bool {
        self.heads.include(head) && slot.is_in(&self.spans)
    }
}

/// A look at whatever one attempt may have to wait for.
#[derive(Clone, Copy)]
pub(crate) struct Outlook<'a> {
    slots: &'a Slots,
    owner: Owner,
    scans: &'a [QueuedScan],
    footprint: &'a Footprint,
    /// The attempt stands in the queues of its cells.
    is_queued: bool,
}

impl<'a> Outlook<'a> {
    pub fn new(
        slots: &'a Slots,
        owner: Owner,
        scans: &'a [QueuedScan],
        footprint: &'a Footprint,
        is_queued: bool,
    ) -> Self {
        Self { slots, owner, scans, footprint, is_queued }
    }

    /// Each with how the attempt uses it.
    pub fn cells(self) -> impl Iterator<Item = (&'a Slot, Touch)> {
        let table = self.slots.of(self.footprint);
        self.footprint.touches.iter().map(move |&touch| (&table[touch.slot], touch))
    }

    /// Leaves out those on which it can meet no other attempt, which are most of a bundle's.
    #[inline(always)]
    pub fn contested_cells(self) -> impl Iterator<Item = (&'a Slot, Touch)> {
        let (table, Self { scans, is_queued, .. }) = (self.slots.of(self.footprint), self);
        let may_be_scanned = move |id| scans.iter().any(|scan| scan.heads.include(table.tenancy.head(id)));
        let is_contested = move |id| table.is_crowded(id) || !is_queued || may_be_scanned(id);
        let touches = self.footprint.touches.iter().filter(move |touch| is_contested(touch.slot));
        touches.map(move |&touch| (&table[touch.slot], touch))
    }

    /// Those within its scans that have a queue.
    pub fn scanned_cells(self) -> impl Iterator<Item = &'a Slot> {
        self.slots.within(self.owner, &self.footprint.spans)
    }

    /// How many attempts with scans are lined up in the whole range.
    pub fn scans(self) -> usize {
        self.scans.len()
    }

    /// A scan that a writer of the cell would wait for at this place.
    pub fn scan_ahead(self, slot: &Slot, place: Version) -> Option<ShareId> {
        self.scans_ahead(slot, place).next()
    }

    pub fn scans_ahead(self, slot: &Slot, place: Version) -> impl Iterator<Item = ShareId> {
        self.scans_of(slot).filter(move |waiter| waiter.place < place).map(Waiter::id)
    }

    /// Those that cover the cell.
    pub fn scans_of(self, slot: &Slot) -> impl Iterator<Item = &'a Waiter> {
        let head = if self.scans.is_empty() { Head::default() } else { Head::of(slot.cell.view()) };
        self.scans.iter().filter(move |scan| scan.covers(head, slot)).map(|scan| &scan.waiter)
    }
}

/// What the overload policy asks about tallies.
impl Slot {
    /// Where its first waiter stands, if that is a tally and a read, or a write, conflicts with it.
    pub fn first_tally(&self, writes: bool) -> Option<Timestamp> {
        let first = self.queue.first().filter(|first| first.tally.is_some() && (writes || first.writes))?;
        Some(first.place.at)
    }

    /// As [`Queue::could_pass`](super::Queue::could_pass). A row that has yet to be loaded is taken to allow it.
    pub fn could_pass(&self, place: Version) -> bool {
        self.row().is_none() || self.integer().is_some_and(|value| self.queue.could_pass(value, place))
    }
}
