//! Nodes that start together, and at first hear only some of their peers.

use std::time::Instant;

use tessera_api::pb::change_request::Change;
use tonic::Code;

use super::*;

fn start_six() -> Dev {
    Dev::start("--nodes 6 --zones 3 --ranges 12 --tls")
}

fn stop(dev: &Dev, names: &[&str]) {
    names.iter().for_each(|name| dev.signal(name, Signal::TERM));
    names.iter().for_each(|name| dev.wait_for_end(name));
}

fn a_drain(name: &str) -> pb::ChangeRequest {
    pb::ChangeRequest { change: Some(Change::Drain(name.into())), ..Default::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_zone_that_has_heard_only_itself_takes_no_write_and_no_change() {
    let mut dev = start_six();
    dev.certify("read-write wallet --prefix acct/");
    dev.certify("admin alice");
    let (zone, others) = (["n1", "n4"], ["n2", "n3", "n5", "n6"]);
    dev.via = "n2";
    stop(&dev, &zone);
    dev.run("cert revoke wallet").succeeds();
    dev.run("cert revoke alice").succeeds();
    others.iter().for_each(|name| dev.signal(name, Signal::STOP));
    let _zone = zone.map(|name| dev.start_again(name));

    let (address, tls) = (dev.text("n1", "addr"), |holder| Tls::load(dev.certs(holder)).ok());
    let store = StoreClient::new(tessera_client::channel(&address, tls("wallet").as_ref()).unwrap());
    let admin = |name| tessera_client::admin(&dev.text(name, "addr"), tls("alice").as_ref()).unwrap();
    for name in zone {
        let has_map = async || admin(name).status(pb::StatusRequest::default()).await.is_ok();
        timeout(PATIENCE, async { while !has_map().await {} }).await.unwrap();
    }
    let put = async || store.clone().transact(a_put()).await.unwrap_err();
    let drain = async || admin("n1").change(a_drain("n6")).await.unwrap_err();
    let (first, began) = (put().await, Instant::now());
    // The change waits for the peers, which outlasts the node's wait for the system range.
    let (drained, last) = (drain().await, put().await);
    others.iter().for_each(|name| dev.signal(name, Signal::CONT));
    let not_serving = tessera_model::Failure::NotServing.to_string();
    assert_eq!([first.message(), last.message()], [&not_serving; 2]);
    assert_eq!(drained.code(), Code::Aborted, "{drained:?}");
    assert!(began.elapsed() >= Duration::from_secs(5), "the change did not wait for the peers");

    let denied =
        async { while [put().await, drain().await].iter().any(|it| it.code() != Code::PermissionDenied) {} };
    timeout(PATIENCE, denied).await.unwrap();
    assert_eq!(dev.run("scan --prefix acct/").succeeds(), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_starts_without_the_system_range_serves_a_range_that_has_a_majority() {
    let dev = Dev::start("--nodes 6 --zones 3 --ranges 1 --tls");
    let find = |is_system| dev.ranges().into_iter().find(|it| it["system"].is_null() != is_system).unwrap();
    let (system, id) = (find(true), find(false)["id"].clone());
    // The system range is on five nodes. Once the sixth has the rows, three of those can stop.
    let sixth = &dev.placement(&system).1[0];
    let holders = dev.placement(&find(false)).0;
    if !holders.contains(sixth) {
        let from = holders.iter().find(|it| dev.text(it, "zone") == dev.text(sixth, "zone")).unwrap();
        dev.run(&format!("range move {id} --from {from} --to {sixth}")).succeeds();
    }
    let others = dev.placement(&find(false)).1;
    assert_eq!(others.iter().filter(|it| *it != sixth).count(), 3);
    others.iter().for_each(|name| stop(&dev, &[name]));
    stop(&dev, &[sixth]);
    let _node = dev.start_again(sixth);
    let tls = Tls::load(dev.certs("admin")).ok();
    let mut store =
        StoreClient::new(tessera_client::channel(&dev.text(sixth, "addr"), tls.as_ref()).unwrap());
    timeout(PATIENCE, async { while store.transact(a_put()).await.is_err() {} }).await.unwrap();
}
