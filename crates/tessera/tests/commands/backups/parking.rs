//! Change logs that cannot be trimmed, on small disks.

use tessera_client::{Client, Transaction};

use super::*;

/// A range without a majority holds back the whole log of its last holder.
#[test]
fn a_log_that_is_held_back_is_parked_in_the_bucket_without_the_map_and_leaves_no_gap() {
    let place = Place::bucket();
    let dev = Dev::start_with("--nodes 5 --zones 1 --ranges 2 -- --disk-quota 256MiB", &place.variables());
    for (range, wanted) in dev.ranges().iter().zip([["n1", "n2", "n3"], ["n1", "n4", "n5"]]) {
        dev.place(range, &wanted);
    }
    dev.run(&format!("backup start --to {} --tick 200ms", place.url)).succeeds();
    ["n4", "n5"].into_iter().for_each(|node| dev.signal(node, Signal::STOP));
    dev.run("range split acct/1-only-in-the-map").succeeds();

    let (runtime, mut count) = (tokio::runtime::Runtime::new().unwrap(), 0);
    let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
    let parked = || files_under(&place.path().join("parked"));
    eventually("files are parked", || {
        let write = Transaction::new().put("a", vec![b'x'; 900_000]).add("a-count", 1);
        count += u64::from(runtime.block_on(client.transact(write)).unwrap().is_committed());
        assert!(!dev.log("n1").contains("has lost writes"), "the bucket was slower than the writes");
        (parked().len() >= 4).then_some(())
    });
    for file in parked() {
        assert!(!String::from_utf8_lossy(&fs::read(file).unwrap()).contains("only-in-the-map"));
    }

    ["n4", "n5"].into_iter().for_each(|node| dev.signal(node, Signal::CONT));
    let at = time(&dev.json("backup now")["at"]);
    eventually("they are deleted", || parked().is_empty().then_some(()));
    assert!(place.window().contains(&at));
    assert_eq!(place.export(at)["a-count"].0, count.to_string());
}

#[test]
fn an_archive_that_stays_away_fills_no_disk() {
    const QUOTA_BYTES: usize = 128 << 20;
    let (mut place, dev) =
        (Place::folder(), Dev::start(&format!("--nodes 3 -- --small --disk-quota {QUOTA_BYTES}")));
    dev.run(&format!("backup start --to {} --tick 200ms", place.url)).succeeds();
    place.go_away();
    let (runtime, value) = (tokio::runtime::Runtime::new().unwrap(), vec![b'x'; 200_000]);
    let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
    for _ in 0..QUOTA_BYTES * 3 / 2 / value.len() {
        runtime.block_on(client.put("a", &value)).unwrap();
        assert!(tessera_store::bytes_under(dev.text("n1", "data_dir").as_ref()) < QUOTA_BYTES as u64);
    }
    place.come_back();
    assert_eq!(place.export(time(&dev.json("backup now")["at"]))["a"].0.len(), value.len());
    assert_ne!(place.run("backup verify").code, Some(0), "there is a gap");
    assert!(dev.run("status --probe").stdout.contains("dropped unshipped writes"));
}

#[test]
fn a_node_is_not_removed_until_it_has_shipped_its_writes() {
    let mut place = Place::folder();
    let (dev, mut bank, _) = start("--nodes 4 --zones 1 --ranges 1", &place);
    let range = dev.ranges().remove(0);
    let name = strings(&range["replicas"])[0];
    place.go_away();
    bank.wait_for_transfers(100);
    bank.close();
    dev.run(&format!("node drain {name}")).succeeds();
    let refused = dev.run(&format!("node remove {name}"));
    assert!(refused.code != Some(0) && refused.stderr.contains("has unshipped writes"));
    place.come_back();
    eventually("it is removed", || (dev.run(&format!("node remove {name}")).code == Some(0)).then_some(()));
}
