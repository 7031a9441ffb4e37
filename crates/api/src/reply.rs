//! Replies on their way out. A failure's code tells the client whether anything can have happened.

use tessera_model::{Answer, Failure, OperationResult, Outcome, PageRow, Verdict};
use tonic::{Code, Status};

use crate::encode::{Encode, Sink};
use crate::pb;

/// A [`pb::TransactResponse`].
pub struct TransactResponse<'a>(pub &'a Answer);

/// A [`pb::GetOutcomeResponse`].
pub struct OutcomeResponse<'a>(pub &'a Answer);

/// A field of a [`pb::ResponseBatch`]. They make a batch when they are written one after another.
pub enum InBatch<'a> {
    Response(TaggedResponse<'a>),
    Epoch(u64),
}

/// A [`pb::TaggedResponse`].
pub struct TaggedResponse<'a>(pub u64, pub Result<&'a Answer, &'a Status>);

pub fn status_of_failure(failure: Failure) -> Status {
    let code = match failure {
        Failure::IdReused => Code::AlreadyExists,
        Failure::IdExpired | Failure::IdAhead | Failure::NoLifetimes => Code::OutOfRange,
        Failure::Aborted | Failure::Unreachable(_) | Failure::TimeInDoubt => Code::Aborted,
        Failure::Stale => Code::FailedPrecondition,
        Failure::Overloaded | Failure::DiskFull(_) => Code::ResourceExhausted,
        Failure::NotServing | Failure::Unknown => Code::Unavailable,
    };
    Status::new(code, failure.to_string())
}

impl Encode for InBatch<'_> {
    #[inline]
    fn encode(&self, to: &mut impl Sink) {
        match self {
            Self::Response(response) => to.message(1, response),
            Self::Epoch(epoch) => to.number(2, *epoch),
        }
    }
}

impl Encode for TaggedResponse<'_> {
    fn encode(&self, to: &mut impl Sink) {
        to.number(1, self.0);
        match self.1 {
            Ok(answer) => to.message(2, &TransactResponse(answer)),
            Err(status) => to.message(3, status),
        }
    }
}

/// As a [`pb::Failure`].
impl Encode for Status {
    fn encode(&self, to: &mut impl Sink) {
        to.number(1, self.code() as u64);
        to.bytes(2, self.message().as_bytes());
    }
}

impl Encode for TransactResponse<'_> {
    fn encode(&self, to: &mut impl Sink) {
        to.message(1, self.0);
        match self.0 {
            Answer::Recorded(_) => to.number(2, true),
            Answer::Ran { results, .. } => results.iter().for_each(|result| to.message(3, result)),
            Answer::NotSeen => {}
        }
    }
}

impl Encode for OutcomeResponse<'_> {
    fn encode(&self, to: &mut impl Sink) {
        to.message(1, self.0);
    }
}

impl From<Verdict> for pb::Verdict {
    fn from(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Committed => Self::Committed,
            Verdict::GuardFailed(_) => Self::GuardFailed,
            Verdict::OperationFailed(_) => Self::OperationFailed,
            Verdict::Cancelled => Self::Cancelled,
        }
    }
}

/// As a [`pb::Outcome`].
impl Encode for Answer {
    fn encode(&self, to: &mut impl Sink) {
        let (Self::Ran { outcome, .. } | Self::Recorded(outcome)) = self else {
            return to.number(1, pb::Verdict::NotSeen as u64);
        };
        let Outcome { verdict, epoch, version } = *outcome;
        let failed_index = match verdict {
            Verdict::GuardFailed(index) | Verdict::OperationFailed(index) => index,
            Verdict::Committed | Verdict::Cancelled => 0,
        };
        to.number(1, pb::Verdict::from(verdict) as u64);
        to.number(2, failed_index);
        to.number(3, epoch.0);
        version.into_iter().for_each(|version| to.bytes(4, &version.to_bytes()));
    }
}

impl Encode for OperationResult {
    fn encode(&self, to: &mut impl Sink) {
        self.entries.views().for_each(|entry| to.message(1, &entry));
        to.number(2, self.more);
    }
}

/// As a [`pb::Entry`].
impl Encode for PageRow<'_> {
    #[inline]
    fn encode(&self, to: &mut impl Sink) {
        let Self { key, value, version, expiry } = self;
        to.bytes(1, key);
        to.bytes(2, value);
        to.bytes(3, &version.to_bytes());
        to.number(4, expiry.unix_ms());
    }
}

impl From<pb::Failure> for Status {
    fn from(failure: pb::Failure) -> Self {
        Self::new(Code::from_i32(failure.code), failure.message)
    }
}
