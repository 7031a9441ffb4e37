//! One stream to one node, from its opening until it breaks.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut};
use futures_util::stream;
use prost::Message;
use tessera_api::limits::RESPONSE_BATCH_BYTES_MAX;
use tessera_api::{MeantCluster, pb, trusted_code};
use tokio::sync::{Notify, mpsc};
use tokio::task::AbortHandle;
use tonic::client::Grpc;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Channel;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::arrivals::Arrivals;
use crate::encode::Field;
use crate::error::root_cause;
use crate::{ClusterId, Tls, connect};

const BATCHES_QUEUED_MAX: usize = 64;

/// Names one address for as long as the client lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LinkId(pub u32);

/// An encoded [`pb::RequestBatch`].
pub(crate) struct Batch(Vec<u8>);

impl Batch {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    pub fn push(&mut self, tag: u64, request: &[u8], timeout: Duration) {
        let timeout_ms = timeout.as_micros().div_ceil(1000).clamp(1, u32::MAX.into()) as u64;
        self.push_with(tag, request, Field::Varint(3, timeout_ms));
    }

    pub fn push_probe(&mut self, tag: u64, request: &[u8], may_be_skipped: bool) {
        self.push_with(tag, request, Field::Varint(4, may_be_skipped.into()));
    }

    fn push_with(&mut self, tag: u64, request: &[u8], hint: Field) {
        Field::Message(1, &[Field::Varint(1, tag), Field::Bytes(2, request), hint]).append_to(&mut self.0);
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

pub(crate) enum Event {
    Answers(pb::ResponseBatch),
    /// The stream's last event. If it never `connected` to a node of its cluster, nothing that it was
    /// given has been read.
    Broken {
        connected: bool,
        reason: String,
    },
}

/// Dropping it closes the stream.
pub(crate) struct Wire {
    pub batches: mpsc::Sender<Batch>,
    /// The bytes of a batch of answers that is not yet whole.
    pub unfinished: Arrivals,
    hung_up: Arc<Notify>,
    task: AbortHandle,
}

impl Wire {
    pub fn open(
        link: LinkId,
        cluster: ClusterId,
        address: String,
        tls: Option<Tls>,
        events: mpsc::Sender<(LinkId, Event)>,
    ) -> Self {
        let (batches, queue) = mpsc::channel(BATCHES_QUEUED_MAX);
        let hung_up = Arc::new(Notify::new());
        let hang_up = hung_up.clone();
        let unfinished = Arrivals::default();
        let arrivals = unfinished.clone();
        let task = tokio::spawn(async move {
            let (connected, reason) = match connect::dial(&address, tls).await {
                Err(reason) => (false, reason),
                Ok(channel) => {
                    let end = tokio::select! {
                        end = exchange(cluster, channel, queue, link, &events, &arrivals) => end,
                        () = hang_up.notified() => Err(Status::unavailable("the node there does not serve")),
                    };
                    match end {
                        Ok(()) => (true, "the node closed the stream".into()),
                        Err(status) if trusted_code(&status) == Code::NotFound => {
                            (false, status.message().into())
                        }
                        Err(status) => (true, root_cause(&status)),
                    }
                }
            };
            let _ = events.send((link, Event::Broken { connected, reason })).await;
        });
        Self { batches, unfinished, hung_up, task: task.abort_handle() }
    }

    /// Breaks the stream. Unlike dropping it, this gives its last event.
    pub fn hang_up(&self) {
        self.hung_up.notify_one();
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn exchange(
    cluster: ClusterId,
    channel: Channel,
    mut queue: mpsc::Receiver<Batch>,
    link: LinkId,
    events: &mpsc::Sender<(LinkId, Event)>,
    unfinished: &Arrivals,
) -> Result<(), Status> {
    let channel =
        InterceptedService::new(channel.map_response(unfinished.watcher()), MeantCluster(Some(cluster)));
    let mut grpc = Grpc::new(channel).max_decoding_message_size(RESPONSE_BATCH_BYTES_MAX);
    grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
    let batches = tonic::Request::new(stream::poll_fn(move |context| queue.poll_recv(context)));
    let path = PathAndQuery::from_static("/tessera.v1.Store/TransactStream");
    let mut answers = grpc.streaming(batches, path, Batches).await?.into_inner();
    while let Some(batch) = answers.message().await? {
        unfinished.forget();
        if events.send((link, Event::Answers(batch))).await.is_err() {
            break;
        }
    }
    Ok(())
}

struct Batches;

impl Codec for Batches {
    type Encode = Batch;
    type Decode = pb::ResponseBatch;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Batches {
    type Item = Batch;
    type Error = Status;

    fn encode(&mut self, batch: Batch, buffer: &mut EncodeBuf) -> Result<(), Status> {
        buffer.put_slice(batch.bytes());
        Ok(())
    }
}

impl Decoder for Batches {
    type Item = pb::ResponseBatch;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf) -> Result<Option<pb::ResponseBatch>, Status> {
        let batch = pb::ResponseBatch::decode(buffer.copy_to_bytes(buffer.remaining()));
        batch.map(Some).map_err(|error| Status::internal(error.to_string()))
    }
}
