//! The record of a run: every call, when it was made, and what came back.

use std::time::Duration;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use tessera_model::{
    Answer, Failure, Guard, Operation, OperationResult, Outcome, RangeId, Reply, Request, RequestId,
    Transaction,
};

use crate::{Show, Snapshot};

/// One request to one node. Sending it again is another call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// The node that was asked. Only for people.
    pub node: u32,
    /// Read before sending, on one clock that all clients share.
    pub start: Duration,
    /// Read after the reply came, or the client gave up.
    pub end: Duration,
    #[serde(with = "StoredRequest")]
    pub request: Request,
    /// [`Failure::Unknown`] if none came.
    #[serde(with = "StoredReply")]
    pub reply: Reply,
}

impl Call {
    /// Whether the store promised that this call applied nothing and never will.
    pub fn refused(&self) -> bool {
        self.reply.as_ref().is_err_and(|failure| !matches!(failure, Failure::Unknown | Failure::NotServing))
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { node, start, end, request, reply } = self;
        let [start, end] = [start, end].map(|time| time.as_secs_f64() * 1e3);
        write!(f, "{start:.3}..{end:.3} ms n{node} {} => {}", Show(request), Show(reply))
    }
}

/// Calls in any order. None that may have written can be left out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub calls: Vec<Call>,
    pub snapshots: Vec<Snapshot>,
}

impl History {
    const MAGIC: &[u8] = b"tessera history 3\n";

    pub fn write_to(&self, mut writer: impl io::Write) -> io::Result<()> {
        writer.write_all(Self::MAGIC)?;
        postcard::to_io(self, writer).map_err(io::Error::other)?.flush()
    }

    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        let foreign = || io::Error::other("this is not a history, or another version of Tessera wrote it");
        postcard::from_bytes(bytes.strip_prefix(Self::MAGIC).ok_or_else(foreign)?).map_err(io::Error::other)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Request")]
enum StoredRequest {
    Transact(#[serde(with = "StoredTransaction")] Transaction),
    Close(RequestId),
    Peek(RequestId),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Transaction")]
struct StoredTransaction {
    id: Option<RequestId>,
    guards: Vec<Guard>,
    operations: Vec<Operation>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Answer")]
enum StoredAnswer {
    Ran { outcome: Outcome, results: Vec<OperationResult> },
    Recorded(Outcome),
    NotSeen,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Failure")]
enum StoredFailure {
    IdReused,
    IdExpired,
    Aborted,
    Unreachable(RangeId),
    Overloaded,
    DiskFull(Box<str>),
    NotServing,
    Unknown,
    Stale,
    IdAhead,
    TimeInDoubt,
    NoLifetimes,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Reply")]
enum StoredReply {
    Ok(#[serde(with = "StoredAnswer")] Answer),
    Err(#[serde(with = "StoredFailure")] Failure),
}
