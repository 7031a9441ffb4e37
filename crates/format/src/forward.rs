//! A request that one node hands to another to coordinate, and what comes of it. Both are from version 10 on.

use serde::{Deserialize, Serialize};
use tessera_model::{IncarnationId, OperationResult, Outcome};

use crate::body::Body;

/// Names a call at its *origin*, the node that took the request. The numbers begin again after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallName {
    pub incarnation: IncarnationId,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forward {
    pub call: CallName,
    /// For how much longer the origin wants an answer.
    pub timeout_ms: u32,
    pub request: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Forwarded {
    Ran(Outcome, Vec<OperationResult>),
    Recorded(Outcome),
    /// The origin may do better by itself.
    Declined,
    /// It would not: the key or a range is overloaded, or the results are lost.
    Failed,
}
