//! What comes back from a transaction that got a verdict.

use tessera_api::pb;
pub use tessera_api::pb::{Entry, OperationResult};

use crate::{Cause, Epoch, Error, Outcome, RequestId, Verdict, Version};

#[derive(Clone, Debug, PartialEq)]
#[must_use = "the verdict may be that nothing was applied"]
pub struct Receipt {
    /// `None` if the transaction does not write, and was given none.
    pub id: Option<RequestId>,
    pub verdict: Verdict,
    pub epoch: Epoch,
    /// Its place in the serial order, if it wrote and committed. A key has the greatest version of those that wrote it,
    /// which [`Entry::version`] gives [as bytes](Version::to_bytes).
    pub version: Option<Version>,
    /// An earlier sending under this id had already run it, so there are no results. That sending
    /// may be one of the client's own. A transaction that only reads is never replayed.
    pub replayed: bool,
    /// One for each operation, if it committed and was not replayed.
    pub results: Vec<OperationResult>,
}

impl Receipt {
    pub(crate) fn new(id: Option<RequestId>, outcome: Outcome, response: pb::TransactResponse) -> Self {
        let Outcome { verdict, epoch, version } = outcome;
        Self { id, verdict, epoch, version, replayed: response.replayed, results: response.results }
    }

    #[must_use]
    pub fn is_committed(&self) -> bool {
        self.verdict == Verdict::Committed
    }

    /// What the get or the add at this index returned. Also `None` if there are no `results`.
    pub fn entry(&self, operation: usize) -> Option<&Entry> {
        self.results.get(operation)?.entries.first()
    }

    /// The result of a transaction with one operation and no guards.
    pub(crate) fn into_only_result(mut self) -> Result<OperationResult, Error> {
        match self.verdict {
            Verdict::Committed => Ok(self.results.pop().unwrap_or_default()),
            Verdict::Cancelled => Err(Error::NotApplied(Cause::Cancelled)),
            Verdict::GuardFailed(_) | Verdict::OperationFailed(_) => {
                Err(Error::NotApplied(Cause::OperationFailed))
            }
        }
    }
}

/// `None` unless it is final.
pub(crate) fn outcome(outcome: Option<&pb::Outcome>) -> Option<Outcome> {
    let outcome = outcome?;
    let index = outcome.failed_index.try_into().ok()?;
    let verdict = match outcome.verdict() {
        pb::Verdict::Committed => Verdict::Committed,
        pb::Verdict::GuardFailed => Verdict::GuardFailed(index),
        pb::Verdict::OperationFailed => Verdict::OperationFailed(index),
        pb::Verdict::Cancelled => Verdict::Cancelled,
        pb::Verdict::NotSeen | pb::Verdict::Unspecified => return None,
    };
    let version = outcome.version[..].try_into().ok().map(Version::from_bytes);
    Some(Outcome { verdict, epoch: Epoch(outcome.epoch), version })
}
