//! Seals on real processes: a node finds its own wrong rows, and seals a folder that has no seals.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tessera_model::{Cell, CellView, Key, Version};
use tessera_protocol::disk::{Met, StoreBatch, StoreEdit, Writes};
use tessera_store::Store;

use crate::check::store_of;
use crate::harness::{Dev, eventually};
use crate::shortages::get;

fn metrics(dev: &Dev, name: &str) -> Option<String> {
    get(dev.text(name, "http").rsplit(':').next()?.parse().ok()?, "/metrics")
}

fn alarmed(dev: &Dev) -> Vec<&str> {
    let has_failed = |name: &&str| !metrics(dev, name).unwrap().contains("tessera_proofs_failed_total 0\n");
    ["n1", "n2", "n3"].into_iter().filter(has_failed).collect()
}

fn stop(dev: &Dev, name: &str) {
    dev.signal(name, Signal::TERM);
    dev.wait_for_end(name);
}

/// Changes a row of a node that has stopped, leaves its seal, and starts the node again.
fn corrupt(dev: &mut Dev, name: &str, key: &str, value: Option<&str>) {
    edit(dev, name, StoreEdit::WriteBack(row(key, value)));
}

fn row(key: &str, value: Option<&str>) -> Writes {
    Writes::of(Version::default(), [(Cell::Value(Key::new(key)), value.map(tessera_model::Value::new))])
}

fn edit(dev: &mut Dev, name: &str, edit: StoreEdit) {
    let (store, edits) = (Store::open(&store_of(dev, name), &Default::default()).unwrap(), vec![edit]);
    store.write(&[StoreBatch { position: store.applied_position(), edits }]).unwrap();
    store.flush().unwrap();
    drop(store);
    dev.revive(name);
}

/// The exit code and the nodes with broken seals, once every replica answers and has all its seals.
fn seals(dev: &Dev, options: &str) -> (i32, Vec<String>) {
    eventually("every replica is sealed and answers", || {
        let ended = dev.run(format!("check --json {options}").trim_end());
        let report: Value = serde_json::from_str(&ended.stdout).ok()?;
        let seals = &report["seals"];
        let is_whole =
            !ended.stdout.contains("unchecked") && seals["unsealed"] == 0 && seals["unproved"] == json!({});
        let nodes = seals["broken"].as_array()?.iter().map(|it| it["node"].as_str().unwrap().into());
        is_whole.then_some((ended.code?, nodes.collect()))
    })
}

/// Returns once each family's stretches are cut at the edges of the ranges, since that would find a wrong row too.
fn start(ranges: usize) -> Dev {
    let dev = Dev::start(&format!("--nodes 3 --ranges {ranges}"));
    dev.run("put zebra stripes").succeeds();
    let sealed = format!("tessera_stretches{{state=\"sealed\"}} {}\n", 3 * (ranges + 1));
    for name in ["n1", "n2", "n3"] {
        eventually("its stretches are cut", || metrics(&dev, name)?.contains(&sealed).then_some(()));
    }
    dev
}

#[test]
fn a_check_names_the_replica_whose_rows_do_not_add_up_and_has_it_repaired_only_if_asked() {
    let mut dev = start(2);
    stop(&dev, "n2");
    corrupt(&mut dev, "n2", "zebra", Some("spots"));
    for _ in 0..2 {
        assert_eq!(seals(&dev, "--dry-run"), (9, vec!["n2".into()]));
    }
    assert!(dev.run("check").stdout.contains("on n2 has rows that do not add up to their seal"));
    assert_eq!(alarmed(&dev), ["n2"]);
    assert_eq!(seals(&dev, "--repair").0, 9);
    eventually("it has taken a copy", || (seals(&dev, "") == (0, vec![])).then_some(()));
    dev.via = "n2";
    assert_eq!(dev.run("get zebra").succeeds(), "stripes");
}

/// No comparison of the replicas can show this.
#[test]
fn a_check_finds_a_row_that_all_replicas_have_lost() {
    let mut dev = start(1);
    for name in ["n1", "n2", "n3"] {
        stop(&dev, name);
        corrupt(&mut dev, name, "zebra", None);
    }
    assert_eq!(seals(&dev, ""), (9, ["n1", "n2", "n3"].map(String::from).into()));
    dev.refuses("check", 9, "do not match their seals");
}

/// The replicas bear each other out, so only the proof of the base's rows can raise the alarm.
#[test]
fn the_rows_of_a_base_are_proved() {
    let mut dev = start(1);
    for name in ["n1", "n2", "n3"] {
        stop(&dev, name);
        corrupt(&mut dev, name, "zebra", None);
    }
    eventually("the node serves", || {
        metrics(&dev, "n3").and(dev.run("put apple red").code.filter(|code| *code == 0))
    });
    assert!(alarmed(&dev).is_empty());
    let _backup =
        dev.spawn(["backup", "start", "--to", &format!("file://{}/archive", dev.folder().display())]);
    eventually("the reader of the base raises the alarm", || alarmed(&dev).pop());
}

/// An earlier release deletes the file, and writes without sealing.
#[test]
fn a_folder_without_seals_is_sealed_under_load_with_no_alarm() {
    let mut dev = start(3);
    let mut load = dev.spawn("bench transfer --rate 500 --accounts 20000 --seconds 10 --json".split(' '));
    eventually("it has rows", || (dev.json("check")["rows"].as_u64()? > 20_000).then_some(()));
    stop(&dev, "n2");
    fs::remove_file(store_of(&dev, "n2").join("drained/seals")).unwrap();
    dev.revive("n2");
    assert_eq!(serde_json::from_str::<Value>(&load.wait().succeeds()).unwrap()["audit"], "ok");
    assert_eq!(seals(&dev, ""), (0, vec![]));
    assert!(alarmed(&dev).is_empty());

    dev.stop_last_revived();
    corrupt(&mut dev, "n2", "zebra", Some("spots"));
    assert_eq!(seals(&dev, ""), (9, vec!["n2".into()]));
}

#[test]
fn a_replica_that_does_not_add_up_gives_way_to_its_only_fellow() {
    let mut dev = start(1);
    dev.run("put alice 100").succeeds();
    stop(&dev, "n2");
    corrupt(&mut dev, "n2", "alice", Some("900"));
    seals(&dev, "--dry-run");
    dev.signal("n3", Signal::KILL);
    assert_ne!(dev.spawn(["txn", "if alice >= 500", "add alice -500"]).wait().code, Some(0));
    let is_repaired = |it: String| it.contains("n2 had a wrong row in range 1, and has been repaired");
    eventually("it has taken a copy", || is_repaired(dev.run("status").stdout).then_some(()));
    assert_eq!(dev.run("get alice").succeeds(), "100");
}

/// As after a mistake in the keeping of seals: every replica has the same row, and has subtracted the wrong one for it.
#[test]
fn a_range_whose_seals_are_all_wrong_is_sealed_anew_and_moves() {
    let mut dev = Dev::start("--nodes 4 --zones 1 --ranges 1");
    dev.run("put zebra stripes").succeeds();
    seals(&dev, "");
    let holders = ["n1", "n2", "n3"];
    holders.into_iter().for_each(|name| stop(&dev, name));
    for name in holders {
        let met = vec![Met::of(CellView::Value(b"zebra"), None)];
        edit(&mut dev, name, StoreEdit::Rewrite(row("zebra", Some("spots")), met));
    }
    eventually("it moves", || (dev.run("range move 1 --from n1 --to n4").code == Some(0)).then_some(()));
    let shown = metrics(&dev, "n1").unwrap();
    assert!(shown.lines().any(|it| it.contains("event=\"sealed_anew\"") && !it.ends_with(" 0")), "{shown}");
    assert!(!dev.run("status").stdout.contains("had a wrong row"));
    assert_eq!(dev.run("get zebra").succeeds(), "spots");
}
