//! Ticks that change, and clocks that pass very many at once.

use super::*;

/// A range that moves ships at once, and the other only when the minute ends.
#[test]
fn a_sound_archive_whose_tick_was_lengthened_is_verified_and_exported_after_a_move() {
    let place = Place::folder();
    let (dev, bank, _) = start("--nodes 4 --zones 1 --ranges 2", &place);
    let _start = dev.spawn(["backup", "start", "--to", &place.url, "--tick", "60s"]);
    eventually("the archive lags", || {
        health(&dev)["lag_ms"].as_u64().filter(|lag| (7000..40_000).contains(lag))
    });
    bank.wait_for_transfers(100);
    move_a_range(&dev);
    place.run("export").succeeds();
    place.run("backup verify").succeeds();
}

/// The jump has 6,000 periods.
#[test]
fn a_jump_of_the_clocks_floods_no_archive_of_version_8_and_leaves_no_gap_once_that_is_finalized() {
    let (place, folder) = (Place::folder(), tempfile::tempdir().unwrap());
    let (library, switch) = (preload("fast_clock", folder.path()), folder.path().join("fast"));
    let variables =
        [("LD_PRELOAD", &*library), ("FAST_CLOCK", switch.to_str().unwrap()), ("FAST_CLOCK_HOURS", "100")];
    let dev = Dev::start_with("--nodes 3 --ranges 2 --cluster-version 8", &variables);
    let first = time(&dev.json(&format!("backup start --to {} --tick 200ms", place.url))["at"]);
    fs::write(&switch, "").unwrap();
    let at = eventually("a cut is after the jump", || {
        Some(time(&dev.json("backup now")["at"])).filter(|at| at - first > 100 * 3_600_000_000_000)
    });
    assert!(place.export(at).is_empty());
    assert!(place.path().join("slices").read_dir().unwrap().count() < 100);
    assert!(!place.path().join("slices/idle").exists());
    eventually("a node says what to do", || {
        health(&dev).to_string().contains("upgrade finalize").then_some(())
    });

    dev.run("upgrade finalize").succeeds();
    dev.run("backup stop").succeeds();
    assert!(place.window().contains(&first));
}
