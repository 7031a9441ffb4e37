//! The small values of short keys that were written last, such as balances, each one miss away.
//!
//! Only the writer fills this table, and it passes every write through, so a slow load can never put
//! a stale row back. A key belongs to one *set* of a few cache lines, which keeps its newest entries.
//! The table grows a shard at a time, as entries begin to be pushed out.
//!
//! ```text
//! entry    row length (never 0, which ends the set), key length, era (u32), key, row
//! ```

use std::collections::BTreeSet;
use std::mem;

use rangemap::RangeMap;
use tessera_model::{Key, Row, Span};
use xxhash_rust::xxh3::xxh3_64;

use super::log::Log;
use super::warm::warm;
use crate::cell::Family;

const SET_BYTES: usize = 256;
const HEADER_BYTES: usize = 6;
const ENTRY_BYTES_MAX: usize = SET_BYTES / 2;
/// Growing a shard holds up the writer, so none is much larger than this.
const SHARD_BYTES: usize = 1 << 20;
/// A shard doubles once it has pushed out an entry for every so many sets.
const SETS_PER_EVICTION: usize = 16;

#[derive(Clone)]
#[repr(align(256))]
struct Set([u8; SET_BYTES]);

pub struct Shard {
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

    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        warm(keys.map(|key| &self.set(key).0[..]).collect::<Vec<_>>());
    }

    /// `None` says nothing about the key.
    pub fn row(&self, key: &[u8]) -> Option<Row> {
        let entry = self.set(key).entries().find(|entry| entry.key() == key)?;
        let is_current = entry.era() == self.era
            || self.eras_began.get(&Key::new(key)).is_none_or(|began| entry.era() >= *began);
        is_current.then(|| Family::Short.decode_row(entry.stored()).ok())?
    }

    /// Returns the shards that should now grow.
    pub fn write(&mut self, log: &Log) -> BTreeSet<usize> {
        let (mut entry, mut crowded) = (Vec::with_capacity(ENTRY_BYTES_MAX), BTreeSet::new());
        for (key, stored) in log.records() {
            entry.clear();
            if let Some(stored) =
                stored.filter(|stored| HEADER_BYTES + key.len() + stored.len() <= ENTRY_BYTES_MAX)
            {
                for part in [&[stored.len() as u8, key.len() as u8][..], &self.era.to_le_bytes(), key, stored]
                {
                    entry.extend_from_slice(part);
                }
            }
            let index = self.shard_of(key);
            let shard = &mut self.shards[index];
            shard.replace(key, &entry);
            let sets = shard.sets.len();
            if shard.evictions * SETS_PER_EVICTION > sets && sets < self.sets_per_shard_max {
                crowded.insert(index);
            }
        }
        crowded
    }

    /// A larger copy of a shard, to be swapped in before the next write.
    pub fn grown(&self, shard: usize) -> Shard {
        let sets = &self.shards[shard].sets;
        let mut grown = Shard::new(self.sets_per_shard_max.min(2 * sets.len()));
        sets.iter().flat_map(Set::entries).for_each(|entry| grown.replace(entry.key(), entry.0));
        grown
    }

    pub fn swap(&mut self, shard: usize, grown: Shard) -> Shard {
        mem::replace(&mut self.shards[shard], grown)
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
