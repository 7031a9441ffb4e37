//! Failures, sorted by the one thing that a caller must know: whether anything may have been applied.

use tessera_api::{pb, trusted_code};
use tonic::{Code, Status};

use crate::RequestId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request itself is at fault, so sending it again will not help. It applied nothing.
    #[error("{message}")]
    Rejected { code: Code, message: String },
    /// Nothing was applied, and nothing will be. It is safe to try again. A call under a
    /// [saved id](crate::Transaction::id) never says this, since an earlier call may have run.
    #[error("nothing was applied: {0}")]
    NotApplied(Cause),
    /// The transaction may have been applied, or may yet be. Send it again with this id, or ask
    /// [`Client::outcome`](crate::Client::outcome), unless the cause [is lasting](Cause::is_lasting).
    #[error("it is not known whether {id} was applied: {cause}")]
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
    #[error("a write would have taken a value past its limits, or a scan crossed too many empty ranges")]
    OperationFailed,
    #[error("the transaction was cancelled by a query for its outcome")]
    Cancelled,
    #[error("the runtime on which the client was made has stopped")]
    Stopped,
}

impl Cause {
    /// Whether asking again would end the same way, as when the id has expired or the certificate
    /// does not allow it. A person must then look into it.
    pub fn is_lasting(&self) -> bool {
        matches!(self, Self::Refused { code, .. } if is_rejection(*code) || *code == Code::Unimplemented)
            || *self == Self::Stopped
    }
}

impl Error {
    pub(crate) fn invalid(message: impl Into<String>) -> Self {
        Self::Rejected { code: Code::InvalidArgument, message: message.into() }
    }

    /// What it means for a transaction that a question about it has failed in this way.
    pub fn in_asking_about(self, id: &RequestId) -> Self {
        let cause = match self {
            Self::Rejected { code: Code::InvalidArgument, .. } => return self,
            Self::Rejected { code, message } => Cause::Refused { code, message },
            Self::NotApplied(cause) | Self::Unknown { cause, .. } => cause,
        };
        Self::Unknown { id: id.clone(), cause }
    }

    pub(crate) fn from_status(address: &str, status: &Status) -> Self {
        let (code, message) = (trusted_code(status), status.message().to_owned());
        match std::error::Error::source(status) {
            Some(source) => {
                Self::NotApplied(Cause::Connection { address: address.into(), reason: root_cause(source) })
            }
            None if is_rejection(code) => Self::Rejected { code, message },
            None => Self::NotApplied(Cause::Refused { code, message }),
        }
    }
}

/// Whether it is of no use to ask another node.
pub(crate) fn is_rejection(code: Code) -> bool {
    use Code::*;
    matches!(code, InvalidArgument | AlreadyExists | OutOfRange | PermissionDenied | Unauthenticated)
}

/// Reads what a node said of one request. One that does not know a guard or an operation is passed over.
pub(crate) fn refusal(pb::Failure { code, message }: pb::Failure) -> (Code, String) {
    match Code::from_i32(code) {
        Code::InvalidArgument if message.ends_with("is missing; set one") => {
            (Code::Aborted, format!("a node's release is too old for this request ({message})"))
        }
        code => (code, message),
    }
}

/// The innermost message, since those wrapped around it say only "transport error".
pub(crate) fn root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
