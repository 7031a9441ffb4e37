//! A resend, or a question about its outcome, comes to the node that is still working on the transaction.

use tessera_model::{Answer, Failure, Key, Operation, Request, RequestId, Transaction, Value, Verdict};
use tessera_protocol::report::Event;
use tessera_sim::RuleId;

use super::*;

const COORDINATOR: u32 = 7;

fn decided(cluster: &Script) -> u64 {
    cluster.count(Event::FastPath) + cluster.count(Event::SlowPath)
}

/// The coordinator hears nothing of an append until the rule is lifted.
fn under_way(plan: Plan) -> (Script, RuleId, usize, Transaction, RequestId) {
    let mut cluster = Script::with(plan);
    cluster.commit(COORDINATOR, &["k0"]);
    let held = cluster.hold(|parcel| parcel.from.0 == COORDINATOR);
    let first = cluster.append(COORDINATOR, &["k0"]);
    cluster.run_for(ms(5));
    let Request::Transact(transaction) = cluster.request(first) else { unreachable!() };
    let id = transaction.id.clone().unwrap();
    (cluster, held, first, transaction, id)
}

#[test]
fn repeats_get_the_outcome_without_an_attempt_though_the_node_is_full() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.requests = 1;
    let (mut cluster, held, first, transaction, id) = under_way(plan);
    let before = decided(&cluster);
    let repeats = [Request::Transact(transaction), Request::Close(id.clone()), Request::Peek(id)];
    let repeats = repeats.map(|request| cluster.submit(COORDINATOR, request));
    cluster.run_for(ms(5));
    cluster.lift(held);
    let Ok(Answer::Ran { outcome, .. }) = cluster.await_reply(first) else { panic!("it did not run") };
    assert_eq!(
        repeats.map(|call| cluster.await_reply(call)),
        [(); 3].map(|()| Ok(Answer::Recorded(outcome)))
    );
    assert_eq!(decided(&cluster), before + 1);
    cluster.finish();
}

#[test]
fn another_transaction_or_home_under_the_same_uuid_is_no_repeat() {
    let (mut cluster, held, first, transaction, id) = under_way(plan(&[&[1, 2, 3]]));
    let operations = vec![Operation::Append(Key::new("k0"), Value::new("other,"))];
    let reused = cluster.submit(COORDINATOR, Request::Transact(Transaction { operations, ..transaction }));
    let elsewhere = cluster.submit(COORDINATOR, Request::Peek(RequestId { home: Key::new("k0.1"), ..id }));
    cluster.run_for(ms(5));
    cluster.lift(held);
    assert!(cluster.await_reply(first).is_ok());
    assert_eq!(cluster.await_reply(reused), Err(Failure::IdReused));
    assert_eq!(cluster.await_reply(elsewhere), Ok(Answer::NotSeen));
    // The checker of histories cannot judge two bodies that are under way with one id.
    assert_eq!(cluster.read(1, "k0"), "1,2,");
}

#[test]
fn a_repeat_of_a_call_that_fails_has_an_attempt_of_its_own() {
    let mut cluster = cluster(&[&[1, 2, 3], &[4, 5, 6]]);
    cluster.commit(COORDINATOR, &["k0", "k1"]);
    let lost = cluster.cut(&[COORDINATOR], &[4, 5, 6]);
    let first = cluster.append(COORDINATOR, &["k0", "k1"]);
    cluster.run_for(ms(200));
    let Request::Transact(Transaction { id: Some(id), .. }) = cluster.request(first) else { unreachable!() };
    let question = cluster.submit(COORDINATOR, Request::Close(id));
    assert_eq!(cluster.await_reply(first), Err(Failure::Unreachable(RangeId(2))));
    let reply = cluster.await_reply(question);
    assert!(
        matches!(reply, Ok(Answer::Recorded(outcome)) if outcome.verdict == Verdict::Cancelled),
        "{reply:?}"
    );
    assert!(cluster.await_wait(question) + ms(190) < cluster.await_wait(first));
    assert_eq!(cluster.count(Event::Joined), 1);
    cluster.lift(lost);
    cluster.finish();
}
