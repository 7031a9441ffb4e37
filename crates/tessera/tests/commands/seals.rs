//! Seals on real processes: a node finds its own wrong rows, and seals a folder that has no seals.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use tessera_model::{Cell, Key, Version};
use tessera_protocol::disk::{StoreBatch, StoreEdit, Writes};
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
    let store = Store::open(&store_of(dev, name), &Default::default()).unwrap();
    let cells = [(Cell::Value(Key::new(key)), value.map(tessera_model::Value::new))];
    let edits = vec![StoreEdit::WriteBack(Writes::of(Version::default(), cells))];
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
