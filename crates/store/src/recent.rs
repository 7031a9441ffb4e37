//! The small values of short keys that were written last, such as balances, each one miss away.
//!
//! Only the writer fills this table, and it passes every write through, so a slow load can never put
//! a stale row back. A key belongs to one *set* of a few cache lines, which keeps its newest entries.
//! The table grows a shard at a time, as entries begin to be pushed out.
//!
//! ```text
//! entry    row length (never 0, which ends the set), key length, era (u32), key, row
//! ```

use std::hint::black_box;

use rangemap::RangeMap;
use tessera_protocol::{Cell, Key, Span, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::cell::{Change, Family};

const SET_BYTES: usize = 256;
const HEADER_BYTES: usize = 6;
const ENTRY_BYTES_MAX: usize = SET_BYTES / 2;
/// Growing a shard holds up loads, so none is much larger than this.
const SHARD_BYTES: usize = 1 << 20;
/// A shard doubles once it has pushed out an entry for every so many sets.
const SETS_PER_EVICTION: usize = 16;

#[derive(Clone)]
#[repr(align(256))]
struct Set([u8; SET_BYTES]);

#[derive(Clone)]
struct Shard {
    sets: Box<[Set]>,
    evictions: usize,
}

pub struct Recent {
    shards: Vec<Shard>,
    sets_per_shard_max: usize,
    /// Forgetting a span begins a new era for it, which spares a sweep of the table.
    era: u32,
    eras_began: RangeMap<Key, u32>,
}

impl Recent {
    pub fn new(bytes_max: usize) -> Self {
        let count = bytes_max.div_ceil(SHARD_BYTES).max(1);
        let sets_per_shard_max = (bytes_max / count / SET_BYTES).max(1);
        // Shards of different sizes do not all grow at the same time.
        let shards = (0..count).map(|index| Shard::new(sets_per_shard_max.min(4 + index % 4))).collect();
        Self { shards, sets_per_shard_max, era: 0, eras_began: RangeMap::new() }
    }

    /// Brings the cells' sets into the processor's cache, all at once and not one after another.
    pub fn warm<'a>(&self, cells: impl Iterator<Item = &'a Cell>) {
        let short = cells.filter(|cell| Family::of(cell) == Family::Short);
        let sets: Vec<_> = short.map(|cell| self.set(cell.key())).collect();
        black_box(sets.iter().fold(0, |sum, set| set.0.iter().step_by(64).fold(sum, |sum, byte| sum ^ byte)));
    }

    /// The stored row. `None` says nothing about the key.
    pub fn get(&self, key: &Key) -> Option<&[u8]> {
        let entry = self.set(key).entries().find(|entry| entry.key() == &key[..])?;
        self.eras_began.get(key).is_none_or(|began| entry.era() >= *began).then(|| entry.stored())
    }

    pub fn write(&mut self, changes: &[Change]) {
        self.warm(changes.iter().map(|change| change.cell));
        let mut entry = Vec::with_capacity(ENTRY_BYTES_MAX);
        for Change { cell, version, value } in changes {
            if Family::of(cell) != Family::Short {
                continue;
            }
            let key = cell.key();
            let room = ENTRY_BYTES_MAX - HEADER_BYTES - Version::BYTES - key.len();
            entry.clear();
            if let Some(value) = value.filter(|value| value.len() <= room) {
                let lengths = [(Version::BYTES + value.len()) as u8, key.len() as u8];
                for part in [&lengths[..], &self.era.to_le_bytes(), key, &version.to_bytes(), value] {
                    entry.extend_from_slice(part);
                }
            }
            let index = self.shard_of(key);
            let shard = &mut self.shards[index];
            shard.replace(key, &entry);
            let sets = shard.sets.len();
            if shard.evictions * SETS_PER_EVICTION > sets && sets < self.sets_per_shard_max {
                shard.grow(self.sets_per_shard_max);
            }
        }
    }

    pub fn forget(&mut self, span: &Span) {
        if !span.is_empty() {
            self.era += 1;
            self.eras_began.insert(span.start.clone()..span.end.clone(), self.era);
        }
    }

    fn shard_of(&self, key: &[u8]) -> usize {
        scale((xxh3_64(key) >> 32) as u32, self.shards.len())
    }

    fn set(&self, key: &[u8]) -> &Set {
        let shard = &self.shards[self.shard_of(key)];
        &shard.sets[shard.set_of(key)]
    }
}

impl Shard {
    fn new(sets: usize) -> Self {
        Self { sets: vec![Set([0; SET_BYTES]); sets].into(), evictions: 0 }
    }

    fn set_of(&self, key: &[u8]) -> usize {
        scale(xxh3_64(key) as u32, self.sets.len())
    }

    /// An empty entry only removes the key.
    fn replace(&mut self, key: &[u8], entry: &[u8]) {
        let (mut set, mut used, index) = (Set([0; SET_BYTES]), entry.len(), self.set_of(key));
        set.0[..used].copy_from_slice(entry);
        for Entry(other) in self.sets[index].entries().filter(|other| other.key() != key) {
            match set.0.get_mut(used..used + other.len()) {
                Some(free) => {
                    free.copy_from_slice(other);
                    used += other.len();
                }
                None => self.evictions += 1,
            }
        }
        self.sets[index] = set;
    }

    fn grow(&mut self, sets_max: usize) {
        let old = std::mem::replace(self, Self::new(sets_max.min(2 * self.sets.len())));
        old.sets.iter().flat_map(Set::entries).for_each(|entry| self.replace(entry.key(), entry.0));
    }
}

impl Set {
    fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let &[row_length @ 1..=u8::MAX, key_length, ..] = rest else { return None };
            rest.split_off(..HEADER_BYTES + usize::from(key_length) + usize::from(row_length)).map(Entry)
        })
    }
}

struct Entry<'a>(&'a [u8]);

impl<'a> Entry<'a> {
    fn era(&self) -> u32 {
        u32::from_le_bytes(self.0[2..HEADER_BYTES].try_into().expect("an era has four bytes"))
    }

    fn key(&self) -> &'a [u8] {
        &self.0[HEADER_BYTES..][..self.0[1].into()]
    }

    fn stored(&self) -> &'a [u8] {
        &self.0[HEADER_BYTES + usize::from(self.0[1])..]
    }
}

/// Spreads hashes evenly over `0..count`.
fn scale(hash: u32, count: usize) -> usize {
    ((u64::from(hash) * count as u64) >> 32) as usize
}
