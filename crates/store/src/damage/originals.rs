//! Taking lost rows back, if their sectors can be read again at a later start.
//!
//! A repair [keeps](super::kept) the files as they were: the *originals*. With the [later writes](super::later_writes) they
//! give the right rows. The span is rebuilt from these two alone, whatever has become of the tables since.

use std::fs;
use std::path::{Path, PathBuf};

use rocksdb::WriteBatch;
use tessera_budget::{DiskBudget, Work};
use tessera_format::trust::incarnation::Author;
use tessera_model::{Position, Span};

use super::kept::{Kept, Kind, Source, within, without};
use super::readable::{Entries, readable};
use super::ways::Ways;
use super::{LaterWrites, Losses, SHELF};
use crate::cell::Family;
use crate::rows::Rows;
use crate::tables::{self, Authors, TableFile, TableFiles, Tables};
use crate::{Error, Options, folder, headroom};

/// The note of the journal's authors. The journal itself forgets all but the latest.
const AUTHORS: &[u8] = b"past-authors";
/// A rebuilt table is at most this many times as large as one that a compaction writes, since all may land in level 0.
const TABLES_IN_ONE: u64 = 4;

pub struct Originals;

/// Table files that replace a span, of which the later wins.
type Rebuilt = Vec<(Family, Vec<PathBuf>)>;

impl Originals {
    /// They would hold on to tables that a compaction replaces. One that cannot be deleted only takes room.
    pub fn drop_unneeded(store: &Path, losses: &Losses, budget: &DiskBudget) {
        for kept in Kept::all(store) {
            if kept.is_originals() && !kept.is_needed(losses) {
                _ = kept.delete(budget);
            }
        }
    }

    /// The lost spans of which the originals link to all that the tables had.
    pub fn linked_spans(store: &Path, losses: &Losses) -> Vec<Span> {
        let linked = Kept::all(store).filter(|kept| kept.is_originals() && kept.list.kind == Kind::Linked);
        let whole: Vec<_> = linked.flat_map(|kept| kept.list.whole).collect();
        without(losses.spans(), &without(losses.spans(), &whole))
    }

    /// Whether a repair has given up all the tables, and they are still kept. Their list may be unreadable just now,
    /// and so may the folder that would have them.
    pub fn has_given_up_tables(store: &Path) -> bool {
        let is_given_up = |place: &PathBuf| place.to_string_lossy().ends_with(tables::FOLDER);
        folder::list(&store.join(SHELF)).map_or(true, |places| places.iter().any(is_given_up))
    }

    /// Puts the right rows into the tables wherever it can, and returns those spans. They stay lost until the caller has
    /// flushed, so a crash meanwhile does no harm. Call it at the end of a replay. It also returns what stopped the others.
    pub fn take_back(
        store: &Path,
        rows: &Rows,
        (losses, later): (&Losses, &LaterWrites),
        author_of: impl Fn(Position) -> Option<Author>,
        options: &Options,
    ) -> Result<(Vec<Span>, Vec<Error>), Error> {
        let (tables, workspace) = (&rows.tables, store.join("rebuilt"));
        let (mut taken, mut failures) = (Vec::new(), Vec::new());
        tables.budget.remove_folder(&workspace)?;
        let kept: Vec<_> = Kept::all(store).filter(|kept| kept.is_needed(losses)).collect();
        let has_given_up = Self::has_given_up_tables(store) && !losses.spans().is_empty();
        if kept.is_empty() && !has_given_up {
            return Ok((taken, failures));
        }
        let last = tables.reach()?.max(rows.newest().applied_position());
        // What cannot be read now, or has no room, is tried again at the next start.
        let mut sources: Vec<_> = kept.into_iter().rev().filter_map(|kept| kept.open().ok()).collect();
        let mut authors = Authors::default();
        if has_given_up {
            authors = note_authors(tables, &sources, last, author_of)?;
        }
        sources.retain_mut(|source| source.compare(&authors, last));
        let (noted, mut watched) = (later.watched(), Vec::new());
        for (span, since) in losses.spans().iter().flat_map(|lost| within(&noted, lost)) {
            let parts = readable(&tables.db, Entries::LaterWrites, span, &mut failures);
            watched.extend(parts.into_iter().map(|part| (part, since)));
        }
        let mut ways = Ways::new(&sources, watched);
        while let Some((span, way)) = ways.next(&taken, &mut failures) {
            match rebuild(&way, rows, &span, &workspace, options) {
                Ok(rebuilt) => {
                    let adopt = |(family, paths): &(_, Vec<_>)| tables.adopt(*family, paths);
                    rows.replace(&span, || rebuilt.iter().try_for_each(adopt))?;
                    taken.push(span);
                }
                Err(error) => failures.push(error),
            }
            tables.budget.remove_folder(&workspace)?;
        }
        Ok((taken, failures))
    }
}

/// Those that the journal names now, and before them those that it has named at earlier starts. The note of those may have
/// been given up with its tables, and it counts wherever it lies.
fn note_authors(
    tables: &Tables,
    sources: &[Source],
    last: Position,
    author_of: impl Fn(Position) -> Option<Author>,
) -> Result<Authors, Error> {
    let previous = |author: &Author| author_of(Position(author.first.0.checked_sub(1)?));
    let named: Vec<_> = std::iter::successors(author_of(last), previous).collect();
    let mut authors = Authors::default();
    if named.is_empty() {
        return Ok(authors);
    }
    named.into_iter().rev().for_each(|author| authors.push(author));
    let mut notes: Vec<Authors> = vec![tables::note(&tables.db, AUTHORS)?];
    notes.extend(sources.iter().filter_map(|source| tables::note(&source.db, AUTHORS).ok()));
    while notes.iter().any(|earlier| authors.reach_back(earlier)) {}
    let mut batch = WriteBatch::default();
    batch.put(AUTHORS, postcard::to_stdvec(&authors).expect("authors can be encoded"));
    tables.write(batch)?;
    tables.flush()?;
    Ok(authors)
}

/// What rebuilt rows may take. They lie above the old ones until a compaction writes them again, so each byte counts twice.
/// A disk that is short already keeps half of what it can spare.
fn room_bytes(rows: &Rows, options: &Options) -> Result<u64, Error> {
    let spare = headroom::spare_bytes(rows, u64::MAX)?;
    Ok((spare - options.reserve_bytes.min(spare / 2)) / 2)
}

fn rebuild(
    way: &[&Source],
    rows: &Rows,
    span: &Span,
    workspace: &Path,
    options: &Options,
) -> Result<Rebuilt, Error> {
    fs::create_dir(workspace)?;
    let (tables, mut room_bytes, mut rebuilt) = (&rows.tables, room_bytes(rows, options)?, Vec::new());
    for family in Family::ALL {
        let mut layers = Layers {
            tables,
            files: TableFiles::new(&tables.budget, Work::Flush),
            family,
            workspace,
            table_bytes: TABLES_IN_ONE.saturating_mul(options.table_bytes),
            room_bytes: &mut room_bytes,
            open: None,
            paths: vec![],
        };
        layers.file()?.delete_all(&family.bounds(span))?;
        layers.finish_file()?;
        let add = |key: &[u8], stored: &[u8]| layers.add(key, Some(stored));
        tables::for_each(&way[0].db, family.name(), family.bounds(span), add)?;
        layers.finish_file()?;
        let notes = way[1..].iter().map(|source| &source.db).chain([&tables.db]);
        for (beneath, notes) in way.iter().zip(notes) {
            let after = beneath.holds_until();
            LaterWrites::for_each(notes, family, span, after, |key, stored| layers.add(key, stored))?;
            layers.finish_file()?;
        }
        rebuilt.push((family, layers.paths));
    }
    Ok(rebuilt)
}

/// The table files of one family. Each is created only when it gets an entry, since RocksDB has no empty ones.
struct Layers<'a> {
    tables: &'a Tables,
    files: TableFiles,
    family: Family,
    workspace: &'a Path,
    table_bytes: u64,
    room_bytes: &'a mut u64,
    open: Option<TableFile>,
    paths: Vec<PathBuf>,
}

impl Layers<'_> {
    fn file(&mut self) -> Result<&mut TableFile, Error> {
        if let Some(open) = self.open.take() {
            return Ok(self.open.insert(open));
        }
        let path = self.workspace.join(format!("{}-{}.sst", self.family.name(), self.paths.len()));
        let file = self.files.create(self.family, &path)?;
        self.paths.push(path);
        Ok(self.open.insert(file))
    }

    fn add(&mut self, key: &[u8], stored: Option<&[u8]>) -> Result<(), Error> {
        self.tables.times.write().note(self.family, key);
        let bytes_max = self.table_bytes.min(*self.room_bytes);
        let file = self.file()?;
        file.add(key, stored)?;
        if file.bytes() > bytes_max { self.finish_file() } else { Ok(()) }
    }

    fn finish_file(&mut self) -> Result<(), Error> {
        let Some((file, path)) = self.open.take().zip(self.paths.last()) else { return Ok(()) };
        file.finish()?;
        let left = self.room_bytes.checked_sub(path.metadata()?.len());
        *self.room_bytes = left.ok_or_else(|| Error::Io("there is no room for the lost rows".into()))?;
        Ok(())
    }
}
