//! How requests were answered, and how long the answers took.
//!
//! The clock is read once for a submission and once for a turn's replies, never for each request.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};
use tessera_model::{Answer, Failure, Reply, Verdict};

use crate::Histogram;

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum AnswerKind {
    Committed,
    GuardFailed,
    OperationFailed,
    /// A resend or a query found out what had become of an id.
    Outcome,
    /// The id was reused or has expired.
    BadId,
    Aborted,
    Unreachable,
    Overloaded,
    OverQuota,
    DiskFull,
    NotServing,
    Unknown,
}

impl AnswerKind {
    pub(crate) fn of(reply: &Reply) -> Self {
        match reply {
            Ok(Answer::Ran { outcome, .. }) => match outcome.verdict {
                Verdict::Committed => Self::Committed,
                Verdict::GuardFailed(_) => Self::GuardFailed,
                Verdict::OperationFailed(_) => Self::OperationFailed,
                Verdict::Cancelled => Self::Outcome,
            },
            Ok(Answer::Recorded(_) | Answer::NotSeen) => Self::Outcome,
            Err(failure) => Self::of_failure(failure),
        }
    }

    fn of_failure(failure: &Failure) -> Self {
        match failure {
            Failure::IdReused | Failure::IdExpired | Failure::IdAhead => Self::BadId,
            Failure::Stale => Self::GuardFailed,
            Failure::Aborted | Failure::TimeInDoubt | Failure::NoLifetimes => Self::Aborted,
            Failure::Unreachable(_) => Self::Unreachable,
            Failure::Overloaded => Self::Overloaded,
            Failure::DiskFull(_) => Self::DiskFull,
            Failure::NotServing => Self::NotServing,
            Failure::Unknown => Self::Unknown,
        }
    }
}

#[derive(Debug, Default)]
pub struct Traffic {
    answers: [AtomicU64; AnswerKind::COUNT],
    latencies: Histogram,
    writes: AtomicU64,
    large_reads: AtomicU64,
    large_reads_waited_us: AtomicU64,
}

impl Traffic {
    /// The name of [`Self::writes`] among a report's counters.
    pub const WRITES: &str = "writes_submitted";

    pub(crate) fn add_writes(&self, requests: usize) {
        self.writes.fetch_add(requests as u64, Relaxed);
    }

    /// The clients' transactions that may have written, whether or not they were answered.
    pub fn writes(&self) -> u64 {
        self.writes.load(Relaxed)
    }

    pub(crate) fn answered(&self, reply: &Reply, waited: Duration) {
        let kind = AnswerKind::of(reply);
        self.answers[kind as usize].fetch_add(1, Relaxed);
        // A refusal is instant, and a flood of them would make an overloaded node look fast.
        if reply.is_ok() || kind == AnswerKind::Unknown {
            self.latencies.add(waited, 1);
        }
    }

    pub fn refused(&self, failure: &Failure, requests: usize) {
        self.answers[AnswerKind::of_failure(failure) as usize].fetch_add(requests as u64, Relaxed);
    }

    /// One has left their line after so long.
    pub fn note_large_read(&self, waited: Duration) {
        self.large_reads.fetch_add(1, Relaxed);
        self.large_reads_waited_us.fetch_add(waited.as_micros() as u64, Relaxed);
    }

    /// How many there have been, and how long they have waited in all.
    pub fn large_reads(&self) -> (u64, Duration) {
        (self.large_reads.load(Relaxed), Duration::from_micros(self.large_reads_waited_us.load(Relaxed)))
    }

    pub fn refused_over_quota(&self) {
        self.answers[AnswerKind::OverQuota as usize].fetch_add(1, Relaxed);
    }

    pub fn answers(&self) -> impl Iterator<Item = (AnswerKind, u64)> {
        AnswerKind::iter().map(|kind| (kind, self.answers[kind as usize].load(Relaxed)))
    }

    /// Refusals are left out.
    pub fn latencies(&self) -> &Histogram {
        &self.latencies
    }
}
