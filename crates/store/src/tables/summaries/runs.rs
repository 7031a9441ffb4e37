//! What is known of the tables of long keys below level 0: between which suffixes each has its rows.
//!
//! A run has the rows of one stretch of time, so a scan for the newest can pass over the older runs. The runs are far too
//! large to be read for summaries, and so each table brings this along in its [filter](crate::tables::id_filters).

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;

use rocksdb::LiveFile;
use tessera_budget::Work;

use super::TableId;
use super::summary::{Prefix, Suffix, Suffixes, prefixes};
use crate::cell::Bounds;
use crate::damage::Outline;
use crate::tables::{Tables, id_filters, keys_of, path_of};

/// A scan over more tables of a run reads them all.
const TABLES_MAX: usize = 4;

/// For each length that a table's prefixes have, the suffixes that follow them.
///
/// They are stored, so what counts as a prefix and a suffix must never change.
#[derive(Default)]
pub struct Reaches(Vec<Reach>);

struct Reach {
    /// Twice, so that a flipped bit in it denies no key.
    lengths: [u8; 2],
    suffixes: Suffixes,
}

impl Reaches {
    pub fn add(&mut self, key: &[u8]) {
        for prefix in prefixes(key) {
            let lengths = [prefix.len() as u8; 2];
            let index = self.0.iter().position(|reach| reach.lengths[0] == lengths[0]).unwrap_or_else(|| {
                self.0.push(Reach { lengths, suffixes: Suffixes::NONE });
                self.0.len() - 1
            });
            self.0[index].suffixes.add(crate::rows::head(&key[prefix.len()..]));
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        self.0.iter().flat_map(|reach| [&reach.lengths[..], &reach.suffixes.encode()].concat()).collect()
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let decode = |[first, second, suffixes @ ..]: &[u8; 2 + Suffixes::BYTES]| Reach {
            lengths: [*first, *second],
            suffixes: Suffixes::decode(suffixes),
        };
        Self(bytes.as_chunks().0.iter().map(decode).collect())
    }

    /// `None` says nothing.
    fn under(&self, prefix: Prefix) -> Option<RangeInclusive<Suffix>> {
        let reach = self.0.iter().find(|reach| reach.lengths[0] == prefix.length())?;
        (reach.lengths[1] == prefix.length()).then(|| reach.suffixes.checked())
    }
}

#[derive(Default)]
pub struct Runs(Vec<Run>);

#[derive(Default)]
struct Run {
    bytes: u64,
    /// In key order.
    tables: Vec<Arc<Table>>,
}

struct Table {
    name: String,
    keys: Bounds,
    /// `None` if it has a span's tombstone, or no such filter.
    known: Option<(TableId, Reaches)>,
}

impl Runs {
    /// For these tables. Those that this one lacks are read while `reads` says so, and are otherwise left out.
    pub fn renewed(&self, tables: &Tables, files: &[LiveFile], reads: impl Fn() -> bool) -> Self {
        let old: HashMap<_, _> = self.0.iter().flat_map(|run| &run.tables).map(|it| (&it.name, it)).collect();
        let mut runs = BTreeMap::<_, Run>::new();
        for file in files {
            let read = || {
                let mut outline = Outline::of(&path_of(file, tables.db.path()))?;
                outline.tombstones().filter(Vec::is_empty)?;
                Some((outline.id()?, id_filters::reaches_in(outline.filter()?)?))
            };
            let new = || {
                let known = tables.budget.read(Work::Compaction, read);
                Arc::new(Table { name: file.name.clone(), keys: keys_of(file), known })
            };
            let run = runs.entry(file.level).or_default();
            run.bytes += file.size as u64;
            run.tables.extend(old.get(&file.name).copied().cloned().or_else(|| reads().then(new)));
        }
        runs.values_mut()
            .for_each(|run| run.tables.sort_by(|one, other| one.keys.start.cmp(&other.keys.start)));
        Self(runs.into_values().collect())
    }

    /// Tables that reach across any of these keys, with their suffixes under this prefix, and their share of their runs' bytes.
    pub fn across<'a>(
        &'a self,
        keys: &'a Bounds,
        prefix: Prefix<'a>,
    ) -> impl Iterator<Item = (TableId, RangeInclusive<Suffix>, u64)> {
        self.0.iter().flat_map(move |Run { bytes, tables }| {
            let tables = &tables[tables.partition_point(|table| table.keys.end < keys.start)..];
            let count = tables.partition_point(|table| table.keys.start < keys.end);
            let known =
                tables[..count].iter().filter(move |_| count <= TABLES_MAX).flat_map(|table| &table.known);
            known.filter_map(move |(id, reaches)| Some((*id, reaches.under(prefix)?, bytes / count as u64)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_key_is_denied_whichever_bit_flips() {
        let (keys, mut reaches) = ([&b"a/b:c"[..], b"a/d#e|f", b"abc/x"], Reaches::default());
        keys.iter().for_each(|key| reaches.add(key));
        let stored = reaches.encode();
        // What release 0.10.0 stores.
        assert_eq!(xxhash_rust::xxh3::xxh3_64(&stored), 4_583_630_540_804_225_555);
        for bit in 0..8 * stored.len() {
            let mut flipped = stored.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let reaches = Reaches::decode(&flipped);
            let admits = |key: &[u8]| {
                prefixes(key)
                    .map(Prefix::new)
                    .all(|it| reaches.under(it).is_none_or(|all| all.contains(&it.suffix(key))))
            };
            assert!(keys.iter().all(|key| admits(key)));
        }
    }
}
