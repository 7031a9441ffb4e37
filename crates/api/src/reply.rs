//! Replies on their way out. A failure's code tells the client whether anything can have happened.

use bytes::{Bytes, BytesMut};
use tessera_model::{Answer, Failure, OperationResult, Outcome, Reply, Verdict, Version};
use tonic::{Code, Status};

use crate::pb;

pub fn transact_response(reply: Reply) -> Result<pb::TransactResponse, Status> {
    let answer = reply.map_err(status_of)?;
    Ok(pb::TransactResponse {
        outcome: Some(outcome(&answer)),
        replayed: matches!(answer, Answer::Recorded(_)),
        results: match &answer {
            Answer::Ran { results: ran, .. } => results(ran),
            Answer::Recorded(_) | Answer::NotSeen => vec![],
        },
    })
}

pub fn outcome_response(reply: Reply) -> Result<pb::GetOutcomeResponse, Status> {
    let answer = reply.map_err(status_of)?;
    Ok(pb::GetOutcomeResponse { outcome: Some(outcome(&answer)) })
}

fn status_of(failure: Failure) -> Status {
    let code = match failure {
        Failure::IdReused => Code::AlreadyExists,
        Failure::IdExpired | Failure::IdAhead | Failure::NeedsUpgrade => Code::OutOfRange,
        Failure::Aborted | Failure::Unreachable(_) => Code::Aborted,
        Failure::Stale => Code::FailedPrecondition,
        Failure::Overloaded | Failure::DiskFull(_) => Code::ResourceExhausted,
        Failure::NotServing | Failure::Unknown => Code::Unavailable,
    };
    Status::new(code, failure.to_string())
}

fn outcome(answer: &Answer) -> pb::Outcome {
    let (Answer::Ran { outcome, .. } | Answer::Recorded(outcome)) = answer else {
        return pb::Outcome { verdict: pb::Verdict::NotSeen.into(), ..Default::default() };
    };
    let Outcome { verdict, epoch, version } = *outcome;
    let (verdict, failed_index) = match verdict {
        Verdict::Committed => (pb::Verdict::Committed, 0),
        Verdict::GuardFailed(index) => (pb::Verdict::GuardFailed, index),
        Verdict::OperationFailed(index) => (pb::Verdict::OperationFailed, index),
        Verdict::Cancelled => (pb::Verdict::Cancelled, 0),
    };
    let version = version.map_or_else(Bytes::new, |version| Bytes::copy_from_slice(&version.to_bytes()));
    pb::Outcome { verdict: verdict.into(), failed_index: failed_index.into(), epoch: epoch.0, version }
}

/// All keys, values and versions of one answer share one buffer.
fn results(results: &[OperationResult]) -> Vec<pb::OperationResult> {
    let entries = results.iter().flat_map(|result| &result.entries);
    let bytes = entries.map(|(key, row)| key.len() + row.value.len() + Version::BYTES).sum();
    let mut buffer = BytesMut::with_capacity(bytes);
    let mut keep = |bytes: &[u8]| -> Bytes {
        buffer.extend_from_slice(bytes);
        buffer.split().freeze()
    };
    let convert = |result: &OperationResult| {
        let entries = result.entries.iter().map(|(key, row)| pb::Entry {
            key: keep(key),
            value: keep(&row.value),
            version: keep(&row.version.to_bytes()),
        });
        pb::OperationResult { entries: entries.collect(), more: result.more }
    };
    results.iter().map(convert).collect()
}

impl pb::TaggedResponse {
    pub fn new(tag: u64, result: Result<pb::TransactResponse, Status>) -> Self {
        use pb::tagged_response::Result::{Failure, Response};
        let failure =
            |status: Status| pb::Failure { code: status.code().into(), message: status.message().into() };
        Self { tag, result: Some(result.map_or_else(|status| Failure(failure(status)), Response)) }
    }
}

impl From<pb::Failure> for Status {
    fn from(failure: pb::Failure) -> Self {
        Self::new(Code::from_i32(failure.code), failure.message)
    }
}
