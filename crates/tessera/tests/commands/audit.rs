//! What the audit log takes, and how much of it.

use std::time::Instant;

use rustix::process::Signal;
use tessera_api::pb;
use tessera_api::pb::change_request::Change;
use tessera_client::Tls;
use tonic::Code;

use crate::folders::life_of;
use crate::harness::{Dev, Process, eventually, strings};

#[tokio::test]
async fn a_refused_caller_cannot_fill_the_log_on_one_connection_or_on_many() {
    let dev = Dev::start("--nodes 3 --tls");
    dev.certify("read-only pest --prefix none/");
    let (tls, began) = (Tls::load(dev.certs("pest")).unwrap(), Instant::now());
    for _ in 0..200 {
        let mut admin = tessera_client::admin(&dev.address(), Some(&tls)).unwrap();
        for _ in 0..5 {
            let split =
                pb::ChangeRequest { change: Some(Change::Split(vec![1; 1000].into())), keepers: vec![] };
            assert_eq!(admin.change(split).await.unwrap_err().code(), Code::PermissionDenied);
        }
    }
    let lines = dev.log("n1").lines().filter(|line| line.contains("pest")).count() as u64;
    assert!((60..=60 * (1 + began.elapsed().as_secs() / 60)).contains(&lines), "{lines}");

    dev.run_as("n2", "range split acct/7").fails(8, "admin's certificate");
    assert!(dev.log("n1").contains("range split acct/7"));
}

#[test]
fn a_check_that_changes_nothing_is_logged() {
    let dev = Dev::start("--nodes 3 --tls");
    dev.run("check --dry-run").succeeds();
    let logs = ["n1", "n2", "n3"].map(|name| dev.log(name)).concat();
    let is_it = |line: &str| {
        line.contains(r#"audit: asked who="admin (admin)""#) && line.contains(r#"action="check""#)
    };
    assert!(logs.lines().any(is_it), "{logs}");
}

#[tokio::test]
async fn a_node_that_cannot_log_an_action_refuses_it_and_is_drained_through_another() {
    let dev = Dev::start("--nodes 4 --ranges 2");
    dev.signal("n1", Signal::TERM);
    dev.wait_for_end("n1");
    let _n1 = Process::start_with_a_full_log(strings(&dev.node("n1")["argv"]).into_iter().skip(1));
    eventually("n1 serves", || (dev.run("put a/alice 1").code == Some(0)).then_some(()));

    let split = pb::ChangeRequest { change: Some(Change::Split("unlogged".into())), keepers: vec![] };
    let refusal = tessera_client::admin(&dev.address(), None).unwrap().change(split).await.unwrap_err();
    assert_eq!(tessera_api::trusted_code(&refusal), Code::ResourceExhausted);
    dev.run(&format!("node trust n1 --life {}", life_of(&dev, "n1").await))
        .fails(4, "cannot write its audit log");

    dev.run("node drain n1").succeeds();
    let logs = ["n2", "n3", "n4"].map(|name| dev.log(name)).concat();
    assert!(logs.lines().any(|line| line.contains("audit: asked") && line.contains("node drain n1")));
    assert!(!dev.run("status --json").succeeds().contains("unlogged"));
}
