//! When each of a node's keys was last found to agree with a majority.

use rangemap::{RangeMap, RangeSet};
use tessera_model::{Key, Span, Timestamp};

pub(crate) type Dated = Vec<(Span, Timestamp)>;

/// It goes by keys, so splits and merges change nothing. Outcomes are under their [listing](Span::listing).
#[derive(Default)]
pub(super) struct Dates(RangeMap<Key, Timestamp>);

impl Dates {
    pub fn set(&mut self, dated: &Dated) {
        for (span, date) in dated.iter().filter(|(span, _)| !span.is_empty()) {
            self.0.insert(keys(span), *date);
        }
    }

    pub fn all(&self) -> impl Iterator<Item = (Span, Timestamp)> {
        self.0.iter().map(|(keys, date)| (span(keys), *date))
    }

    pub fn within(&self, within: &Span) -> impl Iterator<Item = (Span, Timestamp)> {
        let parts =
            self.0.overlapping(keys(within)).map(|(keys, date)| (span(keys).intersect(within), *date));
        parts.filter(|(part, _)| !part.is_empty())
    }

    /// Forgets all other keys, and returns those of these that have no date.
    pub fn confine(&mut self, held: impl Iterator<Item = Span>) -> Vec<Span> {
        let held: RangeSet<_> = held.map(|span| keys(&span)).collect();
        let gone = Vec::from_iter(self.0.iter().flat_map(|(keys, _)| held.gaps(keys)));
        gone.into_iter().for_each(|keys| self.0.remove(keys));
        held.iter().flat_map(|keys| self.0.gaps(keys)).map(|keys| span(&keys)).collect()
    }
}

fn keys(span: &Span) -> std::ops::Range<Key> {
    span.start.clone()..span.end.clone()
}

fn span(keys: &std::ops::Range<Key>) -> Span {
    Span { start: keys.start.clone(), end: keys.end.clone() }
}
