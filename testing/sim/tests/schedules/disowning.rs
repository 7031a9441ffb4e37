//! A disk with a right to rejoin (R18) is disowned by force, while another replica doubts its own (R14). Or its fellow is.

use tessera_map::{Change, Refusal, Step};
use tessera_protocol::report::Event;

use super::rejoin_rights::{
    is_refused, start_on_the_other_folder, stray, stray_and_lose, trust_after_the_wait,
};
use super::*;

/// Reboots 3, whose disk has 1 as lost with a right to rejoin, once before and once after 1 is disowned by force. It
/// cannot hear 2 meanwhile.
fn reboot_around_a_disowning(cluster: &mut Script) {
    let absence = cluster.cut(&[2], &[3]);
    cluster.crash(3);
    cluster.start(3);
    cluster.propose(OPERATOR, Change::Disown(NodeId(1)));
    cluster.run_until(|cluster| !cluster.node(3).map().unwrap().may_speak(NodeId(1)));
    cluster.run_for(ms(100));
    cluster.crash(3);
    cluster.start(3);
    cluster.lift(absence);
}

/// The first start cannot do without 1, and the second inherits its doubt.
#[test]
#[should_panic(expected = "all have returned, and the range waits")]
fn a_range_goes_on_when_a_lost_member_is_disowned_between_two_reboots() {
    let mut cluster = strict(&[1, 2, 3]);
    let slow_copy = stray(&mut cluster);
    reboot_around_a_disowning(&mut cluster);
    assert!(serves(&mut cluster, 3), "all have returned, and the range waits");
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.lift(slow_copy);
    cluster.finish();
}

#[test]
fn a_word_ends_the_wait_that_a_disowning_between_two_reboots_does_not() {
    let mut cluster = strict(&[1, 2, 3]);
    let slow_copy = stray(&mut cluster);
    reboot_around_a_disowning(&mut cluster);
    trust_after_the_wait(&mut cluster);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.lift(slow_copy);
    cluster.finish();
}

/// 1 comes back and commits a write with 3 alone, which is then set back. That 1 is disowned afterwards does not undo the write.
#[test]
fn a_disk_from_before_a_lost_members_return_waits_although_that_member_is_then_disowned() {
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
    [outage, absence].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.start(1);
    reboot_around_a_disowning(&mut cluster);
    cluster.run_for(ms(10_000));
    assert!(is_refused(&mut cluster, 2));
    assert_eq!(replica(&cluster, 3).unwrap().awaited, [NodeId(1)]);
}

/// 1 holds nothing, and runs on an old disk. Only 4 can tell, once the rule is lifted.
pub(super) fn roll_back_unnoticed() -> (Script, tessera_sim::RuleId) {
    let mut cluster = unattended(&[&[2, 3, 4]]);
    cluster.commit(2, &["k0"]);
    cluster.back_up(1);
    let unseen = cluster.cut(&[1], &[2, 3, 5, 6, 7, 8, 9, 10, 11, 12]);
    cluster.kill(1);
    cluster.start(1);
    cluster.get(1, &["k0"]);
    cluster.run_for(ms(1000));
    cluster.roll_back(1);
    cluster.run_for(ms(10));
    cluster.lift(unseen);
    let absence = cluster.cut(&[1], &[4]);
    cluster.start(1);
    (cluster, absence)
}

/// 1 holds nothing when it is set back, and only 4 can tell. It is exposed just after it has asked for the joint step of a
/// move from 3. Only force then takes the disk of 4 too, and the range is without a majority until that of 1 is taken back.
#[test]
fn a_learners_disk_that_was_exposed_late_is_taken_back_when_its_witness_is_disowned() {
    let (mut cluster, absence) = roll_back_unnoticed();
    let request = cluster
        .hold_messages(|parcel, message| parcel.from.0 == 1 && matches!(message, Message::RequestChanges(_)));
    cluster.begin_move(OPERATOR, 1, 3, 1);
    cluster.run_until(|cluster| !cluster.held(request).is_empty());
    cluster.lift(absence);
    cluster.run_until(|cluster| cluster.count(Event::RollbackFound) == 1);
    let slow_copy = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.destroy(1);
    cluster.lift(request);
    cluster.run_until(|cluster| cluster.map().range(RangeId(1)).unwrap().step() == Some(Step::New));
    cluster.start(1);
    cluster.run_until(|cluster| cluster.report(1).id > Some(NodeId(OPERATOR)));
    cluster.commit(2, &["k0"]);

    cluster.propose(OPERATOR, Change::Condemn(NodeId(4)));
    cluster.run_for(ms(5000));
    assert!(matches!(cluster.last_change_answer(), Some(Err(Refusal::Needed(RangeId(1), _)))));
    cluster.expect_set_aside(4);
    cluster.propose(OPERATOR, Change::Disown(NodeId(4)));
    cluster.run_for(ms(5000));
    cluster.lift(slow_copy);
    cluster.run_for(ms(10_000));
    assert!(is_refused(&mut cluster, 2) && cluster.report(1).may_reinstate);

    cluster.take_back(1);
    cluster.run_for(ms(10_000));
    assert_eq!(cluster.read(2, "k0"), "1,2,");
    cluster.finish();
}
