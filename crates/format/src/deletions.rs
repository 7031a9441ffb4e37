//! W10: where and when values have been deleted. Without that, a copy would take a row that its source has lost for deleted.
//!
//! A put with a lifetime counts as a deletion, since its row will go with no further write.

use serde::{Deserialize, Serialize};
use tessera_model::{Span, Timestamp};

use crate::stretches::Stretches;

/// It covers every deletion that a replica's rows have had, by its own writes or by a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletions {
    /// Any key may have been deleted up to this time.
    unnoted_until: Timestamp,
    latest: Stretches<Timestamp>,
}

impl Deletions {
    /// Before cluster version 9, neither a checkpoint nor a copy has the note.
    pub fn unknown() -> Self {
        Self { unnoted_until: Timestamp::MAX, ..Self::default() }
    }

    /// The rows have had no write after this time.
    pub fn bound(&mut self, highest: Timestamp) {
        self.unnoted_until = self.unnoted_until.min(highest);
    }

    pub fn note(&mut self, key: &[u8], at: Timestamp) {
        self.latest.add(key, at);
    }

    /// The result speaks only of the span.
    pub fn join(&mut self, other: &Self, span: &Span) {
        self.unnoted_until = self.unnoted_until.max(other.unnoted_until);
        self.latest.join(&other.latest);
        self.latest.confine(span);
    }

    /// The key has not been deleted after this time.
    pub fn latest(&self, key: &[u8]) -> Timestamp {
        self.latest.at(key).unwrap_or_default().max(self.unnoted_until)
    }

    pub fn weight(&self) -> usize {
        self.latest.weight()
    }
}
