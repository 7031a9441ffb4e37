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
