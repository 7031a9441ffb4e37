//! Restores that are interrupted, or cannot go on. None founds a cluster, and each can be run again.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use tessera_archive::{Archive, Joiner, Options, Origin, PartEnd, Region, Write, cells_of};
use tessera_model::{Cell, ClusterId, Epoch, Key, NodeId, Row, Span, Timestamp, Uuid, Value, Version};

use super::*;
use crate::harness::eventually;

fn largest_part(place: &Place) -> PathBuf {
    files_under(&place.path().join("bases"))
        .into_iter()
        .max_by_key(|it| it.metadata().unwrap().len())
        .unwrap()
}

/// Doing it again undoes it.
fn flip(file: &PathBuf, percent: usize) {
    let mut bytes = fs::read(file).unwrap();
    let place = bytes.len() * percent / 100;
    bytes[place] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_damaged_part_is_named_and_only_what_is_missing_or_unsound_is_loaded_after_a_restart() {
    let place = Place::folder();
    let (rows, part) = (import(&place, 4000, 1000), largest_part(&place));
    let mut founders = Founders::start(3, &place);
    flip(&part, 95);
    founders.restore(&place, "").fails(4, &format!("{} is damaged", part.display()));
    for node in 0..3 {
        eventually("it gives up", || founders.nodes[node].stderr().contains("has ended").then_some(()));
        founders.kill(node);
    }
    flip(&part, 95);
    let staged = founders.staged(1);
    flip(&staged[0], 50);
    let dates = || Vec::from_iter(staged.iter().map(|file| file.metadata().unwrap().modified().unwrap()));
    let before = dates();

    (0..3).for_each(|node| founders.start_again(node, &[]));
    founders.restore(&place, "").succeeds();
    assert!(staged.len() > 2);
    for ((file, before), after) in staged.iter().zip(before).zip(dates()) {
        assert_eq!(before != after, file.parent() == staged[0].parent(), "{file:?}");
    }
    assert_same(&rows_of(&founders.address(1)), &rows, 0);
    founders.spawn("check", &place).wait().succeeds();
}

/// The third node's requests go to a port that never answers.
fn with_one_that_hangs(place: &Place) -> (Founders, TcpListener) {
    let (mut founders, mute) = (Founders::start(3, place), TcpListener::bind("127.0.0.1:0").unwrap());
    let endpoint = format!("http://{}", mute.local_addr().unwrap());
    founders.kill(2);
    founders.start_again(2, &[place.variables(), vec![("AWS_ENDPOINT_URL", &endpoint)]].concat());
    (founders, mute)
}

fn shows(command: &Process, words: &str) {
    eventually(words, || command.stderr().contains(words).then_some(()))
}

#[test]
fn a_restore_plans_anew_when_the_archives_cluster_has_joined_its_objects() {
    let place = Place::bucket();
    let options = Options { period: Duration::from_nanos(100), ..Options::new(|_| true) };
    let archive =
        Archive::create(&format!("file://{}", place.path().display()), ClusterId(1), options).unwrap();
    let origin = Origin { writer: NodeId(1), epoch: Epoch(1), map_hash: 0 };
    for cells in cells_of(&Span::data()) {
        let part = archive.part_writer(origin, cells.start, Timestamp(10));
        let end =
            PartEnd { cell: cells.end, to: Timestamp(10), resumed: Timestamp(0), horizon: Timestamp(0) };
        archive.put(&mut part.finish(end).unwrap()).unwrap();
    }
    // The test ships and joins as a node does, so that it decides when.
    let mut joiner = Joiner::default();
    let mut ship = |from, to, key: &str| {
        let version = Version { at: Timestamp(from), ..Version::default() };
        let write = Write {
            version,
            cell: Cell::Value(Key::new(key)),
            value: Some(Value::new(key)),
            expiry: Default::default(),
        };
        let region = Region { span: Span::data(), times: Timestamp(from)..Timestamp(to) };
        let mut object = archive.slice_writer(origin);
        object.add(region, Timestamp(0), [write]).unwrap();
        let mut object = object.finish().unwrap();
        archive.put(&mut object).unwrap();
        joiner.add(&archive, object.receipt()).unwrap();
        place.path().join(object.name())
    };
    let planned = [ship(10, 40, "a"), ship(40, 70, "b"), ship(70, 100, "c")];
    let (mut founders, _mute) = with_one_that_hangs(&place);
    let mut command = founders.begin_restore(&place, "--timeout 2m");
    shows(&command, "waiting for m2\n");
    founders.kill(2);
    ship(100, 110, "later");
    ship(110, 120, "later");
    assert!(!planned.iter().any(|object| object.exists()));

    let plans = || files_under(&place.path().join("notes/plan")).len();
    let outdated = plans();
    founders.start_again(2, &place.variables());
    command.wait().succeeds();
    assert!(plans() > outdated);
    let rows = rows_of(&founders.address(2));
    assert_eq!(rows.len(), 3);
    assert_same(&rows, &place.export(100), 0);
}

#[test]
fn a_restore_outlasts_its_command_and_a_node_that_hangs_on_the_archive() {
    let place = Place::bucket();
    let rows = import(&place, 2000, 100);
    let (mut founders, _mute) = with_one_that_hangs(&place);

    let mut command = founders.begin_restore(&place, "");
    shows(&command, "waiting for m2\n");
    kill_process(command.pid(), Signal::KILL).unwrap();
    command.wait();
    command = founders.begin_restore(&place, "");
    shows(&command, "loaded 16 of 24 replicas");
    founders.nodes[2].stop().succeeds();
    founders.kill(0);
    shows(&command, "no answer from m0");
    [0, 2].into_iter().for_each(|node| founders.start_again(node, &place.variables()));
    command.wait().succeeds();
    assert_same(&rows_of(&founders.address(2)), &rows, 0);
    founders.spawn("check", &place).wait().succeeds();
}

#[test]
fn an_archive_that_cannot_be_used_is_named_and_the_nodes_can_still_found_an_empty_cluster() {
    let (mut place, other) = (Place::bucket(), Place::folder());
    let mut founders = Founders::start(3, &place);
    founders.restore(&other, "").fails(3, &format!("there is no archive at {}", other.url));
    import(&place, 100, 10);
    import(&other, 100, 10);
    founders.restore(&other, "").fails(4, "add that URL, or one above it, to its --archives");
    founders.restore(&place, "--at 1").fails(4, "choose a time that the archive can restore");
    founders.restore(&place, "--cluster-version 8").fails(2, "speaks cluster versions 9 to");
    founders.spawn("init --at 5", &place).wait().fails(2, "--restore");
    let with_keys = founders.spawn(&format!("init --restore s3://id:{SECRET}@bucket/archive"), &place).wait();
    assert!(with_keys.code == Some(2) && !with_keys.stderr.contains(SECRET), "{with_keys:?}");

    let foreign = place.path().join("bases").join(largest_part(&other).file_name().unwrap());
    fs::copy(largest_part(&other), &foreign).unwrap();
    founders
        .restore(&place, "")
        .fails(4, &format!("{} belongs to cluster", foreign.file_name().unwrap().display()));
    fs::remove_file(foreign).unwrap();
    let (part, aside) = (largest_part(&place), other.path().join("aside"));
    fs::rename(&part, &aside).unwrap();
    founders.restore(&place, "").fails(4, "no base");
    fs::rename(aside, part).unwrap();

    founders.kill(1);
    founders.start_again(1, &[place.variables(), vec![("AWS_SECRET_ACCESS_KEY", "wrong")]].concat());
    founders
        .restore(&place, "")
        .fails(4, "m1 cannot load its ranges: access to s3://bucket/archive/ARCHIVE was refused");
    eventually("m0 has loaded", || founders.nodes[0].stderr().contains("has ended").then_some(()));
    place.go_away();
    founders.restore(&place, "").fails(3, "s3://bucket/archive/ARCHIVE cannot be reached");

    assert!(!founders.staged(0).is_empty());
    founders.spawn("init", &place).wait().succeeds();
    assert!(rows_of(&founders.address(0)).is_empty());
    eventually("the loaded rows are gone", || founders.staged(0).is_empty().then_some(()));
}

/// Unlike above, the command has heard of every range that two of the nodes have loaded.
#[test]
fn the_rows_of_an_abandoned_restore_are_deleted_when_the_nodes_found_an_empty_cluster() {
    let place = Place::bucket();
    import(&place, 100, 10);
    let (founders, _mute) = with_one_that_hangs(&place);
    let mut command = founders.begin_restore(&place, "");
    shows(&command, "loaded 16 of 24 replicas");
    kill_process(command.pid(), Signal::KILL).unwrap();
    command.wait();

    assert!(!founders.staged(0).is_empty() && !founders.staged(1).is_empty());
    founders.spawn("init", &place).wait().succeeds();
    eventually("the loaded rows are gone", || {
        (0..3).all(|node| founders.staged(node).is_empty()).then_some(())
    });
}

#[test]
fn a_disk_that_is_too_small_is_named_before_it_is_full() {
    let place = Place::folder();
    import(&place, 700, 100_000);
    let quota = |node| {
        format!("--archives {} {}", place.url, if node == 1 { "--small --disk-quota 64MiB" } else { "" })
    };
    let founders = Founders::named(&["m0", "m1", "m2"], &place, quota);
    founders.restore(&place, "").fails(4, "m1 cannot load its ranges: its disk has no room");
    assert!(tessera_store::bytes_under(&founders.data(1)) < 64 << 20);
}

/// Loading it would end each of its replicas, whenever its id came again.
#[test]
fn an_outcome_that_cannot_be_decoded_is_not_restored() {
    let (place, at) = (Place::folder(), Timestamp(5));
    let archive = Archive::create(&place.url, ClusterId(1), Options::new(|_| true)).unwrap();
    for cells in cells_of(&Span::data()) {
        let origin = Origin { writer: NodeId(1), epoch: Epoch(1), map_hash: 0 };
        let mut part = archive.part_writer(origin, cells.start.clone(), at);
        if let Cell::Outcome(_) = cells.start {
            let cell =
                Cell::Outcome(tessera_model::RequestId { home: Key::new("k"), uuid: Uuid([0x7f; 16]) });
            part.push(cell, &Row::new(Value::new([0, 7, 1]), Default::default())).unwrap();
        }
        let end = PartEnd { cell: cells.end, to: at, resumed: Timestamp(0), horizon: at };
        archive.put(&mut part.finish(end).unwrap()).unwrap();
    }
    Founders::start(3, &place)
        .restore(&place, "")
        .fails(4, "an outcome cannot be decoded by this build; keep it");
}

#[test]
fn lost_slices_do_not_pass_for_the_end_of_the_archive() {
    let (place, mut dev) = (Place::folder(), Dev::start("--nodes 3 --ranges 2"));
    let first =
        crate::backups::time(&dev.json(&format!("backup start --to {} --tick 200ms", place.url))["at"]);
    const B: &str = "bqzjxkwvfy";
    let [before, with_b, _] = ["a", B, "c"].map(|key| {
        dev.run(&format!("put {key} 1")).succeeds();
        dev.run("backup now").succeeds();
        files_under(&place.path().join("slices"))
    });
    dev.stop();
    // The end of a period may have put the write into a joined object as well.
    let mut with_copies = files_under(&place.path().join("slices"));
    with_copies.retain(|file| String::from_utf8_lossy(&fs::read(file).unwrap()).contains(B));
    assert!(!with_copies.is_empty());
    let lost = with_b.iter().filter(|file| !before.contains(file)).chain(&with_copies);
    lost.for_each(|file| drop(fs::remove_file(file)));
    let founders = Founders::start(3, &place);
    founders.restore(&place, "").fails(4, "the archive lacks the writes");
    founders.restore(&place, &format!("--at {first}")).succeeds();
}
