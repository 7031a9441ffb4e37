//! Another incarnation has run in a node's name, and its own disk must not be lost for that.

use tessera_map::Change;
use tessera_protocol::report::Event;
use tessera_protocol::{Overrule, Trust};
use tessera_sim::RuleId;

use super::*;

/// The copy's packets are those that 2 writes as it starts in another cluster, which was the same until then.
#[test]
fn a_copy_that_runs_beside_its_node_is_not_taken_for_it() {
    let [mut elsewhere, mut cluster] = [(); 2].map(|()| strict(&[1, 2, 3]));
    elsewhere.kill(2);
    elsewhere.discard(|parcel| parcel.to.0 == 2);
    let packets = elsewhere.hold(|parcel| parcel.from.0 == 2);
    elsewhere.start(2);
    elsewhere.run_for(ms(1000));
    cluster.run_for(ms(1000));
    elsewhere.held(packets).iter().for_each(|packet| cluster.deliver(packet.clone()));
    cluster.run_for(ms(3000));
    cluster.crash(1);
    cluster.commit(2, &["k0"]);
    cluster.finish();
}

#[test]
fn the_first_packets_of_a_start_are_read_once_it_has_shown_where_it_runs() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.kill(2);
    cluster.start(2);
    cluster.run_for(ms(5));
    assert!(cluster.report(2).serving);
}

/// 1 and 2 have a write that 3 lacks, and 1 is away. 2 waits on an old disk, and is then started on its own.
fn back_on_the_right_disk() -> Script {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    let missed = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.kill(1);
    cluster.swap_disks(2);
    cluster.run_for(ms(1));
    cluster.lift(missed);
    for _ in 0..3 {
        cluster.kill(2);
        cluster.start(2);
        assert!(!serves(&mut cluster, 2));
    }
    cluster.swap_disks(2);
    cluster.start(2);
    cluster
}

/// The right disk is set aside only if another has gone on in its place. Here that is a copy with the same rows.
fn back_after_a_copy_went_on() -> Script {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(FORGETTING);
    cluster.kill(1);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    cluster.swap_disks(2);
    cluster.start(2);
    assert!(serves(&mut cluster, 2));
    cluster.swap_disks(2);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2) && cluster.report(2).may_reinstate);
    cluster
}

#[test]
fn a_disk_that_was_set_aside_is_taken_back_at_an_operators_word() {
    let mut cluster = back_after_a_copy_went_on();
    cluster.take_back(2);
    assert!(serves(&mut cluster, 2));
    cluster.commit(2, &["k0"]);
    assert_eq!(cluster.read(3, "k0"), "1,2,");
    cluster.kill(2);
    cluster.start(2);
    assert!(serves(&mut cluster, 2));
    cluster.start(1);
    cluster.run_for(FORGETTING);
    assert_eq!((cluster.report(2).id, cluster.count(Event::RangeHalted)), (Some(NodeId(2)), 0));
    cluster.finish();
}

/// The same, where the right disk has a write that 3 and the copy lack. An operator has let the copy go on.
#[test]
fn a_disk_that_is_taken_back_brings_a_write_that_only_it_has() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(FORGETTING);
    cluster.back_up(2);
    let missed = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.kill(1);
    cluster.swap_disks(2);
    cluster.lift(missed);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2));
    cluster.overrule(2, cluster.word_for(2));
    assert!(serves(&mut cluster, 2));
    cluster.swap_disks(2);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2) && cluster.report(2).may_reinstate);
    cluster.take_back(2);
    assert!(serves(&mut cluster, 2));
    cluster.commit(2, &["k0"]);
    assert_eq!(cluster.read(3, "k0"), "1,2,3,");
    cluster.start(1);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.count(Event::RangeHalted), 0);
    cluster.finish();
}

#[test]
fn the_right_disk_keeps_its_place_after_an_old_one_has_only_waited() {
    let mut cluster = back_on_the_right_disk();
    assert!(!serves(&mut cluster, 2), "the old disk may have gone on with 1");
    assert!(!cluster.report(2).candidate, "a sound disk was set aside");
    cluster.start(1);
    assert!(serves(&mut cluster, 2));
    assert_eq!((cluster.report(2).id, cluster.read(3, "k0")), (Some(NodeId(2)), "1,2,".into()));
    cluster.finish();
}

#[test]
fn a_word_for_reboots_takes_no_disk_back() {
    let mut cluster = back_after_a_copy_went_on();
    let incarnation = cluster.report(2).shelved.unwrap().label;
    cluster.overrule(2, Overrule::TrustLife(incarnation, Trust::Unproven));
    assert!(!serves(&mut cluster, 2) && cluster.report(2).candidate);
}

/// 3 shows that the disk is old, but 1, who is away, has seen more of it than the operator was told of.
#[test]
fn a_disk_that_is_taken_back_wrongly_halts_its_range_when_a_later_witness_returns() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    let missed = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.roll_back(2);
    cluster.run_for(ms(1));
    let absence = cluster.isolate(&[1]);
    cluster.cut(&[2], &[4, 5, 6, 7]);
    cluster.lift(missed);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2) && cluster.report(2).may_reinstate);
    cluster.take_back(2);
    assert!(serves(&mut cluster, 2));
    assert_eq!(cluster.count(Event::RangeHalted), 0);
    cluster.lift(absence);
    cluster.run_for(ms(3000));
    assert!(cluster.count(Event::RangeHalted) > 0);
}

/// 2 is about to start on a copy that lacks a write which only 1 has seen. The rule that is returned keeps 1 away.
fn start_on_an_old_copy(cluster: &mut Script) -> RuleId {
    cluster.run_for(ms(10));
    cluster.back_up(2);
    let missed = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.swap_disks(2);
    cluster.run_for(ms(1));
    let absence = cluster.isolate(&[1]);
    cluster.cut(&[2], &[4, 5, 6, 7]);
    cluster.lift(missed);
    cluster.kill(2);
    absence
}

/// 1 returns and exposes the disk, just before the operator trusts that.
fn expose_and_trust(cluster: &mut Script, absence: RuleId) {
    let word = cluster.word_for(2);
    cluster.lift(absence);
    cluster.run_until(|cluster| cluster.is_running(2) && cluster.report(2).candidate);
    cluster.overrule(2, word);
    cluster.run_for(ms(1000));
    assert!(cluster.report(2).candidate, "an old disk was taken back");
}

#[test]
fn a_disk_that_is_exposed_just_before_it_is_trusted_stays_aside() {
    let mut cluster = strict(&[1, 2, 3]);
    let absence = start_on_an_old_copy(&mut cluster);
    cluster.start(2);
    cluster.run_for(ms(100));
    cluster.kill(3);
    expose_and_trust(&mut cluster, absence);
}

#[test]
fn a_disk_that_is_exposed_after_waiting_alone_stays_aside() {
    let mut cluster = strict(&[1, 2, 3]);
    let absence = start_on_an_old_copy(&mut cluster);
    cluster.kill(3);
    cluster.cut(&[2], &Vec::from_iter(3..=OPERATOR));
    cluster.start(2);
    cluster.run_for(ms(30_000));
    expose_and_trust(&mut cluster, absence);
}

#[test]
fn a_disk_that_is_exposed_between_two_words_of_trust_stays_aside() {
    let mut cluster = strict(&[1, 2, 3]);
    let absence = start_on_an_old_copy(&mut cluster);
    cluster.kill(3);
    cluster.cut(&[2], &Vec::from_iter(3..=OPERATOR));
    cluster.start(2);
    cluster.overrule(2, cluster.word_for(2));
    cluster.run_for(ms(100));
    expose_and_trust(&mut cluster, absence);
}

/// The disk is given up after it was taken back, and so is set aside again, as the same member's.
#[test]
fn a_repeated_ruling_takes_back_no_disk_that_was_set_aside_anew() {
    let mut cluster = back_after_a_copy_went_on();
    let ruling = cluster.take_back(2);
    assert!(serves(&mut cluster, 2));
    cluster.start(1);
    cluster.run_for(FORGETTING);
    cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.expect_set_aside(2);
    cluster.propose(OPERATOR, Change::Condemn(NodeId(2)));
    cluster.run_until(|cluster| cluster.is_running(2) && cluster.report(2).candidate);
    cluster.overrule(2, ruling);
    cluster.run_for(ms(5000));
    cluster.kill(1);
    cluster.run_until(|cluster| cluster.report(2).may_reinstate);
    let replacement = cluster.report(2).id;
    assert!(replacement > Some(NodeId(OPERATOR)), "a candidate took the disk back");
    cluster.overrule(2, ruling);
    cluster.run_for(ms(5000));
    assert_eq!(cluster.report(2).id, replacement);
}

/// 1 was found to be old, and range 2 has passed to its replacement. The replacement reboots while 2 is away, and is trusted.
/// Returns who runs on 1 when 2 is back, and how many replicas have halted.
fn trust_a_replacement_beside_an_old_disk(times: usize) -> (Option<NodeId>, u64) {
    let mut cluster = unattended(&[&[1, 2, 3], &[1, 2, 3]]);
    let range = cluster.map().range(RangeId(1)).unwrap().current[0].id;
    cluster.discard_messages(move |_, message| {
        asks_for_help(message) && matches!(message, Message::Range(generation, _) if *generation == range)
    });
    cluster.run_for(ms(10));
    cluster.back_up(1);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.roll_back(1);
    cluster.start(1);
    cluster.run_until(|cluster| cluster.map().held_by(NodeId(1)).count() == 1);
    cluster.run_for(FORGETTING);
    cluster.kill(2);
    cluster.crash(1);
    cluster.start(1);
    cluster.run_for(ms(5000));
    assert!(cluster.report(1).ranges.iter().any(|replica| replica.awaited == [NodeId(2)]));
    let word = cluster.word_for(1);
    for _ in 0..times {
        cluster.overrule(1, word);
        cluster.overrule(1, word);
        cluster.run_for(ms(5000));
    }
    assert!(cluster.report(1).ranges.iter().all(|replica| replica.awaited.is_empty()));
    cluster.start(2);
    cluster.run_for(ms(5000));
    (cluster.report(1).id, cluster.count(Event::RangeHalted))
}

#[test]
fn trusting_a_replacement_leaves_its_old_disk_aside() {
    assert_eq!(trust_a_replacement_beside_an_old_disk(1), (Some(NodeId(OPERATOR + 1)), 0));
}

/// The second ruling finds no doubt to end, as does one that comes just after the wait has ended by itself.
#[test]
fn trusting_a_replacement_twice_leaves_its_old_disk_aside() {
    let outcome = trust_a_replacement_beside_an_old_disk(2);
    assert_eq!(outcome, (Some(NodeId(OPERATOR + 1)), 0), "a repeated ruling took back an old disk");
}
