//! Revoked callers at a process that has no map: a node that is starting or empty, and the feed's server.

use std::fs;

use tempfile::NamedTempFile;
use tessera_api::pb::feed_client::FeedClient;
use tonic::Code;

use super::*;
use crate::harness::{preload, strings};

fn revoke_everywhere(dev: &Dev, name: &str) {
    eventually("all confirm", || {
        (dev.json(&format!("cert revoke {name}"))["unconfirmed"] == json!([])).then_some(())
    });
}

/// Waits for n1 to listen.
fn metrics(dev: &Dev, holder: &str) -> String {
    eventually("n1 listens", || std::net::TcpStream::connect(dev.text("n1", "http")).ok());
    ask_over_tls(dev, "http", Some(holder), "/metrics").unwrap()
}

async fn write(dev: &Dev, holder: &str) -> Code {
    let tls = Tls::load(dev.certs(holder)).unwrap();
    let mut store = StoreClient::new(tessera_client::channel(&dev.address(), Some(&tls)).unwrap());
    let id =
        pb::RequestId { uuid: uuid::Uuid::now_v7().as_bytes().to_vec().into(), home_key: "acct/1".into() };
    store.get_outcome(pb::GetOutcomeRequest { id: Some(id), ..Default::default() }).await.unwrap_err().code()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_reading_its_disk_serves_no_revoked_caller() {
    let mut dev = start();
    revoke_everywhere(&dev, "alice");
    revoke_everywhere(&dev, "wallet");
    dev.stop();
    let (library, listed) = (preload("held_start", dev.folder()), dev.node("n1"));
    let start_held = || {
        let hold = NamedTempFile::new().unwrap();
        let variables = [("LD_PRELOAD", &*library), ("HELD_START", hold.path().to_str().unwrap())];
        let node = Process::start_with(strings(&listed["argv"]).into_iter().skip(1), &variables);
        (hold, node)
    };

    let held = start_held();
    assert!(metrics(&dev, "admin").starts_with("HTTP/1.1 200"));
    assert!(metrics(&dev, "wallet").contains(REVOKED));
    dev.run_as("alice", "backup stop").fails(8, "are revoked");
    assert_eq!(write(&dev, "wallet").await, Code::PermissionDenied);
    assert_eq!(write(&dev, "admin").await, Code::Unavailable);
    assert!(!held.1.stderr().contains("starting on this data folder"));
    drop(held);

    // As in a folder of an earlier release.
    fs::remove_file(dev.folder().join("n1/data/REVOKED")).unwrap();
    let _held = start_held();
    assert!(metrics(&dev, "wallet").starts_with("HTTP/1.1 503"));
}

#[test]
fn a_node_that_has_set_its_disk_aside_still_knows_who_is_revoked() {
    let mut dev = start();
    revoke_everywhere(&dev, "alice");
    dev.stop();
    fs::remove_dir_all(dev.folder().join("n1/data/current/journal")).unwrap();
    let node = dev.start_again("n1");
    eventually("n1 is empty", || node.stderr().contains("waiting for a place").then_some(()));
    assert!(metrics(&dev, "admin").starts_with("HTTP/1.1 200"));
    dev.run_as("alice", "status").fails(8, "are revoked");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_loads_no_archive_for_an_admin_whom_that_has_revoked() {
    let dev = start();
    let (root, address) = (dev.folder().display(), format!("127.0.0.1:{}", free_ports()));
    let url = format!("file://{root}/archive");
    revoke_everywhere(&dev, "alice");
    dev.run(&format!("backup start --to {url}")).succeeds();
    dev.certify("node m1 --host 127.0.0.1");
    let line = format!(
        "serve --name m1 --data-dir {root}/m1 --listen {address} --archives {url} --certs {root}/certs/m1"
    );
    let node = Process::start(line.split(' '));
    eventually("m1 is empty", || node.stderr().contains("waiting for a place").then_some(()));

    let admin = |address: &str, holder| {
        tessera_client::admin(address, Tls::load(dev.certs(holder)).ok().as_ref()).unwrap()
    };
    let source = admin(&dev.address(), "admin")
        .routing(pb::RoutingRequest::default())
        .await
        .unwrap()
        .get_ref()
        .cluster;
    for development in [false, true] {
        let order = pb::LoadRequest { url: url.clone(), source, development, ..Default::default() };
        let mut alice = admin(&address, "alice");
        let refusal = async {
            while !alice.load(order.clone()).await.is_err_and(|it| it.message().contains("has revoked alice"))
            {
            }
        };
        timeout(PATIENCE, refusal).await.unwrap();
    }
    assert!(!node.stderr().contains("loading rows"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_feed_s_server_serves_nobody_until_its_archive_says_who_is_revoked() {
    let mut dev = start();
    let root = dev.folder().display().to_string();
    dev.certify("feed feed1 --host 127.0.0.1");
    revoke_everywhere(&dev, "wallet");
    dev.run(&format!("backup start --to file://{root}/archive")).succeeds();
    dev.stop();
    let (notes, away) = (format!("{root}/archive/notes/settings"), format!("{root}/away"));
    fs::rename(&notes, &away).unwrap();
    let (_server, address) =
        serve(&format!("feed serve --from file://{root}/archive --certs {root}/certs/feed1"));
    let follow = async |holder| {
        let mut feed = FeedClient::new(feed_channel(&dev, holder, &address));
        let request = pb::FollowRequest { prefixes: vec!["acct/".into()], ..Default::default() };
        feed.follow(request).await.map_or_else(|status| status.code(), |_| Code::Ok)
    };
    assert_eq!(follow("wallet").await, Code::Unavailable);
    fs::rename(away, notes).unwrap();
    timeout(PATIENCE, async { while follow("admin").await != Code::Ok {} }).await.unwrap();
    assert_eq!(follow("wallet").await, Code::PermissionDenied);
}

/// The names that the archive's newest note of the settings has.
fn archived_names(url: &str) -> Option<Vec<String>> {
    let archive = tessera_archive::Archive::open(url, tessera_archive::Options::new(|_| true)).unwrap();
    let settings = tessera_node::ArchivedSettings::read(&archive).unwrap()?;
    Some(settings.revoked.names().map(String::from).collect())
}

#[test]
fn a_confirmed_cut_comes_with_the_names_that_were_revoked_before_it() {
    let dev = start();
    let url = format!("file://{}/archive", dev.folder().display());
    dev.run(&format!("backup start --to {url} --tick 5s")).succeeds();
    for (command, names) in [("backup now", &["wallet"][..]), ("backup stop", &["alice", "wallet"])] {
        dev.run(&format!("cert revoke {}", names[0])).succeeds();
        // The nodes look for the note only every ten seconds.
        fs::remove_dir_all(dev.folder().join("archive/notes/settings")).unwrap();
        dev.run(command).succeeds();
        assert_eq!(archived_names(&url).unwrap(), names);
    }
}

#[test]
fn an_archive_that_has_lost_its_revoked_names_is_restored_only_through_an_import() {
    let mut dev = start();
    let (root, port) = (dev.folder().display().to_string(), free_ports());
    dev.run("put acct/1 100").succeeds();
    dev.run(&format!("backup start --to file://{root}/archive")).succeeds();
    dev.run("backup stop").succeeds();
    dev.stop();
    fs::remove_dir_all(format!("{root}/archive/notes/settings")).unwrap();
    let addresses = [0, 3, 6].map(|offset| format!("127.0.0.1:{}", port + offset));
    let _founders = Vec::from_iter(["m1", "m2", "m3"].iter().zip(&addresses).map(|(name, address)| {
        dev.certify(&format!("node {name} --host 127.0.0.1"));
        let place = format!("--name {name} --data-dir {root}/{name} --listen {address}");
        Process::start(
            format!("serve {place} --archives file://{root} --certs {root}/certs/{name}").split(' '),
        )
    }));
    let run =
        |line: &str| tessera(&format!("{line} --addr {} --certs {root}/certs/admin", addresses.join(",")));
    run(&format!("init --restore file://{root}/archive")).fails(4, "has lost its notes/settings");

    let rows = tessera(&format!("export --from file://{root}/archive")).succeeds();
    fs::write(format!("{root}/rows"), rows + "\n").unwrap();
    tessera(&format!("import {root}/rows --to file://{root}/imported")).succeeds();
    run(&format!("init --restore file://{root}/imported")).succeeds();
    assert_eq!(run("get acct/1").succeeds(), "100");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_node_runs_nothing_for_a_client_that_was_revoked_in_its_absence() {
    let mut dev = start();
    dev.via = "n2";
    dev.signal("n1", Signal::KILL);
    dev.wait_for_end("n1");
    for name in (0..5).map(|number| format!("wallet{number}")) {
        dev.certify(&format!("read-write {name} --prefix acct/"));
        dev.run(&format!("cert revoke {name}")).succeeds();
        let tls = Tls::load(dev.certs(&name)).unwrap();
        let store = StoreClient::new(tessera_client::channel(&dev.text("n1", "addr"), Some(&tls)).unwrap());
        let put = async || store.clone().transact(a_put()).await;
        let keep_putting =
            async |_| while !put().await.is_err_and(|it| it.code() == Code::PermissionDenied) {};
        let _node = dev.start_again("n1");
        timeout(PATIENCE, futures_util::future::join_all((0..64).map(keep_putting))).await.unwrap();
        assert_eq!(dev.run("scan --prefix acct/").succeeds(), "");
    }
}
