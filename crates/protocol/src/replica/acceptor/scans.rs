//! What a replica has witnessed for scans, which stand in no slot.
//!
//! A writer is voted above those that cover one of its cells. With one time for all of them, a statement of any account would
//! cost every write of the range that it overtakes its fast path.

use std::collections::VecDeque;

use tessera_map::Map;
use tessera_model::{Cell, Span, Timestamp};

use crate::context::slots::{Head, Heads};
use crate::format::attempt::Share;
use crate::format::trust::timestamp_cache::{is_scanned, scanned_spans};

/// The earliest then count for all keys. At 10,000 scans a second, few writers are older than those.
const SPANS_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Scans {
    /// This one counts for every cell.
    everywhere: Timestamp,
    /// Of those that are listed.
    highest: Timestamp,
    /// In the order in which they were witnessed.
    latest: VecDeque<(Timestamp, Span)>,
}

impl Scans {
    /// The share must have scans.
    pub fn witness(&mut self, map: &Map, share: &Share, at: Timestamp) {
        match scanned_spans(map, share) {
            Some(spans) => spans.for_each(|span| self.add(at, span)),
            None => self.everywhere = self.everywhere.max(at),
        }
    }

    fn add(&mut self, at: Timestamp, span: Span) {
        if self.latest.len() == SPANS_MAX
            && let Some((earliest, _)) = self.latest.pop_front()
        {
            self.everywhere = self.everywhere.max(earliest);
        }
        self.highest = self.highest.max(at);
        self.latest.push_back((at, span));
    }

    /// The highest timestamp of a scan that may cover one of the written cells. Those before `since` may be left out.
    pub fn conflicting<'a>(&self, written: impl Iterator<Item = &'a Cell>, since: Timestamp) -> Timestamp {
        if self.highest < since {
            return self.everywhere;
        }
        let later = self.latest.iter().filter(|(at, _)| *at >= since);
        let later = Vec::from_iter(later.map(|(at, span)| (*at, Heads::of_span(span), span)));
        written.fold(self.everywhere, |conflict, cell| {
            let head = Head::of(cell.view());
            let covering =
                later.iter().filter(|(_, heads, span)| heads.include(head) && is_scanned(cell, span));
            covering.map(|(at, ..)| *at).fold(conflict, Ord::max)
        })
    }

    /// The replica votes above this time anyway.
    pub fn forget_up_to(&mut self, at: Timestamp) {
        if self.highest <= at && !self.latest.is_empty() {
            self.latest = VecDeque::new();
        }
    }

    /// A range changes its shape seldom, so the spans are not kept.
    pub fn inherit(&mut self, former: &Self) {
        self.everywhere = self.everywhere.max(former.everywhere).max(former.highest);
    }
}
