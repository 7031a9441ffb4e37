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
