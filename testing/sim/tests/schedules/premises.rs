//! R8: tries with premises share one id, and only one that runs leaves an outcome.

use tessera_model::{
    Answer, Failure, Guard, Key, Operation, Reply, Request, RequestId, Test, Transaction, Value, Verdict,
};

use super::*;

/// Reads the list, which must exist.
fn premise_on(cluster: &mut Script, list: &str) -> Guard {
    let call = cluster.get(1, &[list]);
    let Ok(Answer::Ran { results, .. }) = cluster.await_reply(call) else { panic!("the read failed") };
    let (key, row) = &results[0].entries[0];
    Guard { key: key.clone(), test: Test::Premise(Value::new(row.version.to_bytes())) }
}

/// Appends the words to the id's home key.
fn attempt(cluster: &mut Script, id: &RequestId, guards: &[&Guard], words: &[&str]) -> Reply {
    let operations = words.iter().map(|word| Operation::Append(id.home.clone(), Value::new(word))).collect();
    let guards = guards.iter().copied().cloned().collect();
    let call = cluster.submit(1, Request::Transact(Transaction { id: Some(id.clone()), guards, operations }));
    cluster.await_reply(call)
}

/// The premises are in the first range, and the outcome is in the second.
fn outdated() -> (Script, RequestId, Guard) {
    let mut cluster = cluster(&[&[1, 2, 3], &[4, 5, 6]]);
    cluster.commit(1, &["k0"]);
    let premise = premise_on(&mut cluster, "k0");
    cluster.commit(1, &["k0"]);
    let id = RequestId { home: Key::new("k1"), uuid: cluster.fresh_uuid() };
    (cluster, id, premise)
}

#[test]
fn a_try_replays_the_one_that_ran_though_its_own_premise_fails() {
    let (mut cluster, id, old) = outdated();
    let false_guard = Guard { key: Key::new("k1"), test: Test::Exists(true) };
    assert_eq!(attempt(&mut cluster, &id, &[&old, &false_guard], &["a,"]), Err(Failure::Stale));

    let new = premise_on(&mut cluster, "k0");
    let Ok(Answer::Ran { outcome, .. }) = attempt(&mut cluster, &id, &[&new], &["b,"]) else { panic!() };
    assert_eq!(outcome.verdict, Verdict::Committed);
    for (premise, word) in [(&old, "c,"), (&new, "d,")] {
        assert_eq!(attempt(&mut cluster, &id, &[premise], &[word]), Ok(Answer::Recorded(outcome)));
    }
    assert_eq!(attempt(&mut cluster, &id, &[], &["e,"]), Err(Failure::IdReused));
    assert_eq!(cluster.read(1, "k1"), "b,");
    cluster.finish();
}

#[test]
fn a_try_that_writes_no_key_still_uses_up_its_id() {
    let (mut cluster, id, _) = outdated();
    let premise = premise_on(&mut cluster, "k0");
    let Ok(Answer::Ran { outcome, .. }) = attempt(&mut cluster, &id, &[&premise], &[]) else { panic!() };
    assert_eq!(attempt(&mut cluster, &id, &[&premise], &["a,"]), Ok(Answer::Recorded(outcome)));
    assert_eq!(cluster.read(1, "k1"), "");
    cluster.finish();
}
