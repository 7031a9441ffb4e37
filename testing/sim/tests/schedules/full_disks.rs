//! Replicas whose disks are short of room. One of three has no veto, and guards its own disk. Two stop the range's growth.

use tessera_model::{Failure, Key, Reply, Request, RequestId};
use tessera_protocol::disk::Headroom;
use tessera_protocol::report::{Condition, Event};

use super::*;

/// Holds no replica, so it learns of a full disk only from the answers to its own attempts.
const COORDINATOR: u32 = 7;

fn append(cluster: &mut Script) -> Reply {
    let call = cluster.append(COORDINATOR, &["k0"]);
    cluster.await_reply(call)
}

fn ask(cluster: &mut Script, request: impl FnOnce(RequestId) -> Request) -> Reply {
    let id = RequestId { home: Key::new("k0"), uuid: cluster.fresh_uuid() };
    let call = cluster.submit(COORDINATOR, request(id));
    cluster.await_reply(call)
}

fn fill(cluster: &mut Script, machines: &[u32], headroom: Headroom) {
    let length = if headroom == Headroom::Ample { ms(0) } else { ms(60_000) };
    machines.iter().for_each(|&machine| cluster.fill(machine, headroom, length));
}

/// The range has had one write. Then the machines came to have this headroom, and the coordinator has heard from them since.
fn short_of_room(machines: &[u32], headroom: Headroom) -> Script {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(COORDINATOR, &["k0"]);
    cluster.run_for(ms(100));
    fill(&mut cluster, machines, headroom);
    cluster.read(COORDINATOR, "k0");
    cluster.run_for(ms(100));
    cluster
}

fn applied(cluster: &Script, machine: u32) -> u64 {
    replica(cluster, machine).unwrap().applied
}

#[track_caller]
fn catches_up(mut cluster: Script, machine: u32) {
    fill(&mut cluster, &[1, 2, 3], Headroom::Ample);
    cluster.run_for(FORGETTING);
    assert_eq!(replica(&cluster, machine).unwrap().condition, Condition::Current);
    assert_eq!(cluster.read(machine, "k0"), cluster.read(1, "k0"));
    cluster.finish();
}

#[test]
fn one_short_disk_has_no_veto() {
    for headroom in [Headroom::Low, Headroom::Tight, Headroom::Critical] {
        let mut cluster = short_of_room(&[3], headroom);
        for machine in [COORDINATOR, 1, 2].repeat(8) {
            cluster.commit(machine, &["k0"]);
            cluster.run_for(ms(200));
        }
        assert!(ask(&mut cluster, Request::Close).is_ok());
        catches_up(cluster, 3);
    }
}

/// The short one would be the first to answer, and the last of the others takes its time.
#[test]
fn one_short_disk_does_not_split_the_vote() {
    let mut cluster = short_of_room(&[3], Headroom::Tight);
    cluster.stall_journal(2, ms(30));
    cluster.commit(COORDINATOR, &["k0"]);
    catches_up(cluster, 3);
}

#[test]
fn a_tight_disk_takes_on_no_growth_and_gives_no_stale_answer() {
    let mut cluster = short_of_room(&[3], Headroom::Tight);
    let before = applied(&cluster, 3);
    for _ in 0..10 {
        cluster.commit(COORDINATOR, &["k0"]);
        let call = cluster.get(3, &["k0"]);
        _ = cluster.await_reply(call);
        cluster.run_for(ms(400));
    }
    assert_eq!((applied(&cluster, 3), cluster.count(Event::BlockReplayed)), (before, 0));
    catches_up(cluster, 3);
}

/// Machine 3 voted for an append to a long list while it had room, and hears the decision when it has none.
fn with_a_large_write_to_compute() -> (Script, u64) {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.unstored_bytes = 256 << 10;
    let mut cluster = Script::with(plan);
    (0..20).for_each(|_| cluster.commit(COORDINATOR, &["k0"]));
    cluster.run_for(FORGETTING);
    let before = applied(&cluster, 3);
    let late = cluster.hold_messages(|parcel, message| {
        parcel.to.0 == 3
            && matches!(message, Message::Share(_, ToShare::Decide(_) | ToShare::Delegated { .. }))
    });
    cluster.commit(COORDINATOR, &["k0"]);
    fill(&mut cluster, &[3], Headroom::Tight);
    cluster.lift(late);
    cluster.run_for(ms(10));
    (cluster, before)
}

#[test]
fn a_tight_disk_computes_no_large_values_and_gives_no_stale_answer() {
    let (mut cluster, before) = with_a_large_write_to_compute();
    assert!(cluster.read(3, "k0").ends_with(",21,"));
    cluster.run_for(FORGETTING);
    assert_eq!(applied(&cluster, 3), before);
    catches_up(cluster, 3);
}

#[test]
fn a_tight_disk_computes_what_the_range_cannot_forget_without_it() {
    let (mut cluster, before) = with_a_large_write_to_compute();
    cluster.crash(2);
    cluster.run_for(FORGETTING * 2);
    assert_eq!((applied(&cluster, 3), cluster.report(1).records), (before + 1, 0));
    cluster.start(2);
    catches_up(cluster, 3);
}

/// Machine 3 has missed writes, and has run short of room by the time that it could replay them.
fn crowded_out() -> Script {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(COORDINATOR, &["k0"]);
    let absence = cluster.discard(|parcel| parcel.to.0 == 3 || parcel.from.0 == 3);
    cluster.commit(COORDINATOR, &["k0"]);
    cluster.run_for(FORGETTING * 2);
    fill(&mut cluster, &[3], Headroom::Tight);
    cluster.lift(absence);
    cluster.commit(COORDINATOR, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster
}

#[test]
fn a_replica_replays_no_backlog_into_a_tight_disk() {
    let mut cluster = crowded_out();
    assert_eq!(cluster.count(Event::BlockReplayed), 0);
    cluster.commit(COORDINATOR, &["k0"]);
    catches_up(cluster, 3);
}

/// That is what has it give up its stale rows, or be replaced.
#[test]
fn a_replica_that_stays_without_room_for_the_backlog_turns_to_a_copy() {
    let mut cluster = crowded_out();
    cluster.run_until(|cluster| cluster.count(Event::NoRoomForCopy) > 0);
    fill(&mut cluster, &[3], Headroom::Ample);
    cluster.finish();
}

/// Machine 1 alone would apply them, and so could never forget any.
#[test]
fn no_attempt_counts_on_a_replica_that_has_no_room_to_catch_up() {
    let mut cluster = crowded_out();
    cluster.crash(2);
    cluster.run_for(ms(1500));
    for _ in 0..3 {
        _ = ask(&mut cluster, Request::Close);
    }
    assert!(matches!(ask(&mut cluster, Request::Close), Err(Failure::Unreachable(_))));
    fill(&mut cluster, &[3], Headroom::Ample);
    cluster.run_for(FORGETTING);
    _ = append(&mut cluster);
    cluster.run_for(ms(10));
    cluster.commit(COORDINATOR, &["k0"]);
    cluster.start(2);
    cluster.finish();
}

/// Machine 3 has left a write to machine 2, which dies.
#[test]
fn a_tight_disk_fetches_what_the_range_cannot_forget_without_it() {
    let mut cluster = short_of_room(&[3], Headroom::Tight);
    let before = applied(&cluster, 3);
    cluster.commit(COORDINATOR, &["k0"]);
    cluster.crash(2);
    cluster.run_for(FORGETTING * 2);
    assert_eq!((applied(&cluster, 3), cluster.report(1).records), (before + 1, 0));
    cluster.start(2);
    catches_up(cluster, 3);
}

/// The coordinator has not heard of them.
#[test]
fn two_tight_disks_refuse_growth_themselves() {
    let mut cluster = short_of_room(&[], Headroom::Tight);
    fill(&mut cluster, &[2, 3], Headroom::Tight);
    assert!(append(&mut cluster).is_err());
    cluster.run_for(FORGETTING);
    assert!(matches!(append(&mut cluster), Err(Failure::DiskFull(_))));
    assert_eq!(cluster.read(COORDINATOR, "k0"), "1,");
    assert!(ask(&mut cluster, Request::Close).is_ok());
    catches_up(cluster, 3);
}

#[test]
fn two_low_disks_stop_growth_and_nothing_else_until_one_has_room() {
    let mut cluster = short_of_room(&[2, 3], Headroom::Low);
    assert!(matches!(append(&mut cluster), Err(Failure::DiskFull(_))));
    assert_eq!(cluster.read(COORDINATOR, "k0"), "1,");
    assert!(ask(&mut cluster, Request::Close).is_ok());

    cluster.run_for(ms(100));
    cluster.fill(3, Headroom::Ample, ms(0));
    _ = append(&mut cluster);
    cluster.run_for(ms(10));
    assert!(append(&mut cluster).is_ok());
    catches_up(cluster, 2);
}

#[test]
fn closed_ids_cannot_use_up_a_disk_either() {
    let mut cluster = short_of_room(&[2, 3], Headroom::Critical);
    assert!(matches!(ask(&mut cluster, Request::Close), Err(Failure::DiskFull(_))));
    assert!(ask(&mut cluster, Request::Peek).is_ok());
    assert_eq!(cluster.read(COORDINATOR, "k0"), "1,");
    catches_up(cluster, 3);
}

#[test]
fn a_range_grows_again_once_it_has_left_the_full_disk() {
    let mut cluster = short_of_room(&[2, 3], Headroom::Critical);
    (8..=OPERATOR).for_each(|machine| cluster.fill(machine, Headroom::Critical, ms(60_000)));
    move_range(&mut cluster, 1, 3, 4);
    cluster.run_for(FORGETTING);
    assert!(append(&mut cluster).is_ok());
    (1..=OPERATOR).for_each(|machine| cluster.fill(machine, Headroom::Ample, ms(0)));
    cluster.finish();
}

#[test]
fn a_node_without_any_room_stands_aside_and_catches_up_later() {
    let mut cluster = short_of_room(&[3], Headroom::Low);
    cluster.fill(3, Headroom::Exhausted, ms(60_000));
    assert!(append(&mut cluster).is_ok());
    let applied = replica(&cluster, 3).unwrap().applied;
    cluster.run_for(ms(1500));
    assert!(append(&mut cluster).is_ok());
    cluster.run_for(FORGETTING);
    assert_eq!(replica(&cluster, 3).unwrap().applied, applied);

    cluster.fill(3, Headroom::Ample, ms(0));
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.read(3, "k0"), cluster.read(1, "k0"));
    cluster.finish();
}

/// A learner would rather copy the replica that it replaces, and that one has nothing to give.
#[test]
fn a_range_can_leave_a_replica_that_has_no_room_to_catch_up() {
    let mut cluster = crowded_out();
    move_range(&mut cluster, 1, 3, 4);
    assert!(cluster.map().range(RangeId(1)).unwrap().replicas().contains(&NodeId(4)));
    assert_eq!(cluster.read(4, "k0"), cluster.read(1, "k0"));
    fill(&mut cluster, &[3], Headroom::Ample);
    cluster.finish();
}
