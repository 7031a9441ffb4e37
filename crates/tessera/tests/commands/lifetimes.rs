//! Rows with lifetimes, through the commands, the archive and a restore.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value;
use tempfile::TempDir;

use crate::backups::place::{Place, decoded, files_under, lines_of, row_lines, time};
use crate::backups::restoring::founders::Founders;
use crate::harness::{Dev, eventually, tessera};

fn expiry(row: &Value) -> Option<u64> {
    row["expires_unix_ms"].as_u64()
}

fn keys(entries: &Value) -> Vec<&str> {
    entries.as_array().unwrap().iter().map(|entry| entry["key"].as_str().unwrap()).collect()
}

#[test]
fn a_row_goes_at_the_same_time_for_reads_guards_the_feed_exports_and_a_restore() {
    let (dev, place) = (Dev::start("--nodes 3 --ranges 2 --retention 1min"), Place::folder());
    dev.run(&format!("backup start --to {} --tick 200ms", place.url)).succeeds();
    let steps = ["txn", "--json", "put-for 1ms brief 1", "put-for 1ms kept 2", "put kept 3", "get brief"];
    let written = lines_of(&dev.spawn(steps).wait().succeeds()).remove(0);
    let goes = expiry(&written["results"][3]["entries"][0]).unwrap() * 1_000_000;
    dev.run("put long 4 --keep-for 90d").succeeds();
    let long = dev.json("get long");
    let put_at = u64::from_str_radix(&long["version"].as_str().unwrap()[..16], 16).unwrap() / 1_000_000;
    assert!((5000..6200).contains(&(expiry(&long).unwrap() - put_at - 90 * 86_400_000)), "{long}");
    assert!(dev.spawn(["txn", "add long 1"]).wait().stdout.starts_with("operation failed"));

    eventually("the row has gone", || (dev.run("get brief").code != Some(0)).then_some(()));
    assert_eq!(keys(&dev.json("scan")["entries"]), ["kept", "long"]);
    dev.spawn(["txn", "if brief absent", "put seen 5"]).wait().succeeds();
    let now = time(&dev.json("backup now")["at"]);
    assert!(goes < now);

    let export = |at: u64| place.run(&format!("export --at {at}")).succeeds();
    // That is "brief" in base64.
    assert_eq!([goes - 1, goes].map(|at| row_lines(&export(at)).contains("YnJpZWY=")), [true, false]);
    let feed = lines_of(&place.run(&format!("feed --until {now} --prefix brief")).succeeds());
    let writes = Vec::from_iter(feed.iter().filter_map(|line| line["writes"].as_array()).flatten());
    assert_eq!(Vec::from_iter(writes.into_iter().map(expiry)), [Some(goes / 1_000_000)]);

    let (folder, imported) = (TempDir::new().unwrap(), Place::folder());
    let file = folder.path().join("rows");
    let import = |text: String| {
        fs::write(&file, text).unwrap();
        tessera(&format!("import {} --to {}", file.display(), imported.url))
    };
    let changed = export(now).replace(&expiry(&long).unwrap().to_string(), "1800000000000");
    import(changed).fails(2, "their hash differs");
    import(export(now)).succeeds();
    for source in [&place, &imported] {
        let founders = Founders::start(3, source);
        founders.restore(source, "--retention 1min").succeeds();
        let scan = tessera(&format!("scan --json --addr {}", founders.address(0))).succeeds();
        let entries = &lines_of(&scan)[0]["entries"];
        assert_eq!((keys(entries), &entries[1]), (vec!["kept", "long", "seen"], &long));
    }
    let refused = Founders::start(3, &imported).restore(&imported, "--cluster-version 9");
    assert!(refused.code != Some(0) && refused.stderr.contains("some rows have lifetimes"), "{refused:?}");
}

#[test]
fn a_lifetime_needs_a_unit_and_a_finalized_upgrade() {
    let dev = Dev::start("--nodes 3 --ranges 1 --cluster-version 9");
    for wrong in ["90", "0s", "101years"] {
        dev.run(&format!("put a 1 --keep-for {wrong}")).fails(2, "from 1ms to 100y");
    }
    let refused = dev.run("put a 1 --keep-for 90d");
    assert!(refused.code != Some(0) && refused.stderr.contains("tessera upgrade finalize"), "{refused:?}");
    assert_eq!(keys(&dev.json("scan")["entries"]), [""; 0]);
}

/// Its ids expire until an hour after the cut, which has nothing to do with its rows.
#[test]
fn an_export_has_the_living_rows_of_a_cluster_that_was_restored_without_outcomes() {
    let (folder, imported, place) = (TempDir::new().unwrap(), Place::folder(), Place::folder());
    let (file, now) = (folder.path().join("rows"), UNIX_EPOCH.elapsed().unwrap());
    let (version, expiry) = (format!("{:016x}{:032x}", now.as_nanos(), 1), now.as_millis() + 1_800_000);
    fs::write(
        &file,
        format!(r#"{{"key":"YQ==","value":"","version":"{version}","expires_unix_ms":{expiry}}}"#),
    )
    .unwrap();
    tessera(&format!("import {} --to {}", file.display(), imported.url)).succeeds();
    let accepted = |_| format!("--archives {},{}", imported.url, place.url);
    let founders = Founders::named(&["m0", "m1", "m2"], &imported, accepted);
    founders.restore(&imported, "").succeeds();
    let run = |line: &str| tessera(&format!("{line} --json --addr {}", founders.address(0))).succeeds();
    run(&format!("backup start --to {} --tick 200ms", place.url));
    assert_eq!(place.export(time(&lines_of(&run("backup now"))[0]["at"])).len(), 1);
}

#[test]
fn an_export_has_the_rows_of_a_snapshot_while_the_horizon_lags() {
    let (mut dev, place) = (Dev::start("--nodes 3 --ranges 1 --retention 1min"), Place::folder());
    dev.run(&format!("backup start --to {} --tick 200ms", place.url)).succeeds();
    let steps = Vec::from_iter((1..400).map(|number| format!("put-for {}ms k{number:03} 1", number * 250)));
    dev.spawn(["txn"].into_iter().chain(steps.iter().map(String::as_str))).wait().succeeds();
    dev.stop();
    // No call can make the horizon lag.
    std::thread::sleep(Duration::from_secs(9));
    dev.restart();
    eventually("the horizon moves again", || (dev.json("scan")["entries"][0]["key"] != "k001").then_some(()));
    let snapshot = dev.json("scan --snapshot --limit 1000");
    let (at, first) = (time(&snapshot["at"]), &snapshot["entries"][0]);
    assert!(expiry(first).unwrap() * 1_000_000 < at, "the horizon does not lag: {first} at {at}");
    dev.run("backup now").succeeds();
    let exported = lines_of(&row_lines(&place.run(&format!("export --at {at}")).succeeds()));
    assert_eq!(Vec::from_iter(exported.iter().map(|row| decoded(&row["key"]))), keys(&snapshot["entries"]));
}

#[test]
fn a_restore_with_a_longer_retention_brings_no_row_back() {
    let (dev, place) = (Dev::start("--nodes 3 --ranges 1 --retention 1min"), Place::folder());
    dev.run(&format!("backup start --to {} --tick 200ms", place.url)).succeeds();
    dev.spawn(["txn", "put-for 1ms brief 1", "put kept 2"]).wait().succeeds();
    eventually("the row has gone", || (keys(&dev.json("scan")["entries"]) == ["kept"]).then_some(()));
    let (at, founders) = (time(&dev.json("backup now")["at"]), Founders::start(3, &place));
    founders.restore(&place, &format!("--at {at} --retention 7d")).succeeds();
    let scan = tessera(&format!("scan --json --addr {}", founders.address(0))).succeeds();
    assert_eq!(keys(&lines_of(&scan)[0]["entries"]), ["kept"]);
}

/// A copy of a live archive, folder by folder, is like that.
#[test]
fn an_archive_without_its_newest_calendars_fails_verify_and_brings_no_row_back() {
    let (mut dev, place) = (Dev::start("--nodes 3 --ranges 1 --retention 1min"), Place::folder());
    dev.run(&format!("backup start --to {} --tick 200ms", place.url)).succeeds();
    dev.run("backup now").succeeds();
    dev.run("put brief 1 --keep-for 4s").succeeds();
    eventually("the row has gone", || (dev.run("get brief").code != Some(0)).then_some(()));
    let late = time(&dev.json("backup now")["at"]);
    dev.stop();
    assert!(place.window().contains(&late) && place.export(late).is_empty());

    let [calendars, stalls] =
        ["calendar", "stall"].map(|it| files_under(&place.path().join("notes").join(it)));
    let first = calendars.iter().min().unwrap();
    calendars.iter().chain(&stalls).filter(|it| *it != first).for_each(|it| fs::remove_file(it).unwrap());
    let restore = Founders::start(3, &place).restore(&place, "");
    for ended in [place.run("backup verify"), place.run(&format!("export --at {late}")), restore] {
        assert!(ended.code != Some(0) && ended.stderr.contains("lacks its newest calendars"), "{ended:?}");
    }
}
