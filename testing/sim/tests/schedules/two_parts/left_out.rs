//! W6: a block leaves a write out only if a fellow has certainly not applied it. No row is wrong here.

use super::*;

/// The funding is applied, but stays an exception to the floors that cover the debit. 1 forgets those floors while 2 is
/// frozen, and then sends it a list that has only a later attempt. That is the last list which 2 reads before it forgets them too.
#[test]
fn a_straggler_does_not_replay_an_unfinished_funding_over_a_later_debit() {
    let mut cluster = funded(unattended_and_direct(&RANGES));
    cluster.kill(3);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING * 3);
    let [funding, last, _] = [(4..=6, 1), (7..=9, 1), (1..=9, 2)].map(|(senders, to)| {
        cluster.discard_messages(move |parcel, message| {
            let finishes = is_ruling(message)
                || matches!(message, Message::Share(_, ToShare::Secure(_) | ToShare::Over(_)));
            finishes && senders.contains(&parcel.from.0) && parcel.to.0 == to
        })
    });
    let put = |key| Operation::Put(Key::new(key), Value::new("100"));
    let debit = Operation::Add(Key::new(PAYER), -100);
    for operations in [vec![put(PAYER), put(PAYEE)], vec![debit], vec![put("k0/other"), put(SLOW)]] {
        let call = cluster.write(1, vec![], operations);
        assert_eq!(verdict(&mut cluster, call), COMMITTED);
    }
    cluster.run_until(|cluster| cluster.report(2).counters.get(Event::FloorWithExceptions) > 0);
    cluster.run_for(ms(450));
    cluster.freeze(2, FORGETTING * 4);
    for (rule, length) in [(funding, FORGETTING), (last, FORGETTING * 3)] {
        cluster.lift(rule);
        cluster.run_for(length - ms(10));
    }
    cluster.kill(1);
    cluster.run_for(FORGETTING);
    cluster.start(3);
    cluster.run_for(FORGETTING);
    cluster.lift_all();
    cluster.run_for(FORGETTING);
    assert!(cluster.count(Event::BlockReplayed) > 0 && cluster.count(Event::CopyInstalled) == 0);
    assert_balance(&cluster, &[2, 3], PAYER, "0");
}
