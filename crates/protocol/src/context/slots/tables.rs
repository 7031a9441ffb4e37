//! One table of slots for each lane. An owner and a slot say which table they are of, so no replica need know its lane.

use std::ops::{Index, IndexMut};

use tessera_model::{CellView, Key, Position, RangeId, Row, Spans, Timestamp};

use super::loading::slot_of;
use super::{Footprint, Need, Slot, SlotId, Table, Tenant};
use crate::context::Reads;
use crate::format::body::Access;
use crate::format::disk::ReadId;
use crate::{Body, Lanes, Limits};

/// During a fork, each branch has only the table of its lane.
#[derive(Default)]
pub(crate) struct Slots([Option<Box<Table>>; Lanes::MAX]);

/// Names one executor, until it lines its attempts up afresh.
#[derive(Clone, Copy)]
pub(crate) struct Owner {
    lane: u8,
    tenant: Tenant,
}

impl Owner {
    pub fn lane(self) -> usize {
        self.lane.into()
    }
}

/// The tables.
impl Slots {
    pub fn new(limits: &Limits, lanes: usize) -> Self {
        Self(std::array::from_fn(|lane| (lane < lanes).then(|| Box::new(Table::new(limits, lane, lanes)))))
    }

    pub fn swap_table(&mut self, other: &mut Self, lane: usize) {
        std::mem::swap(&mut self.0[lane], &mut other.0[lane]);
    }

    pub fn lane_of_load(read: ReadId) -> usize {
        slot_of(read).lane()
    }

    #[inline(always)]
    fn table(&self, lane: usize) -> &Table {
        self.0[lane].as_ref().expect("a lane uses only its own slots")
    }

    #[inline(always)]
    fn table_mut(&mut self, lane: usize) -> &mut Table {
        self.0[lane].as_mut().expect("a lane uses only its own slots")
    }

    /// For a pass over its slots. After a split or a merge they may lie in another lane than their executor.
    #[inline(always)]
    pub fn of(&self, footprint: &Footprint) -> &Table {
        self.table(self.lane_of(footprint))
    }

    #[inline(always)]
    pub fn of_mut(&mut self, footprint: &Footprint) -> &mut Table {
        self.table_mut(self.lane_of(footprint))
    }

    /// Any will do for one that has no slots.
    #[inline(always)]
    fn lane_of(&self, footprint: &Footprint) -> usize {
        let any = || self.0.iter().position(Option::is_some).expect("there is a lane");
        footprint.touches.first().map_or_else(any, |touch| touch.slot.lane())
    }

    /// In the lane that has the fewest.
    pub fn enrol(&mut self, range: RangeId) -> Owner {
        let table =
            self.0.iter_mut().flatten().min_by_key(|table| table.owners.len()).expect("there is a lane");
        Owner { lane: table.lane, tenant: table.enrol(range) }
    }

    /// Dismisses the owner, and enrols another in its lane.
    pub fn replace(&mut self, owner: Owner, range: RangeId) -> Owner {
        self.dismiss(owner);
        Owner { tenant: self.table_mut(owner.lane()).enrol(range), ..owner }
    }

    pub fn shrink(&mut self) {
        self.0.iter_mut().flatten().for_each(|table| table.shrink());
    }

    pub fn on_stored(&mut self, position: Position) {
        self.0.iter_mut().flatten().for_each(|table| table.on_stored(position));
    }

    pub fn has_room_to_reload(&self) -> bool {
        self.0.iter().flatten().all(|table| table.has_room_to_reload())
    }
}

/// Each of these is the [`Table`]'s.
impl Slots {
    pub fn dismiss(&mut self, owner: Owner) {
        self.table_mut(owner.lane()).dismiss(owner.tenant);
    }

    pub fn within<'a>(&'a self, owner: Owner, spans: &'a Spans) -> impl Iterator<Item = &'a Slot> {
        self.table(owner.lane()).within(owner.tenant, spans)
    }

    pub fn void(&mut self, owner: Owner) {
        self.table_mut(owner.lane()).void(owner.tenant);
    }

    pub fn pin(&mut self, owner: Owner, cell: CellView) -> SlotId {
        self.table_mut(owner.lane()).pin(owner.tenant, cell)
    }

    pub fn pin_all<'a>(
        &mut self,
        owner: Owner,
        cells: impl Iterator<Item = CellView<'a>>,
        pins: &mut Vec<SlotId>,
    ) {
        self.table_mut(owner.lane()).pin_all(owner.tenant, cells, pins);
    }

    #[inline]
    pub fn find_all<'a>(
        &self,
        owner: Owner,
        cells: impl Iterator<Item = CellView<'a>>,
        found: &mut Vec<Option<SlotId>>,
    ) {
        self.table(owner.lane()).find_all(owner.tenant, cells, found);
    }

    pub fn pin_body(&mut self, owner: Owner, body: &Body, footprint: &mut Footprint) {
        self.table_mut(owner.lane()).pin_body(owner.tenant, body, footprint);
    }

    pub fn find_values(&self, owner: Owner, body: &Body) -> impl Iterator<Item = (usize, Access, &Slot)> {
        self.table(owner.lane()).find_values(owner.tenant, body)
    }

    pub fn conflicting(&self, owner: Owner, footprint: &Footprint) -> Timestamp {
        self.table(owner.lane()).conflicting(owner.tenant, footprint)
    }

    pub fn unstored(&self, owner: Owner, spans: &Spans, room: usize) -> Option<Vec<(Key, Option<Row>)>> {
        self.table(owner.lane()).unstored(owner.tenant, spans, room)
    }

    #[inline]
    pub fn unpin(&mut self, id: SlotId) {
        self.table_mut(id.lane()).unpin(id);
    }

    #[inline]
    pub fn write(&mut self, id: SlotId, row: Option<Row>, is_add: bool, position: Position) {
        self.table_mut(id.lane()).write(id, row, is_add, position);
    }

    #[inline]
    pub fn load(&mut self, reads: &mut Reads, id: SlotId, need: Need) -> bool {
        self.table_mut(id.lane()).load(reads, id, need)
    }

    pub fn load_share(
        &mut self,
        reads: &mut Reads,
        footprint: &Footprint,
        riders: usize,
        need: Need,
    ) -> bool {
        self.of_mut(footprint).load_share(reads, footprint, riders, need)
    }

    /// The slots must have one owner.
    pub fn load_all(&mut self, reads: &mut Reads, ids: &[SlotId]) -> bool {
        ids.first().is_none_or(|first| self.table_mut(first.lane()).load_all(reads, ids))
    }

    /// `None` unless its queue has several waiters.
    #[inline(always)]
    pub fn crowded(&self, id: SlotId) -> Option<&Slot> {
        let table = self.table(id.lane());
        table.is_crowded(id).then(|| &table[id])
    }

    pub fn is_loading(&self, id: SlotId) -> bool {
        self.table(id.lane()).is_loading(id)
    }

    pub fn read_bytes(&self, footprint: &Footprint) -> usize {
        self.of(footprint).read_bytes(footprint)
    }

    pub fn lacks_dropped(&self, footprint: &Footprint) -> bool {
        self.of(footprint).lacks_dropped(footprint)
    }

    pub fn drop_excess(&mut self, footprint: &Footprint) {
        self.of_mut(footprint).drop_excess(footprint);
    }

    #[inline]
    pub fn warm_loading(&self, read: ReadId) {
        self.table(Self::lane_of_load(read)).warm_loading(read);
    }

    #[inline]
    pub fn on_loaded(&mut self, read: ReadId, loaded: Option<Option<Row>>) -> Option<(RangeId, &mut Slot)> {
        self.table_mut(Self::lane_of_load(read)).on_loaded(read, loaded)
    }
}

impl Index<SlotId> for Slots {
    type Output = Slot;

    #[inline(always)]
    fn index(&self, id: SlotId) -> &Slot {
        &self.table(id.lane())[id]
    }
}

impl IndexMut<SlotId> for Slots {
    #[inline(always)]
    fn index_mut(&mut self, id: SlotId) -> &mut Slot {
        &mut self.table_mut(id.lane())[id]
    }
}
