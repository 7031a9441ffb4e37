//! Finding out where the time of a slow request went.
#![cfg(target_os = "linux")]

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tessera_api::pb;
use tonic::Code;
use uuid::Uuid;

use crate::harness::{Dev, eventually, preload, strings, tessera};
use crate::shortages::get;

/// Its syncs take 100 ms for as long as the folder is kept.
fn with_slow_syncs(options: &str) -> (Dev, TempDir) {
    let folder = TempDir::new().unwrap();
    let (library, switch) = (preload("slow_sync", folder.path()), folder.path().join("slow"));
    let dev = Dev::start_with(options, &[("LD_PRELOAD", &library), ("SLOW_SYNC", switch.to_str().unwrap())]);
    std::fs::write(switch, "").unwrap();
    (dev, folder)
}

fn each(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn ms<'a>(spent: impl Iterator<Item = &'a Value>) -> f64 {
    spent.map(|one| one["ms"].as_f64().unwrap()).sum()
}

#[test]
fn a_slow_transaction_is_found_through_any_node_and_names_the_syncs() {
    let (mut dev, _slow) = with_slow_syncs("--nodes 4 --ranges 1");
    let (holders, _) = dev.placement(&dev.ranges()[0]);
    let uuid = Uuid::now_v7().to_string();
    dev.spawn(["txn", "put key 1", "--id", "key", &uuid]).wait().succeeds();
    for via in ["n1", "n4"] {
        dev.via = via;
        let trace = eventually("the nodes answer in time", || {
            let found =
                serde_json::from_str::<Value>(&dev.run(&format!("trace {uuid} --json")).stdout).ok()?;
            let trace = each(&found["traces"]).find(|trace| trace["answer"] == "committed")?;
            holders.iter().all(|name| trace["nodes"][name].is_object()).then(|| trace.clone())
        });
        assert_eq!(strings(&trace["keys"])[0], "key");
        assert!((ms(each(&trace["stages"])) - trace["took_ms"].as_f64().unwrap()).abs() < 0.1, "{trace}");
        assert!(ms(each(&trace["stages"]).filter(|stage| stage["on"] == "quorum")) >= 100.0, "{trace}");
        let events = Vec::from_iter(each(&each(&trace["attempts"]).last().unwrap()["events"]));
        assert!(events.iter().filter(|event| event["what"] == "part").count() >= 2, "{trace}");
        let votes = events.iter().filter(|event| event["what"].as_str().unwrap().ends_with("vote"));
        let waits = votes.map(|vote| &trace["nodes"][vote["node"].as_str().unwrap()]["longest"]);
        let syncs = Vec::from_iter(waits.map(|waits| ms(each(waits).filter(|wait| wait["on"] == "sync"))));
        assert!(syncs.len() >= 2 && syncs.iter().all(|&sync| sync >= 100.0), "{trace}");
    }
    eventually("it is listed", || dev.run("trace").stdout.contains(&uuid).then_some(()));
    eventually("it is too old", || dev.run("trace --since 1ms").stdout.contains("No request").then_some(()));

    dev.signal("n2", Signal::KILL);
    dev.wait_for_end("n2");
    let missing = dev.run(&format!("trace {}", Uuid::now_v7()));
    assert!(missing.stderr.contains("n2"), "{missing:?}");
    missing.fails(4, "no trace of");
    tessera("trace 17").fails(2, "invalid value");
}

#[test]
fn a_queue_is_named_by_its_key_and_the_stages_of_a_sample_are_exported() {
    let dev = Dev::start_with("--nodes 3 --ranges 3", &[("TESSERA_TRACE_AFTER", "1ms")]);
    let key = eventually("a transfer has stood in a queue", || {
        dev.run("bench transfer --accounts 100 --skew merchant --exact-adds --seconds 1 --timeout 60")
            .succeeds();
        let found = dev.json("trace --full --limit 50");
        let nodes = each(&found["traces"]).flat_map(|trace| trace["nodes"].as_object().unwrap().values());
        let mut queues = nodes.flat_map(|node| each(&node["held_up"])).filter(|wait| wait["on"] == "queue");
        queues.find_map(|queue| Some(queue["key"].as_str()?.to_owned()))
    });
    assert!(key.starts_with("acct/"), "{key}");

    let scrape = |name| get(dev.text(name, "http").rsplit(':').next()?.parse().ok()?, "/metrics");
    let metrics = ["n1", "n2", "n3"].map(|name| scrape(name).unwrap()).concat();
    let total = |series: &str| -> f64 {
        let values = metrics.lines().filter_map(|line| line.strip_prefix(&format!("tessera_{series} ")));
        values.map(|value| value.parse::<f64>().unwrap()).sum()
    };
    let sampled = total(r#"stage_seconds_count{stage="inbox"}"#);
    assert!(sampled > 0.0 && sampled < total("request_duration_seconds_count"));
    for stage in ["inbox", "quorum", "parts", "answer"] {
        assert!(total(&format!(r#"stage_seconds_sum{{stage="{stage}"}}"#)) > 0.0, "{stage}");
    }
    for wait in ["turn", "sending", "socket", "lag", "hop", "sync"] {
        assert!(total(&format!(r#"wait_seconds_sum{{wait="{wait}"}}"#)) > 0.0, "{wait}");
    }
}

#[tokio::test]
async fn traces_are_not_for_applications_and_bad_ids_are_refused() {
    let dev = Dev::start("--nodes 3 --ranges 1 --tls");
    dev.certify("read-write wallet --prefix acct/");
    dev.run_as("wallet", "trace").fails(8, "may not inspect");
    for (holder, code) in [("wallet", Code::PermissionDenied), ("admin", Code::InvalidArgument)] {
        let tls = tessera_client::Tls::load(dev.certs(holder)).unwrap();
        let mut admin = tessera_client::admin(&dev.address(), Some(&tls)).unwrap();
        let trace = admin.trace(pb::TraceRequest { uuid: "short".into(), ..Default::default() }).await;
        let waits =
            admin.waits(pb::WaitsRequest { attempts: vec!["short".into()], ..Default::default() }).await;
        assert_eq!([trace.unwrap_err().code(), waits.unwrap_err().code()], [code; 2]);
    }
}
