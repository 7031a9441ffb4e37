//! `tessera purge`, judged by searching the bytes of the nodes' folders for a value that does not compress.

use std::fs;
use std::os::unix::fs::FileExt;

use rustix::process::Signal;
use tempfile::TempDir;
use tessera_api::pb::{self, admin_client::AdminClient};

use crate::backups::place::files_under;
use crate::harness::{Dev, eventually, preload};

const PURGE: &str = "purge --prefix user/7/ --timeout 100s";
/// Short and long keys are kept in different tables.
const KEYS: [&str; 2] = ["user/7/name", "user/7/documents/0123456789abcdef0123456789abcdef"];

/// Writes a new marker under each of the keys, and a row on either side.
fn write(dev: &Dev) -> String {
    let marker = String::from_iter((0..32).map(|_| fastrand::alphanumeric()));
    KEYS.iter().for_each(|key| _ = dev.run(&format!("put {key} {marker}")).succeeds());
    ["user/6", "user/7/kept", "user/8"]
        .iter()
        .for_each(|key| _ = dev.run(&format!("put {key} 1")).succeeds());
    marker
}

fn delete(dev: &Dev) {
    KEYS.iter().for_each(|key| _ = dev.run(&format!("delete {key}")).succeeds());
}

/// The files that have it, a line each. Its ends may have been compressed along with their neighbours.
fn places(dev: &Dev, marker: &str) -> String {
    let has_it = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).contains(&marker[4..28]);
    let files = files_under(dev.folder()).into_iter().filter(|file| fs::read(file).is_ok_and(has_it));
    Vec::from_iter(files.map(|file| file.display().to_string())).join("\n")
}

fn wait_until_in(dev: &Dev, marker: &str, folder: &str) {
    eventually(&format!("the value is in {folder}"), || places(dev, marker).contains(folder).then_some(()));
}

fn assert_only_live_rows_are_left(dev: &Dev, marker: &str) {
    assert_eq!(places(dev, marker), "");
    let rows = dev.run("scan --prefix user/").succeeds();
    assert_eq!(Vec::from_iter(rows.split_whitespace()), ["user/6", "1", "user/7/kept", "1", "user/8", "1"]);
}

#[test]
fn values_leave_the_tables_and_journals_under_load_and_live_rows_outlast_a_crash() {
    let mut dev = Dev::start("--nodes 3 --ranges 2");
    let marker = write(&dev);
    wait_until_in(&dev, &marker, "/journal/");
    dev.run(PURGE).succeeds();
    assert!(places(&dev, &marker).contains("/rows-v2/"));
    assert_eq!(dev.run("get user/7/name").succeeds(), marker);

    let mut load = dev.spawn("bench transfer --rate 300 --accounts 1000 --seconds 10 --json".split(' '));
    delete(&dev);
    dev.run(PURGE).succeeds();
    assert_only_live_rows_are_left(&dev, &marker);
    assert!(load.wait().succeeds().contains(r#""audit":"ok""#));
    for name in ["n1", "n2"] {
        dev.signal(name, Signal::KILL);
        dev.wait_for_end(name);
        dev.revive(name);
    }
    eventually("the replicas agree", || (dev.run("check").code == Some(0)).then_some(()));
    assert_only_live_rows_are_left(&dev, &marker);
    dev.run(r"purge --prefix \xff").fails(2, "no client's key");
}

#[test]
fn values_leave_a_former_holder_a_staged_copy_and_the_change_log() {
    let (dev, archive) = (Dev::start("--nodes 4 --ranges 1"), TempDir::new().unwrap());
    let url = format!("file://{}/archive", archive.path().display());
    dev.run(&format!("backup start --to {url}")).succeeds();
    dev.run("backup now").succeeds();
    let marker = write(&dev);
    wait_until_in(&dev, &marker, "/changelog/");
    let range = &dev.ranges()[0];
    let (holders, others) = dev.placement(range);
    dev.run(&format!("range move {} --from {} --to {}", range["id"], holders[0], others[0])).succeeds();
    delete(&dev);
    assert!(dev.run(PURGE).succeeds().contains(&format!("the archive at {url} still holds")));
    assert_only_live_rows_are_left(&dev, &marker);
}

#[test]
fn a_node_that_is_down_its_backlog_and_a_disk_set_aside_are_named_and_kept() {
    let mut dev = Dev::start("--nodes 3 --ranges 1");
    dev.signal("n3", Signal::KILL);
    dev.wait_for_end("n3");
    let marker = write(&dev);
    delete(&dev);
    wait_until_in(&dev, &marker, "/backlog/");
    let format = files_under(&dev.folder().join("n2")).into_iter().find(|it| it.ends_with("current/FORMAT"));
    let set_aside = format.unwrap().ancestors().nth(2).unwrap().join("set-aside/1");
    fs::create_dir_all(&set_aside).unwrap();
    let partial = dev.run(PURGE);
    for words in ["n3: it does not answer", "/backlog", "set-aside/1"] {
        assert!(partial.stdout.contains(words), "{words}: {partial:?}");
    }
    partial.fails(10, "not complete");
    let left = places(&dev, &marker);
    assert!(!left.is_empty() && left.lines().all(|place| place.contains("/backlog/")), "{left}");

    fs::remove_dir(set_aside).unwrap();
    dev.revive("n3");
    eventually("n3 has caught up", || (dev.run("check").code == Some(0)).then_some(()));
    eventually("the purge is complete", || (dev.run(PURGE).code == Some(0)).then_some(()));
    assert_only_live_rows_are_left(&dev, &marker);
}

#[tokio::test]
async fn a_node_whose_purge_meets_a_bad_block_repairs_its_store_unasked() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    let marker = write(&dev);
    dev.run(PURGE).succeeds();
    let tables = places(&dev, &marker);
    let table = tables.lines().find(|it| it.contains("/n2/") && it.ends_with(".sst")).unwrap();
    fs::File::options().write(true).open(table).unwrap().write_all_at(b"damage", 20).unwrap();
    // Unlike the command, the call compares no rows first, which would find so small a table's damage.
    let mut admin = AdminClient::new(tessera_client::channel(&dev.text("n2", "addr"), None).unwrap());
    let request =
        pb::PurgeRequest { prefix: "user/".into(), rewrite: true, keep_backlog: false, patience_ms: 100_000 };
    let refusal = admin.purge(request).await.unwrap_err();
    assert!(refusal.message().contains("the store is damaged"), "{refusal}");
    dev.wait_for_log("n2", "the damaged files are kept in");
    eventually("the replicas agree", || (dev.run("check").code == Some(0)).then_some(()));
    assert_eq!(dev.run("get user/7/name").succeeds(), marker);
}

#[test]
#[cfg(target_os = "linux")]
fn a_former_holder_that_has_not_heard_of_its_move_is_named() {
    let mut dev = Dev::start("--nodes 4 --ranges 1");
    let (marker, range) = (write(&dev), &dev.ranges()[0]);
    let (holders, others) = dev.placement(range);
    dev.run(PURGE).succeeds();
    let mut lonely = crate::old_maps::cut_off(&dev, &holders[1]);
    dev.run(&format!("range move {} --from {} --to {}", range["id"], holders[1], others[0])).succeeds();
    delete(&dev);
    let ended = dev.run("purge --prefix user/7/ --timeout 10s");
    assert!(ended.stdout.contains(&format!("{}: the node lacks the newest map", holders[1])), "{ended:?}");
    ended.fails(10, "not complete");

    lonely.stop();
    dev.revive(&holders[1]);
    eventually("the purge is complete", || (dev.run(PURGE).code == Some(0)).then_some(()));
    assert_only_live_rows_are_left(&dev, &marker);
}

#[test]
#[cfg(target_os = "linux")]
fn every_folder_that_loses_files_is_synced() {
    let folder = TempDir::new().unwrap();
    let (library, log) = (preload("note_syncs", folder.path()), format!("{}/log", folder.path().display()));
    let dev = Dev::start_with("--nodes 3 --ranges 1", &[("LD_PRELOAD", &library), ("SYNCS", &log)]);
    write(&dev);
    delete(&dev);
    dev.run(&format!("backup start --to file://{}/archive", folder.path().display())).succeeds();
    fs::remove_file(&log).unwrap();
    dev.run(PURGE).succeeds();
    let (calls, data) = (fs::read_to_string(&log).unwrap(), dev.text("n2", "data_dir"));
    for name in ["journal", "store", "store/rows-v2", "store/staged", "store/changelog", "store/backlog"] {
        assert!(calls.contains(&format!("fsync {data}/current/{name} ")), "{name} was not synced");
    }
}
