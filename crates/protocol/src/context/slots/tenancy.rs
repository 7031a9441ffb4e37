//! Which owner has each slot, laid out so that a scan finds its own range's quickly among all the node's.

use slotmap::Key as _;
use tessera_model::warm::warm;

use super::{Head, Heads, SlotId, Tenant};

const BLOCK_SLOTS: usize = 64;

#[derive(Default)]
pub(super) struct Tenancy {
    lane: u8,
    /// Null for a free slot.
    owners: Vec<Tenant>,
    /// Of their cells. That of a free slot means nothing.
    heads: Vec<Head>,
    /// For each block of slots, a bit of every owner that has had one of them since the last refresh. So a range
    /// that is stuck with a million slots costs the scans of others little.
    blocks: Vec<u64>,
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

    pub fn of(&self, owner: Tenant) -> impl Iterator<Item = SlotId> {
        self.near(owner, Heads::ALL)
    }

    /// Those of its slots that have one of these heads.
    pub fn near(&self, owner: Tenant, wanted: Heads) -> impl Iterator<Item = SlotId> {
        let blocks = self.blocks.iter().zip(self.heads.chunks(BLOCK_SLOTS)).enumerate();
        blocks.filter(move |(_, (bits, _))| *bits & bit(owner) != 0).flat_map(move |(block, (_, heads))| {
            let numbered = (block * BLOCK_SLOTS..).zip(heads);
            numbered
                .filter(move |&(index, head)| wanted.include(*head) && self.owners[index] == owner)
                .map(|(index, _)| SlotId::new(self.lane, index as u32))
        })
    }

    /// Adds a free slot.
    pub fn grow(&mut self) {
        self.owners.push(Tenant::null());
        self.heads.push(Head::default());
        self.blocks.resize(self.owners.len().div_ceil(BLOCK_SLOTS), 0);
    }

    #[inline]
    pub fn set(&mut self, id: SlotId, owner: Tenant, head: Head) {
        (self.owners[id.index()], self.heads[id.index()]) = (owner, head);
        self.blocks[id.index() / BLOCK_SLOTS] |= bit(owner);
    }

    #[inline]
    pub fn clear(&mut self, id: SlotId) {
        self.owners[id.index()] = Tenant::null();
    }

    pub fn refresh(&mut self) {
        for (bits, owners) in
            self.blocks.iter_mut().zip(self.owners.chunks(BLOCK_SLOTS)).filter(|(bits, _)| **bits != 0)
        {
            *bits = owners.iter().filter(|owner| !owner.is_null()).fold(0, |bits, &owner| bits | bit(owner));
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
