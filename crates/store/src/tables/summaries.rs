//! Lets a scan under one prefix, such as an account's, read only those tables that have its rows.
//!
//! Each of the dozens of tables in level 0 reaches across all keys, and RocksDB's filters serve no scan. So each gets a
//! [summary]. A quiet account is then missing from most tables, and a busy one has its first page in a few.
//! Of the [runs] beneath, less is known.
//!
//! Summaries exist only in memory, and are made only once scans ask for them. A table without one is simply read.
//! `journal/decisions/store-summaries.md` has the reasons.

mod endings;
mod runs;
mod summary;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, RwLock};
use rocksdb::LiveFile;
use tessera_budget::Work;
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub use self::endings::Endings;
pub use self::runs::Reaches;
use self::runs::Runs;
use self::summary::{Builder, Holding, Prefix, Summary};
pub use self::summary::{Suffix, Suffixes, last_suffix};
use super::{Tables, path_of};
use crate::cell::{Bounds, Family};
use crate::damage::{Outline, read_back_by};
use crate::rows::Rows;

/// A summary costs a reading of its whole table, which a few scans do not repay.
const SCANS_BEFORE_SUMMARIES: u32 = 256;
/// A scan that finds fewer rows than were expected seeks again in all tables, so it expects a few more than it needs.
const MARGIN: f32 = 1.1;
/// Without scans, the summaries of tables that were compacted are dropped this often.
const REVIEW_INTERVAL: Duration = Duration::from_secs(60);

/// Names a table's content, wherever its file lies.
#[derive(Clone, Copy, PartialEq)]
pub struct TableId(u128);

impl TableId {
    /// From two of its properties: its writer's session, and its number there.
    pub fn new(session: &[u8], number: u64) -> Self {
        Self(xxh3_128_with_seed(session, number))
    }
}

#[derive(Default)]
pub struct Summaries {
    tables: RwLock<Vec<Table>>,
    runs: RwLock<Runs>,
    endings: endings::Listing,
    /// No table has been added since the last ones were summarized.
    are_current: AtomicBool,
    /// Since one was.
    scans: AtomicU32,
    is_stopped: Mutex<bool>,
    changed: Condvar,
}

struct Table {
    name: String,
    family: Family,
    bytes: u64,
    /// `None` if it has a span's tombstone, or could not be read.
    summary: Option<(TableId, Summary)>,
}

impl Summaries {
    pub(super) fn note_new_tables(&self) {
        self.are_current.store(false, Relaxed);
    }

    /// Tables that surely have none of these keys.
    pub fn tables_without(&self, family: Family, keys: &Bounds) -> Vec<TableId> {
        let Some(prefix) = Prefix::of_all(keys) else { return vec![] };
        let (first, last, tables) =
            (prefix.suffix(&keys.start), prefix.suffix(&keys.end), self.tables.read());
        let misses = |suffixes: &RangeInclusive<Suffix>| *suffixes.end() < first || last < *suffixes.start();
        let lacks = |summary: &Summary| summary.holding(prefix).is_none_or(|it| misses(&it.suffixes));
        let summaries = tables.iter().filter(|table| table.family == family).flat_map(|table| &table.summary);
        let mut without: Vec<_> =
            summaries.filter(|(_, summary)| lacks(summary)).map(|(id, _)| *id).collect();
        if family == Family::Long {
            without.extend(self.runs.read().across(keys, prefix).filter(|it| misses(&it.1)).map(|it| it.0));
        }
        without
    }

    /// A key strictly within these values' keys, by which a scan will probably have found more than so many rows.
    /// If it first goes only that far, it can pass over the tables whose rows all lie beyond.
    pub fn likely_end(&self, keys: &Bounds, reverse: bool, rows: usize) -> Option<Vec<u8>> {
        let prefix = Prefix::of_all(keys)?;
        self.note_scan();
        // Complements make a scan in reverse look like one that goes forward.
        let directed = |low: Suffix, high: Suffix| if reverse { (!high, !low) } else { (low, high) };
        let (start, _) = directed(prefix.suffix(&keys.start), prefix.suffix(&keys.end));
        let (mut firsts, mut parts) = (Vec::new(), Vec::new());
        let (mut young_rows, mut young_bytes) = (0, 0);
        for Table { family, bytes, summary, .. } in self.tables.read().iter() {
            let Some((_, summary)) = summary else { continue };
            young_bytes += if *family == Family::Long { *bytes } else { 0 };
            let Some(Holding { suffixes, rows, quantiles }) = summary.holding(prefix) else { continue };
            young_rows += if *family == Family::Long { rows } else { 0 };
            let (first, last) = directed(*suffixes.start(), *suffixes.end());
            if start <= first {
                let ends = quantiles.iter().map(|&quantile| directed(quantile, quantile).0).chain([last]);
                parts.extend(ends.map(|end| (end, rows as f32 / (quantiles.len() + 1) as f32)));
                firsts.push(first);
            }
        }
        // The runs probably have as many rows for their size as level 0. A single row there says nothing.
        let rows_per_byte = young_rows.saturating_sub(1) as f32 / young_bytes.max(1) as f32;
        for (_, suffixes, bytes) in self.runs.read().across(keys, prefix) {
            let (first, last) = directed(*suffixes.start(), *suffixes.end());
            if start <= first {
                parts.push((last, bytes as f32 * rows_per_byte));
                firsts.push(first);
            }
        }
        parts.sort_by_key(|(end, _)| *end);
        let mut found = 0.0;
        let (enough, _) = parts.into_iter().find(|(_, more)| {
            found += more;
            found >= (rows as f32 + 1.0) * MARGIN
        })?;
        // It costs nothing more to go on until just before the next table begins.
        let end = firsts.into_iter().filter(|first| *first > enough).min()? - 1;
        let end = prefix.key(directed(end, end).0);
        (keys.start < end && end < keys.end).then_some(end)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.tables.read().iter().flat_map(|table| &table.summary).map(|(_, it)| it.bytes() as u64).sum()
    }

    fn note_scan(&self) {
        if !self.are_current.load(Relaxed) && self.scans.fetch_add(1, Relaxed) == SCANS_BEFORE_SUMMARIES {
            let _waiting = self.is_stopped.lock();
            self.changed.notify_one();
        }
    }

    /// Waits for the next review. Returns whether scans want new summaries, or `None` once the store closes.
    fn wait(&self) -> Option<bool> {
        let (are_wanted, mut is_stopped) =
            (|| self.scans.load(Relaxed) > SCANS_BEFORE_SUMMARIES, self.is_stopped.lock());
        self.changed.wait_while_for(
            &mut is_stopped,
            |is_stopped| !*is_stopped && !are_wanted(),
            REVIEW_INTERVAL,
        );
        (!*is_stopped).then(are_wanted)
    }

    /// Drops the summaries of tables that have left level 0, and makes the missing ones if they are wanted.
    fn review(&self, tables: &Tables, are_wanted: bool) {
        if are_wanted {
            self.are_current.store(true, Relaxed);
            self.scans.store(0, Relaxed);
        }
        let files = tables.db.live_files().unwrap_or_default().into_iter();
        let (files, mut deeper): (Vec<_>, Vec<_>) = files.partition(|file| file.level == 0);
        deeper.retain(|file| file.column_family_name == Family::Long.name());
        let runs = self.runs.read().renewed(tables, &deeper, || are_wanted && !*self.is_stopped.lock());
        let _freed_unlocked = std::mem::replace(&mut *self.runs.write(), runs);
        let is_gone = |table: &mut Table| files.iter().all(|file| file.name != table.name);
        let freed_unlocked: Vec<_> = self.tables.write().extract_if(.., is_gone).collect();
        drop(freed_unlocked);
        let is_new = |file: &LiveFile| self.tables.read().iter().all(|table| table.name != file.name);
        for file in files.into_iter().filter(|file| are_wanted && is_new(file)) {
            if let Some(family @ (Family::Short | Family::Long)) = Family::named(&file.column_family_name) {
                let summary = self.summarize(tables, &path_of(&file, tables.db.path()));
                self.tables.write().push(Table { name: file.name, family, bytes: file.size as u64, summary });
            }
        }
    }

    /// Damage is left for a read that needs the block to report.
    fn summarize(&self, tables: &Tables, table: &Path) -> Option<(TableId, Summary)> {
        let read = |file: &File, piece: &mut [u8], offset| {
            if *self.is_stopped.lock() {
                return Err(io::ErrorKind::Interrupted.into());
            }
            tables.budget.read(Work::Compaction, || file.read_exact_at(piece, offset))
        };
        let mut builder = Builder::default();
        let tombstones =
            read_back_by(table, &read, |key, stored| builder.add(key, stored.is_some())).ok()??;
        tombstones.is_empty().then_some((Outline::of(table)?.id()?, builder.finish()?))
    }
}

/// The thread that makes the summaries.
pub struct Summarizer {
    rows: Arc<Rows>,
    thread: Option<JoinHandle<()>>,
}

impl Summarizer {
    pub fn start(rows: Arc<Rows>) -> io::Result<Self> {
        let shared = rows.clone();
        let thread = thread::Builder::new().name("summaries".into()).spawn(move || {
            let tables = &shared.tables;
            while let Some(are_wanted) = tables.summaries.wait() {
                tables.summaries.review(tables, are_wanted);
            }
        })?;
        Ok(Self { rows, thread: Some(thread) })
    }
}

impl Drop for Summarizer {
    fn drop(&mut self) {
        let summaries = &self.rows.tables.summaries;
        *summaries.is_stopped.lock() = true;
        summaries.changed.notify_one();
        self.thread.take().map(JoinHandle::join);
    }
}
