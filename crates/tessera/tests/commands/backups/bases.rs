//! Bases that take longer than the archive stays up.

use tessera_client::Client;

use super::*;

/// The bytes of the whole objects in it.
fn stored(folder: &std::path::Path) -> u64 {
    let objects = files_under(folder).into_iter().filter(|it| !it.to_string_lossy().contains('#'));
    objects.flat_map(fs::metadata).map(|it| it.len()).sum()
}

#[test]
fn a_base_goes_on_with_the_part_whose_upload_has_failed() {
    const ROWS: u64 = 240;
    const ROW_BYTES: u64 = 200_000;
    let (place, dev) = (Place::folder(), Dev::start("--nodes 1 --ranges 1 -- --small"));
    dev.run("settings --autopilot paused --copy-rate 32MB").succeeds();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
    for row in 0..ROWS {
        let value = Vec::from_iter((0..ROW_BYTES).map(|_| fastrand::u8(..)));
        runtime.block_on(client.put(format!("row/{row:03}"), value)).unwrap();
    }
    let mut start = Process::start(["backup", "start", "--to", &place.url, "--addr", &dev.address()]);
    let [bases, aside] = ["bases", "aside"].map(|name| place.path().join(name));
    eventually("a part is stored", || (stored(&bases) > 0).then_some(()));

    dev.signal("n1", Signal::STOP);
    fs::rename(&bases, &aside).unwrap();
    fs::write(&bases, "").unwrap();
    dev.signal("n1", Signal::CONT);
    eventually("an upload fails, unless the rows are all stored", || {
        (health(&dev)["failures"]["n1"].is_string() || stored(&aside) > ROWS * ROW_BYTES).then_some(())
    });
    dev.signal("n1", Signal::STOP);
    fs::remove_file(&bases).unwrap();
    fs::rename(&aside, &bases).unwrap();
    dev.signal("n1", Signal::CONT);

    start.wait().succeeds();
    assert!(stored(&bases) < ROWS * ROW_BYTES * 5 / 4, "{}", stored(&bases));
}
