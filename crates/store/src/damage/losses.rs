//! The spans whose rows are no longer right, in a file of their own.
//!
//! A span stays here until it is replaced or cleared, and is reported at every start. So nothing
//! depends on when the journal learns of it.
//!
//! A repair has only the file, since the tables are closed. But tables with holes must never be taken for whole because
//! that file was deleted or swapped, so they carry the same spans in a note, and a start goes by both.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::slice;

use parking_lot::Mutex;
use rangemap::RangeSet;
use rocksdb::DB;
use tessera_model::{Key, Span};

use super::sectors::{is_bad_sector, read_around_the_bad};
use crate::tables::{self, Tables};
use crate::{Error, checksum, folder};

pub struct Losses {
    path: PathBuf,
    keys: Mutex<RangeSet<Key>>,
}

impl Losses {
    /// If the file is itself damaged, anything may have been in it.
    pub fn open(store: &Path) -> Result<Self, Error> {
        let path = store.join("lost");
        let decode = |bytes: &[u8]| {
            let spans = checksum::strip(bytes).and_then(|spans| postcard::from_bytes(spans).ok());
            spans.unwrap_or_else(|| vec![Span::data(), Span::system()])
        };
        let spans = match fs::read(&path) {
            Ok(bytes) => decode(&bytes),
            Err(error) if error.kind() == ErrorKind::NotFound => vec![],
            Err(error) if is_bad_sector(&error) => decode(&read_around_the_bad(&path, store)?.bytes),
            Err(error) => return Err(error.into()),
        };
        Ok(Self { path, keys: Mutex::new(spans.into_iter().map(|span| span.start..span.end).collect()) })
    }

    /// Gives the file and the note what only the other has. Returns whether the note has changed.
    pub fn reconcile(&self, tables: &Tables) -> Result<bool, Error> {
        let noted = Self::noted_in(&tables.db)?;
        noted.iter().try_for_each(|span| self.add(span))?;
        let has_changed = self.spans() != noted;
        if has_changed {
            self.note_in(tables)?;
            tables.flush()?;
        }
        Ok(has_changed)
    }

    pub fn noted_in(db: &DB) -> Result<Vec<Span>, Error> {
        tables::note(db, tables::LOSSES)
    }

    /// It is durable no later than the next applied position.
    pub fn note_in(&self, tables: &Tables) -> Result<(), Error> {
        tables.note_losses(&self.spans())
    }

    pub fn spans(&self) -> Vec<Span> {
        spans_of(&self.keys.lock())
    }

    pub fn overlap(&self, span: &Span) -> bool {
        self.spans().iter().any(|lost| lost.overlaps(span))
    }

    /// What these spans would add.
    pub fn not_yet_lost(&self, spans: &[Span]) -> Vec<Span> {
        let spans = spans.iter().filter(|span| !span.is_empty());
        let mut keys: RangeSet<_> = spans.map(|span| span.start.clone()..span.end.clone()).collect();
        self.keys.lock().iter().for_each(|lost| keys.remove(lost.clone()));
        spans_of(&keys)
    }

    pub fn add(&self, span: &Span) -> io::Result<()> {
        self.add_all(slice::from_ref(span))
    }

    pub fn add_all(&self, spans: &[Span]) -> io::Result<()> {
        self.change(spans, RangeSet::insert)
    }

    /// A crash may undo it in the note, until the replay comes to the same batch again.
    pub fn remove(&self, span: &Span, tables: &Tables) -> Result<(), Error> {
        if self.overlap(span) {
            self.change(slice::from_ref(span), RangeSet::remove)?;
            self.note_in(tables)?;
        }
        Ok(())
    }

    /// Durable when it returns.
    fn change(&self, spans: &[Span], change: fn(&mut RangeSet<Key>, std::ops::Range<Key>)) -> io::Result<()> {
        let mut keys = self.keys.lock();
        let before = keys.clone();
        for span in spans.iter().filter(|span| !span.is_empty()) {
            change(&mut keys, span.start.clone()..span.end.clone());
        }
        if *keys == before {
            return Ok(());
        }
        let encoded = postcard::to_stdvec(&spans_of(&keys)).expect("spans can be encoded");
        folder::replace(&self.path, &checksum::append(encoded))
    }
}

fn spans_of(keys: &RangeSet<Key>) -> Vec<Span> {
    keys.iter().map(|keys| Span { start: keys.start.clone(), end: keys.end.clone() }).collect()
}
