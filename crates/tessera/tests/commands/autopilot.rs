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

#[test]
fn busy_ranges_on_different_nodes_are_merged_but_not_across_an_operators_boundaries() {
    let dev = Dev::start("--nodes 6 --ranges 40 --split-at acct/1 --autopilot -- --gossip 100ms");
    for key in ["acct/50000000", "acct/50000001"] {
        dev.run(&format!("range split {key}")).succeeds();
    }
    dev.run("settings --merge-after 0s --ranges-per-node 2").succeeds();
    eventually("there are two ranges for each node", || {
        dev.run("bench transfer --accounts 1000 --rate 200 --seconds 3 --timeout 60").succeeds();
        (dev.ranges().len() <= 6 * 2 + 1).then_some(())
    });
    let kept = dev.ranges().into_iter().filter(|range| range["kept"] == true);
    assert_eq!(
        Vec::from_iter(kept.map(|range| range["start"].clone())),
        ["acct/1", "acct/50000000", "acct/50000001"]
    );
}

#[test]
fn the_limits_on_ranges_are_the_autopilots_until_an_operator_sets_them() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    let limits = |flags: &str| {
        let settings = dev.json(&format!("settings {flags}"));
        ["range_bytes_max", "range_bytes_auto", "range_load_auto"].map(|name| settings[name].to_string())
    };
    assert_eq!(limits("--range-load 500"), ["268435456", "true", "false"]);
    assert_eq!(limits("--range-size 1GiB --range-load auto"), ["1073741824", "false", "true"]);
    assert_eq!(limits("--range-size auto"), ["268435456", "true", "true"]);
    dev.refuses("settings --range-size 0", 2, "must be positive");
}

/// Writes until the only range is found to be beyond help, and returns the text of `status`.
fn write_until_indivisible(setting: &str, limit: &str, key: impl Fn(u32) -> String) -> String {
    let dev = Dev::start("--nodes 3 --ranges 1 -- --gossip 100ms");
    dev.run(&format!("settings --split on {setting}")).succeeds();
    let mut numbers = 0..;
    eventually("the range is named", || {
        for number in numbers.by_ref().take(10) {
            dev.run(&format!("put {} row", key(number))).succeeds();
        }
        let status = dev.run("status").succeeds();
        let ranges = dev.ranges();
        assert_eq!(ranges.len(), 2, "{ranges:?}");
        (ranges[0]["indivisible"] == limit && status.contains("cannot be split")).then_some(status)
    })
}

#[test]
fn keys_that_only_grow_are_named_and_not_split_for_their_load() {
    let status = write_until_indivisible("--range-load 1", "load", |number| format!("journal/{number:08}"));
    assert!(status.contains("keys that only grow"), "{status}");
}

#[test]
fn a_home_key_whose_outcomes_outgrow_a_range_is_named() {
    let status = write_until_indivisible("--range-size 1KiB", "bytes", |_| "counter".into());
    assert!(status.contains("a home key of its own"), "{status}");
}

#[test]
fn a_busy_payers_ledger_and_outcomes_are_split_off_behind_its_newest_rows() {
    let dev = Dev::start("--nodes 3 --ranges 1 -- --gossip 100ms");
    dev.run("settings --split on --range-size 128KiB").succeeds();
    let text = |value: &serde_json::Value| value.as_str().unwrap().to_owned();
    let payer = eventually("a ledger is split", || {
        dev.run("bench transfer --accounts 100 --skew payer --row-bytes 0 --rate 1500 --seconds 2")
            .succeeds();
        dev.ranges().iter().find_map(|range| Some(text(&range["start"]).rsplit_once("/f")?.0.to_owned()))
    });
    let is_small = |range: &serde_json::Value| range["bytes"].as_u64() <= Some(128 << 10);
    let ranges =
        eventually("all ranges are small", || Some(dev.ranges()).filter(|all| all.iter().all(is_small)));
    let newest = text(&dev.json(&format!("scan --prefix {payer}/ --limit 1"))["entries"][0]["key"]);
    let mut starts = ranges.iter().map(|range| text(&range["start"]));
    assert_eq!(starts.find(|start| payer < *start && *start <= newest), None);
}

#[cfg(target_os = "linux")]
#[test]
fn a_slow_machine_gives_ranges_to_a_faster_one_in_its_zone() {
    let folder = tempfile::TempDir::new().unwrap();
    let library = crate::harness::preload("slow_turns", folder.path());
    let variables = [("LD_PRELOAD", &*library), ("SLOW_TURNS", folder.path().to_str().unwrap())];
    let dev = Dev::start_with("--nodes 6 --ranges 24 --autopilot -- --gossip 250ms", &variables);
    std::fs::write(folder.path().join(dev.node("n2")["pid"].to_string()), "").unwrap();
    let node = |name: &str| {
        dev.json("status")["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .find(|node| node["name"] == name)
            .unwrap()
            .clone()
    };
    let ranges = |name| node(name)["ranges"].as_u64().unwrap();
    eventually("n5 has twice the ranges of n2", || {
        dev.run("bench transfer --accounts 2400 --skew uniform --rate 200 --seconds 10 --timeout 60")
            .succeeds();
        (ranges("n5") >= 2 * ranges("n2")).then_some(())
    });
    assert!(node("n2")["capacity"].as_u64().unwrap() < node("n5")["capacity"].as_u64().unwrap());
    dev.run("check").succeeds();
}
