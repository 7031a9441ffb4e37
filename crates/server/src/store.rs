//! The service that applications call.

use tessera_api::decode::{Batch, Counted};
use tessera_api::{MeantCluster, outcome_response, pb, transact_response};
use tessera_node::Handle;
use tessera_protocol::map::Map;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, Streaming};

use crate::Caller;
use crate::stream::Exchange;

pub struct StoreService {
    pub node: Handle,
    pub stop: CancellationToken,
}

impl StoreService {
    fn check_cluster<T>(&self, request: &Request<T>) -> Result<MeantCluster, Status> {
        let meant = MeantCluster::of(request.metadata())?;
        meant.check(self.node.map().borrow().as_ref().map(Map::cluster)).map(|()| meant)
    }
}

#[tonic::async_trait]
impl pb::store_server::Store for StoreService {
    async fn transact(&self, request: Request<Counted>) -> Result<Response<pb::TransactResponse>, Status> {
        self.check_cluster(&request)?;
        let request = Caller::of(&request).admit(&request.get_ref().0)?;
        transact_response(self.node.submit(request).await).map(Response::new)
    }

    async fn get_outcome(
        &self,
        request: Request<pb::GetOutcomeRequest>,
    ) -> Result<Response<pb::GetOutcomeResponse>, Status> {
        self.check_cluster(&request)?;
        let request = Caller::of(&request).admit(request.get_ref())?;
        outcome_response(self.node.submit(request).await).map(Response::new)
    }

    type TransactStreamStream = Exchange;

    async fn transact_stream(
        &self,
        request: Request<Streaming<Batch>>,
    ) -> Result<Response<Exchange>, Status> {
        let meant = self.check_cluster(&request)?;
        let caller = Caller::of(&request).clone();
        Ok(Response::new(Exchange::new(&self.node, caller, meant, request.into_inner(), self.stop.clone())))
    }
}
