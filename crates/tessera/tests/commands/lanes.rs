//! Nodes whose turns fork into lanes, on real threads.
#![cfg(target_os = "linux")]

use rustix::process::Signal;

use crate::harness::{Dev, Process, eventually, strings, tessera};
use crate::shortages::get;

/// It fails unless its audit of every account is clean.
const BURST: &str = "bench transfer --accounts 2000 --clients 512 --skew uniform --seconds 1 --timeout 60";

/// `None` until the node answers.
fn forks_of_n1(dev: &Dev) -> Option<u64> {
    let port = dev.text("n1", "http").rsplit(':').next()?.parse().ok()?;
    let metrics = get(port, "/metrics")?;
    metrics
        .lines()
        .find_map(|line| line.strip_prefix(r#"tessera_events_total{event="turn_forked"} "#)?.parse().ok())
}

#[track_caller]
fn load_until_n1_forks(dev: &Dev) {
    eventually("a turn forks", || {
        dev.run(BURST).succeeds();
        forks_of_n1(dev).filter(|&forks| forks > 0)
    });
}

#[test]
fn a_node_forks_only_under_load_and_restarts_with_another_number_of_lanes() {
    let dev = Dev::start_with("--nodes 3 --ranges 6", &[("TESSERA_LANES", "3")]);
    (0..5).for_each(|_| _ = dev.run("put key value").succeeds());
    assert_eq!(forks_of_n1(&dev), Some(0));
    load_until_n1_forks(&dev);

    dev.signal("n1", Signal::KILL);
    dev.wait_for_end("n1");
    let node = dev.node("n1");
    let _n1 = Process::start_with(strings(&node["argv"]).into_iter().skip(1), &[("TESSERA_LANES", "2")]);
    eventually("n1 serves again", || (dev.run("get key").code == Some(0)).then_some(()));
    load_until_n1_forks(&dev);
    dev.run("check").succeeds();
}

#[test]
fn a_node_has_one_to_eight_lanes() {
    ["0", "9"].into_iter().for_each(|count| tessera(&format!("serve --lanes {count}")).fails(2, "1..=8"));
}
