//! What a replica must leave alone until its peers have checked its disk (R14).

use tessera_map::Step;
use tessera_protocol::report::{Condition, Event};

use tessera_sim::RuleId;

use super::*;

/// 4 replaces 1, who is away. 2 and 3 acknowledge a write in the joint step, and 3 dies. 2 returns to a disk from
/// before the move, for which 1 vouches. With 1 and 4 it would make a quorum that lacks the write. So it
/// must not vote in the new set until it has met 4, who knows that its disk is old.
#[test]
fn a_replica_votes_in_a_new_set_only_once_a_majority_of_it_has_checked_its_disk() {
    return_to_a_new_set(|plan| plan, Duration::ZERO);
}

/// The same, but 1 already follows the stream of 2 when they hear of the new set. A read needs no vote, only echoes.
#[test]
fn the_echo_of_a_replica_that_is_no_longer_vouched_for_serves_no_read() {
    WITH_AND_WITHOUT_WITNESSES.into_iter().for_each(|way| return_to_a_new_set(way, ms(2000)));
}

fn return_to_a_new_set(way: fn(Plan) -> Plan, apart_for: Duration) {
    let mut cluster = Script::with(way(plan(&[&[1, 2, 3]])));
    cluster.run_for(ms(10));
    let absence = cluster.isolate(&[1]);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    cluster.begin_move(OPERATOR, 1, 1, 4);
    let is_joint = |cluster: &Script, machine| {
        cluster.node(machine).map().unwrap().range(RangeId(1)).unwrap().step() == Some(Step::Joint)
    };
    cluster.run_until(|cluster| (2..=4).all(|machine| is_joint(cluster, machine)));
    let no_next_step = cluster.discard_messages(|_, message| matches!(message, Message::RequestChanges(_)));
    let unheard = cluster.isolate(&[4]);
    cluster.commit(2, &["k0"]);

    cluster.crash(3);
    cluster.roll_back(2);
    cluster.run_for(ms(1));
    let apart = cluster.isolate(&[1, 2]);
    [absence, unheard].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.start(2);
    cluster.run_until(|cluster| replica(cluster, 2).unwrap().condition == Condition::Current);
    if !apart_for.is_zero() {
        cluster.run_for(apart_for);
    }
    let strangers = cluster.cut(&[2], &Vec::from_iter(3..=OPERATOR));
    cluster.lift(apart);
    cluster.run_until(|cluster| is_joint(cluster, 1) && is_joint(cluster, 2));
    cluster.run_for(ms(500));
    let read = cluster.get(1, &["k0"]);
    let reply = cluster.await_reply(read);
    assert!(reply.is_err(), "no replica that is up has the write, and yet: {reply:?}");

    cluster.start(3);
    [strangers, no_next_step].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.run_until(|cluster| cluster.count(Event::RollbackFound) > 0);
    cluster.finish();
}

/// 2 waits a second for 5. Its own replica cannot answer a read meanwhile, and the other three can.
#[test]
fn a_read_does_not_wait_for_a_replica_that_is_not_vouched_for() {
    let mut cluster = cluster(&[&[1, 2, 3, 4, 5]]);
    cluster.commit(1, &["k0"]);
    cluster.isolate(&[5]);
    cluster.crash(2);
    cluster.start(2);
    cluster.run_for(ms(500));
    let read = cluster.get(2, &["k0"]);
    let wait = cluster.await_wait(read);
    assert!(cluster.reply(read).unwrap().is_ok() && wait < ms(10), "it took {wait:?}");
    assert_eq!(replica(&cluster, 2).unwrap().condition, Condition::Unvouched);
    cluster.finish();
}

/// 6 replaces 3 while 1 and 3 are away, and the move ends. 2 returns to a disk from before it, for which 1 and 3 vouch.
/// The rule keeps those three from hearing of the move.
fn after_a_move_that_three_have_missed() -> (Script, RuleId) {
    let mut cluster = cluster(&[&[1, 2, 3, 4, 5]]);
    cluster.run_for(ms(10));
    let absence = cluster.isolate(&[1, 3]);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    move_range(&mut cluster, 1, 3, 6);
    cluster.run_for(ms(500));
    let unheard = cluster.isolate(&[6]);
    cluster.commit(2, &["k0"]);
    cluster.crash(4);
    cluster.crash(5);
    cluster.roll_back(2);
    cluster.run_for(ms(1));
    let apart = cluster.isolate(&[1, 2, 3]);
    [absence, unheard].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.start(2);
    cluster.run_until(|cluster| replica(cluster, 2).unwrap().condition == Condition::Current);
    cluster.run_for(ms(2000));
    cluster.cut(&[2, 3], &Vec::from_iter(4..=OPERATOR));
    (cluster, apart)
}

/// 2 passes through the move's steps all at once, and ends its stream in the joint one, which 1 has already retired.
#[test]
fn a_stream_ends_though_its_follower_has_retired_the_generation() {
    let (mut cluster, apart) = after_a_move_that_three_have_missed();
    // 2 is out of reach, and sends nothing, until 1 has its copy from 6.
    let deaf = cluster
        .hold(|parcel| [parcel.from.0, parcel.to.0] == [1, 2] || [parcel.from.0, parcel.to.0] == [2, 1]);
    cluster.lift(apart);
    let epoch = cluster.map().epoch();
    cluster.run_until(|cluster| cluster.node(1).map().unwrap().epoch() >= epoch);
    cluster.run_until(|cluster| replica(cluster, 1).unwrap().condition == Condition::Current);
    cluster.lift(deaf);
    cluster.run_until(|cluster| cluster.node(2).map().unwrap().epoch() >= epoch);
    cluster.run_for(ms(500));
    assert_eq!(replica(&cluster, 2).unwrap().condition, Condition::Unvouched);
    let read = cluster.get(1, &["k0"]);
    let reply = cluster.await_reply(read);
    assert!(reply.is_err(), "no replica that is up has the write, and yet: {reply:?}");
}

/// 1 asks 2 for a copy. 2 answers probes, so it must refuse, or 1 would never turn to 6.
#[test]
fn a_copy_is_not_awaited_from_an_unvouched_source() {
    let (mut cluster, apart) = after_a_move_that_three_have_missed();
    cluster.lift(apart);
    let epoch = cluster.map().epoch();
    cluster.run_until(|cluster| [1, 2].iter().all(|&m| cluster.node(m).map().unwrap().epoch() >= epoch));
    cluster.run_until(|cluster| replica(cluster, 1).unwrap().condition == Condition::Current);
}
