//! A node's own old data keeps out its refill, and may go only once a majority elsewhere holds it (R17).

use tessera_map::Change;
use tessera_model::{Key, Operation, Request, RequestId, Transaction, Value};
use tessera_protocol::report::{Condition, Event};

use super::*;

const LONG: Duration = ms(30_000);

fn condition(cluster: &Script, machine: u32) -> Condition {
    replica(cluster, machine).expect("it holds the range").condition
}

/// Machine 3 is down, and has missed a write that no backlog has.
fn with_a_straggler() -> Script {
    let mut plan = plan(&[&[1, 2, 3]]);
    (plan.limits.checkpoint_bytes, plan.backlog_bytes) = (1 << 10, 0);
    let mut cluster = Script::with(plan);
    cluster.commit(1, &["k0", "k0.a"]);
    cluster.run_for(FORGETTING);
    cluster.crash(3);
    for _ in 0..20 {
        cluster.commit(1, &["k0.b"]);
        cluster.run_for(ms(500));
    }
    cluster.run_for(FORGETTING);
    cluster.cram(3, LONG * 2);
    cluster
}

#[test]
fn a_straggler_without_room_drops_its_rows_and_a_restart_does_not_bring_them_back() {
    let mut cluster = with_a_straggler();
    cluster.start(3);
    cluster.run_until(|cluster| cluster.count(Event::StaleRowsDropped) == 1);
    cluster.run_for(ms(1000));
    assert_eq!((cluster.stored_outcomes(3), condition(&cluster, 3)), (0, Condition::Unfilled));
    restart(&mut cluster, &[3]);
    assert_eq!((cluster.stored_outcomes(3), condition(&cluster, 3)), (0, Condition::Unfilled));

    cluster.crash(1);
    cluster.commit(2, &["k0.b"]);
    cluster.cram(3, ms(0));
    cluster.run_until(|cluster| condition(cluster, 3) == Condition::Current);
    assert_eq!(cluster.read(3, "k0.a"), "1,");
    cluster.finish();
}

/// Machine 3 falls behind while it gives the learner a copy, whose later chunks it would read from the emptied store.
#[test]
fn a_replica_that_drops_its_rows_ends_the_copy_that_it_was_giving() {
    let mut plan = plan(&[&[1, 2, 3]]);
    (plan.limits.chunk_bytes, plan.backlog_bytes) = (16, 0);
    let mut cluster = Script::with(plan);
    (0..50).for_each(|number| cluster.commit(1, &[&format!("k0.{number}")]));
    let source = |cluster: &Script| Some(replica(cluster, 4)?.copy?.source.0);
    cluster.stall_bulk(4, LONG);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    cluster.run_until(|cluster| source(cluster) == Some(3));
    cluster.run_for(ms(1000));

    let apart = cluster.cut(&[3], &[1, 2]);
    cluster.cram(3, LONG);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING * 2);
    cluster.lift(apart);
    cluster.run_until(|cluster| cluster.count(Event::NoRoomForCopy) == 2);
    assert_eq!(source(&cluster), Some(3));
    cluster.run_until(|cluster| cluster.count(Event::StaleRowsDropped) == 1);
    cluster.run_for(ms(2000));
    assert_ne!(source(&cluster), Some(3));
    cluster.finish();
}

#[track_caller]
fn keeps_its_rows(cluster: &mut Script) {
    cluster.run_for(LONG);
    assert!(cluster.count(Event::NoRoomForCopy) > 2);
    assert_eq!((cluster.count(Event::StaleRowsDropped), cluster.stored_outcomes(3)), (0, 1));
}

#[test]
fn stale_rows_stay_while_another_replica_is_down() {
    let mut cluster = with_a_straggler();
    cluster.crash(2);
    cluster.start(3);
    keeps_its_rows(&mut cluster);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.count(Event::StaleRowsDropped) == 1);
    cluster.finish();
}

/// Machine 2 has come as far as machine 1, by its floors.
#[test]
fn stale_rows_stay_while_another_replica_has_a_hole() {
    let mut cluster = with_a_straggler();
    cluster.discard_messages(|parcel, message| parcel.from.0 == 2 && asks_for_help(message));
    cluster.lose_keys(2, "k0.a", "k0.b");
    [2, 3].into_iter().for_each(|machine| cluster.start(machine));
    keeps_its_rows(&mut cluster);
    cluster.finish();
}

/// Machine 3 has one small hole, and no room for a copy even without its rows. In the end it alone has `k0.b`.
#[test]
fn rows_with_a_hole_stay_if_the_copy_would_not_fit_in_their_place() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0.a", "k0.b"]);
    cluster.run_for(FORGETTING);
    cluster.lose_keys(3, "k0.a", "k0.b");
    cluster.cram(3, LONG * 2);
    cluster.start(3);
    cluster.run_for(LONG);
    assert!(cluster.count(Event::NoRoomForCopy) > 2);

    cluster.destroy(1);
    cluster.lose_keys(2, "k0.b", "k0.c");
    cluster.cram(3, ms(0));
    cluster.start(2);
    cluster.run_until(|cluster| [2, 3].map(|machine| condition(cluster, machine)) == [Condition::Current; 2]);
    assert_eq!((cluster.read(2, "k0.a"), cluster.read(2, "k0.b")), ("1,".into(), "1,".into()));
}

/// Most of them have since been deleted.
#[test]
fn rows_with_a_hole_make_way_for_a_copy_that_fits_in_their_place() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let write = |cluster: &mut Script, operation| {
        let id = Some(RequestId { home: Key::new("k0"), uuid: cluster.fresh_uuid() });
        let request = Request::Transact(Transaction { id, guards: vec![], operations: vec![operation] });
        let call = cluster.submit(1, request);
        assert!(cluster.await_reply(call).is_ok());
        cluster.run_for(FORGETTING);
    };
    write(&mut cluster, Operation::Put(Key::new("k0/register"), Value::new([7; 4000])));
    restart(&mut cluster, &[3]);
    cluster.lose_keys(3, "k0.a", "k0.b");
    write(&mut cluster, Operation::Delete(Key::new("k0/register")));
    cluster.cram(3, LONG);
    cluster.start(3);
    cluster.run_until(|cluster| cluster.count(Event::StaleRowsDropped) == 1);
    cluster.cram(3, ms(0));
    cluster.run_until(|cluster| condition(cluster, 3) == Condition::Current);
    assert_eq!(cluster.stored_value(3, "k0/register"), None);
}

/// They were true when they were given.
#[test]
fn stale_rows_stay_if_the_answers_come_late() {
    let mut cluster = with_a_straggler();
    cluster.start(3);
    cluster.run_until(|cluster| cluster.count(Event::NoRoomForCopy) == 2);
    let late = cluster.hold_messages(|_, message| matches!(message, Message::Holdings(..)));
    cluster.run_until(|cluster| !cluster.held(late).is_empty());
    cluster.run_for(ms(100));
    cluster.pause(3, ms(10_000));
    cluster.lift(late);
    cluster.run_for(ms(100));
    cluster.crash(2);
    keeps_its_rows(&mut cluster);
    cluster.finish();
}

#[test]
fn the_files_of_a_damaged_store_stay_until_every_range_in_them_is_held_elsewhere() {
    let mut cluster = cluster(&[&[1, 2, 3], &[3, 4, 5]]);
    cluster.commit(1, &["k0", "k1"]);
    cluster.run_for(FORGETTING);
    cluster.crash(5);
    (1..=2).for_each(|range| cluster.lose_rows(3, range));
    cluster.cram(3, LONG * 2);
    cluster.start(3);
    cluster.run_for(LONG);
    assert_eq!(cluster.count(Event::OldFilesFreed), 0);
    cluster.start(5);
    cluster.run_until(|cluster| cluster.count(Event::OldFilesFreed) == 1);
    cluster.finish();
}

/// The new member of machine 3 holds no range, so only its former self shows which ones to ask about.
#[test]
fn a_disk_that_was_set_aside_stays_until_its_ranges_are_held_elsewhere() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.wipe(3);
    cluster.propose(OPERATOR, Change::Disown(NodeId(3)));
    cluster.run_until(|cluster| cluster.map().moving().any(|range| range.id == RangeId(1)));
    cluster.start(3);
    cluster.run_until(|cluster| cluster.report(3).id.is_some());
    cluster.crash(2);
    cluster.fill(3, tessera_protocol::disk::Headroom::Low, LONG * 2);
    cluster.run_for(LONG);
    assert!(replica(&cluster, 3).is_none() && cluster.count(Event::OldFilesFreed) == 0);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.count(Event::OldFilesFreed) == 1);
    cluster.finish();
}
