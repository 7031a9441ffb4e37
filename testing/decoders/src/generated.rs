//! Holds a node's own decoder of requests, and its encoder of answers, to the messages that prost generates.

mod requests;

use std::time::Duration;

use prost::Message;
use prost::bytes::Bytes;
use tessera_api::decode::{Batch, Checked, outcome_request, transact_request};
use tessera_api::encode::Encode;
use tessera_api::{Hints, InBatch, Invalid, OutcomeResponse, TaggedResponse, limits, pb, status_of_failure};
use tessera_model::{Answer, Guard, Key, Operation, OperationResult, Outcome, Reply, Request, Span, Verdict};

/// Takes the bytes for each kind of request. The result must be the same, and so must the words of an error.
pub fn reads_as_prost_does(bytes: &[u8]) {
    agree(transact_request(bytes), decode(bytes).and_then(|sent| requests::transaction(&sent)));
    agree(outcome_request(bytes), decode(bytes).and_then(|sent| requests::outcome(&sent)));

    let (mut batch, mut split) = (Batch::new(bytes.to_vec().into()), RequestBatch::default());
    let end = split.merge(bytes).map(|()| None).map_err(Invalid::from);
    for encoded in &split.requests {
        let sent: pb::TaggedRequest = match decode(encoded) {
            Ok(sent) => sent,
            Err(error) if is_too_deep(&error) => return,
            Err(error) => match decode(encoded) {
                Ok(TaggedRequest { tag }) => {
                    let read = batch.take().expect("its tag is sound").expect("the batch goes on");
                    assert_eq!((read.tag, read.request), (tag, Err(error)));
                    continue;
                }
                Err(error) => return assert!(batch.take() == Err(error) && batch.is_empty()),
            },
        };
        let read = batch.take().expect("prost reads it").expect("the batch goes on");
        let timeout = (sent.timeout_ms > 0).then(|| Duration::from_millis(sent.timeout_ms.into()));
        assert_eq!((read.tag, read.hints), (sent.tag, Hints { timeout, is_probe: sent.probe }));
        agree(read.request, requests::transaction(&sent.request.unwrap_or_default()));
    }
    assert_eq!(batch.take(), end);
    assert!(batch.is_empty());
}

/// A node serves the requests that come before a malformed one, so each is decoded alone.
#[derive(Message)]
struct RequestBatch {
    #[prost(bytes, repeated, tag = "1")]
    requests: Vec<Vec<u8>>,
}

/// One that is malformed is answered under its tag, if that much can be read.
#[derive(Message)]
struct TaggedRequest {
    #[prost(uint64, tag = "1")]
    tag: u64,
}

fn decode<M: Message + Default>(bytes: &[u8]) -> Result<M, Invalid> {
    Ok(M::decode(bytes)?)
}

/// Both skip unknown groups up to a hundred deep, but prost counts the messages around them too.
fn is_too_deep(error: &Invalid) -> bool {
    error.to_string().ends_with("recursion limit reached")
}

fn agree(read: Checked, expected: Result<Request, Invalid>) {
    if !expected.as_ref().is_err_and(is_too_deep) {
        assert_eq!(read, expected.as_ref().map(Request::view).map_err(Invalid::clone));
    }
    expected.iter().for_each(keeps_the_contract);
}

/// What the protocol takes for granted of a request.
fn keeps_the_contract(request: &Request) {
    let usable = |key: &Key| Span::data().contains(key) && (1..=limits::KEY_BYTES_MAX).contains(&key.len());
    let transaction = match request {
        Request::Transact(transaction) => transaction,
        Request::Close(id) | Request::Peek(id) => return assert!(usable(&id.home)),
    };
    let is_try = transaction.id.is_some() && transaction.guards.iter().any(Guard::is_premise);
    assert_eq!(transaction.id.is_some(), is_try || transaction.operations.iter().any(Operation::writes));
    assert!(transaction.id.iter().all(|id| usable(&id.home)));
    assert!(transaction.guards.iter().all(|guard| guard.key().is_none_or(usable)));
    assert!(transaction.operations.iter().all(|operation| match operation {
        Operation::Scan(scan) => scan.limit > 0 && scan.span.end <= Span::data().end,
        other => other.key().is_some_and(usable),
    }));
}

/// The bytes must be the same, in a batch and as an outcome.
pub fn writes_as_prost_does(tag: u64, reply: &Reply) {
    use pb::tagged_response::Result::{Failure, Response};
    let reply = reply.clone().map_err(status_of_failure);
    let result = match &reply {
        Ok(answer) => {
            same_bytes(&OutcomeResponse(answer), &pb::GetOutcomeResponse { outcome: Some(outcome(answer)) });
            Response(pb::TransactResponse {
                outcome: Some(outcome(answer)),
                replayed: matches!(answer, Answer::Recorded(_)),
                results: if let Answer::Ran { results, .. } = answer {
                    results.iter().map(result).collect()
                } else {
                    vec![]
                },
            })
        }
        Err(status) => Failure(pb::Failure { code: status.code().into(), message: status.message().into() }),
    };
    let responses = vec![pb::TaggedResponse { tag, result: Some(result) }];
    same_bytes(
        &InBatch::Response(TaggedResponse(tag, reply.as_ref())),
        &pb::ResponseBatch { responses, epoch: 0 },
    );
    same_bytes(&InBatch::Epoch(tag), &pb::ResponseBatch { responses: vec![], epoch: tag });
}

fn same_bytes(own: &impl Encode, generated: &impl Message) {
    let mut bytes = vec![];
    own.encode(&mut bytes);
    assert_eq!((own.encoded_len(), bytes), (generated.encoded_len(), generated.encode_to_vec()));
}

fn outcome(answer: &Answer) -> pb::Outcome {
    let (Answer::Ran { outcome, .. } | Answer::Recorded(outcome)) = answer else {
        return pb::Outcome { verdict: pb::Verdict::NotSeen.into(), ..Default::default() };
    };
    let Outcome { verdict, epoch, version } = *outcome;
    let (verdict, failed_index) = match verdict {
        Verdict::Committed => (pb::Verdict::Committed, 0),
        Verdict::GuardFailed(index) => (pb::Verdict::GuardFailed, index),
        Verdict::OperationFailed(index) => (pb::Verdict::OperationFailed, index),
        Verdict::Cancelled => (pb::Verdict::Cancelled, 0),
    };
    let version = version.map_or_else(Bytes::new, |version| Bytes::copy_from_slice(&version.to_bytes()));
    pb::Outcome { verdict: verdict.into(), failed_index: failed_index.into(), epoch: epoch.0, version }
}

fn result(result: &OperationResult) -> pb::OperationResult {
    let entries = result.entries.iter().map(|(key, row)| {
        let [key, value, version] =
            [key, &row.value[..], &row.version.to_bytes()].map(Bytes::copy_from_slice);
        pb::Entry { key, value, version, expires_unix_ms: row.expiry.unix_ms() }
    });
    pb::OperationResult { entries: entries.collect(), more: result.more }
}
