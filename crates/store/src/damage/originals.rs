//! Taking lost rows back, if their sectors can be read again at a later start.
//!
//! Before a repair changes a table, it links all the tables and their manifest into a folder of *originals*. That is the
//! store as a crash would have left it, so with every write after its mark it gives the right rows. Those are the
//! [later writes](super::later_writes). The span is rebuilt from these two alone, whatever has become of the tables since.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use rocksdb::{DB, DBRawIterator, ReadOptions};
use tessera_budget::{DiskBudget, Work};
use tessera_model::{Position, Span};

use super::{LaterWrites, Losses, damaged_files};
use crate::cell::Family;
use crate::rows::Rows;
use crate::tables::{self, TableFile, TableFiles, Tables};
use crate::{Error, Options, checksum, folder, headroom};

/// The file that lists the spans which were lost only after the links were made. It is written last.
const SPANS: &str = "spans";
/// Otherwise RocksDB reads the index of every table as it opens.
const OPEN_FILES_MAX: i32 = 64;
/// A rebuilt table is at most this many times as large as one that a compaction writes, since all may land in level 0.
const TABLES_IN_ONE: u64 = 4;

pub struct Originals {
    folder: PathBuf,
    spans: Vec<Span>,
}

/// Table files that replace a span, of which the later wins.
type Rebuilt = Vec<(Family, Vec<PathBuf>)>;

impl Originals {
    /// What the names of their folders end with.
    pub const NAME: &str = "originals";

    /// The tables in `rows` must be closed. RocksDB changes none of these files afterwards, since it begins a new manifest.
    pub fn keep(rows: &Path, place: &Path, spans: &[Span]) -> Result<(), Error> {
        fs::create_dir(place)?;
        for file in folder::list(rows)? {
            let name = file.file_name().unwrap_or_default().to_string_lossy();
            if name.ends_with(".sst") || name.starts_with("MANIFEST-") || name == "CURRENT" {
                fs::hard_link(&file, place.join(&*name))?;
            }
        }
        folder::sync(place)?;
        let encoded = postcard::to_stdvec(spans).expect("spans can be encoded");
        folder::replace(&place.join(SPANS), &checksum::append(encoded))?;
        Ok(folder::sync(place.parent().expect("it is on the shelf"))?)
    }

    fn all(store: &Path) -> impl Iterator<Item = Self> {
        let is_ours = |place: &PathBuf| place.to_string_lossy().ends_with(Self::NAME);
        damaged_files(store).into_iter().filter(is_ours).filter_map(|folder| {
            let spans = match fs::read(folder.join(SPANS)) {
                // A crash came while they were being linked or deleted.
                Err(error) if error.kind() == ErrorKind::NotFound => vec![],
                read => postcard::from_bytes(checksum::strip(&read.ok()?)?).ok()?,
            };
            Some(Self { folder, spans })
        })
    }

    /// They would hold on to every table that a compaction replaces. One that cannot be deleted only takes room.
    pub fn drop_unneeded(store: &Path, losses: &Losses, budget: &DiskBudget) {
        for Self { folder, spans } in Self::all(store) {
            if !spans.iter().any(|span| losses.overlap(span)) {
                _ = budget.remove_folder(&folder);
            }
        }
    }

    /// Puts the right rows into the tables wherever it can, and returns those spans. They stay lost until the caller has
    /// flushed, so a crash meanwhile does no harm. Call it at the end of a replay. It also returns what stopped the others.
    pub fn take_back(
        store: &Path,
        rows: &Rows,
        later: &LaterWrites,
        options: &Options,
    ) -> Result<(Vec<Span>, Vec<Error>), Error> {
        let (tables, workspace) = (&rows.tables, store.join("rebuilt"));
        let (mut taken, mut failures) = (Vec::new(), Vec::new());
        tables.budget.remove_folder(&workspace)?;
        // What cannot be read now, or has no room, is tried again at the next start.
        for (db, spans) in Self::all(store).filter_map(|originals| originals.open(later).ok()) {
            for span in spans {
                match rebuild(&db, rows, &span, &workspace, options) {
                    Ok(rebuilt) => {
                        let adopt = |(family, paths): &(_, Vec<_>)| tables.adopt(*family, paths);
                        rows.replace(&span, || rebuilt.iter().try_for_each(adopt))?;
                        taken.push(span);
                    }
                    Err(error) => failures.push(error),
                }
                tables.budget.remove_folder(&workspace)?;
            }
        }
        Ok((taken, failures))
    }

    /// With the spans that are whole in them, and whose later writes are all known.
    fn open(&self, later: &LaterWrites) -> Result<(DB, Vec<Span>), Error> {
        let mut options = rocksdb::Options::default();
        options.set_max_open_files(OPEN_FILES_MAX);
        let db = DB::open_cf_for_read_only(&options, &self.folder, Family::ALL.map(Family::name), false)?;
        let (mark, lost) = (tables::mark_of(&db)?, Losses::noted_in(&db)?);
        // Tables that begin afresh have that mark too, and nothing has checked these against the journal.
        if mark == Position(0) {
            return Ok((db, vec![]));
        }
        let watched = self.spans.iter().flat_map(|span| later.watched_since(mark, span));
        Ok((db, watched.filter(|span| !lost.iter().any(|lost| lost.overlaps(span))).collect()))
    }
}

/// What rebuilt rows may take. They lie above the old ones until a compaction writes them again, so each byte counts twice.
/// A disk that is short already keeps half of what it can spare.
fn room_bytes(rows: &Rows, options: &Options) -> Result<u64, Error> {
    let spare = headroom::spare_bytes(rows, u64::MAX)?;
    Ok((spare - options.reserve_bytes.min(spare / 2)) / 2)
}

fn rebuild(
    originals: &DB,
    rows: &Rows,
    span: &Span,
    workspace: &Path,
    options: &Options,
) -> Result<Rebuilt, Error> {
    // Damage that is still there mostly shows here, before anything is written.
    let sources = Family::ALL.into_iter().map(|family| Ok((family, seek(originals, family, span)?)));
    let sources = sources.collect::<Result<Vec<_>, Error>>()?;
    fs::create_dir(workspace)?;
    let (tables, mut room_bytes, mut rebuilt) = (&rows.tables, room_bytes(rows, options)?, Vec::new());
    for (family, mut source) in sources {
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
        while let Some((key, stored)) = source.item() {
            layers.add(key, Some(stored))?;
            source.next();
        }
        source.status()?;
        layers.finish_file()?;
        LaterWrites::for_each(tables, family, span, |key, stored| layers.add(key, stored))?;
        layers.finish_file()?;
        rebuilt.push((family, layers.paths));
    }
    Ok(rebuilt)
}

fn seek<'a>(db: &'a DB, family: Family, span: &Span) -> Result<DBRawIterator<'a>, Error> {
    let mut options = ReadOptions::default();
    options.set_iterate_range(family.bounds(span));
    let handle = db.cf_handle(family.name()).expect("every family was opened");
    let mut iterator = db.raw_iterator_cf_opt(handle, options);
    iterator.seek_to_first();
    iterator.status()?;
    Ok(iterator)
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
