//! Makes every call of `admin.proto` in every role. A call that is not listed here must be an admin's, and audited.

use futures_util::stream;
use prost::Message;
use rustix::process::Signal;
use serde_json::Value;
use tessera_api::pb;
use tessera_client::Tls;
use tonic::Code;
use tonic::codegen::http;
use tonic::transport::Channel;
use tower::ServiceExt;

use crate::attacks::Target;
use crate::harness::{Dev, Process, eventually, free_ports, strings, tessera};

const HOLDERS: [&str; 5] = ["n2", "oncall", "wallet", "reader", "feed1"];
/// The calls that are not logged, each with how many of the holders may make it.
const QUESTIONS: [(&str, usize); 12] = [
    ("Admin/Routing", 5),
    ("Admin/Identify", 2),
    ("Admin/Status", 2),
    ("Admin/Report", 2),
    ("Admin/Top", 2),
    ("Gateway/Tunnel", 2),
    ("Admin/Stuck", 1),
    ("Admin/Trace", 1),
    ("Admin/Waits", 1),
    ("Admin/Flaws", 1),
    ("Admin/Confirm", 0),
    ("Admin/Prove", 0),
];

fn start() -> Dev {
    let dev = Dev::start("--nodes 3 --ranges 1 --tls -- --log-format json --log warn");
    for line in [
        "watch oncall",
        "read-write wallet --prefix a/",
        "read-only reader --prefix a/",
        "feed feed1 --host localhost",
    ] {
        dev.certify(line);
    }
    dev
}

fn calls() -> Vec<String> {
    let (mut service, mut calls) = ("", vec![]);
    for line in include_str!("../../../../proto/admin.proto").lines() {
        match Vec::from_iter(line.trim().split([' ', '(']))[..] {
            ["service", name, ..] => service = name,
            ["rpc", name, ..] => calls.push(format!("{service}/{name}")),
            _ => {}
        }
    }
    assert!(calls.len() > QUESTIONS.len());
    calls
}

fn askers(call: &str) -> Option<usize> {
    QUESTIONS.iter().find(|(name, _)| *name == call).map(|&(_, askers)| askers)
}

fn channel(dev: &Dev, holder: &str) -> Channel {
    tessera_client::channel(&dev.address(), Some(&Tls::load(dev.certs(holder)).unwrap())).unwrap()
}

/// Sends an empty message.
async fn code_of(channel: &Channel, path: &str) -> Code {
    code_for(channel, path, vec![0; 5]).await
}

/// A failure comes in the headers.
async fn code_for(channel: &Channel, path: &str, message: Vec<u8>) -> Code {
    let request = http::Request::post(path).header("content-type", "application/grpc");
    let request = request.body(tonic::body::Body::new(String::from_utf8(message).unwrap())).unwrap();
    let response = channel.clone().oneshot(request).await.unwrap();
    tonic::Status::from_header_map(response.headers()).map_or(Code::Ok, |status| status.code())
}

fn messages_about(holder: &str, log: &str) -> Vec<String> {
    let lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let its = lines.filter(|line| line["who"].as_str().is_some_and(|who| who.starts_with(holder)));
    its.map(|line| line["message"].as_str().unwrap().into()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_call_is_denied_to_other_roles_and_each_denial_is_logged() {
    let dev = start();
    for (rank, holder) in HOLDERS.into_iter().enumerate() {
        let (channel, mut denials) = (channel(&dev, holder), vec![]);
        for call in calls() {
            let is_denied = code_of(&channel, &format!("/tessera.v1.{call}")).await == Code::PermissionDenied;
            assert_eq!(is_denied, rank >= askers(&call).unwrap_or(0), "{holder} calls {call}");
            denials.extend(is_denied.then_some("denied"));
        }
        eventually("each denial has its line", || {
            (messages_about(holder, &dev.log("n1")) == denials).then_some(())
        });
    }
}

/// An empty row takes two bytes on the wire, and a hundred once it is decoded.
#[tokio::test(flavor = "multi_thread")]
async fn a_denied_call_is_not_decoded() {
    const BYTES: usize = 16 << 20;
    let dev = start();
    let row = pb::MendRequest { rows: vec![Default::default()], ..Default::default() }.encode_to_vec();
    let message = [&[0][..], &(BYTES as u32).to_be_bytes(), &row.repeat(BYTES / row.len())].concat();
    let node = Target::new(dev.node("n1"), None);
    let before = node.mebibytes("VmHWM");
    let code = code_for(&channel(&dev, "reader"), "/tessera.v1.Admin/Mend", message).await;
    assert_eq!(code, Code::PermissionDenied);
    assert!(node.mebibytes("VmHWM") < before + 200, "{} MiB after {before}", node.mebibytes("VmHWM"));
    dev.wait_for_log("n1", r#""action":"Mend""#);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_admin_is_denied_every_call() {
    let dev = start();
    dev.certify("admin alice");
    dev.run("cert revoke alice").succeeds();
    eventually("n1 knows", || (dev.run_as("alice", "status").code == Some(8)).then_some(()));
    let others =
        ["/grpc.health.v1.Health/Check", "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"];
    for path in calls().iter().map(|call| format!("/tessera.v1.{call}")).chain(others.map(String::from)) {
        assert_eq!(code_of(&channel(&dev, "alice"), &path).await, Code::PermissionDenied, "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_action_has_its_two_lines_and_none_runs_without_the_first() {
    let dev = start();
    dev.certify("admin alice");
    let alice = channel(&dev, "alice");
    for call in calls() {
        let earlier = messages_about("alice", &dev.log("n1")).len();
        let end = match code_of(&alice, &format!("/tessera.v1.{call}")).await {
            Code::Ok => "done",
            Code::Unavailable => "unconfirmed",
            Code::Unimplemented => panic!("the gate does not know {call}"),
            _ => "failed",
        };
        let expected = if askers(&call).is_some() { vec![] } else { vec!["asked", end] };
        assert_eq!(messages_about("alice", &dev.log("n1"))[earlier..], expected, "{call}");
    }

    dev.run(&format!("backup start --to file://{}/archive", dev.folder().display())).succeeds();
    dev.signal("n1", Signal::TERM);
    drop(alice);
    dev.wait_for_end("n1");
    let _n1 = Process::start_with_a_full_log(strings(&dev.node("n1")["argv"]).into_iter().skip(1));
    eventually("n1 serves", || (dev.run("put a/1 1").code == Some(0)).then_some(()));
    let alice = channel(&dev, "alice");
    for call in [calls(), calls()].concat() {
        let is_refused = code_of(&alice, &format!("/tessera.v1.{call}")).await == Code::ResourceExhausted;
        assert_eq!(is_refused, askers(&call).is_none(), "{call}");
    }
    for line in ["backup now --base", "backup now --base", "check"] {
        dev.run(line).succeeds();
    }
}

/// An empty node outside the dev cluster's folder, and its address.
fn serve_alone(dev: &Dev, name: &str, folder: &tempfile::TempDir, options: &str) -> (Process, String) {
    let (address, root) = (format!("127.0.0.1:{}", free_ports()), folder.path().display());
    dev.certify(&format!("node {name} --host 127.0.0.1"));
    let line =
        format!("serve --name {name} --small --data-dir {root}/{name} --listen {address} --log-format json");
    let node = Process::start(format!("{line} --certs {}{options}", dev.certs(name).display()).split(' '));
    eventually("the node is empty", || node.stderr().contains("waiting for a place").then_some(()));
    (node, address)
}

#[test]
fn the_log_says_from_where_a_restore_was_asked_for_and_how_it_ended() {
    let dev = start();
    let url = format!("file://{}/archive", dev.folder().display());
    dev.run(&format!("backup start --to {url}")).succeeds();
    for (options, code, end) in [(String::new(), 4, "failed"), (format!(" --archives {url}"), 0, "done")] {
        let folder = tempfile::TempDir::new().unwrap();
        let nodes = ["m1", "m2", "m3"].map(|name| serve_alone(&dev, name, &folder, &options));
        let addresses = nodes.each_ref().map(|(_, address)| address.as_str()).join(",");
        let ended = tessera(&format!(
            "init --ranges 1 --restore {url} --addr {addresses} --certs {}",
            dev.certs("admin").display()
        ));
        assert_eq!(ended.code, Some(code), "{ended:?}");
        // The command ends at the first refusal, and asks the others no more.
        let log = nodes
            .iter()
            .map(|(node, _)| node.stderr())
            .find(|log| log.contains(&format!(r#""{end}""#)))
            .unwrap();
        let lines =
            Vec::from_iter(log.lines().filter(|line| line.contains(&format!("init --restore {url}"))));
        assert_eq!(messages_about("admin", &lines.join("\n")), ["asked", end]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_cannot_tell_a_node_that_it_is_one_of_tessera_dev() {
    let (mut dev, folder) = (start(), tempfile::TempDir::new().unwrap());
    let url = format!("file://{}/archive", folder.path().display());
    let (_node, address) = serve_alone(&dev, "m1", &folder, "");
    let tls = Tls::load(dev.certs("admin")).unwrap();
    let mut admin = tessera_client::admin(&address, Some(&tls)).unwrap();
    let order = pb::LoadRequest { url: url.clone(), development: true, ..Default::default() };
    let refusal = loop {
        if let Err(refusal) = admin.load(order.clone()).await {
            break refusal;
        }
    };
    assert!(refusal.message().contains("does not accept"), "{refusal}");

    // Only their map now says so.
    let nodes = dev.nodes();
    dev.stop();
    std::fs::remove_file(dev.folder().join("dev.json")).unwrap();
    let _nodes =
        Vec::from_iter(nodes.iter().map(|node| Process::start(strings(&node["argv"]).into_iter().skip(1))));
    eventually("they serve", || (dev.run("put a/1 1").code == Some(0)).then_some(()));
    dev.run(&format!("backup start --to {url}")).fails(4, "does not accept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_s_tunnels_leave_room_for_an_admin_s() {
    use futures_util::StreamExt;
    let dev = start();
    dev.signal("n1", Signal::TERM);
    dev.wait_for_end("n1");
    let mut line = strings(&dev.node("n1")["argv"]).into_iter().map(String::from).collect::<Vec<_>>();
    line.push("--caller-memory=384MiB".into());
    let _n1 = Process::start_with_open_files(line[1..].iter().map(String::as_str), 1024);
    eventually("n1 serves", || (dev.run("put a/1 1").code == Some(0)).then_some(()));
    let open = async |channel: &Channel| {
        let first = pb::TunnelRequest { client_address: dev.text("n2", "addr"), ..Default::default() };
        pb::gateway_client::GatewayClient::new(channel.clone())
            .tunnel(stream::iter([first]).chain(stream::pending()))
            .await
    };
    let (watcher, mut held) = (channel(&dev, "oncall"), vec![]);
    for _ in 0..200 {
        held.push(open(&watcher).await);
    }
    let admin = channel(&dev, "admin");
    for _ in 0..60 {
        held.push(Ok(open(&admin).await.unwrap()));
    }
}
