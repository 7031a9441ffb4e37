//! Stories of a dozen lines. Each ends by letting the cluster settle, and checking its history.

use tessera_model::{Answer, NodeId, RangeId};
use tessera_protocol::message::{Message, ToProposer};
use tessera_protocol::report::Event;
use tessera_sim::Script;

#[test]
fn an_uncontended_transaction_takes_the_fast_path() {
    let mut cluster = Script::new(5, &[&[1, 2, 3], &[3, 4, 5]]);
    cluster.commit(1, &["k0", "k1"]);
    assert_eq!((cluster.count(Event::FastPath), cluster.count(Event::SlowPath)), (1, 0));
    assert_eq!(cluster.read(2, "k1"), "1,");
    cluster.finish();
}

#[test]
fn an_acknowledged_write_survives_a_power_cut_of_every_node() {
    let mut cluster = Script::new(3, &[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    (1..=3).for_each(|machine| cluster.crash(machine));
    (2..=3).for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| cluster.report(2).serving && cluster.report(3).serving);
    assert_eq!(cluster.read(2, "k0"), "1,");
    cluster.finish();
}

#[test]
fn replicas_finish_what_a_dead_coordinator_began() {
    let mut cluster = Script::new(4, &[&[1, 2, 3]]);
    let votes =
        cluster.hold_messages(|_, message| matches!(message, Message::Proposer(_, ToProposer::Vote(_))));
    let call = cluster.append(4, &["k0"]);
    cluster.run_until(|cluster| cluster.held(votes).len() == 3);
    cluster.destroy(4);
    cluster.lift(votes);
    cluster.run_until(|cluster| cluster.count(Event::Applied) >= 3);
    let again = cluster.submit(1, cluster.request(call));
    assert!(matches!(cluster.await_reply(again), Ok(Answer::Recorded(_))));
    cluster.finish();
}

#[test]
fn a_range_without_a_majority_holds_up_no_other() {
    let mut cluster = Script::new(7, &[&[1, 2, 3], &[5, 6, 7]]);
    cluster.isolate(&[6, 7]);
    let call = cluster.append(1, &["k0", "k1"]);
    assert!(cluster.await_reply(call).is_err());
    cluster.commit(2, &["j"]);
    cluster.finish();
}

#[test]
fn a_new_owner_has_every_acknowledged_write() {
    let mut cluster = Script::new(4, &[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    cluster.begin_move(1, 1, 1, 4);
    cluster.commit(2, &["k0"]);
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    assert_eq!(cluster.map().range(RangeId(1)).unwrap().replicas()[..], [2, 3, 4].map(NodeId));
    cluster.destroy(2);
    assert_eq!(cluster.read(4, "k0"), "1,2,");
    cluster.finish();
}

#[test]
fn a_node_with_an_empty_disk_returns_as_a_new_member() {
    let mut cluster = Script::new(3, &[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    cluster.wipe(3);
    cluster.start(3);
    cluster.run_until(|cluster| cluster.map().member(NodeId(3)).is_none());
    assert_eq!(cluster.report(3).id, Some(NodeId(4)));
    cluster.finish();
}
