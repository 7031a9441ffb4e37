//! What a server builds of the bytes that it is sent, and what it does not.

use bytes::Bytes;
use prost::Message;
use tessera_api::decode::{Batch, Counted, Decode};
use tessera_api::limits::STEPS_MAX;
use tessera_api::{Hints, pb};

fn request(guards: usize, operations: usize) -> pb::TransactRequest {
    pb::TransactRequest {
        id: Some(pb::RequestId::default()),
        guards: vec![pb::Guard::default(); guards],
        operations: vec![pb::Operation::default(); operations],
    }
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
    let decode = |request: pb::TransactRequest| Counted::from_wire(request.encode_to_vec().into());
    assert_eq!(decode(request(1, STEPS_MAX - 1)).unwrap().0, request(1, STEPS_MAX - 1));
    for (guards, operations) in [(1, STEPS_MAX), (100_000, 0), (0, 100_000)] {
        let refusal = decode(request(guards, operations)).err().unwrap().to_string();
        assert!(refusal.contains(&format!("there are {}", guards + operations)), "{refusal}");
    }
}

#[test]
fn too_many_steps_spoil_only_their_own_request() {
    let sent = [request(1, 1), request(0, 100_000), request(STEPS_MAX, 0)];
    let mut batch = Batch::from_wire(batch(&sent).into()).unwrap();
    assert_eq!(batch.take(), Ok(Some((7, Ok((sent[0].clone(), Hints::default()))))));
    assert!(matches!(batch.take(), Ok(Some((8, Err(_))))));
    assert_eq!(batch.take(), Ok(Some((9, Ok((sent[2].clone(), Hints::default()))))));
    assert_eq!(batch.take(), Ok(None));
}

/// Protobuf merges a field that comes again, so each part can be within the limit and the whole not.
#[test]
fn steps_are_counted_over_all_parts_of_a_request() {
    let part =
        pb::TaggedRequest { tag: 7, request: Some(request(0, 600)), ..Default::default() }.encode_to_vec();
    let mut bytes = Vec::new();
    prost::encoding::bytes::encode(1, &part.repeat(2), &mut bytes);
    assert!(matches!(Batch::from_wire(bytes.into()).unwrap().take(), Ok(Some((7, Err(_))))));
}

#[test]
fn a_batch_is_read_no_further_than_it_is_taken() {
    let (unknown_field, garbage) = (vec![0x10, 1], vec![0xff; 3]);
    let bytes = Bytes::from([unknown_field, batch(&[request(1, 1)]), garbage].concat());
    let mut batch = Batch::from_wire(bytes).unwrap();
    assert_eq!(batch.take(), Ok(Some((7, Ok((request(1, 1), Hints::default()))))));
    assert!(batch.take().is_err());
    assert_eq!(batch.take(), Ok(None));
}
