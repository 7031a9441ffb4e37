//! The machine of 2 is set back with its memory, and loses writes that only 1 has too.

use tessera_protocol::Overrule;
use tessera_protocol::report::{Condition, Event};
use tessera_sim::{RuleId, Trace};

use super::forks::revoke;
use super::irreparable::has_both_writes_or_refuses;
use super::*;

/// The first is the snapshot.
fn twins() -> [Script; 2] {
    twins_with(|plan| plan)
}

fn twins_with(adjust: fn(Plan) -> Plan) -> [Script; 2] {
    [(); 2].map(|()| {
        let mut cluster = Script::with(adjust(unattended_plan(&[&[1, 2, 3], &[2, 4, 5]])));
        cluster.commit(1, &["k0"]);
        cluster.run_for(FORGETTING);
        cluster
    })
}

/// 1 and 2 commit so many writes without 3, of which one is to `k0`. The rules that are returned keep 1 and 3 away.
fn roll_back_after(writes: usize) -> (Script, [RuleId; 2]) {
    roll_back_one_after(twins(), writes)
}

fn roll_back_one_after([snapshot, mut cluster]: [Script; 2], writes: usize) -> (Script, [RuleId; 2]) {
    let missed = cluster.isolate(&[3]);
    let apart = cluster.isolate(&[1, 2]);
    cluster.commit(1, &["k0"]);
    (1..writes).for_each(|_| cluster.commit(1, &["k0.lost"]));
    let absence = cluster.isolate(&[1]);
    cluster.run_for(ms(1));
    cluster.roll_back_to(2, snapshot);
    cluster.lift(apart);
    (cluster, [absence, missed])
}

/// Range 2 makes the journal of 2 longer than it ever was.
fn outgrow_the_witness(cluster: &mut Script) {
    (0..300).for_each(|_| cluster.commit(4, &["k1"]));
}

/// 1 is heard for three seconds, and then 3 returns.
fn hear_the_witness_for_a_while(cluster: &mut Script, [absence, missed]: [RuleId; 2]) {
    cluster.lift(absence);
    cluster.run_for(ms(3000));
    cluster.isolate(&[1]);
    cluster.lift(missed);
}

#[test]
fn a_witness_is_heeded_after_the_journal_has_grown_past_what_it_saw() {
    let (mut cluster, rules) = roll_back_after(100);
    outgrow_the_witness(&mut cluster);
    hear_the_witness_for_a_while(&mut cluster, rules);
    has_both_writes_or_refuses(&mut cluster);
}

#[test]
fn a_witness_is_heeded_after_the_node_has_outgrown_it_and_been_killed() {
    for (kills, way) in (1..4).flat_map(|kills| BOTH_WAYS.map(|way| (kills, way))) {
        let (mut cluster, rules) = roll_back_one_after(twins_with(way), 100);
        outgrow_the_witness(&mut cluster);
        for _ in 0..kills {
            cluster.kill(2);
            cluster.start(2);
            cluster.run_for(ms(100));
        }
        hear_the_witness_for_a_while(&mut cluster, rules);
        has_both_writes_or_refuses(&mut cluster);
        assert!(cluster.count(Event::RollbackFound) > 0);
    }
}

/// 2 and 3 commit without the lost writes. The journal of 2 is shorter than what 1 saw in one run, and longer in the other.
#[test]
fn a_range_that_has_gone_on_after_a_rollback_halts_when_the_witness_returns() {
    for (lost, later) in [(50, 1), (1, 50)] {
        let (mut cluster, [absence, missed]) = roll_back_after(lost);
        cluster.lift(missed);
        (0..later).for_each(|_| cluster.commit(3, &["k0.later"]));
        cluster.cut(&[1], &[3]);
        cluster.lift(absence);
        cluster.run_for(ms(5000));
        assert_eq!(replica(&cluster, 3).unwrap().condition, Condition::Halted);
        assert!(cluster.report(2).id != Some(NodeId(2)), "the disk was not set aside");
    }
}

#[test]
fn a_rollback_that_every_fellow_has_seen_halts_nothing() {
    let [snapshot, mut cluster] = [(); 2].map(|()| strict(&[1, 2, 3]));
    (0..20).for_each(|_| cluster.commit(1, &["k0"]));
    cluster.run_for(FORGETTING);
    cluster.roll_back_to(2, snapshot);
    cluster.run_until(|cluster| cluster.map().member(NodeId(2)).is_none());
    assert_eq!(cluster.count(Event::RangeHalted), 0);
    cluster.finish();
}

/// 3 never returns, so nobody can hear of the halt.
#[test]
fn a_halt_that_nobody_has_heard_of_ends_at_an_operators_word() {
    let (mut cluster, [absence, _]) = roll_back_after(20);
    cluster.lift(absence);
    cluster.run_for(ms(5000));
    assert_eq!(replica(&cluster, 2).unwrap().condition, Condition::Halted);
    cluster.overrule(2, Overrule::Resume(RangeId(1)));
    cluster.run_until(|cluster| cluster.is_running(2) && cluster.report(2).may_reinstate);
}

/// 2 loses writes of which 1 has heard over a link that works one way. 6 has asked for the votes, and is dead.
pub(super) fn roll_back_beside_a_listener() -> (Script, [RuleId; 2]) {
    roll_back_one_beside_a_listener(twins_with(unverified))
}

fn roll_back_one_beside_a_listener([snapshot, mut cluster]: [Script; 2]) -> (Script, [RuleId; 2]) {
    let missed = cluster.isolate(&[3]);
    let apart = cluster.isolate(&[1, 2, 6]);
    let unheard = cluster.discard(|parcel| (parcel.from.0, parcel.to.0) == (1, 2));
    cluster.commit(6, &["k0"]);
    (0..100).for_each(|index| cluster.commit(6, &[&format!("k0.{index}")]));
    cluster.destroy(6);
    let absence = cluster.isolate(&[1]);
    cluster.run_for(ms(1));
    cluster.roll_back_to(2, snapshot);
    [apart, unheard].into_iter().for_each(|rule| cluster.lift(rule));
    (cluster, [absence, missed])
}

#[test]
fn a_witness_that_has_only_listened_is_heeded_while_the_journal_is_short_of_what_it_saw() {
    let (mut cluster, rules) = roll_back_beside_a_listener();
    hear_the_witness_for_a_while(&mut cluster, rules);
    has_both_writes_or_refuses(&mut cluster);
    assert!(cluster.count(Event::RollbackFound) > 0);
}

/// In both histories 2 has written more packets to 1 than it keeps stamps of, and has heard no answer. It has written
/// more in the one that goes on, so only its journal tells.
///
/// That history lasts longer, and a peer that 2 heard at its end would rightly find that it was rolled back itself.
/// So 2 hears only 3, which never meets it again.
fn twins_beyond_their_packet_stamps() -> [Script; 2] {
    [17_500, 17_000].map(|reads| {
        let plan = unverified(unattended_plan(&[&[1, 2, 3], &[2, 4, 5]]));
        let mut cluster = Script::traced(plan, Trace::default());
        cluster.commit(1, &["k0"]);
        cluster.run_for(FORGETTING);
        let unheard = cluster.discard(|parcel| parcel.to.0 == 2 && parcel.from.0 != 3);
        (0..reads).for_each(|_| _ = cluster.read(2, "k0"));
        cluster.lift(unheard);
        cluster
    })
}

#[test]
fn a_witness_whose_packet_stamps_cannot_be_checked_is_heeded_while_the_journal_is_short_of_what_it_saw() {
    let (mut cluster, rules) = roll_back_one_beside_a_listener(twins_beyond_their_packet_stamps());
    hear_the_witness_for_a_while(&mut cluster, rules);
    assert!(cluster.count(Event::RollbackFound) > 0, "the rollback is not found");
}

#[test]
fn a_witness_that_has_only_listened_is_heeded_after_the_journal_has_grown_past_what_it_saw() {
    let (mut cluster, rules) = roll_back_beside_a_listener();
    outgrow_the_witness(&mut cluster);
    hear_the_witness_for_a_while(&mut cluster, rules);
    has_both_writes_or_refuses(&mut cluster);
}

/// 1 has missed a removal, so 2 reads none of its packets. It answers them, which tells 1 that its new incarnation is
/// at its address.
fn kill_beside_a_witness_that_has_missed_a_removal(twins: [Script; 2]) -> Script {
    let (mut cluster, rules) = roll_back_one_after(twins, 100);
    revoke(&mut cluster, 7);
    outgrow_the_witness(&mut cluster);
    cluster.kill(2);
    cluster.start(2);
    cluster.run_for(ms(100));
    let unheard = cluster.discard(|parcel| (parcel.from.0, parcel.to.0) == (2, 1));
    cluster.cut(&[1], &[3, 4, 5, 6, 7, 8, 9, 10, 11, 12]);
    cluster.lift(rules[0]);
    cluster.run_for(ms(3000));
    hear_the_witness_for_a_while(&mut cluster, [unheard, rules[1]]);
    cluster
}

#[test]
fn a_witness_that_has_missed_a_removal_is_heeded_after_the_node_has_been_killed() {
    let mut cluster = kill_beside_a_witness_that_has_missed_a_removal(twins());
    has_both_writes_or_refuses(&mut cluster);
    assert!(cluster.count(Event::RollbackFound) > 0);
}

#[test]
fn a_witness_that_has_missed_a_removal_needs_no_packet_stamps() {
    let cluster = kill_beside_a_witness_that_has_missed_a_removal(twins_beyond_their_packet_stamps());
    assert!(cluster.count(Event::RollbackFound) > 0, "the rollback is not found");
}

/// 2 and 3 commit without the lost writes. 2 is killed while its journal is short, and starts when 1 is back.
#[test]
fn a_range_that_has_gone_on_after_a_rollback_halts_though_the_node_was_killed() {
    let (mut cluster, [absence, missed]) = roll_back_after(50);
    cluster.lift(missed);
    cluster.commit(3, &["k0.later"]);
    cluster.kill(2);
    cluster.cut(&[1], &[3]);
    cluster.lift(absence);
    cluster.start(2);
    cluster.run_for(ms(5000));
    assert_eq!(replica(&cluster, 3).unwrap().condition, Condition::Halted);
}

/// 2 gets once more the first packet that 1 wrote after the snapshot.
fn hear_an_old_packet_first(afterwards: fn(&mut Script)) {
    let [snapshot, mut cluster] = twins();
    cluster.isolate(&[3]);
    let apart = cluster.isolate(&[1, 2]);
    let late = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (1, 2));
    cluster.append(1, &["k0"]);
    cluster.run_for(ms(5));
    let packets = cluster.held(late).to_vec();
    cluster.lift(late);
    (0..100).for_each(|_| cluster.commit(1, &["k0.lost"]));
    cluster.commit(1, &["k0"]);
    let absence = cluster.isolate(&[1]);
    cluster.run_for(ms(1));
    cluster.roll_back_to(2, snapshot);
    cluster.lift(apart);
    outgrow_the_witness(&mut cluster);
    cluster.lift(absence);
    packets.into_iter().for_each(|packet| cluster.deliver(packet));
    afterwards(&mut cluster);
    cluster.run_for(ms(3000));
    assert!(cluster.count(Event::RollbackFound) > 0, "the rollback is not found");
}

#[test]
fn a_witness_is_heeded_after_one_of_its_old_packets_has_come_again() {
    hear_an_old_packet_first(|_| {});
}

#[test]
fn a_witness_is_heeded_after_an_old_packet_has_come_again_and_the_node_has_been_killed() {
    hear_an_old_packet_first(|cluster| {
        let absence = cluster.isolate(&[1]);
        cluster.run_for(FORGETTING);
        cluster.kill(2);
        cluster.start(2);
        cluster.run_for(ms(100));
        cluster.lift(absence);
    });
}

/// 2 commits more with 3 than it has lost, and has written more packets to 1, of which the last arrive before 1 is heard.
fn outwrite_the_listener() -> (Script, RuleId) {
    let (mut cluster, [absence, missed]) = roll_back_beside_a_listener();
    cluster.lift(missed);
    (0..300).for_each(|_| cluster.commit(2, &["k0.later"]));
    cluster.run_for(ms(200_000));
    cluster.cut(&[1], &Vec::from_iter(3..=OPERATOR));
    let unheard = cluster.discard(|parcel| (parcel.from.0, parcel.to.0) == (1, 2));
    cluster.lift(absence);
    cluster.run_for(ms(3000));
    (cluster, unheard)
}

#[track_caller]
fn halts_when_the_listener_is_heard(cluster: &mut Script, unheard: RuleId) {
    cluster.lift(unheard);
    cluster.run_for(ms(5000));
    assert!(replica(cluster, 3).unwrap().condition == Condition::Halted, "the rollback is not found");
    assert!(cluster.report(2).id != Some(NodeId(2)), "the disk was not set aside");
}

#[test]
fn a_witness_that_has_only_listened_keeps_its_evidence_while_it_hears_both_histories() {
    let (mut cluster, unheard) = outwrite_the_listener();
    halts_when_the_listener_is_heard(&mut cluster, unheard);
}

#[test]
fn a_witness_that_has_only_listened_is_heeded_after_the_node_has_been_killed() {
    let (mut cluster, unheard) = outwrite_the_listener();
    cluster.kill(2);
    cluster.start(2);
    halts_when_the_listener_is_heard(&mut cluster, unheard);
}

#[test]
fn a_witness_that_has_only_listened_is_heeded_after_it_has_been_killed() {
    let (mut cluster, unheard) = outwrite_the_listener();
    cluster.kill(1);
    cluster.start(1);
    halts_when_the_listener_is_heard(&mut cluster, unheard);
}

/// 2 has written fewer packets to 1 than 1 has had, so only the journal can say that it wrote no more.
#[test]
fn a_witness_that_has_only_listened_is_heeded_after_the_node_has_outgrown_it_and_restarted() {
    for kills in 1..4 {
        let (mut cluster, rules) = roll_back_beside_a_listener();
        outgrow_the_witness(&mut cluster);
        cluster.run_for(FORGETTING);
        for _ in 0..kills {
            cluster.kill(2);
            cluster.start(2);
            cluster.run_for(ms(100));
        }
        hear_the_witness_for_a_while(&mut cluster, rules);
        has_both_writes_or_refuses(&mut cluster);
        assert!(cluster.count(Event::RollbackFound) > 0);
    }
}

/// A stated limit. See docs/promises.md. 2 is killed before it has journaled which packets it wrote as it outgrew 1.
#[test]
#[should_panic(expected = "the rollback is not found")]
fn a_witness_that_has_only_listened_is_heeded_after_the_node_was_killed_just_as_it_outgrew_it() {
    for commits in (180..400).step_by(20) {
        let (mut cluster, rules) = roll_back_beside_a_listener();
        (0..commits).for_each(|_| cluster.commit(4, &["k1"]));
        cluster.kill(2);
        cluster.start(2);
        hear_the_witness_for_a_while(&mut cluster, rules);
        assert!(cluster.count(Event::RollbackFound) > 0, "the rollback is not found");
    }
}

/// The stamps of the packets to 3 take more room than is to be journaled between two checkpoints.
#[test]
fn the_packet_stamps_for_a_silent_peer_do_not_bring_on_one_checkpoint_after_another() {
    let mut plan = Plan::unattended(3, &[&[1, 2, 3]]);
    plan.limits.checkpoint_bytes = 16 << 10;
    let mut cluster = Script::with(plan);
    cluster.commit(1, &["k0"]);
    cluster.isolate(&[3]);
    (0..1000).for_each(|index| cluster.commit(1, &[&format!("k0.{index}")]));
    cluster.run_for(ms(30_000));
    let before = cluster.count(Event::Checkpoint);
    cluster.run_for(ms(60_000));
    let idle = cluster.count(Event::Checkpoint) - before;
    assert!(idle <= 2, "two idle nodes have written {idle} checkpoints");
}
