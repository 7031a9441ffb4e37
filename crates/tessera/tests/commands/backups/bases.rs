//! Bases that take longer than the archive stays up.

use std::path::Path;

use tessera_client::Client;

use super::*;

/// The bytes of all whole parts.
fn stored(folder: &Path) -> u64 {
    let whole = files_under(folder).into_iter().filter(|part| !part.to_str().unwrap().contains('#'));
    whole.map(|part| part.metadata().unwrap().len()).sum()
}

#[test]
fn a_base_goes_on_with_the_part_whose_upload_has_failed() {
    const ROWS: u64 = 240;
    const ROW_BYTES: u64 = 200_000;
    let (place, dev) = (Place::folder(), Dev::start("--nodes 3 --ranges 1 -- --small"));
    dev.run("settings --autopilot paused --copy-rate 32MB").succeeds();
    dev.run(&format!("backup start --to {}", place.url)).succeeds();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
    for row in 0..ROWS {
        let value = Vec::from_iter((0..ROW_BYTES).map(|_| fastrand::u8(..)));
        runtime.block_on(client.put(format!("row/{row:03}"), value)).unwrap();
    }
    dev.run("backup now").succeeds();
    let finished = || ["n1", "n2", "n3"].map(|name| dev.log(name).matches("wrote a base").count());
    let (finished_before, mut order) = (finished(), dev.spawn(["backup", "now", "--base"]));
    let [bases, aside] = ["bases", "aside"].map(|name| place.path().join(name));
    let signal = |signal| ["n1", "n2", "n3"].into_iter().for_each(|node| dev.signal(node, signal));
    eventually("a part is stored", || (stored(&bases) > ROW_BYTES).then_some(()));
    // It would ask another holder once this one fails.
    order.stop();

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

    eventually("the base is whole", || (finished() != finished_before).then_some(()));
    assert!((ROWS * ROW_BYTES..ROWS * ROW_BYTES * 5 / 4).contains(&stored(&bases)), "{}", stored(&bases));
}
