//! Short rollbacks in the course of a move.

use tessera_protocol::report::{Condition, Event};

use super::*;

/// 7 replaces 6 while 2 and 5 are away, and acknowledges a write with 1 and 3. Both 3 and 7 return to disks on
/// which the copy is still under way. So a quorum tells 7 that it is no voter, just before its witness could.
#[test]
fn a_learner_does_not_take_the_word_of_a_peer_that_may_have_lost_the_joint_step() {
    let mut plan = plan(&[&[1, 2, 3, 5, 6], &[10, 11, 12]]);
    // Nobody notes how far its peers have come.
    plan.timing.fence = ms(5000);
    let mut cluster = Script::with(plan.without_delegates());
    let slow = cluster.hold(|parcel| parcel.from.0 == 7 && parcel.to.0 > 7);
    cluster.begin_move(OPERATOR, 1, 6, 7);
    cluster.run_for(ms(100));
    let absence = cluster.isolate(&[2, 5]);
    cluster.run_for(ms(20));
    [3, 7].into_iter().for_each(|machine| cluster.back_up(machine));
    cluster.lift(slow);
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    cluster.run_for(ms(5));
    let parts =
        cluster.discard_messages(|_, message| matches!(message, Message::Share(_, ToShare::Part(..))));
    let unheard = cluster.withhold(4, &[2, 5], nothing);
    cluster.commit(4, &["k0", "k1"]);

    let others = [1, 4, 6, 8, 9, 10, 11, 12];
    others.into_iter().for_each(|machine| cluster.crash(machine));
    [3, 7].into_iter().for_each(|machine| cluster.roll_back(machine));
    cluster.run_for(ms(5));
    cluster.lift(absence);
    let distance = cluster.hold(move |parcel| others.contains(&parcel.from.0));
    others.into_iter().chain([3, 7]).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(100));
    cluster.lift(distance);
    let is_current = |cluster: &Script, machine| {
        replica(cluster, machine).is_some_and(|replica| replica.condition == Condition::Current)
    };
    cluster.run_for(ms(500));
    cluster.run_until(|cluster| [2, 3, 5, 7].into_iter().all(|machine| is_current(cluster, machine)));
    assert_eq!(cluster.count(Event::RollbackFound), 0);

    cluster.isolate(&[1, 3]);
    cluster.run_for(ms(5));
    [parts, unheard].into_iter().for_each(|rule| cluster.lift(rule));
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}
