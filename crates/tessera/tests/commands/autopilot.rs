use rustix::process::Signal;

use crate::harness::{Dev, eventually, strings};

#[test]
fn a_dead_nodes_ranges_become_whole_without_a_command() {
    let dev = Dev::start("--nodes 6 --ranges 6 --autopilot");
    dev.run("settings --repair-after 1s").succeeds();
    dev.run("put acct/5 value").succeeds();
    dev.signal("n2", Signal::KILL);
    let is_whole =
        |range: &serde_json::Value| !strings(&range["replicas"]).contains(&"n2") && range["moving"] == false;
    eventually("n2 is replaced", || dev.ranges().iter().all(is_whole).then_some(()));
    assert!(dev.run("status").succeeds().contains("quiet for longer than repair-after"));
    dev.signal("n3", Signal::KILL);
    assert_eq!(dev.run("get acct/5").succeeds(), "value");
}

#[test]
fn it_says_so_when_it_holds_back_for_a_zone() {
    let mut dev = Dev::start("--nodes 6 --ranges 6 --autopilot");
    let holding_back = |dev: &Dev| dev.json("status")["autopilot"]["holding_back"].as_str().map(String::from);
    for name in ["n3", "n6"] {
        dev.signal(name, Signal::KILL);
        dev.wait_for_end(name);
    }
    assert_eq!(eventually("it holds back", || holding_back(&dev)), "2 of the 2 nodes in zone z3 are quiet");
    dev.revive("n3");
    eventually("it goes on", || holding_back(&dev).is_none().then_some(()));
}

#[test]
fn a_busy_range_is_split_and_merged_again_when_it_has_cooled() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    assert_eq!(dev.json("status")["autopilot"]["on"], false);
    dev.run("settings --split on --range-load 16").succeeds();
    let mut load =
        dev.spawn("bench transfer --accounts 1000 --skew uniform --rate 300 --seconds 100".split(' '));
    eventually("the range is split", || (dev.ranges().len() > 2).then_some(()));
    load.stop();
    dev.run("settings --split paused --merge on --range-load 10000 --merge-after 0s --ranges-per-node 0")
        .succeeds();
    eventually("the ranges are merged", || (dev.ranges().len() == 2).then_some(()));
}
