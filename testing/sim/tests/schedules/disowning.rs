//! A disk with a reprieve (R18) is disowned by force, while another replica doubts its own (R14).

use tessera_map::Change;

use super::reprieves::{is_refused, start_on_the_other_folder, stray, trust_after_the_wait};
use super::*;

/// Reboots 3, whose disk has 1 as lost with a reprieve, once before and once after 1 is disowned by force. It cannot hear 2 meanwhile.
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
    stray(&mut cluster);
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
