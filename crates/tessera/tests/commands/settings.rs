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
