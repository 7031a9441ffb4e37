//! W9: what a replica said before it was outvoted is not believed afterwards.

use super::*;

/// Only the wrong part of 1 reaches the coordinator. 3 is behind, and outvotes 1 by its old row. Then 2 dies.
fn outvote_during(call: fn(&mut Script) -> usize, restarts: bool) -> Option<Answer> {
    let mut cluster = funded(unattended(&RANGES));
    (1..=3).for_each(|machine| cluster.expect_to_differ(machine));
    cluster.kill(3);
    cluster.propose(OPERATOR, Change::Split(Key::new("k0/b")));
    cluster.run_for(FORGETTING * 3);
    cluster.plant(1, PAYER, Some("90"));
    cluster.discard_messages(|parcel, message| {
        let is_word =
            is_evaluated(message) || matches!(message, Message::Proposer(_, ToProposer::Applied(_)));
        parcel.from.0 == 2 && is_word || asks_for_help(message)
    });
    let call = call(&mut cluster);
    cluster.run_until(|cluster| cluster.count(Event::ChecksDiffer) > 0);
    cluster.start(3);
    cluster.run_until(|cluster| cluster.count(Event::Outvoted) > 0);
    if restarts {
        cluster.kill(3);
        cluster.start(3);
        cluster.run_for(ms(100));
    }
    assert!(cluster.reply(call).is_none());
    cluster.kill(2);
    cluster.await_reply(call).ok()
}

#[test]
fn no_read_gives_the_row_of_a_replica_that_is_outvoted_meanwhile() {
    for restarts in [false, true] {
        let read = |cluster: &mut Script| cluster.get(11, &[PAYER, PAYEE]);
        if let Some(Answer::Ran { results, .. }) = outvote_during(read, restarts) {
            assert_eq!(results[0].entries[0].1.value, Value::new("10"));
        }
    }
}

#[test]
fn no_write_gets_the_verdict_of_a_replica_that_is_outvoted_meanwhile() {
    for restarts in [false, true] {
        let overdraft = |cluster: &mut Script| begin_to_pay(cluster, 11, "k0/adam", 50);
        if let Some(Answer::Ran { outcome, .. }) = outvote_during(overdraft, restarts) {
            assert_eq!(Some(outcome.verdict), DECLINED);
        }
    }
}
