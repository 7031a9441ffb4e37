//! The version in an outcome, and the guard on a transaction's timestamp.

use tessera_model::{
    Answer, Failure, Guard, Key, Operation, Outcome, Request, Scan, Span, Test, Transaction, Value, Verdict,
};
use tessera_protocol::message::ToProposer;
use tessera_protocol::report::Event;

use super::*;

const NEVER: u64 = u64::MAX;

fn accounts() -> Script {
    Script::with(Plan { tallies: true, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) })
}

fn adds(keys: &[&str]) -> Vec<Operation> {
    keys.iter().map(|key| Operation::QuietAdd(Key::new(key), 1)).collect()
}

#[track_caller]
fn told(cluster: &mut Script, call: usize) -> Outcome {
    match cluster.await_reply(call) {
        Ok(Answer::Ran { outcome, .. } | Answer::Recorded(outcome)) => outcome,
        reply => panic!("{reply:?}"),
    }
}

#[track_caller]
fn add_before(cluster: &mut Script, machine: u32, unix_ms: u64, keys: &[&str]) -> Outcome {
    let call = cluster.write(machine, vec![Guard::before(unix_ms)], adds(keys));
    told(cluster, call)
}

fn unix_ms(outcome: Outcome) -> u64 {
    outcome.version.expect("it committed").at.0 / 1_000_000
}

#[test]
fn a_version_is_told_again_from_the_disk_of_a_learner() {
    let mut cluster = cluster(&[&[1, 2, 3], &[4, 5, 6]]);
    let call = cluster.append(1, &["k0", "k1"]);
    let (first, request) = (told(&mut cluster, call), cluster.request(call));
    assert!(first.version.is_some());
    move_range(&mut cluster, 1, 3, 7);
    cluster.run_for(FORGETTING);
    restart(&mut cluster, &[1, 2, 7]);
    let id = request.id().unwrap().clone();
    for again in [request, Request::Peek(id.clone()), Request::Close(id)] {
        for machine in [7, 4] {
            let call = cluster.submit(machine, again.clone());
            assert_eq!(told(&mut cluster, call), first);
        }
    }
    cluster.finish();
}

#[test]
fn an_answer_whose_parts_come_before_the_decision_has_its_version() {
    Script::with_and_without_early_parts(|| {
        let mut cluster = accounts();
        // The coordinator hears no vote, nor the word that the recoverer sends along with its part.
        cluster.discard_messages(|parcel, message| match message {
            Message::Proposer(_, ToProposer::Vote(_)) => true,
            Message::Proposer(..) => {
                parcel.envelope.messages().any(|other| matches!(other, Message::Evaluated(..)))
            }
            _ => false,
        });
        let call = cluster.write(7, vec![], adds(&["k0"]));
        assert!(told(&mut cluster, call).version.is_some() && cluster.count(Event::RecoveredCommit) > 0);
        cluster.finish();
    });
}

/// 7 proposes a timestamp that meets the deadline, but a later write reaches the replicas first.
#[test]
fn a_deadline_goes_by_the_agreed_timestamp() {
    let mut cluster = accounts();
    let now = unix_ms(add_before(&mut cluster, 7, NEVER, &["k0"]));
    let late = cluster.hold_messages(|parcel, message| parcel.from.0 == 7 && pre_accept(message));
    let call = cluster.write(7, vec![Guard::before(now + 20)], adds(&["k0"]));
    cluster.run_for(ms(25));
    assert!(unix_ms(add_before(&mut cluster, 1, now + 1000, &["k0"])) >= now + 20);
    cluster.lift(late);
    assert_eq!(told(&mut cluster, call).verdict, Verdict::GuardFailed(0));

    let Request::Transact(first) = cluster.request(call) else { unreachable!() };
    let extended =
        cluster.submit(1, Request::Transact(Transaction { guards: vec![Guard::before(NEVER)], ..first }));
    assert_eq!(cluster.await_reply(extended), Err(Failure::IdReused));
    cluster.finish();
}

#[test]
fn adds_with_deadlines_pass_one_that_commits_after_its_own() {
    let mut cluster = accounts();
    let now = unix_ms(add_before(&mut cluster, 7, NEVER, &["k0", "k1"]));
    let stuck =
        cluster.hold_messages(|parcel, message| parcel.from.0 == 7 && parcel.to.0 > 3 && pre_accept(message));
    let doubted = cluster.write(7, vec![Guard::before(now + 10)], adds(&["k0", "k1"]));
    cluster.run_for(ms(15));
    let passer = add_before(&mut cluster, 1, now + 1000, &["k0"]);
    assert!(unix_ms(passer) > now + 10 && cluster.reply(doubted).is_none());
    cluster.lift(stuck);
    assert!(unix_ms(told(&mut cluster, doubted)) < now + 10);
    cluster.finish();
}

#[test]
fn deadlines_keep_their_indexes_in_every_kind_of_read() {
    let mut cluster = accounts();
    let scan = |end| {
        Operation::Scan(Scan {
            span: Span { start: Key::new("k0"), end: Key::new(end) },
            limit: 9,
            reverse: false,
        })
    };
    let exists = |key, exists| Guard { key: Key::new(key), test: Test::Exists(exists) };
    for operations in [vec![], vec![Operation::Get(Key::new("k0"))], vec![scan("k0")], vec![scan("k2")]] {
        for (guards, verdict) in [
            (vec![Guard::before(NEVER)], Verdict::Committed),
            (vec![Guard::before(NEVER), Guard::before(0)], Verdict::GuardFailed(1)),
            (
                vec![exists("k0", false), Guard::before(0), exists("k0", true), exists("k1", true)],
                Verdict::GuardFailed(1),
            ),
            (vec![exists("k1", true), Guard::before(0), exists("k0", true)], Verdict::GuardFailed(0)),
        ] {
            let call = cluster.submit(
                1,
                Request::Transact(Transaction { id: None, guards, operations: operations.clone() }),
            );
            assert_eq!(told(&mut cluster, call).verdict, verdict, "{:?}", cluster.request(call));
        }
    }
    cluster.finish();
}

#[test]
fn a_failed_premise_outranks_a_missed_deadline() {
    let mut cluster = cluster(&[&[1, 2, 3], &[4, 5, 6]]);
    cluster.commit(1, &["k0"]);
    let guards = vec![Guard { key: Key::new("k0"), test: Test::Premise(Value::default()) }, Guard::before(0)];
    let call = cluster.write(1, guards, vec![Operation::Append(Key::new("k1"), Value::new("a,"))]);
    assert_eq!(cluster.await_reply(call), Err(Failure::Stale));
    cluster.finish();
}
