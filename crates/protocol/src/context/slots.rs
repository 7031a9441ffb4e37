//! The cells that are in use: by attempts, by reads, or by writes that the store does not have yet.
//!
//! Each has one *slot*, with its content and its queue, for as long as anything has it pinned. An
//! attempt looks its cells up once and then goes by their slots. Nothing is kept for later, so the
//! table stays small enough for the processor's cache, and a hot balance is in it all the same.
//!
//! One table serves all the replicas of a lane, since most of those have only a few slots at a time, and would have
//! them in memory that has gone cold. Each slot has an [`Owner`], and no owner sees another's.
//!
//! `queue` has the attempts that wait for a cell, and `calm` says which tallies may pass each other there.

mod calm;
mod heads;
mod index;
mod loading;
mod outlook;
mod queue;
mod runnable;
mod served;
mod tables;
mod tenancy;
mod waiting;

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hasher};
use std::ops::{Index, IndexMut};

use slotmap::{Key as _, SlotMap};
use smallvec::SmallVec;
use tessera_model::warm::warm;
use tessera_model::{
    Age, Cell, CellView, Key, OVERHEAD_BYTES, Position, RangeId, Row, Spans, Timestamp, Version,
};

pub(crate) use self::heads::{Head, Heads};
pub(crate) use self::loading::Need;
use self::loading::{Content, Loaded};
pub(crate) use self::outlook::{Outlook, QueuedScan};
pub(crate) use self::queue::{Queue, Waiter};
pub(crate) use self::runnable::Runnable;
pub(crate) use self::served::Served;
pub(crate) use self::tables::{Owner, Slots};
use self::tenancy::Tenancy;
use crate::format::body::{Access, Body};
use crate::format::seal::Met;
use crate::format::trust::timestamp_cache::CachedTimestamp;
use crate::{KeyHasher, Lanes, Limits};

/// How far ahead of their use the slots of a long footprint are brought into the processor's cache.
pub(crate) const SLOTS_AHEAD: usize = 16;
/// How far ahead of their release slots are brought into the processor's cache.
const RELEASES_WARMED: usize = 16;
/// Those of a transfer.
const USUAL_CELLS: usize = 5;
/// A table of this many slots is not worth shrinking.
const SLOTS_FEW: usize = 256;

/// Cells that are about to be looked up, with their hashes.
type Run<'a> = SmallVec<[(CellView<'a>, u32); SLOTS_AHEAD]>;

slotmap::new_key_type! {
    /// An [`Owner`], within its table.
    struct Tenant;
}

/// Its place in its table, and below that its lane.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SlotId(u32);

#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Table {
    lane: u8,
    slots: Vec<Slot>,
    tenancy: Tenancy,
    free: Vec<SlotId>,
    index: index::Index,
    owners: SlotMap<Tenant, Holding>,
    /// One pin for each write, until the store has come to its position. The store reports thousands at once,
    /// so each is let go of only when another cell needs a slot, and takes this one while it is warm.
    unstored: VecDeque<(Position, SlotId)>,
    stored: Position,
    loads_begun: u32,
    loaded: Loaded,
    /// Only the index depends on it.
    hasher: KeyHasher,
}

struct Holding {
    range: RangeId,
    /// What was witnessed for slots that are gone. It counts for every cell of the range (H4), and is by
    /// then old enough that few attempts come in below it.
    released: CachedTimestamp,
}

/// It fills five lines of the processor's cache.
#[repr(align(64))]
pub(crate) struct Slot {
    pub cell: Cell,
    pub queue: Queue,
    owner: Tenant,
    hash: u32,
    witnessed: CachedTimestamp,
    content: Content,
    pins: u32,
    /// Counts the tallies that have added to it, and the copies that may have (Q5).
    pub adds: u32,
}

/// The slots of one share, all pinned.
#[derive(Default)]
pub(crate) struct Footprint {
    /// As the body numbers its cells.
    pub touches: SmallVec<[Touch; 6]>,
    /// What its scans cover.
    pub spans: Spans,
    /// Of the share, at its place in the queues.
    pub age: Age,
    /// That place is beyond the share's limit.
    pub is_stalled: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Touch {
    pub slot: SlotId,
    /// What the cell held before matters.
    pub reads: bool,
    pub writes: bool,
    pub is_tally: bool,
}

impl Slot {
    fn free() -> Self {
        Self {
            cell: Cell::Value(Key::default()),
            queue: Queue::default(),
            owner: Tenant::null(),
            hash: 0,
            witnessed: CachedTimestamp::default(),
            content: Content::Unknown,
            pins: 0,
            adds: 0,
        }
    }

    fn is_of(&self, owner: Tenant, cell: CellView) -> bool {
        self.cell.view() == cell && self.owner == owner
    }

    /// `None` until it is loaded.
    #[inline(always)]
    pub fn row(&self) -> Option<Option<&Row>> {
        match &self.content {
            Content::Known(row) => Some(row.as_ref()),
            Content::Counted(row) => Some(Some(row)),
            _ => None,
        }
    }

    /// The same for a reader of this age, who needs no value that has gone.
    #[inline(always)]
    pub fn row_at(&self, age: Age) -> Option<Option<&Row>> {
        if self.content.expiry().has_passed(age) { Some(None) } else { self.row() }
    }

    /// Whether it has a row that has gone by this age, or is not known to have none.
    pub fn may_have_gone(&self, age: Age) -> bool {
        let is_known = self.row().is_some() || matches!(self.content, Content::Dropped(..));
        matches!(self.cell, Cell::Value(_)) && (!is_known || self.content.expiry().has_passed(age))
    }

    /// What a write would replace.
    #[inline(always)]
    pub fn met(&self) -> Met {
        if let Some(row) = self.row() { Met::of(self.cell.view(), row) } else { Met::UNKNOWN }
    }

    /// `None` unless it is loaded, and is one or is absent. No tally passes another on a row with a lifetime (L4).
    pub fn integer(&self) -> Option<Option<i64>> {
        self.row()?.map_or(Some(None), |row| row.added_to()?.value.integer().map(Some))
    }

    /// As [`Queue::settle`].
    #[inline(always)]
    pub fn settle(&mut self, freed: &mut Runnable) {
        if self.queue.may_be_calm()
            && let Some(value) = self.integer()
        {
            self.queue.settle(value, freed);
        }
    }

    /// Q2: whether the waiters up to and with this place need not wait for each other.
    pub fn is_calm(&self, place: Version) -> bool {
        self.integer().is_some_and(|value| self.queue.is_calm(value, place))
    }

    fn is_in(&self, spans: &Spans) -> bool {
        match &self.cell {
            Cell::Value(key) => spans.contains(key),
            Cell::Outcome(id) => spans.has_listing() && spans.contains(&id.listed()),
        }
    }

    /// As a scan finds it.
    fn entry(&self) -> Option<(Key, Option<Row>)> {
        let row = self.row()?.cloned();
        Some(match &self.cell {
            Cell::Value(key) => (key.clone(), row),
            Cell::Outcome(id) => (id.listed(), row.map(|row| Row { version: Default::default(), ..row })),
        })
    }
}

/// Owners.
impl Table {
    fn new(limits: &Limits, lane: usize, lanes: usize) -> Self {
        let lane = lane as u8;
        Self { lane, tenancy: Tenancy::new(lane), loaded: Loaded::new(limits, lanes), ..Self::default() }
    }

    fn enrol(&mut self, range: RangeId) -> Tenant {
        self.owners.insert(Holding { range, released: CachedTimestamp::default() })
    }

    /// Its slots can no longer be found, and go as they are unpinned.
    fn dismiss(&mut self, owner: Tenant) {
        self.owners.remove(owner);
    }

    /// Those that have a queue.
    fn within<'a>(&'a self, owner: Tenant, spans: &'a Spans) -> impl Iterator<Item = &'a Slot> {
        let near = (!spans.is_empty()).then(|| self.tenancy.queued_near(owner, Heads::of(spans)));
        near.into_iter().flatten().map(|id| &self[id]).filter(|slot| slot.is_in(spans))
    }

    /// The store's rows were replaced.
    fn void(&mut self, owner: Tenant) {
        for id in self.tenancy.of(owner).collect::<Vec<_>>() {
            self.set_content(id, Content::Unknown);
            self[id].adds = self[id].adds.wrapping_add(1);
        }
    }
}

/// Pins.
impl Table {
    fn pin(&mut self, owner: Tenant, cell: CellView) -> SlotId {
        self.release_stored();
        self.pin_with(owner, hash(&self.hasher, cell), cell, CellView::to_cell)
    }

    /// The same for many cells.
    fn pin_all<'a>(
        &mut self,
        owner: Tenant,
        mut cells: impl Iterator<Item = CellView<'a>>,
        pins: &mut Vec<SlotId>,
    ) {
        let mut run = Run::new();
        while self.warm_run(&mut cells, &mut run) {
            run.iter().for_each(|_| _ = self.release_stored());
            pins.extend(run.iter().map(|&(cell, hash)| self.pin_with(owner, hash, cell, CellView::to_cell)));
        }
    }

    /// Adds the slot of each cell, if it has one. It pins nothing.
    fn find_all<'a>(
        &self,
        owner: Tenant,
        mut cells: impl Iterator<Item = CellView<'a>>,
        found: &mut Vec<Option<SlotId>>,
    ) {
        let mut run = Run::new();
        while self.warm_run(&mut cells, &mut run) {
            found.extend(run.iter().map(|&(cell, hash)| self.find_hashed(owner, hash, cell)));
        }
    }

    /// Takes the next few cells, if there are any. Their places in the index are fetched from memory together, and then their slots.
    #[inline(always)]
    fn warm_run<'a>(&self, cells: &mut impl Iterator<Item = CellView<'a>>, run: &mut Run<'a>) -> bool {
        run.clear();
        for cell in cells.take(SLOTS_AHEAD) {
            run.push((cell, self.warm_hash(cell)));
        }
        for &(_, hash) in run.iter() {
            self.index.likely(hash).into_iter().for_each(|id| warm(&self[id]));
        }
        !run.is_empty()
    }

    /// The footprint must have no pins.
    fn pin_body(&mut self, owner: Tenant, body: &Body, footprint: &mut Footprint) {
        if body.has_scans() {
            footprint.spans = body.scans().map(|scan| scan.span).collect();
        }
        let mut cells = Vec::with_capacity(USUAL_CELLS * body.rider_count());
        for (cell, access) in body.cells() {
            cells.push((cell, access, self.warm_hash(cell)));
        }
        let free_before = self.free.len();
        cells.iter().for_each(|_| _ = self.release_stored());
        for &cold in self.free[..free_before].iter().skip(self.free.len().saturating_sub(cells.len())) {
            self.warm_slot(cold);
        }
        footprint.touches.reserve_exact(cells.len());
        for &(cell, Access { reads, writes }, hash) in &cells {
            let slot = self.pin_with(owner, hash, cell, |cell| body.keep_cell(cell));
            footprint.touches.push(Touch { slot, reads, writes, is_tally: false });
        }
    }

    /// Those of the body's values that have slots, each with the number of its cell. It pins nothing.
    fn find_values(&self, owner: Tenant, body: &Body) -> impl Iterator<Item = (usize, Access, &Slot)> {
        let mut values = SmallVec::<[_; 4]>::new();
        body.cells().enumerate().for_each(|(number, (cell, access))| {
            if let CellView::Value(key) = cell {
                values.push((number, key, access, self.warm_hash(cell)));
            }
        });
        values.into_iter().filter_map(move |(number, key, access, hash)| {
            Some((number, access, &self[self.find_hashed(owner, hash, CellView::Value(key))?]))
        })
    }

    /// Hashes a cell that is about to be looked up.
    #[inline(always)]
    fn warm_hash(&self, cell: CellView) -> u32 {
        let hash = hash(&self.hasher, cell);
        self.index.warm(hash);
        hash
    }

    #[inline(always)]
    fn find_hashed(&self, owner: Tenant, hash: u32, cell: CellView) -> Option<SlotId> {
        self.index.find(hash, |id| self[id].is_of(owner, cell)).ok()
    }

    #[inline(always)]
    fn pin_with<'a>(
        &mut self,
        owner: Tenant,
        hash: u32,
        cell: CellView<'a>,
        keep: impl FnOnce(CellView<'a>) -> Cell,
    ) -> SlotId {
        let id = self.index.find(hash, |id| self[id].is_of(owner, cell)).unwrap_or_else(|vacancy| {
            let id = self.free.pop().unwrap_or_else(|| self.grow());
            let slot = &mut self.slots[id.index()];
            (slot.cell, slot.hash, slot.owner) = (keep(cell), hash, owner);
            self.tenancy.set(id, owner, Head::of(cell));
            self.index.fill(vacancy, hash, id);
            id
        });
        self[id].pins += 1;
        id
    }

    /// All that taking or releasing it changes, but for the index.
    #[inline]
    fn warm_slot(&self, id: SlotId) {
        warm(&self[id]);
        self.tenancy.warm(id);
    }

    #[cold]
    fn grow(&mut self) -> SlotId {
        self.slots.push(Slot::free());
        self.tenancy.grow();
        SlotId::new(self.lane, self.slots.len() as u32 - 1)
    }

    #[inline(always)]
    pub fn unpin(&mut self, id: SlotId) {
        self[id].pins -= 1;
        if self[id].pins == 0 {
            self.release(id);
        }
    }

    #[inline(always)]
    fn release(&mut self, id: SlotId) {
        self.set_content(id, Content::Unknown);
        let slot = &mut self.slots[id.index()];
        self.tenancy.clear(id);
        self.owners
            .get_mut(slot.owner)
            .into_iter()
            .for_each(|holding| holding.released.raise(slot.witnessed));
        self.index.remove(slot.hash, id);
        slot.cell = Cell::Value(Key::default());
        (slot.queue, slot.witnessed) = Default::default();
        self.free.push(id);
    }

    /// Gives back the memory of a burst by degrees. Call it about once a second.
    pub fn shrink(&mut self) {
        while self.release_stored() {}
        self.tenancy.refresh();
        if self.slots.len() > SLOTS_FEW && self.free.len() > self.slots.len() / 4 * 3 {
            self.free = self.tenancy.truncate();
            let room = 4 * self.tenancy.len().max(SLOTS_FEW);
            self.slots.truncate(self.tenancy.len());
            self.slots.shrink_to(room);
            self.unstored.shrink_to(room);
            self.index.shrink_to(room);
        }
    }
}

/// Timestamps.
impl Table {
    pub fn witness(&mut self, footprint: &Footprint, at: Timestamp) {
        for touch in &footprint.touches {
            self[touch.slot].witnessed.raise(CachedTimestamp::new(at, touch.writes));
        }
    }

    /// The highest timestamp witnessed for anything that may conflict with the footprint on one of its cells.
    fn conflicting(&self, owner: Tenant, footprint: &Footprint) -> Timestamp {
        let released = self.owners[owner].released;
        let on_cell = |&Touch { slot, writes, .. }| {
            self[slot].witnessed.conflicting(writes).max(released.conflicting(writes))
        };
        footprint.touches.iter().map(on_cell).max().unwrap_or_default()
    }
}

/// Writes.
impl Table {
    /// Takes a write that is in the journal at `position`.
    #[inline(always)]
    pub fn write(&mut self, id: SlotId, row: Option<Row>, is_add: bool, position: Position) {
        if let Some(row) = &row {
            self.loaded.note_written(id, row, position);
        }
        self.set_content(id, Content::Known(row));
        self[id].adds = self[id].adds.wrapping_add(is_add.into());
        self[id].pins += 1;
        self.unstored.push_back((position, id));
    }

    pub fn on_stored(&mut self, position: Position) {
        self.stored = self.stored.max(position);
        self.count_stored_rows();
    }

    /// Takes away the pin of one write that the store has. Returns false if there is none.
    #[inline(always)]
    fn release_stored(&mut self) -> bool {
        let Some((_, id)) = self.unstored.pop_front_if(|(position, _)| *position <= self.stored) else {
            return false;
        };
        self.unstored.get(RELEASES_WARMED).into_iter().for_each(|&(_, later)| self.warm_slot(later));
        if let Some(&(_, sooner)) = self.unstored.get(RELEASES_WARMED / 2) {
            self.index.warm(self[sooner].hash);
            self[sooner].row().flatten().into_iter().for_each(|row| row.value.warm_count());
        }
        self.unpin(id);
        true
    }

    /// The rows of the spans that the store may lack, so that a scan need not wait for a sync while
    /// their writers wait for it. `None` if they take more than the room, and the store had better catch up.
    fn unstored(&self, owner: Tenant, spans: &Spans, mut room: usize) -> Option<Vec<(Key, Option<Row>)>> {
        let first = self.unstored.partition_point(|(position, _)| *position <= self.stored);
        let (heads, mut ours) = (Heads::of(spans), Vec::new());
        self.unstored.range(first..).for_each(|&(_, id)| {
            if heads.include(self.tenancy.head(id)) && self.tenancy.owner(id) == owner {
                ours.push(&self[id]);
            }
        });
        let copy = |slot: &Slot| {
            room = room.checked_sub(slot.cell.key().len() + OVERHEAD_BYTES)?;
            slot.entry()
        };
        ours.into_iter().rev().filter(|slot| slot.is_in(spans)).map(copy).collect()
    }
}

#[inline(always)]
fn hash(hasher: &KeyHasher, cell: CellView) -> u32 {
    // The key ends the input, so it needs no length.
    let mut hasher = hasher.build_hasher();
    if let CellView::Outcome(_, uuid) = cell {
        uuid.0.as_chunks().0.iter().for_each(|half| hasher.write_u64(u64::from_le_bytes(*half)));
    }
    let hash = hasher.hash(cell.key());
    (hash ^ hash >> 32) as u32
}

impl SlotId {
    fn new(lane: u8, index: u32) -> Self {
        Self(index * Lanes::MAX as u32 + u32::from(lane))
    }

    fn lane(self) -> usize {
        self.0 as usize % Lanes::MAX
    }

    fn index(self) -> usize {
        self.0 as usize / Lanes::MAX
    }
}

impl Index<SlotId> for Table {
    type Output = Slot;

    #[inline(always)]
    fn index(&self, id: SlotId) -> &Slot {
        &self.slots[id.index()]
    }
}

impl IndexMut<SlotId> for Table {
    #[inline(always)]
    fn index_mut(&mut self, id: SlotId) -> &mut Slot {
        &mut self.slots[id.index()]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::KeyMap;

    /// Under foldhash's public seeds, all the keys that end alike here have one hash.
    #[test]
    fn no_caller_can_know_which_keys_collide() {
        let (slots, others, table) = (Table::default(), Table::default(), KeyMap::<(), ()>::default());
        for ending in [
            0x3F84_D5B5_B547_0917_u64.to_le_bytes().to_vec(),
            0xC0AC_29B7_C97C_50DD_u64.to_le_bytes().repeat(2),
        ] {
            let keys =
                Vec::from_iter((0..100).map(|number| [format!("{number:08}").as_bytes(), &ending].concat()));
            let in_index = |slots: &Table| {
                BTreeSet::from_iter(keys.iter().map(|key| hash(&slots.hasher, CellView::Value(key))))
            };
            assert!(in_index(&slots).len() > 90 && in_index(&slots) != in_index(&others));
            assert!(BTreeSet::from_iter(keys.iter().map(|key| table.hasher().hash_one(key))).len() > 90);
        }
    }
}
