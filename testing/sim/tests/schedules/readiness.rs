//! What a node says of itself, by which a rolling restart goes on.

use super::*;

#[test]
fn a_node_that_has_missed_writes_is_behind_from_its_start_until_it_has_them() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.crash(3);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    let unhelped = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.start(3);
    cluster.run_until(|cluster| cluster.report(3).serving);
    assert!(cluster.report(3).behind);
    cluster.run_for(FORGETTING);
    assert!(cluster.report(3).behind && !cluster.report(1).behind);

    cluster.lift(unhelped);
    cluster.run_until(|cluster| !cluster.report(3).behind);
    assert_eq!(replica(&cluster, 3).unwrap().condition, tessera_protocol::report::Condition::Current);
    cluster.finish();
}

#[test]
fn a_learner_that_takes_its_copy_is_not_behind() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.begin_move(OPERATOR, 1, 3, 4);
    cluster.run_for(ms(1000));
    assert!(replica(&cluster, 4).is_some() && !cluster.report(4).behind);
    cluster.finish();
}

#[test]
fn a_node_says_that_its_disk_has_stalled_for_as_long_as_it_has() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.stall_journal(3, FORGETTING);
    cluster.commit(1, &["k0"]);
    cluster.run_for(ms(1099));
    // A report goes by the time of the last turn. A real node makes it in a turn of its own.
    cluster.get(3, &["k0"]);
    cluster.run_for(ms(1));
    assert!(cluster.report(3).stalled && !cluster.report(1).stalled);
    cluster.run_for(FORGETTING);
    assert!(!cluster.report(3).stalled);
    cluster.finish();
}

#[test]
fn a_node_goes_on_serving_as_the_learner_of_a_range_that_waits_for_an_operator() {
    let mut cluster = strict(&[1, 2, 3]);
    [1, 2].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.start(2);
    cluster.begin_move(OPERATOR, 1, 1, 4);
    assert!(serves(&mut cluster, 4) && !cluster.report(4).behind && !cluster.report(4).refilling);
    assert_eq!(replica(&cluster, 4).unwrap().condition, tessera_protocol::report::Condition::Unvouched);
    assert!(!cluster.report(2).serving && !cluster.report(2).available);
    cluster.finish();
}

#[test]
fn a_restarted_node_is_available_though_one_of_its_ranges_has_no_majority() {
    let mut cluster = cluster(&[&[1, 2, 3], &[1, 4, 5]]);
    cluster.commit(1, &["k0"]);
    [1, 4, 5].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.start(1);
    assert!(!cluster.report(1).available);
    cluster.run_until(|cluster| cluster.report(1).available);
    assert!(!cluster.report(1).serving && !cluster.report(1).behind && !cluster.report(1).refilling);
    cluster.finish();
}
