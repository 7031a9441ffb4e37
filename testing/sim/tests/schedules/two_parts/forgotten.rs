//! W2: the payee's range has forgotten a payment, so a late replica of the payer's can only go by its fellows' rulings.

use super::*;

/// 1 and 3 have applied the payment, each by its own balance. 2 has given its part, and hears only of 1's ruling once
/// the payee's range has forgotten. If it restarts, it is then still loading its rows. At last 3 comes back.
fn pay_past_a_late_replica(balance: Option<&str>, amount: i64, restarts: bool) -> Script {
    let mut cluster = funded(unattended_and_direct(&RANGES));
    cluster.plant(1, PAYER, balance);
    let loss = cluster.discard_messages(|parcel, message| {
        let is_answer = matches!(message, Message::Share(_, ToShare::Found(_) | ToShare::Over(_)));
        parcel.to.0 == 2 && (is_part(message) || is_ruling(message) || is_answer)
    });
    let (guards, operations) = payment(Operation::Add, PAYEE, amount);
    cluster.write(11, guards, operations);
    cluster.run_for(FORGETTING);
    if restarts {
        cluster.slow_stores(ms(1500));
        restart(&mut cluster, &[2]);
    }
    let absence = cluster.isolate(&[3]);
    cluster.run_for(ms(500));
    cluster.lift(loss);
    cluster.run_for(FORGETTING);
    cluster.slow_stores(ms(1));
    cluster.lift(absence);
    cluster.run_for(FORGETTING * 10);
    cluster
}

fn declines_nothing_that_is_allowed(restarts: bool) {
    let cluster = pay_past_a_late_replica(None, 4, restarts);
    assert_balance(&cluster, RANGES[0], PAYER, "6");
    assert_balance(&cluster, RANGES[1], PAYEE, "4");
}

fn commits_nothing_that_is_declined(restarts: bool) {
    let cluster = pay_past_a_late_replica(Some("90"), 50, restarts);
    assert_balance(&cluster, RANGES[0], PAYER, "10");
    assert_balance(&cluster, RANGES[1], PAYEE, "0");
}

#[test]
fn a_late_replica_does_not_decline_a_payment_that_its_own_part_allows() {
    declines_nothing_that_is_allowed(false);
}

#[test]
fn a_late_replica_does_not_commit_a_payment_that_its_own_part_declines() {
    commits_nothing_that_is_declined(false);
}

/// An open bug. See the known issues.
#[test]
#[should_panic(expected = "replicas write differently")]
fn nor_does_one_decline_that_is_still_loading_its_rows() {
    declines_nothing_that_is_allowed(true);
}

/// The same bug.
#[test]
#[should_panic(expected = "replicas write differently")]
fn nor_does_one_commit_that_is_still_loading_its_rows() {
    commits_nothing_that_is_declined(true);
}
