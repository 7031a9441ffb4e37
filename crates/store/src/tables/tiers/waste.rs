//! Finds where the runs have rows that were overwritten or deleted. Left alone, a version of each in every run could pile up.
//!
//! It goes by the tables themselves, so a restart forgets nothing. What cannot be read is left for a merge to report.

use std::fs::File;
use std::os::unix::fs::FileExt;

use rocksdb::LiveFile;
use tessera_budget::Work;

use super::layout::{Layout, bytes, first_key};
use crate::cell::{Bounds, Family};
use crate::damage::{Outline, read_back_by};
use crate::tables::tuning::{DELETED_IN_RUN, DeletedRuns};
use crate::tables::{Tables, path_of};

/// The keys are judged in so many parts of about one size, each by so many blocks, and those by every so manieth row.
const PARTS: u64 = 4;
const BLOCKS_IN_PART: u64 = 48;
const ROWS_APART: usize = 32;

/// The parts of which more than one byte in so many is dead.
pub fn wasteful_parts(tables: &Tables, family: Family, layout: &Layout, one_in: u32) -> Vec<Bounds> {
    let mut all: Vec<_> = layout.runs.values().flatten().copied().collect();
    all.sort_by_key(|table| first_key(table));
    // A single run has no dead rows, but for those that a scan has held, or that level 0 hides.
    let (blocks, all_bytes) = (PARTS * BLOCKS_IN_PART * u64::from(layout.runs.len() > 1), bytes(&all));
    let (mut samples, mut passed_bytes) = (Vec::new(), 0);
    let mut offsets = (0..blocks).map(|index| (2 * index + 1) * all_bytes / (2 * blocks)).peekable();
    for table in all {
        let own = std::iter::from_fn(|| offsets.next_if(|offset| *offset < passed_bytes + table.size as u64));
        let own: Vec<_> = own.map(|offset| (offset - passed_bytes) as usize).collect();
        if !own.is_empty() {
            let sample = || sample(tables, family, table, &own);
            samples.extend(tables.budget.read(Work::Compaction, sample).unwrap_or_default());
        }
        passed_bytes += table.size as u64;
    }
    samples.sort_by(|one, other| one.key.cmp(&other.key));
    let parts: Vec<_> = samples.chunks(samples.len().div_ceil(PARTS as usize).max(1)).collect();
    let edge = |index: usize| match parts.get(index) {
        _ if index == 0 => vec![],
        Some(part) => part[0].key.clone(),
        None => family.bounds(&crate::all_keys()).end,
    };
    let is_wasteful = |part: &[Sample]| {
        part.iter().map(|it| it.dead_share).sum::<f32>() * one_in as f32 > part.len() as f32
    };
    (0..parts.len())
        .filter(|index| is_wasteful(parts[*index]))
        .map(|index| edge(index)..edge(index + 1))
        .collect()
}

/// Of one block.
struct Sample {
    key: Vec<u8>,
    dead_share: f32,
}

/// The blocks at these offsets. A row is dead if a load of its key finds something else.
fn sample(tables: &Tables, family: Family, table: &LiveFile, offsets: &[usize]) -> Option<Vec<Sample>> {
    let mut outline = Outline::of(&path_of(table, tables.db.path()))?;
    let blocks = outline.blocks()?;
    let judge = |offset: &usize| {
        let (key, place) =
            blocks.get(blocks.partition_point(|(_, place)| place.end <= *offset)).or(blocks.last())?;
        let (mut row, mut all_bytes, mut dead_bytes) = (*offset, 0, 0);
        outline.for_each(place, |key, stored| {
            row += 1;
            if all_bytes == 0 || row.is_multiple_of(ROWS_APART) {
                let found = tables.db.get_pinned_cf(tables.family(family), key);
                let is_dead = stored.is_none() || found.is_ok_and(|found| found.as_deref() != stored);
                let bytes = key.len() + stored.map_or(0, <[u8]>::len);
                (all_bytes, dead_bytes) = (all_bytes + bytes, dead_bytes + if is_dead { bytes } else { 0 });
            }
        })?;
        Some(Sample { key: key.clone(), dead_share: dead_bytes as f32 / all_bytes.max(1) as f32 })
    };
    offsets.iter().map(judge).collect()
}

/// The longest run of deletions in the newest run of tables, if scans would be slow to step over it.
pub fn deleted_run(tables: &Tables, layout: &Layout) -> Option<Bounds> {
    let read = |file: &File, piece: &mut [u8], offset| match tables.tiers.is_stopped() {
        true => Err(std::io::ErrorKind::Interrupted.into()),
        false => tables.budget.read(Work::Compaction, || file.read_exact_at(piece, offset)),
    };
    let mut runs = DeletedRuns::default();
    for table in layout.runs.values().next()?.iter().filter(|it| it.num_deletions >= DELETED_IN_RUN as u64) {
        read_back_by(&path_of(table, tables.db.path()), &read, |key, stored| {
            runs.note(key, stored.is_none())
        })
        .ok();
    }
    runs.longest()
}
