//! What can befall a replica while it recollects.

use tessera_protocol::map::Change;
use tessera_protocol::report::Event;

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
fn an_heir_keeps_what_was_recollected() {
    let mut cluster = after_a_power_cut(cluster(&[&[1, 2, 3], &[1, 2, 3]]));
    cluster.cut(&[1], &[3]);
    let slow = cluster.discard(|parcel| parcel.to.0 == 2 && parcel.from.0 > 2);
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(300));
    cluster.crash(1);
    cluster.propose(OPERATOR, Change::Merge(RangeId(1)));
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

/// 4 replaces 3, and acknowledges a write with 1. It returns to a disk on which it is still a newcomer,
/// and is the first to start after the power cut. Its witness is up, and in reach, from when 2 is.
#[test]
fn a_newcomer_that_starts_long_before_the_others_still_waits_for_its_witness() {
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
    cluster.start(4);
    cluster.run_for(ms(1500));
    cluster.cut(&[1], &[2]);
    cluster.discard_messages(|parcel, message| parcel.from.0 == 1 && matches!(message, Message::Share(..)));
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(1500));
    cluster.crash(1);
    assert_eq!(cluster.count(Event::RollbackFound), 0);
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}
