//! One stream to one node, from its opening until it breaks.

use bytes::Bytes;
use futures_util::stream;
use tessera_api::limits::RESPONSE_BATCH_BYTES_MAX;
use tessera_api::pb;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::{Code, Status};
use tonic_prost::ProstCodec;

use crate::error::root_cause;
use crate::{ClusterChannel, ClusterId, Tls, connect};

const BATCHES_QUEUED_MAX: usize = 64;

/// Names one address for as long as the client lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LinkId(pub u32);

/// The same bytes on the wire as [`pb::RequestBatch`], from requests that are already encoded.
#[derive(prost::Message)]
pub(crate) struct Batch {
    #[prost(message, repeated, tag = "1")]
    pub requests: Vec<Tagged>,
}

#[derive(prost::Message)]
pub(crate) struct Tagged {
    #[prost(uint64, tag = "1")]
    pub tag: u64,
    #[prost(bytes = "bytes", tag = "2")]
    pub request: Bytes,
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
        let task = tokio::spawn(async move {
            let (connected, reason) = match connect::dial(&address, tls).await {
                Err(reason) => (false, reason),
                Ok(channel) => {
                    match exchange(connect::naming(Some(cluster), channel), queue, link, &events).await {
                        Ok(()) => (true, "the node closed the stream".into()),
                        Err(status) if status.code() == Code::NotFound => (false, status.message().into()),
                        Err(status) => (true, root_cause(&status)),
                    }
                }
            };
            let _ = events.send((link, Event::Broken { connected, reason })).await;
        });
        Self { batches, task: task.abort_handle() }
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn exchange(
    channel: ClusterChannel,
    mut queue: mpsc::Receiver<Batch>,
    link: LinkId,
    events: &mpsc::Sender<(LinkId, Event)>,
) -> Result<(), Status> {
    let mut grpc = Grpc::new(channel).max_decoding_message_size(RESPONSE_BATCH_BYTES_MAX);
    grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
    let batches = tonic::Request::new(stream::poll_fn(move |context| queue.poll_recv(context)));
    let path = PathAndQuery::from_static("/tessera.v1.Store/TransactStream");
    let mut answers = grpc.streaming(batches, path, ProstCodec::default()).await?.into_inner();
    while let Some(batch) = answers.message().await? {
        if events.send((link, Event::Answers(batch))).await.is_err() {
            break;
        }
    }
    Ok(())
}
