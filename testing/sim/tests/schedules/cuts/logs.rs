//! The change logs, through restarts, moves, copies and damage.

use tessera_map::Change;
use tessera_protocol::Overrule;

use super::*;

fn write_for(cluster: &mut Script, ticks: u32) {
    for _ in 0..ticks * 4 {
        cluster.commit(7, &["k0"]);
        cluster.run_for(TICK / 4);
    }
}

/// `C4-from-the-floor`.
#[test]
fn a_log_that_is_turned_on_begins_above_what_was_applied_before() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    write_for(&mut cluster, 2);
    cluster.commit(7, &["k0"]);
    cluster.start_backup(OPERATOR, TICK);
    finish_without_a_gap(cluster);
}

/// `C4-first-mark-unsynced`.
#[test]
fn no_gap_is_left_if_all_replicas_lose_power_while_the_archive_is_away() {
    for seed in 0..24 {
        let mut plan = Plan { seed, ..plan(&[&[1, 2, 3]]) };
        plan.limits.checkpoint_bytes = if seed % 4 == 0 { 4 << 10 } else { 1 << 30 };
        let mut cluster = backed_up(plan);
        cluster.take_archive_away(OUTAGE);
        for ticks in 0..3 {
            write_for(&mut cluster, ticks);
            cluster.commit(7, &["k0"]);
            restart(&mut cluster, &[1, 2, 3]);
            cluster.run_for(TICK);
        }
        finish_without_a_gap(cluster);
    }
}

/// `C4-hasty-newcomer`.
#[test]
fn no_gap_is_left_if_all_replicas_are_replaced_in_quick_moves_while_the_archive_is_away() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.timing.grace = ms(1);
    let mut cluster = backed_up(plan);
    cluster.take_archive_away(OUTAGE);
    for (from, to) in [(1, 4), (2, 5), (3, 6), (4, 1), (5, 2), (6, 3)] {
        cluster.commit(7, &["k0"]);
        move_range(&mut cluster, 1, from, to);
    }
    cluster.run_for(TICK);
    restart(&mut cluster, &[1, 2, 3, 4, 5, 6]);
    finish_without_a_gap(cluster);
}

#[test]
fn no_gap_is_left_if_any_one_disk_is_lost_after_a_move_while_the_archive_is_away() {
    for lost in 1..=4 {
        let mut cluster = one_range();
        cluster.take_archive_away(OUTAGE);
        write_for(&mut cluster, 2);
        move_range(&mut cluster, 1, 1, 4);
        write_for(&mut cluster, 2);
        cluster.wipe(lost);
        cluster.start(lost);
        finish_without_a_gap(cluster);
    }
}

#[track_caller]
fn goes_on_after_one_gap(mut cluster: Script, holder: u32) {
    cluster.expect_gaps();
    cluster.take_archive_away(Duration::ZERO);
    catch_up(&mut cluster);
    cluster.run_for(TICK * 3);
    let [gap] = &cluster.archive_gaps()[..] else { panic!("{:?}", cluster.archive_gaps()) };
    assert_eq!(cluster.node(holder).duties()[0].archived.as_ref().unwrap().start, gap.times.end);
    let base = cluster.read_base(holder, 1);
    assert!(cluster.await_base(base));
    cluster.finish();
}

#[test]
fn a_gap_shows_if_all_that_had_the_writes_have_left_and_lost_their_disks() {
    let mut cluster = one_range();
    cluster.take_archive_away(OUTAGE);
    write_for(&mut cluster, 2);
    for (from, to) in [(1, 4), (2, 5), (3, 6)] {
        move_range(&mut cluster, 1, from, to);
        cluster.wipe(from);
    }
    goes_on_after_one_gap(cluster, 4);
}

/// `C4-no-budget`.
#[test]
fn a_log_stays_within_its_budget_while_the_archive_stays_away() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.backup.log_bytes = 128 << 10;
    let mut cluster = backed_up(plan);
    cluster.take_archive_away(OUTAGE);
    write_for(&mut cluster, 100);
    assert!((64 << 10..128 << 10).contains(&cluster.log_bytes(1)));
    goes_on_after_one_gap(cluster, 1);
}

/// `C4-never-trimmed`, `C4-never-ended`.
#[test]
fn a_log_keeps_little_of_what_is_archived_and_nothing_once_the_backup_is_stopped() {
    let mut cluster = one_range();
    write_for(&mut cluster, 50);
    cluster.run_for(TICK * 50);
    assert!((1..=3).all(|machine| (1..4 << 10).contains(&cluster.log_bytes(machine))));
    cluster.kill(3);
    cluster.propose(OPERATOR, Change::Archive(None));
    write_for(&mut cluster, 2);
    cluster.start(3);
    write_for(&mut cluster, 2);
    assert_eq!([1, 2, 3].map(|machine| cluster.log_bytes(machine)), [0; 3]);
    cluster.finish();
}

/// Only this machine reaches the archive at first.
fn ship_first_from(mut cluster: Script, machine: u32) {
    (1..=3).filter(|&other| other != machine).for_each(|other| cluster.pause(other, TICK * 5));
    finish_without_a_gap(cluster);
}

/// `C4-across-a-copy`.
#[test]
fn a_straggler_that_has_taken_a_copy_does_not_ship_what_it_has_missed() {
    let mut cluster = backed_up(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3]]) });
    cluster.take_archive_away(OUTAGE);
    cluster.kill(3);
    write_for(&mut cluster, 5);
    cluster.start(3);
    write_for(&mut cluster, 5);
    assert!(cluster.count(Event::CopyInstalled) > 0);
    ship_first_from(cluster, 3);
}

/// `C4-any-journal`. The journal has been trimmed since the log was copied.
#[test]
fn an_old_log_beside_a_later_journal_is_not_continued() {
    let mut cluster = one_range();
    cluster.take_archive_away(OUTAGE);
    cluster.back_up(3);
    for _ in 0..3 {
        write_for(&mut cluster, 2);
        restart(&mut cluster, &[3]);
    }
    cluster.roll_back_log(3);
    cluster.start(3);
    write_for(&mut cluster, 3);
    ship_first_from(cluster, 3);
}

/// An operator has trusted an old disk, and the range has lost a write.
fn just_resumed() -> Script {
    let (mut cluster, absence) = old_disks::beside_an_absent_witness(plan(&[&[1, 2, 3]]), Script::roll_back);
    cluster.start_backup(OPERATOR, TICK);
    // Until 3 halts, these two could compare the lost write, and rightly dispute it.
    let apart = cluster.cut(&[1], &[3]);
    cluster.lift(absence);
    cluster.run_until(|cluster| cluster.report(3).counters.get(Event::RangeHalted) > 0);
    cluster.lift(apart);
    cluster.run_for(FORGETTING);
    // The replacement of 2 has the two compared, and they do differ.
    [1, 3].into_iter().for_each(|machine| cluster.expect_to_differ(machine));
    cluster.overrule(3, Overrule::Resume(RangeId(1)));
    cluster
}

/// The dispute may come before the first mark, and the archive then ends short of the resumption.
#[test]
fn no_archive_goes_past_a_resumption_without_a_gap() {
    let mut cluster = just_resumed();
    let resumed_at = cluster.true_time();
    cluster.run_for(TICK * 10);
    let has_gap = cluster.archive_gaps().iter().any(|gap| gap.times.contains(&resumed_at));
    assert!(has_gap || cluster.archived_until() < Some(resumed_at));
}

/// `C4-across-a-resumption`.
#[test]
fn a_range_that_is_resumed_leaves_a_gap() {
    let mut cluster = just_resumed();
    let resumed_at = cluster.true_time();
    // The dispute stops the logs, so it must not come before their first mark.
    cluster.pause(2, TICK * 2);
    cluster.run_for(TICK * 10);
    let gaps = cluster.archive_gaps();
    assert!(matches!(&gaps[..], [gap] if gap.times.contains(&resumed_at)), "{gaps:?}");
}
