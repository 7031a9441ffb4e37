use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Dev, eventually};

const TRANSFER: &str = "bench transfer --rate 500 --accounts";

#[track_caller]
fn assert_clean(report: &Value) {
    assert_eq!((&report["audit"], &report["errors"]), (&"ok".into(), &0.into()), "{report}");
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
