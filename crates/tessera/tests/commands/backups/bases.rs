//! Bases that take longer than the archive stays up.

use std::collections::BTreeMap;
use std::path::Path;

use tessera_client::Client;

use super::*;

/// The most bytes of whole parts that any one node has written.
fn stored(folder: &Path) -> u64 {
    let mut by_writer = BTreeMap::<String, u64>::new();
    for part in files_under(folder) {
        let name = part.file_name().unwrap().to_str().unwrap();
        if !name.contains('#') {
            *by_writer.entry(name.split('-').nth(1).unwrap().into()).or_default() +=
                part.metadata().unwrap().len();
        }
    }
    by_writer.into_values().max().unwrap_or(0)
}

#[test]
fn a_base_goes_on_with_the_part_whose_upload_has_failed() {
    const ROWS: u64 = 240;
    const ROW_BYTES: u64 = 200_000;
    let (place, dev) = (Place::folder(), Dev::start("--nodes 3 --ranges 1 -- --small"));
    dev.run("settings --autopilot paused --copy-rate 32MB").succeeds();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
    for row in 0..ROWS {
        let value = Vec::from_iter((0..ROW_BYTES).map(|_| fastrand::u8(..)));
        runtime.block_on(client.put(format!("row/{row:03}"), value)).unwrap();
    }
    let mut start = Process::start(["backup", "start", "--to", &place.url, "--addr", &dev.address()]);
    let [bases, aside] = ["bases", "aside"].map(|name| place.path().join(name));
    let signal = |signal| ["n1", "n2", "n3"].into_iter().for_each(|node| dev.signal(node, signal));
    eventually("a part is stored", || (stored(&bases) > 0).then_some(()));

    signal(Signal::STOP);
    fs::rename(&bases, &aside).unwrap();
    fs::write(&bases, "").unwrap();
    signal(Signal::CONT);
    eventually("an upload fails, unless the rows are all stored", || {
        (!health(&dev)["failures"].as_object().unwrap().is_empty() || stored(&aside) > ROWS * ROW_BYTES)
            .then_some(())
    });
    signal(Signal::STOP);
    fs::remove_file(&bases).unwrap();
    fs::rename(&aside, &bases).unwrap();
    signal(Signal::CONT);

    start.wait().succeeds();
    assert!(stored(&bases) < ROWS * ROW_BYTES * 5 / 4, "{}", stored(&bases));
}
