//! Neither moves nor one lost disk leave a gap, whenever they come and whatever the clocks say.

use tessera_model::Value;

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
fn reach_a_cut(cluster: &mut Script) {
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

/// A stated limit. See docs/backup.md. Each copy ends a log before its mark has passed the attempt.
#[test]
fn a_gap_shows_if_every_replica_takes_a_copy_while_an_attempt_is_stuck() {
    for copiers in [2, 3] {
        let mut cluster = backed_up(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
        let parts = withhold_parts(&mut cluster);
        cluster.append(7, &["k0", "k1"]);
        cluster.run_for(TICK);
        for machine in 1..=copiers {
            cluster.kill(machine);
            cluster.commit(7, &["k0x"]);
            cluster.run_for(FORGETTING * 2);
            cluster.start(machine);
            cluster.run_for(FORGETTING);
        }
        assert_eq!(cluster.count(Event::CopyInstalled), u64::from(copiers));
        cluster.lift(parts);
        catch_up(&mut cluster);
        cluster.run_for(TICK * 3);
        assert_eq!(cluster.archive_gaps().len(), usize::from(copiers == 3));
    }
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
