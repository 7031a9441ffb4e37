//! One `TransactStream` call, with no task or channel of its own.
//!
//! The transport polls an [`Exchange`] whenever it has room for responses, and only then are requests
//! read. So a client that stops reading stops being read, and what it holds on the node is bounded.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures_util::stream::{BoxStream, Stream, StreamExt};
use prost::Message;
use tessera_api::decode::{Batch, Tagged};
use tessera_api::limits::{ANSWER_BYTES_MAX, RESPONSE_BATCH_BYTES_MAX};
use tessera_api::{MeantCluster, pb, transact_response};
use tessera_node::{Handle, Replies, Submitter, Tag};
use tessera_protocol::Reply;
use tessera_protocol::map::Map;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tonic::{Status, Streaming};

use crate::Caller;
use crate::oversized::oversized;

/// Above what a node admits by default, so that overload is refused and does not queue here.
const UNANSWERED_MAX: usize = 8192;
/// A batch takes no further response once it has this many bytes.
const FULL_BATCH_BYTES: usize = 256 << 10;
const _: () = assert!(FULL_BATCH_BYTES + ANSWER_BYTES_MAX < RESPONSE_BATCH_BYTES_MAX);

pub struct Exchange {
    /// `None` once no more requests will be read.
    incoming: Option<BoxStream<'static, Result<Batch, Status>>>,
    /// The error that ended `incoming`. It ends the call once all before it is answered.
    broken: Option<Status>,
    /// The rest of the last batch that was read.
    unadmitted: Batch,
    caller: Caller,
    meant: MeantCluster,
    submitter: Submitter,
    replies: Replies,
    /// Admitted, and not yet handed to the transport.
    unanswered: usize,
    rejected: Vec<pb::TaggedResponse>,
    unsent: VecDeque<(Tag, Reply)>,
    map: watch::Receiver<Option<Map>>,
}

impl Exchange {
    pub fn new(
        node: &Handle,
        caller: Caller,
        meant: MeantCluster,
        incoming: Streaming<Batch>,
        stop: CancellationToken,
    ) -> Self {
        let (submitter, replies) = node.stream();
        Self {
            incoming: Some(incoming.take_until(stop.cancelled_owned()).boxed()),
            broken: None,
            unadmitted: Default::default(),
            caller,
            meant,
            submitter,
            replies,
            unanswered: 0,
            rejected: vec![],
            unsent: VecDeque::new(),
            map: node.map(),
        }
    }

    /// Hands the node all that has arrived and fits, in one piece.
    fn admit(&mut self, context: &mut Context) {
        // A stream can outlive the node's disk, and with that its place in the cluster.
        let ours = self.map.borrow().as_ref().map(Map::cluster);
        if self.incoming.is_some()
            && let Err(foreign) = self.meant.check(ours)
        {
            self.unadmitted = Batch::default();
            return self.stop_reading(Status::unavailable(foreign.message()));
        }
        let mut admitted = vec![];
        while self.unanswered < UNANSWERED_MAX {
            let Some((tag, request)) = self.next_request(context) else { break };
            self.unanswered += 1;
            match request.map_err(Status::from).and_then(|request| self.caller.admit(&request)) {
                Ok(request) => admitted.push((tag, request)),
                Err(status) => self.rejected.push(pb::TaggedResponse::new(tag, Err(status))),
            }
        }
        if !admitted.is_empty() {
            self.submitter.submit(admitted);
        }
    }

    fn next_request(&mut self, context: &mut Context) -> Option<Tagged> {
        loop {
            match self.unadmitted.take() {
                Ok(Some(request)) => return Some(request),
                Ok(None) => {}
                Err(invalid) => self.stop_reading(invalid.into()),
            }
            match self.incoming.as_mut()?.poll_next_unpin(context) {
                Poll::Pending => return None,
                Poll::Ready(Some(Ok(batch))) => self.unadmitted = batch,
                Poll::Ready(Some(Err(status))) => {
                    self.stop_reading(oversized(&status).map_or(status, Status::from))
                }
                Poll::Ready(None) => self.incoming = None,
            }
        }
    }

    fn stop_reading(&mut self, reason: Status) {
        (self.incoming, self.broken) = (None, Some(reason));
    }

    fn take_responses(&mut self, context: &mut Context) -> Vec<pb::TaggedResponse> {
        while let Poll::Ready(Some(replies)) = self.replies.poll_recv(context) {
            self.unsent.extend(replies);
        }
        let mut responses = std::mem::take(&mut self.rejected);
        responses.reserve(self.unsent.len());
        let mut bytes = 0;
        while bytes < FULL_BATCH_BYTES
            && let Some((tag, reply)) = self.unsent.pop_front()
        {
            let response = pb::TaggedResponse::new(tag, transact_response(reply));
            bytes += response.encoded_len();
            responses.push(response);
        }
        self.unanswered -= responses.len();
        responses
    }
}

impl Stream for Exchange {
    type Item = Result<pb::ResponseBatch, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        self.admit(context);
        let responses = self.take_responses(context);
        if !responses.is_empty() {
            let epoch = self.map.borrow().as_ref().map_or(0, |map| map.epoch().0);
            Poll::Ready(Some(Ok(pb::ResponseBatch { responses, epoch })))
        } else if self.incoming.is_none() && self.unanswered == 0 {
            Poll::Ready(self.broken.take().map(Err))
        } else {
            Poll::Pending
        }
    }
}
