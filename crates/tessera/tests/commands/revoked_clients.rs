//! `tessera cert revoke`, at nodes and at the feed's server.

mod without_a_map;
mod zones;

use std::io::{Read, Write};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use rustix::process::Signal;
use serde_json::json;
use tempfile::TempDir;
use tessera_api::pb;
use tessera_api::pb::store_client::StoreClient;
use tessera_archive::Archive;
use tessera_client::feed::{Feed, Options};
use tessera_client::{Error, Tls, Transaction};
use tessera_node::ArchivedSettings;
use tokio::time::timeout;

use crate::access::{ask_over_tls, assert_denied, connect, dial};
use crate::feeds::serve;
use crate::harness::{Dev, Process, eventually, free_ports, tessera};

const PATIENCE: Duration = Duration::from_secs(120);
const REVOKED: &str = "the certificates of wallet (read-write) are revoked";

fn a_put() -> pb::TransactRequest {
    let uuid = uuid::Uuid::now_v7().as_bytes().to_vec().into();
    let put = pb::Put { key: "acct/1".into(), value: "1".into() };
    let operations = vec![pb::Operation { kind: Some(pb::operation::Kind::Put(put)) }];
    let id = Some(pb::RequestId { uuid, home_key: "acct/1".into() });
    pb::TransactRequest { id, operations, ..Default::default() }
}

fn start() -> Dev {
    let dev = Dev::start("--nodes 3 --ranges 1 --tls");
    dev.certify("read-write wallet --prefix acct/");
    dev.certify("admin alice");
    dev
}

#[tokio::test(flavor = "multi_thread")]
async fn open_connections_end_on_both_ports_and_new_ones_are_told_why() {
    let dev = start();
    let (wallet, pay) = (connect(&dev, "wallet").await, || Transaction::new().add("acct/1", 1));
    assert!(wallet.transact(pay()).await.unwrap().is_committed());
    let tls = Tls::load(dev.certs("wallet")).unwrap();
    let mut store = StoreClient::new(tessera_client::channel(&dev.address(), Some(&tls)).unwrap());
    let batch = pb::RequestBatch { requests: vec![Default::default()] };
    let mut idle = store.transact_stream(stream::iter([batch]).chain(stream::pending())).await.unwrap();
    idle.get_mut().message().await.unwrap().unwrap();
    let mut http = dial(&dev, "http", Some("wallet")).unwrap();
    http.sock.set_read_timeout(Some(PATIENCE)).unwrap();
    http.write_all(b"GET /metrics HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
    http.read_exact(&mut [0]).unwrap();
    let payer = wallet.clone();
    let payments = tokio::spawn(async move {
        let (mut paid, mut unknown) = (1, 0);
        loop {
            match payer.transact(pay()).await {
                Ok(_) => paid += 1,
                Err(Error::Unknown { .. }) => unknown += 1,
                refused => break (refused, paid..=paid + unknown),
            }
        }
    });

    dev.run_as("alice", "cert revoke wallet").succeeds();
    assert!(timeout(PATIENCE, idle.into_inner().any(async |batch| batch.is_err())).await.unwrap());
    assert_eq!(http.read_to_end(&mut vec![]).unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
    let (refused, possible) = timeout(PATIENCE, payments).await.unwrap().unwrap();
    assert_denied(refused);
    assert!(possible.contains(&dev.run("get acct/1").succeeds().parse::<u64>().unwrap()));
    assert!(ask_over_tls(&dev, "http", Some("wallet"), "/metrics").unwrap().contains(REVOKED));
    dev.wait_for_log("n1", r#"action="cert revoke wallet""#);
    dev.wait_for_log("n1", r#"audit: disconnected who="wallet (read-write)""#);
    assert_eq!(dev.run("cert revoked").succeeds(), "wallet");

    dev.certify("read-write wallet --prefix acct/");
    dev.run_as("wallet", "get acct/1").fails(8, REVOKED);
    dev.run("cert revoke wallet --undo").succeeds();
    timeout(PATIENCE, async { while wallet.transact(pay()).await.is_err() {} }).await.unwrap();
    assert_eq!(dev.json("cert revoked")["revoked"], json!([]));
}

#[test]
fn a_node_that_was_down_is_named_and_learns_of_it() {
    let mut dev = start();
    dev.signal("n3", Signal::KILL);
    dev.wait_for_end("n3");
    assert!(dev.json("cert revoke wallet")["unconfirmed"].as_array().unwrap().contains(&json!("n3")));
    dev.revive("n3");
    dev.via = "n3";
    eventually("n3 refuses", || dev.run_as("wallet", "status").stderr.contains(REVOKED).then_some(()));
    dev.stop_last_revived();
    dev.restart();
    dev.run_as("wallet", "get acct/1").fails(8, REVOKED);
}

#[test]
fn slips_are_refused_and_an_admin_is_always_left() {
    let dev = start();
    dev.run("cert revoke admin").fails(4, "no admin might be left");
    dev.run("cert revoke n2").fails(4, "node remove");
    dev.run("cert revoke certs/wallet").fails(4, "looks like a path");
    dev.run(&format!("cert revoke walet --dir {}", dev.certs("").display())).fails(4, "no certificate");
    dev.certify("feed feed1 --host 127.0.0.1");
    dev.run(&format!("cert revoke feed1 --dir {}", dev.certs("").display())).fails(4, "is a feed server");
    dev.run("cert revoke wallet --undo").fails(4, "is not revoked");
    dev.run_as("n2", "cert revoke alice").fails(8, "may not change");
    assert_eq!(dev.json("cert revoked")["revoked"], json!([]));

    dev.run("cert revoke alice").succeeds();
    dev.run_as("alice", "cert revoke admin").fails(8, "are revoked");
    assert!(ask_over_tls(&dev, "http", Some("alice"), "/picture.json").unwrap().starts_with("HTTP/1.1 403"));
    dev.run("cert revoke n2 --force").succeeds();
    dev.run_as("n2", "status").succeeds();
}

#[test]
fn a_revoked_key_of_a_node_that_is_no_member_cannot_join() {
    let dev = start();
    dev.certify("node old1 --host 127.0.0.1");
    dev.run("node remove old1 --stolen").fails(4, "tessera cert revoke old1");
    dev.run("cert revoke old1").succeeds();
    dev.run_as("old1", "status").fails(8, "its certificate is void");
    let (root, port, seed) = (dev.folder().display(), free_ports(), dev.text("n1", "peer"));
    let line = format!(
        "serve --name old1 --data-dir {root}/old1 --listen 127.0.0.1:{port} --join {seed} --certs {root}/certs/old1"
    );
    tessera(&line).fails(77, "this node was removed");
    dev.wait_for_log("n1", "the certificate of old1, which was removed from the cluster or revoked");
    assert!(!dev.run("status").succeeds().contains("old1"));
    dev.run("cert revoke old1 --undo").succeeds();
    let _node = Process::start(line.split(' '));
    eventually("it joins", || dev.run("status").succeeds().contains("old1").then_some(()));
}

#[test]
fn it_needs_tls() {
    Dev::start("--nodes 3").run("cert revoke wallet").fails(4, "without TLS");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archive_tells_the_feed_s_server_and_a_restored_cluster() {
    let (dev, folder) = (start(), TempDir::new().unwrap());
    let (root, certs) = (folder.path().display(), |holder: &str| dev.certs(holder).display().to_string());
    let url = format!("file://{root}/archive");
    dev.certify("feed feed1 --host 127.0.0.1");
    dev.run(&format!("backup start --to {url}")).succeeds();
    dev.run("backup now --base").succeeds();
    let line = format!("feed serve --from {url} --certs {}", certs("feed1"));
    let follow = |holder, address: &str| {
        let (tls, prefixes) = (Tls::load(certs(holder)).ok(), vec!["acct/".into()]);
        Feed::new([address], Options { tls, prefixes, ..Options::default() }).unwrap()
    };
    let (_server, address) = serve(&line);
    let mut feed = follow("wallet", &address);
    feed.next().await.unwrap();
    dev.run("cert revoke alice").succeeds();
    dev.run("cert revoke wallet").succeeds();
    timeout(PATIENCE, async { while feed.next().await.is_ok() {} }).await.unwrap();
    assert_denied(follow("wallet", &address).next().await);
    follow("admin", &address).next().await.unwrap();
    let (_later_server, address) = serve(&line);
    assert_denied(follow("wallet", &address).next().await);
    assert_a_restore_refuses_alice_and_wallet(&dev, &folder);
}

#[test]
fn the_archive_learns_of_a_revocation_while_no_slice_is_shipped() {
    let (dev, folder) = (Dev::start("--nodes 6 --zones 1 --ranges 1 --tls"), TempDir::new().unwrap());
    let (ranges, data) = (dev.ranges(), ["n4", "n5", "n6"]);
    dev.place(&ranges[0], &data);
    dev.place(&ranges[1], &["n1", "n2", "n3", "n4", "n5"]);
    let url = format!("file://{}/archive", folder.path().display());
    dev.run(&format!("backup start --to {url}")).succeeds();
    data.into_iter().for_each(|node| dev.signal(node, Signal::KILL));
    data.into_iter().for_each(|node| dev.wait_for_end(node));

    dev.run("cert revoke wallet --force").succeeds();
    let archive = Archive::open(&url, tessera_archive::Options::new(|_| true)).unwrap();
    eventually("the archive has the name", || {
        ArchivedSettings::read(&archive).unwrap()?.revoked.contains("wallet").then_some(())
    });
}

#[test]
fn an_import_from_a_cluster_keeps_its_revoked_names() {
    let (dev, folder) = (start(), TempDir::new().unwrap());
    dev.run("cert revoke alice").succeeds();
    dev.run("cert revoke wallet").succeeds();
    let (address, root) = (dev.address(), folder.path().display());
    dev.run(&format!("import --from-cluster {address} --to file://{root}/archive")).succeeds();
    assert_a_restore_refuses_alice_and_wallet(&dev, &folder);
}

fn assert_a_restore_refuses_alice_and_wallet(dev: &Dev, folder: &TempDir) {
    let (root, certs) = (folder.path().display(), |holder: &str| dev.certs(holder).display().to_string());
    let (url, port) = (format!("file://{root}/archive"), free_ports());
    let addresses = [0, 3, 6].map(|offset| format!("127.0.0.1:{}", port + offset));
    let _founders = Vec::from_iter(["m1", "m2", "m3"].iter().zip(&addresses).map(|(name, address)| {
        dev.certify(&format!("node {name} --host 127.0.0.1"));
        let place = format!("--name {name} --data-dir {root}/{name} --listen {address}");
        Process::start(format!("serve {place} --archives {url} --certs {}", certs(name)).split(' '))
    }));
    let run_as = |holder, line: &str| {
        tessera(&format!("{line} --addr {} --certs {}", addresses.join(","), certs(holder)))
    };
    run_as("alice", &format!("init --restore {url}")).fails(8, "has revoked alice");
    run_as("admin", &format!("init --restore {url}")).succeeds();
    run_as("wallet", "get acct/1").fails(8, REVOKED);
}

fn feed_channel(dev: &Dev, holder: &str, address: &str) -> tonic::transport::Channel {
    let (tls, address) = (Tls::load(dev.certs(holder)).unwrap(), address.to_owned());
    let endpoint = tonic::transport::Endpoint::try_from(format!("http://{address}")).unwrap();
    endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
        let (tls, address) = (tls.clone(), address.clone());
        async move {
            let socket = tokio::net::TcpStream::connect(&address).await?;
            tls.connect(tessera_access::Port::Feed, &address, socket).await.map(hyper_util::rt::TokioIo::new)
        }
    }))
}

#[tokio::test]
async fn the_feed_s_server_reads_no_call_of_a_revoked_caller_and_no_large_question() {
    use tonic::Code;
    use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
    use tonic_reflection::pb::v1::{ServerReflectionRequest, server_reflection_request::MessageRequest};

    let dev = start();
    let root = dev.folder().display();
    dev.certify("feed feed1 --host 127.0.0.1");
    dev.run("cert revoke wallet").succeeds();
    dev.run(&format!("backup start --to file://{root}/archive")).succeeds();
    let (_server, address) =
        serve(&format!("feed serve --from file://{root}/archive --certs {root}/certs/feed1"));
    let ask = async |holder, bytes| {
        let channel = feed_channel(&dev, holder, &address);
        let message_request = Some(MessageRequest::ListServices("x".repeat(bytes)));
        let question = stream::iter([ServerReflectionRequest { message_request, ..Default::default() }]);
        let mut answers = ServerReflectionClient::new(channel).server_reflection_info(question).await?;
        answers.get_mut().message().await
    };
    assert!(ask("alice", 10).await.unwrap().is_some());
    assert!(!matches!(ask("alice", 1 << 20).await, Ok(Some(_))));
    assert_eq!(ask("wallet", 10).await.unwrap_err().code(), Code::PermissionDenied);
}
