//! Gives back the room of what the originals do not need.
//!
//! The originals link to whole tables, which cost nothing until a compaction replaces them. From then on only the blocks
//! with lost rows are of any use. Those cannot be copied out, since some cannot be read, and only RocksDB can say which
//! version of a row is the newest. So the tables stay as they are named and laid out, and get holes in place of their
//! other blocks. A hole reads as zeros, which fail the block's checksum, so it can never pass for rows.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate};
use tessera_model::Span;

use super::kept::{Kept, Kind};
use super::sought::{Sought, unread_bytes};
use crate::cell::{Bounds, Family};
use crate::{folder, tables};

#[derive(Default)]
pub struct Thinning {
    lost: Vec<Span>,
    /// The inodes that were dealt with since those spans last changed.
    done: BTreeSet<u64>,
}

/// A table to which only originals link.
struct Table {
    path: PathBuf,
    /// Its names in folders that have not yet said which of its keys they need.
    names_left: u64,
    sought: Vec<Bounds>,
}

impl Thinning {
    /// Returns whether there was anything new to try. What fails only takes room.
    pub fn thin(&mut self, store: &Path, lost: Vec<Span>) -> bool {
        if lost != self.lost {
            *self = Self { lost, done: BTreeSet::new() };
        }
        let originals: Vec<_> = Kept::all(store).filter(|kept| kept.list.kind == Kind::Linked).collect();
        let mut unshared = unshared_in(&originals);
        unshared.retain(|inode, _| self.done.insert(*inode));
        if unshared.is_empty() {
            return false;
        }
        for kept in originals {
            let wanted = |whole: &Span| Vec::from_iter(self.lost.iter().map(|lost| lost.intersect(whole)));
            let spans: Vec<_> =
                kept.list.whole.iter().flat_map(wanted).filter(|span| !span.is_empty()).collect();
            let folder = kept.folder.clone();
            let Ok(named) = kept.open().and_then(|source| Ok(source.db.live_files()?)) else { continue };
            for sought in Family::ALL.map(|family| Sought::by(&spans, family, &named, &folder)) {
                for file in sought.tables.iter().flat_map(|table| tables::path_of(table, &folder).metadata())
                {
                    if let Some(table) = unshared.get_mut(&file.ino()) {
                        table.names_left = table.names_left.saturating_sub(1);
                        table.sought.extend_from_slice(&sought.keys);
                    }
                }
            }
        }
        // So the notes stay whole, as does every table of a folder that cannot be opened.
        unshared.values().filter(|table| table.names_left == 0).for_each(|table| _ = punch(table));
        true
    }
}

/// The files that have no name but in these folders, by their inodes.
fn unshared_in(originals: &[Kept]) -> BTreeMap<u64, Table> {
    let mut files = BTreeMap::new();
    for path in originals.iter().flat_map(|kept| folder::list(&kept.folder).unwrap_or_default()) {
        let Ok(file) = path.symlink_metadata() else { continue };
        let table = Table { path, names_left: file.nlink(), sought: vec![] };
        files.entry(file.ino()).or_insert((table, 0)).1 += 1;
    }
    let unshared = files.into_iter().filter(|(_, (table, names))| table.names_left == *names);
    unshared.map(|(inode, (table, _))| (inode, table)).collect()
}

/// Only whole blocks of the file system, so that none with needed bytes is written again.
fn punch(table: &Table) -> io::Result<()> {
    let file = File::options().write(true).open(&table.path)?;
    let block_bytes = file.metadata()?.blksize();
    for unread in unread_bytes(&table.path, &table.sought) {
        let (start, end) = ((unread.start as u64).next_multiple_of(block_bytes), unread.end as u64);
        let bytes = end.saturating_sub(start) / block_bytes * block_bytes;
        if bytes > 0 {
            fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, bytes)?;
        }
    }
    Ok(())
}
