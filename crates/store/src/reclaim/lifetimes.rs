//! Finds the tables in which many values have outlasted their lifetimes.
//!
//! A table never changes, so a few of its rows are sampled once, and then tell its state under any horizon.

use std::collections::{HashMap, HashSet};

use rocksdb::LiveFile;
use tessera_budget::Work;
use tessera_model::Timestamp;

use crate::cell::{self, Family};
use crate::damage::Outline;
use crate::rows::Rows;
use crate::tables::{Tables, path_of};
use crate::{Error, row_checksum};

const BLOCKS: usize = 8;
const ROWS_OF_BLOCK: usize = 4;
/// A table is rewritten once one of its rows in so many can be dropped. So that writes no more than it frees.
const DEAD_ONE_IN: usize = 2;
const DEAD_ONE_IN_IF_SHORT: usize = 16;

/// Of each table of one family of values, by its name.
pub struct Samples {
    family: Family,
    by_table: HashMap<String, Sample>,
}

#[derive(Default)]
struct Sample {
    rows: usize,
    /// The keys and expiries of those with a lifetime.
    timed: Vec<(Vec<u8>, Timestamp)>,
}

impl Samples {
    pub fn new(family: Family) -> Self {
        Self { family, by_table: HashMap::new() }
    }

    pub fn purge(&mut self, rows: &Rows, is_short: bool) -> Result<(), Error> {
        let (tables, family) = (&rows.tables, self.family);
        let (mut former, mut wanted) = (std::mem::take(&mut self.by_table), HashSet::new());
        if !rows.seals.has_lifetimes(family) {
            return Ok(());
        }
        let (expiry, one_in) =
            (tables.expiry.lock().for_values(), if is_short { DEAD_ONE_IN_IF_SHORT } else { DEAD_ONE_IN });
        for table in tables.db.live_files()?.into_iter().filter(|it| it.column_family_name == family.name()) {
            let take = || tables.budget.read(Work::Compaction, || Sample::of(tables, &table));
            // What cannot be read is left for a merge to report.
            let Some(sample) = former.remove(&table.name).or_else(take) else { continue };
            let dead = sample.timed.iter().filter(|(key, time)| expiry.has_value_passed(key, *time)).count();
            wanted.extend((dead > 0 && dead * one_in >= sample.rows).then(|| table.name.clone()));
            self.by_table.insert(table.name, sample);
        }
        let is_wanted = |table: &LiveFile| wanted.contains(&table.name);
        if tables.tiers.has(family) {
            tables.rewrite_in_place(family, is_wanted)
        } else {
            super::compact(rows, family, is_wanted)
        }
    }
}

impl Sample {
    /// Blocks are chosen by their offsets, so large rows count for more.
    fn of(tables: &Tables, table: &LiveFile) -> Option<Self> {
        let mut outline = Outline::of(&path_of(table, tables.db.path()))?;
        let (blocks, mut sample) = (outline.blocks()?, Self::default());
        let Some(bytes) = blocks.last().map(|(_, place)| place.end) else { return Some(sample) };
        for offset in (0..BLOCKS).map(|index| (2 * index + 1) * bytes / (2 * BLOCKS)) {
            let (_, place) = &blocks[blocks.partition_point(|(_, place)| place.end <= offset)];
            let mut found = Vec::new();
            outline.for_each(place, |key, stored| {
                let expiry = stored.filter(|it| cell::expiry_of(it).is_set() && row_checksum::holds(key, it));
                found.push(expiry.map(|stored| (key.to_vec(), cell::expiry_of(stored).time())));
            })?;
            for row in (0..ROWS_OF_BLOCK).filter_map(|index| found.get(index * found.len() / ROWS_OF_BLOCK)) {
                sample.rows += 1;
                sample.timed.extend(row.clone());
            }
        }
        Some(sample)
    }
}
