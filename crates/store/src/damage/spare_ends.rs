//! A second copy of the end of each table.
//!
//! Only its end says where a table's blocks are, and which spans it clears. So one bad sector there would cost all its rows,
//! and the table with the newest notes speaks for all the others. A spare is never synced, since it is only a second chance:
//! its blocks have their own checksums, which hold in no other table and at no other place.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rocksdb::{DEFAULT_COLUMN_FAMILY_NAME, LiveFile};

use super::LaterWrites;
use super::blocks::{self, Outline};
use crate::{folder, tables};

const FOLDER: &str = "table-ends";
/// Enough for a few bad sectors.
const BYTES_MAX: usize = 16 << 10;
/// A store that an earlier release wrote has none, and gets them bit by bit.
const WRITTEN_AT_ONCE_MAX: usize = 256;

pub struct SpareEnds {
    folder: PathBuf,
    known: Mutex<BTreeMap<PathBuf, Spare>>,
}

#[derive(PartialEq)]
enum Spare {
    /// A release that keeps no spares may have run since, and given the number to another table.
    Found,
    /// It was compared with its table, written, or tried.
    Settled,
}

impl SpareEnds {
    pub fn open(store: &Path) -> Self {
        let folder = store.join(FOLDER);
        let mut found = folder::list(&folder).unwrap_or_default();
        // A power cut leaves the latest ones empty.
        found
            .retain(|spare| spare.metadata().is_ok_and(|it| it.len() > 0) || fs::remove_file(spare).is_err());
        Self { folder, known: Mutex::new(found.into_iter().map(|spare| (spare, Spare::Found)).collect()) }
    }

    /// Leaves a spare for each of the tables that are live in `rows`, and no other.
    pub fn follow(&self, live: &[LiveFile], rows: &Path) {
        let mut known = self.known.lock();
        let wanted: BTreeSet<_> = live.iter().map(|table| place_of(&self.folder, table)).collect();
        known.retain(|spare, _| wanted.contains(spare) || fs::remove_file(spare).is_err() && spare.exists());
        let is_new = |table: &&LiveFile| {
            known.insert(place_of(&self.folder, table), Spare::Settled) != Some(Spare::Settled)
        };
        for table in live.iter().filter(is_new).take(WRITTEN_AT_ONCE_MAX) {
            let place = place_of(&self.folder, table);
            if let Some(end) = end_of(table, rows)
                && !fs::read(&place).is_ok_and(|spare| blocks::have_one_footer(&spare, &end))
            {
                _ = fs::create_dir_all(&self.folder).and_then(|()| fs::write(place, end));
            }
        }
    }
}

fn place_of(folder: &Path, table: &LiveFile) -> PathBuf {
    tables::path_of(table, folder).with_extension("end")
}

/// It has no value of a row, so a purge need not know of it.
fn end_of(table: &LiveFile, rows: &Path) -> Option<Vec<u8>> {
    let path = tables::path_of(table, rows);
    let has_values = table.column_family_name != DEFAULT_COLUMN_FAMILY_NAME
        || LaterWrites::are_all_from(&tables::keys_of(table).end);
    let rows_end = Outline::of(&path)?.end_of_rows()?;
    let start = table.size.saturating_sub(BYTES_MAX).max(if has_values { rows_end } else { 0 });
    let mut end = vec![0; table.size.checked_sub(start)?];
    File::open(path).ok()?.read_exact_at(&mut end, start as u64).ok()?;
    Some(end)
}

/// Lays the spare over the table's `bytes` if their end is damaged. Returns whether it has.
pub fn restore(store: &Path, table: &LiveFile, bytes: &mut [u8]) -> bool {
    let spare = fs::read(place_of(&store.join(FOLDER), table)).unwrap_or_default();
    let is_needed = (1..=bytes.len()).contains(&spare.len()) && !blocks::has_a_sound_end(bytes);
    if !is_needed {
        return false;
    }
    let mended = [&bytes[..bytes.len() - spare.len()], &spare].concat();
    let helps = blocks::has_a_sound_end(&mended);
    if helps {
        bytes.copy_from_slice(&mended);
    }
    helps
}
