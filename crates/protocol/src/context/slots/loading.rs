//! Having the contents of slots read from the store.
//!
//! A row's size is known only once it is loaded. So rows that come while too many are kept are *dropped*, and all but their
//! size forgotten. Each is loaded again for an attempt that is ready, and is then kept until that has been evaluated.
//! A row that was written here is treated the same once the store has it, since a later attempt may keep its slot for long.
//! An integer is never dropped. A tally needs it again to be applied, and its version does not show whether the store has it (Q4).

use std::collections::VecDeque;

use tessera_model::warm::warm;
use tessera_model::{Age, Cell, Expiry, Position, READ_BYTES_MAX, RangeId, Row, VALUE_BYTES_MAX, Version};

use super::{Footprint, Slot, SlotId, Table, Touch};
use crate::Limits;
use crate::context::Reads;
use crate::format::body::Tally;
use crate::format::disk::ReadId;

/// So many cells of each rider can be loaded without a look at their sizes: an outcome, and values that are within the limit.
const FEW_CELLS: usize = 1 + READ_BYTES_MAX / VALUE_BYTES_MAX;

pub(super) enum Content {
    Unknown,
    /// The store has a value of so many bytes.
    Dropped(usize, Expiry),
    /// With whether anything is held up by it, and its size if it was dropped before.
    Loading {
        read: ReadId,
        awaited: bool,
        again: Option<u32>,
        /// If so, that of the row.
        expiry: Expiry,
    },
    Known(Option<Row>),
    /// As the store has it, and large enough to count.
    Counted(Row),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    /// Nothing waits for the rows yet.
    Ahead,
    /// Their replica hears when they come.
    Now,
    /// The same, and those that were dropped are loaded too.
    Again,
}

/// The memory that loaded rows take.
#[derive(Default)]
pub(super) struct Loaded {
    bytes: usize,
    bytes_max: usize,
    reloading_bytes: usize,
    reloading_bytes_max: usize,
    uncounted_bytes_max: usize,
    /// The writes that will count once the store has come to their positions.
    written: VecDeque<(Position, SlotId, Version)>,
}

impl Loaded {
    /// Each lane has an equal part of the limits.
    pub fn new(limits: &Limits, lanes: usize) -> Self {
        Self {
            bytes_max: limits.loaded_bytes() / lanes,
            reloading_bytes_max: limits.heavy_bytes() / lanes,
            uncounted_bytes_max: limits.uncounted_row_bytes(),
            ..Self::default()
        }
    }

    #[inline]
    fn counts(&self, row: &Row) -> bool {
        row.value.len() > self.uncounted_bytes_max && row.value.integer().is_none()
    }

    #[inline]
    pub fn note_written(&mut self, id: SlotId, row: &Row, position: Position) {
        if self.counts(row) {
            self.written.push_back((position, id, row.version));
        }
    }

    /// For a row that is large enough to count, and that the store has.
    fn keep_or_drop(&self, row: Row) -> Content {
        if self.bytes <= self.bytes_max {
            Content::Counted(row)
        } else {
            Content::Dropped(row.value.len(), row.expiry)
        }
    }

    /// The sum that the content counts towards, and with how much.
    #[inline]
    fn account(&mut self, content: &Content) -> Option<(&mut usize, usize)> {
        match content {
            Content::Counted(row) => Some((&mut self.bytes, row.value.len())),
            Content::Loading { again: Some(bytes), .. } => Some((&mut self.reloading_bytes, *bytes as usize)),
            _ => None,
        }
    }
}

impl Content {
    /// Of its value, as far as that is known.
    fn bytes(&self) -> usize {
        match self {
            Self::Known(Some(row)) | Self::Counted(row) => row.value.len(),
            Self::Dropped(bytes, _) => *bytes,
            Self::Loading { again, .. } => again.unwrap_or(0) as usize,
            Self::Unknown | Self::Known(None) => 0,
        }
    }

    fn bytes_at(&self, age: Age) -> usize {
        if self.expiry().has_passed(age) { 0 } else { self.bytes() }
    }

    /// As far as that is known.
    #[inline(always)]
    pub(super) fn expiry(&self) -> Expiry {
        match self {
            Self::Known(Some(Row { expiry, .. })) | Self::Counted(Row { expiry, .. }) => *expiry,
            Self::Dropped(_, expiry) | Self::Loading { expiry, .. } => *expiry,
            Self::Unknown | Self::Known(None) => Expiry::NEVER,
        }
    }
}

impl Slot {
    /// `None` while a load is about to tell.
    pub fn value_bytes(&self) -> Option<usize> {
        (!matches!(self.content, Content::Loading { again: None, .. })).then(|| self.content.bytes())
    }
}

impl Footprint {
    fn read_slots(&self) -> impl Iterator<Item = SlotId> + Clone {
        self.touches.iter().filter(|touch| touch.reads).map(|touch| touch.slot)
    }
}

impl Table {
    #[inline(always)]
    pub(super) fn set_content(&mut self, id: SlotId, content: Content) {
        let place = &mut self.slots[id.index()].content;
        self.loaded.account(place).into_iter().for_each(|(sum, bytes)| *sum -= bytes);
        self.loaded.account(&content).into_iter().for_each(|(sum, bytes)| *sum += bytes);
        *place = content;
    }

    /// Returns the read to ask the disk for, unless the content is known or on its way. A read's number
    /// has its slot in the lower half, and in the upper what tells it from the slot's other reads.
    #[inline(always)]
    fn begin_load(&mut self, id: SlotId, need: Need, awaited: bool) -> Option<(ReadId, Cell)> {
        let again = match &mut self[id].content {
            Content::Unknown => None,
            Content::Dropped(bytes, _) if need == Need::Again => Some(*bytes as u32),
            Content::Loading { awaited: already, .. } => {
                *already |= awaited;
                return None;
            }
            _ => return None,
        };
        self.loads_begun = self.loads_begun.wrapping_add(1);
        let read = ReadId(u64::from(self.loads_begun) << 32 | u64::from(id.0));
        self.set_content(id, Content::Loading { read, awaited, again, expiry: self[id].content.expiry() });
        Some((read, self[id].cell.clone()))
    }

    /// Returns whether the content is known, and has it loaded if not.
    #[inline(always)]
    pub fn load(&mut self, reads: &mut Reads, id: SlotId, need: Need) -> bool {
        if let Some(load) = self.begin_load(id, need, need != Need::Ahead) {
            reads.load(load);
        }
        self[id].row().is_some()
    }

    /// Likewise for what a share reads. Its evaluation stops at the value that takes it over
    /// [`READ_BYTES_MAX`], so those behind that one are not needed.
    pub fn load_share(
        &mut self,
        reads: &mut Reads,
        footprint: &Footprint,
        riders: usize,
        need: Need,
    ) -> bool {
        let (touches, age) = (&footprint.touches[..], footprint.age);
        let is_missing = |(cell, touch): (usize, &Touch)| {
            self.warm_ahead(touches, cell);
            touch.reads && self[touch.slot].row_at(age).is_none()
        };
        if !touches.iter().enumerate().any(is_missing) {
            return true;
        }
        let is_few = footprint.read_slots().count() <= FEW_CELLS * riders;
        let (mut known, mut bytes, mut many) = (true, 0, Vec::new());
        for &Touch { slot: id, is_tally, .. } in footprint.touches.iter().filter(|touch| touch.reads) {
            if matches!(self[id].cell, Cell::Outcome(_)) {
                known &= self.load(reads, id, need);
            } else if bytes <= READ_BYTES_MAX && !self[id].content.expiry().has_passed(age) {
                if is_few {
                    self.load(reads, id, need);
                } else {
                    many.extend(self.begin_load(id, need, need != Need::Ahead && known));
                }
                known &= self[id].row().is_some();
                let stored = self[id].content.bytes();
                bytes += if is_tally { Tally::read_bytes(stored) } else { stored };
            }
        }
        reads.load_first(many);
        known
    }

    /// Likewise for any number of cells that no transaction waits for.
    pub fn load_all(&mut self, reads: &mut Reads, ids: &[SlotId]) -> bool {
        reads.load_first(ids.iter().filter_map(|&id| self.begin_load(id, Need::Again, true)).collect());
        ids.iter().all(|&id| self[id].row().is_some())
    }

    /// Its replica will hear when it has come.
    pub fn is_loading(&self, id: SlotId) -> bool {
        matches!(self[id].content, Content::Loading { awaited: true, .. })
    }

    /// Of the values that the share reads, as far as their sizes are known.
    pub fn read_bytes(&self, footprint: &Footprint) -> usize {
        footprint.read_slots().map(|id| self[id].content.bytes_at(footprint.age)).sum()
    }

    pub fn has_room_to_reload(&self) -> bool {
        self.loaded.reloading_bytes <= self.loaded.reloading_bytes_max
    }

    pub fn lacks_dropped(&self, footprint: &Footprint) -> bool {
        footprint.read_slots().any(
            |id| matches!(self[id].content, Content::Dropped(_, expiry) if !expiry.has_passed(footprint.age)),
        )
    }

    /// The share has been evaluated, and may yet wait long for its other ranges.
    pub fn drop_excess(&mut self, footprint: &Footprint) {
        if self.loaded.bytes > self.loaded.bytes_max {
            for id in footprint.read_slots() {
                if let Content::Counted(row) = &self[id].content {
                    self.set_content(id, Content::Dropped(row.value.len(), row.expiry));
                }
            }
        }
    }

    /// A row that has been overwritten since must stay, as the store has yet to get it.
    pub(super) fn count_stored_rows(&mut self) {
        let stored = self.stored;
        while let Some((_, id, version)) =
            self.loaded.written.pop_front_if(|(position, ..)| *position <= stored)
        {
            if let Content::Known(Some(row)) = &self[id].content
                && row.version == version
            {
                self.set_content(id, self.loaded.keep_or_drop(row.clone()));
            }
        }
    }

    pub fn warm_loading(&self, read: ReadId) {
        self.slots.get(slot_of(read).index()).into_iter().for_each(|slot| warm(&slot.content));
    }

    /// Returns the slot and its range if it was awaited. The store may have left the cell out, a write may have
    /// overtaken the load, or a copy voided it.
    #[inline(always)]
    pub fn on_loaded(&mut self, read: ReadId, loaded: Option<Option<Row>>) -> Option<(RangeId, &mut Slot)> {
        let id = slot_of(read);
        let Content::Loading { read: ours, awaited, again, expiry } = self.slots.get(id.index())?.content
        else {
            return None;
        };
        if ours != read {
            return None;
        }
        let content = match loaded {
            None => again.map_or(Content::Unknown, |bytes| Content::Dropped(bytes as usize, expiry)),
            Some(Some(row)) if self.loaded.counts(&row) => {
                if again.is_some() {
                    Content::Counted(row)
                } else {
                    self.loaded.keep_or_drop(row)
                }
            }
            Some(row) => Content::Known(row),
        };
        self.set_content(id, content);
        let holding = awaited.then(|| self.owners.get(self[id].owner))??;
        Some((holding.range, &mut self[id]))
    }
}

pub(super) fn slot_of(read: ReadId) -> SlotId {
    SlotId(read.0 as u32)
}
