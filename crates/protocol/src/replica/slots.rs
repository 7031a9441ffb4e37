//! The cells that are in use: by attempts, by reads, or by writes that the store does not have yet.
//!
//! Each has one *slot*, with its content and its queue, for as long as anything has it pinned. An
//! attempt looks its cells up once and then goes by their slots. Nothing is kept for later, so the
//! table stays small enough for the processor's cache, and a hot balance is in it all the same.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::{Index, IndexMut};

use hashbrown::HashTable;
use slotmap::SlotMap;
use smallvec::SmallVec;

use super::queue::Queue;
use crate::attempt::{Access, Share};
use crate::context::{Context, Reading};
use crate::disk::{ReadId, ScanRead};
use crate::marks::Mark;
use crate::{Cell, OVERHEAD_BYTES, Position, RangeId, Row, SlotId, Span, Timestamp};

#[derive(Default)]
pub(super) struct Slots {
    slots: SlotMap<SlotId, Slot>,
    index: HashTable<SlotId>,
    /// One pin for each write, until the store has come to its position.
    unstored: VecDeque<(Position, SlotId)>,
    /// What was witnessed for slots that are gone. It counts for every cell (H4), and is by then old
    /// enough that few attempts come in below it.
    released: Mark,
}

pub(super) struct Slot {
    pub cell: Cell,
    pub queue: Queue,
    hash: u64,
    witnessed: Mark,
    content: Content,
    pins: u32,
    /// Where it is in the footprint that was made last, if it is there.
    touch: u16,
}

enum Content {
    Unknown,
    /// With whether an attempt is held up by it.
    Loading(ReadId, bool),
    Known(Option<Row>),
}

/// The slots of one share, all pinned.
#[derive(Default)]
pub(super) struct Footprint {
    /// Each cell once.
    pub touches: SmallVec<[Touch; 6]>,
    /// The touch of each guard, of each operation but the scans, and of the claim.
    pub uses: SmallVec<[u16; 8]>,
}

#[derive(Clone, Copy)]
pub(super) struct Touch {
    pub slot: SlotId,
    /// What the cell held before matters.
    pub reads: bool,
    pub writes: bool,
}

impl Slot {
    /// `None` until it is loaded.
    pub fn row(&self) -> Option<Option<&Row>> {
        if let Content::Known(row) = &self.content { Some(row.as_ref()) } else { None }
    }

    pub fn is_in(&self, span: &Span) -> bool {
        matches!(&self.cell, Cell::Value(key) if span.contains(key))
    }
}

impl Slots {
    pub fn pin(&mut self, cell: Cell) -> SlotId {
        let (slots, hash) = (&mut self.slots, foldhash::fast::FixedState::default().hash_one(&cell));
        let entry = self.index.entry(hash, |&id| slots[id].cell == cell, |&id| slots[id].hash);
        let slot = || Slot {
            cell,
            hash,
            queue: Queue::default(),
            witnessed: Mark::default(),
            content: Content::Unknown,
            pins: 0,
            touch: 0,
        };
        let id = *entry.or_insert_with(|| slots.insert(slot())).get();
        slots[id].pins += 1;
        id
    }

    pub fn unpin(&mut self, id: SlotId) {
        let slot = &mut self.slots[id];
        slot.pins -= 1;
        if slot.pins == 0 {
            self.released.raise(slot.witnessed);
            self.index.find_entry(slot.hash, |&other| other == id).expect("every slot is indexed").remove();
            self.slots.remove(id);
        }
    }

    pub fn pin_share(&mut self, share: &Share) -> Footprint {
        let mut footprint = Footprint::default();
        share.for_each_access(|cell, access| self.touch(&mut footprint, cell, access));
        footprint
    }

    fn touch(
        &mut self,
        Footprint { touches, uses }: &mut Footprint,
        cell: Cell,
        Access { reads, writes }: Access,
    ) {
        let id = self.pin(cell);
        let slot = &mut self.slots[id];
        if let Some(earlier) = touches.get_mut(usize::from(slot.touch)).filter(|touch| touch.slot == id) {
            earlier.reads |= reads;
            earlier.writes |= writes;
            slot.pins -= 1;
        } else {
            slot.touch = touches.len() as u16;
            touches.push(Touch { slot: id, reads, writes });
        }
        uses.push(slot.touch);
    }

    pub fn witness(&mut self, touch: &Touch, at: Timestamp) {
        self.slots[touch.slot].witnessed.raise(Mark::new(at, touch.writes));
    }

    /// The highest timestamp witnessed for anything that may conflict with the touch.
    pub fn conflicting(&self, touch: &Touch) -> Timestamp {
        self.slots[touch.slot]
            .witnessed
            .conflicting(touch.writes)
            .max(self.released.conflicting(touch.writes))
    }

    /// Returns whether the content is known, and has it loaded if not. If it is `awaited`, the
    /// front of its queue runs when it comes.
    pub fn load(&mut self, context: &mut Context, range: RangeId, id: SlotId, awaited: bool) -> bool {
        let slot = &mut self.slots[id];
        match &mut slot.content {
            Content::Known(_) => return true,
            Content::Loading(_, already) => *already |= awaited,
            Content::Unknown => {
                let read = context.begin_read(range, Reading::Load(id));
                context.loads.push((read, slot.cell.clone()));
                slot.content = Content::Loading(read, awaited);
            }
        }
        false
    }

    /// Returns the slot if it was awaited. A write may have overtaken the load, or a copy voided it.
    pub fn on_loaded(&mut self, read: ReadId, id: SlotId, row: Option<Row>) -> Option<&Slot> {
        let slot = self.slots.get_mut(id)?;
        let Content::Loading(ours, awaited) = slot.content else { return None };
        if ours != read {
            return None;
        }
        slot.content = Content::Known(row);
        awaited.then_some(slot)
    }

    /// Takes a write that is in the journal at `position`.
    pub fn write(&mut self, id: SlotId, row: Option<Row>, position: Position) {
        let slot = &mut self.slots[id];
        slot.content = Content::Known(row);
        slot.pins += 1;
        self.unstored.push_back((position, id));
    }

    pub fn on_stored(&mut self, stored: Position) {
        while let Some((_, id)) = self.unstored.pop_front_if(|(position, _)| *position <= stored) {
            self.unpin(id);
        }
        // Every scan walks the whole table, so the memory of a burst is given back.
        if self.slots.is_empty() && self.slots.capacity() > 256 {
            *self = Self { released: self.released, ..Self::default() };
        }
    }

    /// Gives each scan the rows that the store may lack, so that it need not wait for a sync while the
    /// span's writers wait for it. `None` if they are too many, and the store had better catch up.
    pub fn add_unstored(&self, context: &Context, scans: &mut [ScanRead]) -> Option<()> {
        let (stored, mut room) = (context.journal.stored(), context.limits.chunk_bytes);
        for scan in scans {
            let written = self.unstored.iter().rev().take_while(|(position, _)| *position > stored);
            for slot in written.map(|(_, id)| &self.slots[*id]).filter(|slot| slot.is_in(&scan.span)) {
                room = room.checked_sub(slot.cell.key().len() + OVERHEAD_BYTES)?;
                scan.unstored.push((slot.cell.key().clone(), slot.row()?.cloned()));
            }
            scan.unstored.sort_unstable_by(|(a, _), (b, _)| if scan.reverse { b.cmp(a) } else { a.cmp(b) });
            scan.unstored.dedup_by(|(a, _), (b, _)| a == b);
        }
        Some(())
    }

    pub fn within<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a Slot> {
        self.slots.values().filter(|slot| !slot.queue.is_empty() && slot.is_in(span))
    }

    /// The store's rows were replaced.
    pub fn void(&mut self) {
        self.slots.values_mut().for_each(|slot| slot.content = Content::Unknown);
    }
}

impl Index<SlotId> for Slots {
    type Output = Slot;
    fn index(&self, id: SlotId) -> &Slot {
        &self.slots[id]
    }
}

impl IndexMut<SlotId> for Slots {
    fn index_mut(&mut self, id: SlotId) -> &mut Slot {
        &mut self.slots[id]
    }
}
