use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Dev, Process, eventually, free_ports, tessera};

const TRANSFER: &str = "bench transfer --rate 500 --accounts";

#[track_caller]
fn assert_clean(report: &Value) {
    assert_eq!((&report["audit"], &report["errors"]), (&"ok".into(), &0.into()), "{report}");
    assert!(report["longest_wait_ms"].is_number(), "{report}");
}

#[test]
fn runs_of_any_size_share_a_cluster_until_a_balance_is_tampered_with() {
    let dev = Dev::start("--nodes 3 --ranges 4");
    assert_eq!(dev.json("bench read --accounts 1000 --seconds 0.3 --rate 500")["wrong_answers"], 0);
    for rest in ["1000", "1000 --skew merchant", "1500 --legs 10 --statements-per-second 50"] {
        assert_clean(&dev.json(&format!("{TRANSFER} {rest} --seconds 0.5")));
    }
    dev.run("put acct/50000000 nonsense").succeeds();
    dev.run(&format!("{TRANSFER} 1000 --seconds 0.1")).fails(1, "are wrong");
}

#[test]
fn parts_agree_on_one_result() {
    let dev = Dev::start("--nodes 3 --ranges 4");
    let line = |part| format!("{TRANSFER} 5000 --seconds 1 --run shared --part {part}/3 --json");
    let parts = [1, 2, 3].map(|part| dev.spawn(line(part).split(' ')));
    let reports = parts.map(|mut part| part.wait().succeeds());
    assert!(reports.iter().all(|report| *report == reports[0]));
    assert_clean(&serde_json::from_str(&reports[0]).unwrap());
    dev.run(&line(1)).fails(1, "choose a new --run");
}

#[test]
fn a_run_outlives_the_node_that_it_was_pointed_at() {
    let dev = Dev::start("--nodes 5 --ranges 8");
    let mut bench = dev.spawn(format!("{TRANSFER} 1000 --seconds 3 --moves-per-second 2 --json").split(' '));
    eventually("transfers flow", || bench.stderr().contains("commits/s").then_some(()));
    dev.signal("n1", Signal::KILL);
    assert_clean(&serde_json::from_str(&bench.wait().succeeds()).unwrap());
}

#[test]
fn an_account_that_no_run_opened_is_left_alone_and_the_rest_are_opened_only_once() {
    let dev = Dev::start("--nodes 3 --ranges 4");
    dev.run("put acct/50000000 0").succeeds();
    for line in [&format!("{TRANSFER} 5000 --seconds 0.1"), "bench read --accounts 2000 --seconds 0.1"] {
        dev.run(line).fails(1, "acct/50000000 exists");
        assert_eq!(dev.run("get acct/50000000").succeeds(), "0");
    }
    dev.run("delete acct/50000000").succeeds();
    assert!(dev.run("scan --prefix bench/folders/").succeeds().contains("5000/3750"));
    assert_clean(&dev.json(&format!("{TRANSFER} 5000 --seconds 0.1")));
    for prefix in
        ["acct/00000000.bench/batches", "acct/75000000.bench/batches", "bench/batches", "bench/folders"]
    {
        assert_eq!(dev.run(&format!("scan --prefix {prefix}/5000/")).succeeds(), "", "a note was left");
    }
}

#[test]
fn a_cluster_that_dev_did_not_make_is_written_to_only_when_told() {
    let (folder, first) = (tempfile::tempdir().unwrap(), free_ports());
    let addresses = [0, 3, 6].map(|offset| format!("127.0.0.1:{}", first + offset));
    let _nodes = [0, 1, 2].map(|node| {
        let (data, address) = (folder.path().join(node.to_string()), &addresses[node]);
        Process::start(
            format!("serve --name n{node} --data-dir {} --listen {address}", data.display()).split(' '),
        )
    });
    let run = |line: &str| tessera(&format!("{line} --addr {}", addresses.join(",")));
    run("init").succeeds();
    let transfer = format!("{TRANSFER} 100 --seconds 0.1");
    for line in [&transfer, "bench read"] {
        run(line).fails(4, "--any-cluster");
    }
    assert_eq!(
        ["acct/", "bench/"].map(|prefix| run(&format!("scan --prefix {prefix}")).succeeds()),
        ["", ""]
    );
    run(&format!("{transfer} --any-cluster")).succeeds();
}
