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

/// A known bug. The source keeps its preimages in memory.
#[test]
#[should_panic(expected = "no right row is left")]
fn a_credit_that_only_a_restarted_wrong_replica_has_applied_makes_no_money() {
    let mut cluster = credit_unchecked(Some("90"), false, ms(0));
    cluster.kill(1);
    cluster.start(1);
    assert_that_both_copies_leave_a_right_row(cluster, &[3]);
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
