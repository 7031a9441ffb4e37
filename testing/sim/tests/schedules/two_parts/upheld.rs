//! W9: a replica that has won a dispute needs no second for the attempts that were then under way, and for no others.

use super::outvoted::{copy_the_wrong_balance, cut_from_the_payee};
use super::*;

/// The wrong replicas commit it, and the right one declines it. The payee's range can believe neither.
fn overdraw(cluster: &mut Script) {
    let (guards, operations) = payment(Operation::Add, PAYEE, 50);
    cluster.write(11, guards, operations);
    cluster.run_for(AT_ONCE);
    begin_to_pay(cluster, 11, PAYEE, 6);
    cluster.run_for(AT_ONCE);
}

/// It passes the earlier payments on a wrong balance, and waits for them on the right one. That one can then give no copy.
fn pay_within_the_range(cluster: &mut Script) {
    begin_to_pay(cluster, 11, "k0/a-near", 6);
}

fn restart_and_go_on(cluster: &mut Script, machine: u32) {
    cluster.kill(machine);
    cluster.start(machine);
    cluster.run_for(ms(500));
    cluster.overrule(machine, cluster.word_for(machine));
}

/// 3 has had a wrong row, and all is well again. 1 and 2 have won that dispute.
fn after_a_dispute() -> Script {
    let mut cluster = funded(unattended_and_direct(&RANGES));
    cluster.plant(3, PAYER, Some("11"));
    let (guards, operations) = payment(Operation::Add, PAYEE, 0);
    cluster.write(11, guards, operations);
    cluster.run_for(FORGETTING * 10);
    assert_eq!(cluster.count(Event::Outvoted), 1);
    assert!(!replica(&cluster, 3).unwrap().is_secondhand);
    cluster
}

/// 1 faces 3, since 2 is gone. No seal shows which is wrong.
fn halt_after_a_dispute() -> Script {
    let mut cluster = after_a_dispute();
    cluster.plant(1, PAYER, Some("90"));
    cluster.destroy(2);
    overdraw(&mut cluster);
    pay_within_the_range(&mut cluster);
    await_halt(&mut cluster, 3);
    cluster
}

#[track_caller]
fn assert_the_right_rows_have_won(cluster: &Script, machines: &[u32]) {
    assert_balance(cluster, RANGES[1], PAYEE, "6");
    assert_balance(cluster, machines, PAYER, "4");
}

#[test]
fn the_replica_that_is_kept_is_believed_although_the_wrong_one_has_restarted() {
    let mut cluster = halt_after_a_dispute();
    restart_and_go_on(&mut cluster, 1);
    cluster.overrule(3, Overrule::KeepRows(RangeId(1)));
    cluster.run_for(FORGETTING * 10);
    assert_the_right_rows_have_won(&cluster, &[1, 3]);
}

#[test]
fn the_replica_that_is_kept_is_still_believed_after_its_own_restart() {
    let mut cluster = halt_after_a_dispute();
    let cuts = [1, 3].map(|machine| cut_from_the_payee(&mut cluster, machine));
    cluster.overrule(3, Overrule::KeepRows(RangeId(1)));
    cluster.run_for(ms(500));
    restart_and_go_on(&mut cluster, 3);
    cluster.lift(cuts[1]);
    cluster.run_for(FORGETTING * 10);
    assert_the_right_rows_have_won(&cluster, &[1, 3]);
}

/// 3 has copied the wrong balance of 1. If it goes early, its checks are in no dispute, and the range halts once more.
#[test]
fn the_replica_that_is_kept_is_believed_although_a_wrong_one_is_away() {
    for goes_early in [false, true] {
        let (mut cluster, pages) = copy_the_wrong_balance();
        let checks = cluster.discard_messages(move |parcel, message| {
            let is_check =
                matches!(message, Message::Range(_, ToRange::WideChecks(_) | ToRange::Disputes(_)));
            goes_early && is_check && [parcel.from.0, parcel.to.0].contains(&3)
        });
        overdraw(&mut cluster);
        cluster.run_until(|cluster| cluster.count(Event::ChecksDiffer) > 0);
        cluster.run_for(ms(500));
        cluster.kill(3);
        pay_within_the_range(&mut cluster);
        await_halt(&mut cluster, 2);
        [pages, checks].into_iter().for_each(|rule| cluster.lift(rule));
        cluster.overrule(2, Overrule::KeepRows(RangeId(1)));
        cluster.start(3);
        cluster.run_for(FORGETTING * 10);
        assert_balance(&cluster, RANGES[1], PAYEE, "6");
        if goes_early {
            cluster.overrule(2, Overrule::KeepRows(RangeId(1)));
            cluster.run_for(FORGETTING * 10);
        }
        assert_the_right_rows_have_won(&cluster, RANGES[0]);
    }
}

/// 1 has won a dispute, and now has a wrong row itself. The payee's range hears nobody else.
#[test]
fn an_earlier_win_lets_no_later_attempt_go_by_one_replica() {
    for restarts in [false, true] {
        let mut cluster = after_a_dispute();
        cluster.plant(1, PAYER, Some("90"));
        cluster.discard_messages(|_, message| {
            matches!(
                message,
                Message::Range(_, ToRange::WideChecks(_)) | Message::Share(_, ToShare::Found(_))
            )
        });
        [2, 3].into_iter().for_each(|machine| _ = cut_from_the_payee(&mut cluster, machine));
        begin_to_pay(&mut cluster, 11, PAYEE, 50);
        cluster.run_for(AT_ONCE);
        if restarts {
            restart_and_go_on(&mut cluster, 1);
        }
        assert_no_money_is_made(cluster);
    }
}
