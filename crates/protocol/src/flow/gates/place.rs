//! The ranges and keys of a request, and which of them a late answer speaks against.

use smallvec::SmallVec;
use tessera_map::{Range, majority};
use tessera_model::{CellView, Key, RangeId};

use super::{GateId, Took};
use crate::context::Context;
use crate::flow::window::{Margin, OWN_WINDOW_MIN};
use crate::{Body, HashMap, KeyMap};

pub(super) enum Place {
    Range(RangeId),
    /// Its readers wait side by side, so they do not stand in its writers' line.
    Key {
        key: Key,
        writes: bool,
    },
}

/// A place, with how a request uses it.
#[derive(Clone, Copy)]
pub(super) enum PlaceView<'a> {
    Range(&'a Range),
    Read(&'a [u8]),
    Tally(&'a [u8]),
    Exact(&'a [u8]),
}

#[derive(Default)]
pub(super) struct Index {
    ranges: HashMap<RangeId, GateId>,
    /// For readers, and for writers.
    keys: [KeyMap<Key, GateId>; 2],
}

/// Each once. A scan counts for the range in which its span starts.
pub(super) fn places<'a>(context: &'a Context, request: &'a Body) -> impl Iterator<Item = PlaceView<'a>> {
    let cells: SmallVec<[_; 8]> = request.cells().collect();
    let tallies = request.tallies(cells.len());
    let scanned = request.scans().map(|scan| context.map.range_of(&scan.span.start));
    let mut ranges: SmallVec<[_; 8]> =
        cells.iter().map(|(cell, _)| context.map.range_of(cell.key())).chain(scanned).collect();
    ranges.sort_unstable_by_key(|range| range.id);
    ranges.dedup_by_key(|range| range.id);
    let keys = cells.into_iter().enumerate().filter_map(move |(number, (cell, access))| match cell {
        CellView::Value(key) if !access.writes => Some(PlaceView::Read(key)),
        CellView::Value(key) if tallies.get(number).is_some_and(Option::is_some) => {
            Some(PlaceView::Tally(key))
        }
        CellView::Value(key) => Some(PlaceView::Exact(key)),
        CellView::Outcome(..) => None,
    });
    ranges.into_iter().map(|range| PlaceView::Range(range)).chain(keys)
}

impl PlaceView<'_> {
    /// `None` if the call has not waited for others here. Slow disks and distant peers make answers late too, but fewer
    /// calls would not make those faster.
    pub fn margin(self, context: &Context, took: Took) -> Option<Margin> {
        let target = match self {
            Self::Range(_) if self.lags(context) => context.timing.target_time_at_range().max(took.allowed),
            // Its coordinators may hear nothing of its range but through gatherers.
            Self::Tally(key) if context.map.gatherers_of(key) > 0 => {
                context.timing.target_time_at_range().max(took.allowed)
            }
            Self::Exact(_) => context.timing.target_time_at_key(took.to_decide),
            Self::Range(_) | Self::Read(_) | Self::Tally(_) => return None,
        };
        Some(Margin::of(took.in_all, target))
    }

    /// It is a range, and no majority of its replicas keeps up.
    pub fn lags(self, context: &Context) -> bool {
        let keeps_up =
            |node| context.lag_of(node).is_zero() && !context.is_crowded(node) && !context.is_absent(node);
        matches!(self, Self::Range(range) if !majority(range.replicas(), keeps_up))
    }

    /// A range may have hundreds of strangers, but only a few replicas, whose own clients would otherwise starve. A hot key
    /// has only a few gatherers too, and a smaller window would send it emptier stars and not fewer.
    pub fn least_window(self, context: &Context) -> usize {
        let has_hot_key =
            |range: &Range| context.map.hot_keys().iter().any(|hot| range.span.contains(&hot.key));
        match self {
            Self::Range(range) if range.replicas().contains(&context.me) || has_hot_key(range) => {
                OWN_WINDOW_MIN
            }
            Self::Tally(key) if context.map.gatherers_of(key) > 0 => OWN_WINDOW_MIN,
            _ => 1,
        }
    }

    pub fn lacks_quorum(self, context: &Context) -> bool {
        matches!(self, Self::Range(range) if !majority(range.replicas(), |node| context.may_vote(node, range.id)))
    }

    pub fn to_place(self) -> Place {
        match self {
            Self::Range(range) => Place::Range(range.id),
            Self::Read(key) => Place::Key { key: Key::new(key), writes: false },
            Self::Tally(key) | Self::Exact(key) => Place::Key { key: Key::new(key), writes: true },
        }
    }
}

impl Index {
    pub fn get(&self, place: PlaceView) -> Option<GateId> {
        match place {
            PlaceView::Range(range) => self.ranges.get(&range.id),
            PlaceView::Read(key) => self.keys[0].get(key),
            PlaceView::Tally(key) | PlaceView::Exact(key) => self.keys[1].get(key),
        }
        .copied()
    }

    pub fn insert(&mut self, place: Place, id: GateId) {
        match place {
            Place::Range(range) => self.ranges.insert(range, id),
            Place::Key { key, writes } => self.keys[usize::from(writes)].insert(key, id),
        };
    }

    pub fn remove(&mut self, place: &Place) {
        match place {
            Place::Range(range) => self.ranges.remove(range),
            Place::Key { key, writes } => self.keys[usize::from(*writes)].remove(key),
        };
    }
}
