//! The small values that were written last, such as balances, each one hash lookup away.
//!
//! Only the writer fills this table, and it passes every write through, so a slow load can never put
//! a stale row back. A key has one slot, which it takes from whatever was there.

use std::sync::{Mutex, RwLock};

use rangemap::RangeMap;
use tessera_protocol::{Key, Span};
use xxhash_rust::xxh3::xxh3_64;

use crate::lock;

const SHARDS: usize = 256;
/// A slot holds its era (u32), the lengths of its key and row (a byte each), the key and the row.
/// A row is never empty, so zeros are an empty slot.
const SLOT_BYTES: usize = 128;
const HEADER_BYTES: usize = 6;

pub struct Recent {
    /// Plain zeroed bytes, which take no memory until they are written.
    shards: Vec<Mutex<Vec<u8>>>,
    slots_per_shard: usize,
    eras: RwLock<Eras>,
}

/// Forgetting a span begins a new era for it, which spares a sweep of the table.
#[derive(Default)]
struct Eras {
    current: u32,
    began: RangeMap<Key, u32>,
}

impl Recent {
    pub fn new(bytes: usize) -> Self {
        let slots_per_shard = (bytes / SLOT_BYTES / SHARDS).max(1);
        let shards = (0..SHARDS).map(|_| vec![0; slots_per_shard * SLOT_BYTES].into()).collect();
        Self { shards, slots_per_shard, eras: RwLock::default() }
    }

    /// `None` says nothing about the key.
    pub fn get<T>(&self, key: &Key, decode: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let (era, row) =
            self.with_slot(key, |slot| held(slot, key).map(|(era, stored)| (era, decode(stored))))?;
        let eras = self.eras.read().expect("a panic ends the process");
        eras.began.get(key).is_none_or(|began| era >= *began).then_some(row)
    }

    /// `None` deletes.
    pub fn set(&self, key: &[u8], stored: Option<&[u8]>) {
        let stored = stored.filter(|stored| HEADER_BYTES + key.len() + stored.len() <= SLOT_BYTES);
        self.with_slot(key, |slot| match stored {
            Some(stored) => {
                let era = self.eras.read().expect("a panic ends the process").current;
                let mut free = slot;
                for part in [&era.to_le_bytes()[..], &[key.len() as u8, stored.len() as u8], key, stored] {
                    free.split_off_mut(..part.len()).expect("the row fits").copy_from_slice(part);
                }
            }
            None if held(slot, key).is_some() => slot[..HEADER_BYTES].fill(0),
            None => {}
        });
    }

    pub fn forget(&self, span: &Span) {
        if !span.is_empty() {
            let Eras { current, began } = &mut *self.eras.write().expect("a panic ends the process");
            *current += 1;
            began.insert(span.start.clone()..span.end.clone(), *current);
        }
    }

    fn with_slot<T>(&self, key: &[u8], visit: impl FnOnce(&mut [u8]) -> T) -> T {
        let hash = xxh3_64(key) as usize;
        let offset = hash / SHARDS % self.slots_per_shard * SLOT_BYTES;
        visit(&mut lock(&self.shards[hash % SHARDS])[offset..offset + SLOT_BYTES])
    }
}

/// The era and the row, if the slot holds this key.
fn held<'a>(slot: &'a [u8], key: &[u8]) -> Option<(u32, &'a [u8])> {
    let (era, rest) = slot.split_first_chunk()?;
    let (&[key_length, row_length], rest) = rest.split_first_chunk()?;
    let stored = rest.strip_prefix(key).filter(|_| usize::from(key_length) == key.len() && row_length > 0)?;
    Some((u32::from_le_bytes(*era), &stored[..row_length.into()]))
}
