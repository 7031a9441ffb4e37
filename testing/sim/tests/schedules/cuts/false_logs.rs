//! A replica has logged what is not true, and is the first that could ship those times.

use super::super::forks::{add_epochs, revoke};
use super::super::tallies::{add, opened, stored, verdict};
use super::*;

fn keep_news_of_shipments_from(cluster: &mut Script, machine: u32) {
    cluster.discard_messages(move |parcel, message| {
        parcel.to.0 == machine && matches!(message, Message::Archived(..))
    });
}

/// Node 3 was away while the range moved from 4 to 2, was written to, and node 4 was removed. Node 4 has then played
/// its former self to it, and the two have resolved those times with no write in them.
fn with_false_timestamps() -> (Script, RuleId) {
    let [mut cluster, earlier] = [(); 2].map(|()| {
        let mut cluster = backed_up(plan(&[&[1, 3, 4]]));
        cluster.run_for(FORGETTING);
        cluster
    });
    let away = cluster.isolate(&[3]);
    move_range(&mut cluster, 1, 4, 2);
    revoke(&mut cluster, 4);
    cluster.archive_removals();
    cluster.commit(1, &["k0"]);
    let written_at = cluster.latest_answered();
    cluster.run_for(FORGETTING);

    let apart = cluster.isolate(&[3, 4]);
    cluster.lift(away);
    cluster.roll_back_to(4, earlier);
    cluster.run_until(|cluster| cluster.node(3).duties()[0].resolved > written_at);
    cluster.run_for(TICK);
    cluster.destroy(4);
    (cluster, apart)
}

/// `C5-ships-in-quarantine`, `C5-false-log-kept`.
#[test]
fn a_node_that_a_removed_one_has_deceived_ships_nothing_of_that_once_it_knows() {
    for (kills, has_moved_on, epochs) in
        [(0, false, 0), (1, false, 0), (3, false, 100), (0, true, 0), (0, true, 100)]
    {
        let (mut cluster, apart) = with_false_timestamps();
        if has_moved_on {
            move_range(&mut cluster, 1, 3, 5);
        }
        add_epochs(&mut cluster, epochs);
        keep_news_of_shipments_from(&mut cluster, 3);
        cluster.stall_bulk(3, ms(10_000));
        cluster.lift(apart);
        let copies = cluster.count(Event::CopyInstalled);
        cluster.run_until(|cluster| has_moved_on || cluster.count(Event::CopyInstalled) > copies);
        for _ in 0..kills {
            cluster.run_for(ms(1));
            restart(&mut cluster, &[3]);
        }
        cluster.run_for(ms(20_000));
        assert!(cluster.node(3).map().unwrap().has_removed("m4"));
        assert_eq!(cluster.archive_gaps(), []);
    }
}

/// `C1-sums-in-holes`. 3 has passed one add with another, and then loses the row. It replays the first from 2, whose sum lacks the second.
#[test]
fn an_add_that_is_replayed_into_a_hole_is_not_shipped_with_a_false_sum() {
    let mut plan = Plan { backlogs_last: true, ..plan(&[&[1, 2, 3]]) };
    plan.limits.checkpoint_bytes = 1 << 10;
    let mut cluster = opened(plan);
    cluster.start_backup(OPERATOR, TICK);
    let commit = |cluster: &mut Script, machine, adds: &[(&str, i64)]| {
        let call = add(cluster, machine, adds);
        verdict(cluster, call);
    };
    for _ in 0..20 {
        commit(&mut cluster, 1, &[("k9", 1)]);
        cluster.run_for(ms(500));
    }
    cluster.take_archive_away(OUTAGE);
    cluster.withhold(4, &[3], pre_accept);
    commit(&mut cluster, 4, &[("k0", 7), ("k1", 7)]);
    commit(&mut cluster, 5, &[("k0", 20)]);
    cluster.run_until(|cluster| stored(cluster, 3, "k0") == Some(120));
    cluster.lose_keys(3, "k0", "k0+");
    cluster.run_for(FORGETTING * 2);
    cluster.destroy(1);
    cluster.lose_keys(2, "k1", "k1+");
    [2, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.hang_chunks(2, ms(20_000));
    cluster.run_until(|cluster| cluster.count(Event::TallyInHole) > 0);
    cluster.run_for(ms(30_000));
    // One disk is gone, and both others have lost rows.
    cluster.expect_gaps();
    keep_news_of_shipments_from(&mut cluster, 3);
    cluster.take_archive_away(Duration::ZERO);
    cluster.run_for(TICK * 5);
    cluster.finish();
}

#[test]
fn a_deceived_node_ships_nothing_false_wherever_a_crash_falls_as_it_learns_the_truth() {
    for step in 0..12 {
        let (mut cluster, apart) = with_false_timestamps();
        match step % 3 {
            0 => move_range(&mut cluster, 1, 3, 5),
            1 => cluster.propose(OPERATOR, tessera_map::Change::Split(Key::new("k0.m"))),
            _ => {}
        }
        cluster.run_for(FORGETTING);
        keep_news_of_shipments_from(&mut cluster, 3);
        cluster.stall_bulk(3, ms(10_000));
        cluster.lift(apart);
        cluster.run_until(|cluster| cluster.node(3).map().unwrap().has_removed("m4"));
        cluster.run_for(Duration::from_micros([300, 1000, 3000, 20_000][step / 3]));
        restart(&mut cluster, &[3]);
        cluster.run_for(ms(20_000));
        assert_eq!(cluster.archive_gaps(), []);
    }
}

/// `C5-former-ranges-always-void`. The range had left 1 before that lost touch, so nothing that 3 told it can be in its log.
#[test]
fn a_removal_spares_what_a_node_had_logged_before_it_heard_from_the_removed_one_alone() {
    for restarts in [0, 1, 2] {
        let mut cluster = one_range();
        cluster.run_for(FORGETTING);
        cluster.take_archive_away(OUTAGE);
        cluster.commit(1, &["k0"]);
        cluster.run_for(FORGETTING);
        for (from, to) in [(1, 4), (2, 5), (3, 6)] {
            move_range(&mut cluster, 1, from, to);
        }
        cluster.destroy(2);
        cluster.stop(1);
        restart(&mut cluster, &[4]);
        cluster.run_for(ms(15_000));
        let apart = cluster.isolate(&[1, 3]);
        cluster.start(1);
        cluster.run_for(ms(15_000));
        for _ in 0..restarts {
            cluster.crash(1);
            cluster.start(1);
            cluster.run_for(ms(15_000));
        }
        cluster.destroy(3);
        revoke(&mut cluster, 3);
        cluster.lift(apart);
        cluster.run_until(|cluster| cluster.node(1).map().unwrap().has_removed("m3"));
        cluster.run_for(FORGETTING);
        cluster.take_archive_away(Duration::ZERO);
        catch_up(&mut cluster);
        cluster.run_for(ms(20_000));
        assert_eq!(cluster.archive_gaps(), [], "after {restarts} restarts");
    }
}

/// `C5-voided-log-dropped`. The range leaves 1 while that hears from 3 alone, which is then removed. 3 has told it no lie.
#[test]
fn what_a_removal_voids_is_set_aside_and_can_fill_the_gap() {
    for restarts in [0, 2] {
        let mut cluster = one_range();
        cluster.run_for(FORGETTING);
        cluster.take_archive_away(OUTAGE);
        cluster.commit(1, &["k0"]);
        cluster.run_for(FORGETTING);
        cluster.stop(1);
        for (from, to) in [(1, 4), (2, 5), (3, 6)] {
            move_range(&mut cluster, 1, from, to);
        }
        cluster.destroy(2);
        restart(&mut cluster, &[4]);
        cluster.run_for(ms(15_000));
        let apart = cluster.isolate(&[1, 3]);
        cluster.start(1);
        cluster.run_for(ms(15_000));
        cluster.destroy(3);
        revoke(&mut cluster, 3);
        cluster.lift(apart);
        cluster.run_until(|cluster| cluster.node(1).map().unwrap().has_removed("m3"));
        for _ in 0..restarts {
            cluster.run_for(ms(20_000));
            restart(&mut cluster, &[1]);
        }
        cluster.take_archive_away(Duration::ZERO);
        catch_up(&mut cluster);
        cluster.run_for(ms(20_000));
        let written_at = cluster.latest_answered();
        let lacks_it =
            |cluster: &Script| cluster.archive_gaps().iter().any(|gap| gap.times.contains(&written_at));
        assert!(lacks_it(&cluster), "1 has shipped what it had to doubt");
        cluster.accept_doubted();
        assert!(!lacks_it(&cluster));
    }
}

/// `C1-forged-beginnings`. 4 has had 3 resolve an hour ahead, in a generation that has since been retired.
#[test]
fn a_deceived_node_takes_no_later_generation_to_begin_at_forged_fences() {
    let [mut cluster, earlier] = [(); 2].map(|()| {
        let mut cluster = backed_up(plan(&[&[1, 3, 4]]));
        cluster.run_for(FORGETTING);
        cluster
    });
    let away = cluster.isolate(&[3]);
    move_range(&mut cluster, 1, 4, 2);
    revoke(&mut cluster, 4);
    cluster.archive_removals();
    let apart = cluster.isolate(&[3, 4]);
    cluster.lift(away);
    cluster.roll_back_to(4, earlier);
    [3, 4].into_iter().for_each(|machine| cluster.set_clock(machine, 3_600_000));
    let forged = cluster.true_time() + ms(3_000_000);
    cluster.run_until(|cluster| cluster.node(3).duties()[0].resolved > forged);
    cluster.destroy(4);
    cluster.set_clock(3, 0);
    let copies = cluster.count(Event::CopyInstalled);
    cluster.lift(apart);
    cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) > copies);
    cluster.run_for(ms(50));
    let [first, second, deceived] = [1, 2, 3].map(|machine| cluster.node(machine).duties()[0].resolved);
    assert!(deceived <= first.max(second), "{deceived:?} is beyond {first:?} and {second:?}");
}
