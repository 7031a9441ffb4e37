//! A hot key's transfers across ranges, which the nodes that take them forward to a gatherer.
//!
//! `k0` is that key. It, `k1` and `k2` begin at 100, and their ranges have no node in common.

use tessera_map::Change;
use tessera_model::{Answer, Failure, Guard, Key, Operation, Request, Test, Transaction, Value};
use tessera_protocol::message::{Forward, Forwarded};
use tessera_protocol::report::Event;
use tessera_sim::{Parcel, RuleId};

use super::bundles::{DECLINED, DONE, guard, outcome, pay, put};
use super::tallies::{opened, stored, verdict};
use super::*;

const HUB: [u32; 3] = [1, 2, 3];

fn layout() -> Plan {
    let mut plan = plan(&[&HUB, &[4, 5, 6], &[7, 8, 9]]);
    plan.limits.gathering_nodes = 1;
    plan
}

fn open(plan: Plan) -> Script {
    let mut cluster = opened(plan);
    let call = cluster.write(7, vec![], vec![put("k2", 100)]);
    assert_eq!(verdict(&mut cluster, call), DONE);
    cluster
}

/// With its one gatherer, and two other nodes that have yet to coordinate anything.
fn bank(plan: Plan) -> (Script, u32, [u32; 2]) {
    let mut cluster = open(plan);
    cluster.propose(OPERATOR, Change::Gather(Key::new("k0"), 1));
    cluster.run_for(ms(100));
    let gatherers = cluster.map().gatherers_near(NodeId(1));
    let mut others = [10, 11, 4, 5, 6].into_iter().filter(|&node| !gatherers[..2].contains(&NodeId(node)));
    (cluster, gatherers[0].0, [(); 2].map(|()| others.next().unwrap()))
}

fn transfer(cluster: &mut Script, origin: u32, payer: &str, amount: i64) -> usize {
    pay(cluster, origin, Operation::QuietAdd, (payer, "k0", amount))
}

fn adds() -> Vec<Operation> {
    vec![Operation::QuietAdd(Key::new("k1"), -1), Operation::QuietAdd(Key::new("k0"), 1)]
}

fn counts(cluster: &Script) -> [u64; 2] {
    [Event::Forwarded, Event::TakenBack].map(|event| cluster.count(event))
}

fn is_forward(_: &Parcel, message: &Message) -> bool {
    matches!(message, Message::Forward(_))
}

fn is_answer(_: &Parcel, message: &Message) -> bool {
    matches!(message, Message::Forwarded(..))
}

fn held_forward(cluster: &mut Script, rule: RuleId) -> Forward {
    cluster.run_until(|cluster| !cluster.held(rule).is_empty());
    let forward = |message| if let Message::Forward(forward) = message { Some(*forward) } else { None };
    cluster.held(rule)[0].envelope.messages().find_map(forward).unwrap()
}

/// Ends the rule. The first envelope that it held arrives with other messages, and the rest of that link's are lost.
fn deliver_rewritten(cluster: &mut Script, rule: RuleId, change: impl FnMut(Message) -> Option<Message>) {
    cluster.run_until(|cluster| !cluster.held(rule).is_empty());
    let mut parcel = cluster.held(rule)[0].clone();
    parcel.envelope.rewrite(change);
    let link = (parcel.from, parcel.to);
    let originals = cluster.discard(move |other| (other.from, other.to) == link);
    cluster.lift(rule);
    cluster.run_for(ms(1));
    cluster.lift(originals);
    cluster.deliver(parcel);
    cluster.run_for(ms(5));
}

fn all_but(machines: [u32; 2]) -> Vec<u32> {
    (1..=OPERATOR).filter(|machine| !machines.contains(machine)).collect()
}

#[track_caller]
fn end(mut cluster: Script, balance: i64) {
    cluster.lift_all();
    cluster.run_for(FORGETTING * 2);
    assert_eq!(HUB.map(|machine| stored(&cluster, machine, "k0")), [Some(balance); 3]);
    cluster.finish();
}

/// Pays ten times in each gossip period, and returns how many keys are hot then.
fn hot_keys_after(cluster: &mut Script, periods: u32) -> usize {
    for number in 0..periods * 10 {
        transfer(cluster, 10 + number % 2, "k1", 0);
        cluster.run_for(ms(100));
    }
    cluster.map().hot_keys().len()
}

#[test]
fn a_key_has_gatherers_only_in_a_large_cluster_from_when_its_replica_is_busy_until_it_cools() {
    for (gathering_nodes, hot_keys) in [(12, 1), (13, 0)] {
        let mut plan = layout();
        (plan.limits.gathering_nodes, plan.limits.hot_adds) = (gathering_nodes, 4);
        let mut cluster = open(plan);
        assert_eq!(hot_keys_after(&mut cluster, 3), 0);
        cluster.report_wait(2, ms(4));
        assert_eq!(hot_keys_after(&mut cluster, 2), hot_keys);
        cluster.report_wait(2, ms(0));
        assert_eq!(hot_keys_after(&mut cluster, 8), hot_keys);
        assert_eq!(counts(&cluster)[0] > 0, hot_keys > 0);
        cluster.run_for(ms(25_000));
        assert_eq!(cluster.map().hot_keys(), []);
        cluster.finish();
    }
}

#[test]
fn no_gatherer_is_asked_for_before_version_10() {
    let mut plan = Plan { versions: Versions::Nine, ..layout() };
    plan.favour_gatherers();
    let mut cluster = open(plan);
    let wishes = cluster.hold_messages(|_, message| matches!(message, Message::RequestChanges(_)));
    assert_eq!(hot_keys_after(&mut cluster, 3), 0);
    assert!(cluster.held(wishes).is_empty());
    assert_eq!(cluster.map().draft([&Change::Gather(Key::new("k0"), 1)]).0, None);
    cluster.finish();
}

#[test]
fn the_transfers_of_several_nodes_share_a_star_and_each_has_its_own_answer() {
    let (mut cluster, _, [one, other]) = bank(layout());
    let forwards = cluster.hold_messages(is_forward);
    let exact = vec![Operation::Add(Key::new("k2"), -20), Operation::QuietAdd(Key::new("k0"), 20)];
    let (declined, paid) = (transfer(&mut cluster, one, "k1", 500), cluster.write(other, vec![], exact));
    cluster.run_for(ms(5));
    cluster.lift(forwards);
    assert_eq!(verdict(&mut cluster, declined), DECLINED);
    let Ok(Answer::Ran { results, .. }) = cluster.await_reply(paid) else { panic!() };
    assert_eq!(results[0].entries[0].1.value.integer(), Some(80));
    assert_eq!((counts(&cluster), cluster.count(Event::Star)), ([2, 0], 1));

    let resend = cluster.submit(one, cluster.request(paid));
    assert_eq!(cluster.await_reply(resend), Ok(Answer::Recorded(outcome(&mut cluster, paid))));
    end(cluster, 120);
}

/// Nothing would keep the gatherer and the origin from both running it.
#[test]
fn a_request_without_an_id_is_not_forwarded() {
    let (mut cluster, _, [origin, _]) = bank(layout());
    cluster.discard_messages(is_answer);
    let call =
        cluster.submit(origin, Request::Transact(Transaction { operations: adds(), ..Default::default() }));
    assert_eq!((verdict(&mut cluster, call), counts(&cluster)), (DONE, [0, 0]));
}

#[test]
fn a_failed_premise_is_still_told_as_such() {
    let (mut cluster, _, [origin, _]) = bank(layout());
    let call = cluster.write(origin, guard("k1", Test::Premise(Value::default())), adds());
    assert_eq!(cluster.await_reply(call), Err(Failure::Stale));
    end(cluster, 100);
}

#[test]
fn a_call_that_was_forwarded_is_never_said_to_have_applied_nothing() {
    let (mut cluster, gatherer, [origin, _]) = bank(layout());
    cluster.cut(&[origin], &HUB);
    cluster.discard(move |parcel| (parcel.from.0, parcel.to.0) == (gatherer, origin));
    let call = transfer(&mut cluster, origin, "k1", 10);
    cluster.run_for(ms(20));
    HUB.into_iter().for_each(|machine| cluster.break_connection(origin, machine));
    assert_eq!((cluster.await_reply(call), counts(&cluster)), (Err(Failure::Unknown), [1, 1]));

    // The origin now knows that the range cannot be reached, and says so.
    cluster.run_for(ms(500));
    let call = transfer(&mut cluster, origin, "k1", 10);
    assert_eq!(cluster.await_reply(call), Err(Failure::Unreachable(RangeId(1))));
    end(cluster, 110);
}

#[test]
fn a_late_forward_runs_nothing_twice() {
    let (mut cluster, _, [origin, _]) = bank(layout());
    let forwards = cluster.hold_messages(is_forward);
    let call = transfer(&mut cluster, origin, "k1", 10);
    assert_eq!((verdict(&mut cluster, call), counts(&cluster)), (DONE, [1, 1]));
    cluster.lift(forwards);
    end(cluster, 110);
}

#[test]
fn a_spare_stands_in_for_a_dead_gatherer() {
    let (mut cluster, gatherer, [origin, _]) = bank(layout());
    cluster.crash(gatherer);
    let first = transfer(&mut cluster, origin, "k1", 10);
    assert!(cluster.await_wait(first) < ms(250) && verdict(&mut cluster, first) == DONE);
    let second = transfer(&mut cluster, origin, "k1", 10);
    assert_eq!((verdict(&mut cluster, second), counts(&cluster)), (DONE, [2, 1]));
    end(cluster, 120);
}

#[test]
fn a_restarted_origin_takes_no_answer_that_was_meant_for_its_last_incarnation() {
    let (mut cluster, gatherer, [origin, _]) = bank(layout());
    let slow_hub = cluster.hold(move |parcel| parcel.from.0 == gatherer && HUB.contains(&parcel.to.0));
    transfer(&mut cluster, origin, "k1", 10);
    cluster.run_until(|cluster| !cluster.held(slow_hub).is_empty());
    cluster.kill(origin);
    cluster.start(origin);
    cluster.run_for(ms(20));
    let overdraft = transfer(&mut cluster, origin, "k1", 500);
    cluster.run_until(|cluster| counts(cluster)[0] == 2);
    cluster.lift(slow_hub);
    assert_eq!(verdict(&mut cluster, overdraft), DECLINED);
    end(cluster, 110);
}

#[test]
fn only_the_gatherer_that_was_asked_is_believed() {
    let (mut cluster, _, [origin, other]) = bank(layout());
    let earlier = transfer(&mut cluster, origin, "k1", 10);
    let (committed, forwards) = (outcome(&mut cluster, earlier), cluster.hold_messages(is_forward));
    let words = cluster.hold(move |parcel| (parcel.from.0, parcel.to.0) == (other, origin));
    cluster.propose(other, Change::Activate(NodeId(other)));
    cluster.run_until(|cluster| !cluster.held(words).is_empty());
    let overdraft = transfer(&mut cluster, origin, "k1", 500);
    let name = held_forward(&mut cluster, forwards).call;
    let lie = Message::Forwarded(name, Box::new(Forwarded::Recorded(committed)));
    deliver_rewritten(&mut cluster, words, |_| Some(lie.clone()));
    cluster.lift_all();
    assert_eq!(verdict(&mut cluster, overdraft), DECLINED);
    end(cluster, 110);
}

#[test]
fn an_answer_that_lacks_its_results_is_not_passed_on() {
    let (mut cluster, _, [origin, _]) = bank(layout());
    let answers = cluster.hold_messages(is_answer);
    let call = transfer(&mut cluster, origin, "k1", 10);
    deliver_rewritten(&mut cluster, answers, |mut message| {
        if let Message::Forwarded(_, answer) = &mut message
            && let Forwarded::Ran(_, results) = &mut **answer
        {
            results.clear();
        }
        Some(message)
    });
    assert_eq!(counts(&cluster), [1, 1]);
    assert_eq!(cluster.await_reply(call), Err(Failure::Unknown));
    end(cluster, 110);
}

/// It would not know if the gatherer had been removed, and its key stolen.
#[test]
fn an_origin_that_is_out_of_touch_believes_no_gatherer() {
    let (mut cluster, gatherer, [origin, _]) = bank(layout());
    let answers = cluster.hold_messages(is_answer);
    let call = transfer(&mut cluster, origin, "k1", 10);
    cluster.run_until(|cluster| !cluster.held(answers).is_empty());
    cluster.cut(&[origin], &all_but([origin, gatherer]));
    cluster.pause(origin, ms(1500));
    cluster.lift(answers);
    assert_eq!(cluster.await_reply(call), Err(Failure::Unknown));
    end(cluster, 110);
}

/// The replicas would take from it what they no longer take from a removed node.
#[test]
fn a_gatherer_that_is_out_of_touch_begins_nothing() {
    let (mut cluster, gatherer, [origin, _]) = bank(layout());
    let deaf = cluster.discard(move |parcel| parcel.to.0 == gatherer && parcel.from.0 != origin);
    cluster.pause(gatherer, ms(1500));
    cluster.run_for(ms(1510));
    let shares =
        cluster.hold_messages(move |parcel, message| parcel.from.0 == gatherer && pre_accept(message));
    let call = transfer(&mut cluster, origin, "k1", 10);
    cluster.run_for(ms(5));
    cluster.lift(deaf);
    assert!(cluster.await_wait(call) < ms(20));
    assert_eq!((verdict(&mut cluster, call), counts(&cluster)), (DONE, [1, 1]));
    assert!(cluster.held(shares).is_empty());
    end(cluster, 110);
}

#[test]
fn a_gatherer_writes_nothing_in_the_system_range() {
    let (mut cluster, _, [origin, _]) = bank(layout());
    let forwards = cluster.hold_messages(is_forward);
    let call = transfer(&mut cluster, origin, "k1", 10);
    let Request::Transact(mut transaction) = cluster.request(call) else { panic!() };
    transaction.operations[1] = Operation::QuietAdd(Key::new(b"\xffcount"), 1);
    let forged =
        Forward { request: Request::Transact(transaction).into(), ..held_forward(&mut cluster, forwards) };
    deliver_rewritten(&mut cluster, forwards, |_| Some(Message::Forward(Box::new(forged.clone()))));
    assert_eq!(counts(&cluster), [1, 1]);
    assert_eq!(verdict(&mut cluster, call), DONE);
    end(cluster, 110);
}

#[test]
fn forwarded_calls_wait_for_room_and_leave_some_to_the_gatherers_own_clients() {
    let mut plan = layout();
    plan.limits.requests = 32;
    let (mut cluster, gatherer, _) = bank(plan);
    let slow_hub = cluster.hold(move |parcel| parcel.from.0 == gatherer && HUB.contains(&parcel.to.0));
    let origins = (1..=OPERATOR).filter(|&machine| machine != gatherer);
    let calls = Vec::from_iter(origins.map(|origin| transfer(&mut cluster, origin, "k1", 1)));
    cluster.run_for(ms(10));
    let own = cluster.write(gatherer, vec![], vec![put("k2", 7)]);
    assert!(cluster.await_wait(own) < ms(20) && verdict(&mut cluster, own) == DONE);
    cluster.lift(slow_hub);
    assert!(calls.iter().all(|&call| verdict(&mut cluster, call) == DONE));
    assert_eq!(counts(&cluster), [11, 0]);
    end(cluster, 111);
}

#[test]
fn a_gatherer_is_told_how_long_the_client_waits() {
    let (mut cluster, _, [origin, _]) = bank(layout());
    let forwards = cluster.hold_messages(is_forward);
    cluster.name_timeout(ms(300));
    transfer(&mut cluster, origin, "k1", 10);
    assert!((290..=300).contains(&held_forward(&mut cluster, forwards).timeout_ms));
    end(cluster, 110);
}

/// The gatherer's clocks stand still for as long as the second request is late.
#[test]
fn a_deadline_is_checked_before_a_request_is_forwarded() {
    let (mut cluster, gatherer, [origin, _]) = bank(layout());
    let before = vec![Guard::before((cluster.true_time() + ms(300)).0 / 1_000_000)];
    let timely = cluster.write(origin, before.clone(), adds());
    assert_eq!((verdict(&mut cluster, timely), counts(&cluster)), (DONE, [1, 0]));
    cluster.suspend(gatherer, ms(600), true);
    cluster.run_for(ms(600));
    let late = cluster.write(origin, before, adds());
    assert_eq!((verdict(&mut cluster, late), counts(&cluster)), (DECLINED, [1, 0]));
    end(cluster, 101);
}
