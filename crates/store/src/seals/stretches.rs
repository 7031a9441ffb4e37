//! The stretches of one family, which between them cover all its keys.

use std::ops::{Deref, Range};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use tessera_model::{Key, LISTING_PREFIX, Span};

use super::sums::Seal;
use crate::all_keys;
use crate::cell::{Bounds, Family};

/// Above every key.
const END: &[u8] = &[0xFF; 8];

#[derive(Clone, Serialize, Deserialize)]
pub struct Stretch {
    /// It goes on to the start of the next.
    pub start: Vec<u8>,
    pub seal: Option<Seal>,
    /// Its last proof has failed, or that of a stretch of which it was a part.
    pub is_broken: bool,
    /// Work that has read a stretch goes by this to tell that it has not been cut, joined or unsealed meanwhile.
    #[serde(skip, default = "new_id")]
    pub id: u64,
    /// What it had when it was cut. A single row may be too large for a stretch, and must not be read again and again.
    #[serde(skip)]
    pub first_bytes: u64,
}

fn new_id() -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.fetch_add(1, Relaxed)
}

impl Stretch {
    pub fn new(start: Vec<u8>, seal: Option<Seal>) -> Self {
        let first_bytes = seal.as_ref().map_or(0, |seal| seal.sums.bytes());
        Self { start, seal, is_broken: false, id: new_id(), first_bytes }
    }
}

/// In key order. The first begins at the empty key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stretches(Vec<Stretch>);

impl Stretches {
    /// Those of a family without rows can be sealed at once.
    pub fn new(is_empty: bool) -> Self {
        Self(vec![Stretch::new(vec![], is_empty.then(Seal::default))])
    }

    pub fn index_of(&self, key: &[u8]) -> usize {
        self.0.partition_point(|stretch| *stretch.start <= *key) - 1
    }

    pub fn end(&self, index: usize) -> &[u8] {
        self.0.get(index + 1).map_or(END, |next| &next.start)
    }

    pub fn keys(&self, index: usize) -> Bounds {
        self.0[index].start.clone()..self.end(index).to_vec()
    }

    pub fn keys_within(&self, index: usize, keys: &Bounds) -> Bounds {
        (&self.0[index].start).max(&keys.start).clone()..self.end(index).min(&keys.end).to_vec()
    }

    pub fn overlapping(&self, keys: &Bounds) -> Range<usize> {
        let end = self.0.partition_point(|stretch| stretch.start < keys.end);
        if keys.is_empty() { 0..0 } else { self.index_of(&keys.start)..end }
    }

    /// For each stretch, whether it overlaps any of the spans.
    pub fn marks(&self, family: Family, spans: &[Span]) -> Vec<bool> {
        let mut marks = vec![false; self.0.len()];
        spans.iter().for_each(|span| marks[self.overlapping(&family.bounds(span))].fill(true));
        marks
    }

    /// Where a stretch that was read earlier is now, unless it is gone.
    pub fn find(&self, stretch: &Stretch) -> Option<usize> {
        Some(self.index_of(&stretch.start)).filter(|index| self.0[*index].id == stretch.id)
    }

    pub fn get_mut(&mut self, index: usize) -> &mut Stretch {
        &mut self.0[index]
    }

    pub fn seals_mut(&mut self) -> impl Iterator<Item = &mut Seal> {
        self.0.iter_mut().filter_map(|stretch| stretch.seal.as_mut())
    }

    /// The first of the new ones must begin where the first of the old did.
    pub fn replace(&mut self, old: Range<usize>, new: impl IntoIterator<Item = Stretch>) {
        self.0.splice(old, new);
    }

    /// Makes one stretch of these keys, and one each of what is left on either side.
    pub fn unseal(&mut self, keys: &Bounds) {
        let old = self.overlapping(keys);
        let [Some(first), Some(last)] = [self.0[old.clone()].first(), self.0[old.clone()].last()] else {
            return;
        };
        let rest = |start: &[u8], of: &Stretch| Stretch {
            is_broken: of.is_broken,
            ..Stretch::new(start.into(), None)
        };
        let before = (first.start < keys.start).then(|| rest(&first.start, first));
        let after = (*keys.end < *self.end(old.end - 1)).then(|| rest(&keys.end, last));
        self.replace(
            old,
            [before, Some(Stretch::new(keys.start.clone(), None)), after].into_iter().flatten(),
        );
    }

    /// Takes over the seals of a copy, but for the stretches that have been unsealed since that was made.
    pub fn take_seals(&mut self, copy: Self) {
        let mut copied = copy.0.into_iter().peekable();
        for stretch in &mut self.0 {
            while let Some(other) = copied.next_if(|other| other.start <= stretch.start) {
                if other.id == stretch.id {
                    stretch.seal = other.seal;
                }
            }
        }
    }
}

impl Deref for Stretches {
    type Target = [Stretch];

    fn deref(&self) -> &[Stretch] {
        &self.0
    }
}

/// The keys of a span of values, or of a [listing](Span::listing), in each family that can have any.
pub fn bounds_of(span: &Span) -> Vec<(Family, Bounds)> {
    let unlisted = |key: &Key| key.strip_prefix(LISTING_PREFIX).unwrap_or_default().to_vec();
    if span.is_listing() {
        vec![(Family::Outcomes, unlisted(&span.start)..unlisted(&span.end))]
    } else if span.end.strip_prefix(&span.start[..]) == Some(&[0]) {
        let family = Family::VALUES.into_iter().filter(|family| family.admits(&span.start));
        family.map(|family| (family, family.bounds(span))).collect()
    } else {
        Family::VALUES.map(|family| (family, family.bounds(span))).into()
    }
}

/// The other way round.
pub fn span_of(family: Family, keys: &Bounds) -> Span {
    let prefix = if family == Family::Outcomes { LISTING_PREFIX } else { &[] };
    let end = keys.end.clone().min(all_keys().end.to_vec());
    let [start, end] = [&keys.start, &end].map(|key| Key::new([prefix, key].concat()));
    Span { start, end }
}
