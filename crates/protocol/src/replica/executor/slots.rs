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
use tessera_model::{
    Cell, CellView, Key, OVERHEAD_BYTES, Position, READ_BYTES_MAX, RangeId, Row, Spans, Timestamp,
    VALUE_BYTES_MAX,
};

use super::queue::Queue;
use crate::SlotId;
use crate::body::{Access, Body};
use crate::context::{Context, Reading};
use crate::disk::{ReadId, ReadWork};
use crate::marks::Mark;

/// So many cells can be loaded without a look at their sizes: an outcome, and values that are within the limit.
const FEW_CELLS: usize = 1 + READ_BYTES_MAX / VALUE_BYTES_MAX;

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

pub(crate) struct Slot {
    pub cell: Cell,
    pub queue: Queue,
    hash: u64,
    witnessed: Mark,
    content: Content,
    pins: u32,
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
    /// As the body numbers its cells.
    pub touches: SmallVec<[Touch; 6]>,
    /// What its scans cover.
    pub spans: Spans,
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

    /// Returns the read to ask the disk for, unless the content is known or on its way.
    fn begin_load(
        &mut self,
        context: &mut Context,
        range: RangeId,
        id: SlotId,
        awaited: bool,
    ) -> Option<ReadId> {
        match &mut self.content {
            Content::Known(_) => {}
            Content::Loading(_, already) => *already |= awaited,
            Content::Unknown => {
                let read = context.reads.begin(range, Reading::Load(id));
                self.content = Content::Loading(read, awaited);
                return Some(read);
            }
        }
        None
    }

    pub fn is_in(&self, spans: &Spans) -> bool {
        matches!(&self.cell, Cell::Value(key) if spans.contains(key))
    }
}

impl Slots {
    pub fn pin(&mut self, cell: CellView) -> SlotId {
        self.pin_with(cell, CellView::to_cell)
    }

    #[inline]
    fn pin_with<'a>(&mut self, cell: CellView<'a>, keep: impl FnOnce(CellView<'a>) -> Cell) -> SlotId {
        let (slots, hash) = (&mut self.slots, foldhash::fast::FixedState::default().hash_one(cell));
        let entry = self.index.entry(hash, |&id| slots[id].cell.view() == cell, |&id| slots[id].hash);
        let slot = || Slot {
            cell: keep(cell),
            hash,
            queue: Queue::default(),
            witnessed: Mark::default(),
            content: Content::Unknown,
            pins: 0,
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

    /// Replaces the footprint, whose slots are not unpinned.
    pub fn pin_body(&mut self, body: &Body, footprint: &mut Footprint) {
        if body.has_scans() {
            footprint.spans = body.scans().map(|scan| scan.span).collect();
        }
        footprint.touches.clear();
        for (cell, Access { reads, writes }) in body.cells() {
            let slot = self.pin_with(cell, |cell| cell.to_cell_within(body.bytes()));
            footprint.touches.push(Touch { slot, reads, writes });
        }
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
        if let Some(read) = slot.begin_load(context, range, id, awaited) {
            context.reads.load(read, slot.cell.clone());
        }
        slot.row().is_some()
    }

    /// Likewise for what a share reads. Its evaluation stops at the value that takes it over
    /// [`READ_BYTES_MAX`], so those behind that one are not needed.
    pub fn load_share(
        &mut self,
        context: &mut Context,
        range: RangeId,
        footprint: &Footprint,
        awaited: bool,
    ) -> bool {
        let reads = footprint.touches.iter().filter(|touch| touch.reads).map(|touch| touch.slot);
        let is_few = reads.clone().count() <= FEW_CELLS;
        let (mut known, mut bytes, mut many) = (true, 0, Vec::new());
        for id in reads {
            if is_few || matches!(self.slots[id].cell, Cell::Outcome(_)) {
                known &= self.load(context, range, id, awaited);
            } else if bytes <= READ_BYTES_MAX {
                let slot = &mut self.slots[id];
                many.extend(
                    slot.begin_load(context, range, id, awaited && known)
                        .map(|read| (read, slot.cell.clone())),
                );
                known &= slot.row().is_some();
                bytes += slot.row().flatten().map_or(0, |row| row.value.len());
            }
        }
        context.output.reads.extend((!many.is_empty()).then_some(ReadWork::LoadFirst(many)));
        known
    }

    /// Returns the slot if it was awaited. The store may have left the cell out, a write may have
    /// overtaken the load, or a copy voided it.
    pub fn on_loaded(&mut self, read: ReadId, id: SlotId, loaded: Option<Option<Row>>) -> Option<&Slot> {
        let slot = self.slots.get_mut(id)?;
        let Content::Loading(ours, awaited) = slot.content else { return None };
        if ours != read {
            return None;
        }
        slot.content = loaded.map_or(Content::Unknown, Content::Known);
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

    /// The rows of the spans that the store may lack, so that a scan need not wait for a sync while
    /// their writers wait for it. `None` if they are too many, and the store had better catch up.
    pub fn unstored(&self, context: &Context, spans: &Spans) -> Option<Vec<(Key, Option<Row>)>> {
        let (stored, mut room) = (context.journal.stored(), context.limits.chunk_bytes);
        let written = self.unstored.iter().rev().take_while(|(position, _)| *position > stored);
        let copy = |slot: &Slot| {
            room = room.checked_sub(slot.cell.key().len() + OVERHEAD_BYTES)?;
            Some((slot.cell.key().clone(), slot.row()?.cloned()))
        };
        written.map(|(_, id)| &self.slots[*id]).filter(|slot| slot.is_in(spans)).map(copy).collect()
    }

    pub fn within<'a>(&'a self, spans: &'a Spans) -> impl Iterator<Item = &'a Slot> {
        let slots = (!spans.is_empty()).then(|| self.slots.values()).into_iter().flatten();
        slots.filter(|slot| !slot.queue.is_empty() && slot.is_in(spans))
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
