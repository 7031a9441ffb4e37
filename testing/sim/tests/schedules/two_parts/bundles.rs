//! One replica has a wrong row, and the payment that meets it shares its attempt with others.

use super::absences::settles_what_is_forgotten;
use super::*;

/// Only the payee's range can tell that it is declined. It adds to a key of the payer's range.
fn overdraw_elsewhere(cluster: &mut Script, credited: &str) -> usize {
    let guard = Guard { key: Key::new("k1/empty"), test: Test::AtLeast(1) };
    let adds = vec![Operation::Add(Key::new("k1/empty"), -1), Operation::Add(Key::new(credited), 1)];
    cluster.write(11, vec![guard], adds)
}

#[test]
fn the_third_replica_settles_a_dispute_though_the_other_range_has_declined_a_rider() {
    for (row, amount, expected, balance) in [(Some("90"), 50, DECLINED, "10"), (None, 4, COMMITTED, "6")] {
        settles_what_is_forgotten(row, balance, |cluster| {
            let calls = [
                overdraw_elsewhere(cluster, "k0/one"),
                begin_to_pay(cluster, 11, PAYEE, amount),
                overdraw_elsewhere(cluster, "k0/other"),
            ];
            assert_eq!(calls.map(|call| verdict(cluster, call)), [DECLINED, expected, DECLINED]);
            assert_eq!(cluster.count(Event::Rider), 3);
        });
    }
}

/// A check does not show on which rider two replicas differ.
#[test]
fn the_alarm_for_a_bundle_has_the_wrong_rows_key_and_blames_no_other_request() {
    let mut cluster = with_a_wrong_balance_on(1);
    for number in 0..8 {
        cluster.write(11, vec![], vec![Operation::Add(Key::new(format!("k0/{number}")), 1)]);
    }
    assert_eq!(pay(&mut cluster, 11, "k0/other", 50), DECLINED);
    assert_eq!(cluster.count(Event::Rider), 9);
    cluster.run_for(FORGETTING);
    let [dispute] = &replica(&cluster, 2).unwrap().disputes[..] else { panic!("not one alarm") };
    assert!(dispute.keys.contains(&Key::new(PAYER)), "{:?}", dispute.keys);
    assert_eq!(dispute.request, None);
}

/// The wrong replica also differs on which riders it sends back, and so on their outcomes.
#[test]
fn bundles_of_payments_both_ways_make_no_money_and_the_wrong_row_is_repaired() {
    const ACCOUNTS: [&str; 4] = [PAYER, "k0/other", PAYEE, "k1/other"];
    for seed in 0..12 {
        let (mut rng, mut cluster) = (fastrand::Rng::with_seed(seed), funded(unattended(&RANGES)));
        cluster.plant(
            rng.u32(1..=3),
            PAYER,
            rng.choice([Some("90"), Some("1"), Some("text"), None]).unwrap(),
        );
        let (mut balances, mut calls) = ([10, 0, 0, 0], Vec::new());
        for _ in 0..4 {
            let (machine, add) = (rng.u32(1..=7), rng.choice([Operation::Add, Operation::QuietAdd]).unwrap());
            for _ in 0..12 {
                let (from, to, amount) = (rng.usize(..4), rng.usize(..4), rng.i64(1..14));
                let [payer, payee] = [from, to].map(|it| Key::new(ACCOUNTS[it]));
                let guards = vec![Guard { key: payer.clone(), test: Test::AtLeast(amount) }];
                let call = cluster.write(machine, guards, vec![add(payer, -amount), add(payee, amount)]);
                calls.push((call, from, to, amount));
            }
            cluster.run_for(ms(rng.u64(..3)));
        }
        for (call, from, to, amount) in calls {
            if verdict(&mut cluster, call).expect("every node is up") == Verdict::Committed {
                balances[from] -= amount;
                balances[to] += amount;
            }
        }
        cluster.run_for(FORGETTING * 3);
        assert_eq!(cluster.count(Event::Outvoted), 1, "seed {seed}");
        for (number, key) in ACCOUNTS.into_iter().enumerate() {
            for &machine in RANGES[number / 2] {
                let stored = cluster.stored_value(machine, key).unwrap_or("0".into());
                assert_eq!(stored, balances[number].to_string(), "seed {seed}: {key} on {machine}");
            }
        }
    }
}
