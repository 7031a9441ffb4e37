//! The service for snapshots. A node keeps nothing that a call needs, so any node answers any call.

mod answer;
mod read_ahead;

use std::time::{Duration, Instant, SystemTime};

use prost::Message;
use tessera_api::snapshot::{Name, Read, check_prefixes, lifetime_of};
use tessera_api::{Invalid, MeantCluster, pb};
use tessera_map::Map;
use tessera_model::{Action, Key, KeyedStep, RequestView, Span};
use tessera_node::Handle;
use tessera_protocol::snapshot::{Selection, SnapshotAnswer, SnapshotFailure, SnapshotId, SnapshotRequest};
use tonic::Status;
use tonic::codegen::http::request;
use tonic::metadata::MetadataMap;

use self::answer::{ANSWER_BYTES, Answer};
pub use self::read_ahead::ReadAhead;
use crate::grpc::{Call, Services};
use crate::pacer::Request;
use crate::store::Store;

pub async fn serve(
    head: request::Parts,
    call: &mut Call,
    store: &Store,
    services: &Services,
) -> Result<(), Status> {
    let message = call.only_message().await?;
    let meant = MeantCluster::of(&MetadataMap::from_headers(head.headers))?;
    meant.check(store.node.map().borrow().as_ref().map(Map::cluster))?;
    let malformed = |error| Invalid::new("request", error);
    match head.uri.path().rsplit('/').next() {
        Some("Open") => {
            let opened = call.attend(open(store, Message::decode(message).map_err(malformed)?)).await??;
            call.outgoing.send(&&opened.encode_to_vec()[..])
        }
        Some("Read") => {
            let request = pb::ReadSnapshotRequest::decode(message).map_err(malformed)?;
            read(call, store, &services.read_ahead, request.try_into()?).await
        }
        Some("Close") => {
            let name = Name::decode(&pb::CloseSnapshotRequest::decode(message).map_err(malformed)?.snapshot)?;
            admit(store, &name.spans())?;
            services.read_ahead.forget(SnapshotId(name.id));
            let closing = store.node.ask_snapshot(SnapshotId(name.id), SnapshotRequest::Close(name.spans()));
            call.attend(closing).await?.map_err(status_of)?;
            call.outgoing.send(&&[][..])
        }
        _ => Err(Status::unimplemented("this node has no such call; upgrade it")),
    }
}

/// A certificate and a quota judge each call as they would a scan of the same keys.
fn admit(store: &Store, spans: &[Span]) -> Result<(), Status> {
    let steps = (0..).zip(spans).map(|(index, Span { start, end })| KeyedStep {
        index,
        key: &[],
        action: Action::Scan { start, end, limit: 1, reverse: false },
    });
    let scans = store.caller.admit(Ok(RequestView::Transact(None, steps.collect())), &store.node)?;
    let allowance = store.quotas.allowance(store.node.map().borrow().as_ref(), store.caller.origin());
    store.count(&mut Request::new(&scans), allowance.as_ref(), Instant::now())
}

async fn open(store: &Store, request: pb::OpenSnapshotRequest) -> Result<pb::OpenSnapshotResponse, Status> {
    let (lifetime, mut prefixes) =
        (lifetime_of(&request)?, Vec::from_iter(request.prefixes.iter().map(Key::new)));
    if prefixes.is_empty() {
        prefixes = store.caller.readable_prefixes();
    }
    check_prefixes(&prefixes)?;
    let SnapshotId(id) = SnapshotId::new(store.caller.origin().name(), uuid::Uuid::now_v7().as_u128());
    let name = Name { id, ends_unix_ms: unix_ms() + lifetime.as_millis() as u64, prefixes };
    admit(store, &name.spans())?;
    let mut unclaimed = Unclaimed { node: &store.node, id: SnapshotId(id), spans: Some(name.spans()) };
    let reply = store.node.ask_snapshot(SnapshotId(id), SnapshotRequest::Open(name.spans(), lifetime)).await;
    unclaimed.spans = None;
    match reply.map_err(status_of)? {
        SnapshotAnswer::Opened(at, _) => {
            Ok(pb::OpenSnapshotResponse { snapshot: name.encode(), at_unix_ns: at.0 })
        }
        other => unreachable!("an opening ends in {other:?}"),
    }
}

/// Closes a snapshot whose caller has given up before it was opened, as one does that has asked another node too.
struct Unclaimed<'a> {
    node: &'a Handle,
    id: SnapshotId,
    spans: Option<Vec<Span>>,
}

impl Drop for Unclaimed<'_> {
    fn drop(&mut self) {
        if let Some(spans) = self.spans.take() {
            let (node, id) = (self.node.clone(), self.id);
            tokio::spawn(async move { node.ask_snapshot(id, SnapshotRequest::Close(spans)).await });
        }
    }
}

async fn read(call: &mut Call, store: &Store, read_ahead: &ReadAhead, read: Read) -> Result<(), Status> {
    admit(store, std::slice::from_ref(&read.span))?;
    read.check_span()?;
    let Read { name, span, reverse, suffix, limit } = read;
    let (id, selection) =
        (SnapshotId(name.id), Selection { span, reverse, suffix, rows_max: limit.unwrap_or(u32::MAX) });
    // This also takes the connection off the threads that serve payments.
    let _room = limit.is_none().then(|| store.caller.buffer(ANSWER_BYTES));
    let reading = async {
        match limit {
            None => read_ahead.next(&store.node, id, selection).await,
            Some(_) => Answer::read(&store.node, id, selection).await,
        }
    };
    let answer = call.attend(reading).await?.map_err(|failure| match failure {
        SnapshotFailure::Lost(_) if unix_ms() + CLOCK_SLACK.as_millis() as u64 >= name.ends_unix_ms => {
            Status::out_of_range(
                "the snapshot's lifetime is over; open another, and give it a longer one if need be",
            )
        }
        failure => status_of(failure),
    })?;
    if let Some(allowance) = store.quotas.allowance(store.node.map().borrow().as_ref(), store.caller.origin())
    {
        allowance.charge_rows(answer.rows());
    }
    call.outgoing.send(&answer)
}

/// It only chooses the words of a refusal.
const CLOCK_SLACK: Duration = Duration::from_millis(100);

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn status_of(failure: SnapshotFailure) -> Status {
    use SnapshotFailure::*;
    let status = match failure {
        NotServing => Status::unavailable,
        OldVersion | Lost(_) | Unconfirmed(_) => Status::out_of_range,
        Overloaded | TooMany | DiskShort(_) => Status::resource_exhausted,
        Unanswered(_) => Status::aborted,
    };
    status(failure.to_string())
}
