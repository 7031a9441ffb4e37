//! Archives that lose objects while their cluster writes to them.

use std::fs;

use tessera_client::{Client, RequestId, Transaction};
use tokio::runtime::Runtime;

use super::place::{Place, files_under};
use super::{assert_exports, back_up, health, start};
use crate::harness::{Dev, eventually};

#[test]
fn the_nodes_mend_a_bucket_whose_old_objects_have_expired() {
    let place = Place::bucket();
    let (dev, mut bank, _) = start("--nodes 3 --ranges 2", &place);
    bank.close();
    for kinds in [&["bases"][..], &["slices", "bases", "ARCHIVE"]] {
        let before = back_up(&dev, &bank, "now");
        let mut old = files_under(&place.path());
        old.retain(|file| file.iter().any(|name| kinds.iter().any(|kind| name == *kind)));
        old.iter().for_each(|file| drop(fs::remove_file(file)));
        let rows = eventually("the archive can be read again", || {
            Some(place.run("export")).filter(|ended| ended.code == Some(0))
        });
        assert_eq!(super::place::rows_in(&rows.stdout).len(), bank.cut(before).len());
    }
    eventually("the alarm ends", || health(&dev)["failures"].as_object()?.is_empty().then_some(()));
}

#[test]
fn backup_now_names_only_a_time_that_the_archive_has() {
    let place = Place::folder();
    let (dev, mut bank, _) = start("--nodes 3 --ranges 2", &place);
    bank.close();
    for kind in ["slices", "bases"] {
        back_up(&dev, &bank, "now");
        files_under(&place.path().join(kind)).iter().for_each(|file| drop(fs::remove_file(file)));
        assert_exports(&place, &bank, [back_up(&dev, &bank, "now")]);
    }
    files_under(&place.path().join("bases")).iter().for_each(|file| fs::write(file, "x").unwrap());
    dev.run("backup now").fails(4, "is damaged");
    eventually("a node raises an alarm", || health(&dev).to_string().contains("is damaged").then_some(()));
    dev.run("backup stop").fails(4, "is damaged");
    assert!(dev.json("backup stop --force")["at"].is_null());
}

#[test]
fn backup_stop_gives_up_no_unshipped_write_unless_it_is_forced() {
    let mut place = Place::folder();
    let (dev, mut bank, _) = start("--nodes 3 --ranges 2", &place);
    place.go_away();
    bank.wait_for_transfers(100);
    bank.close();
    dev.run("backup stop").fails(4, "the backup goes on");
    place.come_back();
    assert_exports(&place, &bank, [back_up(&dev, &bank, "stop")]);

    back_up(&dev, &bank, &format!("start --to {}", place.url));
    place.go_away();
    dev.run("put unshipped 1").succeeds();
    assert!(dev.json("backup stop --force")["at"].is_null());
    dev.run("backup now").fails(4, "has no archive");
}

#[test]
fn an_emptied_archive_is_begun_again_with_another_tick() {
    let place = Place::folder();
    let (dev, mut bank, _) = start("--nodes 3 --ranges 2", &place);
    fs::rename(place.path(), place.path().with_extension("lost")).unwrap();
    back_up(&dev, &bank, &format!("start --to {} --tick 330ms", place.url));
    bank.wait_for_transfers(100);
    bank.close();
    assert_exports(&place, &bank, [back_up(&dev, &bank, "now")]);
}

#[test]
fn an_archive_that_has_lost_its_settings_does_not_verify_and_still_restores_its_outcomes() {
    let (place, runtime, dev) =
        (Place::folder(), Runtime::new().unwrap(), Dev::start("--nodes 3 --ranges 1"));
    let payment = Transaction::new().add("alice", 1).id(RequestId::new("alice"));
    let pay = |dev: &Dev| {
        let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
        assert!(runtime.block_on(client.transact(payment.clone())).unwrap().is_committed());
        assert_eq!(dev.run("get alice").succeeds(), "1");
    };
    pay(&dev);
    dev.run(&format!("backup start --to {}", place.url)).succeeds();
    dev.run("backup stop").succeeds();
    fs::remove_dir_all(place.path().join("notes/settings")).unwrap();
    place.run("backup verify").fails(1, "has lost its notes/settings");
    pay(&Dev::start(&format!("--nodes 3 --restore {}", place.url)));
}
