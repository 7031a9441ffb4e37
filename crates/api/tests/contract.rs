//! The sentences of `proto/tessera.proto` that are settled before a request reaches the protocol.

use bytes::Bytes;
use prost::Message;
use tessera_api::decode::{outcome_request, transact_request};
use tessera_api::encode::Encode;
use tessera_api::pb::operation::Kind;
use tessera_api::{TransactResponse, pb, status_of_failure};
use tessera_model::{
    Action, Answer, Epoch, Failure, Key, KeyedStep, Outcome, RangeId, RequestView, Verdict, Version,
};
use tonic::Code;

const MIB: usize = 1 << 20;

fn bytes(length: usize) -> Bytes {
    vec![b'x'; length].into()
}

fn id() -> pb::RequestId {
    pb::RequestId { home_key: "home".into(), uuid: vec![0x70; 16].into() }
}

fn request(kinds: impl IntoIterator<Item = Kind>) -> pb::TransactRequest {
    let operations = kinds.into_iter().map(|kind| pb::Operation { kind: Some(kind) });
    pb::TransactRequest { id: Some(id()), guards: vec![], operations: operations.collect() }
}

fn get(key: impl Into<Bytes>) -> Kind {
    Kind::Get(pb::Get { key: key.into() })
}

fn put(value_bytes: usize) -> Kind {
    Kind::Put(pb::Put { key: "key".into(), value: bytes(value_bytes) })
}

fn scan(start: &[u8], end: &[u8], limit: u32) -> Kind {
    Kind::Scan(pb::Scan { start: start.to_vec().into(), end: end.to_vec().into(), limit, reverse: false })
}

#[track_caller]
fn accept(request: pb::TransactRequest) -> RequestView<'static> {
    transact_request(request.encode_to_vec().leak()).unwrap()
}

fn response(answer: Answer) -> pb::TransactResponse {
    let mut bytes = vec![];
    TransactResponse(&answer).encode(&mut bytes);
    pb::TransactResponse::decode(&bytes[..]).unwrap()
}

#[track_caller]
fn reject(request: pb::TransactRequest, field: &str) {
    let message = transact_request(&request.encode_to_vec()).unwrap_err().to_string();
    assert_eq!(message.split_once(": ").unwrap().0, field);
}

#[test]
fn each_limit_is_exact() {
    accept(request([get(bytes(4096))]));
    reject(request([get("a"), get(bytes(4097))]), "operations[1].get.key");
    accept(request([put(MIB)]));
    reject(request([put(MIB + 1)]), "operations[0].put.value");
    accept(request([put(MIB), put(MIB - 100)]));
    reject(request([put(MIB), put(MIB)]), "request");
    accept(request(vec![get("a"); 1000]));
    reject(request(vec![get("a"); 1001]), "guards and operations");
    reject(request([]), "guards and operations");
    accept(request([scan(&bytes(4097), &bytes(4097), 10_000)]));
    reject(request([scan(&bytes(4098), b"", 1)]), "operations[0].scan.start");
    reject(request([scan(b"", b"", 10_001)]), "operations[0].scan.limit");
    reject(request([scan(b"", b"", 0)]), "operations[0].scan.limit");
}

#[test]
fn reserved_keys_are_out_of_reach() {
    reject(request([get(&b"\xffmap"[..])]), "operations[0].get.key");
    reject(request([get("")]), "operations[0].get.key");
    let clipped = |start: &[u8], end: &[u8]| {
        let span = accept(request([scan(start, end, 1)])).steps()[0].action.scan().unwrap().span;
        (span.start, span.end)
    };
    let span = |start: &[u8], end: &[u8]| (Key::new(start), Key::new(end));
    assert_eq!(clipped(b"", b""), span(b"", b"\xff"));
    assert_eq!(clipped(b"a", b"\xff\xff"), span(b"a", b"\xff"));
    assert_eq!(clipped(b"\xffa", b""), span(b"\xff", b"\xff"));
    assert_eq!(clipped(b"b", b"a"), span(b"a", b"a"));
}

#[test]
fn only_a_write_needs_an_id() {
    for (id, field) in [
        (None, "id"),
        (Some(pb::RequestId { uuid: vec![0x70; 15].into(), ..id() }), "id.uuid"),
        (Some(pb::RequestId { uuid: vec![0x40; 16].into(), ..id() }), "id.uuid"),
        (Some(pb::RequestId { home_key: "".into(), ..id() }), "id.home_key"),
    ] {
        assert!(accept(pb::TransactRequest { id: id.clone(), ..request([get("a")]) }).id().is_none());
        reject(pb::TransactRequest { id: id.clone(), ..request([get("a"), put(1)]) }, field);
        assert!(outcome_request(&pb::GetOutcomeRequest { id, peek: true }.encode_to_vec()).is_err());
    }
    assert!(accept(request([get("a")])).id().is_none());
    assert!(accept(request([put(1)])).id().is_some());
}

#[test]
fn a_code_promises_no_more_than_its_failure() {
    for (failure, code) in [
        (Failure::IdReused, Code::AlreadyExists),
        (Failure::Stale, Code::FailedPrecondition),
        (Failure::IdExpired, Code::OutOfRange),
        (Failure::IdAhead, Code::OutOfRange),
        (Failure::Aborted, Code::Aborted),
        (Failure::TimeInDoubt, Code::Aborted),
        (Failure::Unreachable(RangeId(1)), Code::Aborted),
        (Failure::Overloaded, Code::ResourceExhausted),
        (Failure::DiskFull("n1".into()), Code::ResourceExhausted),
        (Failure::NotServing, Code::Unavailable),
        (Failure::Unknown, Code::Unavailable),
    ] {
        assert_eq!(status_of_failure(failure).code(), code);
    }
}

#[test]
fn a_recorded_outcome_is_a_replay() {
    let outcome = Outcome { verdict: Verdict::GuardFailed(2), epoch: Epoch(7), version: None };
    let ran = response(Answer::Ran { outcome, results: vec![] });
    let expected = pb::Outcome {
        verdict: pb::Verdict::GuardFailed.into(),
        failed_index: 2,
        epoch: 7,
        version: Bytes::new(),
    };
    assert_eq!((ran.outcome.clone(), ran.replayed), (Some(expected), false));
    let replay = response(Answer::Recorded(outcome));
    assert_eq!(replay, pb::TransactResponse { replayed: true, ..ran });
}

#[test]
fn a_deadline_names_no_key() {
    let guarded = |key: &'static str| pb::TransactRequest {
        guards: vec![pb::Guard { key: key.into(), test: Some(pb::guard::Test::BeforeUnixMs(5)) }],
        ..request([])
    };
    assert_eq!(accept(guarded("")).steps(), [KeyedStep { index: 0, key: &[], action: Action::Before(5) }]);
    reject(guarded("a"), "guards[0].key");
}

#[test]
fn an_outcome_has_the_bytes_of_its_version() {
    let bytes = std::array::from_fn(|index| index as u8);
    let outcome =
        Outcome { verdict: Verdict::Committed, epoch: Epoch(7), version: Some(Version::from_bytes(bytes)) };
    assert_eq!(response(Answer::Recorded(outcome)).outcome.unwrap().version, bytes[..]);
}
