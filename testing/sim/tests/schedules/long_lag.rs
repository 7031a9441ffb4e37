//! A node whose packets wait for a second or more does nothing that keeps them waiting.

use std::cell::Cell;
use std::rc::Rc;

use tessera_model::{Key, Operation, Value};
use tessera_protocol::message::ToProposer;
use tessera_protocol::report::{Condition, Event};
use tessera_sim::Trace;

use super::*;

fn one_range() -> Script {
    Script::traced(Plan { backlog_bytes: 1 << 30, ..plan(&[&[1, 2, 3]]) }, Trace::default())
}

/// Each of the machines writes a new key every 10 ms.
fn write(cluster: &mut Script, machines: &[u32], millis: u64) {
    for _ in 0..millis / 10 {
        for &machine in machines {
            let key = Key::new(format!("k0.{:?}", cluster.fresh_uuid()));
            cluster.write(machine, vec![], vec![Operation::Append(key, Value::new("x,"))]);
        }
        cluster.run_for(ms(10));
    }
}

fn set_lag(cluster: &mut Script, lag: Duration) {
    cluster.delay(3, lag);
    cluster.report_wait(3, lag);
}

/// By degrees, so that 3 never finds the others silent.
fn build_up_lag(cluster: &mut Script, millis: u64) {
    for lag in (0..=millis).step_by(20) {
        set_lag(cluster, ms(lag));
        write(cluster, &[1], 10);
    }
}

fn is_behind(cluster: &Script) -> bool {
    replica(cluster, 3).is_some_and(|range| range.condition == Condition::Behind)
}

/// 3 has missed many blocks, of which it can get none for so long.
fn behind_for(length: Duration) -> Script {
    let mut cluster = one_range();
    let isolation = cluster.isolate(&[3]);
    write(&mut cluster, &[1], 5000);
    [1, 2].into_iter().for_each(|machine| cluster.stall_bulk(machine, length));
    cluster.lift(isolation);
    write(&mut cluster, &[1], 1000);
    assert!(is_behind(&cluster));
    cluster
}

#[test]
fn a_block_that_has_long_waited_to_be_read_is_replayed() {
    let mut cluster = behind_for(ms(2000));
    build_up_lag(&mut cluster, 1500);
    let before = cluster.count(Event::BlockReplayed);
    write(&mut cluster, &[1], 7000);
    assert!(cluster.count(Event::BlockReplayed) >= before + 3);
    set_lag(&mut cluster, Duration::ZERO);
    cluster.finish();
}

/// `lag-drops-blocks`. Echoes overtake the blocks, since the sources' disks are slow too.
#[test]
fn a_slow_block_gets_as_much_longer_as_its_node_lags() {
    let (mut cluster, requests) = (behind_for(ms(2000)), Rc::new(Cell::new(0)));
    build_up_lag(&mut cluster, 1500);
    let (sum, before) = (requests.clone(), cluster.count(Event::BlockReplayed));
    cluster.discard(move |parcel| {
        let wants = |message: &Message| matches!(message, Message::Range(_, ToRange::WantBlock(_)));
        sum.set(sum.get() + parcel.envelope.messages().filter(wants).count() as u64);
        false
    });
    for _ in 0..5 {
        [1, 2].into_iter().for_each(|machine| cluster.stall_bulk(machine, ms(2000)));
        write(&mut cluster, &[1], 2020);
    }
    let replayed = cluster.count(Event::BlockReplayed) - before;
    assert!(replayed >= 3 && requests.get() <= replayed + 1, "{replayed} of {}", requests.get());
}

#[test]
fn a_replica_that_is_behind_leaves_new_attempts_to_the_others_while_its_node_is_crowded() {
    votes_only_while_needed_or_uncrowded(behind_for(ms(3000)));
}

/// `lag-never-passive`. In a range that moves, no other reason makes it passive.
#[test]
fn so_does_one_whose_range_moves_while_its_node_is_crowded() {
    let mut cluster = behind_for(ms(3000));
    cluster.hold_messages(|parcel, message| {
        parcel.to.0 == 4 && matches!(message, Message::Range(_, ToRange::Piece { .. }))
    });
    cluster.begin_move(1, 1, 1, 4);
    votes_only_while_needed_or_uncrowded(cluster);
}

fn votes_only_while_needed_or_uncrowded(mut cluster: Script) {
    let votes = Rc::new(Cell::new(0));
    let sum = votes.clone();
    cluster.discard(move |parcel| {
        let is_vote = |message: &Message| {
            parcel.from.0 == 3 && matches!(message, Message::Proposer(_, ToProposer::Vote(_)))
        };
        sum.set(sum.get() + parcel.envelope.messages().filter(is_vote).count());
        false
    });
    let votes_with = |cluster: &mut Script, lag| {
        cluster.report_wait(3, lag);
        write(cluster, &[1], 300);
        votes.set(0);
        write(cluster, &[1], 200);
        assert!(is_behind(cluster));
        votes.get()
    };
    assert!(votes_with(&mut cluster, Duration::ZERO) >= 18);
    assert_eq!(votes_with(&mut cluster, ms(30)), 0);
    cluster.kill(2);
    assert!(votes_with(&mut cluster, ms(30)) >= 18);
    cluster.finish();
}

#[test]
fn a_replica_does_not_fence_the_attempts_that_its_node_has_yet_to_read() {
    let mut cluster = one_range();
    build_up_lag(&mut cluster, 400);
    cluster.kill(2);
    write(&mut cluster, &[1], 1000);
    let too_late = cluster.hold_messages(|parcel, message| {
        parcel.from.0 == 3 && matches!(message, Message::Proposer(_, ToProposer::Late(_)))
    });
    let forgotten = cluster.count(Event::Forgotten);
    write(&mut cluster, &[1, 3], 6000);
    assert!(cluster.held(too_late).is_empty());
    assert!(cluster.count(Event::Forgotten) >= forgotten + 4);
    set_lag(&mut cluster, Duration::ZERO);
    cluster.finish();
}
