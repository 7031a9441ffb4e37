//! The service that applications call, as one connection sees it.

use std::sync::Arc;
use std::time::Instant;

use tessera_api::decode::{outcome_request, transact_request};
use tessera_api::{Hints, MeantCluster, OutcomeResponse, TransactResponse, status_of_failure};
use tessera_map::Map;
use tessera_model::{Answer, Failure, Outcome, Verdict};
use tessera_node::{Deadline, Handle};
use tokio::sync::mpsc;
use tonic::Status;
use tonic::codegen::http::request;
use tonic::metadata::MetadataMap;

use crate::Caller;
use crate::grpc::{Call, Services};
use crate::pacer::{Pacer, Request};
use crate::quotas::{Allowance, Quotas};
use crate::stream;
use crate::top::Top;

pub const PATH: &str = "/tessera.v1.Store/";

#[derive(Clone)]
pub struct Store {
    pub node: Handle,
    pub caller: Caller,
    pub pacer: Pacer,
    pub quotas: Quotas,
    pub top: Arc<Top>,
}

impl Store {
    pub async fn serve(
        &self,
        head: request::Parts,
        call: &mut Call,
        services: &Services,
    ) -> Result<(), Status> {
        let metadata = MetadataMap::from_headers(head.headers);
        let (meant, hints) = (MeantCluster::of(&metadata)?, Hints::of(&metadata));
        let deadline = Deadline::after(Instant::now(), hints.timeout);
        match head.uri.path().strip_prefix(PATH) {
            Some("Transact") => self.transact(call, meant, deadline, hints).await,
            Some("GetOutcome") => self.get_outcome(call, meant, deadline).await,
            Some("TransactStream") => {
                self.check_cluster(meant)?;
                stream::exchange(call, self, meant, services).await
            }
            _ => Err(Status::unimplemented("this node has no such call; upgrade it")),
        }
    }

    fn check_cluster(&self, meant: MeantCluster) -> Result<(), Status> {
        meant.check(self.node.map().borrow().as_ref().map(Map::cluster))
    }

    /// The answer to an empty transaction, if the request is a probe that need not run.
    pub fn skip_probe(&self, request: &Request, hints: Hints) -> Option<Answer> {
        (hints.is_probe && !request.body.writes() && self.node.is_in_touch()).then_some(())?;
        let epoch = self.node.map().borrow().as_ref()?.epoch();
        Some(Answer::Ran {
            outcome: Outcome { verdict: Verdict::Committed, epoch, version: None },
            results: vec![],
        })
    }

    async fn transact(
        &self,
        call: &mut Call,
        meant: MeantCluster,
        deadline: Deadline,
        hints: Hints,
    ) -> Result<(), Status> {
        let message = call.only_message().await?;
        self.check_cluster(meant)?;
        let request = Request::new(&self.caller.admit(transact_request(&message), &self.node)?);
        drop(message);
        let answer = match self.skip_probe(&request, hints) {
            Some(answer) => answer,
            None => call.attend(self.run(request, meant, deadline)).await??,
        };
        call.outgoing.send(&TransactResponse(&answer))
    }

    async fn get_outcome(
        &self,
        call: &mut Call,
        meant: MeantCluster,
        deadline: Deadline,
    ) -> Result<(), Status> {
        let message = call.only_message().await?;
        self.check_cluster(meant)?;
        let request = Request::new(&self.caller.admit(outcome_request(&message), &self.node)?);
        drop(message);
        let answer = call.attend(self.run(request, meant, deadline)).await??;
        call.outgoing.send(&OutcomeResponse(&answer))
    }

    /// Counts the request as its caller's, and refuses it if that is over its quota.
    #[inline]
    pub fn count(
        &self,
        request: &mut Request,
        allowance: Option<&Arc<Allowance>>,
        now: Instant,
    ) -> Result<(), Status> {
        self.top.count_request(&request.body, self.caller.origin(), now);
        if let Some(allowance) = allowance {
            request.deposit = allowance
                .spend(&request.body, now)
                .inspect_err(|_| self.node.traffic().refused_over_quota())?;
        }
        Ok(())
    }

    async fn run(
        &self,
        mut request: Request,
        meant: MeantCluster,
        deadline: Deadline,
    ) -> Result<Answer, Status> {
        let (origin, now) = (self.caller.origin(), Instant::now());
        let allowance = self.quotas.allowance(self.node.map().borrow().as_ref(), origin);
        self.count(&mut request, allowance.as_ref(), now)?;
        if request.has_small_answer() {
            return self
                .node
                .submit_by(request.body, origin.clone(), deadline)
                .await
                .map_err(status_of_failure);
        }
        let (sender, mut answers) = mpsc::unbounded_channel();
        self.pacer.submit(0, request, deadline, meant, sender);
        answers.recv().await.map_or(Err(Failure::Unknown), |answer| answer.reply).map_err(status_of_failure)
    }
}
