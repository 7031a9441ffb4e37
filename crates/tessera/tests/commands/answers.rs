//! The limit on an answer holds to the byte, as the answer is encoded.

use prost::Message;
use tessera_api::limits::{ANSWER_BYTES_MAX, VALUE_BYTES_MAX};
use tessera_api::pb::{self, Verdict, operation::Kind, store_client::StoreClient};
use tessera_client::RequestId;

use crate::harness::Dev;

const KEYS: [&str; 4] = ["a1", "a2", "n1", "n2"];

fn put(key: &'static str, bytes: usize) -> Kind {
    Kind::Put(pb::Put { key: key.into(), value: vec![b'x'; bytes].into() })
}

async fn run(dev: &Dev, operations: Vec<Kind>) -> (Verdict, pb::TransactResponse) {
    let id =
        pb::RequestId { home_key: "z".into(), uuid: RequestId::new("z").uuid.as_bytes().to_vec().into() };
    let operations = operations.into_iter().map(|kind| pb::Operation { kind: Some(kind) }).collect();
    let mut store = StoreClient::new(tessera_client::channel(&dev.address(), None).unwrap());
    let request = pb::TransactRequest { id: Some(id), guards: vec![], operations };
    loop {
        match store.transact(request.clone()).await.map(tonic::Response::into_inner) {
            Ok(answer) => return (answer.outcome.as_ref().unwrap().verdict(), answer),
            Err(refusal) => assert!(
                matches!(refusal.code(), tonic::Code::Aborted | tonic::Code::ResourceExhausted),
                "{refusal}"
            ),
        }
    }
}

#[tokio::test]
async fn an_answer_of_4_mib_is_given_and_one_with_a_byte_more_is_not() {
    let dev = Dev::start("--nodes 3 --split-at m --split-at w");
    let get = |key: &'static str| Kind::Get(pb::Get { key: key.into() });
    let add = |quiet| Kind::Add(pb::Add { key: "z".into(), delta: 0, quiet });
    let scan = Kind::Scan(pb::Scan { limit: 1, ..Default::default() });
    let roomy = VALUE_BYTES_MAX - 20_000;
    for (key, bytes) in
        [(KEYS[0], VALUE_BYTES_MAX), (KEYS[1], VALUE_BYTES_MAX), (KEYS[2], VALUE_BYTES_MAX), ("empty", 0)]
    {
        run(&dev, vec![put(key, bytes)]).await;
    }
    for rest in [
        vec![],
        vec![add(true)],
        vec![add(false), get("empty"), get("absent")],
        vec![scan],
        vec![Kind::Scan(pb::Scan { start: "b".into(), end: "a".into(), limit: 1, reverse: false }); 9],
        vec![put("y", 1); 996],
    ] {
        let operations = [KEYS.map(get).to_vec(), rest].concat();
        let with_last_value = async |bytes| {
            run(&dev, vec![put(KEYS[3], bytes)]).await;
            run(&dev, operations.clone()).await
        };
        let fitting = roomy + ANSWER_BYTES_MAX - with_last_value(roomy).await.1.encoded_len();
        let (verdict, answer) = with_last_value(fitting).await;
        assert_eq!((verdict, answer.encoded_len()), (Verdict::Committed, ANSWER_BYTES_MAX));
        assert_eq!(with_last_value(fitting + 1).await.0, Verdict::OperationFailed);
    }
}
