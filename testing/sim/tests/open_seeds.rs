//! Seeds that fail, and whose story no script tells yet. A change of the protocol can make one pass without mending its
//! bug, so write the script before you take a seed out.

use tessera_sim::{Plan, Trace, run};

/// See `journal/bug-mended-hole-returns.md`.
#[test]
#[should_panic(expected = "a request never ends")]
fn a_range_outlasts_a_bad_block_after_a_kill_has_followed_the_repair_of_another() {
    let breach = run(Plan::draw(630_086_159).opted_out(), Trace::default()).breach;
    assert!(breach.is_none(), "{breach:?}");
}
