//! Attempts so wide that their ranges deal only with the first of them.

use tessera_protocol::report::Event;

use super::*;

const HUB: [u32; 3] = [1, 2, 3];
const NEAR: [u32; 3] = [4, 5, 6];
const FAR: [u32; 3] = [7, 8, 9];
const LISTS: [&str; 3] = ["k0", "k1", "k2"];

fn wide_cluster() -> Script {
    let mut plan = plan(&[&HUB, &NEAR, &FAR]);
    plan.limits.direct_ranges = 2;
    Script::with(plan.without_delegates())
}

/// In the far range only 11 and 12 know that X committed. If the near range forgot X as soon as the hub had
/// applied it, the other three would hear that X is gone, and take it for invalid.
#[test]
fn a_wide_attempt_is_remembered_until_its_hub_vouches_for_every_range() {
    let (hub, near, far) = ([1, 2, 3, 4, 5], [6, 7, 8, 9, 10], [11, 12, 13, 14, 15]);
    let mut plan = Plan::calm(15, &[&hub, &near, &far]);
    plan.limits.direct_ranges = 2;
    let mut cluster = Script::with(plan.without_delegates());
    let ignorance = cluster.withhold(11, &[13, 14, 15], pre_accept);
    cluster.commit(11, &LISTS);
    cluster.run_for(FORGETTING);
    cluster.crash(11);
    cluster.crash(12);
    let partition = cluster.cut(&hub, &far);
    cluster.lift(ignorance);
    cluster.run_for(FORGETTING * 4);
    cluster.lift(partition);
    cluster.run_until(|cluster| cluster.node(13).stuck(1).is_empty());
    assert_eq!(cluster.read(13, "k2"), "1,");
    cluster.finish();
}

/// The client has its answer, and the hub loses the one part that it had.
#[test]
fn a_hub_that_restarts_gathers_the_parts_again() {
    let mut cluster = wide_cluster();
    let partition = cluster.cut(&HUB, &FAR);
    cluster.commit(10, &LISTS);
    cluster.destroy(10);
    restart(&mut cluster, &HUB);
    assert_eq!(cluster.count(Event::Applied), 0);
    cluster.lift(partition);
    cluster.run_until(|cluster| cluster.count(Event::Applied) == 9);
    cluster.finish();
}

/// The near range asks while the hub still waits, and gets the hub's part. Then it misses the ruling.
#[test]
fn a_range_that_has_the_part_of_its_hub_still_asks_for_the_ruling() {
    let mut cluster = wide_cluster();
    let first = cluster.cut(&HUB, &FAR);
    cluster.commit(10, &LISTS);
    cluster.run_for(FORGETTING);
    let second = cluster.cut(&HUB, &NEAR);
    cluster.lift(first);
    cluster.run_until(|cluster| cluster.count(Event::Applied) == 6);
    cluster.run_for(ms(100));
    cluster.lift(second);
    cluster.run_until(|cluster| cluster.count(Event::Applied) == 9);
    cluster.finish();
}
