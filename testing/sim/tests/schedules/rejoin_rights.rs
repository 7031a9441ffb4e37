//! R18: a disk that was given up can come back, for as long as its member holds a range.

use tessera_map::{Change, Step};
use tessera_protocol::disk::Headroom;
use tessera_protocol::message::Decision;
use tessera_protocol::report::Event;
use tessera_sim::RuleId;

use super::*;

/// Starts 1 on an empty folder, and keeps its own as the backup. Returns what holds up the refill of range 1.
pub fn stray(cluster: &mut Script) -> RuleId {
    stray_and_lose(cluster, asks_for_help)
}

/// The same, where only these of the range's messages are lost.
pub fn stray_and_lose(cluster: &mut Script, is_lost: fn(&Message) -> bool) -> RuleId {
    let range = cluster.map().range(RangeId(1)).unwrap().current[0].id;
    let slow_copy = cluster.discard_messages(move |_, message| {
        is_lost(message) && matches!(message, Message::Range(generation, _) if *generation == range)
    });
    cluster.kill(1);
    cluster.back_up(1);
    cluster.swap_in_empty_disk(1);
    cluster.start(1);
    cluster.run_until(|cluster| cluster.report(1).id.is_some());
    cluster.run_for(FORGETTING);
    slow_copy
}

pub fn start_on_the_other_folder(cluster: &mut Script) {
    cluster.swap_disks(1);
    cluster.start(1);
    cluster.run_for(ms(5000));
}

pub fn three_nodes(ranges: &[&[u32]]) -> Script {
    let mut cluster = Script::with(Plan { anchors_last: true, ..Plan::unattended(3, ranges) });
    cluster.commit(1, &["k0"]);
    cluster
}

pub fn is_refused(cluster: &mut Script, machine: u32) -> bool {
    let call = cluster.get(machine, &["k0"]);
    cluster.await_reply(call).is_err()
}

#[test]
fn the_right_folder_takes_its_place_again_after_a_second_disk_has_died() {
    let mut cluster = three_nodes(&[&[1, 2, 3]]);
    let slow_copy = stray(&mut cluster);
    cluster.commit(2, &["k0"]);
    cluster.wipe(2);
    cluster.start(2);
    cluster.lift(slow_copy);
    start_on_the_other_folder(&mut cluster);
    cluster.run_until(|cluster| cluster.map().is_present(NodeId(1)) && cluster.report(2).serving);
    cluster.run_for(ms(5000));
    assert_eq!(cluster.read(3, "k0"), "1,2,");
    cluster.finish();
}

/// Runs until the range's move has come to that stage: 0 and 1 are the two joint steps, and 2 is the last step.
pub fn run_to_stage(cluster: &mut Script, range: RangeId, stage: usize) {
    cluster.run_until(|cluster| {
        let range = cluster.map().range(range).unwrap();
        match range.step() {
            Some(Step::Joint) => range.closing[0].sets.len() == stage + 1,
            Some(Step::New) => stage > 0,
            _ => false,
        }
    });
}

pub fn unattended_with_anchors() -> Script {
    let mut plan = Plan { anchors_last: true, ..Plan::unattended(OPERATOR as usize, &[&[1, 2, 3]]) };
    plan.layout.last_mut().unwrap().1 = (8..=OPERATOR).map(NodeId).collect();
    let mut cluster = Script::with(plan);
    cluster.commit(1, &["k0"]);
    cluster
}

#[test]
#[should_panic(expected = "all have returned, and the range waits")]
fn a_reboot_during_a_refill_waits_for_nobody_while_the_replacement_has_run_all_along() {
    let mut cluster = strict(&[1, 2, 3]);
    stray(&mut cluster);
    cluster.crash(3);
    cluster.start(3);
    assert!(serves(&mut cluster, 3), "all have returned, and the range waits");
    assert_eq!(cluster.read(3, "k0"), "1,");
}

/// 1 comes back and commits a write with 3 alone. Then 3 is set back to when 1 was lost, and meets 2.
#[test]
fn a_disk_from_before_a_lost_members_return_does_not_go_on_without_it() {
    for replacement_runs in [false, true] {
        let mut cluster = strict(&[1, 2, 3]);
        stray_and_lose(&mut cluster, asks_for_a_copy);
        cluster.back_up(3);
        let outage = cluster.cut(&[1, 2, 3], &[4, 5, 6, 7, 8, 9, 10, 11, 12]);
        let absence = cluster.isolate(&[2]);
        start_on_the_other_folder(&mut cluster);
        cluster.overrule(1, cluster.word_for_reboot(1));
        cluster.run_for(ms(5000));
        cluster.commit(3, &["k0"]);
        cluster.swap_disks(1);
        cluster.roll_back(3);
        cluster.run_for(ms(10));
        cluster.lift(absence);
        cluster.start(3);
        if replacement_runs {
            cluster.start(1);
        }
        cluster.run_for(ms(10_000));
        assert!(is_refused(&mut cluster, 2));
        assert_eq!(replica(&cluster, 3).unwrap().awaited, [NodeId(1)]);
        cluster.lift(outage);
    }
}

/// Once the loss is final, 2 could lose its own vote and go on without either.
#[test]
fn a_vote_from_before_a_member_knew_of_its_loss_completes_no_quorum() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.cut(&[3], &[1, 2, 4]);
    let late = cluster.hold(|parcel| parcel.from.0 <= 2 && parcel.to.0 == 4);
    cluster.append(4, &["k0"]);
    cluster.run_for(ms(5));
    cluster.wipe(1);
    cluster.start(1);
    cluster.run_until(|cluster| !cluster.node(4).map().unwrap().is_present(NodeId(1)));
    let proposals = cluster.hold_messages(|parcel, message| {
        parcel.from.0 == 4 && matches!(message, Message::Share(_, ToShare::Accept(_, Decision::Commit(_))))
    });
    cluster.lift(late);
    cluster.run_for(ms(20));
    assert!(cluster.held(proposals).is_empty());
    cluster.finish();
}

/// Its peers remember how far it had come, also across their own restarts.
#[test]
fn an_old_copy_of_a_lost_disk_is_still_found_out() {
    let mut cluster = unattended_with_anchors();
    cluster.run_for(ms(10));
    cluster.back_up(1);
    cluster.run_for(FORGETTING);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.swap_in_empty_disk(1);
    cluster.start(1);
    cluster.run_until(|cluster| cluster.report(1).id.is_some());
    restart(&mut cluster, &[2, 3]);
    start_on_the_other_folder(&mut cluster);
    assert!(cluster.report(1).id != Some(NodeId(1)) && !cluster.map().is_present(NodeId(1)));
}

/// Its rows may be wrong, so it never comes back by itself, and at an operator's word only if it is needed.
#[test]
fn a_condemned_disk_is_taken_back_only_when_a_range_needs_it() {
    let mut cluster = strict(&[1, 2, 3]);
    let slow_copy = cluster.discard_messages(|_, message| asks_for_a_copy(message));
    cluster.expect_set_aside(1);
    cluster.propose(OPERATOR, Change::Condemn(NodeId(1)));
    cluster.run_for(ms(5000));
    cluster.take_back(1);
    cluster.run_for(ms(5000));
    assert!(cluster.report(1).id > Some(NodeId(OPERATOR)));
    cluster.destroy(2);
    cluster.run_for(ms(5000));
    assert!(is_refused(&mut cluster, 3));

    let outage = cluster.isolate(&[8, 9, 10]);
    cluster.take_back(1);
    assert!(serves(&mut cluster, 1));
    cluster.kill(1);
    cluster.start(1);
    assert!(serves(&mut cluster, 1));
    cluster.commit(3, &["k0"]);
    [slow_copy, outage].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.finish();
}

/// The disk that is taken back has a map from before its replacement joined, and so cannot tell what that one holds.
#[test]
fn a_disk_that_was_taken_back_does_not_free_its_replacements_for_room() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.expect_set_aside(1);
    cluster.propose(OPERATOR, Change::Condemn(NodeId(1)));
    cluster.run_for(ms(5000));
    cluster.destroy(2);
    cluster.run_for(ms(5000));
    cluster.isolate(&[1]);
    cluster.take_back(1);
    cluster.run_until(|cluster| cluster.is_running(1) && cluster.report(1).id == Some(NodeId(1)));
    let freed = cluster.count(Event::OldFilesFreed);
    cluster.fill(1, Headroom::Low, ms(10_000));
    cluster.run_for(ms(5000));
    assert_eq!(cluster.count(Event::OldFilesFreed), freed);
}

#[test]
fn a_disk_that_was_disowned_by_force_never_comes_back() {
    let mut cluster = strict(&[1, 2, 3]);
    stray(&mut cluster);
    cluster.propose(OPERATOR, Change::Disown(NodeId(1)));
    cluster.run_for(ms(1000));
    start_on_the_other_folder(&mut cluster);
    assert!(cluster.report(1).id != Some(NodeId(1)) && !cluster.report(1).may_reinstate);
}

/// The replacement takes only a few ranges at once. In the others nobody but 1 lags, and 3 must note what it misses all the same.
#[test]
fn the_right_folder_patches_a_hole_in_the_only_replica_that_is_up_to_date() {
    let mut cluster = three_nodes(&[&[1, 2, 3][..]; 9]);
    let slow_copies = cluster.discard_messages(|_, message| asks_for_help(message));
    let slow_copy = stray(&mut cluster);
    let waiting = cluster.map().ranges().find(|range| range.step().is_none() && range.id.0 > 1).unwrap();
    let list = format!("k{}", waiting.id.0 - 1);
    cluster.commit(2, &[&list]);
    cluster.run_for(FORGETTING);
    cluster.wipe(2);
    cluster.kill(3);
    cluster.lose_keys(3, format!("{list}.a"), format!("{list}.b"));
    [2, 3].into_iter().for_each(|machine| cluster.start(machine));
    start_on_the_other_folder(&mut cluster);
    [slow_copies, slow_copy].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_until(|cluster| cluster.count(Event::LostRowsReplaced) == 1);
    cluster.run_for(ms(5000));
    assert_eq!(cluster.read(3, &list), "2,");
    cluster.finish();
}

/// Returns the rule that keeps the application from the system range.
fn apply_from_an_empty_folder_and_return(cluster: &mut Script) -> tessera_sim::RuleId {
    let late = cluster.hold(|parcel| parcel.to.0 >= 8);
    cluster.kill(1);
    cluster.back_up(1);
    cluster.swap_in_empty_disk(1);
    cluster.start(1);
    cluster.run_for(ms(100));
    // It asks nodes at random, and only an application that follows some node's offer can be granted.
    let names_its_place = |parcel| format!("{parcel:?}").contains("namesake: Some");
    cluster.run_until(|cluster| cluster.held(late).iter().cloned().any(names_its_place));
    start_on_the_other_folder(cluster);
    late
}

/// 1 applies from an empty folder, and is back on its own before that is granted. Its peers then write nothing to it for a while.
#[test]
fn a_member_that_is_lost_while_it_runs_notices_what_it_was_not_told() {
    let mut cluster = unattended_with_anchors();
    let late = apply_from_an_empty_folder_and_return(&mut cluster);
    let deafness = cluster.hold(|parcel| parcel.to.0 == 1);
    cluster.lift(late);
    cluster.run_until(|cluster| {
        [2, 3].iter().all(|&peer| !cluster.node(peer).map().unwrap().is_present(NodeId(1)))
    });
    cluster.commit(2, &["k0"]);
    cluster.run_for(ms(5));
    cluster.lift(deafness);
    cluster.run_for(ms(20));
    assert_eq!(cluster.read(1, "k0"), "1,2,");
    cluster.commit(1, &["k0"]);
    assert_eq!(cluster.read(1, "k0"), "1,2,3,");
    cluster.finish();
}

/// The same false start, beside a dead replica. 1 votes for a write of 4's while 2 still writes nothing to it. Without
/// 2's notice it could never run that write, and its queue would fill until it refused all that touch the key.
#[test]
fn a_member_that_is_lost_while_it_runs_gets_the_notice_of_the_only_other_witness() {
    let mut cluster = unattended_with_anchors();
    let late = apply_from_an_empty_folder_and_return(&mut cluster);
    // 4's answer tells 1 of its loss at once. If 1 learned of it epochs later, it would begin its streams afresh.
    let question = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (1, 4));
    cluster.run_until(|cluster| !cluster.held(question).is_empty());
    let unheard =
        cluster.hold(|parcel| parcel.from.0 == 1 && parcel.to.0 != 4 && parcel.envelope.sender().is_some());
    cluster.lift(late);
    let knows_of_the_loss = |cluster: &Script, peer| !cluster.node(peer).map().unwrap().is_present(NodeId(1));
    cluster.run_until(|cluster| knows_of_the_loss(cluster, 2) && knows_of_the_loss(cluster, 4));
    cluster.crash(3);
    cluster.lift(question);
    cluster.run_until(|cluster| knows_of_the_loss(cluster, 1));
    cluster.run_for(ms(1000));
    let write = cluster.append(4, &["k0"]);
    cluster.run_for(ms(200));
    cluster.lift(unheard);
    assert!(cluster.await_reply(write).is_ok());
    cluster.run_for(ms(5000));
    assert_eq!(cluster.stored_value(1, "k0").as_deref(), Some("1,2,"), "1 has not run the write");
    cluster.commit(1, &["k0"]);
    cluster.finish();
}

#[test]
#[should_panic(expected = "all have returned, and the range waits")]
fn a_reboot_during_a_refill_waits_for_nobody_after_the_replacement_has_restarted() {
    let mut cluster = strict(&[1, 2, 3]);
    stray(&mut cluster);
    cluster.crash(1);
    cluster.start(1);
    cluster.run_for(ms(5000));
    cluster.crash(3);
    cluster.start(3);
    assert!(serves(&mut cluster, 3), "all have returned, and the range waits");
    assert_eq!(cluster.read(3, "k0"), "1,");
}

/// Range 2 has passed to the replacement, which is the lost one after the return.
#[test]
#[should_panic(expected = "all have returned, and the range waits")]
fn a_reboot_waits_for_no_replacement_whose_namesake_has_returned() {
    let mut cluster = unattended(&[&[1, 2, 3], &[1, 2, 3]]);
    cluster.commit(1, &["k1"]);
    stray(&mut cluster);
    cluster.run_until(|cluster| cluster.map().held_by(NodeId(1)).count() == 1);
    cluster.discard_messages(|_, message| asks_for_help(message));
    start_on_the_other_folder(&mut cluster);
    cluster.run_for(ms(5000));
    assert!(cluster.map().is_present(NodeId(1)));
    cluster.crash(3);
    cluster.start(3);
    assert!(serves(&mut cluster, 3), "all have returned, and the range waits");
    assert_eq!(cluster.read(3, "k1"), "1,");
}

/// Gives 3 the word that its alarm asks for, after which it must serve.
pub fn trust_after_the_wait(cluster: &mut Script) {
    assert!(!serves(cluster, 3));
    assert!(cluster.report(3).ranges.iter().any(|replica| !replica.awaited.is_empty()), "no alarm is raised");
    cluster.overrule(3, cluster.word_for_reboot(3));
    assert!(serves(cluster, 3), "the word does not end the wait");
}

#[test]
fn a_word_ends_the_wait_after_a_reboot_during_a_refill_and_nothing_is_lost() {
    for replacement_restarts in [false, true] {
        let mut cluster = strict(&[1, 2, 3]);
        let slow_copy = stray(&mut cluster);
        if replacement_restarts {
            cluster.crash(1);
            cluster.start(1);
            cluster.run_for(ms(5000));
        }
        cluster.commit(2, &["k0"]);
        cluster.crash(3);
        cluster.start(3);
        trust_after_the_wait(&mut cluster);
        assert_eq!(cluster.read(3, "k0"), "1,2,");
        cluster.lift(slow_copy);
        cluster.finish();
    }
}

#[test]
fn a_word_ends_the_wait_for_a_replacement_whose_namesake_has_returned() {
    let mut cluster = unattended(&[&[1, 2, 3], &[1, 2, 3]]);
    cluster.commit(1, &["k1"]);
    stray(&mut cluster);
    cluster.run_until(|cluster| cluster.map().held_by(NodeId(1)).count() == 1);
    cluster.discard_messages(|_, message| asks_for_help(message));
    start_on_the_other_folder(&mut cluster);
    cluster.run_for(ms(5000));
    assert!(cluster.map().is_present(NodeId(1)));
    cluster.crash(3);
    cluster.start(3);
    trust_after_the_wait(&mut cluster);
    assert_eq!(cluster.read(3, "k1"), "1,");
}

/// With three nodes, the map needs the word too.
#[test]
fn a_word_ends_the_wait_after_a_power_cut_of_all_at_each_step_of_a_refill() {
    for stage in [None, Some(0), Some(1), Some(2)] {
        let mut cluster = three_nodes(&[&[1, 2, 3]]);
        let slow_copy = stray(&mut cluster);
        cluster.commit(2, &["k0"]);
        cluster.lift(slow_copy);
        stage.into_iter().for_each(|stage| run_to_stage(&mut cluster, RangeId(1), stage));
        (1..=3).for_each(|machine| cluster.crash(machine));
        (1..=3).for_each(|machine| cluster.start(machine));
        cluster.run_for(ms(5000));
        for machine in 1..=3 {
            if cluster.report(machine).ranges.iter().any(|replica| !replica.awaited.is_empty()) {
                cluster.overrule(machine, cluster.word_for_reboot(machine));
            }
        }
        cluster.run_until(|cluster| cluster.map().member(NodeId(1)).is_none());
        assert_eq!(cluster.read(3, "k0"), "1,2,");
        cluster.finish();
    }
}

#[test]
fn a_kill_or_a_pause_at_any_step_of_a_refill_needs_no_word() {
    let victims: [&[u32]; 5] = [&[1], &[3], &[1, 3], &[2, 3], &[1, 2, 3]];
    for stage in [None, Some(0), Some(1), Some(2)] {
        for (victims, is_killed) in victims.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            let mut cluster = three_nodes(&[&[1, 2, 3]]);
            let slow_copy = stray(&mut cluster);
            cluster.commit(2, &["k0"]);
            cluster.lift(slow_copy);
            stage.into_iter().for_each(|stage| run_to_stage(&mut cluster, RangeId(1), stage));
            if is_killed {
                victims.iter().for_each(|&machine| cluster.kill(machine));
                victims.iter().for_each(|&machine| cluster.start(machine));
            } else {
                victims.iter().for_each(|&machine| cluster.pause(machine, ms(8000)));
                // The refill may end without them, and a node that wakes takes no request until it knows the time.
                cluster.run_for(ms(8100));
            }
            cluster.run_until(|cluster| cluster.map().member(NodeId(1)).is_none());
            assert_eq!(cluster.read(3, "k0"), "1,2,");
            cluster.finish();
        }
    }
}

/// The run cannot be told from the last of `a_disk_from_before_a_lost_members_return_does_not_go_on_without_it`.
#[test]
#[should_panic(expected = "all have returned, and the range waits")]
fn a_range_that_is_being_refilled_goes_on_after_a_power_cut() {
    let mut cluster = strict(&[1, 2, 3]);
    stray(&mut cluster);
    [1, 2, 3].into_iter().for_each(|machine| cluster.crash(machine));
    [1, 2, 3].into_iter().for_each(|machine| cluster.start(machine));
    assert!(serves(&mut cluster, 3), "all have returned, and the range waits");
}

/// 3 recovers a write to two ranges and finds it invalid, but range 2 hears only its first request. Range 1 then loses its
/// majority. 3 is up and has nothing more to say, so range 2 must not go on leaving the write to it.
#[test]
fn a_healthy_range_does_not_wait_for_a_recovery_that_has_ended() {
    let mut plan =
        Plan { anchors_last: true, ..Plan::unattended(OPERATOR as usize, &[&[1, 2, 3], &[5, 6, 7]]) };
    plan.layout.last_mut().unwrap().1 = (8..=OPERATOR).map(NodeId).collect();
    let mut cluster = Script::with(plan);
    cluster.commit(1, &["k0", "k1"]);
    let slow_copy = stray(&mut cluster);
    let unheard = cluster.withhold(4, &[2], nothing);
    let losses = cluster.discard_messages(|parcel, message| match message {
        Message::Share(_, ToShare::Prepare(_)) => parcel.from.0 != 3,
        Message::Share(_, ToShare::Accept(..) | ToShare::Decide(_) | ToShare::Delegated { .. }) => {
            parcel.to.0 > 3
        }
        Message::Proposer(..) => parcel.to.0 != 3,
        _ => false,
    });
    cluster.append(4, &["k0", "k1"]);
    cluster.run_for(ms(5));
    cluster.kill(4);
    cluster.lift(unheard);
    cluster.run_until(|cluster| cluster.count(Event::InvalidByBallot) > 0);
    cluster.run_for(ms(1));
    cluster.destroy(2);
    // Clients of range 1 make these nodes notice that it is down.
    (5..=7).for_each(|machine| _ = cluster.append(machine, &["k0.other"]));
    cluster.run_for(ms(500));
    // Whoever has abstained is asked again, and would tell them.
    let untold = cluster.discard_messages(|parcel, message| {
        parcel.from.0 == 1 && matches!(message, Message::Share(_, ToShare::Decide(_)))
    });
    cluster.lift(losses);
    cluster.run_for(ms(30_000));
    assert_eq!(cluster.read(5, "k1"), "1,");
    cluster.lift(untold);
    cluster.lift(slow_copy);
    start_on_the_other_folder(&mut cluster);
    cluster.finish();
}

/// The replacement has a machine of its own. While that is paused, the address leads to the first machine, where 1
/// commits a write with 3 alone. Then the address leads to the replacement again, and 3 is set back and meets 2. No
/// operator says anything.
#[test]
fn an_address_that_leads_to_two_machines_in_turn_loses_nothing_beside_an_old_disk() {
    let [paused, mut cluster] = [(); 2].map(|()| {
        let mut cluster = strict(&[1, 2, 3]);
        cluster.run_for(ms(10));
        cluster.swap_machines(1);
        stray_and_lose(&mut cluster, asks_for_a_copy);
        cluster.back_up(3);
        cluster.isolate(&[1, 2, 3]);
        cluster
    });
    let absence = cluster.isolate(&[2]);
    cluster.swap_machines(1);
    start_on_the_other_folder(&mut cluster);
    cluster.commit(3, &["k0"]);
    cluster.kill(1);
    cluster.roll_back(3);
    cluster.run_for(ms(10));
    cluster.roll_back_to(1, paused);
    cluster.lift(absence);
    cluster.start(3);
    cluster.run_for(ms(10_000));
    assert!(is_refused(&mut cluster, 2) || cluster.read(2, "k0") == "1,2,", "a write is lost");
}

/// Seed 86 of `scattered_damage.rs` came to this: two of five are back on their own folders, and a third is dead.
#[test]
fn two_lost_disks_that_return_after_a_power_cut_wait_for_each_other_beside_a_dead_replica() {
    for versions in SERVED {
        let mut plan = Plan { versions, ..Plan::unattended(5, &[&[1, 2, 3, 4, 5]]) };
        plan.layout.last_mut().unwrap().1 = (1..=5).map(NodeId).collect();
        let mut cluster = Script::with(plan);
        cluster.commit(1, &["k0"]);
        cluster.discard_messages(|_, message| asks_for_help(message));
        for machine in [1, 2] {
            cluster.kill(machine);
            cluster.back_up(machine);
            cluster.swap_in_empty_disk(machine);
            cluster.start(machine);
            cluster.run_until(|cluster| cluster.report(machine).id.is_some());
        }
        [1, 2, 5].into_iter().for_each(|machine| cluster.crash(machine));
        for machine in [1, 2] {
            cluster.swap_disks(machine);
            cluster.start(machine);
            cluster.run_for(ms(10_000));
        }
        for (machine, other) in [(1, 2), (2, 1)] {
            assert!(replica(&cluster, machine).unwrap().awaited.contains(&NodeId(other)));
        }
    }
}
