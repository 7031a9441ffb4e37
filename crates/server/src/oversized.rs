//! Requests that are too large for the transport to read.
//!
//! It answers them with OUT_OF_RANGE, which in our contract means an expired id. They are INVALID_ARGUMENT.

use tessera_api::Invalid;
use tessera_api::limits::REQUEST_BYTES_MAX;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::{Code, Status};

pub fn reject(response: http::Response<Body>) -> http::Response<Body> {
    match response.extensions().get::<Status>().and_then(oversized) {
        Some(invalid) => Status::from(invalid).into_http(),
        None => response,
    }
}

pub fn oversized(status: &Status) -> Option<Invalid> {
    (status.code() == Code::OutOfRange && status.message().contains("message length too large"))
        .then(|| Invalid::new("request", format!("is too large; the limit is {REQUEST_BYTES_MAX} bytes")))
}
