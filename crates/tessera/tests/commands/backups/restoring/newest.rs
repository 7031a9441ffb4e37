//! Restores that are given no time. They have every confirmed write, or say that they would not.

use super::*;
use crate::backups::time;
use crate::harness::eventually;

fn backed_up(options: &str, place: &Place) -> Dev {
    let dev = Dev::start(options);
    dev.run(&format!("backup start --to {} --tick 200ms", place.url)).succeeds();
    dev
}

#[test]
fn the_steps_in_the_manual_keep_the_last_transfer() {
    let manual = include_str!("../../../../../../docs/disasters.md");
    let step =
        manual.split_once("## Restore").and_then(|(_, rest)| rest.split_once("\n1. ")?.1.split_once("\n2. "));
    let (place, mut dev) = (Place::folder(), Dev::start("--nodes 3 --ranges 2"));
    let mut bank = Bank::open(&dev);
    back_up(&dev, &bank, &format!("start --to {}", place.url));
    assert!(place.run("export").stderr.contains("was not closed"));
    bank.wait_for_transfers(100);
    bank.close();
    for command in step.unwrap().0.split('`').filter_map(|words| words.strip_prefix("tessera ")) {
        dev.run(command).succeeds();
    }
    dev.stop();
    let founders = Founders::start(3, &place);
    let restored = founders.restore(&place, "");
    assert!(
        restored.stderr.contains("was closed") && restored.stdout.contains("restored at "),
        "{restored:?}"
    );
    assert_same(&rows_of(&founders.address(0)), &bank.cut(u64::MAX), 0);
}

#[test]
fn one_failed_stat_does_not_pass_for_the_end() {
    let place = Place::folder();
    let mut dev = backed_up("--nodes 3 --ranges 1", &place);
    dev.run("put paid 1").succeeds();
    dev.run("backup now").succeeds();
    dev.stop();
    let (founders, folder) = (Founders::start(3, &place), tempfile::tempdir().unwrap());
    let library = crate::harness::preload("failing_stat", folder.path());
    for kind in ["slices", "bases", "notes/settings"] {
        let files = files_under(&place.path().join(kind));
        let victim = files.iter().map(|file| file.to_str().unwrap()).filter(|name| !name.contains('#')).max();
        let variables = [("LD_PRELOAD", &*library), ("FAILING_STAT", victim.unwrap())];
        let line = format!("init --restore {} --addr {}", place.url, founders.addresses());
        Process::start_with(line.split(' '), &variables).wait().fails(3, "Input/output error");
    }
}

#[test]
fn the_writes_after_a_lost_range_are_given_up_only_on_request() {
    let place = Place::folder();
    let mut dev = backed_up("--nodes 5 --ranges 10", &place);
    for name in ["n4", "n5"] {
        dev.signal(name, Signal::KILL);
        dev.wait_for_end(name);
    }
    let is_lost = |range: &serde_json::Value| {
        dev.placement(range).0.iter().filter(|it| it.as_str() >= "n4").count() == 2
    };
    let ranges = Vec::from_iter(dev.ranges().into_iter().filter(|it| it["system"].is_null()));
    assert!(ranges.iter().any(is_lost));
    let key = format!("acct/{}5000000", ranges.iter().position(|it| !is_lost(it)).unwrap());
    eventually("an export is refused", || {
        dev.run(&format!("put {key} paid"));
        place.run("export").stderr.contains("has later writes").then_some(())
    });
    place.run("backup verify").fails(1, "has later writes");
    dev.stop();
    let founders = Founders::start(3, &place);
    let refused = founders.restore(&place, "");
    let at = refused.stderr.split_once("with --at ").unwrap().1.split_once('.').unwrap().0.to_owned();
    refused.fails(4, "for the keys from");
    founders.restore(&place, &format!("--at {at}")).succeeds();
}

#[test]
fn the_cluster_of_a_drill_does_not_pass_for_a_restore() {
    let place = Place::folder();
    let (dev, founders) = (backed_up("--nodes 3 --ranges 1", &place), Founders::start(3, &place));
    let at = time(&dev.json("backup now")["at"]);
    founders.restore(&place, &format!("--at {at}")).succeeds();
    dev.run("put spent 1").succeeds();
    dev.run("backup stop").succeeds();
    founders.restore(&place, "").fails(4, &format!("give --at {at}"));
}

#[test]
fn a_node_loads_more_ranges_than_a_small_message_can_name() {
    let place = Place::folder();
    let (rows, founders) = (import(&place, 100, 10), Founders::start(3, &place));
    let splits = String::from_iter((0..40).map(|number| format!(" --split-at {number:x<1000}")));
    founders.restore(&place, &splits).succeeds();
    assert_same(&rows_of(&founders.address(0)), &rows, 0);
}
