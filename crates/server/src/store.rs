//! The service that applications call.

use tessera_api::decode::{Batch, Counted};
use tessera_api::{outcome_response, pb, transact_response};
use tessera_node::Handle;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, Streaming};

use crate::Caller;
use crate::stream::Exchange;

pub struct StoreService {
    pub node: Handle,
    pub stop: CancellationToken,
}

#[tonic::async_trait]
impl pb::store_server::Store for StoreService {
    async fn transact(&self, request: Request<Counted>) -> Result<Response<pb::TransactResponse>, Status> {
        let request = Caller::of(&request).admit(&request.get_ref().0)?;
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
        request: Request<Streaming<Batch>>,
    ) -> Result<Response<Exchange>, Status> {
        let caller = Caller::of(&request).clone();
        Ok(Response::new(Exchange::new(&self.node, caller, request.into_inner(), self.stop.clone())))
    }
}
