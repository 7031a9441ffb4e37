//! What the audit log takes, and how much of it.

use std::time::Instant;

use rustix::process::Signal;
use serde_json::Value;
use tessera_api::pb;
use tessera_api::pb::change_request::Change;
use tessera_api::pb::store_client::StoreClient;
use tessera_client::Tls;
use tonic::Code;
use uuid::Uuid;

use crate::folders::{await_status, life_of};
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
    await_status(&dev, "4 of 4 nodes serving");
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

#[test]
fn an_admins_lines_have_every_key_whole() {
    let dev = Dev::start("--nodes 3 --ranges 1 --tls");
    let keys = ["a", "b", "c"].map(|letter| letter.repeat(4000));
    let adds = keys.each_ref().map(|key| format!("add {key} 1"));
    dev.spawn(["txn"].into_iter().chain(adds.iter().map(String::as_str))).wait().succeeds();
    dev.run(&format!("range split {}", keys[1])).succeeds();
    dev.run(&format!("purge --prefix {}", keys[2])).succeeds();
    for words in [
        adds.map(|add| add.replace(" 1", "")).join(", "),
        format!("split {}", keys[1]),
        format!("prefix {}", keys[2]),
    ] {
        let is_logged = |name| dev.log(name).contains(&words);
        eventually(&words[..10], || ["n1", "n2", "n3"].into_iter().any(is_logged).then_some(()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_admins_writes_are_logged_without_values_and_a_flood_of_them_is_counted() {
    let dev = Dev::start("--nodes 3 --ranges 1 --tls -- --log-format json --log warn");
    dev.certify("admin alice");
    dev.certify("read-write wallet --prefix acct/");
    let lines_of = |who: &str| {
        let logs = ["n1", "n2", "n3"].map(|name| dev.log(name)).concat();
        let lines = logs.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        Vec::from_iter(lines.filter(|line| line["target"] == "audit" && line["who"] == who))
    };
    dev.run_as("wallet", "put acct/1 5").succeeds();
    dev.run_as("alice", "get acct/1").succeeds();
    let (uuid, alice) = (Uuid::now_v7().to_string(), dev.certs("alice"));
    let steps = ["txn", "put acct/1 secret", "get acct/3", "delete acct/2"];
    dev.spawn(steps.into_iter().chain(["--id", "acct/1", &uuid, "--certs", alice.to_str().unwrap()]))
        .wait()
        .succeeds();
    for line in eventually("it is logged", || Some(lines_of("alice (admin)")).filter(|it| !it.is_empty())) {
        let told = ["message", "action", "home", "uuid"].map(|field| line[field].as_str().unwrap());
        assert_eq!(told, ["write", "put acct/1, delete acct/2", "acct/1", &uuid]);
        assert!(!line.to_string().contains("secret"));
    }
    assert_eq!(lines_of("wallet (read-write)"), [Value::Null; 0]);

    dev.certify("admin bob");
    let began = Instant::now();
    delete_1500_times(&dev, "bob").await;
    let written = eventually("every write has a line, or is counted in one", || {
        let lines = lines_of("bob (admin)");
        let written = lines.iter().filter(|line| line["message"] == "write").count() as u64;
        (written + lines.iter().filter_map(|line| line["omitted"].as_u64()).sum::<u64>() == 1500)
            .then_some(written)
    });
    assert!((1000..=1000 * (1 + began.elapsed().as_secs() / 60)).contains(&written), "{written}");
}

async fn delete_1500_times(dev: &Dev, admin: &str) {
    let tls = Tls::load(dev.certs(admin)).unwrap();
    let mut store = StoreClient::new(tessera_client::channel(&dev.address(), Some(&tls)).unwrap());
    for _ in 0..1500 {
        let id = pb::RequestId { home_key: "k".into(), uuid: Uuid::now_v7().as_bytes().to_vec().into() };
        let delete =
            pb::Operation { kind: Some(pb::operation::Kind::Delete(pb::Delete { key: "k".into() })) };
        _ = store
            .transact(pb::TransactRequest { id: Some(id), guards: vec![], operations: vec![delete] })
            .await;
    }
}

/// An open bug.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "some writes were only counted"]
async fn a_flood_of_writes_hides_none() {
    let dev = Dev::start("--nodes 3 --ranges 1 --tls -- --log-format json");
    delete_1500_times(&dev, "admin").await;
    let lines = || dev.log("n1").matches("delete k").count();
    eventually("all are told of", || (lines() == 1500 || dev.log("n1").contains("omitted")).then_some(()));
    assert_eq!(lines(), 1500, "some writes were only counted");
}
