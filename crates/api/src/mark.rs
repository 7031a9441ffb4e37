//! The mark by which a node says that a call has applied nothing.
//!
//! A code cannot say so, since gRPC libraries and proxies make up codes for their own failures. RESOURCE_EXHAUSTED, for one,
//! also stands for a connection that was ended, and OUT_OF_RANGE for an answer that was too large to take.

use tonic::metadata::AsciiMetadataValue;
use tonic::{Code, Status};

const METADATA_KEY: &str = "tessera-refused";

/// For a node, at the end of a call that it has sent nothing else.
pub fn mark_if_refusal(mut status: Status) -> Status {
    if is_refusal(status.code()) {
        status.metadata_mut().insert(METADATA_KEY, AsciiMetadataValue::from_static("1"));
    }
    status
}

/// For a client: the call's code, or UNKNOWN if it is that of a refusal and no node has marked it as one.
pub fn trusted_code(status: &Status) -> Code {
    let is_made_up = is_refusal(status.code()) && !status.metadata().contains_key(METADATA_KEY);
    if is_made_up { Code::Unknown } else { status.code() }
}

fn is_refusal(code: Code) -> bool {
    use Code::*;
    matches!(
        code,
        InvalidArgument
            | AlreadyExists
            | OutOfRange
            | Aborted
            | ResourceExhausted
            | FailedPrecondition
            | NotFound
            | PermissionDenied
            | Unauthenticated
    )
}
