//! Who goes first: for each cell, a queue of the attempts that have yet to be applied.
//!
//! A committed attempt stands at its timestamp. An undecided one stands at its id, the earliest
//! place it can end up in, and so holds up whatever it might precede. Nothing waits for anything
//! behind it, so there are no cycles.

use smallvec::SmallVec;
use tessera_model::{GenerationId, Timestamp, Version};

use super::Runnable;
use crate::admission::Served;
use crate::attempt::ShareId;

#[derive(Default)]
pub(crate) struct Queue {
    waiters: SmallVec<[Waiter; 1]>,
    writers: usize,
    pub served: Served,
}

#[derive(Clone, Copy)]
pub(super) struct Waiter {
    pub place: Version,
    pub generation: GenerationId,
    pub writes: bool,
}

impl Waiter {
    pub fn id(&self) -> ShareId {
        ShareId { generation: self.generation, attempt: self.place.attempt }
    }
}

impl Queue {
    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub fn writers(&self) -> usize {
        self.writers
    }

    pub(super) fn first(&self) -> Option<&Waiter> {
        self.waiters.first()
    }

    fn index(&self, place: Version) -> usize {
        self.waiters.partition_point(|waiter| waiter.place < place)
    }

    /// The first waiter ahead of `place` that conflicts with a read, or with a write.
    pub fn ahead(&self, place: Version, writes: bool) -> Option<ShareId> {
        let mut ahead = self.waiters.iter().take_while(|waiter| waiter.place < place);
        ahead.find(|waiter| writes || waiter.writes).map(Waiter::id)
    }

    /// The waiters that nothing in this queue holds up: one writer, or a run of readers.
    pub(super) fn front(&self) -> impl Iterator<Item = ShareId> {
        let count = self.waiters.iter().take_while(|waiter| !waiter.writes).count().max(1);
        self.waiters.iter().take(count).map(Waiter::id)
    }

    pub(super) fn insert(&mut self, waiter: Waiter) {
        match self.waiters.last() {
            Some(last) if last.place >= waiter.place => self.waiters.insert(self.index(waiter.place), waiter),
            _ => self.waiters.push(waiter),
        }
        self.writers += usize::from(waiter.writes);
    }

    /// Takes a waiter out, and adds those whom it held up to `freed`.
    pub(super) fn remove(&mut self, place: Version, freed: &mut Runnable) {
        if self.waiters.len() == 1 {
            self.writers = 0;
            return self.waiters.clear();
        }
        let index = self.index(place);
        let left = self.waiters.remove(index);
        self.writers -= usize::from(left.writes);
        match self.waiters.first() {
            Some(_) if left.writes && self.ahead(place, false).is_none() => freed.extend(self.front()),
            Some(first) if index == 0 && first.writes => freed.push(first.id()),
            _ => {}
        }
    }

    pub fn has_writer_up_to(&self, at: Timestamp) -> bool {
        self.ahead(Version { at: at.next(), ..Version::default() }, false).is_some()
    }
}
