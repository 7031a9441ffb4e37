//! Disks that fail a call, or return something other than what they were given.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::harness::{Dev, eventually};

#[test]
#[cfg(target_os = "linux")]
fn a_failed_sync_during_an_install_costs_no_data() {
    let scratch = TempDir::new().unwrap();
    let library = scratch.path().join("failing.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/failing_manifest.c");
    let compiled = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());

    let dev = Dev::start_with("--nodes 4 --ranges 1", &[("LD_PRELOAD", library.to_str().unwrap())]);
    dev.run("put a 100").succeeds();
    // A source that had yet to apply it would give a copy without tables.
    eventually("every replica has the row", || (dev.run("check --range 1").code == Some(0)).then_some(()));
    let (holders, others) = dev.placement(&dev.ranges()[0]);
    let _moving = dev.spawn(format!("range move 1 --from {} --to {}", holders[0], others[0]).split(' '));
    dev.wait_for_end(&others[0]);
    assert!(dev.log(&others[0]).contains("MANIFEST"));

    let again = dev.start_again(&others[0]);
    let log =
        eventually("it starts", || Some(again.stderr()).filter(|log| log.contains("replayed the journal")));
    assert!(!log.contains("ERROR"), "{log}");
}

/// Range 1 gets large rows, and shares its tables with a balance in range 2. Returns n2's store, stopped.
fn fill_and_stop(dev: &Dev, rows: usize) -> PathBuf {
    dev.run("put acct/50000001 100").succeeds();
    for row in 0..rows {
        dev.run(&format!("put a/{row} {}", "x".repeat(100_000))).succeeds();
    }
    dev.run("check --dry-run").succeeds();
    dev.signal("n2", Signal::TERM);
    dev.wait_for_end("n2");
    dev.folder().join("n2/data/current/store")
}

/// In the second of the large rows.
fn flip_a_bit(store: &std::path::Path) {
    let files = fs::read_dir(store.join("rows-v2")).unwrap().map(|entry| entry.unwrap().path());
    let table = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    let flipped = fs::read(&table).unwrap()[150_000] ^ 1;
    let table = fs::OpenOptions::new().write(true).open(table).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&table, &[flipped], 150_000).unwrap();
}

/// The node may find it as it starts, or only once a check reads it.
#[test]
fn a_node_starts_on_a_bad_block_which_costs_only_its_own_range() {
    let mut dev = Dev::start("--nodes 3 --ranges 2");
    let store = fill_and_stop(&dev, 10);
    flip_a_bit(&store);
    dev.via = "n3";
    let n2 = dev.start_again("n2");
    eventually("n2 serves", || dev.run("status").succeeds().contains("3 of 3 nodes serving").then_some(()));
    dev.signal("n1", Signal::KILL);
    let is_damaged = |range: usize| dev.json("status --probe")["ranges"][range]["damaged"][0] == "n2";
    eventually("the damage is found and made good", || {
        assert!(!is_damaged(1) && !is_damaged(2));
        let is_found = n2.stderr().contains("repairs its store");
        if !is_found {
            dev.run("check --range 1 --dry-run");
        }
        (is_found && !is_damaged(0)).then_some(())
    });
    dev.via = "n2";
    assert_eq!(dev.run("get acct/50000001").succeeds(), "100");
    assert!((0..10).all(|row| dev.run(&format!("get a/{row}")).succeeds().len() == 100_000));
    assert!(store.join("damaged").exists() && !dev.folder().join("n2/data/set-aside").exists());
    dev.revive("n1");
    eventually("all agree", || {
        dev.run("check --dry-run").stdout.contains("all replicas agree").then_some(())
    });
}

#[test]
fn a_bad_block_costs_only_its_own_range_and_is_made_good() {
    let mut dev = Dev::start("--nodes 3 --ranges 2");
    let store = fill_and_stop(&dev, 10);

    // The copy must last long enough to be seen.
    dev.via = "n3";
    dev.run("settings --copy-rate 64KiB").succeeds();
    let n2 = dev.start_again("n2");
    eventually("n2 serves", || dev.run("status").succeeds().contains("3 of 3 nodes serving").then_some(()));
    dev.signal("n1", Signal::KILL);
    // Only now, since a node that starts may read all its rows to seal them.
    flip_a_bit(&store);
    let damaged = || {
        dev.json("status --probe")["ranges"]
            .as_array()
            .unwrap()
            .iter()
            .map(|range| range["damaged"][0] == "n2")
            .collect::<Vec<_>>()
    };
    // With n1 dead, a check that has met the damage can take longer than the copy, so its end is awaited last.
    let start_check = || dev.spawn("check --range 1 --dry-run".split(' '));
    let mut check = start_check();
    eventually("the damage is found", || {
        if check.has_ended() {
            check = start_check();
        }
        n2.stderr().contains("repairs its store").then_some(())
    });
    eventually("it is shown", || (damaged() == [true, false, false]).then_some(()));
    assert_eq!(dev.run("get acct/50000001").succeeds(), "100");

    dev.run("settings --copy-rate 64MiB").succeeds();
    eventually("it is made good", || (damaged() == [false; 3]).then_some(()));
    dev.via = "n2";
    assert!((0..10).all(|row| dev.run(&format!("get a/{row}")).succeeds().len() == 100_000));
    assert!(store.join("damaged").exists() && !dev.folder().join("n2/data/set-aside").exists());
    check.wait();
}
