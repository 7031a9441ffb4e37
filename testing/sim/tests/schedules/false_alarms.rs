//! Node 3 goes into quarantine though nobody has lied to it, and then something else goes wrong.

use tessera_protocol::disk::Headroom;
use tessera_protocol::report::{Condition, Event};

use super::forks::revoke;
use super::*;

/// Holds no replica.
const COORDINATOR: u32 = 5;

/// An honest node 4 has had a second write confirmed, which the `absent` have missed, and has then been removed. Node 3 has heard nobody else.
/// Node 1 has a backup from before that write. `meanwhile` happens before they all meet again.
fn alarmed(mut cluster: Script, absent: &[u32], meanwhile: impl FnOnce(&mut Script)) -> Script {
    cluster.commit(4, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster.back_up(1);
    let absences = [cluster.isolate(absent), cluster.cut(&[3], &[1, 2, 5, 6, 7, 8, 9, 10, 11, 12])];
    cluster.run_for(ms(1100));
    cluster.append(4, &["k0"]);
    cluster.run_for(ms(100));
    cluster.destroy(4);
    revoke(&mut cluster, 4);
    meanwhile(&mut cluster);
    absences.into_iter().for_each(|absence| cluster.lift(absence));
    cluster.run_until(|cluster| cluster.node(3).map().unwrap().has_removed("m4"));
    assert!(is_in_quarantine(&cluster));
    cluster
}

fn is_in_quarantine(cluster: &Script) -> bool {
    replica(cluster, 3).unwrap().condition == Condition::Unvouched
}

/// The copy that would end the quarantine has begun, and takes a minute.
fn during_a_long_copy() -> Script {
    let mut cluster = alarmed(unattended(&[&[1, 2, 3]]), &[], |cluster| cluster.stall_bulk(3, ms(60_000)));
    cluster.run_until(|cluster| replica(cluster, 3).unwrap().copy.is_some());
    cluster
}

/// A client tries again and again.
#[track_caller]
fn commits_within_five_seconds(cluster: &mut Script) {
    let commits = |_| {
        let call = cluster.append(COORDINATOR, &["k0"]);
        cluster.run_for(ms(500));
        cluster.reply(call).is_some_and(Result::is_ok)
    };
    assert!((0..10).any(commits), "a sound majority is up, and does not commit");
}

#[test]
fn a_quarantine_ends_for_a_coordinator_that_misses_another_replica() {
    let mut cluster = during_a_long_copy();
    cluster.cut(&[COORDINATOR], &[1]);
    commits_within_five_seconds(&mut cluster);
}

#[test]
fn a_quarantine_ends_when_another_replica_is_short_of_room() {
    for headroom in [Headroom::Low, Headroom::Tight, Headroom::Critical] {
        let mut cluster = during_a_long_copy();
        cluster.fill(2, headroom, ms(60_000));
        cluster.read(COORDINATOR, "k0");
        cluster.run_for(ms(100));
        commits_within_five_seconds(&mut cluster);
    }
}

#[test]
fn a_quarantine_outlasts_a_short_need() {
    let mut cluster = during_a_long_copy();
    for _ in 0..2 {
        let cut = cluster.cut(&[COORDINATOR], &[1]);
        for _ in 0..4 {
            cluster.append(COORDINATOR, &["k0"]);
            cluster.run_for(ms(400));
        }
        cluster.lift(cut);
        cluster.run_for(ms(15_000));
        assert!(is_in_quarantine(&cluster));
    }
}

/// Its patience begins anew for as long as it hears nobody, but no longer.
#[test]
fn a_quarantine_ends_if_another_replica_has_died_while_its_node_was_cut_off() {
    let mut cluster = during_a_long_copy();
    let absence = cluster.isolate(&[3]);
    cluster.destroy(1);
    cluster.run_for(ms(20_000));
    assert!(is_in_quarantine(&cluster));
    cluster.lift(absence);
    commits_within_five_seconds(&mut cluster);
}

/// Each pause has its patience begin anew, so only the calls can end it.
#[test]
fn a_quarantine_ends_for_a_range_that_needs_it_though_its_node_keeps_pausing() {
    let mut cluster = during_a_long_copy();
    cluster.destroy(1);
    for _ in 0..3 {
        cluster.pause(3, ms(2500));
        for _ in 0..8 {
            cluster.append(COORDINATOR, &["k0"]);
            cluster.run_for(ms(500));
        }
    }
    assert!(!is_in_quarantine(&cluster), "the pauses keep it from a range that needs it");
}

/// Node 1 has heard no quorum either.
#[test]
fn a_majority_in_quarantine_goes_back_to_work() {
    let mut cluster = alarmed(unattended(&[&[1, 2, 3]]), &[2], |_| {});
    cluster.run_until(|cluster| cluster.node(1).map().unwrap().has_removed("m4"));
    assert_eq!(replica(&cluster, 1).unwrap().condition, Condition::Unvouched);
    commits_within_five_seconds(&mut cluster);
    assert!(cluster.read(2, "k0").starts_with("1,2,"));
}

/// Only node 3 still has the second write.
#[test]
fn a_replica_in_quarantine_is_the_witness_for_an_old_disk() {
    let mut cluster = alarmed(unattended(&[&[1, 2, 3]]), &[2], |cluster| cluster.roll_back(1));
    cluster.start(1);
    cluster.run_for(ms(10_000));
    assert_eq!(cluster.read(2, "k0"), "1,2,");
}

#[test]
fn a_replica_in_quarantine_is_the_witness_for_a_reboot() {
    let mut cluster = during_a_long_copy();
    cluster.crash(1);
    cluster.start(1);
    cluster.run_for(ms(500));
    assert!(!cluster.report(1).serving, "a disk that nothing proves has gone without a witness");
    cluster.run_for(ms(2500));
    assert!(cluster.report(1).serving);
}

#[test]
fn a_replica_is_not_replaced_for_lack_of_room_for_a_copy_that_it_did_not_need() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.settings.autopilot.repair = true;
    let mut cluster = alarmed(Script::with(plan), &[], |cluster| cluster.cram(3, ms(60_000)));
    for _ in 0..200 {
        cluster.append(COORDINATOR, &["k0"]);
        cluster.run_for(ms(100));
        assert!(cluster.map().range(RangeId(1)).unwrap().movement.is_none());
    }
    assert!(cluster.count(Event::NoRoomForCopy) > 1);
    assert_eq!(cluster.count(Event::StaleRowsDropped), 0);
    assert_eq!(replica(&cluster, 3).unwrap().condition, Condition::Current);
}
