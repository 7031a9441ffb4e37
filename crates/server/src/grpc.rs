//! gRPC over one HTTP/2 connection, such that every byte kept for the caller is charged to it.
//!
//! That is why this stands on `h2` alone. The usual server above it has buffers that cannot be measured,
//! and a stream there keeps them for as long as it lives, at the size of its largest message.

mod incoming;
mod outgoing;
mod socket;
mod tables;

use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use h2::server::{Builder, SendResponse};
use h2::{Ping, PingPong, RecvStream};
use http_body_util::{BodyExt, Full};
use tessera_access::Tls;
use tessera_api::limits::REQUEST_BATCH_BYTES_MAX;
use tessera_node::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::codegen::http::{Request, request};
use tonic::service::Routes;
use tonic::{Code, Status};
use tower::ServiceExt;

pub use self::incoming::Incoming;
pub use self::outgoing::{Draft, Outgoing};
use self::socket::Watched;
use self::tables::Tables;
use crate::Caller;
use crate::gate::Rule;
use crate::ingress::{HANDSHAKE_TIME_MAX, Socket};
use crate::lanes::Lanes;
use crate::large_reads::LargeReads;
use crate::pacer::{Pacer, Room};
use crate::quotas::Quotas;
use crate::store::Store;
use crate::top::Top;

/// Before each message: whether it is compressed, and its length.
const PREFIX_BYTES: usize = 5;
/// A whole batch fits in a stream's window, so a sender never waits in the middle of one.
const STREAM_WINDOW_BYTES: u32 = REQUEST_BATCH_BYTES_MAX as u32;
const CONNECTION_WINDOW_BYTES: u32 = 4 * STREAM_WINDOW_BYTES;
pub const HEADERS_BYTES_MAX: u32 = 16 << 10;
/// Above what a node's window and line hold by default. Further calls would queue in their client, where no deadline is heeded
/// and the oldest goes first.
const CALLS_PER_CONNECTION_MAX: u32 = 8192;
const CALLS_PER_WRITE_MAX: usize = 128;
/// What a call costs beside its headers and messages, and what a header costs beside its text.
const CALL_BYTES: usize = 8 << 10;
const HEADER_BYTES: usize = 128;
/// Of a message to any service but `Store`, unless it is a whole map or all of a node's ranges.
pub const QUESTION_BYTES_MAX: usize = 64 << 10;
/// Frees the streams of clients that vanished without closing their connection.
const KEEPALIVE: Duration = Duration::from_secs(30);
/// How long a revoked caller's connection lasts after its first call. Only on a new one does a client show a new name.
const DENIED_FOR: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Services {
    pub node: Handle,
    pub tls: Option<Tls>,
    pub room: Room,
    pub large_reads: LargeReads,
    pub quotas: Quotas,
    pub top: Arc<Top>,
    pub lanes: Lanes,
    pub read_ahead: crate::snapshots::ReadAhead,
    /// All but `Store`.
    pub others: Routes,
    pub stop: CancellationToken,
}

pub async fn converse(socket: Socket, caller: Caller, services: Services) {
    let (lanes, whose) = (services.lanes.clone(), caller.clone());
    // The inner box is the large one, and is made in the connection's first lane.
    lanes.run(whose, Box::pin(async { Box::pin(serve_calls(socket, caller, services)).await })).await;
}

/// The calls are no tasks of their own, so that they change lanes with their connection.
async fn serve_calls(socket: Socket, caller: Caller, mut services: Services) {
    // It will end as all do when the node stops, so that no denial is lost.
    let mut awaits_denial = caller.came_revoked();
    if awaits_denial {
        services.stop = services.stop.child_token();
    }
    let (socket, unflushed) = Watched::new(socket, caller.clone(), services.lanes.clone());
    let handshake = Builder::new()
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_header_list_size(HEADERS_BYTES_MAX)
        .max_concurrent_streams(CALLS_PER_CONNECTION_MAX)
        // Clients that hedge or have short deadlines cancel many calls, and must keep their connection.
        .max_pending_accept_reset_streams(CALLS_PER_CONNECTION_MAX as usize)
        // Java's client may send a call's message after cancelling it, which counts as an error. A limit on those
        // ends the connection in a way that clients report as RESOURCE_EXHAUSTED, even for calls that have run.
        .max_local_error_reset_streams(None)
        .handshake(socket);
    let handshake = services.stop.run_until_cancelled(timeout(HANDSHAKE_TIME_MAX, handshake));
    let Some(Ok(Ok(mut connection))) = handshake.await else { return };

    let pacer = Pacer::start(&services, &caller);
    let store = Store {
        node: services.node.clone(),
        caller,
        pacer,
        quotas: services.quotas.clone(),
        top: services.top.clone(),
    };
    let (mut vanished, mut stop) = (pin!(vanish(connection.ping_pong())), pin!(services.stop.cancelled()));
    let (mut is_closing, mut tables) = (false, Tables::new(&store.caller));
    let mut calls = FuturesUnordered::new();
    loop {
        let next_call = poll_fn(|context| {
            let call = connection.poll_accept(context);
            tables.grow_to(connection.num_wired_streams());
            call
        });
        let mut ended = calls.by_ref().ready_chunks(CALLS_PER_WRITE_MAX);
        tokio::select! {
            biased;
            () = &mut stop, if !is_closing => {
                is_closing = true;
                connection.graceful_shutdown();
            }
            call = next_call => {
                let Some(Ok((request, respond))) = call else { return };
                store.caller.has_spoken();
                if std::mem::take(&mut awaits_denial) {
                    let stop = services.stop.clone();
                    tokio::spawn(sleep(DENIED_FOR).map(move |()| stop.cancel()));
                }
                let charge = store.caller.account().charge(bytes_of(&request));
                calls.push(serve(request, respond, &store, &services).map(|()| charge));
            }
            // The connection writes whenever it is polled, so the calls that can end do so together.
            Some(charges) = ended.next() => charges.into_iter().for_each(|charge| unflushed.keep(charge)),
            () = &mut vanished => return,
        }
    }
}

async fn vanish(pings: Option<PingPong>) {
    let Some(mut pings) = pings else { return pending().await };
    loop {
        sleep(KEEPALIVE).await;
        let Ok(Ok(_)) = timeout(KEEPALIVE, pings.ping(Ping::opaque())).await else { return };
    }
}

fn bytes_of(request: &Request<RecvStream>) -> usize {
    let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    let (host, path) = (request.uri().authority(), request.uri().path_and_query());
    let uri = host.map_or(0, |host| host.as_str().len()) + path.map_or(0, |path| path.as_str().len());
    CALL_BYTES + uri + headers.map(|text| HEADER_BYTES + text).sum::<usize>()
}

async fn serve(
    request: Request<RecvStream>,
    respond: SendResponse<Bytes>,
    store: &Store,
    services: &Services,
) {
    let (head, body) = request.into_parts();
    let (rule, bytes_max) = Rule::of(head.uri.path());
    let mut call = Call {
        incoming: Incoming::new(body, bytes_max, &store.caller),
        outgoing: Outgoing::new(respond, store.caller.clone()),
    };
    let result = rule.serve(head, &mut call, store, services).await;
    call.outgoing.finish(result);
}

/// Both directions of one call. Whoever waits in a call does so by [`Call::attend`].
pub struct Call {
    pub incoming: Incoming,
    pub outgoing: Outgoing,
}

impl Call {
    /// Waits for `work`, unless the caller gives up. What arrives meanwhile is taken in, and so charged.
    pub async fn attend<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Status> {
        let mut work = pin!(work);
        poll_fn(|context| {
            self.listen(context)?;
            work.as_mut().poll(context).map(Ok)
        })
        .await
    }

    pub fn listen(&mut self, context: &mut std::task::Context) -> Result<(), Status> {
        self.incoming.receive(context);
        self.outgoing.is_wanted(context)
    }

    pub async fn next_message(&mut self) -> Result<Option<Bytes>, Status> {
        poll_fn(|context| {
            self.listen(context)?;
            self.incoming.take()
        })
        .await
    }

    pub async fn only_message(&mut self) -> Result<Bytes, Status> {
        self.next_message().await?.ok_or_else(|| Status::invalid_argument("the call has no message"))
    }

    /// For a stream of questions, each of which stands alone.
    pub async fn answer_each(
        &mut self,
        head: &request::Parts,
        caller: &Caller,
        routes: &Routes,
    ) -> Result<(), Status> {
        while let Some(message) = self.next_message().await? {
            let answer = self.attend(ask(message, head, caller, routes)).await??;
            self.outgoing.send(&&answer[..])?;
        }
        Ok(())
    }
}

/// Has the generated services answer one message.
pub async fn ask(
    message: Bytes,
    head: &request::Parts,
    caller: &Caller,
    routes: &Routes,
) -> Result<Bytes, Status> {
    let framed = [&prefix(message.len())[..], &message].concat();
    let mut request = Request::from_parts(head.clone(), Full::new(Bytes::from(framed)));
    request.extensions_mut().insert(caller.clone());
    let Ok(response) = routes.clone().oneshot(request).await;
    let (head, body) = response.into_parts();
    let body = body.collect().await?;
    let status = Status::from_header_map(body.trailers().unwrap_or(&head.headers));
    if let Some(failure) = status.filter(|status| status.code() != Code::Ok) {
        return Err(failure);
    }
    let framed = body.to_bytes();
    let answer = framed.get(PREFIX_BYTES..).ok_or_else(|| Status::internal("the message has no answer"))?;
    Ok(framed.slice_ref(answer))
}

fn prefix(length: usize) -> [u8; PREFIX_BYTES] {
    let [a, b, c, d] = (length as u32).to_be_bytes();
    [0, a, b, c, d]
}

#[cfg(test)]
mod tests {
    #[test]
    fn one_connection_can_overfill_a_nodes_window_and_line() {
        assert!(super::CALLS_PER_CONNECTION_MAX as usize >= 2 * tessera_protocol::Limits::default().requests);
    }
}
