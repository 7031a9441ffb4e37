//! Sets of keys and times.

use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};
use tessera_model::{Key, Span, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub span: Span,
    pub times: Range<Timestamp>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Regions(RangeMap<Key, RangeSet<Timestamp>>);

impl Regions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, key: &Key, time: Timestamp) -> bool {
        self.0.get(key).is_some_and(|times| times.contains(&time))
    }

    /// In the order of keys, and then of times. Neighbours with the same times are joined.
    pub fn iter(&self) -> impl Iterator<Item = Region> {
        self.0.iter().flat_map(|(keys, all)| {
            all.iter().map(|times| Region { span: keys.clone().into(), times: times.clone() })
        })
    }

    pub fn add(&mut self, region: &Region) {
        for (span, mut times) in self.pieces(&region.span).into_iter().filter(|_| !region.times.is_empty()) {
            times.insert(region.times.clone());
            self.0.insert(span.keys(), times);
        }
    }

    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = Self::default();
        for region in self.iter() {
            for (span, taken) in other.pieces(&region.span) {
                taken.gaps(&region.times).for_each(|times| rest.add(&Region { span: span.clone(), times }));
            }
        }
        rest
    }

    #[must_use]
    pub fn intersect(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }

    pub fn within(&self, span: &Span) -> impl Iterator<Item = Region> + use<> {
        let pieces = self.pieces(span).into_iter();
        pieces.flat_map(|(span, all)| all.into_iter().map(move |times| Region { span: span.clone(), times }))
    }

    /// The latest times without a gap that it has for every key of the span.
    pub fn latest(&self, span: &Span) -> Option<Range<Timestamp>> {
        let common = self.pieces(span).into_iter().map(|(_, times)| times).reduce(|a, b| &a & &b)?;
        common.last().cloned()
    }

    /// The whole span, cut wherever its times change.
    fn pieces(&self, span: &Span) -> Vec<(Span, RangeSet<Timestamp>)> {
        if span.is_empty() {
            return vec![];
        }
        let keys = span.keys();
        let known = self
            .0
            .overlapping(&keys)
            .map(|(keys, times)| (span.intersect(&keys.clone().into()), times.clone()));
        known.chain(self.0.gaps(&keys).map(|keys| (keys.into(), RangeSet::new()))).collect()
    }
}

impl From<Region> for Regions {
    fn from(region: Region) -> Self {
        Self::from_iter([region])
    }
}

impl Extend<Region> for Regions {
    fn extend<I: IntoIterator<Item = Region>>(&mut self, regions: I) {
        regions.into_iter().for_each(|region| self.add(&region));
    }
}

impl FromIterator<Region> for Regions {
    fn from_iter<I: IntoIterator<Item = Region>>(regions: I) -> Self {
        let mut all = Self::default();
        all.extend(regions);
        all
    }
}
