//! Failures, sorted by the one thing that a caller must know: whether anything may have been applied.

use tonic::{Code, Status};

use crate::RequestId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request itself is at fault, so sending it again will not help. It applied nothing.
    #[error("{message}")]
    Rejected { code: Code, message: String },
    /// This call applied nothing and never will. It is safe to try again.
    #[error("nothing was applied: {0}")]
    NotApplied(Cause),
    /// The transaction may have been applied, or may yet be. Ask [`Client::outcome`](crate::Client::outcome),
    /// or send it again with this id.
    #[error("the outcome of {id} is unknown, so ask for it before trying again: {cause}")]
    Unknown { id: RequestId, cause: Cause },
}

/// Why the client gave up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    #[error("no node answered before the deadline")]
    Silence,
    #[error("cannot reach {address} ({reason}); check that the cluster is running at that address")]
    Connection { address: String, reason: String },
    /// What the last node to answer said.
    #[error("{message}")]
    Refused { code: Code, message: String },
    #[error("this client has too many requests open; wait for some, or raise its limit")]
    Busy,
    #[error("other transactions kept changing the keys that were read; try again later")]
    Contention,
    #[error("a write would have taken a value past its limits")]
    OperationFailed,
    #[error("the transaction was cancelled by a query for its outcome")]
    Cancelled,
    #[error("the runtime on which the client was made has stopped")]
    Stopped,
}

impl Error {
    pub(crate) fn from_status(address: &str, status: &Status) -> Self {
        let (code, message) = (status.code(), status.message().to_owned());
        match std::error::Error::source(status) {
            Some(source) => {
                Self::NotApplied(Cause::Connection { address: address.into(), reason: root_cause(source) })
            }
            None if is_rejection(code) => Self::Rejected { code, message },
            None => Self::NotApplied(Cause::Refused { code, message }),
        }
    }
}

/// Whether every node would answer the same.
pub(crate) fn is_rejection(code: Code) -> bool {
    matches!(code, Code::InvalidArgument | Code::AlreadyExists | Code::OutOfRange | Code::PermissionDenied)
}

/// The innermost message, since those wrapped around it say only "transport error".
pub(crate) fn root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
