//! W7: one replica has a wrong row, and no other that answers can evaluate.

use tessera_model::Failure;

use super::*;

/// 2 needs a copy and 3 is away, and nothing has had 1 prove its rows.
fn with_a_lone_witness_whose_row_is(wrong: &str) -> Script {
    let mut cluster = with_an_abstainer();
    cluster.isolate(&[3]);
    cluster.run_for(ms(1000));
    cluster.corrupt(1, PAYER, Some(wrong));
    cluster
}

fn with_a_lone_witness_whose_forged_row_is(wrong: &str) -> Script {
    let mut cluster = with_a_lone_witness_whose_row_is(wrong);
    cluster.forge_seals(1);
    cluster
}

#[test]
fn a_lone_witness_declines_no_payment_that_is_covered() {
    let mut cluster = with_a_lone_witness_whose_row_is("4");
    assert_ne!(pay(&mut cluster, 11, "k0/near", 6), DECLINED);
}

#[test]
fn a_lone_witness_gives_no_wrong_row() {
    let mut cluster = with_a_lone_witness_whose_row_is("90");
    let read = cluster.get(11, &[PAYER]);
    assert!(matches!(cluster.await_reply(read), Err(Failure::Unknown)));
}

#[test]
fn a_lone_witness_pays_no_overdraft() {
    let mut cluster = with_a_lone_witness_whose_row_is("90");
    assert_ne!(pay(&mut cluster, 11, PAYEE, 50), COMMITTED);
    assert_no_money_is_made(cluster);
}

/// Of five replicas, 2 and 3 hear only 1. So they take its effects, and would repeat its rulings to whoever asks.
#[test]
fn a_replica_that_is_carried_does_not_stand_by_an_overdraft_that_it_has_replayed() {
    let mut cluster = funded(unattended(&[&[1, 2, 3, 4, 5], &[6, 7, 8]]));
    cluster.isolate(&[4, 5]);
    cluster.cut(&[2], &[3]);
    cluster.run_for(FORGETTING * 2);
    cluster.corrupt(1, PAYER, Some("90"));
    [2, 3].into_iter().for_each(|machine| cluster.expect_to_differ(machine));
    cluster.slow_proofs(ms(3000));
    assert_ne!(pay(&mut cluster, 6, PAYEE, 50), COMMITTED);
    cluster.run_for(FORGETTING * 2);
    assert_balance(&cluster, &[2, 3], PAYER, "-40");
    assert_balance(&cluster, &[6, 7, 8], PAYEE, "0");
}

/// The row was right when 1 last proved it, and 3 has been back since.
#[test]
fn a_witness_that_is_left_alone_again_proves_its_rows_anew() {
    let mut cluster = with_an_abstainer();
    let absence = cluster.isolate(&[3]);
    cluster.run_for(ms(1000));
    // Such keys take a proof of the whole range.
    seals::credit(&mut cluster, (0..200).map(|number| format!("k0/{number:0900}")));
    cluster.lift(absence);
    cluster.run_for(FORGETTING);
    cluster.corrupt(1, PAYER, Some("90"));
    cluster.isolate(&[3]);
    assert_ne!(pay(&mut cluster, 11, PAYEE, 50), COMMITTED);
}

/// 2 has the right row, and rightly waits for a slow payment. Then it hears neither fellow.
#[test]
fn a_stranded_replica_lets_no_fellow_pay_an_overdraft() {
    for versions in SERVED {
        let mut cluster = with_a_wrong_balance_at(versions, 1);
        (4..=6).for_each(|machine| cluster.expect_to_differ(machine));
        pay_slowly(&mut cluster, ms(20_000));
        let overdraft = begin_to_pay(&mut cluster, 11, PAYEE, 50);
        cluster.run_for(ms(5));
        cluster.isolate(&[3]);
        cluster.cut(&[1], &[2]);
        assert_ne!(verdict(&mut cluster, overdraft), COMMITTED);
        assert_no_money_is_made(cluster);
    }
}

/// 2 hears only 3, which proves its rows. The other range and the coordinator hear only 1 and 2.
fn with_a_wrong_witness_that_the_abstainer_does_not_hear(versions: Versions) -> Script {
    let mut cluster = funded(Script::with(Plan { backlog_bytes: 0, versions, ..unattended_plan(&RANGES) }));
    leave_behind_and_lose(&mut cluster, asks_for_a_copy);
    cluster.cut(&[1], &[2]);
    cluster.cut(&[3], &[4, 5, 6]);
    cluster.run_for(ms(1000));
    cluster.corrupt(1, PAYER, Some("90"));
    cluster
}

#[test]
fn an_abstention_vouches_for_no_witness_that_its_sender_does_not_hear() {
    let mut cluster = with_a_wrong_witness_that_the_abstainer_does_not_hear(Versions::Newest);
    assert_ne!(pay(&mut cluster, 4, PAYEE, 50), COMMITTED);
    assert_no_money_is_made(cluster);
}

/// A stated limit, since version 10 has no form for such an abstention.
#[test]
#[should_panic(expected = "one witness is believed")]
fn nor_does_one_before_an_upgrade_is_final() {
    let mut cluster = with_a_wrong_witness_that_the_abstainer_does_not_hear(Versions::Previous);
    (1..=7).for_each(|machine| cluster.expect_to_differ(machine));
    assert_ne!(pay(&mut cluster, 4, PAYEE, 50), COMMITTED, "one witness is believed");
}

/// A stated limit. The others commit the payment when they are back.
#[test]
#[should_panic(expected = "one witness is believed")]
fn a_lone_witness_declines_no_payment_for_a_forged_row() {
    let mut cluster = with_a_lone_witness_whose_forged_row_is("4");
    assert_ne!(pay(&mut cluster, 11, "k0/near", 6), DECLINED, "one witness is believed");
}

/// A stated limit. The row has its right version, so a write that is worked out from it commits on every replica.
#[test]
#[should_panic(expected = "one witness is believed")]
fn a_lone_witness_gives_no_forged_row() {
    let mut cluster = with_a_lone_witness_whose_forged_row_is("90");
    assert_ne!(cluster.read(11, PAYER), "90", "one witness is believed");
}

/// A row that goes wrong just after its proof can leave two ranges with different rulings for good.
/// Both must still finish the attempt, or neither can ever change.
#[test]
fn a_torn_payment_is_finished_at_last() {
    let mut cluster = with_an_abstainer();
    cluster.isolate(&[3]);
    cluster.run_for(ms(1000));
    // Such keys take a proof of the whole range.
    seals::credit(&mut cluster, (0..200).map(|number| format!("k0/{number:0900}")));
    cluster.corrupt(1, PAYER, Some("90"));
    (1..=7).for_each(|machine| cluster.expect_to_differ(machine));
    assert_eq!(pay(&mut cluster, 11, PAYEE, 50), COMMITTED);
    cluster.run_for(ms(100));
    cluster.lift_all();
    cluster.run_for(FORGETTING * 20);
    let records = [1, 2, 3, 4, 5, 6]
        .map(|machine| cluster.report(machine).ranges.iter().map(|it| it.records).max().unwrap());
    assert_eq!(records, [0; 6]);
}
