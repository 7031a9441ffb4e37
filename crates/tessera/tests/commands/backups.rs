//! A cluster that ships to an archive, and the commands that read it.

mod bank;
mod bases;
mod disasters;
mod losses;
mod old_archives;
mod parking;
pub mod place;
mod recovery;
mod refusals;
mod removals;
pub mod restoring;
mod storms;
mod ticks;

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use self::bank::{Bank, Rows, assert_conserved};
use self::place::{Place, SECRET, decoded, files_under, lines_of, time};
use crate::harness::{Dev, Process, eventually, preload, strings};

/// Runs `backup start`, `now` or `stop`, whose cut must have all that was acknowledged before.
#[track_caller]
fn back_up(dev: &Dev, bank: &Bank, line: &str) -> u64 {
    let acknowledged = bank.acknowledged();
    let at = time(&dev.json(&format!("backup {line}"))["at"]);
    assert!(acknowledged < at);
    at
}

fn start(options: &str, place: &Place) -> (Dev, Bank, u64) {
    let dev = Dev::start_with(options, &place.variables());
    let bank = Bank::open(&dev);
    bank.wait_for_transfers(100);
    let at = back_up(&dev, &bank, &format!("start --to {} --tick 200ms", place.url));
    (dev, bank, at)
}

fn start_again(dev: &Dev, name: &str, place: &Place) -> Process {
    Process::start_with(strings(&dev.node(name)["argv"]).into_iter().skip(1), &place.variables())
}

fn move_a_range(dev: &Dev) {
    let range =
        fastrand::choice(Vec::from_iter(dev.ranges().into_iter().filter(|it| it["system"].is_null())))
            .unwrap();
    let (holders, others) = dev.placement(&range);
    let [from, to] = [holders, others].map(|nodes| fastrand::choice(nodes).unwrap());
    dev.run(&format!("range move {} --from {from} --to {to}", range["id"])).succeeds();
}

fn health(dev: &Dev) -> Value {
    dev.json("status --probe")["archive"].take()
}

#[track_caller]
fn assert_same(found: &Rows, expected: &Rows, at: u64) {
    let key = found.keys().chain(expected.keys()).find(|&key| found.get(key) != expected.get(key));
    if let Some(key) = key {
        panic!("at {at}, {key} has {:?} in place of {:?}", found.get(key), expected.get(key));
    }
}

#[track_caller]
fn assert_exports(place: &Place, bank: &Bank, times: impl IntoIterator<Item = u64>) {
    for at in times {
        let rows = place.export(at);
        assert_same(&rows, &bank.cut(at), at);
        assert_conserved(&rows);
    }
}

fn replay(rows: &mut Rows, lines: &[Value]) {
    assert!(lines.iter().map(|line| line["cursor"].as_str().unwrap()).is_sorted_by(|a, b| a < b));
    for line in lines.iter().filter(|line| line["resolved"].is_null()) {
        let writes = line["writes"].as_array().unwrap();
        assert!(
            matches!(
                (line["verdict"].as_str().unwrap(), writes.len()),
                ("committed", 4) | ("guard failed", 0)
            ),
            "{line}"
        );
        let home_row =
            format!("{}/{}", decoded(&line["id"]["home_key"]), line["id"]["uuid"].as_str().unwrap());
        assert!(!rows.contains_key(&home_row), "{line} comes twice");
        for write in writes {
            rows.insert(
                decoded(&write["key"]),
                (decoded(&write["value"]), line["version"].as_str().unwrap().into()),
            );
        }
        assert_eq!(rows.contains_key(&home_row), !writes.is_empty());
        assert_conserved(rows);
    }
}

fn every_cut_is_exact_through_moves_and_kills(place: &Place) {
    let (dev, mut bank, first) = start("--nodes 5 --ranges 4", place);
    let (mut follower, mut exports, mut revived) =
        (place.spawn(&format!("feed --since {first}")), vec![], vec![]);
    for (victim, change) in
        [("n2", "range split acct/10000000"), ("n3", "backup now --base"), ("n4", "range merge 1")]
    {
        move_a_range(&dev);
        dev.run(change).succeeds();
        dev.signal(victim, Signal::KILL);
        dev.wait_for_end(victim);
        bank.wait_for_transfers(100);
        let at = back_up(&dev, &bank, "now");
        exports.push((at, place.export(at)));
        revived.push(start_again(&dev, victim, place));
        bank.wait_for_transfers(100);
    }
    move_a_range(&dev);
    assert!(!follower.has_ended());
    let followed = follower.stop().stdout;
    bank.close();
    let last = back_up(&dev, &bank, "now");
    dev.run("backup stop").succeeds();
    dev.run("backup now").fails(4, "has no archive");

    let window = place.window();
    assert!(window.contains(&first) && window.contains(&last));
    exports.iter().for_each(|(at, rows)| assert_same(rows, &bank.cut(*at), *at));
    assert_exports(place, &bank, (0..6).map(|_| fastrand::u64(first..last)).chain([first, last]));

    let mut lines = lines_of(followed.rsplit_once('\n').unwrap().0);
    let cursor = lines.last().unwrap()["cursor"].as_str().unwrap().to_owned();
    lines.extend(lines_of(&place.run(&format!("feed --after {cursor} --until {last}")).succeeds()));
    let mut mirror = bank.cut(first);
    replay(&mut mirror, &lines);
    assert_same(&mirror, &bank.cut(last), last);

    for file in [place.path(), dev.folder().into()].iter().flat_map(|folder| files_under(folder)) {
        let bytes = fs::read(&file).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&bytes).contains(SECRET), "{file:?} has the secret");
    }
}

#[test]
fn every_cut_in_a_folder_is_exact_through_moves_and_kills() {
    every_cut_is_exact_through_moves_and_kills(&Place::folder());
}

#[test]
fn every_cut_in_a_bucket_is_exact_through_moves_and_kills() {
    every_cut_is_exact_through_moves_and_kills(&Place::bucket());
}

fn an_absence_stops_no_transfer_and_leaves_no_gap(mut place: Place) {
    let (dev, mut bank, first) = start("--nodes 4 --ranges 2", &place);
    place.go_away();
    let failure =
        eventually("a node reports it", || health(&dev)["failures"].as_object()?.values().next().cloned());
    assert!(failure.as_str().unwrap().contains(&place.url), "{failure}");
    let mut waiting = dev.spawn(["backup", "now", "--json"]);
    move_a_range(&dev);
    dev.signal("n2", Signal::KILL);
    dev.wait_for_end("n2");
    let _revived = start_again(&dev, "n2", &place);
    bank.wait_for_transfers(500);
    eventually("the command says why it waits", || {
        waiting.stderr().contains("cannot write to the archive").then_some(())
    });
    assert!(!waiting.has_ended() && health(&dev)["lag_ms"].as_u64().is_none_or(|lag| lag >= 5000));

    place.come_back();
    let waited_for = time(&lines_of(&waiting.wait().succeeds())[0]["at"]);
    bank.close();
    let last = back_up(&dev, &bank, "now");
    eventually("no node reports a failure", || {
        health(&dev)["failures"].as_object()?.is_empty().then_some(())
    });
    assert!(place.window().contains(&first));
    assert_exports(&place, &bank, [waited_for, fastrand::u64(first..last), last]);
}

#[test]
fn a_folder_that_is_away_stops_no_transfer_and_has_no_gap() {
    an_absence_stops_no_transfer_and_leaves_no_gap(Place::folder());
}

#[test]
fn a_bucket_that_is_away_stops_no_transfer_and_has_no_gap() {
    an_absence_stops_no_transfer_and_leaves_no_gap(Place::bucket());
}

#[test]
fn pruning_passes_a_gap_only_behind_the_bases_of_two_nodes() {
    let place = Place::folder();
    let (dev, mut bank, first) = start("--nodes 3 --ranges 2", &place);
    dev.run("backup stop").succeeds();
    bank.wait_for_transfers(300);
    let unarchived = bank.acknowledged();
    bank.wait_for_transfers(50);
    back_up(&dev, &bank, &format!("start --to {}/ --tick 200ms", place.url));
    place.run("backup verify").fails(1, "the archive lacks the writes");
    place.run(&format!("export --at {unarchived}")).fails(4, "the archive lacks the writes");

    back_up(&dev, &bank, "now --base");
    bank.close();
    assert_eq!(lines_of(&place.run("backup prune --keep 1h --json").succeeds())[0]["deleted_objects"], 0);
    assert_exports(&place, &bank, [first]);
    place.run("backup prune --keep 0s").succeeds();
    place.run(&format!("export --at {first}")).fails(4, "was pruned");
    let window = place.window();
    assert_exports(&place, &bank, [*window.start(), *window.end()]);
}

#[test]
fn a_restart_of_all_nodes_takes_no_new_base_but_an_emptied_archive_does() {
    let place = Place::folder();
    let (mut dev, mut bank, first) = start("--nodes 3 --ranges 2", &place);
    dev.stop();
    let bases = files_under(&place.path().join("bases")).len();
    dev.restart();
    bank.wait_for_transfers(100);
    bank.close();
    let at = back_up(&dev, &bank, "now");
    assert!(place.window().contains(&first));
    assert_exports(&place, &bank, [at]);
    assert_eq!(files_under(&place.path().join("bases")).len(), bases);

    fs::rename(place.path(), place.path().with_extension("lost")).unwrap();
    assert_exports(&place, &bank, [back_up(&dev, &bank, &format!("start --to {}", place.url))]);
}

#[test]
fn nodes_join_their_small_objects() {
    let place = Place::folder();
    let dev = Dev::start("--nodes 3 --ranges 2");
    let mut bank = Bank::open(&dev);
    let first = back_up(&dev, &bank, &format!("start --to {} --tick 10ms", place.url));
    bank.wait_for_transfers(100);
    bank.close();
    let last = back_up(&dev, &bank, "now");
    let small = files_under(&place.path().join("slices"));
    eventually("most are deleted", || {
        (small.iter().filter(|it| it.exists()).count() * 2 < small.len()).then_some(())
    });
    assert!(place.window().contains(&first));
    assert_exports(&place, &bank, [first, fastrand::u64(first..last), last]);
}

#[test]
fn after_a_gap_two_holders_write_new_bases_unasked() {
    let mut place = Place::folder();
    let (dev, mut bank, first) = start("--nodes 3 --ranges 1", &place);
    let names = ["n1", "n2", "n3"];
    place.go_away();
    bank.wait_for_transfers(100);
    let lost = bank.acknowledged();
    eventually("no node can ship", || (health(&dev)["failures"].as_object()?.len() == 3).then_some(()));
    bank.wait_for_transfers(500);
    for name in names {
        let log = files_under(dev.text(name, "data_dir").as_ref());
        let log = log.into_iter().filter(|file| file.parent().unwrap().ends_with("changelog"));
        log.for_each(|file| fs::write(file, "").unwrap());
    }
    let bases = || names.map(|name| dev.log(name).matches("wrote a base").count());
    let before = bases();
    place.come_back();
    eventually("two have written a base", || {
        (bases().iter().zip(before).filter(|(a, b)| **a > *b).count() >= 2).then_some(())
    });
    bank.close();
    let last = back_up(&dev, &bank, "now");
    place.run(&format!("export --at {lost}")).fails(4, "the archive lacks the writes");
    place.run(&format!("feed --since {first}")).fails(4, "--acknowledge");
    assert_exports(&place, &bank, [first, last]);
    place.run("backup prune --keep 0s").succeeds();
    assert!(*place.window().start() > lost);
}

#[test]
fn a_folder_that_never_answers_holds_up_neither_another_archive_nor_a_shutdown() {
    let (dead, place) = (Place::folder(), Place::folder());
    let (mut dev, mut bank, _) = start("--nodes 3 --ranges 1", &dead);
    // Opening it waits for a writer, which never comes.
    let pipe = dead.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    fs::rename(pipe, dead.path().join("ARCHIVE")).unwrap();
    eventually("the archive lags", || health(&dev)["lag_ms"].as_u64().filter(|&lag| lag > 3000));
    dev.run(&format!("backup start --to {}", place.url)).fails(4, "still lacks some writes");
    dev.run("backup stop --force").succeeds();
    let at = back_up(&dev, &bank, &format!("start --to {}", place.url));
    bank.close();
    assert_exports(&place, &bank, [at]);
    dev.stop();
    ["n1", "n2", "n3"].into_iter().for_each(|name| dev.wait_for_log(name, ": stopped"));
}

#[test]
fn a_base_that_the_slices_outweigh_is_written_anew_in_parts() {
    let place = Place::folder();
    let dev = Dev::start("--nodes 3 --ranges 1 -- --small");
    dev.run("settings --copy-rate 10MiB").succeeds();
    let first = time(&dev.json(&format!("backup start --to {} --tick 200ms", place.url))["at"]);
    let bytes_of = |folder| {
        Vec::from_iter(
            files_under(&place.path().join(folder)).iter().flat_map(fs::metadata).map(|it| it.len()),
        )
    };
    while bytes_of("slices").iter().sum::<u64>() < 24 << 20
        || !bytes_of("bases").iter().any(|&it| it > 16 << 20)
    {
        assert!(bytes_of("slices").iter().sum::<u64>() < 256 << 20, "no new base was written");
        dev.run("bench transfer --accounts 100 --rate 50 --seconds 1 --warmup 0 --row-bytes 50000")
            .succeeds();
    }
    eventually("pruning passes the first base", || {
        place.run("backup prune --keep 0s").succeeds();
        (*place.window().start() > first + 1_000_000_000).then_some(())
    });
}

#[test]
fn no_command_waits_for_clocks_that_were_set_back() {
    let (place, folder) = (Place::folder(), tempfile::tempdir().unwrap());
    let (library, switch) = (preload("fast_clock", folder.path()), folder.path().join("fast"));
    let variables = [("LD_PRELOAD", &*library), ("FAST_CLOCK", switch.to_str().unwrap())];
    fs::write(&switch, "").unwrap();
    let dev = Dev::start_with("--nodes 3 --ranges 2", &variables);
    dev.run("scan").succeeds();
    dev.run("put a 0").succeeds();
    fs::remove_file(&switch).unwrap();
    for line in [&format!("start --to {} --tick 200ms", place.url), "now --base"] {
        // One range's base ends after the time that the command is given, and the other range is idle.
        let mut command = dev.spawn(format!("backup {line} --json").split(' '));
        eventually("it ends", || {
            dev.run("put a 1").succeeds();
            command.has_ended().then_some(())
        });
        assert!(place.export(time(&lines_of(&command.wait().succeeds())[0]["at"])).contains_key("a"));
    }
}
