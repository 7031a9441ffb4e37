//! The spans whose rows are no longer right, in a file of their own.
//!
//! A span stays here until it is replaced or cleared, and is reported at every start. So nothing
//! depends on when the journal learns of it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rangemap::RangeSet;
use tessera_model::{Key, Span};

use crate::{checksum, folder};

pub struct Losses {
    path: PathBuf,
    keys: Mutex<RangeSet<Key>>,
}

impl Losses {
    /// If the file is itself damaged, anything may have been in it.
    pub fn open(store: &Path) -> io::Result<Self> {
        let path = store.join("lost");
        let spans = match fs::read(&path) {
            Ok(bytes) => checksum::strip(&bytes)
                .and_then(|spans| postcard::from_bytes(spans).ok())
                .unwrap_or_else(|| vec![Span::data(), Span::system()]),
            Err(error) if error.kind() == ErrorKind::NotFound => vec![],
            Err(error) => return Err(error),
        };
        Ok(Self { path, keys: Mutex::new(spans.into_iter().map(|span| span.start..span.end).collect()) })
    }

    pub fn spans(&self) -> Vec<Span> {
        spans_of(&self.keys.lock())
    }

    pub fn overlap(&self, span: &Span) -> bool {
        self.spans().iter().any(|lost| lost.overlaps(span))
    }

    pub fn add(&self, span: &Span) -> io::Result<()> {
        self.change(span, RangeSet::insert)
    }

    pub fn remove(&self, span: &Span) -> io::Result<()> {
        self.change(span, RangeSet::remove)
    }

    /// Durable when it returns.
    fn change(&self, span: &Span, change: fn(&mut RangeSet<Key>, std::ops::Range<Key>)) -> io::Result<()> {
        let mut keys = self.keys.lock();
        let before = keys.clone();
        if !span.is_empty() {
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
