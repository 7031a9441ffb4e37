//! What can be wrong with a history, told so that a person can confirm it from the calls quoted.

use std::fmt;

use crate::Call;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Kind {
    /// The requests break the checker's own rules, so it cannot judge the store.
    UnfitWorkload,
    /// A reply that its request cannot have, whatever the data.
    MalformedReply,
    /// An id had two outcomes, or had one and then none.
    OutcomeChanged,
    /// An id had an outcome that no call can have given it.
    OutcomeFromNowhere,
    /// Two calls both ran one id.
    RanTwice,
    /// The only call that can have run an id was told that another had.
    FalseReplay,
    /// An id was accepted with a second body, or refused with its first.
    IdReuse,
    /// A write is visible although every call for it was refused.
    RefusedWrite,
    /// A write is visible although it failed or was cancelled.
    AbortedWrite,
    DuplicatedWrite,
    LostWrite,
    PartialWrite,
    /// A list holds a word that nobody appended.
    Garbage,
    /// Two reads of a list disagree, and neither is a beginning of the other.
    Fork,
    /// A transaction saw a group as it no longer was when the transaction began.
    StaleRead,
    /// A transaction saw a group as it could not yet be when the transaction ended.
    FutureRead,
    /// A transaction's results or verdict fit no state that it can have seen.
    WrongResult,
    /// No serial order agrees with what was seen and with real time.
    Cycle,
    /// Versions are no serial order, or a key lacks that of its last writer.
    WrongVersion,
}

#[derive(Clone, Debug)]
pub struct Anomaly {
    pub kind: Kind,
    /// Names calls as `#N`, by their index in the history.
    pub story: String,
    pub calls: Vec<usize>,
}

impl Anomaly {
    pub(crate) fn new(kind: Kind, calls: impl IntoIterator<Item = usize>, story: impl Into<String>) -> Self {
        Self { kind, story: story.into(), calls: calls.into_iter().collect() }
    }

    pub(crate) fn quoting(mut self, calls: &[Call]) -> Self {
        self.calls.sort_unstable();
        self.calls.dedup();
        for &index in &self.calls {
            self.story += &format!("\n  #{index} {}", calls[index]);
        }
        self
    }
}

impl fmt::Display for Anomaly {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", <&str>::from(self.kind), self.story)
    }
}

impl std::error::Error for Anomaly {}
