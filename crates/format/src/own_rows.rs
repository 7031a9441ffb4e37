//! W10: the values that a replica has from no other, by their keys and by when they were written.
//!
//! One time would not do for a whole range. The floors of an idle range do not rise, and it may be merged with a busy one.
//!
//! A receiver that keeps such values through a copy remains their witness against replicas that have the same versions. A
//! later value stays too if it has the source's version, unless the receiver's journal notes that a tally may have passed
//! another there.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_model::{CellView, Key, Row, Span, Spans, Timestamp, Version};

use crate::deletions::Deletions;
use crate::disorder::Disorder;
use crate::preimages::Preimage;
use crate::writes::{Write, Writes};

/// What a copy of the span must leave as its receiver has it.
#[derive(Clone, Debug)]
pub struct Spared {
    pub span: Span,
    /// A row of the copy is among these or not by the version that it has there.
    pub own: OwnRows,
    /// The source's.
    pub deletions: Deletions,
    /// The receiver's.
    pub disorder: Disorder,
    /// The source's, sorted.
    pub preimages: Arc<[Preimage]>,
    /// For the seal: the keys with preimages, of those that the tail or the source's remembered writes have.
    pub last_writes: BTreeSet<Key>,
}

/// What is staged where the source has a row.
pub enum Kept {
    Theirs,
    Ours(Option<Row>),
}

impl Spared {
    /// Whether the source's row of this version may have to give way. Only then need the receiver's be read.
    pub fn may_override(&self, key: &[u8], theirs: Version) -> bool {
        self.is_complete(key, theirs) || self.may_contradict(key, theirs)
    }

    /// Whether the source's row of this version rests on one that the receiver may have too.
    fn may_contradict(&self, key: &[u8], theirs: Version) -> bool {
        self.own.cover(key) && !Preimage::of_key(&self.preimages, key, theirs).is_empty()
    }

    /// What the receiver keeps if that one cannot have followed from its own.
    fn contradict(&self, key: &[u8], theirs: Version, ours: &Row) -> Option<Row> {
        let of_key = Preimage::of_key(&self.preimages, key, theirs);
        Preimage::contradict(of_key, ours, self.deletions.latest(key))
            .filter(|_| self.is_complete(key, ours.version))
    }

    pub fn choose(&self, key: &[u8], theirs: Version, ours: Option<Row>) -> Kept {
        if self.own.include(key, theirs) {
            return Kept::Ours(ours);
        }
        let Some(ours) = ours.filter(|ours| self.is_complete(key, ours.version)) else { return Kept::Theirs };
        if ours.version == theirs {
            return Kept::Ours(Some(ours));
        }
        self.contradict(key, theirs, &ours).map_or(Kept::Theirs, |row| Kept::Ours(Some(row)))
    }

    /// The source goes on writing during a copy, perhaps with no second witness, and may forget those writes before the
    /// end. The tail overwrites any row, so the store calls this for each of its values before [`Self::over_the_tail`].
    pub fn note_write(&mut self, key: &[u8]) {
        if self.span.contains(key) && self.may_contradict(key, latest()) {
            self.last_writes.insert(Key::new(key));
        }
    }

    pub fn note_writes<'a>(&mut self, all: impl IntoIterator<Item = &'a Writes>) {
        for write in all.into_iter().flat_map(Writes::iter) {
            if let CellView::Value(key) = write.cell {
                self.note_write(key);
            }
        }
    }

    /// What must be laid over the tail. `load` gives the receiver's row.
    pub fn over_the_tail<E>(&self, load: impl Fn(&[u8]) -> Result<Option<Row>, E>) -> Result<Vec<Writes>, E> {
        let mut kept = Vec::new();
        for key in &self.last_writes {
            if let Some(row) = load(key)?.and_then(|ours| self.contradict(key, latest(), &ours)) {
                kept.push(Write::of(CellView::Value(key), Some(&row)).into());
            }
        }
        Ok(kept)
    }

    /// Whether a row of the receiver with this version has all writes up to it.
    fn is_complete(&self, key: &[u8], version: Version) -> bool {
        self.own.include(key, version) || self.own.cover(key) && !self.disorder.includes(key, version.at)
    }

    /// Whether this row of the receiver stays although the copy lacks it: the receiver has applied any deletion that it has had.
    pub fn keeps_missing(&self, key: &[u8], version: Version) -> bool {
        let at = version.at.max(self.deletions.latest(key));
        self.span.contains(key) && self.own.include(key, Version { at, ..version })
    }

    /// All such rows lie in these, and no hole does. The receiver also keeps its outcomes there, since none ever changes.
    pub fn spans(&self) -> Spans {
        self.own.within(&self.span).map(|(span, _)| span).filter(|span| !span.is_empty()).collect()
    }
}

/// At the end of a copy, the source's rows rest on all of its preimages.
fn latest() -> Version {
    Version { at: Timestamp::MAX, ..Version::default() }
}

/// The values in each span that were written before its time. The spans may overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnRows(Vec<(Span, Timestamp)>);

impl OwnRows {
    pub fn include(&self, key: &[u8], version: Version) -> bool {
        self.0.iter().any(|(span, before)| version.at < *before && span.contains(key))
    }

    fn cover(&self, key: &[u8]) -> bool {
        self.0.iter().any(|(span, _)| span.contains(key))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn within(&self, keys: &Span) -> impl Iterator<Item = (Span, Timestamp)> {
        self.0.iter().map(|(span, before)| (span.intersect(keys), *before))
    }

    pub fn without(&self, keys: &Span) -> Self {
        self.0.iter().flat_map(|(span, before)| span.without(keys).map(|part| (part, *before))).collect()
    }

    /// Those that both include.
    pub fn meet(&self, other: &Self) -> Self {
        let parts = other
            .0
            .iter()
            .flat_map(|(keys, theirs)| self.within(keys).map(|(part, ours)| (part, ours.min(*theirs))));
        parts.collect()
    }
}

impl Extend<(Span, Timestamp)> for OwnRows {
    fn extend<T: IntoIterator<Item = (Span, Timestamp)>>(&mut self, parts: T) {
        let is_within = |(span, before): &(Span, Timestamp), (other, later): &(Span, Timestamp)| {
            before <= later && other.start <= span.start && span.end <= other.end
        };
        for new in
            parts.into_iter().filter(|(span, before)| !span.is_empty() && *before > Timestamp::default())
        {
            if !self.0.iter().any(|old| is_within(&new, old)) {
                self.0.retain(|old| !is_within(old, &new));
                self.0.reserve_exact(1);
                self.0.push(new);
            }
        }
    }
}

impl FromIterator<(Span, Timestamp)> for OwnRows {
    fn from_iter<T: IntoIterator<Item = (Span, Timestamp)>>(parts: T) -> Self {
        let mut own = Self::default();
        own.extend(parts);
        own
    }
}
