//! The `Feed` service, which stands in front of an archive and not of a node.
//!
//! It keeps nothing that a call depends on, so a consumer can take its cursor to any server.

mod connection;
mod overdue;
mod reader;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use parking_lot::Mutex;
use tessera_access::{Budget, Holder, Port, Tls};
use tessera_api::pb::feed_server::{self, Feed, FeedServer};
use tessera_api::{mark_if_refusal, pb};
use tessera_archive::{Archive, Cursor, FeedOptions};
use tessera_model::Timestamp;
use tokio::net::TcpListener;
use tokio::runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use tracing::info;

use self::connection::converse;
use self::overdue::Overdue;
use self::reader::{Reader, empty_batch, status_of};
use crate::grpc::QUESTION_BYTES_MAX;
use crate::ingress::Ingress;
use crate::revocations::Revocations;
use crate::{AUDIT, Caller, with_reflection};

/// Shorter than the contract's second, and longer than the pause between a reader's own batches.
const SILENCE_MAX: Duration = Duration::from_millis(900);
/// Each call has a thread, and some tens of megabytes.
const CALLS_PER_HOLDER_MAX: usize = 64;
const CONNECTIONS_BYTES_MAX: usize = 256 << 20;

/// Serves until `stop` is cancelled. The options say what all feeds do at a gap.
pub async fn serve(
    archive: Archive,
    options: FeedOptions,
    listener: TcpListener,
    tls: Option<Tls>,
    stop: CancellationToken,
) -> io::Result<()> {
    let source = archive.clone();
    let revocations = tokio::task::spawn_blocking(|| Revocations::of_archive(source)).await??;
    let (calls, overdue) = Default::default();
    let feed = FeedServer::new(FeedService { archive, options, calls, overdue });
    let (reporter, health) = tonic_health::server::health_reporter();
    reporter.set_serving::<FeedServer<FeedService>>().await;
    let routes = Routes::new(feed.max_decoding_message_size(QUESTION_BYTES_MAX))
        .add_service(health.max_decoding_message_size(QUESTION_BYTES_MAX));
    let routes = with_reflection(routes, &[feed_server::SERVICE_NAME])?;
    let (budget, handshakes) = (Budget::new(CONNECTIONS_BYTES_MAX), runtime::Handle::current());
    let ingress = Ingress { budget, tls, revocations, handshakes, stop: stop.clone() };
    let converse = move |socket, caller| async move {
        stop.run_until_cancelled(converse(socket, caller, routes)).await;
    };
    ingress.serve(listener, Port::Feed, converse).await;
    Ok(())
}

struct FeedService {
    archive: Archive,
    options: FeedOptions,
    overdue: Arc<Overdue>,
    calls: Mutex<HashMap<Holder, Weak<Semaphore>>>,
}

type Batches = BoxStream<'static, Result<pb::FeedBatch, Status>>;

#[tonic::async_trait]
impl Feed for FeedService {
    type FollowStream = Batches;

    async fn follow(&self, call: Request<pb::FollowRequest>) -> Result<Response<Batches>, Status> {
        self.begin(Caller::of(&call), call.get_ref()).map(Response::new).map_err(mark_if_refusal)
    }
}

impl FeedService {
    fn begin(&self, caller: &Caller, request: &pb::FollowRequest) -> Result<Batches, Status> {
        let &pb::FollowRequest { ref after, since_unix_ns, ref prefixes, part, parts } = request;
        let options = self.options.selecting(prefixes, part, parts.max(1));
        options.prefixes.iter().try_for_each(|prefix| caller.may_follow(prefix))?;
        let after =
            (!after.is_empty()).then(|| after.parse()).transpose().map_err(|error| status_of(&error))?;
        let since =
            (since_unix_ns > 0).then(|| Cursor::since(self.archive.cluster(), Timestamp(since_unix_ns)));
        self.overdue.check(after.or(since))?;
        let permit = self.admit(caller.holder())?;
        let action = format!("follow the feed of {:?}", options.prefixes);
        info!(target: AUDIT, who = caller.name(), from = %caller.address(), action, "asked");

        let (sender, batches) = mpsc::channel(1);
        let (archive, reader) =
            (self.archive.clone(), Reader::new(caller.clone(), sender, self.overdue.clone()));
        let read = move || {
            reader.run(&archive, after.or(since), options);
            drop(permit);
        };
        let started = thread::Builder::new().name("feed".into()).spawn(read);
        started.map_err(|error| Status::unavailable(format!("the server is out of threads ({error})")))?;
        Ok(with_heartbeats(batches, after))
    }

    fn admit(&self, holder: Holder) -> Result<OwnedSemaphorePermit, Status> {
        let mut calls = self.calls.lock();
        calls.retain(|_, open| open.strong_count() > 0);
        let open = calls.get(&holder).and_then(Weak::upgrade);
        let open = open.unwrap_or_else(|| Semaphore::new(CALLS_PER_HOLDER_MAX).into());
        calls.insert(holder, Arc::downgrade(&open));
        open.try_acquire_owned().map_err(|_| {
            Status::unavailable(format!(
                "this caller already has {CALLS_PER_HOLDER_MAX} feeds from this server; close some, or add a server"
            ))
        })
    }
}

/// Speaks for a reader that is waiting for the archive, so that its consumer can tell that from a dead connection.
fn with_heartbeats(batches: mpsc::Receiver<Result<pb::FeedBatch, Status>>, after: Option<Cursor>) -> Batches {
    let next = |(mut batches, last): (mpsc::Receiver<_>, _)| async move {
        let batch =
            timeout(SILENCE_MAX, batches.recv()).await.unwrap_or_else(|_| Some(Ok(empty_batch(last))))?;
        let last = batch.as_ref().ok().and_then(|batch| batch.cursor.parse().ok());
        Some((batch.map_err(mark_if_refusal), (batches, last)))
    };
    stream::unfold((batches, after), next).boxed()
}
