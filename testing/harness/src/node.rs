//! One node as a client sees it. Nothing here sends twice, so each call is one entry of the history.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream;
use parking_lot::Mutex;
use tessera_api::limits::RESPONSE_BATCH_BYTES_MAX;
use tessera_api::pb::admin_client::AdminClient;
use tessera_api::pb::snapshots_client::SnapshotsClient;
use tessera_api::pb::store_client::StoreClient;
use tessera_api::pb::{self, change_request::Change, overrule_request::Ruling, tagged_response};
use tessera_model::{Failure, Reply, Request};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use tonic::{Response, Status};

use crate::wire;

/// Outlasts most pauses, because the answer of a node that has just woken is the likeliest to be stale.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);
pub const ADMIN_TIMEOUT: Duration = Duration::from_secs(2);
const CALLS_MAX: usize = 2048;
const BATCH_MAX: usize = 8;
const UNARY_PERCENT: u32 = 10;

type Waiter = oneshot::Sender<Result<pb::TransactResponse, Status>>;

pub struct Node {
    pub admin: AdminClient<Channel>,
    pub snapshots: SnapshotsClient<Channel>,
    store: StoreClient<Channel>,
    stream: mpsc::Sender<(pb::TransactRequest, Waiter)>,
    calls: Semaphore,
}

impl Node {
    pub fn new(address: &str) -> Result<Self> {
        let store = StoreClient::new(tessera_client::channel(address, None)?);
        let store = store.max_decoding_message_size(RESPONSE_BATCH_BYTES_MAX);
        let (stream, queue) = mpsc::channel(CALLS_MAX);
        tokio::spawn(keep_streaming(store.clone(), queue));
        Ok(Self {
            admin: tessera_client::admin(address, None)?,
            snapshots: SnapshotsClient::new(tessera_client::channel(address, None)?),
            store,
            stream,
            calls: Semaphore::new(CALLS_MAX),
        })
    }

    pub async fn ask(&self, request: &Request) -> Reply {
        let _place = self.calls.try_acquire().map_err(|_| Failure::Overloaded)?;
        timeout(CALL_TIMEOUT, self.send(request)).await.unwrap_or(Err(Failure::Unknown))
    }

    async fn send(&self, request: &Request) -> Reply {
        match request {
            Request::Transact(transaction) if fastrand::u32(..100) < UNARY_PERCENT => {
                let response = self.store.clone().transact(wire::transaction(transaction)).await;
                wire::transacted(response.map(Response::into_inner))
            }
            Request::Transact(transaction) => {
                let (waiter, response) = oneshot::channel();
                _ = self.stream.send((wire::transaction(transaction), waiter)).await;
                wire::transacted(response.await.map_err(|_| Failure::Unknown)?)
            }
            Request::Close(id) | Request::Peek(id) => {
                let peek = matches!(request, Request::Peek(_));
                let question = pb::GetOutcomeRequest { id: Some(wire::id(id)), peek };
                wire::outcome(self.store.clone().get_outcome(question).await.map(Response::into_inner))
            }
        }
    }

    /// Whether the change is known to have been made.
    pub async fn change(&self, change: Change) -> bool {
        self.change_before(change, sleep(ADMIN_TIMEOUT)).await
    }

    pub async fn change_before(&self, change: Change, deadline: impl Future<Output = ()>) -> bool {
        let mut admin = self.admin.clone();
        tokio::select! {
            answer = admin.change(pb::ChangeRequest { change: Some(change), keepers: vec![] }) => answer.is_ok(),
            () = deadline => false,
        }
    }

    /// What `tessera node trust --rebooted` says, to the incarnation that made this report alone.
    pub async fn trust_reboot(&self, report: &pb::ReportResponse) {
        let word = pb::TrustedLife { name: report.name.clone(), life: report.life(), rebooted: true };
        let request = pb::OverruleRequest { ruling: Some(Ruling::TrustLife(word)) };
        _ = timeout(ADMIN_TIMEOUT, self.admin.clone().overrule(request)).await;
    }

    pub async fn report(&self) -> Option<pb::ReportResponse> {
        let report = timeout(ADMIN_TIMEOUT, self.admin.clone().report(pb::ReportRequest::default())).await;
        Some(report.ok()?.ok()?.into_inner())
    }

    pub async fn stuck(&self) -> Option<Vec<pb::StuckAttempt>> {
        let stuck = timeout(ADMIN_TIMEOUT, self.admin.clone().stuck(pb::StuckRequest { limit: 4 })).await;
        Some(stuck.ok()?.ok()?.into_inner().attempts)
    }
}

/// Opens a stream whenever there is a request and no stream. A broken one drops its waiters.
async fn keep_streaming(
    mut store: StoreClient<Channel>,
    mut queue: mpsc::Receiver<(pb::TransactRequest, Waiter)>,
) {
    let (mut jobs, mut tag) = (vec![], 0);
    while queue.recv_many(&mut jobs, BATCH_MAX).await > 0 {
        let waiters = Mutex::new(HashMap::new());
        let (batches, mut unsent) = mpsc::channel(CALLS_MAX / BATCH_MAX);
        let send = async {
            loop {
                let requests = jobs.drain(..).map(|(request, waiter)| {
                    tag += 1;
                    waiters.lock().insert(tag, waiter);
                    pb::TaggedRequest { tag, request: Some(request), ..Default::default() }
                });
                let batch = pb::RequestBatch { requests: requests.collect() };
                if batches.send(batch).await.is_err() || queue.recv_many(&mut jobs, BATCH_MAX).await == 0 {
                    return;
                }
            }
        };
        let receive = async {
            let batches = stream::poll_fn(move |context| unsent.poll_recv(context));
            let mut answers = store.transact_stream(batches).await?.into_inner();
            while let Some(batch) = answers.message().await? {
                for pb::TaggedResponse { tag, result } in batch.responses {
                    let waiter: Waiter = waiters.lock().remove(&tag).expect("a request is answered once");
                    _ = waiter.send(match result.expect("an answer has a result") {
                        tagged_response::Result::Response(response) => Ok(response),
                        tagged_response::Result::Failure(failure) => Err(failure.into()),
                    });
                }
            }
            Ok::<(), Status>(())
        };
        tokio::select! {
            () = send => {}
            _ = receive => {}
        }
    }
}
