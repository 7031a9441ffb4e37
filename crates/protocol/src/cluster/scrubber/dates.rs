//! When each of a node's keys was last found to agree with a majority.

use rangemap::{RangeMap, RangeSet};
use tessera_model::{Key, Span, Timestamp};

pub(crate) type Dated = Vec<(Span, Timestamp)>;

/// It goes by keys, so splits and merges change nothing. Outcomes are under their [listing](Span::listing).
#[derive(Default)]
pub(super) struct Dates {
    dates: RangeMap<Key, Timestamp>,
    /// Keys that the node has gained, of which it has no date or only a guess.
    unknown: RangeSet<Key>,
}

impl Dates {
    pub fn set(&mut self, dated: &Dated) {
        for (span, date) in dated.iter().filter(|(span, _)| !span.is_empty()) {
            self.dates.insert(keys(span), *date);
            self.unknown.remove(keys(span));
        }
    }

    pub fn all(&self) -> impl Iterator<Item = (Span, Timestamp)> {
        self.dates.iter().map(|(keys, date)| (span(keys), *date))
    }

    pub fn within(&self, within: &Span) -> impl Iterator<Item = (Span, Timestamp)> {
        let parts =
            self.dates.overlapping(keys(within)).map(|(keys, date)| (span(keys).intersect(within), *date));
        parts.filter(|(part, _)| !part.is_empty())
    }

    /// Without the guesses, which would replace a peer's true dates.
    pub fn known_within(&self, within: &Span) -> impl Iterator<Item = (Span, Timestamp)> {
        self.within(within).flat_map(|(part, date)| {
            Vec::from_iter(self.unknown.gaps(&keys(&part)).map(|keys| (span(&keys), date)))
        })
    }

    pub fn unknown(&self) -> impl Iterator<Item = Span> {
        self.unknown.iter().map(span)
    }

    /// The parts of the span that the node holds. They may overlap.
    pub fn held_of(&self, span: &Span) -> impl Iterator<Item = Span> {
        let unknown = self.unknown().map(|unknown| unknown.intersect(span)).filter(|part| !part.is_empty());
        self.within(span).map(|(part, _)| part).chain(unknown)
    }

    /// Forgets all other keys. Those of these that have no date are unknown.
    pub fn confine(&mut self, held: impl Iterator<Item = Span>) {
        let held: RangeSet<_> = held.map(|span| keys(&span)).collect();
        let former = self.dates.iter().map(|(keys, _)| keys).chain(self.unknown.iter());
        for gone in Vec::from_iter(former.flat_map(|keys| held.gaps(keys))) {
            self.dates.remove(gone.clone());
            self.unknown.remove(gone);
        }
        self.unknown.extend(held.iter().flat_map(|keys| self.dates.gaps(keys)));
    }

    /// Gives this date to the keys that have none, which stay unknown. Returns whether there were any.
    pub fn guess(&mut self, date: Timestamp) -> bool {
        let undated = Vec::from_iter(self.unknown.iter().flat_map(|keys| self.dates.gaps(keys)));
        self.dates.extend(undated.iter().map(|keys| (keys.clone(), date)));
        !undated.is_empty()
    }
}

fn keys(span: &Span) -> std::ops::Range<Key> {
    span.start.clone()..span.end.clone()
}

fn span(keys: &std::ops::Range<Key>) -> Span {
    Span { start: keys.start.clone(), end: keys.end.clone() }
}
