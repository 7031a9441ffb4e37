//! W10: a copy leaves a row whose last write its receiver has applied, even if that is not yet resolved.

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

#[test]
fn a_credit_whose_sums_were_never_compared_lets_no_copy_overwrite_the_last_right_balance() {
    for (end, wrong) in [(Script::kill as fn(&mut Script, u32), Some("90")), (Script::stop, None)] {
        let mut cluster = funded(unattended(&RANGES));
        (1..=3).for_each(|machine| cluster.expect_to_differ(machine));
        cluster.kill(3);
        miss_a_split(&mut cluster, "k0/c");
        cluster.plant(1, PAYER, wrong);
        let checks = cluster.discard_messages(|_, message| {
            matches!(message, Message::Range(_, ToRange::WideChecks(_) | ToRange::Progress(_)))
        });
        let credit = cluster.write(11, vec![], vec![Operation::QuietAdd(Key::new(PAYER), 1)]);
        assert_eq!(verdict(&mut cluster, credit), COMMITTED);
        cluster.run_for(ms(100));
        end(&mut cluster, 2);
        cluster.run_for(ms(100));
        cluster.lift(checks);
        return_with_a_copy(&mut cluster, 3);
        miss_a_split(&mut cluster, "k0/b");
        return_with_a_copy(&mut cluster, 2);
        assert_balance(&cluster, &[2], PAYER, "11");
        assert_ne!(pay(&mut cluster, 11, PAYEE, 50), COMMITTED);
        assert_no_money_is_made(cluster);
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
