//! What a copy of half a range must not lose. In each story 2 dies, and 1 can only take from 3.

use tessera_map::Change;
use tessera_protocol::report::{Condition, Event};
use tessera_sim::RuleId;

use super::*;

/// The two rules keep 1 and 3 from asking for help.
fn two_ranges_without_backlogs() -> (Script, [RuleId; 2]) {
    let mut cluster = Script::with(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3], &[1, 2, 3]]) });
    let unserved = [1, 3].map(|machine| {
        cluster.discard_messages(move |parcel, message| parcel.from.0 == machine && asks_for_help(message))
    });
    (cluster, unserved)
}

/// Waits until 1 and 3 are both behind.
fn merge_without_2(cluster: &mut Script) {
    let is_behind = |cluster: &Script, machine| {
        cluster.report(machine).ranges.iter().any(|range| range.condition == Condition::Behind)
    };
    cluster.run_until(|cluster| is_behind(cluster, 1) && is_behind(cluster, 3));
    cluster.crash(2);
    cluster.propose(OPERATOR, cluster.merge_of(1));
    cluster.run_for(ms(100));
}

/// 1 takes the left half, in which it has applied a later write that 3 has not.
#[test]
fn a_half_copy_keeps_what_only_the_receiver_has_applied() {
    let (mut cluster, unserved) = two_ranges_without_backlogs();
    cluster.withhold(4, &[1], pre_accept);
    let gap = cluster.withhold(5, &[3], pre_accept);
    cluster.commit(4, &["k0.1"]);
    cluster.commit(5, &["k1"]);
    cluster.run_for(ms(1000));
    let lag = cluster.withhold(6, &[3], pre_accept);
    cluster.commit(6, &["k0"]);
    merge_without_2(&mut cluster);
    cluster.lift(unserved[0]);
    cluster.run_until(|cluster| cluster.count(Event::HalfInstalled) > 0);
    [gap, lag, unserved[1]].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_until(|cluster| cluster.map().range(RangeId(1)).unwrap().step().is_none());
    assert_eq!(["k0.1", "k1", "k0"].map(|list| cluster.read(1, list)), ["1,", "2,", "3,"]);
    cluster.finish();
}

/// With a half come the floors of both, and 3 has forgotten a write to each that 1 lacks.
#[test]
fn one_half_is_not_taken_by_a_replica_that_lacks_something_of_both() {
    let (mut cluster, unserved) = two_ranges_without_backlogs();
    cluster.withhold(4, &[1], pre_accept);
    cluster.commit(4, &["k0"]);
    cluster.commit(4, &["k1"]);
    cluster.run_for(ms(1000));
    let lag = cluster.withhold(5, &[3], pre_accept);
    cluster.commit(5, &["k0.1"]);
    merge_without_2(&mut cluster);
    cluster.lift(unserved[0]);
    cluster.run_for(ms(3000));
    [lag, unserved[1]].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_until(|cluster| cluster.map().range(RangeId(1)).unwrap().step().is_none());
    assert_eq!(["k0", "k1", "k0.1"].map(|list| cluster.read(1, list)), ["1,", "2,", "3,"]);
    assert_eq!(cluster.count(Event::HalfInstalled), 0);
    cluster.finish();
}

/// 1 misses a whole generation of the right range, and 3 a write to the left. Between them they have all.
#[test]
fn a_merge_is_completed_though_a_replica_is_unfilled_in_one_half() {
    let (mut cluster, unserved) = two_ranges_without_backlogs();
    let gaps = [cluster.withhold(4, &[3], pre_accept), cluster.withhold(5, &[1], pre_accept)];
    cluster.commit(4, &["k0"]);
    cluster.commit(5, &["k1"]);
    cluster.run_for(FORGETTING);
    cluster.propose(OPERATOR, Change::Split(tessera_model::Key::new("k2")));
    cluster.run_until(|cluster| {
        cluster.count(Event::MissedGeneration) > 0 || cluster.map().ranges().count() == 4
    });
    cluster.run_for(ms(100));
    cluster.crash(2);
    cluster.propose(OPERATOR, cluster.merge_of(1));
    cluster.run_for(ms(100));
    gaps.into_iter().chain(unserved).for_each(|rule| cluster.lift(rule));
    cluster.run_until(|cluster| cluster.map().range(RangeId(1)).unwrap().step().is_none());
    assert_eq!(["k0", "k1"].map(|list| cluster.read(1, list)), ["1,", "2,"]);
    cluster.finish();
}

/// Only 2 has all that was forgotten. 3 alone can patch its left half, and 1 alone its right.
#[test]
fn holes_are_patched_by_replicas_that_are_each_behind_in_one_half() {
    let (mut cluster, unserved) = two_ranges_without_backlogs();
    cluster.commit(2, &["k0.a", "k0.b", "k0.c", "k1.a", "k1.b", "k1.c"]);
    let gaps = [cluster.withhold(4, &[1], pre_accept), cluster.withhold(5, &[3], pre_accept)];
    cluster.commit(4, &["k0.a"]);
    cluster.commit(5, &["k1.a"]);
    merge_without_2(&mut cluster);
    for (machine, start, end) in [(2, "a", "b"), (1, "b", "c"), (3, "c", "d")] {
        for half in ["k0", "k1"] {
            cluster.lose_keys(machine, format!("{half}.{start}"), format!("{half}.{end}"));
        }
    }
    gaps.into_iter().chain(unserved).for_each(|rule| cluster.lift(rule));
    [1, 2, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| cluster.count(Event::LostRowsReplaced) == 3);
    assert_eq!(["k0.a", "k1.a", "k0.c"].map(|list| cluster.read(1, list)), ["1,2,", "1,3,", "1,"]);
    cluster.finish();
}

/// 1 has missed a generation of the right range. In the left it has missed a write and has a hole, but it alone has what 3 has lost.
fn take_from_a_half_with_a_hole(more_holes: u32) {
    let (mut cluster, unserved) = two_ranges_without_backlogs();
    cluster.commit(2, &["k0.a", "k0.b"]);
    cluster.run_for(FORGETTING);
    let gap = cluster.withhold(5, &[1], pre_accept);
    cluster.commit(5, &["k0.c", "k1"]);
    cluster.run_for(FORGETTING);
    cluster.propose(OPERATOR, Change::Split(tessera_model::Key::new("k2")));
    cluster.run_until(|cluster| cluster.map().ranges().count() == 4);
    cluster.run_for(ms(100));
    cluster.destroy(2);
    cluster.propose(OPERATOR, cluster.merge_of(1));
    cluster.run_for(ms(100));
    cluster.lose_keys(1, "k0.a", "k0.b");
    cluster.lose_keys(3, "k0.b", "k0.c");
    (0..more_holes).for_each(|hole| cluster.lose_keys(3, format!("k0.d{hole}a"), format!("k0.d{hole}b")));
    unserved.into_iter().chain([gap]).for_each(|rule| cluster.lift(rule));
    [1, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| cluster.map().range(RangeId(1)).unwrap().step().is_none());
    assert_eq!(["k0.a", "k0.b", "k1"].map(|list| cluster.read(1, list)), ["1,", "1,", "2,"]);
    cluster.finish();
}

/// With many holes 3 asks for no patch until it is offered one.
#[test]
fn a_replica_that_is_unfilled_in_one_half_and_has_a_hole_in_the_other_gives_the_rest() {
    [0, 16].into_iter().for_each(take_from_a_half_with_a_hole);
}
