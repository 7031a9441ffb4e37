//! The service for snapshots. A node keeps nothing that a call needs, so any node answers any call.

mod answer;
mod read_ahead;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use prost::Message;
use tessera_api::snapshot::{Name, Read, check_prefixes, lifetime_of, opening_id_of};
use tessera_api::{Invalid, MeantCluster, pb};
use tessera_map::Map;
use tessera_model::{Action, Key, KeyedStep, RequestView, Span};
use tessera_node::Handle;
use tessera_protocol::Body;
use tessera_protocol::snapshot::{Selection, SnapshotAnswer, SnapshotFailure, SnapshotId, SnapshotRequest};
use tonic::codegen::http::request;
use tonic::metadata::MetadataMap;
use tonic::{Code, Status};

use self::answer::{ANSWER_BYTES, ANSWER_ROWS_MAX, Answer};
pub use self::read_ahead::ReadAhead;
use crate::grpc::{Call, Services};
use crate::pacer::Request;
use crate::quotas::Allowance;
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
            let (id, spans) = to_close(store, Message::decode(message).map_err(malformed)?)?;
            services.read_ahead.forget(id);
            call.attend(store.node.ask_snapshot(id, SnapshotRequest::Close(spans)))
                .await?
                .map_err(status_of)?;
            call.outgoing.send(&&[][..])
        }
        _ => Err(Status::unimplemented("this node has no such call; upgrade it")),
    }
}

/// A certificate judges a call as it would a scan of the same keys.
fn judge(store: &Store, spans: &[Span]) -> Result<Request, Status> {
    let steps = (0..).zip(spans).map(|(index, Span { start, end })| KeyedStep {
        index,
        key: &[],
        action: Action::Scan { start, end, limit: 1, reverse: false },
    });
    Ok(Request::new(&store.caller.admit(Ok(RequestView::Transact(None, steps.collect())), &store.node)?))
}

/// So does a quota. Returns those scans, and what is left of the quota.
fn admit(store: &Store, spans: &[Span]) -> Result<(Body, Option<Arc<Allowance>>), Status> {
    let mut scans = judge(store, spans)?;
    let allowance = store.quotas.allowance(store.node.map().borrow().as_ref(), store.caller.origin());
    store.count(&mut scans, allowance.as_ref(), Instant::now())?;
    Ok((scans.body, allowance))
}

/// Each call gives another id, of the same family.
fn name_of(store: &Store, request: &pb::OpenSnapshotRequest) -> Result<Name, Invalid> {
    let mut prefixes = Vec::from_iter(request.prefixes.iter().map(Key::new));
    if prefixes.is_empty() {
        prefixes = store.caller.readable_prefixes();
    }
    check_prefixes(&prefixes)?;
    let opening = opening_id_of(request)?.unwrap_or_else(|| uuid::Uuid::now_v7().into_bytes());
    let sending = NonZeroU32::MIN.saturating_add(fastrand::u32(..));
    let SnapshotId(id) = SnapshotId::new(store.caller.origin().name(), &opening, sending);
    Ok(Name { id, ends_unix_ms: unix_ms() + lifetime_of(request)?.as_millis() as u64, prefixes })
}

/// No quota applies. Anyone can write other prefixes into a name, so only its id says who may close the snapshot.
fn to_close(store: &Store, request: pb::CloseSnapshotRequest) -> Result<(SnapshotId, Vec<Span>), Status> {
    let name = match request.opening.filter(|_| request.snapshot.is_empty()) {
        Some(opening) if opening.opening_id.is_empty() => Err(Invalid::new("opening", "has no opening_id")),
        Some(opening) => name_of(store, &opening),
        None => Name::decode(&request.snapshot),
    }?;
    let id = SnapshotId(name.id);
    if id.is_of(store.caller.origin().name()) {
        store.caller.may_call()?;
    } else if id.caller().is_none() {
        // A node of release 0.10.0 has opened it, and would close it for anyone whom this lets in.
        judge(store, &name.spans())?;
    } else {
        judge(store, &[Span::of_prefix(b"")]).map_err(|refusal| match refusal.code() {
            Code::PermissionDenied => Status::permission_denied(
                "another caller has opened this snapshot; only that one, or one that may read all keys, can close it",
            ),
            _ => refusal,
        })?;
    }
    Ok((id, name.spans()))
}

async fn open(store: &Store, request: pb::OpenSnapshotRequest) -> Result<pb::OpenSnapshotResponse, Status> {
    let (lifetime, name @ Name { id, .. }) = (lifetime_of(&request)?, name_of(store, &request)?);
    admit(store, &name.spans())?;
    let mut unclaimed = Unclaimed { node: &store.node, id: SnapshotId(id), spans: Some(name.spans()) };
    let opening =
        SnapshotRequest::Open { spans: name.spans(), lifetime, is_named: !request.opening_id.is_empty() };
    let reply = store.node.ask_snapshot(SnapshotId(id), opening).await;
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
            tokio::spawn(async move { node.ask_snapshot(id, SnapshotRequest::Abandon(spans)).await });
        }
    }
}

async fn read(call: &mut Call, store: &Store, read_ahead: &ReadAhead, read: Read) -> Result<(), Status> {
    let (scan, allowance) = admit(store, std::slice::from_ref(&read.span))?;
    read.check_span()?;
    let Read { name, span, reverse, suffix, limit } = read;
    // A page is paid for afterwards, and its caller could send nothing else until a large debt was paid off.
    let worth = allowance.as_ref().and_then(|it| it.rows_a_second()).filter(|&rows| rows < ANSWER_ROWS_MAX);
    let (is_large, limit) = (limit.is_none(), limit.into_iter().chain(worth.map(|rows| rows as u32)).min());
    let (id, selection) =
        (SnapshotId(name.id), Selection { span, reverse, suffix, rows_max: limit.unwrap_or(u32::MAX) });
    // This also takes the connection off the threads that serve payments.
    let _room = is_large.then(|| store.caller.buffer(ANSWER_BYTES));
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
    let rows = answer.rows();
    allowance.inspect(|allowance| allowance.charge_rows(rows));
    store.top.count_page(&scan, rows, answer.bytes(), store.caller.origin(), Instant::now());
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
        OldVersion | Closed | Lost(_) | Unconfirmed(_) => Status::out_of_range,
        Overloaded | TooMany | DiskShort(_) => Status::resource_exhausted,
        Unanswered(_) => Status::aborted,
    };
    status(failure.to_string())
}
