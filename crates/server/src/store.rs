//! The service that applications call.

use tessera_api::limits::REQUEST_BYTES_MAX;
use tessera_api::{Invalid, outcome_response, pb, transact_response};
use tessera_node::Handle;
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::{Code, Request, Response, Status, Streaming};

use crate::Caller;
use crate::stream::Exchange;

pub struct StoreService {
    pub node: Handle,
    pub stop: CancellationToken,
}

#[tonic::async_trait]
impl pb::store_server::Store for StoreService {
    async fn transact(
        &self,
        request: Request<pb::TransactRequest>,
    ) -> Result<Response<pb::TransactResponse>, Status> {
        let request = Caller::of(&request).admit(request.get_ref())?;
        transact_response(self.node.submit(request).await).map(Response::new)
    }

    async fn get_outcome(
        &self,
        request: Request<pb::GetOutcomeRequest>,
    ) -> Result<Response<pb::GetOutcomeResponse>, Status> {
        let request = Caller::of(&request).admit(request.get_ref())?;
        outcome_response(self.node.submit(request).await).map(Response::new)
    }

    type TransactStreamStream = Exchange;

    async fn transact_stream(
        &self,
        request: Request<Streaming<pb::RequestBatch>>,
    ) -> Result<Response<Exchange>, Status> {
        let caller = Caller::of(&request).clone();
        Ok(Response::new(Exchange::new(&self.node, caller, request.into_inner(), self.stop.clone())))
    }
}

/// The transport answers an oversized message with OUT_OF_RANGE, which in our contract means an expired
/// id, and an undecodable one with INTERNAL, which invites a resend. Both are INVALID_ARGUMENT.
pub fn reject_unreadable(response: http::Response<Body>) -> http::Response<Body> {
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
