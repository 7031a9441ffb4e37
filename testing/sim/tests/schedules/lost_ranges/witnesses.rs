//! D3: whose word the plan takes, and that nothing is done later on a word which it has not taken.

use tessera_model::{Guard, Test};

use super::*;

const PAYER: &str = "k1/account";

fn pay(cluster: &mut Script, machine: u32, payee: &str, amount: i64) -> usize {
    let guard = Guard { key: Key::new(PAYER), test: Test::AtLeast(amount) };
    let adds =
        [(PAYER, -amount), (payee, amount)].map(|(key, delta)| Operation::QuietAdd(Key::new(key), delta));
    cluster.write(machine, vec![guard], adds.into())
}

/// The payer has 10. A payment of 1 is in doubt, and only machine 4, which takes the payer to have 90, lets one of 50 pass that.
#[test]
fn a_payment_that_only_a_wrong_replica_of_the_healthy_range_has_applied_is_dropped() {
    let mut plan = plan();
    plan.tallies = true;
    let mut cluster = cluster(plan);
    let opening = cluster.write(4, vec![], vec![Operation::Put(Key::new(PAYER), Value::new("10"))]);
    assert!(cluster.await_reply(opening).is_ok());
    cluster.run_for(LONG);
    cluster.plant(4, PAYER, Some("90"));
    cluster.expect_outvoting();
    let doubt = cluster.discard_messages(|_, message| {
        matches!(message, Message::Share(id, _) if id.attempt.coordinator.0 == 7) && tells_a_result(message)
    });
    pay(&mut cluster, 7, "k0/shop", 1);
    cluster.run_for(TICK / 4);
    pay(&mut cluster, 5, "k0/payee", 50);
    cluster.run_until(|it| it.stored_value(4, PAYER).as_deref() == Some("40"));
    cluster.lose(&[1, 2]);
    assert_eq!(counts(cluster.recover()), [0, 1, 1]);
    cluster.lift(doubt);
    cluster.run_for(LONG);
    assert_eq!([PAYER, "k0/shop", "k0/payee"].map(|key| cluster.read(5, key)), ["9", "1", ""]);
}

/// The second append waits behind the first on machines 5 and 6, so they can second it only under the plan.
#[test]
fn what_only_a_sound_replica_of_the_healthy_range_has_evaluated_is_kept() {
    let mut cluster = cluster(plan());
    let deafness = lose_results_for(&mut cluster, &[5, 6]);
    for _ in 0..2 {
        cluster.append(7, &["k0", "k1"]);
        cluster.run_for(TICK / 4);
    }
    cluster.run_until(|it| it.stored_value(4, "k1").as_deref() == Some("1,2,3,"));
    cluster.lose(&[1, 2]);
    assert_eq!(counts(cluster.recover()), [0, 1, 0]);
    cluster.lift(deafness);
    assert_eq!(lists(&mut cluster), ["1,2,3,", "1,2,3,"]);
    cluster.finish_recovered();
}

/// The coordinator has the lost range's parts, and gets the healthy range's only once the plan has freed the key.
#[test]
fn no_client_is_told_of_a_commit_by_parts_that_the_plan_has_overruled() {
    let mut plan = plan();
    plan.timing.request = LONG * 4;
    let mut cluster = cluster(plan);
    let deafness = lose_results_for(&mut cluster, HEALTHY);
    cluster.append(1, &["k0/first", "k1"]);
    cluster.run_for(TICK / 4);
    let call = cluster.append(7, &["k0", "k1"]);
    cluster.run_for(TICK / 4);
    cluster.lose(&[1, 2]);
    cluster.recover();
    cluster.lift(deafness);
    cluster.run_for(TICK);
    assert_eq!(cluster.read(4, "k0"), "1,");
    assert!(cluster.await_reply(call).is_err());
    cluster.finish_recovered();
}

/// The survivor has applied its half, and is not believed at the hearing.
#[test]
fn the_log_of_a_survivor_does_not_revive_half_of_what_the_plan_has_dropped() {
    let mut cluster = cluster(plan());
    let deafness = lose_results_for(&mut cluster, HEALTHY);
    let call = cluster.append(1, &["k1", "k0"]);
    cluster.run_until(|it| it.stored_value(3, "k0").as_deref() == Some("1,2,"));
    cluster.lose(&[1, 2]);
    cluster.disbelieve_at_the_hearing(3);
    assert_eq!(counts(cluster.recover()), [0, 0, 1]);
    cluster.lift(deafness);
    assert!(matches!(resend(&mut cluster, call), Ok(Answer::Ran { .. })));
    assert_eq!(lists(&mut cluster), ["1,2,", "1,2,"]);
    cluster.finish_recovered();
}
