//! W13: an operator mends a replica that nobody can give a copy, and keeps one that may be wrong only by force.

use tessera_protocol::mend::Objection;

use super::*;

/// It has 7, and nothing has written it since 3 left.
const SPARE: &str = "k0/accounu";
const KEEP: Overrule = Overrule::KeepRows(RangeId(1));

fn objection(cluster: &Script, machine: u32) -> Option<Objection> {
    cluster.node(machine).flaws(RangeId(1)).unwrap().objection
}

fn put(cluster: &mut Script, key: &str, value: &str) {
    let call = cluster.write(11, vec![], vec![Operation::Put(Key::new(key), Value::new(value))]);
    assert_eq!(verdict(cluster, call), COMMITTED);
    cluster.run_for(FORGETTING * 3);
}

/// 3 has missed a split and two writes, and 2 is gone. 1 finds its wrong row when it is asked for a copy.
fn convicted_beside_a_straggler(go_wrong: impl FnOnce(&mut Script)) -> Script {
    let mut plan = unattended_plan(&RANGES);
    // Or a replay of the row's last write would put it right.
    plan.limits.checkpoint_bytes = 1024;
    let mut cluster = funded(Script::with(plan));
    (1..=3).for_each(|machine| cluster.expect_to_differ(machine));
    put(&mut cluster, SPARE, "7");
    cluster.kill(3);
    cluster.propose(OPERATOR, Change::Split(Key::new("k0/b")));
    cluster.run_for(FORGETTING * 3);
    put(&mut cluster, "k0/accouns", "1");
    put(&mut cluster, PAYER, "11");
    go_wrong(&mut cluster);
    let silence = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.start(3);
    cluster.run_for(ms(500));
    cluster.destroy(2);
    cluster.lift(silence);
    await_halt(&mut cluster, 1);
    cluster
}

fn with_a_wrong_spare(row: Option<&str>) -> Script {
    convicted_beside_a_straggler(|cluster| cluster.corrupt(1, SPARE, row))
}

#[test]
fn a_replica_takes_its_lost_row_from_a_straggler_and_none_of_its_stale_ones() {
    for (row, crashes) in [(Some("90"), false), (None, false), (None, true)] {
        let mut cluster = with_a_wrong_spare(row);
        let mend = cluster.plan_mend(1, 1, 3);
        if crashes {
            cluster.stall_store(1, ms(300));
        }
        cluster.give_mend(1, mend);
        if crashes {
            cluster.run_for(ms(200));
            cluster.crash(1);
            cluster.start(1);
            cluster.run_for(ms(500));
            cluster.overrule(1, cluster.word_for(1));
        }
        cluster.run_for(FORGETTING * 5);
        assert_balance(&cluster, &[1, 3], SPARE, "7");
        assert_balance(&cluster, &[1, 3], "k0/accouns", "1");
        assert!(cluster.adds_up(1));
        assert_eq!(pay(&mut cluster, 11, PAYEE, 1), COMMITTED);
    }
}

#[test]
fn a_row_that_has_changed_since_the_straggler_left_does_not_fit() {
    let mut cluster = convicted_beside_a_straggler(|cluster| cluster.corrupt(1, PAYER, Some("90")));
    assert!(cluster.plan_mend(1, 1, 3).spans.is_empty());
}

#[test]
fn a_convicted_replica_is_kept_only_by_force() {
    let mut cluster = with_a_wrong_spare(Some("90"));
    cluster.overrule(1, KEEP);
    cluster.run_for(FORGETTING * 3);
    assert_eq!(objection(&cluster, 1), Some(Objection::Convicted));
    assert_balance(&cluster, &[3], SPARE, "7");
    cluster.overrule(1, Overrule::KeepRowsByForce(RangeId(1)));
    cluster.run_for(FORGETTING * 3);
    assert_eq!(replica(&cluster, 1).unwrap().condition, Condition::Current);
}

/// 2 and 3 have confirmed a payment that 1 has declined, and 3 dies. The proofs of 1 are slow, or 2 has a bad block.
#[test]
fn keeping_the_wrong_replica_undoes_no_confirmed_payment() {
    for expected in [Objection::Proving, Objection::Convicted] {
        let mut cluster = funded(unattended(&RANGES));
        cluster.expect_to_differ(2);
        cluster.corrupt(1, PAYER, Some("4"));
        let checks = cluster.discard_messages(|_, message| {
            matches!(
                message,
                Message::Range(_, ToRange::WideChecks(_)) | Message::Share(_, ToShare::Found(_))
            )
        });
        let rulings = cluster.discard_messages(|parcel, message| parcel.to.0 == 1 && is_ruling(message));
        assert_eq!(pay(&mut cluster, 11, "k0/near", 6), COMMITTED);
        cluster.run_for(AT_ONCE);
        cluster.destroy(3);
        cluster.slow_proofs(ms(4000));
        cluster.discard_messages(|_, message| matches!(message, Message::Range(_, ToRange::Proof(..))));
        [checks, rulings].into_iter().for_each(|rule| cluster.lift(rule));
        await_halt(&mut cluster, 1);
        cluster.run_until(|cluster| objection(cluster, 1) == Some(expected));
        cluster.overrule(1, KEEP);
        cluster.slow_proofs(Duration::ZERO);
        cluster.lift_all();
        cluster.run_for(ms(15_000));
        assert_balance(&cluster, &[1, 2], "k0/near", "6");
    }
}

/// The wrong row has let a guard hold, and the credit that followed adds up. Once mended, 1 would pass for sound.
#[test]
fn a_row_that_was_used_is_mended_only_by_force() {
    let mut cluster = funded(unattended(&RANGES));
    cluster.destroy(3);
    cluster.expect_to_differ(2);
    cluster.corrupt(1, PAYER, Some("90"));
    cluster.discard_messages(|_, message| matches!(message, Message::Range(_, ToRange::Proof(..))));
    let guard = Guard { key: Key::new(PAYER), test: Test::AtLeast(50) };
    cluster.write(11, vec![guard], vec![Operation::Put(Key::new("k0/prize"), Value::new("50"))]);
    await_halt(&mut cluster, 1);
    assert_balance(&cluster, &[1], "k0/prize", "50");
    for (is_forced, balance) in [(false, "90"), (true, "10")] {
        cluster.mend(1, 1, 2, is_forced);
        cluster.run_for(FORGETTING);
        assert_balance(&cluster, &[1], PAYER, balance);
    }
}

/// A fellow is current, so the convicted replica still executes.
#[test]
fn rows_that_have_fitted_before_a_write_are_not_taken_after_it() {
    let mut cluster = funded(unattended(&RANGES));
    cluster.corrupt(1, PAYER, Some("90"));
    cluster.discard_messages(|parcel, message| parcel.to.0 == 1 && is_evaluated(message));
    cluster.begin_move(OPERATOR, 1, 1, 7);
    cluster.run_until(|cluster| objection(cluster, 1).is_some());
    let since = cluster.map().range(RangeId(1)).unwrap().movement.as_ref().unwrap().since;
    cluster.propose(OPERATOR, Change::Cancel(RangeId(1), since));
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    let mend = cluster.plan_mend(1, 1, 2);
    assert_eq!(mend.rows.len(), 1);
    put(&mut cluster, PAYER, "3");
    cluster.give_mend(1, mend);
    cluster.run_for(ms(100));
    assert_balance(&cluster, &[1], PAYER, "3");
}

/// The lost row is the payee's, and the wrong replica has credited it for a payment that the other has declined.
#[test]
fn a_bad_block_takes_no_row_that_a_wrong_replica_has_changed() {
    let mut cluster = with_a_wrong_balance_on(1);
    cluster.expect_to_differ(2);
    cluster.kill(3);
    begin_to_pay(&mut cluster, 11, "k0/x1", 50);
    await_halt(&mut cluster, 2);
    cluster.stop(2);
    cluster.lose_keys(2, "k0/x", "k0/y");
    cluster.start(2);
    await_halt(&mut cluster, 2);
    assert!(cluster.plan_mend(1, 2, 1).rows.is_empty());
}

#[test]
fn a_mend_is_counted() {
    let mut cluster = with_a_wrong_spare(Some("90"));
    cluster.mend(1, 1, 3, false);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.count(Event::Mended), 1);
}

/// The giver has never had the row. A mend of no rows would end the conviction, and the next credit would be added to nothing.
#[test]
fn a_missing_row_is_not_mended_from_a_store_that_lacks_it_too() {
    let mut cluster = with_a_wrong_spare(None);
    assert!(cluster.plan_mend(1, 1, 4).spans.is_empty());
}
