//! The token of a clean stop. 2 is the node that stops, 1 the one that is absent in the end, and 3 the one that misses a write.

use tessera_model::Failure;
use tessera_protocol::Trust;
use tessera_protocol::report::Event;
use tessera_sim::Versions;

use super::irreparable::has_both_writes_or_refuses;
use super::*;

const SYSTEM: [u32; 5] = [8, 9, 10, 11, 12];

fn shut_down(cluster: &mut Script, machine: u32) {
    cluster.stop(machine);
    cluster.crash(machine);
}

fn reboot(cluster: &mut Script, machine: u32) {
    shut_down(cluster, machine);
    cluster.start(machine);
}

/// 2 has stopped cleanly, and a snapshot was taken of its disk.
fn with_a_snapshot(replicas: &[u32]) -> Script {
    with_a_snapshot_at(Versions::Newest, replicas)
}

fn with_a_snapshot_at(versions: Versions, replicas: &[u32]) -> Script {
    let mut cluster = strict_at(versions, replicas);
    cluster.run_for(ms(10));
    cluster.stop(2);
    cluster.back_up(2);
    cluster
}

/// 1 dies, 2 reboots on its snapshot, and the network heals.
fn restore(cluster: &mut Script) {
    cluster.crash(1);
    cluster.roll_back(2);
    cluster.run_for(ms(10));
    cluster.lift_all();
    cluster.start(2);
}

#[test]
fn a_clean_reboot_beside_a_dead_replica_needs_no_word_however_often() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.crash(1);
    for machine in [2, 2, 3, 2] {
        reboot(&mut cluster, machine);
        assert!(serves(&mut cluster, machine));
        cluster.commit(machine, &["k0"]);
    }
    assert_eq!(cluster.read(3, "k0"), "1,2,3,4,5,");
    cluster.finish();
}

#[test]
fn a_planned_reboot_needs_no_word_however_soon_the_node_is_ended_again() {
    let moments = (0..30).map(|step| Duration::from_micros(200) * step).chain([20, 300, 900].map(ms));
    for (index, moment) in moments.enumerate() {
        for (versions, end) in
            SERVED.into_iter().flat_map(|it| [Script::kill, Script::stop].map(|end| (it, end)))
        {
            let mut cluster = strict_at(versions, &[1, 2, 3]);
            cluster.crash(1);
            reboot(&mut cluster, 2);
            for _ in 0..=index % 3 {
                cluster.run_for(moment);
                end(&mut cluster, 2);
                cluster.start(2);
            }
            assert!(serves(&mut cluster, 2), "{moment:?}");
            cluster.commit(3, &["k0"]);
        }
    }
}

#[test]
fn a_planned_reboot_may_follow_another_that_still_waits_for_the_dead_replica() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.crash(1);
    reboot(&mut cluster, 2);
    cluster.run_for(ms(300));
    assert!(!cluster.report(2).serving);
    reboot(&mut cluster, 2);
    assert!(serves(&mut cluster, 2));
    cluster.finish();
}

#[test]
fn a_planned_reboot_may_follow_at_once_on_one_to_a_new_address() {
    for (versions, moment) in SERVED.into_iter().flat_map(|it| [1, 500, 1010].map(|moment| (it, ms(moment))))
    {
        let mut cluster = strict_at(versions, &[1, 2, 3]);
        cluster.crash(1);
        shut_down(&mut cluster, 2);
        cluster.renumber(2);
        cluster.start(2);
        cluster.run_for(moment);
        cluster.run_until(|cluster| !cluster.node(2).may_soon_leave_token());
        reboot(&mut cluster, 2);
        assert!(serves(&mut cluster, 2), "{moment:?}");
        cluster.commit(3, &["k0"]);
        cluster.finish();
    }
}

#[test]
fn a_stop_does_not_wait_long_for_a_token_that_cannot_be_used() {
    for (end, wait) in [(Script::kill as fn(&mut Script, u32), ms(200)), (Script::crash, ms(5000))] {
        let mut cluster = strict(&[1, 2, 3]);
        shut_down(&mut cluster, 2);
        SYSTEM.into_iter().for_each(|machine| end(&mut cluster, machine));
        cluster.start(2);
        assert!(cluster.node(2).may_soon_leave_token());
        cluster.run_for(wait);
        assert!(!cluster.node(2).may_soon_leave_token());
    }
}

/// The snapshot has yet to use the token, and is from before the write.
#[test]
fn a_kill_does_not_bring_back_the_proof_that_a_reboot_has_ended() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.cut(&[2], &SYSTEM);
    reboot(&mut cluster, 2);
    assert!(serves(&mut cluster, 2));
    cluster.isolate(&[1, 2]);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    cluster.commit(1, &["k0"]);
    restore(&mut cluster);
    let apart = cluster.cut(&[2], &SYSTEM);
    cluster.run_for(ms(100));
    cluster.kill(2);
    cluster.lift(apart);
    cluster.start(2);
    has_both_writes_or_refuses(&mut cluster);
    cluster.finish();
}

#[test]
fn both_survivors_may_reboot_cleanly_at_once() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.crash(1);
    [2, 3].into_iter().for_each(|machine| reboot(&mut cluster, machine));
    assert!(serves(&mut cluster, 2) && serves(&mut cluster, 3));
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

#[test]
fn every_node_may_reboot_cleanly_in_turn_beside_a_dead_one_with_no_change_of_the_map() {
    let mut cluster = Script::with(Plan::unattended(7, &[&[1, 2, 3], &[1, 4, 5], &[1, 6, 7]]));
    cluster.crash(1);
    cluster.run_for(ms(20_000));
    let epoch = cluster.map().epoch();
    for machine in 2..=7 {
        reboot(&mut cluster, machine);
        assert!(serves(&mut cluster, machine));
        cluster.commit(machine, &["k0", "k1", "k2"]);
    }
    assert_eq!(cluster.map().epoch(), epoch);
    cluster.finish();
}

#[test]
fn a_system_range_that_needs_the_cleanly_rebooted_node_waits_for_one_word() {
    let mut cluster = Script::with(Plan::unattended(3, &[&[1, 2, 3]]));
    cluster.crash(1);
    cluster.stop(2);
    cluster.start(2);
    assert!(serves(&mut cluster, 2), "with its anchor it needs none");
    reboot(&mut cluster, 2);
    assert!(!serves(&mut cluster, 2));
    cluster.overrule(2, cluster.word_for_reboot(2));
    assert!(serves(&mut cluster, 2));
    cluster.finish();
}

/// In a cluster of three, 1 is down when 2 stops cleanly, and a snapshot is taken of that disk.
fn stopped_beside_a_dead_node_of_three() -> Script {
    let mut cluster = Script::with(Plan::unattended(3, &[&[1, 2, 3]]));
    cluster.commit(1, &["k0"]);
    cluster.kill(1);
    cluster.run_for(ms(5000));
    cluster.stop(2);
    cluster.back_up(2);
    cluster
}

#[test]
#[should_panic(expected = "the range waits for a word")]
fn a_planned_reboot_beside_a_dead_node_of_three_needs_no_word() {
    let mut cluster = stopped_beside_a_dead_node_of_three();
    restore(&mut cluster);
    assert!(serves(&mut cluster, 2), "the range waits for a word");
}

/// To 2 and 3, the end of this story is the same as the last.
#[test]
fn a_clean_restart_among_three_goes_on_with_either_fellow_and_its_snapshot_loses_nothing() {
    let mut cluster = stopped_beside_a_dead_node_of_three();
    cluster.isolate(&[3]);
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    assert!(serves(&mut cluster, 2), "a majority waits, although no machine has rebooted");
    cluster.commit(1, &["k0"]);
    restore(&mut cluster);
    has_both_writes_or_refuses(&mut cluster);
}

#[test]
fn a_clean_stop_leaves_no_token_while_the_system_range_is_known_to_be_down() {
    let mut cluster = Script::with(Plan::unattended(6, &[&[1, 2, 6]]));
    [1, 3, 4].into_iter().for_each(|machine| cluster.kill(machine));
    cluster.run_for(ms(100));
    cluster.stop(2);
    cluster.start(2);
    cluster.run_for(ms(5000));
    cluster.commit(6, &["k0"]);
    cluster.finish();
}

#[test]
fn a_snapshot_from_during_a_clean_stop_cannot_use_the_token_again() {
    let mut cluster = with_a_snapshot(&[1, 2, 3]);
    cluster.isolate(&[3]);
    reboot(&mut cluster, 2);
    assert!(serves(&mut cluster, 2));
    cluster.commit(1, &["k0"]);
    restore(&mut cluster);
    has_both_writes_or_refuses(&mut cluster);
    assert!(!cluster.report(2).serving);
    cluster.finish();
}

#[test]
fn a_start_that_hears_every_voter_leaves_a_token_that_serves_no_snapshot() {
    let mut cluster = with_a_snapshot(&[1, 2, 3]);
    cluster.isolate(&[1, 2, 3]);
    reboot(&mut cluster, 2);
    assert!(serves(&mut cluster, 2));
    cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    restore(&mut cluster);
    has_both_writes_or_refuses(&mut cluster);
    cluster.finish();
}

#[test]
fn an_unused_token_serves_no_snapshot_beside_a_later_replica() {
    let mut cluster = with_a_snapshot(&[1, 2, 4]);
    cluster.cut(&[2], &[3, 5, 6, 7, 8, 9, 10, 11, 12]);
    cluster.start(2);
    assert!(serves(&mut cluster, 2));
    move_range(&mut cluster, 1, 4, 3);
    cluster.run_for(FORGETTING);
    cluster.crash(4);
    cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    restore(&mut cluster);
    has_both_writes_or_refuses(&mut cluster);
    cluster.finish();
}

/// 1 and 2 are cut off from all others, so a write of theirs would leave no trace for a start on the snapshot to find.
#[test]
fn an_unused_token_bars_a_start_without_a_voter_whatever_else_speaks_for_the_disk() {
    let stories: [fn(&mut Script); 5] = [
        |_| {},
        |cluster| cluster.kill(2),
        |cluster| cluster.stop(2),
        // These starts trim the journal.
        |cluster| {
            for _ in 0..3 {
                cluster.kill(2);
                cluster.start(2);
                cluster.run_for(ms(100));
            }
        },
        |cluster| {
            reboot(cluster, 2);
            cluster.run_for(ms(100));
            cluster.overrule(2, cluster.word_for_reboot(2));
        },
    ];
    for story in stories {
        let mut cluster = with_a_snapshot(&[1, 2, 3]);
        let apart = cluster.isolate(&[1, 2]);
        cluster.kill(3);
        cluster.start(2);
        cluster.run_for(ms(100));
        story(&mut cluster);
        cluster.start(2);
        assert!(!serves(&mut cluster, 2));
        assert_eq!(replica(&cluster, 2).unwrap().awaited, [NodeId(3)]);
        cluster.lift(apart);
        assert!(serves(&mut cluster, 2));
        cluster.finish();
    }
}

#[test]
fn the_word_for_a_copy_waives_a_token_and_outlasts_a_kill() {
    let mut cluster = with_a_snapshot(&[1, 2, 3]);
    cluster.isolate(&[1, 2]);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2));
    assert_eq!(replica(&cluster, 2).unwrap().doubt, Some(Trust::Suspect));
    cluster.overrule(2, cluster.word_for(2));
    assert!(serves(&mut cluster, 2));
    cluster.kill(2);
    cluster.start(2);
    assert!(serves(&mut cluster, 2));
    cluster.finish();
}

#[test]
fn a_token_proves_nothing_once_another_incarnation_has_followed_it() {
    for stops_cleanly in [false, true] {
        let mut cluster = with_a_snapshot(&[1, 2, 3]);
        let apart = cluster.cut(&[2], &SYSTEM);
        cluster.start(2);
        assert!(serves(&mut cluster, 2));
        cluster.isolate(&[3]);
        cluster.isolate(&[1, 2]);
        cluster.run_for(ms(10));
        cluster.back_up(2);
        cluster.commit(1, &["k0"]);
        cluster.lift(apart);
        restore(&mut cluster);
        if stops_cleanly {
            cluster.run_for(ms(500));
            reboot(&mut cluster, 2);
        }
        has_both_writes_or_refuses(&mut cluster);
        cluster.finish();
    }
}

#[test]
fn a_token_that_was_only_announced_proves_nothing() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(ms(10));
    cluster.isolate(&[1, 2]);
    cluster.prepare_stop(2);
    cluster.back_up(2);
    cluster.commit(1, &["k0"]);
    restore(&mut cluster);
    has_both_writes_or_refuses(&mut cluster);
    cluster.finish();
}

/// The anchor would not show that this disk lacks the last batch, which a later snapshot has.
#[test]
fn a_token_that_was_only_announced_binds_the_next_start() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.prepare_stop(2);
    cluster.run_for(ms(100));
    cluster.kill(2);
    cluster.isolate(&[1, 2]);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2));
    cluster.finish();
}

#[test]
fn a_token_whose_use_is_in_doubt_still_serves_its_own_disk() {
    for (moment, is_killed) in (0..24).map(|step| (Duration::from_micros(200) * step, step % 2 == 1)) {
        let mut cluster = with_a_snapshot(&[1, 2, 3]);
        cluster.crash(1);
        if !is_killed {
            cluster.crash(2);
        }
        cluster.start(2);
        cluster.run_for(moment);
        let apart = cluster.cut(&[2], &SYSTEM);
        cluster.run_for(ms(4000));
        if is_killed {
            cluster.kill(2);
            cluster.start(2);
        }
        cluster.lift(apart);
        assert!(serves(&mut cluster, 2), "{moment:?}");
        assert_eq!(cluster.count(Event::RangeHalted), 0);
    }
}

/// Without a token, the first machine would [take itself for the node](super::irreparable).
#[test]
fn a_folder_that_was_left_beside_its_anchor_waits_once_its_snapshot_has_used_the_token() {
    for stops_again in [false, true] {
        let mut cluster = with_a_snapshot(&[1, 2, 3]);
        let missed = cluster.isolate(&[3]);
        cluster.swap_machines(2);
        cluster.start(2);
        assert!(serves(&mut cluster, 2));
        cluster.commit(1, &["k0"]);
        cluster.crash(1);
        cluster.swap_disks(2);
        cluster.swap_machines(2);
        cluster.run_for(ms(10));
        cluster.isolate(&[2, 3]);
        cluster.lift(missed);
        cluster.start(2);
        if stops_again {
            cluster.stop(2);
            cluster.start(2);
        }
        has_both_writes_or_refuses(&mut cluster);
        cluster.finish();
    }
}

/// A snapshot may have used the first, and the number of a second would pass that one's.
#[test]
fn a_second_clean_stop_leaves_no_token_while_the_first_is_unused() {
    let mut cluster = with_a_snapshot(&[1, 2, 3]);
    cluster.crash(1);
    let apart = cluster.isolate(&[2]);
    cluster.start(2);
    cluster.run_for(ms(1));
    shut_down(&mut cluster, 2);
    cluster.run_for(ms(10));
    cluster.lift(apart);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2));
    cluster.finish();
}

#[test]
fn a_token_proves_nothing_until_it_is_used_up() {
    let mut cluster = with_a_snapshot(&[1, 2, 3]);
    let apart = cluster.isolate(&[1, 2]);
    cluster.kill(3);
    reboot(&mut cluster, 2);
    assert!(!serves(&mut cluster, 2));
    cluster.lift(apart);
    assert!(serves(&mut cluster, 2));
    cluster.finish();
}

/// Node 1 is a replica of the system range too.
fn seven_beside_node_1() -> Script {
    let mut cluster = Script::with(Plan::unattended(7, &[&[1, 2, 3], &[1, 4, 5], &[1, 6, 7]]));
    cluster.commit(2, &["k0", "k1", "k2"]);
    cluster
}

#[test]
fn all_nodes_or_most_may_stop_cleanly_at_once_beside_one_that_dies_before_or_meanwhile() {
    for (last, dies_first) in [(7, true), (7, false), (5, true), (5, false)] {
        let mut cluster = seven_beside_node_1();
        if dies_first {
            cluster.crash(1);
            cluster.run_for(ms(1000));
        }
        (2..=last).rev().for_each(|machine| cluster.stop(machine));
        cluster.crash(1);
        for machine in (2..=last).rev() {
            cluster.start(machine);
            cluster.run_for(ms(1000));
        }
        assert!(serves(&mut cluster, last));
        cluster.commit(last, &["k0", "k1", "k2"]);
        cluster.finish();
    }
}

/// With one of its five dead and two rebooted, the system range waits. So do the tokens of those that have their anchors.
#[test]
fn the_word_for_reboots_that_the_system_range_needs_also_ends_every_wait_for_a_token() {
    let mut cluster = seven_beside_node_1();
    (2..=7).rev().for_each(|machine| cluster.stop(machine));
    (1..=3).for_each(|machine| cluster.crash(machine));
    (2..=7).for_each(|machine| cluster.start(machine));
    assert!(!serves(&mut cluster, 7));
    [2, 3].into_iter().for_each(|machine| cluster.overrule(machine, cluster.word_for_reboot(machine)));
    assert!(serves(&mut cluster, 7));
    cluster.commit(7, &["k0", "k1", "k2"]);
    cluster.finish();
}

/// Only 1 meets the first starts, which cannot vote. The snapshot has just started, and 1 is cut off.
fn after_starts_that_never_voted(versions: Versions, starts: usize) -> Script {
    let mut cluster = with_a_snapshot_at(versions, &[1, 2, 3]);
    let apart = cluster.isolate(&[1, 2]);
    for _ in 0..starts {
        cluster.start(2);
        assert!(!serves(&mut cluster, 2));
        cluster.stop(2);
    }
    cluster.roll_back(2);
    cluster.run_for(ms(10));
    cluster.isolate(&[1]);
    cluster.lift(apart);
    cluster.start(2);
    cluster
}

/// The snapshot then uses the token, and commits without 1.
fn beside_starts_that_never_voted(versions: Versions, starts: usize) -> Script {
    let mut cluster = after_starts_that_never_voted(versions, starts);
    assert!(serves(&mut cluster, 2));
    cluster.commit(2, &["k0"]);
    cluster
}

/// The first start goes on in a range of five, which needs no token. So it cannot be passed over, as an idle one is.
#[test]
fn a_range_that_goes_by_tokens_does_not_halt_for_a_start_that_went_on_elsewhere() {
    for restarts in [0, 4] {
        let mut plan = unattended_plan(&[&[1, 2, 3], &[2, 4, 5, 6, 7]]);
        plan.limits.checkpoint_bytes = 1 << 10;
        let mut cluster = Script::with(plan);
        cluster.commit(1, &["k0"]);
        cluster.run_for(ms(10));
        cluster.stop(2);
        cluster.back_up(2);
        let apart = cluster.isolate(&[2, 4, 5, 6]);
        cluster.start(2);
        assert!(!serves(&mut cluster, 2));
        cluster.stop(2);
        cluster.roll_back(2);
        cluster.run_for(ms(10));
        cluster.isolate(&[1]);
        let witnesses = cluster.isolate(&[4, 5, 6]);
        cluster.lift(apart);
        cluster.start(2);
        cluster.run_for(ms(5000));
        cluster.commit(3, &["k0"]);
        // These starts trim the journal, and cannot learn again who has used the token.
        cluster.cut(&[2], &Vec::from_iter(8..=OPERATOR));
        for _ in 0..restarts {
            cluster.kill(2);
            cluster.start(2);
            cluster.run_for(ms(5000));
        }
        cluster.lift(witnesses);
        cluster.run_for(ms(10_000));
        assert!(cluster.count(Event::RollbackFound) > 0);
        cluster.lift_all();
        cluster.run_for(ms(5000));
        assert_eq!(cluster.count(Event::RangeHalted), 0);
        assert_eq!(cluster.read(1, "k0"), "1,2,");
        cluster.finish();
    }
}

/// The snapshot passes over the starts that 1 has met.
fn versions_and_starts() -> impl Iterator<Item = (Versions, usize)> {
    SERVED.into_iter().flat_map(|versions| [(versions, 1), (versions, 2)])
}

/// The range may refuse writes while it recovers an attempt from before, but not for long.
#[test]
fn the_disk_that_used_the_token_commits_within_a_second_of_being_ready() {
    for (versions, starts) in versions_and_starts() {
        let mut cluster = after_starts_that_never_voted(versions, starts);
        cluster.run_until(|cluster| cluster.report(2).serving);
        let has_committed = (0..20).any(|_| {
            let call = cluster.append(2, &["k0"]);
            cluster.run_for(ms(50));
            match cluster.reply(call) {
                Some(Ok(_)) => true,
                Some(Err(Failure::Overloaded)) => false,
                other => panic!("{other:?}"),
            }
        });
        assert!(has_committed);
        let written = cluster.read(2, "k0");
        assert_eq!(written.matches(',').count(), 2);
        cluster.lift_all();
        cluster.run_for(ms(5000));
        assert_eq!(cluster.count(Event::RollbackFound), 0);
        assert_eq!(cluster.count(Event::RangeHalted), 0);
        assert_eq!(cluster.read(1, "k0"), written);
        cluster.finish();
    }
}

#[test]
fn a_start_that_lost_the_token_halts_nothing_when_its_witness_returns() {
    let stories: [fn(&mut Script); 4] = [
        |_| {},
        |cluster| cluster.kill(2),
        |cluster| shut_down(cluster, 2),
        // These starts trim the journal.
        |cluster| {
            shut_down(cluster, 2);
            for _ in 0..4 {
                cluster.start(2);
                cluster.run_until(|cluster| cluster.report(2).serving);
                cluster.run_for(ms(100));
                cluster.kill(2);
            }
        },
    ];
    for (story, (versions, starts)) in
        stories.into_iter().flat_map(|story| versions_and_starts().map(move |it| (story, it)))
    {
        let mut cluster = beside_starts_that_never_voted(versions, starts);
        story(&mut cluster);
        cluster.start(2);
        assert!(serves(&mut cluster, 2));
        cluster.lift_all();
        cluster.run_for(ms(5000));
        assert_eq!(cluster.count(Event::RollbackFound), 0);
        assert_eq!(cluster.count(Event::RangeHalted), 0);
        cluster.commit(1, &["k0"]);
        assert_eq!(cluster.read(1, "k0"), "1,2,3,");
        cluster.finish();
    }
}

#[test]
fn a_write_outlasts_the_disk_that_used_the_token_while_its_other_voter_is_down() {
    for versions in SERVED {
        let mut cluster = beside_starts_that_never_voted(versions, 1);
        cluster.kill(3);
        cluster.lift_all();
        cluster.run_for(ms(5000));
        assert_eq!(cluster.count(Event::RollbackFound), 0);
        let read = cluster.get(1, &["k0"]);
        assert!(cluster.await_reply(read).is_err());
        cluster.start(3);
        assert!(serves(&mut cluster, 3));
        cluster.commit(1, &["k0"]);
        assert_eq!(cluster.read(1, "k0"), "1,2,3,");
        cluster.finish();
    }
}

/// The copy is made after the token was used, so nothing keeps it from voting.
#[test]
fn a_used_token_spares_no_range_that_a_later_copy_has_written_to() {
    let mut cluster = strict(&[1, 2, 3]);
    reboot(&mut cluster, 2);
    assert!(serves(&mut cluster, 2));
    cluster.kill(2);
    cluster.back_up(2);
    let apart = cluster.isolate(&[1, 2]);
    cluster.swap_machines(2);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2));
    cluster.overrule(2, cluster.word_for(2));
    assert!(serves(&mut cluster, 2));
    cluster.commit(1, &["k0"]);
    cluster.swap_disks(2);
    cluster.swap_machines(2);
    cluster.run_for(ms(10));
    cluster.isolate(&[1]);
    cluster.lift(apart);
    cluster.start(2);
    assert!(serves(&mut cluster, 2));
    assert_eq!(cluster.count(Event::RangeHalted), 0);
    cluster.lift_all();
    cluster.run_until(|cluster| cluster.count(Event::RangeHalted) > 0);
}
