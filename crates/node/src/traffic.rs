//! How requests were answered, and how long the answers took.
//!
//! The clock is read once for a submission and once for a turn's replies, never for each request.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};
use tessera_model::{Answer, Failure, Reply, Verdict};

/// The upper bounds of the latency buckets: ten to a decade, from 100 microseconds to 10 seconds.
/// One more bucket takes all that is slower.
pub const LATENCY_BOUNDS_US: [u32; 51] = {
    const DECADE: [u32; 10] = [100, 125, 150, 200, 250, 300, 400, 500, 600, 800];
    let (mut bounds, mut index) = ([0; 51], 0);
    while index < bounds.len() {
        bounds[index] = DECADE[index % 10] * 10u32.pow(index as u32 / 10);
        index += 1;
    }
    bounds
};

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
    DiskFull,
    NotServing,
    Unknown,
}

impl AnswerKind {
    fn of(reply: &Reply) -> Self {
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
            Failure::Aborted | Failure::NeedsUpgrade => Self::Aborted,
            Failure::Unreachable(_) => Self::Unreachable,
            Failure::Overloaded => Self::Overloaded,
            Failure::DiskFull(_) => Self::DiskFull,
            Failure::NotServing => Self::NotServing,
            Failure::Unknown => Self::Unknown,
        }
    }
}

#[derive(Debug)]
pub struct Traffic {
    answers: [AtomicU64; AnswerKind::COUNT],
    latencies: [AtomicU64; LATENCY_BOUNDS_US.len() + 1],
    waited_us: AtomicU64,
}

impl Default for Traffic {
    fn default() -> Self {
        let latencies = std::array::from_fn(|_| AtomicU64::new(0));
        Self { answers: Default::default(), latencies, waited_us: AtomicU64::new(0) }
    }
}

impl Traffic {
    pub(crate) fn answered(&self, reply: &Reply, waited: Duration) {
        let kind = AnswerKind::of(reply);
        self.answers[kind as usize].fetch_add(1, Relaxed);
        // A refusal is instant, and a flood of them would make an overloaded node look fast.
        if reply.is_ok() || kind == AnswerKind::Unknown {
            let waited_us = waited.as_micros() as u64;
            let bucket = LATENCY_BOUNDS_US.partition_point(|&bound| u64::from(bound) < waited_us);
            self.latencies[bucket].fetch_add(1, Relaxed);
            self.waited_us.fetch_add(waited_us, Relaxed);
        }
    }

    pub fn refused(&self, failure: &Failure, requests: usize) {
        self.answers[AnswerKind::of_failure(failure) as usize].fetch_add(requests as u64, Relaxed);
    }

    pub fn answers(&self) -> impl Iterator<Item = (AnswerKind, u64)> {
        AnswerKind::iter().map(|kind| (kind, self.answers[kind as usize].load(Relaxed)))
    }

    /// The requests in each bucket of [`LATENCY_BOUNDS_US`], refusals left out.
    pub fn latencies(&self) -> impl Iterator<Item = u64> {
        self.latencies.iter().map(|count| count.load(Relaxed))
    }

    /// The sum of those latencies.
    pub fn waited(&self) -> Duration {
        Duration::from_micros(self.waited_us.load(Relaxed))
    }
}
