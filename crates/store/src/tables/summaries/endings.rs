//! Lets a scan for a suffix pass over the tables of long keys that have no key which ends so.
//!
//! Ledger rows end in hexadecimal ids and far outnumber the balances between them, so a trial balance would otherwise read all
//! history. Each table's [filter](crate::tables::id_filters) says which bytes its keys have in each of their last few places.

use std::array;
use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rocksdb::LiveFile;

use super::{Suffixes, TableId};
use crate::cell::{Bounds, Family};
use crate::damage::Outline;
use crate::tables::{Tables, id_filters, keys_of, path_of};

const PLACES: usize = 8;
/// Two places are stored as one [reach](super::Reaches) after a prefix of no length, which no scan looks for.
const PIECE_BYTES: usize = 2 + Suffixes::BYTES;
/// A table with fewer is soon read, and is spared the bytes.
const KEYS_MIN: usize = 128;
/// A table that has come since is simply read.
const LISTING_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Endings {
    /// For each place from the end, a bit for the low seven bits of each byte. It is stored, so it must never change.
    places: [u128; PLACES],
    added: usize,
}

fn bit(byte: u8) -> u128 {
    1 << (byte & 0x7F)
}

impl Endings {
    #[inline]
    pub fn add(&mut self, key: &[u8]) {
        self.places.iter_mut().zip(key.iter().rev()).for_each(|(bytes, byte)| *bytes |= bit(*byte));
        self.added += 1;
    }

    fn admits(&self, suffix: &[u8]) -> bool {
        self.places.iter().zip(suffix.iter().rev()).all(|(bytes, byte)| bytes & bit(*byte) != 0)
    }

    /// It goes behind the reaches. Each piece has a sum, so that a flipped bit denies no key.
    pub fn encode(&self) -> Vec<u8> {
        let piece = |&[one, other]: &[u128; 2]| {
            [0, 0].into_iter().chain([one, other, one ^ other].map(u128::to_le_bytes).concat())
        };
        self.places.as_chunks().0.iter().filter(|_| self.added >= KEYS_MIN).flat_map(piece).collect()
    }

    /// `None` says nothing.
    pub fn decode(reaches: &[u8]) -> Option<Self> {
        let mut endings = Self::default();
        let pieces = reaches.last_chunk::<{ PLACES / 2 * PIECE_BYTES }>()?.as_chunks::<PIECE_BYTES>().0;
        for (pair, piece) in endings.places.as_chunks_mut().0.iter_mut().zip(pieces) {
            let numbers = piece.strip_prefix(&[0, 0])?.as_chunks().0;
            let [one, other, sum] = array::from_fn(|index| u128::from_le_bytes(numbers[index]));
            *pair = (one ^ other == sum).then_some([one, other])?;
        }
        Some(endings)
    }
}

/// The tables of long keys, as they were last listed.
#[derive(Default)]
pub struct Listing(Mutex<Option<(Instant, ByName)>>);

type ByName = HashMap<String, Arc<Table>>;

struct Table {
    file: LiveFile,
    keys: Bounds,
    /// Read when first needed. `None` if it has a span's tombstone, or no such filter.
    known: OnceLock<Option<(TableId, Endings)>>,
}

impl Tables {
    /// Tables of long keys that surely have none of these keys with this suffix, and no deletion of one.
    pub fn without_suffix(&self, keys: &Bounds, suffix: &[u8]) -> Vec<TableId> {
        let read = |file: &LiveFile| {
            let mut outline = Outline::of(&path_of(file, self.db.path()))?;
            outline.tombstones().filter(Vec::is_empty)?;
            Some((outline.id()?, id_filters::endings_in(outline.filter()?)?))
        };
        let lacks = |table: &Arc<Table>| {
            let (id, endings) = table.known.get_or_init(|| read(&table.file)).as_ref()?;
            (!endings.admits(suffix)).then_some(*id)
        };
        self.long_tables_across(keys).iter().filter_map(lacks).collect()
    }

    fn long_tables_across(&self, keys: &Bounds) -> Vec<Arc<Table>> {
        let mut listing = self.summaries.endings.0.lock();
        if listing.as_ref().is_none_or(|(since, _)| since.elapsed() >= LISTING_LIFETIME) {
            let mut old = listing.take().map(|(_, tables)| tables).unwrap_or_default();
            let files = self.db.live_files().unwrap_or_default().into_iter();
            let tables = files.filter(|file| file.column_family_name == Family::Long.name()).map(|file| {
                let (name, known) = (file.name.clone(), old.remove(&file.name));
                (
                    name,
                    known.unwrap_or_else(|| {
                        Arc::new(Table { keys: keys_of(&file), file, known: OnceLock::new() })
                    }),
                )
            });
            *listing = Some((Instant::now(), tables.collect()));
        }
        let tables = listing.iter().flat_map(|(_, tables)| tables.values());
        tables.filter(|table| table.keys.start < keys.end && keys.start <= table.keys.end).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_deny_a_word_and_no_key_is_denied_whichever_bit_flips() {
        let mut endings = Endings::default();
        let keys = Vec::from_iter((0..200).map(|_| format!("acct/7/{:032x}/0001", fastrand::u128(..))));
        keys.iter().for_each(|key| endings.add(key.as_bytes()));
        let stored = endings.encode();
        assert!(!Endings::decode(&stored).unwrap().admits(b"/balance"));
        for bit in 0..8 * stored.len() {
            let mut flipped = stored.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(
                Endings::decode(&flipped).is_none_or(|it| keys.iter().all(|key| it.admits(key.as_bytes())))
            );
        }
    }
}
