//! Neither moves nor one lost disk leave a gap, whenever they come and whatever the clocks say.

use tessera_model::{Value, Verdict};

use super::super::tallies::{add, opened, verdict};
use super::*;

fn ahead_of_the_clocks(mut cluster: Script) -> Script {
    for ahead in [600_000, 0] {
        (1..=OPERATOR).for_each(|machine| cluster.set_clock(machine, ahead));
        cluster.run_for(TICK * 20);
        cluster.commit(1, &["k0"]);
    }
    cluster.run_for(FORGETTING * 2);
    cluster
}

#[track_caller]
pub fn reach_a_cut(cluster: &mut Script) {
    let question = cluster.ask_now(7);
    let cut = cluster.await_now(question).unwrap();
    cluster.run_for(TICK * 3);
    assert!(Some(cut) <= cluster.archived_until());
}

/// The last write's generation is retired, and no tick reaches that write in a later one.
#[test]
fn moves_leave_no_gap_while_timestamps_are_ahead_of_the_clocks() {
    let mut cluster = ahead_of_the_clocks(one_range());
    cluster.begin_move(OPERATOR, 1, 1, 4);
    cluster.run_until(|cluster| cluster.node(2).map().unwrap().moving().any(|it| !it.closing.is_empty()));
    cluster.commit(2, &["k0"]);
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    for (from, to) in [(2, 5), (3, 6), (4, 1)] {
        move_range(&mut cluster, 1, from, to);
    }
    reach_a_cut(&mut cluster);
    assert_eq!(cluster.archive_gaps(), []);
    cluster.finish();
}

/// `C2-start-unfenced`.
#[test]
fn a_move_does_not_wait_for_a_long_tick() {
    let mut cluster = one_range();
    cluster.start_backup(OPERATOR, TICK * 60);
    cluster.run_for(TICK * 5);
    cluster.commit(7, &["k0"]);
    for (from, to) in [(1, 4), (2, 5)] {
        let began = cluster.true_time();
        move_range(&mut cluster, 1, from, to);
        let took = Duration::from_nanos(cluster.true_time().0 - began.0);
        assert!(took < TICK, "{took:?}");
    }
}

/// The archive is away, so the logs must have all.
#[test]
fn no_disk_that_is_lost_at_any_moment_of_a_move_leaves_a_gap() {
    for (lost, moment) in (1..=4).flat_map(|lost| (0..16).map(move |moment| (lost, moment))) {
        let mut cluster = backed_up(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3]]) });
        cluster.take_archive_away(OUTAGE);
        cluster.begin_move(OPERATOR, 1, 1, 4);
        for step in 0..24 {
            if step == moment {
                cluster.wipe(lost);
                cluster.start(lost);
            }
            cluster.append(7, &["k0"]);
            cluster.run_for(ms(100));
        }
        finish_without_a_gap(cluster);
    }
}

/// Each replica in turn is away, misses a write, and takes a copy.
fn copy_to_all(cluster: &mut Script, write: impl Fn(&mut Script)) {
    let before = cluster.count(Event::CopyInstalled);
    for machine in 1..=3 {
        cluster.kill(machine);
        write(cluster);
        cluster.run_for(FORGETTING * 2);
        cluster.start(machine);
        cluster.run_for(FORGETTING);
        write(cluster);
        cluster.run_for(FORGETTING);
    }
    assert_eq!(cluster.count(Event::CopyInstalled), before + 3);
}

/// `C4-restart-drops-the-backlog`. With copies, only the log of 2 would be whole for the time around the return of 3.
#[test]
fn stragglers_whose_fellows_have_restarted_log_what_they_missed() {
    let mut cluster = one_range();
    cluster.take_archive_away(OUTAGE);
    cluster.kill(3);
    for (killed, started) in [([1, 2], &[2, 3][..]), ([2, 3], &[1, 2, 3])] {
        cluster.commit(7, &["k0"]);
        cluster.run_for(FORGETTING * 2);
        cluster.commit(7, &["k0"]);
        killed.into_iter().for_each(|machine| cluster.kill(machine));
        started.iter().for_each(|&machine| cluster.start(machine));
        cluster.run_for(FORGETTING);
    }
    cluster.run_for(FORGETTING);
    cluster.wipe(2);
    cluster.start(2);
    finish_without_a_gap(cluster);
}

/// `C4-copy-ends-at-the-mark`. No mark passes the attempt.
#[test]
fn copies_beside_a_stuck_attempt_leave_no_gap() {
    for rounds in [1, 2] {
        let mut cluster = backed_up(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
        withhold_parts(&mut cluster);
        cluster.append(7, &["k0", "k1"]);
        cluster.run_for(FORGETTING * 2);
        (0..rounds).for_each(|_| copy_to_all(&mut cluster, |cluster| cluster.commit(7, &["k0x"])));
        finish_without_a_gap(cluster);
    }
}

/// `C5-passers-in-a-copy`. The deltas of some passers are in no log entry of a replica.
#[test]
fn an_add_that_was_stuck_through_copies_is_shipped_with_the_sum_of_its_order() {
    let mut cluster = opened(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
    cluster.start_backup(OPERATOR, TICK);
    withhold_parts(&mut cluster);
    let pass = |cluster: &mut Script| {
        let call = add(cluster, 7, &[("k0", 1000)]);
        assert_eq!(verdict(cluster, call), Verdict::Committed);
    };
    for delta in [1, 20] {
        add(&mut cluster, 7, &[("k0", delta), ("k1", delta)]);
        cluster.run_for(FORGETTING * 2);
        copy_to_all(&mut cluster, pass);
    }
    finish_without_a_gap(cluster);
}

/// The attempt ends just before the copy, so the straggler still waits for it when that comes.
#[test]
fn a_copy_that_has_the_stuck_attempt_ends_the_log_of_a_replica_that_still_awaits_it() {
    for versions in SERVED {
        let mut cluster = backed_up(Plan { backlog_bytes: 0, versions, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
        cluster.take_archive_away(OUTAGE);
        let parts = withhold_parts(&mut cluster);
        cluster.append(7, &["k0", "k1"]);
        cluster.run_for(FORGETTING);
        cluster.commit(7, &["k0.logged"]);
        cluster.run_for(FORGETTING);
        let away = cluster.isolate(&[1]);
        cluster.commit(7, &["k0.missed"]);
        cluster.run_for(FORGETTING * 2);
        cluster.discard_messages(|parcel, message| parcel.to.0 == 1 && matches!(message, Message::Share(..)));
        cluster.lift(parts);
        cluster.run_until(|cluster| (2..=3).all(|machine| cluster.stored_value(machine, "k0").is_some()));
        cluster.lift(away);
        cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) > 0);
        finish_without_a_gap(cluster);
    }
}

/// 1 misses the end of the attempt, so its log must not vouch for that time.
#[test]
fn a_copy_that_has_the_stuck_attempt_ends_the_log_before_it() {
    let mut cluster = backed_up(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
    cluster.take_archive_away(OUTAGE);
    let parts = withhold_parts(&mut cluster);
    cluster.append(7, &["k0", "k1"]);
    cluster.run_for(FORGETTING * 2);
    cluster.kill(1);
    cluster.lift(parts);
    cluster.run_for(FORGETTING * 2);
    cluster.commit(7, &["k0"]);
    cluster.run_for(FORGETTING * 2);
    cluster.start(1);
    cluster.run_for(FORGETTING * 2);
    assert_eq!(cluster.count(Event::CopyInstalled), 1);
    finish_without_a_gap(cluster);
}

/// No replica knows that its log has lost its beginning.
#[test]
fn a_question_ends_a_gap_that_the_clocks_will_not_pass_for_long() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.backup.log_bytes = 32 << 10;
    let mut cluster = ahead_of_the_clocks(backed_up(plan));
    cluster.write(1, vec![], vec![Operation::Put(Key::new("k0x"), Value::new([7; 4096]))]);
    cluster.run_for(FORGETTING * 2);
    reach_a_cut(&mut cluster);
    assert_eq!(cluster.archive_gaps().len(), 1);
}

/// Each replica in turn is away, and the next goes down the moment that it has installed its copy. Writes never pause.
fn copy_to_all_in_haste(cluster: &mut Script, mut while_away: impl FnMut(&mut Script, u32)) {
    let write = |cluster: &mut Script| {
        add(cluster, 7, &[("k0", 1000)]);
        cluster.run_for(ms(50));
    };
    for machine in 1..=3 {
        cluster.kill(machine);
        while_away(cluster, machine);
        (0..160).for_each(|_| write(cluster));
        let before = cluster.count(Event::CopyInstalled);
        cluster.start(machine);
        let is_back = (0..400).any(|_| {
            write(cluster);
            cluster.count(Event::CopyInstalled) > before
        });
        assert!(is_back);
        write(cluster);
    }
}

/// `C4-hasty-install`, `C4-log-begins-late`, `C4-intact-if-forgotten`. Before version 10 the log of 3 is of no use, so the
/// other two must meet.
#[test]
fn quick_restarts_leave_no_gap_though_the_last_copy_has_an_attempt_that_was_stuck() {
    for versions in SERVED {
        let mut cluster = opened(Plan { backlog_bytes: 0, versions, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
        cluster.start_backup(OPERATOR, TICK);
        withhold_parts(&mut cluster);
        add(&mut cluster, 7, &[("k0", 1), ("k1", 1)]);
        cluster.run_for(FORGETTING * 2);
        copy_to_all_in_haste(&mut cluster, |cluster, machine| {
            if machine == 3 {
                cluster.lift_all();
            }
        });
        finish_without_a_gap(cluster);
    }
}

/// `C4-copy-ends-at-the-tick`.
#[test]
fn copies_within_one_long_tick_leave_no_gap() {
    for versions in SERVED {
        let mut cluster = opened(Plan { backlog_bytes: 0, versions, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
        cluster.start_backup(OPERATOR, TICK);
        cluster.start_backup(OPERATOR, TICK * 60);
        let now = cluster.true_time();
        cluster.run_for(Duration::from_nanos((now.round_down(TICK * 60) + TICK * 62).0 - now.0));
        let before = cluster.count(Event::CopyInstalled);
        for machine in 1..=3 {
            cluster.kill(machine);
            cluster.commit(7, &["k0x"]);
            cluster.run_for(TICK * 8);
            cluster.start(machine);
            cluster.run_for(TICK * 4);
            cluster.commit(7, &["k0x"]);
            cluster.run_for(TICK * 6);
        }
        assert_eq!(cluster.count(Event::CopyInstalled), before + 3);
        cluster.run_for(TICK * 60);
        assert_eq!(cluster.archive_gaps(), []);
        assert!(cluster.archived_until() > Some(now + TICK * 60));
    }
}
