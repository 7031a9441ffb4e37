//! What a server builds of the bytes that it is sent, and what it does not.

use bytes::Bytes;
use prost::Message;
use tessera_api::decode::{Batch, Tagged, transact_request};
use tessera_api::limits::STEPS_MAX;
use tessera_api::{Hints, pb};
use tessera_model::{Action, KeyedStep, RequestView};

fn request(guards: usize, operations: usize) -> pb::TransactRequest {
    let guard = pb::Guard { key: "a".into(), test: Some(pb::guard::Test::Exists(true)) };
    let get = pb::Operation { kind: Some(pb::operation::Kind::Get(pb::Get { key: "b".into() })) };
    pb::TransactRequest { id: None, guards: vec![guard; guards], operations: vec![get; operations] }
}

fn read(guards: usize, operations: usize) -> RequestView<'static> {
    let guards = (0..guards as u16).map(|index| KeyedStep { index, key: b"a", action: Action::Exists(true) });
    let gets = (0..operations as u16).map(|index| KeyedStep { index, key: b"b", action: Action::Get });
    RequestView::Transact(None, guards.chain(gets).collect())
}

fn tagged(tag: u64, request: RequestView) -> Option<Tagged> {
    Some(Tagged { tag, hints: Hints::default(), request: Ok(request) })
}

fn batch(requests: &[pb::TransactRequest]) -> Vec<u8> {
    let tagged = (7..).zip(requests).map(|(tag, it)| pb::TaggedRequest {
        tag,
        request: Some(it.clone()),
        ..Default::default()
    });
    pb::RequestBatch { requests: tagged.collect() }.encode_to_vec()
}

#[test]
fn too_many_steps_are_not_built() {
    let decode = |request: pb::TransactRequest| transact_request(request.encode_to_vec().leak());
    assert_eq!(decode(request(1, STEPS_MAX - 1)), Ok(read(1, STEPS_MAX - 1)));
    for (guards, operations) in [(1, STEPS_MAX), (100_000, 0), (0, 100_000)] {
        let refusal = decode(request(guards, operations)).err().unwrap().to_string();
        assert!(refusal.contains(&format!("there are {}", guards + operations)), "{refusal}");
    }
}

#[test]
fn too_many_steps_spoil_only_their_own_request() {
    let sent = [request(1, 1), request(0, 100_000), request(STEPS_MAX, 0)];
    let mut batch = Batch::new(batch(&sent).into());
    assert_eq!(batch.take(), Ok(tagged(7, read(1, 1))));
    assert!(matches!(batch.take(), Ok(Some(Tagged { tag: 8, request: Err(_), .. }))));
    assert_eq!(batch.take(), Ok(tagged(9, read(STEPS_MAX, 0))));
    assert_eq!(batch.take(), Ok(None));
}

/// Protobuf merges a field that comes again, so each part can be within the limit and the whole not.
#[test]
fn steps_are_counted_over_all_parts_of_a_request() {
    let part =
        pb::TaggedRequest { tag: 7, request: Some(request(0, 600)), ..Default::default() }.encode_to_vec();
    let mut bytes = Vec::new();
    prost::encoding::bytes::encode(1, &part.repeat(2), &mut bytes);
    assert!(matches!(Batch::new(bytes.into()).take(), Ok(Some(Tagged { tag: 7, request: Err(_), .. }))));
}

#[test]
fn a_batch_is_read_no_further_than_it_is_taken() {
    let (unknown_field, garbage) = (vec![0x10, 1], vec![0xff; 3]);
    let bytes = Bytes::from([unknown_field, batch(&[request(1, 1)]), garbage].concat());
    let mut batch = Batch::new(bytes);
    assert_eq!(batch.take(), Ok(tagged(7, read(1, 1))));
    assert!(batch.take().is_err());
    assert_eq!(batch.take(), Ok(None));
}

#[test]
fn bad_protobuf_spoils_only_its_own_request_wherever_the_tag_stands() {
    // An operation as a number, a field that runs past its request, a request as a number, and a timeout as bytes.
    for fault in [&b"\x12\x02\x18\x01"[..], b"\x12\x02\x1a\x02", b"\x10\x01", b"\x1a\x00"] {
        for fields in [[fault, b"\x08\x05"], [b"\x08\x05", fault]] {
            let mut bytes = Vec::new();
            prost::encoding::bytes::encode(1, &fields.concat(), &mut bytes);
            let mut batch = Batch::new([bytes, batch(&[request(1, 1)])].concat().into());
            assert!(matches!(batch.take(), Ok(Some(Tagged { tag: 5, request: Err(_), .. }))), "{fields:?}");
            assert_eq!(batch.take(), Ok(tagged(7, read(1, 1))));
        }
    }
}
