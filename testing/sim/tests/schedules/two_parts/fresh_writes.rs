//! W10: a write that two replicas have not compared lets no copy overwrite the last right row.

use super::*;

fn miss_a_split(cluster: &mut Script, key: &str) {
    cluster.propose(OPERATOR, Change::Split(Key::new(key)));
    cluster.run_for(FORGETTING * 3);
}

fn return_with_a_copy(cluster: &mut Script, machine: u32) {
    let copies = cluster.count(Event::CopyInstalled);
    cluster.start(machine);
    cluster.run_for(FORGETTING * 5);
    assert!(cluster.count(Event::CopyInstalled) > copies);
}

/// 1 has a wrong row, and 3 is away. 2 seconds a credit, and is killed so long after the answer, before any checks are compared.
fn credit_unchecked(wrong: Option<&str>, is_3_stale: bool, lifetime: Duration) -> Script {
    let mut cluster = funded(unattended(&RANGES));
    (1..=3).for_each(|machine| cluster.expect_to_differ(machine));
    cluster.kill(3);
    if is_3_stale {
        let put = cluster.write(11, vec![], vec![Operation::Put(Key::new(PAYER), Value::new("10"))]);
        assert_eq!(verdict(&mut cluster, put), COMMITTED);
    }
    miss_a_split(&mut cluster, "k0/c");
    cluster.plant(1, PAYER, wrong);
    let checks = cluster.discard_messages(|_, message| {
        matches!(message, Message::Range(_, ToRange::WideChecks(_) | ToRange::Progress(_)))
    });
    let credit = cluster.write(11, vec![], vec![Operation::QuietAdd(Key::new(PAYER), 1)]);
    assert_eq!(verdict(&mut cluster, credit), COMMITTED);
    cluster.run_for(lifetime);
    cluster.kill(2);
    cluster.run_for(ms(100));
    cluster.lift(checks);
    cluster
}

fn assert_that_both_copies_leave_a_right_row(mut cluster: Script, on: &[u32]) {
    return_with_a_copy(&mut cluster, 3);
    miss_a_split(&mut cluster, "k0/b");
    return_with_a_copy(&mut cluster, 2);
    assert_ne!(pay(&mut cluster, 11, PAYEE, 50), COMMITTED, "no right row is left");
    assert_balance(&cluster, on, PAYER, "11");
    assert_no_money_is_made(cluster);
}

#[test]
fn a_copy_leaves_a_sum_that_was_never_compared_although_its_source_has_restarted() {
    for wrong in [Some("90"), None] {
        let mut cluster = credit_unchecked(wrong, false, ms(100));
        cluster.kill(1);
        cluster.start(1);
        assert_that_both_copies_leave_a_right_row(cluster, &[2]);
    }
}

#[test]
fn a_copy_adds_an_unchecked_credit_to_the_receivers_row_if_the_source_had_another() {
    for wrong in [Some("90"), None] {
        assert_that_both_copies_leave_a_right_row(credit_unchecked(wrong, false, ms(0)), &[3]);
        assert_that_both_copies_leave_a_right_row(credit_unchecked(wrong, true, ms(0)), &[2]);
    }
}

#[test]
fn a_credit_that_only_a_restarted_wrong_replica_has_applied_makes_no_money() {
    let mut cluster = credit_unchecked(Some("90"), false, ms(0));
    cluster.kill(1);
    cluster.start(1);
    assert_that_both_copies_leave_a_right_row(cluster, &[3]);
}

/// Each start takes a checkpoint, so the second one no longer meets the credit in the journal.
#[test]
fn preimages_that_are_kept_for_a_straggler_outlast_restarts() {
    for restarts in 1..=3 {
        let mut cluster = credit_unchecked(Some("90"), true, ms(0));
        return_with_a_copy(&mut cluster, 3);
        miss_a_split(&mut cluster, "k0/b");
        credit_many_others(&mut cluster);
        for _ in 0..restarts {
            cluster.run_for(FORGETTING);
            cluster.kill(1);
            cluster.start(1);
        }
        cluster.run_for(FORGETTING);
        cluster.kill(3);
        return_with_a_copy(&mut cluster, 2);
        assert_balance(&cluster, &[2], PAYER, "11");
    }
}

/// 3 has no row to set against the credit, and is then the only source of 2.
#[test]
fn a_copy_of_a_copy_leaves_a_right_row_too() {
    for restarts in [false, true] {
        let mut cluster = credit_unchecked(Some("90"), true, ms(0));
        return_with_a_copy(&mut cluster, 3);
        miss_a_split(&mut cluster, "k0/b");
        if restarts {
            cluster.kill(3);
            cluster.start(3);
            cluster.run_for(FORGETTING);
        }
        cluster.kill(1);
        return_with_a_copy(&mut cluster, 2);
        assert_balance(&cluster, &[2], PAYER, "11");
    }
}

/// No row is wrong. The first two keys have the same XXH3-64, and the others are too long to be kept whole.
#[test]
fn a_copy_takes_no_key_for_another() {
    let long = ["a", "b"].map(|end| format!("acct/{}{end}", "x".repeat(100)));
    for [payer, payee] in [["acct/jeoccbkjnkdboigg", "acct/nifnohldpnblmieb"], [&long[0], &long[1]]] {
        let mut cluster = unattended(&RANGES);
        for (key, value) in [(payee, "0"), (payer, "1000")] {
            let put = cluster.write(1, vec![], vec![Operation::Put(Key::new(key), Value::new(value))]);
            assert_eq!(verdict(&mut cluster, put), COMMITTED);
        }
        cluster.run_for(FORGETTING * 3);
        cluster.kill(3);
        miss_a_split(&mut cluster, "k0/c");
        let adds =
            [(payer, -1000), (payee, 1000)].map(|(key, delta)| Operation::QuietAdd(Key::new(key), delta));
        let payment = cluster.write(1, vec![], adds.into());
        assert_eq!(verdict(&mut cluster, payment), COMMITTED);
        cluster.kill(2);
        return_with_a_copy(&mut cluster, 3);
        assert_balance(&cluster, &[1, 3], payer, "0");
    }
}

/// An open bug. A replica keeps the preimages of only so many writes that it has yet to forget.
#[test]
#[should_panic(expected = "no right row is left")]
fn a_credit_ahead_of_many_more_unchecked_writes_makes_no_money() {
    let mut cluster = funded(unattended(&RANGES));
    (1..=3).for_each(|machine| cluster.expect_to_differ(machine));
    cluster.kill(3);
    miss_a_split(&mut cluster, "k0/c");
    cluster.plant(1, PAYER, Some("90"));
    let keys = [PAYER.to_string()].into_iter().chain((0..600).map(|number| format!("k0/ad/{number}")));
    let credits = cluster.write(11, vec![], keys.map(|key| Operation::QuietAdd(Key::new(key), 1)).collect());
    assert_eq!(verdict(&mut cluster, credits), COMMITTED);
    cluster.kill(2);
    assert_that_both_copies_leave_a_right_row(cluster, &[3]);
}

/// They are more than a replica keeps preimages of.
fn credit_many_others(cluster: &mut Script) {
    for batch in 0..6 {
        let credit = |number| Operation::QuietAdd(Key::new(format!("k0/a/{batch}/{number}")), 1);
        let call = cluster.write(11, vec![], (0..100).map(credit).collect());
        assert_eq!(verdict(cluster, call), COMMITTED);
    }
}

/// The receiver has the source's version, but lacks the debit that the later one has passed.
#[test]
fn a_copy_brings_a_debit_that_another_has_passed() {
    for end in [Script::kill as fn(&mut Script, u32), Script::stop] {
        let mut cluster = funded(unattended(&RANGES));
        pay_slowly(&mut cluster, ms(400));
        assert_eq!(pay(&mut cluster, 11, PAYEE, 2), COMMITTED);
        cluster.run_for(ms(100));
        assert_balance(&cluster, &[2], PAYER, "8");
        end(&mut cluster, 2);
        cluster.run_for(FORGETTING * 3);
        miss_a_split(&mut cluster, "k0/b");
        return_with_a_copy(&mut cluster, 2);
        assert_balance(&cluster, RANGES[0], PAYER, "7");
    }
}
