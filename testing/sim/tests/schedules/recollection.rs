//! What can befall a replica while it recollects.

use tessera_protocol::message::ToProposer;
use tessera_protocol::report::{Event, Wait};
use tessera_sim::RuleId;

use super::*;

/// Only 1 has voted for A. 2 and 3 fence its id, so 3 reaches a floor without it. 2 then loses its
/// fence, and a belated vote would give A a quorum after all.
#[test]
fn a_belated_vote_revives_nothing_that_a_lost_fence_ruled_out() {
    let mut cluster = cluster(&[&[1, 2, 3], &[3, 6, 7]]);
    cluster.run_for(ms(10));
    let cut = cluster.cut(&[1], &[2, 3, 5]);
    let unheard = cluster.withhold(4, &[2, 3], nothing);
    cluster.append(4, &["k0"]);
    cluster.run_for(ms(5));
    cluster.crash(4);
    cluster.commit(5, &["k0.other"]);
    cluster.run_for(ms(20));
    cluster.back_up(2);
    // 3 notes how far its peers have come now, and so not again before the power cut.
    cluster.run_for(ms(130));
    cluster.commit(5, &["k1"]);
    let floor = cluster.hold_messages(|parcel, message| {
        (parcel.from.0, parcel.to.0) == (3, 2) && matches!(message, Message::Range(_, ToRange::Progress(_)))
    });
    cluster.run_until(|cluster| !cluster.held(floor).is_empty());
    (3..=OPERATOR).for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    [cut, unheard, floor].into_iter().for_each(|rule| cluster.lift(rule));
    let unasked = cluster.withhold(4, &[3], nothing);
    [2, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    cluster.lift(unasked);
    assert_eq!(cluster.read(1, "k0"), cluster.read(3, "k0"));
    cluster.finish();
}

/// The witness has lost power too.
fn after_a_power_cut(cluster: Script) -> Script {
    let mut cluster = super::disks::after_a_rollback(cluster);
    cluster.crash(1);
    cluster
}

/// The witness is up all along, and only 5 ms further away than 3. It is 2 that sleeps through its first second.
#[test]
fn a_node_that_is_slow_to_start_still_waits_for_its_witness() {
    let mut cluster = after_a_power_cut(Script::new(3, &[&[1, 2, 3]]));
    cluster.cut(&[1], &[3]);
    cluster.start(1);
    cluster.start(2);
    cluster.pause(2, ms(1100));
    cluster.run_for(ms(1099));
    let distance = cluster.hold(|parcel| parcel.from.0 == 1);
    cluster.run_for(ms(200));
    let early = cluster.report(2).serving;
    cluster.lift(distance);
    cluster.run_for(ms(5));
    cluster.crash(1);
    assert_eq!((early, cluster.read(3, "k0")), (false, "1,".into()));
    cluster.finish();
}

/// The same, but 2 falls asleep once 3 has answered, when its second has begun.
#[test]
fn a_node_that_pauses_once_a_majority_has_answered_still_waits_for_its_witness() {
    let mut cluster = after_a_power_cut(Script::new(3, &[&[1, 2, 3]]));
    cluster.cut(&[1], &[3]);
    let distance = cluster.hold(|parcel| parcel.from.0 == 1);
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(100));
    cluster.pause(2, ms(1100));
    cluster.run_for(ms(1300));
    let early = cluster.report(2).serving;
    cluster.lift(distance);
    cluster.run_for(ms(100));
    cluster.crash(1);
    assert_eq!((early, cluster.read(3, "k0")), (false, "1,".into()));
    cluster.finish();
}

/// 2 has its witness's answer, body and all, when 3 tells it of a merge.
#[test]
fn a_successor_keeps_what_was_recollected() {
    let mut cluster = after_a_power_cut(cluster(&[&[1, 2, 3], &[1, 2, 3]]));
    cluster.cut(&[1], &[3]);
    let slow = cluster.discard(|parcel| parcel.to.0 == 2 && parcel.from.0 > 2);
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(300));
    cluster.crash(1);
    cluster.propose(OPERATOR, cluster.merge_of(1));
    cluster.run_until(|cluster| {
        cluster.node(3).map().is_some_and(|map| map.moving().next().is_some() || map.epoch().0 > 1)
    });
    cluster.lift(slow);
    cluster.run_for(ms(2000));
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

/// After a power cut 2 is the first to start, by over a second. Its witness is only a little later than 3.
#[test]
fn a_node_that_starts_long_before_the_others_still_waits_for_its_witness() {
    let mut cluster = after_a_power_cut(Script::new(3, &[&[1, 2, 3]]));
    cluster.crash(3);
    cluster.start(2);
    cluster.run_for(ms(1500));
    cluster.start(3);
    cluster.run_for(ms(200));
    cluster.cut(&[1], &[3]);
    cluster.start(1);
    cluster.run_for(ms(300));
    cluster.crash(1);
    cluster.run_for(ms(2000));
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

/// 4 replaces 3, and acknowledges a write with 1. It returns to a disk on which it is still a learner,
/// and is the first to start after the power cut. Its witness is up, and in reach, from when 2 is.
#[test]
fn a_learner_that_starts_long_before_the_others_still_waits_for_its_witness() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let slow = cluster.hold(|parcel| parcel.from.0 == 4 && parcel.to.0 > 7);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    cluster.run_for(ms(260));
    cluster.back_up(4);
    cluster.lift(slow);
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    cluster.run_for(ms(5));
    let absence = cluster.isolate(&[2]);
    cluster.commit(1, &["k0"]);
    (1..=OPERATOR).filter(|&machine| machine != 4).for_each(|machine| cluster.crash(machine));
    cluster.roll_back(4);
    cluster.lift(absence);
    // The last packet of 1 is still on its way, and would expose the old disk.
    let loss = cluster.isolate(&[1]);
    cluster.start(4);
    cluster.run_for(ms(1500));
    cluster.lift(loss);
    cluster.cut(&[1], &[2]);
    cluster.discard_messages(|parcel, message| parcel.from.0 == 1 && matches!(message, Message::Share(..)));
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(1500));
    cluster.crash(1);
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}

/// Only 1 has voted for A, and 3 has applied B on its own word and that of 2, which 2 then loses.
/// 3 answers, and so rules out a vote for A's id. It is gone by the time that 1 does.
fn a_witness_opposes(merge: bool) {
    let mut cluster = cluster(&[&[1, 2, 3], &[1, 2, 3]]);
    cluster.run_for(ms(10));
    cluster.cut(&[2], &[8, 9, 10, 11, 12]);
    cluster.back_up(2);
    cluster.cut(&[1], &[3]);
    let distance = cluster.cut(&[1], &[2]);
    let unheard = cluster.withhold(4, &[2, 3], nothing);
    cluster.append(4, &["k0"]);
    cluster.run_for(ms(1));
    cluster.crash(4);
    cluster.commit(5, &["k0"]);
    cluster.run_for(ms(20));
    [3, 5].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    cluster.run_for(ms(1));
    [2, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(300));
    cluster.crash(3);
    if merge {
        cluster.propose(OPERATOR, cluster.merge_of(1));
    }
    cluster.run_for(ms(50));
    [distance, unheard].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_for(ms(3000));
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    assert!(cluster.read(1, "k0").starts_with("2,"));
    cluster.finish();
}

#[test]
fn a_witness_opposes_a_vote_for_the_id() {
    a_witness_opposes(false);
}

#[test]
fn a_witness_opposes_a_replacements_vote_for_the_id() {
    a_witness_opposes(true);
}

/// 2 and 3 have applied the write, so the other range forgets it. 2 loses that, and recollects from both its peers.
fn a_decision_is_recollected(restarts_again: bool) {
    let mut cluster = cluster(&[&[1, 2, 3], &[5, 6, 7]]);
    cluster.run_for(ms(10));
    cluster.cut(&[2], &[8, 9, 10, 11, 12]);
    cluster.back_up(2);
    let unheard = cluster.withhold(4, &[1], pre_accept);
    cluster.commit(4, &["k0", "k1"]);
    cluster.run_for(ms(20));
    [1, 3, 4].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.roll_back(2);
    cluster.run_for(FORGETTING);
    let apart = [cluster.cut(&[2], &[5, 6, 7]), cluster.cut(&[1], &[3])];
    [1, 2, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| cluster.count(Event::VoteRecollected) > 0);
    cluster.crash(3);
    cluster.run_for(ms(10));
    if restarts_again {
        restart(&mut cluster, &[2]);
    }
    cluster.lift(unheard);
    cluster.run_for(ms(5000));
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    let read = cluster.get(1, &["k0"]);
    cluster.await_reply(read).ok();
    apart.into_iter().for_each(|rule| cluster.lift(rule));
    cluster.finish();
}

#[test]
fn a_recollected_decision_stands() {
    a_decision_is_recollected(false);
}

#[test]
fn a_recollected_decision_outlasts_a_restart() {
    a_decision_is_recollected(true);
}

/// 2 reports a floor to 3 and loses it. 5 answers its recollection, and only then reaches that floor.
#[test]
fn a_report_from_before_a_restart_makes_no_quorum() {
    let mut cluster = Script::with(unverified(plan(&[&[1, 2, 3, 5, 6]])));
    cluster.run_for(ms(10));
    cluster.cut(&[2], &[8, 9, 10, 11, 12]);
    cluster.back_up(2);
    let mute = cluster.discard(|parcel| parcel.from.0 == 2 && ![3, 4].contains(&parcel.to.0));
    let late = cluster.hold_messages(|parcel, message| {
        [3, 5].contains(&parcel.to.0)
            && parcel.from.0 == 4
            && matches!(message, Message::Share(_, ToShare::Decide(_) | ToShare::Delegated { .. }))
    });
    let no_talk = cluster
        .discard_messages(|parcel, message| parcel.from.0 != 4 && matches!(message, Message::Share(..)));
    cluster.withhold(4, &[1, 6], |message| {
        !matches!(message, Message::Share(_, ToShare::Decide(_) | ToShare::Delegated { .. }))
    });
    cluster.commit(4, &["k0"]);
    cluster.cut(&[4], &[1, 6]);
    cluster.run_for(ms(900));
    cluster.roll_back(2);
    cluster.cut(&[2], &[3, 4]);
    cluster.run_for(ms(1));
    cluster.lift(mute);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.report(2).serving);
    cluster.run_for(ms(100));
    cluster.cut(&[5], &[1, 2, 6]);
    cluster.cut(&[3], &[6]);
    cluster.discard_messages(|parcel, message| {
        matches!((parcel.from.0, parcel.to.0), (1, 3) | (3, 1)) && matches!(message, Message::Range(..))
    });
    cluster.lift(late);
    cluster.run_for(FORGETTING);
    let slow = cluster.discard_messages(|parcel, message| {
        parcel.from.0 != 3
            && parcel.from != parcel.to
            && matches!(message, Message::Proposer(_, ToProposer::Promise { .. }))
    });
    let rivals = cluster.discard_messages(|parcel, message| match message {
        Message::Share(_, ToShare::Prepare(_)) => parcel.from.0 != 1,
        Message::Share(_, ToShare::Ask { .. }) => parcel.to.0 == 3,
        _ => false,
    });
    cluster.lift(no_talk);
    cluster.run_for(ms(15_000));
    [slow, rivals].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_for(ms(3000));
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    assert_eq!(cluster.read(1, "k0"), "1,");
    cluster.finish();
}

/// 1 and 2 have voted for A, and then 2 and 3 accept that it is invalid. 3 reaches a floor over it, and 2 loses its accept.
fn after_an_accept_is_lost() -> (Script, RuleId) {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.run_for(ms(10));
    cluster.cut(&[2], &[8, 9, 10, 11, 12]);
    let apart = cluster.cut(&[1], &[2, 3]);
    cluster.cut(&[3], &[4]);
    cluster.append(4, &["k0"]);
    cluster.run_for(Duration::from_micros(300));
    cluster.crash(4);
    let unprepared =
        cluster.discard_messages(|_, message| matches!(message, Message::Share(_, ToShare::Prepare(_))));
    cluster.run_for(ms(2000));
    let accept =
        cluster.hold_messages(|_, message| matches!(message, Message::Share(_, ToShare::Accept(..))));
    cluster.lift(unprepared);
    cluster.run_until(|cluster| !cluster.held(accept).is_empty());
    cluster.back_up(2);
    cluster.lift(accept);
    cluster.run_for(ms(10));
    assert_eq!(cluster.count(Event::InvalidByBallot), 1);
    cluster.crash(3);
    cluster.roll_back(2);
    cluster.run_for(ms(1));
    [2, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(300));
    (cluster, apart)
}

fn it_stays_invalid(mut cluster: Script) {
    cluster.run_for(ms(5000));
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    assert_eq!(cluster.read(1, "k0"), "");
    cluster.finish();
}

#[test]
fn an_accept_is_recollected_from_a_witness_whose_floor_is_over_it() {
    let (mut cluster, apart) = after_an_accept_is_lost();
    cluster.crash(3);
    cluster.lift(apart);
    it_stays_invalid(cluster);
}

/// 1 hears how it ended, and tells 2 before that has taken on the accept. Both then lose power.
#[test]
fn an_accept_is_recollected_though_the_decision_came_first() {
    let (mut cluster, apart) = after_an_accept_is_lost();
    cluster.crash(2);
    let known =
        cluster.hold_messages(|_, message| matches!(message, Message::Proposer(_, ToProposer::Known(_))));
    let rules = [
        cluster.discard(|parcel| (parcel.from.0, parcel.to.0) == (2, 1)),
        cluster.discard_messages(|parcel, message| match message {
            Message::Share(..) => parcel.from.0 == 3,
            Message::Range(_, range) => parcel.from.0 == 1 && matches!(range, ToRange::Subscribe { .. }),
            _ => false,
        }),
    ];
    cluster.lift(apart);
    cluster.run_until(|cluster| !cluster.held(known).is_empty());
    cluster.start(2);
    cluster.run_for(ms(10));
    cluster.lift(known);
    cluster.run_until(|cluster| cluster.report(2).serving);
    cluster.run_for(Duration::from_micros(300));
    (1..=3).for_each(|machine| cluster.crash(machine));
    rules.into_iter().for_each(|rule| cluster.lift(rule));
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    it_stays_invalid(cluster);
}

/// 1 answers every probe, but its answer to 2 is lost again and again.
#[test]
fn a_witness_that_is_up_is_waited_for_however_long_it_takes() {
    let mut cluster = after_a_power_cut(Script::new(3, &[&[1, 2, 3]]));
    cluster.cut(&[1], &[3]);
    let unanswered = cluster.discard_messages(|parcel, message| {
        parcel.from.0 == 1
            && matches!(message, Message::Share(..) | Message::Range(_, ToRange::Recollected(..)))
    });
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(3000));
    let early = cluster.report(2).serving;
    cluster.lift(unanswered);
    cluster.run_for(ms(300));
    cluster.crash(1);
    cluster.run_for(ms(2000));
    assert_eq!((early, cluster.read(3, "k0")), (false, "1,".into()));
    cluster.finish();
}

/// 7 has the promises of range 1, and still waits for range 2. 2 has only one folder, so nothing is gained by keeping its
/// promise (R19), which it could lose for good if it went on without a witness.
#[test]
fn a_recovery_discounts_a_restarted_voter_although_it_had_a_quorum() {
    let mut cluster = cluster(&[&[1, 2, 3], &[5, 6, 7]]);
    cluster.run_for(ms(10));
    let losses = cluster.discard_messages(|parcel, message| match message {
        Message::Share(_, ToShare::Prepare(_)) => parcel.from.0 != 7 || parcel.to.0 > 3,
        Message::Proposer(..) => parcel.to.0 == 4,
        _ => false,
    });
    cluster.append(4, &["k0", "k1"]);
    cluster.run_for(ms(5));
    cluster.kill(4);
    cluster.run_for(ms(400));
    restart(&mut cluster, &[2]);
    cluster.run_for(ms(100));
    assert_eq!(cluster.count(Event::AnswerDiscounted), 1);
    cluster.lift(losses);
    cluster.finish();
}

/// 1 has heard a quorum of range 2 apply a write, and still waits for range 3. 5 has only one folder, so it must say it again (R19).
#[test]
fn a_restarted_replica_is_asked_again_although_a_quorum_had_applied() {
    let mut cluster = direct(&[&[1, 2, 3], &[5, 6, 7], &[8, 9, 10]]);
    cluster.run_for(ms(10));
    let silence = |cluster: &mut Script, machines: &'static [u32]| {
        cluster.discard_messages(move |parcel, message| {
            let is_done = matches!(message, Message::Share(_, ToShare::Applied { .. } | ToShare::Over(_)));
            is_done && machines.contains(&parcel.from.0) && parcel.to.0 < 8
        })
    };
    let waits =
        |cluster: &Script| Vec::from_iter(cluster.node(1).stuck(1).into_iter().map(|one| one.waits_for));
    let first = silence(&mut cluster, &[7, 8, 9, 10]);
    cluster.commit(4, &["k0", "k1", "k2"]);
    cluster.run_for(ms(5000));
    assert_eq!(waits(&cluster), [Wait::Applied(vec![RangeId(3)])]);

    let second = silence(&mut cluster, &[5]);
    restart(&mut cluster, &[5]);
    cluster.run_for(ms(5000));
    assert_eq!(waits(&cluster), [Wait::Applied(vec![RangeId(2), RangeId(3)])]);
    [first, second].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.finish();
}
