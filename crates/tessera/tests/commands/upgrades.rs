//! Clusters that begin at an older version. `scripts/upgrade/roll.py` mixes in the releases that speak no newer one.

use std::fs;

use serde_json::json;

use crate::folders::{await_status, kill};
use crate::harness::{Dev, eventually, tessera};

fn formats(dev: &Dev, name: &str) -> [u32; 2] {
    ["FORMAT", "current/FORMAT"].map(|file| {
        let text = fs::read_to_string(format!("{}/{file}", dev.text(name, "data_dir"))).unwrap();
        text.strip_prefix("tessera data folder, format ").unwrap().trim_end().parse().unwrap()
    })
}

fn has_tiers(dev: &Dev, name: &str) -> bool {
    fs::exists(format!("{}/current/store/has-tiers", dev.text(name, "data_dir"))).unwrap()
}

#[test]
fn a_new_cluster_begins_at_the_newest_version() {
    assert!(tessera("--version").succeeds().ends_with("(cluster versions 9 to 11)"));
    tessera("dev --cluster-version 8").fails(2, "speaks cluster versions 9 to 11");
    let dev = Dev::start("--nodes 3");
    let status = dev.json("upgrade status");
    assert_eq!((&status["version"], &status["can_finalize"]), (&json!(11), &json!(false)));
    assert_eq!(dev.json("upgrade finalize"), status);
    assert_eq!(formats(&dev, "n2"), [11, 11]);
}

#[test]
fn a_cluster_is_finalized_under_load() {
    finalize_under_load(9);
    finalize_under_load(10);
}

#[test]
fn finalizing_keeps_the_settings() {
    let dev = Dev::start("--nodes 3 --cluster-version 9");
    let mut settings = dev.json("settings --verify-all-writes false --range-size 2GiB --range-load 5000");
    assert_eq!(dev.json("upgrade finalize")["version"], 11);
    let after = dev.json("settings");
    settings["epoch"] = after["epoch"].clone();
    assert_eq!((&settings["verify_all_writes"], &after), (&json!(false), &settings));
}

fn finalize_under_load(from: u32) {
    let dev = Dev::start(&format!("--nodes 4 --cluster-version {from}"));
    let status = dev.json("upgrade status");
    assert_eq!((&status["version"], &status["can_finalize"]), (&json!(from), &json!(true)));
    assert_eq!(
        (&status["nodes"][3]["name"], &status["nodes"][3]["newest_version"]),
        (&json!("n4"), &json!(11))
    );

    let mut load =
        dev.spawn("bench transfer --accounts 100 --rate 300 --seconds 3 --moves-per-second 2".split(' '));
    eventually("transfers commit", || load.stderr().contains("commits/s").then_some(()));
    assert_eq!(formats(&dev, "n2"), [from; 2]);
    assert_eq!(has_tiers(&dev, "n2"), from >= 10);
    assert_eq!(dev.json("upgrade finalize")["version"], 11);
    load.wait().succeeds();
    assert_eq!(dev.json("status")["cluster_version"], 11);
    eventually("the folder shuts older releases out", || (formats(&dev, "n2") == [11, 11]).then_some(()));
    eventually("its store has tiers", || has_tiers(&dev, "n2").then_some(()));
}

#[test]
fn a_node_that_is_down_must_be_named_and_follows_when_it_is_back() {
    let mut dev = Dev::start("--nodes 3 --cluster-version 9");
    kill(&dev, "n3");
    assert_eq!(dev.json("upgrade status")["can_finalize"], false);
    dev.refuses("upgrade finalize", 4, "do not answer: n3");
    dev.refuses("upgrade finalize --without n2", 4, "do not answer: n3");
    dev.refuses("upgrade finalize --without n3,n9", 4, "there is no node n9");
    dev.run("upgrade finalize --without n3").succeeds();
    dev.run("put a 1").succeeds();
    assert_eq!(formats(&dev, "n3"), [9, 9]);

    dev.revive("n3");
    await_status(&dev, "3 of 3 nodes serving");
    dev.via = "n3";
    assert_eq!(dev.run("get a").succeeds(), "1");
    assert_eq!(formats(&dev, "n3"), [11, 11]);
}
