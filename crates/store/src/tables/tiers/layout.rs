//! Which tables to compact next. These are pure functions of the list of tables.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rocksdb::LiveFile;

use crate::cell::{Bounds, Family};

pub type Levels = RangeInclusive<i32>;

/// What the choices for one family go by.
#[derive(Clone, Copy)]
pub struct Shape {
    pub last_level: i32,
    /// With more runs than this, some are merged.
    pub runs_max: usize,
    /// Level 0 becomes a run once it has so many tables, or bytes.
    pub gathered_tables: usize,
    pub gathered_bytes: u64,
    /// About what one step of a merge takes.
    pub piece_bytes: u64,
    pub table_bytes: u64,
}

/// The tables of one family.
pub struct Layout<'a> {
    shape: Shape,
    /// Level 0.
    pub young: Vec<&'a LiveFile>,
    /// By their levels, each in key order.
    pub runs: BTreeMap<i32, Vec<&'a LiveFile>>,
}

/// One step of a merge.
pub struct Piece<'a> {
    pub keys: Bounds,
    /// Those that reach beyond the keys, and are first to be cut at their ends. RocksDB would otherwise also take all that
    /// lies beneath the rest of them.
    pub to_cut: Vec<&'a LiveFile>,
}

pub fn bytes<'a>(tables: impl IntoIterator<Item = &'a &'a LiveFile>) -> u64 {
    tables.into_iter().map(|table| table.size as u64).sum()
}

pub fn first_key(table: &LiveFile) -> &[u8] {
    table.start_key.as_deref().unwrap_or_default()
}

pub fn last_key(table: &LiveFile) -> &[u8] {
    table.end_key.as_deref().unwrap_or_default()
}

pub fn overlaps(table: &LiveFile, keys: &Bounds) -> bool {
    *first_key(table) < *keys.end && *keys.start <= *last_key(table)
}

impl<'a> Layout<'a> {
    pub fn of(tables: &'a [LiveFile], family: Family, shape: Shape) -> Self {
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for table in tables.iter().filter(|table| table.column_family_name == family.name()) {
            runs.entry(table.level).or_default().push(table);
        }
        runs.values_mut().for_each(|run| run.sort_by_key(|table| first_key(table)));
        Self { shape, young: runs.remove(&0).unwrap_or_default(), runs }
    }

    pub fn is_gathering_due(&self) -> bool {
        self.young.len() >= self.shape.gathered_tables || bytes(&self.young) >= self.shape.gathered_bytes
    }

    /// The most tables of level 0 that reach across one key. A large copy may lie there in many that do not overlap.
    pub fn depth(&self) -> usize {
        let mut ends: Vec<_> = self.young.iter().map(|table| last_key(table)).collect();
        let mut starts: Vec<_> = self.young.iter().map(|table| first_key(table)).collect();
        ends.sort_unstable();
        starts.sort_unstable();
        let spanning =
            |(begun, start): (usize, &[u8])| begun.saturating_sub(ends.partition_point(|end| *end < start));
        (1..).zip(starts).map(spanning).max().unwrap_or_default()
    }

    /// Where level 0 goes: just above the runs, or into the newest if that is tiny or no level is free.
    pub fn level_for_young(&self) -> i32 {
        match self.runs.first_key_value() {
            None => self.shape.last_level,
            Some((&top, run)) if top == 1 || 8 * bytes(run) < bytes(&self.young) => top,
            Some((&top, _)) => top - 1,
        }
    }

    /// The levels that should now become one, if any.
    pub fn next_merge(&self) -> Option<Levels> {
        self.settling().or_else(|| self.cheapest_merge())
    }

    /// Once no level is free on top, the runs move down into those that merges and expiry have emptied, the deepest first.
    fn settling(&self) -> Option<Levels> {
        self.runs.get(&1)?;
        let mut places = self.runs.keys().rev().zip((1..=self.shape.last_level).rev());
        places.find(|(level, place)| *level < place).map(|(level, place)| *level..=place)
    }

    /// Freeing twice as many levels is worth four times the bytes, since the runs that then fill them can be merged among
    /// themselves again and again. With equal gatherings this comes close to the best schedule for so many runs.
    fn cheapest_merge(&self) -> Option<Levels> {
        let sizes: Vec<_> = self.runs.iter().map(|(level, run)| (*level, bytes(run))).collect();
        let lengths = (2..=sizes.len()).filter(|_| sizes.len() > self.shape.runs_max);
        let cost =
            |runs: &&[(i32, u64)]| runs.iter().map(|it| it.1).sum::<u64>() / (runs.len() as u64 - 1).pow(2);
        let runs = lengths.flat_map(|length| sizes.windows(length)).min_by_key(cost)?;
        Some(runs[0].0..=runs[runs.len() - 1].0)
    }

    /// In the order of their first keys.
    pub fn within(&self, levels: &Levels, keys: &Bounds) -> Vec<&'a LiveFile> {
        let all = self.runs.range(levels.clone()).flat_map(|(_, run)| run.iter().copied());
        let mut tables: Vec<_> = all.filter(|table| overlaps(table, keys)).collect();
        tables.sort_by_key(|table| first_key(table));
        tables
    }

    /// The first of these keys that have yet to reach the last of these levels, or with `rewrites` the first of all.
    pub fn next_piece(&self, levels: &Levels, keys: &Bounds, rewrites: bool) -> Option<Piece<'a>> {
        let (tables, is_upper) = (self.within(levels, keys), |table: &&LiveFile| table.level < *levels.end());
        let mut clusters =
            clusters(&tables).skip_while(|it| !rewrites && !it.iter().any(is_upper)).peekable();
        // Tables that overlap nothing need at most be moved, which is worth a step of its own unless they are small.
        let lone_level = |cluster: &[&LiveFile]| {
            let is_lone = !rewrites && cluster.iter().all(|table| table.level == cluster[0].level);
            (is_lone && 4 * bytes(cluster) >= self.shape.table_bytes).then(|| cluster[0].level)
        };
        let mut taken = clusters.next()?.to_vec();
        let (kind, mut taken_bytes) = (lone_level(&taken), bytes(&taken));
        while let Some(next) = clusters
            .next_if(|next| lone_level(next) == kind && taken_bytes + bytes(*next) <= self.shape.piece_bytes)
        {
            taken.extend(next);
            taken_bytes += bytes(next);
        }

        let start = first_key(taken[0]).max(&keys.start);
        let least_end =
            taken.iter().find(|it| rewrites || is_upper(it)).map_or(start, |it| first_key(it).max(start));
        // However large the tables that it cuts, half of it is to be done with.
        let mut by_ends = taken.clone();
        by_ends.sort_by_key(|table| last_key(table));
        let half_done = beyond(&by_ends, self.shape.piece_bytes / 2).next().map(|table| last_key(table));
        let excess = beyond(&taken, self.shape.piece_bytes)
            .find(|it| first_key(it) > least_end && Some(first_key(it)) > half_done);
        let end =
            excess.or(clusters.peek().map(|next| &next[0])).map_or(&keys.end[..], |next| first_key(next));
        let keys = start.to_vec()..end.to_vec();
        taken.retain(|table| overlaps(table, &keys));

        let reaches_beyond = |table: &&LiveFile| first_key(table) < start || last_key(table) >= end;
        let mut to_cut: Vec<_> = taken.iter().copied().filter(is_upper).filter(reaches_beyond).collect();
        if self.bytes_with_all_beneath(levels, &taken) <= bytes(&taken) + bytes(&to_cut) {
            to_cut.clear();
        }
        Some(Piece { keys, to_cut })
    }

    /// What RocksDB takes when it is given these tables.
    fn bytes_with_all_beneath(&self, levels: &Levels, given: &[&LiveFile]) -> u64 {
        let (mut keys, mut total) = (None::<(&[u8], &[u8])>, 0);
        for (level, run) in self.runs.range(levels.clone()) {
            let is_beneath =
                |it: &&&LiveFile| keys.is_some_and(|keys| keys.0 <= last_key(it) && first_key(it) <= keys.1);
            let mut tables: Vec<_> =
                run.iter().filter(is_beneath).chain(given.iter().filter(|it| it.level == *level)).collect();
            tables.sort_by_key(|table| &table.name);
            tables.dedup_by_key(|table| &table.name);
            let ends = tables.iter().map(|table| (first_key(table), last_key(table)));
            keys = ends.chain(keys).reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
            total += bytes(tables);
        }
        total
    }

    /// About the most that a gathering and a step of a merge write before they delete anything.
    pub fn room_bytes(&self) -> u64 {
        let Shape { last_level, piece_bytes, table_bytes, .. } = self.shape;
        // A span's tombstone ties the tables that it covers together.
        let tied = self.runs.range(..last_level).flat_map(|(_, run)| clusters(run)).map(bytes).max();
        let piece_bytes = piece_bytes.max(tied.unwrap_or_default()) + self.runs.len() as u64 * table_bytes;
        let joined = self.runs.get(&1).filter(|_| self.settling().is_none());
        let all = bytes(self.runs.values().flatten());
        bytes(&self.young) + all.min(piece_bytes.max(joined.map_or(0, bytes)))
    }

    /// What is due to be compacted.
    pub fn debt_bytes(&self) -> u64 {
        let merged = self.next_merge().map_or(0, |it| bytes(self.runs.range(it).flat_map(|(_, run)| run)));
        merged + if self.is_gathering_due() { bytes(&self.young) } else { 0 }
    }
}

/// The table with which they come to so many bytes, and all after it.
fn beyond<'a, 'b>(tables: &'b [&'a LiveFile], mut bytes: u64) -> impl Iterator<Item = &'b &'a LiveFile> {
    tables.iter().skip_while(move |table| {
        bytes = bytes.saturating_sub(table.size as u64);
        bytes > 0
    })
}

/// Parts tables, which are in the order of their first keys, wherever none reaches across.
fn clusters<'a, 'b>(mut tables: &'b [&'a LiveFile]) -> impl Iterator<Item = &'b [&'a LiveFile]> {
    std::iter::from_fn(move || {
        let mut end = last_key(tables.first()?);
        let count = tables.iter().position(|table| {
            let is_apart = first_key(table) > end;
            end = end.max(last_key(table));
            is_apart
        });
        tables.split_off(..count.unwrap_or(tables.len()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHAPE: Shape = Shape {
        last_level: 39,
        runs_max: 12,
        gathered_tables: 48,
        gathered_bytes: 96_000,
        piece_bytes: 96_000,
        table_bytes: 1_000,
    };

    fn table(level: i32, size: usize, [first, last]: [u32; 2]) -> LiveFile {
        LiveFile {
            column_family_name: Family::Long.name().into(),
            name: format!("{level} {first}"),
            size,
            level,
            start_key: Some(first.to_be_bytes().into()),
            end_key: Some(last.to_be_bytes().into()),
            num_entries: 1,
            num_deletions: 0,
        }
    }

    /// How often each row has been written by compactions, on average, after so many equal gatherings.
    fn rewrites(shape: Shape, gatherings: usize) -> f64 {
        let (mut tables, mut written) = (Vec::new(), 0);
        for _ in 0..gatherings {
            tables.push(table(Layout::of(&tables, Family::Long, shape).level_for_young(), 1000, [0, 9]));
            while let Some(levels) = Layout::of(&tables, Family::Long, shape).next_merge() {
                let sizes: Vec<_> =
                    tables.extract_if(.., |it| levels.contains(&it.level)).map(|it| it.size).collect();
                written += if sizes.len() > 1 { sizes.iter().sum() } else { 0 };
                tables.push(table(*levels.end(), sizes.iter().sum(), [0, 9]));
            }
            assert!(tables.len() <= shape.runs_max);
        }
        1.0 + written as f64 / 1000.0 / gatherings as f64
    }

    #[test]
    fn a_row_is_rewritten_once_in_a_store_of_a_dozen_gatherings_and_thrice_in_one_of_hundreds() {
        let few_levels = Shape { last_level: 6, runs_max: 5, ..SHAPE };
        assert_eq!(rewrites(SHAPE, 12), 1.0);
        assert!((13..=75).all(|count| rewrites(SHAPE, count) <= 2.1));
        assert!(rewrites(SHAPE, 400) <= 3.3 && rewrites(few_levels, 80) <= 4.0);
    }

    /// As in one wide range.
    #[test]
    fn a_step_is_small_although_the_tables_of_no_two_runs_end_together() {
        let run = |level: u32| {
            (0..200).map(move |at| {
                table(level as i32, 1000, [100 * at + level * 37 % 100, 100 * at + level * 37 % 100 + 99])
            })
        };
        let tables: Vec<_> = (27..=39).flat_map(run).collect();
        let layout = Layout::of(&tables, Family::Long, SHAPE);
        let (levels, all) = (layout.next_merge().unwrap(), vec![]..vec![0xFF]);
        let Piece { keys, to_cut } = layout.next_piece(&levels, &all, false).unwrap();
        assert!(levels == (27..=39) && to_cut.len() >= 11);
        assert!((90_000..=96_000).contains(&bytes(&layout.within(&levels, &keys))));
        assert!(layout.room_bytes() <= 110_000);
    }

    #[test]
    fn a_copy_that_overlaps_nothing_is_not_rewritten_with_its_neighbours() {
        let tables = [(38, [0, 9]), (39, [0, 9]), (39, [10, 19]), (38, [20, 29]), (38, [30, 39])];
        let tables = tables.map(|(level, keys)| table(level, 1000, keys));
        let layout = Layout::of(&tables, Family::Long, SHAPE);
        let piece_from =
            |start: u32| layout.next_piece(&(38..=39), &(start.to_be_bytes().into()..vec![9]), false);
        assert_eq!(piece_from(0).unwrap().keys.end, 10_u32.to_be_bytes());
        assert_eq!(piece_from(10).unwrap().keys, 20_u32.to_be_bytes().into()..vec![9]);
    }
}
