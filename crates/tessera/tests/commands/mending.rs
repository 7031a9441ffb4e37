//! `tessera range mend`, in a range whose third replica is dead and whose others can give no copy.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use rustix::process::Signal;
use serde_json::{Value, json};
use tessera_model::{Cell, Key, Span, Version};
use tessera_protocol::disk::{Completion, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_store::Store;

use crate::check::{store_of, tamper};
use crate::harness::{Dev, counter, eventually};

/// Changes a row behind a node's back, and leaves its version and its seal as they were.
fn corrupt(dev: &mut Dev, name: &str, key: &str, value: Option<&str>) {
    dev.signal(name, Signal::TERM);
    dev.wait_for_end(name);
    let store = Store::open(&store_of(dev, name), &Default::default()).unwrap();
    // Or the node would cut the stretch as it starts, find the row, and be repaired before the third is dead.
    let [first, second] =
        [Span { end: Key::new("m"), ..Span::data() }, Span { start: Key::new("m"), ..Span::data() }];
    store.set_edges(&[&first, &second, &Span::system()]);
    store.tend_seals(|| true).unwrap();
    let cell = Cell::Value(Key::new(key));
    let Ok(Completion::Loaded(loaded)) = store.read(ReadWork::Load(vec![(ReadId(1), cell.clone())])) else {
        panic!("{key} cannot be loaded");
    };
    let version = loaded[0].1.as_ref().map_or(Version::default(), |row| row.version);
    let edits =
        vec![StoreEdit::WriteBack(Writes::of(version, [(cell, value.map(tessera_model::Value::new))]))];
    store.write(&[StoreBatch { position: store.applied_position(), edits }]).unwrap();
    store.flush().unwrap();
    drop(store);
    dev.revive(name);
    await_all(dev);
}

fn await_all(dev: &Dev) {
    eventually("all serve", || {
        dev.run("status --probe").stdout.contains("3 of 3 nodes serving").then_some(())
    });
}

fn bank() -> Dev {
    let dev = Dev::start("--nodes 3 --ranges 1");
    for line in ["range split m", "put alice 100", "put bob 50", "put zoe 0"] {
        dev.run(line).succeeds();
    }
    dev
}

fn await_halt(dev: &Dev) {
    eventually("the range halts", || {
        dev.run("range resume 1").stderr.contains("--keep must name").then_some(())
    });
}

/// What a mend would change on each node, once so many are flawed.
fn listed(dev: &Dev, flawed: usize) -> Value {
    eventually("the flaws are known", || {
        let ended = dev.run("range mend 1 --json");
        assert_eq!(ended.code, Some(4), "{ended:?}");
        let mut report: Value = serde_json::from_str(&ended.stdout).ok()?;
        (report["replicas"].as_array()?.len() == flawed).then(|| report["replicas"].take())
    })
}

/// Replicas are mended in turn, so the first may outvote the other, and the range then goes on by itself.
fn keep_if_halted(dev: &Dev, name: &str) {
    let ended = dev.run(&format!("range resume 1 --keep {name}"));
    let is_over = ["has not halted", "outvoted"].iter().any(|words| ended.stderr.contains(words));
    assert!(ended.code == Some(0) || ended.code == Some(4) && is_over, "{ended:?}");
}

fn assert_pays(dev: &Dev, balances: [&str; 3]) {
    let pay = ["txn", "if alice >= 10", "add alice -10", "add zoe 10"];
    eventually("it serves", || (dev.run("get alice").code == Some(0)).then_some(()));
    dev.spawn(pay).wait().succeeds();
    assert_eq!(["get alice", "get bob", "get zoe"].map(|line| dev.run(line).succeeds()), balances);
}

#[test]
fn two_wrong_replicas_mend_each_other() {
    let mut dev = bank();
    dev.refuses("range mend 1", 4, "no replica of range 1 that answers has lost rows");
    corrupt(&mut dev, "n1", "alice", Some("900"));
    corrupt(&mut dev, "n2", "bob", None);
    dev.signal("n3", Signal::KILL);
    let _read = dev.spawn(["get", "alice"]);
    await_halt(&dev);

    let change = |row, was, becomes, from| json!([{"row": row, "was": was, "becomes": becomes, "from": from, "goes_back": false}]);
    let replicas = listed(&dev, 2);
    assert_eq!(replicas[0]["changes"], change("key alice", Some("900"), "100", "n2"));
    assert_eq!(replicas[1]["changes"], change("key bob", None, "50", "n1"));
    dev.refuses("range resume 1 --keep n1", 4, "do not add up");
    assert!(dev.run("status").stdout.contains("range 1 has halted on n1, and its rows do not add up"));
    assert!(dev.run("range mend 1").stdout.contains("n1: key alice is 900, and becomes 100, as on n2"));

    assert!(dev.run("range mend 1 --apply").succeeds().contains("2 rows mended and read back"));
    dev.refuses("range mend 1 --apply", 4, "no replica of range 1 that answers has lost rows");
    keep_if_halted(&dev, "n1");
    assert_pays(&dev, ["90", "50", "10"]);

    dev.revive("n3");
    await_all(&dev);
    (0..3).for_each(|_| dev.stop_last_revived());
    ["n1", "n2", "n3"].into_iter().for_each(|name| dev.revive(name));
    await_all(&dev);
    eventually("all agree", || dev.run("check").stdout.contains("all replicas agree").then_some(()));
    assert_pays(&dev, ["80", "50", "20"]);
}

/// Both have a row that nobody has written, as if their seals had missed its write.
#[test]
fn a_mend_that_deletes_a_row_needs_force() {
    let mut dev = bank();
    corrupt(&mut dev, "n1", "carol", Some("5"));
    corrupt(&mut dev, "n2", "dave", Some("5"));
    dev.signal("n3", Signal::KILL);
    let _read = dev.spawn(["get", "carol"]);
    await_halt(&dev);
    assert_eq!(listed(&dev, 2)[0]["changes"][0]["goes_back"], true);
    let refused = dev.run("range mend 1 --apply");
    assert!(refused.code == Some(4) && refused.stderr.contains("--force"), "{refused:?}");
    dev.run("range mend 1 --apply --force").succeeds();
    keep_if_halted(&dev, "n2");
    assert_pays(&dev, ["90", "50", "10"]);
    assert_eq!(["get carol", "get dave"].map(|line| dev.run(line).code), [Some(7); 2]);
}

fn page(row: u64) -> String {
    let mut random = fastrand::Rng::with_seed(row);
    String::from_iter((0..100_000).map(|_| random.alphanumeric()))
}

/// n1 has a wrong balance under a matching seal. The proof that n2 begins in the dispute meets its bad block.
/// `None` if n2 restarts before n1 has heard of the dispute. It then takes a patch from n1, and nothing is left to mend.
fn halt_with_a_bad_block() -> Option<Dev> {
    let mut dev = bank();
    (0..10).for_each(|row| _ = dev.run(&format!("put f/{row} {}", page(row))).succeeds());
    tamper(&mut dev, "n1", "alice", Some("900"));
    await_all(&dev);
    dev.signal("n2", Signal::TERM);
    dev.wait_for_end("n2");
    let store = store_of(&dev, "n2");
    dev.revive("n2");
    await_all(&dev);
    // The seals are in order, so nothing reads the block before the dispute does.
    dev.run("check --dry-run --range 2").succeeds();
    dev.signal("n3", Signal::KILL);
    let files = fs::read_dir(store.join("rows-v2")).unwrap().map(|entry| entry.unwrap().path());
    let table = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    File::options().write(true).open(table).unwrap().write_all_at(b"!", 450_000).unwrap();
    dev.spawn(["txn", "add alice -1"]).wait();
    await_halt(&dev);
    let has_hole = eventually("the bad block is found", || {
        let is_listed = dev.run("range mend 1").stdout.contains("n2: ");
        (is_listed || counter(&dev.node("n2"), "lost_rows_replaced") > 0).then_some(is_listed)
    });
    has_hole.then_some(dev)
}

fn mend_a_bad_block_from_the_wrong_replica(is_kept_first: bool) {
    let dev = (0..5).find_map(|_| halt_with_a_bad_block()).expect("the hole was patched each time");
    let replicas = listed(&dev, 1);
    assert_eq!((&replicas[0]["node"], &replicas[0]["unmended"]), (&json!("n2"), &json!([])));
    await_halt(&dev);
    // It has restarted, and so may halt later than n1. But a mend must leave no objection to it.
    let keep = || {
        eventually("n2 is kept", || {
            let ended = dev.run("range resume 1 --keep n2");
            assert!(is_kept_first || !ended.stderr.contains("add --force"), "{ended:?}");
            (ended.code == Some(0)).then_some(())
        })
    };
    if is_kept_first {
        keep();
        // Until then n1 could be kept too.
        eventually("n1 knows", || dev.have_all_revived_logged("a replica has a wrong row").then_some(()));
        dev.refuses("range resume 1 --keep n1", 4, "outvoted");
        dev.run("range mend 1 --apply").succeeds();
    } else {
        dev.run("range mend 1 --apply").succeeds();
        keep();
    }
    assert_pays(&dev, ["89", "50", "10"]);
    assert!((0..10).all(|row| dev.run(&format!("get f/{row}")).succeeds() == page(row)));
}

#[test]
fn a_bad_block_of_the_right_replica_is_mended_from_the_wrong_one() {
    mend_a_bad_block_from_the_wrong_replica(true);
}

/// Both then add up, so the halt cannot end by itself.
#[test]
fn a_replica_that_is_mended_is_kept_without_force() {
    mend_a_bad_block_from_the_wrong_replica(false);
}

#[test]
fn a_row_that_nobody_has_right_is_named_and_kept_only_by_force() {
    let mut dev = bank();
    corrupt(&mut dev, "n1", "alice", Some("900"));
    corrupt(&mut dev, "n2", "alice", Some("800"));
    dev.signal("n3", Signal::KILL);
    let _read = dev.spawn(["get", "alice"]);
    await_halt(&dev);
    listed(&dev, 2);
    let refused = dev.run("range mend 1 --apply --force");
    assert_eq!(refused.code, Some(4));
    for line in [
        "n1: no rows fit from the lowest key up to m",
        "n1: key alice may be wrong: it is 900, and 800 on n2",
    ] {
        assert!(refused.stdout.contains(line), "{refused:?}");
    }
    let kept = dev.run("range resume 1 --keep n1 --force");
    assert!(kept.code == Some(0) && kept.stderr.contains("up to m did not add up"), "{kept:?}");
    assert_pays(&dev, ["890", "50", "10"]);
}
