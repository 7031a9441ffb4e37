//! Processes try to speak as nodes that they are not.
//!
//! `tessera serve` will not start with a certificate that does not fit, so the impostors are real
//! nodes that run inside the test, without that check.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;
use tessera_client::Tls;
use tessera_map::Profile;
use tessera_node::{Handle, Options, Resources, Running};
use tessera_protocol::{Config, Limits, Timing};

use crate::harness::{Dev, Process, anchors, eventually, free_ports, strings, tessera};

fn impostor(dev: &Dev, holder: &str, profile: Profile, data_dir: PathBuf) -> (Handle, Running) {
    let (peer_listen, seeds) = (profile.peer_address.to_string(), vec![dev.text("n1", "peer").into()]);
    let config = Config {
        profile,
        seeds,
        timing: Timing::default(),
        limits: Limits::default(),
        lanes: Default::default(),
    };
    let tls = Some(Tls::load(dev.certs(holder)).unwrap());
    let resources = Resources { anchors: anchors(), ..Resources::small() };
    tessera_node::start(Options { data_dir, config, peer_listen, tls, resources }).unwrap()
}

fn names(dev: &Dev) -> Vec<String> {
    let status = dev.json("status");
    status["nodes"].as_array().unwrap().iter().map(|node| node["name"].as_str().unwrap().into()).collect()
}

fn serve(dev: &Dev, name: &str, holder: &str) -> String {
    format!(
        "serve --name {name} --data-dir {} --listen 127.0.0.1:{} --join {} --certs {}",
        dev.folder().join("newcomer").display(),
        free_ports(),
        dev.text("n1", "peer"),
        dev.certs(holder).display()
    )
}

#[tokio::test]
async fn a_node_joins_only_under_the_name_in_a_node_certificate() {
    let dev = Dev::start("--nodes 3 --tls");
    dev.certify("admin n4");
    for (holder, complaint) in [("n4", "n4 (admin) is not a node's"), ("n2", "n2, and spoke as another node")]
    {
        let first = free_ports();
        let [client_address, peer_address, http_address] =
            [0, 1, 2].map(|port| format!("127.0.0.1:{}", first + port).into());
        let profile =
            Profile { name: "n4".into(), zone: "z1".into(), peer_address, client_address, http_address };
        let (node, running) = impostor(&dev, holder, profile, dev.folder().join("impostor"));
        dev.wait_for_log("n1", complaint);
        assert!(node.map().borrow().is_none());
        node.shut_down();
        running.wait().await.unwrap();
        tessera(&serve(&dev, "n4", holder)).fails(78, &format!("the certificate is for {holder}"));
    }
    dev.has_its_first_map();

    dev.certify("node n4 --host elsewhere.test");
    tessera(&serve(&dev, "n4", "n4")).fails(78, "is not valid at 127.0.0.1");
    dev.certify("node n4 --host 127.0.0.1");
    let _n4 = Process::start(serve(&dev, "n4", "n4").split(' '));
    eventually("n4 has joined", || (names(&dev).len() == 4).then_some(()));
}

#[tokio::test]
async fn a_stolen_disk_does_not_speak_under_another_node_s_certificate() {
    let dev = Dev::start("--nodes 3 --tls");
    dev.signal("n3", Signal::TERM);
    dev.wait_for_end("n3");
    let [name, zone, peer, client, http, data] =
        ["name", "zone", "peer", "addr", "http", "data_dir"].map(|field| dev.text("n3", field));
    let profile = Profile {
        name,
        zone,
        peer_address: peer.into(),
        client_address: client.into(),
        http_address: http.into(),
    };
    let (node, running) = impostor(&dev, "n2", profile, data.into());
    dev.wait_for_log("n1", "n2, and spoke as another node");
    assert!(!node.report().await.serving);
    node.shut_down();
    running.wait().await.unwrap();
}

#[test]
fn a_removed_node_s_certificate_is_void() {
    let mut dev = Dev::start("--nodes 4 --ranges 2 --tls");
    dev.run_as("n4", "status").succeeds();
    dev.run("node drain n4").succeeds();
    dev.via = "n4";
    dev.run("node remove n4").succeeds();
    dev.via = "n1";
    let done = r#"done who="admin (admin)""#;
    let logs = ["n1", "n2", "n3"].map(|name| dev.log(name)).concat();
    assert!(logs.lines().any(|line| line.contains(done) && line.contains("node remove n4")), "{logs}");
    dev.wait_for_end("n4");
    let (argv, data) = (dev.node("n4")["argv"].clone(), dev.text("n4", "data_dir"));
    let start_n4 = || Process::start(strings(&argv).into_iter().skip(1)).wait();
    start_n4().fails(77, "was removed");

    dev.restart();
    fs::remove_dir_all(data).unwrap();
    start_n4().fails(77, "was removed");
    dev.run_as("n4", "status").fails(8, "was removed");
    assert_eq!(names(&dev), ["n1", "n2", "n3"]);
}

#[test]
fn a_node_that_lost_its_disk_keeps_its_certificate() {
    let mut dev = Dev::start("--nodes 3 --ranges 2 --tls");
    dev.run("put key value").succeeds();
    dev.signal("n3", Signal::KILL);
    dev.wait_for_end("n3");
    fs::remove_dir_all(dev.text("n3", "data_dir")).unwrap();
    dev.revive("n3");
    let is_whole =
        || dev.json("status")["epoch"] != 1 && dev.ranges().iter().all(|range| range["moving"] == false);
    eventually("n3 is refilled", || is_whole().then_some(()));
    dev.signal("n2", Signal::KILL);
    assert_eq!(dev.run("get key").succeeds(), "value");
    dev.run_as("n3", "status").succeeds();
}

#[tokio::test]
async fn a_founding_that_names_another_cluster_is_not_found() {
    let dev = Dev::start("--nodes 3");
    let mut admin =
        tessera_client::admin_of(Some(tessera_model::ClusterId(1)), &dev.address(), None).unwrap();
    let refusal = admin.found(tessera_api::pb::FoundRequest::default()).await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::NotFound);
}
