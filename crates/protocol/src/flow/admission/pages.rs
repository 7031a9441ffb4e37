//! The room for the pages that a coordinator's scans are sent.
//!
//! Any one range may have to fill the whole answer, so every replica of each reads and sends a page of up to that size.
//! Once the attempt has its votes nothing can stop that, and the pages' sizes are known only afterwards. So a call takes
//! room before its attempt begins, and calls that find none wait in line.
//!
//! Scans of many ranges count as the most that they can be. Those of a few are far more common, and nearly always
//! small, so their pages are taken to be like the recent ones. The server's pacing bounds how far that can be wrong.

use std::collections::VecDeque;

use tessera_model::{ANSWER_BYTES_MAX, VALUE_BYTES_MAX};

use crate::format::attempt::Share;
use crate::{CallId, HashMap, Limits};

/// So many ranges of an attempt may each send a whole answer. More divide as many answers.
pub(crate) const FULL_PAGES_MAX: usize = 16;
/// Pages that cannot take more are few. Those of a read's first attempt are.
const FEW_BYTES_MAX: usize = 4 * ANSWER_BYTES_MAX;
/// A call that is expected to be sent no more never waits.
const LIGHT_BYTES: usize = 128 << 10;
/// What is expected of a page falls by one part in this many with each smaller one.
const MEMORY: usize = 16;

/// What the scans of some attempts count as.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pages {
    reserved_bytes: usize,
    guessed: usize,
}

impl Pages {
    pub fn of<'a>(shares: impl Iterator<Item = &'a Share> + Clone) -> Self {
        let bytes_max = |share: &Share| {
            let rows: usize = share.body.scans().map(|scan| scan.limit as usize).sum();
            rows.saturating_mul(VALUE_BYTES_MAX).min(ANSWER_BYTES_MAX)
        };
        let bytes: usize = shares.clone().map(bytes_max).sum();
        if bytes > FEW_BYTES_MAX {
            return Self { reserved_bytes: bytes.min(FULL_PAGES_MAX * ANSWER_BYTES_MAX), guessed: 0 };
        }
        // A page that only this node reads waits for no peer.
        let guessed = shares.filter(|share| share.body.has_scans() && !share.local).count();
        Self { reserved_bytes: 0, guessed }
    }
}

#[derive(Default)]
pub(crate) struct PageRoom {
    room_bytes: usize,
    expected_page_bytes: usize,
    taken: HashMap<CallId, Pages>,
    total: Pages,
    line: VecDeque<CallId>,
}

impl PageRoom {
    pub fn new(limits: &Limits) -> Self {
        Self { room_bytes: limits.request_bytes / 2, ..Self::default() }
    }

    /// Says whether the call may be sent these pages, in place of any earlier ones. Otherwise it is in line.
    /// The last to come in may overfill the room, so every call fits in the end.
    pub fn take(&mut self, call: CallId, pages: Pages) -> bool {
        self.give_back(call);
        if self.bytes(pages) > LIGHT_BYTES {
            if !self.line.contains(&call) {
                self.line.push_back(call);
            }
            if self.next() != Some(call) {
                return false;
            }
        }
        self.line.retain(|other| *other != call);
        self.taken.insert(call, pages);
        self.total.reserved_bytes += pages.reserved_bytes;
        self.total.guessed += pages.guessed;
        true
    }

    pub fn leave(&mut self, call: CallId) {
        self.give_back(call);
        self.line.retain(|other| *other != call);
    }

    /// The first in line, if there is room for it.
    pub fn next(&self) -> Option<CallId> {
        self.line.front().copied().filter(|_| self.bytes(self.total) <= self.room_bytes)
    }

    pub fn note_page(&mut self, bytes: usize) {
        self.expected_page_bytes = bytes.max(self.expected_page_bytes - self.expected_page_bytes / MEMORY);
    }

    fn give_back(&mut self, call: CallId) {
        let pages = self.taken.remove(&call).unwrap_or_default();
        self.total.reserved_bytes -= pages.reserved_bytes;
        self.total.guessed -= pages.guessed;
    }

    fn bytes(&self, pages: Pages) -> usize {
        pages.reserved_bytes + pages.guessed * self.expected_page_bytes
    }
}
