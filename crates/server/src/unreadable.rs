//! Requests that the transport cannot read.
//!
//! The transport answers an oversized message with OUT_OF_RANGE, which in our contract means an expired
//! id, and an undecodable one with INTERNAL, which invites a resend. Both are INVALID_ARGUMENT.

use tessera_api::Invalid;
use tessera_api::limits::REQUEST_BYTES_MAX;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::{Code, Status};

pub fn reject(response: http::Response<Body>) -> http::Response<Body> {
    match response.extensions().get::<Status>().and_then(unreadable) {
        Some(invalid) => Status::from(invalid).into_http(),
        None => response,
    }
}

pub fn unreadable(status: &Status) -> Option<Invalid> {
    match (status.code(), status.message()) {
        (Code::OutOfRange, message) if message.contains("message length too large") => {
            Some(Invalid::new("request", format!("is too large; the limit is {REQUEST_BYTES_MAX} bytes")))
        }
        (Code::Internal, message) if message.starts_with("failed to decode Protobuf") => {
            Some(Invalid::new("request", message))
        }
        _ => None,
    }
}
