//! What only a raw gRPC client can see.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{TryStreamExt, stream};
use tessera_api::pb;
use tessera_api::pb::operation::Kind;
use tessera_api::pb::store_client::StoreClient;
use tessera_api::pb::tagged_response::Result::{Failure, Response};
use tonic::Code;
use tonic_reflection::pb::v1 as reflection;

use crate::harness::Dev;

fn request(kinds: Vec<Kind>) -> pb::TransactRequest {
    let operations = kinds.into_iter().map(|kind| pb::Operation { kind: Some(kind) }).collect();
    pb::TransactRequest {
        id: Some((&tessera_client::RequestId::new("key")).into()),
        guards: vec![],
        operations,
    }
}

#[tokio::test]
async fn an_oversized_request_is_invalid_and_not_expired() {
    let dev = Dev::start("--nodes 3");
    let mut store = StoreClient::new(tessera_client::channel(&dev.address(), None).unwrap());
    let put = Kind::Put(pb::Put { key: "key".into(), value: vec![0; 1 << 20].into() });
    for mebibytes in [3, 5] {
        let status = store.transact(request(vec![put.clone(); mebibytes])).await.unwrap_err();
        assert_eq!(status.code(), Code::InvalidArgument, "{status}");
    }
    store.transact(request(vec![put])).await.unwrap();
}

#[tokio::test]
async fn an_old_id_has_expired_from_the_founding_on_and_a_fresh_one_does_in_time() {
    let dev = Dev::start("--nodes 3 --retention 2s");
    let mut store = StoreClient::new(tessera_client::channel(&dev.address(), None).unwrap());
    let fresh = request(vec![Kind::Put(pb::Put { key: "key".into(), value: vec![].into() })]);
    let mut old = fresh.clone();
    old.id.iter_mut().for_each(|id| id.uuid = [&[1, 0][..], &id.uuid[2..]].concat().into());
    assert_eq!(store.transact(old).await.unwrap_err().code(), Code::OutOfRange);
    let expiry = async {
        while !store.transact(fresh.clone()).await.is_err_and(|status| status.code() == Code::OutOfRange) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), expiry).await.expect("the horizon moves");
}

#[tokio::test]
async fn a_stream_answers_each_request_once_however_many_are_sent() {
    const REQUESTS: u64 = 30_000;
    let dev = Dev::start("--nodes 3");
    let tagged = |tag| {
        let key = if tag % 100 == 0 { String::new() } else { format!("key/{tag}") };
        pb::TaggedRequest {
            tag,
            request: Some(request(vec![Kind::Get(pb::Get { key: key.into() })])),
            ..Default::default()
        }
    };
    let batches = [0..20_000, 0..0, 20_000..REQUESTS]
        .map(|tags| pb::RequestBatch { requests: tags.map(tagged).collect() });
    let mut store = StoreClient::new(tessera_client::channel(&dev.address(), None).unwrap());
    let mut answers = store.transact_stream(stream::iter(batches)).await.unwrap().into_inner();

    let mut codes = BTreeMap::new();
    while let Some(batch) = answers.try_next().await.unwrap() {
        assert_eq!(batch.epoch, 1);
        for response in batch.responses {
            let code = match response.result.unwrap() {
                Response(_) => Code::Ok,
                Failure(failure) => failure.code.into(),
            };
            assert_eq!(code == Code::InvalidArgument, response.tag % 100 == 0);
            assert_eq!(codes.insert(response.tag, code), None);
        }
    }
    assert!(codes.keys().copied().eq(0..REQUESTS));
    assert!(codes.values().any(|&code| code == Code::Ok));
}

#[tokio::test]
async fn a_write_runs_though_it_is_marked_as_a_probe_and_has_the_longest_timeout() {
    let dev = Dev::start("--nodes 3");
    let mut store = StoreClient::new(tessera_client::channel(&dev.address(), None).unwrap());
    for sum in 1..=20 {
        let add = Kind::Add(pb::Add { key: "key".into(), delta: 1, quiet: false });
        let tagged = pb::TaggedRequest {
            tag: 1,
            request: Some(request(vec![add])),
            timeout_ms: u32::MAX,
            probe: true,
        };
        let batches = stream::iter([pb::RequestBatch { requests: vec![tagged] }]);
        let mut answers = store.transact_stream(batches).await.unwrap().into_inner();
        let result = answers.try_next().await.unwrap().unwrap().responses.remove(0).result;
        let Some(Response(response)) = result else { panic!("{result:?}") };
        assert_eq!(response.results[0].entries[0].value, sum.to_string());
    }
}

#[tokio::test]
async fn reflection_lists_the_services() {
    use reflection::server_reflection_request::MessageRequest;
    let dev = Dev::start("--nodes 3");
    let channel = tessera_client::channel(&dev.address(), None).unwrap();
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let question =
        stream::iter([reflection::ServerReflectionRequest { message_request, ..Default::default() }]);
    let mut client = reflection::server_reflection_client::ServerReflectionClient::new(channel);
    let answer = client.server_reflection_info(question).await.unwrap().into_inner().message().await.unwrap();
    assert!(["tessera.v1.Store", "tessera.v1.Admin"].iter().all(|name| format!("{answer:?}").contains(name)));
}
