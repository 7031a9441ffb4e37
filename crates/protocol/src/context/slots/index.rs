//! Finding a slot by the hash of its cell.
//!
//! A general table reads two places for each look-up, and cannot say beforehand which. Nearly all of a slot's cost is then
//! those two misses, once as it is made and once as it goes. This one reads one place, which can be warmed. It probes
//! linearly, and closes the gap that a removal leaves.

use tessera_model::warm::warm;

use super::SlotId;

const PLACES_MIN: usize = 64;
const EMPTY: Entry = Entry { hash: 0, slot: SlotId(u32::MAX) };

pub(super) struct Index {
    /// A power of two of them, at most half of which are taken.
    places: Vec<Entry>,
    taken: usize,
}

#[derive(Clone, Copy)]
struct Entry {
    hash: u32,
    slot: SlotId,
}

/// Where a slot that was not found belongs.
pub(super) struct Vacancy(usize);

impl Entry {
    #[inline(always)]
    fn is_empty(self) -> bool {
        self.slot == EMPTY.slot
    }
}

impl Default for Index {
    fn default() -> Self {
        Self { places: vec![EMPTY; PLACES_MIN], taken: 0 }
    }
}

impl Index {
    #[inline]
    pub fn warm(&self, hash: u32) {
        warm(&self.places[self.wrap(hash as usize)]);
    }

    #[inline(always)]
    pub fn find(&self, hash: u32, is_it: impl Fn(SlotId) -> bool) -> Result<SlotId, Vacancy> {
        let place = self.probe(hash, |entry| entry.is_empty() || entry.hash == hash && is_it(entry.slot));
        if self.places[place].is_empty() { Err(Vacancy(place)) } else { Ok(self.places[place].slot) }
    }

    /// The slot that a search will most likely find. It looks at none.
    #[inline(always)]
    pub fn likely(&self, hash: u32) -> Option<SlotId> {
        self.find(hash, |_| true).ok()
    }

    fn insert(&mut self, hash: u32, slot: SlotId) {
        self.fill(Vacancy(self.probe(hash, Entry::is_empty)), hash, slot);
    }

    /// Nothing may have been added or removed since the vacancy was found.
    #[inline(always)]
    pub fn fill(&mut self, Vacancy(place): Vacancy, hash: u32, slot: SlotId) {
        self.places[place] = Entry { hash, slot };
        self.taken += 1;
        if self.taken > self.places.len() / 2 {
            self.resize(2 * self.places.len());
        }
    }

    /// The slot must be there.
    #[inline]
    pub fn remove(&mut self, hash: u32, slot: SlotId) {
        let mut gap = self.probe(hash, |entry| entry.slot == slot || entry.is_empty());
        assert!(!self.places[gap].is_empty(), "every slot is indexed");
        let mut next = self.wrap(gap + 1);
        while !self.places[next].is_empty() {
            let distance_from = |place: usize| self.wrap(next.wrapping_sub(place));
            if distance_from(self.places[next].hash as usize) >= distance_from(gap) {
                (self.places[gap], gap) = (self.places[next], next);
            }
            next = self.wrap(next + 1);
        }
        self.places[gap] = EMPTY;
        self.taken -= 1;
    }

    /// Leaves room for so many slots, if it has far more.
    pub fn shrink_to(&mut self, slots: usize) {
        let places = (2 * slots.max(self.taken)).next_power_of_two().max(PLACES_MIN);
        if places < self.places.len() {
            self.resize(places);
        }
    }

    #[cold]
    fn resize(&mut self, places: usize) {
        let former = std::mem::replace(self, Self { places: vec![EMPTY; places], taken: 0 });
        former
            .places
            .into_iter()
            .filter(|entry| !entry.is_empty())
            .for_each(|entry| self.insert(entry.hash, entry.slot));
    }

    /// The first place, from the hash's own on, whose entry passes the test.
    #[inline(always)]
    fn probe(&self, hash: u32, test: impl Fn(Entry) -> bool) -> usize {
        let mut place = self.wrap(hash as usize);
        while !test(self.places[place]) {
            place = self.wrap(place + 1);
        }
        place
    }

    #[inline]
    fn wrap(&self, place: usize) -> usize {
        place & (self.places.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_finds_what_a_map_does_though_hashes_collide_and_wrap_around() {
        let (mut random, mut index, mut model) =
            (fastrand::Rng::with_seed(1), Index::default(), BTreeSet::new());
        let hash = |slot: u32| (slot % 23).wrapping_sub(9);
        for round in 0..20_000 {
            let slot = random.u32(..200);
            let (is_there, is_wanted) = (model.contains(&slot), random.u32(..8) < round / 500 % 8);
            assert_eq!(index.find(hash(slot), |other| other.0 == slot).is_ok(), is_there);
            if is_wanted && !is_there {
                model.insert(slot);
                index.insert(hash(slot), SlotId(slot));
            } else if is_there && !is_wanted {
                model.remove(&slot);
                index.remove(hash(slot), SlotId(slot));
                index.shrink_to(0);
            }
        }
    }
}
