//! Clients try everything that their certificates forbid.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use futures_util::stream;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde_json::Value;
use tessera_api::pb;
use tessera_api::pb::store_client::StoreClient;
use tessera_client::{Cause, Client, Error, Options, RequestId, Scan, Tls, Transaction};
use tonic::Code;

use crate::harness::{Dev, eventually, tessera};

pub async fn connect(dev: &Dev, holder: &str) -> Client {
    let options = Options { tls: Some(Tls::load(dev.certs(holder)).unwrap()), ..Options::default() };
    Client::connect_with([dev.address()], options).await.unwrap()
}

fn start() -> Dev {
    let dev = Dev::start("--nodes 3 --ranges 2 --tls -- --log-format json --log warn");
    dev.certify("read-write wallet --prefix acct/ --prefix hold/");
    dev.certify("read-only reader --prefix acct/");
    dev.run("put secret 7").succeeds();
    dev
}

#[track_caller]
pub fn assert_denied<T: std::fmt::Debug>(result: Result<T, Error>) {
    assert!(matches!(result, Err(Error::Rejected { code: Code::PermissionDenied, .. })), "{result:?}");
}

/// That a question was denied says nothing of the transaction.
#[track_caller]
fn assert_not_told<T: std::fmt::Debug>(result: Result<T, Error>) {
    let Err(Error::Unknown { cause, .. }) = result else { panic!("{result:?}") };
    assert!(matches!(cause, Cause::Refused { code: Code::PermissionDenied, .. }) && cause.is_lasting());
}

/// A connection to n1, with the holder's certificate or with none.
pub fn dial(
    dev: &Dev,
    port: &str,
    holder: Option<&str>,
) -> std::io::Result<rustls::StreamOwned<rustls::ClientConnection, TcpStream>> {
    let certificate = |holder, file| CertificateDer::from_pem_file(dev.certs(holder).join(file)).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate("", "ca.crt")).unwrap();
    #[allow(deprecated, reason = "the default provider is ring, as in the nodes")]
    let config = rustls::ClientConfig::builder().with_root_certificates(roots);
    let config = match holder {
        Some(holder) => {
            let key = PrivateKeyDer::from_pem_file(dev.certs(holder).join("tls.key")).unwrap();
            config.with_client_auth_cert(vec![certificate(holder, "tls.crt")], key).unwrap()
        }
        None => config.with_no_client_auth(),
    };
    let session = rustls::ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
    Ok(rustls::StreamOwned::new(session, TcpStream::connect(dev.text("n1", port))?))
}

/// The whole answer to one request.
pub fn ask_over_tls(dev: &Dev, port: &str, holder: Option<&str>, path: &str) -> std::io::Result<String> {
    let mut stream = dial(dev, port, holder)?;
    stream.write_all(
        format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n").as_bytes(),
    )?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer).map(|_| answer)
}

#[tokio::test]
async fn a_client_is_kept_to_its_prefixes() {
    let dev = start();
    let wallet = connect(&dev, "wallet").await;
    let allowed = || Transaction::new().if_absent("hold/2").add("acct/1", 5).put("hold/1", "");
    for trespass in [
        allowed().get("secret"),
        allowed().put("secret", ""),
        allowed().put("acct", ""),
        allowed().delete("secret"),
        allowed().add("secret", 1),
        allowed().append("secret", "0"),
        allowed().if_exists("secret"),
        allowed().if_at_least("secret", 7),
        allowed().unsent_id(RequestId::new("secret")),
        allowed().scan(Scan::new("", "")),
        allowed().scan(Scan::new("acct/", "")),
        allowed().scan(Scan::new("acct", "acct0").reverse()),
        allowed().scan(Scan::new("acct/", "acct0\0")),
        allowed().scan(Scan::new("acct/", "hold0")),
    ] {
        assert_denied(wallet.transact(trespass).await);
    }
    let foreign = RequestId::new("secret");
    assert_not_told(wallet.peek(&foreign).await);
    assert_not_told(wallet.outcome(&foreign).await);
    assert_eq!(connect(&dev, "admin").await.peek(&foreign).await, Ok(None));

    let receipt = wallet.transact(allowed().scan(Scan::prefix("acct/"))).await.unwrap();
    assert_eq!(wallet.outcome(receipt.id.as_ref().unwrap()).await.unwrap().verdict, receipt.verdict);
    assert_eq!(
        dev.run("scan").succeeds().split_whitespace().collect::<Vec<_>>(),
        ["acct/1", "5", "hold/1", "secret", "7"]
    );
    dev.run_as("wallet", "get secret").fails(8, "wallet (read-write) may not use the key \"secret\"");
}

#[tokio::test]
async fn a_reader_changes_nothing_and_a_node_touches_no_key() {
    let dev = start();
    dev.run("put acct/1 5").succeeds();
    let (reader, node, id) =
        (connect(&dev, "reader").await, connect(&dev, "n2").await, RequestId::new("acct/1"));
    let read = || Transaction::new().if_exists("acct/1").get("acct/1").scan(Scan::prefix("acct/"));
    assert!(reader.transact(read()).await.unwrap().is_committed());
    for write in [
        read().put("acct/1", ""),
        read().delete("acct/1"),
        read().add("acct/1", 1),
        read().append("acct/1", "0"),
    ] {
        assert_denied(reader.transact(write).await);
    }
    assert_denied(reader.get("secret").await);
    assert_not_told(reader.outcome(&id).await);
    assert_denied(node.transact(read()).await);
    assert_not_told(node.peek(&id).await);
    assert_eq!(reader.peek(&id).await, Ok(None));
    assert_eq!(dev.run_as("reader", "get acct/1").succeeds(), "5");
}

#[tokio::test]
async fn the_unary_call_and_each_request_of_a_stream_are_checked() {
    let dev = start();
    let tls = Tls::load(dev.certs("reader")).unwrap();
    let mut store = StoreClient::new(tessera_client::channel(&dev.address(), Some(&tls)).unwrap());
    let get = |key: &'static str| pb::TransactRequest {
        operations: vec![pb::Operation { kind: Some(pb::operation::Kind::Get(pb::Get { key: key.into() })) }],
        ..Default::default()
    };
    assert_eq!(store.transact(get("secret")).await.unwrap_err().code(), Code::PermissionDenied);
    store.transact(get("acct/1")).await.unwrap();

    let tagged = |(tag, key)| pb::TaggedRequest { tag, request: Some(get(key)), ..Default::default() };
    let requests = (0..).zip(["acct/1", "secret", "acct/2"]).map(tagged).collect();
    let mut answers = store.transact_stream(stream::iter([pb::RequestBatch { requests }])).await.unwrap();
    let mut denied = [None; 3];
    while let Some(batch) = answers.get_mut().message().await.unwrap() {
        for pb::TaggedResponse { tag, result } in batch.responses {
            denied[tag as usize] = Some(matches!(result, Some(pb::tagged_response::Result::Failure(_))));
        }
    }
    assert_eq!(denied, [false, true, false].map(Some));
}

#[tokio::test]
async fn only_an_admin_changes_the_cluster_and_the_log_says_who() {
    let dev = start();
    for (holder, inspects) in [("wallet", false), ("reader", false), ("n2", true)] {
        let tls = Tls::load(dev.certs(holder)).unwrap();
        let mut admin = tessera_client::admin(&dev.address(), Some(&tls)).unwrap();
        admin.routing(pb::RoutingRequest::default()).await.unwrap();
        let inspections = [
            admin.identify(pb::IdentifyRequest {}).await.err(),
            admin.status(pb::StatusRequest::default()).await.err(),
            admin.report(pb::ReportRequest::default()).await.err(),
            admin.stuck(pb::StuckRequest::default()).await.err(),
        ];
        for status in inspections {
            assert_eq!(status.map(|status| status.code()), (!inspects).then_some(Code::PermissionDenied));
        }
        let split = pb::ChangeRequest {
            change: Some(pb::change_request::Change::Split("acct/7".into())),
            keepers: vec![],
        };
        assert_eq!(admin.change(split).await.unwrap_err().code(), Code::PermissionDenied);
        assert_eq!(
            admin.found(pb::FoundRequest::default()).await.unwrap_err().code(),
            Code::PermissionDenied
        );
        dev.run_as(holder, "settings --copy-rate 1MiB").fails(8, "admin's certificate");
    }
    dev.has_its_first_map();

    dev.certify("admin alice");
    dev.run_as("alice", "range split acct/7").succeeds();
    let lines: Vec<Value> = dev.log("n1").lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let says = |who: &str, message: &str| {
        let action = "range split acct/7";
        lines.iter().any(|line| line["who"] == who && line["action"] == action && line["message"] == message)
    };
    assert!(says("alice (admin)", "done") && says("wallet (read-write)", "denied"), "{lines:?}");
}

#[test]
fn without_a_certificate_there_are_only_the_health_checks() {
    let dev = start();
    tessera(&format!("get secret --addr {}", dev.address())).fails(3, "--certs");
    for port in ["addr", "peer"] {
        assert!(ask_over_tls(&dev, port, None, "/").is_err(), "{port}");
    }
    let code =
        |holder, path| ask_over_tls(&dev, "http", holder, path).unwrap()[9..12].parse::<u16>().unwrap();
    for (path, codes) in [
        ("/livez", [200, 200, 200]),
        ("/readyz", [200, 200, 200]),
        ("/metrics", [401, 200, 200]),
        ("/", [401, 403, 200]),
        ("/picture.json", [401, 403, 200]),
    ] {
        assert_eq!([None, Some("wallet"), Some("admin")].map(|holder| code(holder, path)), codes, "{path}");
    }
}

#[test]
fn a_node_is_not_ready_while_its_certificate_has_expired() {
    let dev = start();
    // Like the probes of Kubernetes, it does not verify the certificate.
    let readiness = || {
        let url = format!("https://{}/readyz", dev.text("n1", "http"));
        let output = std::process::Command::new("curl")
            .args(["--silent", "--insecure", "--noproxy", "*", &url])
            .output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    eventually("n1 is ready", || (readiness() == "ok\n").then_some(()));
    dev.certify("node n1 --host 127.0.0.1 --valid-for 10s");
    eventually("n1 is not ready", || readiness().contains("certificate has expired").then_some(()));
    dev.certify("node n1 --host 127.0.0.1");
    eventually("n1 is ready again", || (readiness() == "ok\n").then_some(()));
}

#[test]
fn callers_that_stall_their_handshakes_keep_nobody_out() {
    let dev = start();
    let _stalled: Vec<_> = (0..100).map(|_| TcpStream::connect(dev.address()).unwrap()).collect();
    let report = dev.json("bench transfer --rate 500 --accounts 1000 --seconds 0.5");
    assert_eq!((&report["audit"], &report["errors"]), (&"ok".into(), &0.into()), "{report}");
}

#[tokio::test]
async fn a_watcher_sees_how_the_cluster_is_doing_and_no_row_key_or_secret() {
    let dev = Dev::start("--nodes 4 --ranges 1 --tls");
    dev.certify("watch oncall");
    for line in ["put acct/1 5", "node drain n4", "node remove n4"] {
        dev.run(line).succeeds();
    }
    for path in ["/", "/picture.json", "/metrics"] {
        assert!(ask_over_tls(&dev, "http", Some("oncall"), path).unwrap().starts_with("HTTP/1.1 200"));
    }
    assert!(dev.run_as("oncall", "status").succeeds().contains("n3"));
    dev.run_as("oncall", "cert revoked").succeeds();
    for line in
        ["get acct/1", "scan", "put acct/1 6", "range split b", "cert revoke admin", "explain", "trace"]
    {
        dev.run_as("oncall", line).fails(8, "oncall (watch) may not");
    }

    let tls = Tls::load(dev.certs("oncall")).unwrap();
    let mut admin = tessera_client::admin(&dev.address(), Some(&tls)).unwrap();
    admin.report(pb::ReportRequest::default()).await.unwrap();
    for refusal in [
        admin.stuck(pb::StuckRequest::default()).await.err(),
        admin.trace(pb::TraceRequest::default()).await.err(),
        admin.waits(pb::WaitsRequest::default()).await.err(),
        admin.compare(pb::CompareRequest::default()).await.err(),
        admin.prove(pb::ProveRequest::default()).await.err(),
        admin.prove_and_repair(pb::ProveRequest::default()).await.err(),
        admin.list_outcomes(pb::ListOutcomesRequest::default()).await.err(),
    ] {
        assert_eq!(refusal.unwrap().code(), Code::PermissionDenied);
    }
    let status = admin.status(pb::StatusRequest::default()).await.unwrap();
    let map = tessera_api::decode_map(&status.get_ref().map).unwrap();
    assert!(map.has_removed("n4") && map.removal_secrets().count() == 0);
    assert!(map.members().all(|member| member.token == 0));
}
