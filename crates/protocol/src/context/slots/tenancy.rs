//! Which owner has each slot, and whether it has waiters. A pass that looks for those, as a scan's does, then reads few slots.

use slotmap::Key as _;
use tessera_model::warm::warm;

use super::{Head, Heads, SlotId, Tenant};

const BLOCK_SLOTS: usize = u64::BITS as usize;

#[derive(Default)]
pub(super) struct Tenancy {
    lane: u8,
    /// Null for a free slot.
    owners: Vec<Tenant>,
    /// Of their cells. That of a free slot means nothing.
    heads: Vec<Head>,
    blocks: Vec<Block>,
}

#[derive(Clone, Copy, Default)]
struct Block {
    /// A bit of every owner that has had one of its slots since the last refresh. So a range that is stuck with a million
    /// slots costs the scans of others little.
    owners: u64,
    /// A bit for each slot that has any waiter, and for each that has several.
    queued: u64,
    crowded: u64,
}

impl Tenancy {
    pub fn new(lane: u8) -> Self {
        Self { lane, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.owners.len()
    }

    pub fn owner(&self, id: SlotId) -> Tenant {
        self.owners[id.index()]
    }

    #[inline]
    pub fn head(&self, id: SlotId) -> Head {
        self.heads[id.index()]
    }

    #[inline]
    pub fn warm(&self, id: SlotId) {
        warm(&self.owners[id.index()]);
    }

    #[inline(always)]
    pub fn is_crowded(&self, id: SlotId) -> bool {
        self.blocks[id.index() / BLOCK_SLOTS].crowded >> (id.index() % BLOCK_SLOTS) & 1 != 0
    }

    #[inline(always)]
    pub fn set_waiters(&mut self, id: SlotId, count: usize) {
        let (block, place) = (&mut self.blocks[id.index() / BLOCK_SLOTS], id.index() % BLOCK_SLOTS);
        block.queued = block.queued & !(1 << place) | u64::from(count > 0) << place;
        block.crowded = block.crowded & !(1 << place) | u64::from(count > 1) << place;
    }

    pub fn of(&self, owner: Tenant) -> impl Iterator<Item = SlotId> {
        let blocks = self.blocks.iter().enumerate().filter(move |(_, it)| it.owners & bit(owner) != 0);
        let places = blocks.flat_map(|(number, _)| number * BLOCK_SLOTS..(number + 1) * BLOCK_SLOTS);
        let ours = places.filter(move |&index| self.owners.get(index) == Some(&owner));
        ours.map(|index| SlotId::new(self.lane, index as u32))
    }

    /// Those of its slots that have waiters, and one of these heads.
    pub fn queued_near(&self, owner: Tenant, wanted: Heads) -> Vec<SlotId> {
        let mut found = Vec::new();
        for (number, block) in self.blocks.iter().enumerate().filter(|(_, it)| it.owners & bit(owner) != 0) {
            let mut queued = block.queued;
            while queued != 0 {
                let index = number * BLOCK_SLOTS + queued.trailing_zeros() as usize;
                if wanted.include(self.heads[index]) && self.owners[index] == owner {
                    found.push(SlotId::new(self.lane, index as u32));
                }
                queued &= queued - 1;
            }
        }
        found
    }

    /// Adds a free slot.
    pub fn grow(&mut self) {
        self.owners.push(Tenant::null());
        self.heads.push(Head::default());
        self.blocks.resize(self.owners.len().div_ceil(BLOCK_SLOTS), Block::default());
    }

    #[inline]
    pub fn set(&mut self, id: SlotId, owner: Tenant, head: Head) {
        (self.owners[id.index()], self.heads[id.index()]) = (owner, head);
        self.blocks[id.index() / BLOCK_SLOTS].owners |= bit(owner);
    }

    #[inline]
    pub fn clear(&mut self, id: SlotId) {
        self.owners[id.index()] = Tenant::null();
    }

    pub fn refresh(&mut self) {
        for (block, owners) in
            self.blocks.iter_mut().zip(self.owners.chunks(BLOCK_SLOTS)).filter(|(block, _)| block.owners != 0)
        {
            block.owners =
                owners.iter().filter(|owner| !owner.is_null()).fold(0, |bits, &owner| bits | bit(owner));
        }
    }

    /// Drops the free slots at the end. Returns the other free ones, the lowest last.
    pub fn truncate(&mut self) -> Vec<SlotId> {
        self.owners
            .truncate(self.owners.iter().rposition(|owner| !owner.is_null()).map_or(0, |last| last + 1));
        self.owners.shrink_to(4 * self.owners.len());
        self.heads.truncate(self.owners.len());
        self.heads.shrink_to(4 * self.owners.len());
        self.blocks.truncate(self.owners.len().div_ceil(BLOCK_SLOTS));
        (0..self.owners.len() as u32)
            .rev()
            .map(|index| SlotId::new(self.lane, index))
            .filter(|&id| self.owner(id).is_null())
            .collect()
    }
}

#[inline]
fn bit(owner: Tenant) -> u64 {
    1 << (owner.data().as_ffi() % u64::from(u64::BITS))
}
