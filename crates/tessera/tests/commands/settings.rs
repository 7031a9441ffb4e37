use rustix::process::Signal;

use crate::harness::Dev;

#[test]
fn all_writes_are_verified_by_default_and_two_replicas_are_enough_for_that() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    assert_eq!(dev.json("settings")["verify_all_writes"], true);
    dev.signal("n3", Signal::KILL);
    dev.wait_for_end("n3");
    dev.run("put acct/5 value").succeeds();
    assert_eq!(dev.run("get acct/5").succeeds(), "value");
    assert_eq!(dev.json("settings --verify-all-writes false")["verify_all_writes"], false);
    assert_eq!(dev.json("settings --verify-all-writes true")["verify_all_writes"], true);
}

#[test]
fn verifying_all_writes_is_refused_before_the_upgrade_is_final_and_nothing_else_changes() {
    let dev = Dev::start("--nodes 3 --ranges 1 --cluster-version 7");
    for is_on in [true, false] {
        dev.run(&format!("settings --verify-all-writes {is_on} --moves-per-node 5"))
            .fails(4, "tessera upgrade finalize");
    }
    assert_eq!(dev.json("settings")["moves_per_node"], 4);
}
