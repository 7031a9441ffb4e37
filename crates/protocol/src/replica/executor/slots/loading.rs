//! Having the contents of slots read from the store.

use tessera_model::warm::warm;
use tessera_model::{Cell, READ_BYTES_MAX, RangeId, Row, VALUE_BYTES_MAX};

use super::{Footprint, SlotId, Slots};
use crate::context::Reads;
use crate::disk::ReadId;
use crate::replica::executor::Queue;

/// So many cells can be loaded without a look at their sizes: an outcome, and values that are within the limit.
const FEW_CELLS: usize = 1 + READ_BYTES_MAX / VALUE_BYTES_MAX;

pub(super) enum Content {
    Unknown,
    /// With whether anything is held up by it.
    Loading(ReadId, bool),
    Known(Option<Row>),
}

impl Slots {
    /// Returns the read to ask the disk for, unless the content is known or on its way. A read's number
    /// has its slot in the lower half, and in the upper what tells it from the slot's other reads.
    #[inline]
    fn begin_load(&mut self, id: SlotId, awaited: bool) -> Option<(ReadId, Cell)> {
        let slot = &mut self.slots[id.index()];
        match &mut slot.content {
            Content::Known(_) => {}
            Content::Loading(_, already) => *already |= awaited,
            Content::Unknown => {
                self.loads_begun = self.loads_begun.wrapping_add(1);
                let read = ReadId(u64::from(self.loads_begun) << 32 | u64::from(id.0));
                slot.content = Content::Loading(read, awaited);
                return Some((read, slot.cell.clone()));
            }
        }
        None
    }

    /// Returns whether the content is known, and has it loaded if not. If it is `awaited`, its replica
    /// hears when it comes.
    #[inline]
    pub(in crate::replica::executor) fn load(
        &mut self,
        reads: &mut Reads,
        id: SlotId,
        awaited: bool,
    ) -> bool {
        self.begin_load(id, awaited).into_iter().for_each(|load| reads.load(load));
        self[id].row().is_some()
    }

    /// Likewise for what a share reads. Its evaluation stops at the value that takes it over
    /// [`READ_BYTES_MAX`], so those behind that one are not needed.
    pub(in crate::replica::executor) fn load_share(
        &mut self,
        reads: &mut Reads,
        footprint: &Footprint,
        awaited: bool,
    ) -> bool {
        let needed = footprint.touches.iter().filter(|touch| touch.reads).map(|touch| touch.slot);
        let is_few = needed.clone().count() <= FEW_CELLS;
        let (mut known, mut bytes, mut many) = (true, 0, Vec::new());
        for id in needed {
            if is_few || matches!(self[id].cell, Cell::Outcome(_)) {
                known &= self.load(reads, id, awaited);
            } else if bytes <= READ_BYTES_MAX {
                many.extend(self.begin_load(id, awaited && known));
                known &= self[id].row().is_some();
                bytes += self[id].row().flatten().map_or(0, |row| row.value.len());
            }
        }
        reads.load_first(many);
        known
    }

    pub(in crate::replica) fn warm_loading(&self, read: ReadId) {
        self.slots.get(slot_of(read).index()).into_iter().for_each(|slot| warm(&slot.content));
    }

    /// Returns the slot's range and queue if it was awaited. The store may have left the cell out, a write may have
    /// overtaken the load, or a copy voided it.
    #[inline]
    pub(in crate::replica) fn on_loaded(
        &mut self,
        read: ReadId,
        loaded: Option<Option<Row>>,
    ) -> Option<(RangeId, &Queue)> {
        let slot = self.slots.get_mut(slot_of(read).index())?;
        let Content::Loading(ours, awaited) = slot.content else { return None };
        if ours != read {
            return None;
        }
        slot.content = loaded.map_or(Content::Unknown, Content::Known);
        let holding = awaited.then(|| self.owners.get(slot.owner))??;
        Some((holding.range, &slot.queue))
    }
}

fn slot_of(read: ReadId) -> SlotId {
    SlotId(read.0 as u32)
}
