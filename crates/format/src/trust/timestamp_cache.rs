//! What a replica had witnessed, cell by cell, when its last incarnation ended (R14).
//!
//! A replica that may have lost a vote must tell whether that vote could have been for the id. One
//! high cached timestamp would leave it in doubt, so these are exact in both directions:
//!
//! - *Nothing is missing.* Whatever the journal says was witnessed is covered. An id above the cached timestamps
//!   can be voted for without breaking a promise.
//! - *Nothing is added.* From the journal's end on, the replica voted above these very cached timestamps. An id
//!   that is not above them never had its vote, and so never took the fast path.
//!
//! The second is why a running replica witnesses a timestamp for every cell whenever its journal will not
//! show which cells it was for: when it has not voted, and when it drops the record or trims its facts.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_map::Map;
use tessera_model::{Cell, Key, RequestId, Span, Timestamp};

use crate::attempt::Share;

/// The cached timestamps of each part of a range, which may have been a range of its own at the time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PriorTimestamps(Vec<(Span, Arc<TimestampCache>)>);

#[derive(Debug, Serialize, Deserialize)]
pub struct TimestampCache {
    /// This one counts for every cell.
    everywhere: Timestamp,
    highest: Timestamp,
    /// Of the scans that count for every cell that is written.
    scanned: Timestamp,
    cells: BTreeMap<Place, CachedTimestamp>,
}

/// A [`Cell`], or what a scan covers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename = "Cell")]
enum Place {
    Value(Key),
    Outcome(RequestId),
    /// From the one key up to the other. Since cluster version 10.
    Scanned(Key, Key),
}

impl From<Cell> for Place {
    fn from(cell: Cell) -> Self {
        match cell {
            Cell::Value(key) => Self::Value(key),
            Cell::Outcome(id) => Self::Outcome(id),
        }
    }
}

/// Where writers are voted above the share's scans. `None` stands for all of the range.
pub fn scanned_spans(map: &Map, share: &Share) -> Option<impl Iterator<Item = Span>> {
    map.version_at(share.epoch).has_scans_by_span().then(|| share.body.scans().map(|scan| scan.span))
}

#[inline]
pub fn is_scanned(cell: &Cell, span: &Span) -> bool {
    match cell {
        Cell::Value(key) => span.contains(key),
        Cell::Outcome(id) => span.is_listing() && span.contains(&id.listed()),
    }
}

/// The highest timestamps witnessed for a cell.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CachedTimestamp {
    any: Timestamp,
    write: Timestamp,
}

impl PriorTimestamps {
    pub fn new(span: Span, timestamp_cache: TimestampCache) -> Self {
        Self(vec![(span, Arc::new(timestamp_cache))])
    }

    /// Takes over as much of another as lies in the span.
    pub fn inherit(&mut self, former: &Self, span: &Span) {
        self.0.extend(
            former.over(span).map(|(part, timestamp_cache)| (part.intersect(span), timestamp_cache.clone())),
        );
    }

    /// Whether the replica was free to vote for the id of this share, whose generation has this span.
    pub fn allows_id(&self, share: &Share, span: &Span) -> bool {
        self.over(span).all(|(_, timestamp_cache)| timestamp_cache.conflicting(share) < share.id.attempt.time)
    }

    fn over(&self, span: &Span) -> impl Iterator<Item = &(Span, Arc<TimestampCache>)> {
        self.0.iter().filter(move |(part, _)| part.overlaps(span))
    }
}

impl TimestampCache {
    pub fn new(everywhere: Timestamp) -> Self {
        Self { everywhere, highest: everywhere, scanned: everywhere, cells: BTreeMap::new() }
    }

    pub fn witness(&mut self, map: &Map, share: &Share, at: Timestamp) {
        if at <= self.everywhere {
            return;
        }
        self.highest = self.highest.max(at);
        if share.body.has_scans() {
            match scanned_spans(map, share) {
                Some(spans) => {
                    spans.for_each(|Span { start, end }| self.raise(Place::Scanned(start, end), at, false))
                }
                None => self.scanned = self.scanned.max(at),
            }
        }
        for (cell, access) in share.body.cells() {
            self.raise(cell.to_cell().into(), at, access.writes);
        }
    }

    #[inline]
    fn raise(&mut self, place: Place, at: Timestamp, writes: bool) {
        self.cells.entry(place).or_default().raise(CachedTimestamp::new(at, writes));
    }

    /// The highest timestamp that a vote for the share had to be above. Those below its id may be left out.
    fn conflicting(&self, share: &Share) -> Timestamp {
        let mut conflict = if share.body.has_scans() { self.highest } else { self.everywhere };
        let scans = self.later_scans(share.id.attempt.time);
        for (cell, access) in share.body.cells() {
            let cell = cell.to_cell();
            if access.writes {
                let covering = scans.iter().filter(|(_, span)| is_scanned(&cell, span));
                conflict = covering.map(|(at, _)| *at).fold(conflict.max(self.scanned), Ord::max);
            }
            let cached_timestamp = self.cells.get(&cell.into()).copied().unwrap_or_default();
            conflict = conflict.max(cached_timestamp.conflicting(access.writes));
        }
        conflict
    }

    fn later_scans(&self, since: Timestamp) -> Vec<(Timestamp, Span)> {
        let scans = self.cells.iter().rev().map_while(|(place, cached)| {
            let Place::Scanned(start, end) = place else { return None };
            Some((cached.any, start, end))
        });
        let later = scans.filter(|(at, ..)| *at >= since);
        later.map(|(at, start, end)| (at, Span { start: start.clone(), end: end.clone() })).collect()
    }
}

impl CachedTimestamp {
    pub fn new(at: Timestamp, writes: bool) -> Self {
        Self { any: at, write: if writes { at } else { Timestamp(0) } }
    }

    #[inline]
    pub fn raise(&mut self, other: Self) {
        *self = Self { any: self.any.max(other.any), write: self.write.max(other.write) };
    }

    /// The highest that conflicts with a write, or with a read.
    pub fn conflicting(self, writes: bool) -> Timestamp {
        if writes { self.any } else { self.write }
    }
}
