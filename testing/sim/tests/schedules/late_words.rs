//! An operator vouches for the right disk, and the node is on an old one when the word arrives.

use tessera_map::Change;
use tessera_protocol::{Overrule, Trust};

use super::*;

/// 2 has a write that 3 lacks, and 1 is dead. It reboots on its right disk and waits, which the operator reads.
/// It is then ready to start on an old one, which no peer can expose. Returns the word that the alarm named.
pub fn change_disks_after_the_alarm(cluster: &mut Script) -> Overrule {
    cluster.run_for(ms(10));
    cluster.back_up(2);
    let missed = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.kill(1);
    cluster.cut(&[2], &Vec::from_iter(4..=OPERATOR));
    cluster.crash(2);
    cluster.start(2);
    assert!(!serves(cluster, 2));
    let word = cluster.word_for(2);
    cluster.swap_disks(2);
    cluster.run_for(ms(1));
    cluster.lift(missed);
    word
}

#[track_caller]
fn loses_nothing_at(cluster: &mut Script, word: Overrule) {
    cluster.overrule(2, word);
    assert!(!serves(cluster, 2) || cluster.read(3, "k0") == "1,2,", "a confirmed write was lost");
}

#[test]
fn a_word_for_the_right_disk_does_not_trust_an_old_one_that_no_peer_can_expose() {
    let mut cluster = strict(&[1, 2, 3]);
    let named = change_disks_after_the_alarm(&mut cluster);
    cluster.start(2);
    for word in [cluster.word_for_reboot(2), named] {
        loses_nothing_at(&mut cluster, word);
    }
}

/// By its second start the anchor is the old disk's own.
#[test]
fn no_word_trusts_an_old_disk_that_has_started_twice() {
    let mut cluster = strict(&[1, 2, 3]);
    let named = change_disks_after_the_alarm(&mut cluster);
    cluster.start(2);
    cluster.run_for(ms(100));
    cluster.kill(2);
    cluster.start(2);
    for word in [cluster.word_for_reboot(2), named] {
        loses_nothing_at(&mut cluster, word);
    }
}

#[test]
fn a_word_that_names_an_incarnation_does_not_trust_an_old_disk_after_a_reboot() {
    let mut cluster = strict(&[1, 2, 3]);
    let Overrule::TrustLife(incarnation, _) = change_disks_after_the_alarm(&mut cluster) else {
        unreachable!()
    };
    cluster.crash(2);
    cluster.start(2);
    for worst in [Trust::Unproven, Trust::Suspect] {
        loses_nothing_at(&mut cluster, Overrule::TrustLife(incarnation, worst));
    }
}

#[test]
fn the_right_disk_is_trusted_by_its_incarnation_after_an_old_one_has_waited_unseen() {
    let mut cluster = strict(&[1, 2, 3]);
    change_disks_after_the_alarm(&mut cluster);
    let unseen = cluster.isolate(&[3]);
    cluster.start(2);
    cluster.run_for(ms(100));
    cluster.swap_disks(2);
    cluster.run_for(ms(1));
    cluster.lift(unseen);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2));
    cluster.overrule(2, cluster.word_for(2));
    assert!(serves(&mut cluster, 2));
    assert_eq!(cluster.read(3, "k0"), "1,2,");
}

/// Each member has an anchor of its own, so none tells that the node has another folder. Range 2 has passed to that one.
#[test]
fn a_word_for_one_folder_of_a_node_that_has_two_does_not_trust_the_other() {
    let mut cluster = unattended(&[&[1, 2, 3], &[1, 2, 3]]);
    let range = cluster.map().range(RangeId(1)).unwrap().current[0].id;
    cluster.discard_messages(move |_, message| {
        asks_for_help(message) && matches!(message, Message::Range(generation, _) if *generation == range)
    });
    cluster.commit(1, &["k0"]);
    cluster.kill(2);
    cluster.back_up(2);
    cluster.swap_in_empty_disk(2);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.map().held_by(NodeId(2)).count() == 1);
    cluster.run_for(ms(1000));
    let word = cluster.word_for(2);
    cluster.kill(1);
    cluster.roll_back(2);
    cluster.start(2);
    cluster.run_for(ms(1000));
    let doubts = |cluster: &Script| cluster.report(2).ranges.iter().any(|replica| replica.doubt.is_some());
    assert!(doubts(&cluster));
    cluster.overrule(2, word);
    cluster.run_for(ms(1000));
    assert!(doubts(&cluster), "a folder was trusted that the operator may never have seen");
}

/// The anchor is raised only once the start is synced. An alarm before that would be about an incarnation that leaves no trace.
/// A lost member counts as down at once, without a probe.
#[test]
fn no_alarm_is_raised_about_an_incarnation_that_has_not_raised_its_anchor() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.kill(1);
    cluster.propose(OPERATOR, Change::Condemn(NodeId(1)));
    cluster.run_for(FORGETTING);
    cluster.crash(2);
    cluster.stall_journal(2, ms(10_000));
    cluster.start(2);
    cluster.run_for(ms(5000));
    assert_eq!(replica(&cluster, 2).unwrap().awaited, []);
    cluster.run_for(ms(10_000));
    assert_eq!(replica(&cluster, 2).unwrap().awaited, [NodeId(1)]);
}
