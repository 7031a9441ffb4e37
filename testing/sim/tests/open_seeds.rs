//! Seeds that fail, and whose story no script tells yet. A change of the protocol can make one pass without mending its
//! bug, so write the script before you take a seed out.

use tessera_sim::{Plan, Trace, run};

/// See `journal/bug-reboots-beside-a-lost-disk.md`.
#[test]
#[should_panic(expected = "a request never ends")]
fn a_replica_that_reboots_as_another_disk_is_given_up_goes_on() {
    let breach = run(Plan::draw(540_049_233), Trace::default()).breach;
    assert!(breach.is_none(), "{breach:?}");
}
