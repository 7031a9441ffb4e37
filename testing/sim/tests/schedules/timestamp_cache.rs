//! A lost vote may have completed the fast path, and a replica's cached timestamps tell whether it can have.

use tessera_protocol::message::{Decision, ToProposer};
use tessera_protocol::report::Event;
use tessera_sim::RuleId;

use super::*;

/// Where no store has the write that 4 coordinated, the monitors would not see it recovered at another timestamp.
fn hold_above_the_id(cluster: &mut Script) -> RuleId {
    cluster.hold_messages(|_, message| match message {
        Message::Proposer(id, _) | Message::Share(id, _) if id.attempt.coordinator != NodeId(4) => false,
        Message::Proposer(id, ToProposer::Promise { vote, .. }) => *vote != Some(id.attempt.time),
        Message::Share(id, ToShare::Accept(_, decision)) => *decision != Decision::Commit(id.attempt.time),
        _ => false,
    })
}

/// The backup of 2 is from just before the write.
fn after_a_write(mut cluster: Script, coordinator: u32) -> Script {
    cluster.run_for(ms(10));
    cluster.back_up(2);
    cluster.commit(coordinator, &["k0"]);
    cluster
}

/// All three vote for the id, and all lose power before any has journaled its effect. A recovery
/// that found 2 without its vote would call it invalid.
#[test]
fn a_vote_that_completed_the_fast_path_is_recollected() {
    let mut cluster = after_a_write(Script::new(4, &[&[1, 2, 3]]), 4);
    [1, 3, 4].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    let above_the_id = hold_above_the_id(&mut cluster);
    [1, 2, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| cluster.is_running(2) && cluster.report(2).serving);
    assert_eq!((cluster.count(Event::RollbackFound), cluster.count(Event::VoteRecollected)), (0, 1));
    cluster.isolate(&[1]);
    assert_eq!(cluster.read(3, "k0"), "1,");
    assert!(cluster.held(above_the_id).is_empty());
    cluster.finish();
}

/// Five replicas must bear an old disk and an absent node. A vote above the id would have
/// recovery commit at another timestamp than the one that the client was told.
#[test]
fn a_vote_for_the_id_is_recollected_though_one_of_five_is_cut_off() {
    let mut cluster = after_a_write(Script::new(6, &[&[1, 2, 3, 4, 5]]), 6);
    // The coordinator's last packet is still on its way, and would expose the old disk.
    cluster.isolate(&[5, 6]);
    [1, 3, 4, 6].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    cluster.withhold(6, &[4], nothing);
    cluster.discard_messages(|parcel, message| parcel.from.0 == 4 && matches!(message, Message::Share(..)));
    [1, 2, 3, 4].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| cluster.is_running(2) && cluster.report(2).serving);
    assert_eq!((cluster.count(Event::RollbackFound), cluster.count(Event::VoteRecollected)), (0, 1));
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

/// 1 cannot say whether all three had voted for the id. But 2 has witnessed nothing higher, and so may vote for it.
#[test]
fn a_vote_for_the_id_is_recollected_though_one_of_three_is_cut_off() {
    let mut cluster = after_a_write(Script::new(4, &[&[1, 2, 3]]), 4);
    let absence = cluster.isolate(&[3]);
    [1, 4].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    let above_the_id = hold_above_the_id(&mut cluster);
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(3000));
    assert_eq!((cluster.count(Event::RollbackFound), cluster.count(Event::VoteRecollected)), (0, 1));
    assert!(cluster.held(above_the_id).is_empty());
    [above_the_id, absence].into_iter().for_each(|rule| cluster.lift(rule));
    assert_eq!(cluster.read(1, "k0"), "1,");
    cluster.finish();
}

/// The same, but the range is merged after 1 has answered. What 1 has witnessed is not what 2 has.
#[test]
fn a_successor_still_votes_for_the_id() {
    let mut cluster = after_a_write(cluster(&[&[1, 2, 3], &[1, 2, 3]]), 4);
    let absence = cluster.isolate(&[3]);
    (1..=OPERATOR).for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    cluster.run_for(ms(1));
    let above_the_id = hold_above_the_id(&mut cluster);
    [1, 2].into_iter().chain(8..=OPERATOR).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(300));
    cluster.propose(OPERATOR, cluster.merge_of(1));
    cluster.run_for(ms(3000));
    assert_eq!((cluster.count(Event::RollbackFound), cluster.count(Event::VoteRecollected)), (0, 1));
    assert!(cluster.held(above_the_id).is_empty());
    [above_the_id, absence].into_iter().for_each(|rule| cluster.lift(rule));
    assert_eq!(cluster.read(1, "k0"), "1,");
    cluster.finish();
}

/// 4 gets a write to k0 through on the fast path, though one to the `other` list has overtaken it. All lose
/// power, and the disks of the `victims` have only the other write.
fn after_an_overtaken_vote_is_lost(replicas: &[u32], victims: &[u32], other: &str) -> Script {
    after_a_vote_is_lost(replicas, victims, |cluster| cluster.commit(7, &[other]))
}

fn after_a_vote_is_lost(replicas: &[u32], victims: &[u32], overtake: impl FnOnce(&mut Script)) -> Script {
    let mut cluster = cluster(&[replicas, replicas]);
    cluster.run_for(ms(10));
    let detour = cluster.hold(|parcel| parcel.from.0 == 4);
    let overtaken = cluster.append(4, &["k0"]);
    cluster.run_for(ms(1));
    overtake(&mut cluster);
    victims.iter().for_each(|&machine| cluster.back_up(machine));
    cluster.lift(detour);
    cluster.await_reply(overtaken).expect("nothing has failed yet");
    assert_eq!(cluster.count(Event::FastPath), 2);
    (1..=OPERATOR).for_each(|machine| cluster.crash(machine));
    victims.iter().for_each(|&machine| cluster.roll_back(machine));
    cluster.run_for(ms(1));
    cluster
}

fn it_is_recovered_at_its_id(mut cluster: Script, present: &[u32], lost_votes: u64) {
    let above_the_id = hold_above_the_id(&mut cluster);
    present.iter().for_each(|&machine| cluster.start(machine));
    cluster.run_for(ms(3000));
    assert_eq!((cluster.count(Event::RollbackFound), cluster.count(Event::VoteRecollected)), (0, lost_votes));
    assert!(cluster.held(above_the_id).is_empty());
    assert_eq!(cluster.read(present[present.len() - 1], "k0"), "1,");
    cluster.finish();
}

#[test]
fn a_vote_for_the_id_is_recollected_though_it_was_overtaken() {
    it_is_recovered_at_its_id(after_an_overtaken_vote_is_lost(&[1, 2, 3], &[2], "k1"), &[1, 2, 3], 1);
}

#[test]
fn a_vote_for_the_id_is_recollected_though_overtaken_and_one_of_five_is_down() {
    it_is_recovered_at_its_id(
        after_an_overtaken_vote_is_lost(&[1, 2, 3, 5, 6], &[2], "k1"),
        &[1, 2, 5, 3],
        1,
    );
}

#[test]
fn a_vote_for_the_id_is_recollected_though_overtaken_and_one_of_three_is_down() {
    for other in ["k1", "k0.other"] {
        it_is_recovered_at_its_id(after_an_overtaken_vote_is_lost(&[1, 2, 3], &[2], other), &[1, 2], 1);
    }
}

#[test]
fn a_vote_for_the_id_is_recollected_though_a_scan_of_other_keys_has_overtaken_it() {
    let scan = |cluster: &mut Script| scanned_spans::scan(cluster, 7, &["k0.other".into()]);
    it_is_recovered_at_its_id(after_a_vote_is_lost(&[1, 2, 3], &[2], scan), &[1, 2], 1);
}

/// Each hears from the other that it has no vote.
#[test]
fn two_of_five_recollect_their_votes_for_the_id() {
    let replicas = [1, 2, 3, 5, 6];
    it_is_recovered_at_its_id(after_an_overtaken_vote_is_lost(&replicas, &[2, 5], "k0.other"), &replicas, 2);
}

/// By its second start, 2 has journaled that it votes above all that it found at its first.
#[test]
fn timestamp_cache_outlast_a_start_that_is_cut_short() {
    let mut cluster = after_an_overtaken_vote_is_lost(&[1, 2, 3], &[2], "k0.other");
    cluster.start(2);
    cluster.run_for(ms(100));
    cluster.crash(2);
    it_is_recovered_at_its_id(cluster, &[1, 2], 1);
}

/// No disk has lost anything. Only 1 has voted for A, and B has overtaken it and been applied on the word of 2 and 3.
/// To 1 this looks just like a fast path for A, but 2 must know better.
fn a_belated_vote_is_above(reaches_2: fn(&Message) -> bool) {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.run_for(ms(10));
    let rules = [
        cluster.cut(&[1], &[2, 3]),
        cluster.withhold(4, &[2, 3], nothing),
        cluster.withhold(5, &[2], reaches_2),
    ];
    cluster.append(4, &["k0"]);
    cluster.run_for(ms(1));
    cluster.pause(4, ms(100));
    cluster.commit(5, &["k0"]);
    cluster.run_for(ms(5));
    (2..=5).for_each(|machine| cluster.crash(machine));
    cluster.lift(rules[0]);
    let absence = cluster.isolate(&[3]);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.count(Event::VoteRecollected) > 0);
    [rules[1], rules[2]].into_iter().for_each(|rule| cluster.lift(rule));
    assert_eq!(cluster.read(1, "k0"), "2,1,");
    cluster.lift(absence);
    cluster.finish();
}

#[test]
fn a_belated_vote_is_above_what_the_replica_voted_for() {
    a_belated_vote_is_above(|_| true);
}

#[test]
fn a_belated_vote_is_above_what_the_replica_witnessed_without_a_vote() {
    a_belated_vote_is_above(|message| !pre_accept(message));
}

/// Each hears from the other that it has no vote, and the two that have one are no quorum.
#[test]
fn two_of_five_recollect_their_votes_for_the_id_though_a_third_is_down() {
    let cluster = after_an_overtaken_vote_is_lost(&[1, 2, 3, 5, 6], &[2, 5], "k0.other");
    it_is_recovered_at_its_id(cluster, &[1, 2, 5, 3], 2);
}

/// 1 and 3 have both applied the write, so 2 needs no vote. At its next start it hears only 1, and has no cached
/// timestamps from before.
#[test]
fn a_replica_that_needed_no_vote_casts_none_at_its_next_start() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.timing.fence = FORGETTING;
    let mut cluster = after_a_write(Script::with(plan), 4);
    cluster.run_for(ms(10));
    (1..=OPERATOR).for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    let unapplied = cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 2 && matches!(message, Message::Range(_, ToRange::Subscribed { .. }))
    });
    (1..=3).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(20));
    cluster.crash(3);
    restart(&mut cluster, &[2]);
    assert_eq!((cluster.count(Event::RollbackFound), cluster.count(Event::VoteRecollected)), (0, 0));
    cluster.lift(unapplied);
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}
