//! C8: no log vouches alone while there is another.

use tessera_model::{Guard, Test, Verdict};

use super::super::tallies::{opened, verdict};
use super::*;

/// The archive comes back while only this machine can begin to ship.
fn let_ship_first(cluster: &mut Script, first: u32) {
    cluster.let_only_reach_archive(Some(first));
    cluster.take_archive_away(Duration::ZERO);
    cluster.run_for(TICK * 10);
    cluster.let_only_reach_archive(None);
}

fn commit_beside_the_log_of(cluster: &mut Script, machine: u32) {
    cluster.keep_writes_from_log(machine, |cluster| {
        cluster.commit(7, &["k0"]);
        cluster.run_for(FORGETTING);
    });
}

/// 3 declines a payment on a wrong balance, and dies before anybody has compared that. The others forget their checks.
fn decline_unseen(versions: Versions, plant: fn(&mut Script, u32, &str, Option<&str>)) -> Script {
    let mut cluster = opened(Plan { versions, backlogs_last: true, ..plan(&[&[1, 2, 3]]) });
    cluster.start_full_backup(OPERATOR, TICK);
    cluster.run_for(FORGETTING * 2);
    cluster.take_archive_away(OUTAGE);
    plant(&mut cluster, 3, "k0", Some("10"));
    let guard = Guard { key: Key::new("k0"), test: Test::AtLeast(50) };
    let payment = cluster.write(1, vec![guard], vec![Operation::Add(Key::new("k0"), -50)]);
    assert_eq!(verdict(&mut cluster, payment), Verdict::Committed);
    cluster.run_for(ms(150));
    cluster.kill(3);
    cluster.run_for(FORGETTING * 4);
    for machine in [1, 2] {
        restart(&mut cluster, &[machine]);
        cluster.run_for(FORGETTING * 2);
    }
    cluster
}

fn assert_nothing_false_is_shipped(mut cluster: Script) {
    cluster.start(3);
    cluster.run_for(FORGETTING);
    let_ship_first(&mut cluster, 3);
    catch_up(&mut cluster);
    cluster.run_for(TICK * 3);
    assert_eq!(cluster.archive_gaps(), []);
}

/// `C8-digests-ignored`. The row's seal is forged, so no proof finds it.
#[test]
fn a_verdict_that_nobody_has_compared_is_not_shipped() {
    let mut cluster = decline_unseen(Versions::Newest, Script::plant);
    cluster.expect_false_log(3);
    assert_nothing_false_is_shipped(cluster);
}

/// `C8-uncompared-rows-unproved`.
#[test]
fn without_digests_the_rows_behind_such_a_verdict_are_proved_before_it_is_marked() {
    assert_nothing_false_is_shipped(decline_unseen(Versions::Previous, Script::corrupt));
}

/// `C8-digests-ignored`.
#[test]
fn a_log_that_lacks_commits_ships_none_of_those_times() {
    for machine in 1..=3 {
        let mut cluster = one_range();
        cluster.run_for(FORGETTING);
        cluster.take_archive_away(OUTAGE);
        commit_beside_the_log_of(&mut cluster, machine);
        let_ship_first(&mut cluster, machine);
        finish_without_a_gap(cluster);
    }
}

#[test]
fn a_dead_holder_does_not_hold_back_what_two_others_agree_on() {
    for dead in 1..=3 {
        let mut cluster = one_range();
        cluster.run_for(FORGETTING);
        cluster.kill(dead);
        cluster.commit(7, &["k0"]);
        cluster.run_for(TICK * 5);
        assert!(lag_for(&mut cluster, TICK * 10) < TICK * 2);
        assert_eq!(cluster.archive_gaps(), []);
    }
}

/// `C8-nothing-postponed`, `C8-difference-counts-as-lack`.
#[test]
fn two_logs_that_differ_wait_for_the_third_and_hold_back_no_later_times() {
    let mut cluster = one_range();
    cluster.run_for(FORGETTING);
    cluster.take_archive_away(OUTAGE);
    commit_beside_the_log_of(&mut cluster, 1);
    let written_at = cluster.latest_answered();
    cluster.kill(3);
    cluster.take_archive_away(Duration::ZERO);
    cluster.run_for(TICK * 60);
    assert!(lag_for(&mut cluster, TICK * 10) < TICK * 3);
    assert!(cluster.archive_gaps().iter().any(|gap| gap.times.contains(&written_at)));
    cluster.start(3);
    cluster.run_for(TICK * 5);
    finish_without_a_gap(cluster);
}

/// `C8-alone-without-a-majority`.
#[test]
fn a_node_that_reaches_only_the_archive_takes_its_log_for_no_last_copy() {
    let mut cluster = one_range();
    cluster.run_for(FORGETTING);
    cluster.take_archive_away(OUTAGE);
    commit_beside_the_log_of(&mut cluster, 1);
    cluster.run_for(FORGETTING);
    cluster.cut(&[1], &[2, 3]);
    cluster.run_for(TICK * 30);
    let_ship_first(&mut cluster, 1);
    finish_without_a_gap(cluster);
}
