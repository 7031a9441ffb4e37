//! Flat indexes for the two questions that every transaction asks of a map.
//!
//! The map's trees make a new epoch cheap, but a search in one misses the processor's cache several times. These tables
//! take about one miss, and must be built anew for each epoch. So a map gets them once its searches have cost about as much as building them.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use tessera_model::GenerationId;
use tessera_model::warm::warm;

use super::{Electorate, Map, Range};

/// Building the tables for more would hold a thread up for milliseconds.
const RANGES_MAX: usize = 8192;

/// The clones of a map share it until their ranges change.
#[derive(Clone, Default)]
pub(super) struct Lookup(Arc<Shared>);

#[derive(Default)]
struct Shared {
    tables: OnceLock<Tables>,
    searches: AtomicUsize,
}

struct Tables {
    /// Places among the electorates.
    by_generation: HashMap<GenerationId, usize>,
    /// First that of each range's newest generation, in the order of the ranges.
    electorates: Vec<Line>,
    /// The [`prefix`] of each range's first key.
    prefixes: Vec<u128>,
    ranges: Vec<Arc<Range>>,
}

/// One line of the processor's cache.
#[repr(align(64))]
struct Line(Electorate);

impl Map {
    pub fn range_of(&self, key: &[u8]) -> &Arc<Range> {
        let in_tree = || self.ranges.get_prev(key).expect("the first range starts at the empty key").1;
        self.tables().map_or_else(in_tree, |tables| tables.range_of(key))
    }

    /// Of an open generation. `None` means retired, for any id from this or an older map.
    #[inline]
    pub fn electorate(&self, id: GenerationId) -> Option<&Electorate> {
        let Some(tables) = self.tables() else { return self.by_generation.get(&id) };
        Some(&tables.electorates[*tables.by_generation.get(&id)?].0)
    }

    #[inline]
    fn tables(&self) -> Option<&Tables> {
        self.lookup.0.tables.get().or_else(|| self.build_tables_if_due())
    }

    #[cold]
    fn build_tables_if_due(&self) -> Option<&Tables> {
        let (Shared { tables, searches }, ranges) = (&*self.lookup.0, self.ranges.len());
        let is_due = ranges <= RANGES_MAX && searches.fetch_add(1, Ordering::Relaxed) >= ranges;
        is_due.then(|| tables.get_or_init(|| Tables::of(self)))
    }
}

impl Tables {
    fn of(map: &Map) -> Self {
        let ranges = Vec::from_iter(map.ranges().cloned());
        let newest = ranges.iter().map(|range| &range.current[0]);
        let others = ranges.iter().flat_map(|range| range.current[1..].iter().chain(&range.closing));
        let open = newest.chain(others).filter_map(|open| map.by_generation.get_key_value(&open.id));
        let (by_generation, electorates) =
            open.zip(0..).map(|((&id, &electorate), place)| ((id, place), Line(electorate))).unzip();
        Self {
            by_generation,
            electorates,
            prefixes: map.ranges.keys().map(|start| prefix(start)).collect(),
            ranges,
        }
    }

    /// Whoever asks will usually want its electorate next.
    fn range_of(&self, key: &[u8]) -> &Arc<Range> {
        let ours = prefix(key);
        let mut next = self.prefixes.partition_point(|&start| start <= ours);
        if self.prefixes[next - 1] == ours {
            let first = self.prefixes.partition_point(|&start| start < ours);
            next = first + self.ranges[first..next].partition_point(|range| *range.span.start <= *key);
        }
        self.electorates.get(next - 1).into_iter().for_each(warm);
        warm(&*self.ranges[next - 1]);
        &self.ranges[next - 1]
    }
}

/// A key with a lower prefix is a lower key.
fn prefix(key: &[u8]) -> u128 {
    let (mut bytes, length) = ([0; size_of::<u128>()], key.len().min(size_of::<u128>()));
    bytes[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(bytes)
}

impl fmt::Debug for Lookup {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Lookup").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::{ClusterId, Key, NodeId, RangeId, Span};

    use super::*;
    use crate::{Edit, Nodes};

    /// Many are equal in their prefixes, or differ only by zeros at their ends.
    fn key(random: &mut fastrand::Rng) -> Key {
        let mut bytes = vec![random.u8(..2); [0, 14][random.usize(..2)]];
        bytes.extend((0..random.usize(..6)).map(|_| random.u8(..3)));
        Key::new(bytes)
    }

    #[test]
    fn the_tables_say_what_the_trees_do_and_are_not_kept_over_a_change() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut cuts = Vec::from_iter((0..100).map(|_| key(&mut random)));
        cuts.extend([Key::default(), Span::system().end]);
        cuts.sort();
        cuts.dedup();
        let range =
            |ends: &[Key]| (Span::from(ends[0].clone()..ends[1].clone()), Nodes::from_elem(NodeId(1), 1));
        let map = Map::found(ClusterId(1), Default::default(), vec![], cuts.windows(2).map(range).collect());
        for key in (0..5000).map(|_| key(&mut random)) {
            assert!(map.range_of(&key).span.contains(&key), "{key:?}");
        }
        assert!(map.lookup.0.tables.get().is_some());

        let mut next = map.clone();
        next.edit(&Edit::RemoveRange(RangeId(2)));
        let range = |map: &Map| map.electorate(GenerationId(2)).map(|electorate| electorate.range);
        assert_eq!([range(&map), range(&next)], [Some(RangeId(2)), None]);
    }
}
