//! The room for the pages of scans over many ranges.
//!
//! Any one range may have to fill the whole answer, so every replica of each reads and sends a page of up to that size.
//! Once the attempt has its votes nothing can stop that, and the pages' sizes are known only afterwards. So a call takes
//! room for the most that they can be before its attempt begins, and calls that find none wait in line.

use std::collections::VecDeque;

use tessera_model::{ANSWER_BYTES_MAX, VALUE_BYTES_MAX};

use crate::format::attempt::Share;
use crate::{CallId, Limits};

/// So many ranges of an attempt may each send a whole answer. More divide as many answers.
pub(crate) const FULL_PAGES_MAX: usize = 16;
/// The server paces answers, which bounds pages that take only a few times as much. A read's first few ranges do.
const FREE_BYTES: usize = 4 * ANSWER_BYTES_MAX;

pub(crate) struct PageRoom {
    room_bytes: usize,
    taken: Vec<(CallId, usize)>,
    line: VecDeque<CallId>,
}

impl PageRoom {
    pub fn new(limits: &Limits) -> Self {
        Self { room_bytes: limits.request_bytes / 2, taken: Vec::new(), line: VecDeque::new() }
    }

    /// Says whether the call may be sent pages of so many bytes, in place of any earlier ones. Otherwise it is in line.
    /// The last to come in may overfill the room, so every call fits in the end.
    pub fn take(&mut self, call: CallId, bytes: usize) -> bool {
        self.taken.retain(|(other, _)| *other != call);
        if bytes > FREE_BYTES {
            if !self.line.contains(&call) {
                self.line.push_back(call);
            }
            if self.next() != Some(call) {
                return false;
            }
            self.taken.push((call, bytes));
        }
        self.line.retain(|other| *other != call);
        true
    }

    pub fn leave(&mut self, call: CallId) {
        self.take(call, 0);
    }

    /// The first in line, if there is room for it.
    pub fn next(&self) -> Option<CallId> {
        let taken_bytes = || self.taken.iter().map(|(_, bytes)| bytes).sum::<usize>();
        self.line.front().copied().filter(|_| taken_bytes() <= self.room_bytes)
    }
}

/// About the most that one replica of each share can send for its scans.
pub(crate) fn page_bytes_max<'a>(shares: impl Iterator<Item = &'a Share>) -> usize {
    let of_share = |share: &Share| {
        let rows: usize = share.body.scans().map(|scan| scan.limit as usize).sum();
        rows.saturating_mul(VALUE_BYTES_MAX).min(ANSWER_BYTES_MAX)
    };
    shares.map(of_share).sum::<usize>().min(FULL_PAGES_MAX * ANSWER_BYTES_MAX)
}
