//! W12: a replica whose rows do not add up is convicted, and its rows then decide. No operator acts here, unless it says so.

use super::seals::credit;
use super::*;

fn is_convicted(cluster: &Script, machine: u32) -> bool {
    cluster.report(machine).ranges.iter().any(|it| !it.broken.is_empty())
}

#[test]
fn one_replica_that_faces_one_needs_no_operator() {
    for (wrong, row) in [(1, Some("90")), (2, Some("90")), (1, Some("4")), (2, None)] {
        let mut cluster = funded(unattended(&RANGES));
        cluster.destroy(3);
        cluster.corrupt(wrong, PAYER, row);
        begin_to_pay(&mut cluster, 11, PAYEE, 50);
        begin_to_pay(&mut cluster, 11, PAYEE, 6);
        cluster.run_for(FORGETTING * 5);
        assert_balance(&cluster, &[1, 2], PAYER, "4");
        assert_eq!(cluster.read(11, PAYEE), "6");
        assert!(!is_convicted(&cluster, wrong));
    }
}

/// A dispute names only the first few keys of its attempt.
#[test]
fn a_dispute_finds_a_wrong_row_that_it_does_not_name() {
    let mut cluster = funded(unattended(&RANGES));
    let keys = || (0..40).map(|number| format!("k0/b/{number:02}"));
    credit(&mut cluster, keys());
    cluster.run_for(FORGETTING * 3);
    cluster.destroy(3);
    cluster.corrupt(1, "k0/b/39", Some("90"));
    credit(&mut cluster, keys());
    cluster.run_for(FORGETTING * 5);
    assert_balance(&cluster, &[1, 2], "k0/b/39", "2");
}

#[test]
fn the_repair_of_a_dead_replica_beside_a_wrong_one_needs_no_operator() {
    for wrong in [1, 2] {
        let mut cluster = funded(unattended(&RANGES));
        cluster.corrupt(wrong, PAYER, Some("90"));
        cluster.destroy(3);
        move_range(&mut cluster, 1, 3, 7);
        cluster.run_for(FORGETTING * 5);
        assert_balance(&cluster, &[1, 2, 7], PAYER, "10");
    }
}

/// Each passes a proof of the other's broken stretch, but fails that of the attempt's keys.
#[test]
fn two_replicas_that_both_fail_and_differ_halt_their_range() {
    let mut cluster = funded(unattended(&RANGES));
    cluster.destroy(3);
    cluster.corrupt(1, PAYER, Some("90"));
    cluster.corrupt(2, PAYER, Some("80"));
    begin_to_pay(&mut cluster, 11, PAYEE, 1);
    await_halt(&mut cluster, 1);
    cluster.run_for(FORGETTING * 3);
    assert_eq!([Event::Outvoted, Event::SealedAnew].map(|it| cluster.count(it)), [0, 0]);
}

/// The seals of all replicas are wrong, at the same row or each at another, and the range is moved under load.
#[test]
fn seals_that_are_all_wrong_stop_no_range() {
    for (keys, dead) in [([0, 0, 0], false), ([0, 20, 39], false), ([0, 39, 20], true)] {
        let mut cluster = funded(unattended(&RANGES));
        credit(&mut cluster, (0..40).map(|number| format!("k0/b/{number:02}")));
        cluster.run_for(FORGETTING * 3);
        (1..).zip(keys).for_each(|(machine, key)| cluster.spoil_seal(machine, &format!("k0/b/{key:02}")));
        if dead {
            cluster.destroy(3);
        }
        cluster.begin_move(OPERATOR, 1, 3, 7);
        while cluster.map().moving().next().is_some() {
            assert_eq!(pay(&mut cluster, 11, PAYEE, 0), COMMITTED);
            cluster.run_for(ms(20));
            assert!(cluster.count(Event::CopyAbandoned) < 20, "the move never ends");
        }
        assert!(cluster.count(Event::SealedAnew) > 0);
        assert_eq!([Event::Outvoted, Event::CopyInstalled].map(|it| cluster.count(it)), [0, 1]);
    }
}

/// The other three can give no page until they have had a copy.
#[test]
fn two_of_five_replicas_whose_seals_are_wrong_seal_anew() {
    Script::with_and_without_early_parts(|| {
        let mut cluster = funded(unattended(&[&[1, 2, 3, 4, 5]]));
        [1, 2].into_iter().for_each(|machine| cluster.spoil_seal(machine, PAYER));
        let no_copy = cluster.discard_messages(|_, message| asks_for_help(message));
        for machine in 3..=5 {
            cluster.stop(machine);
            cluster.lose_rows(machine, 1);
            cluster.start(machine);
            cluster.run_for(ms(500));
        }
        cluster.lift(no_copy);
        cluster.run_for(FORGETTING * 5);
        assert_balance(&cluster, &[1, 2, 3, 4, 5], PAYER, "10");
    });
}

/// 3 has missed a split, and has lost its rows. It asks 1 for a copy, and 2 has just gone down.
fn convicted_alone(go_wrong: fn(&mut Script)) -> Script {
    let mut cluster = funded(unattended(&RANGES));
    cluster.kill(3);
    cluster.propose(OPERATOR, Change::Split(Key::new("k0/b")));
    cluster.run_for(FORGETTING * 3);
    cluster.lose_keys(3, "k0/a", "k0/b");
    go_wrong(&mut cluster);
    let silence = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.start(3);
    cluster.run_for(ms(500));
    cluster.kill(2);
    cluster.run_for(ms(1000));
    cluster.lift(silence);
    cluster.run_until(|cluster| is_convicted(cluster, 1));
    cluster
}

fn with_90_alone() -> Script {
    convicted_alone(|cluster| cluster.corrupt(1, PAYER, Some("90")))
}

#[test]
fn a_convicted_replica_without_a_current_fellow_stops_until_one_returns() {
    for restarts in 0..3 {
        let mut cluster = with_90_alone();
        cluster.discard_messages(|parcel, message| parcel.to.0 == 1 && asks_for_help(message));
        for _ in 0..restarts {
            cluster.run_for(FORGETTING);
            cluster.kill(1);
            cluster.start(1);
        }
        let parts = cluster.hold_messages(|parcel, message| parcel.from.0 == 1 && is_evaluated(message));
        assert_ne!(pay(&mut cluster, 11, PAYEE, 50), COMMITTED);
        await_halt(&mut cluster, 1);
        assert!(cluster.held(parts).is_empty(), "it has evaluated the payment");
        cluster.lift_all();
        cluster.start(2);
        cluster.run_for(FORGETTING * 8);
        assert_balance(&cluster, RANGES[0], PAYER, "10");
        assert_no_money_is_made(cluster);
    }
}

/// Its other stretches add up, but may have what was made of the wrong row.
#[test]
fn a_convicted_replica_gives_no_copy_and_marks_no_log() {
    for wrong in 1..=3 {
        let mut cluster = funded(unattended(&RANGES));
        credit(&mut cluster, (0..40).map(|number| format!("k0/b/{number:02}")));
        cluster.start_backup(OPERATOR, ms(500));
        cluster.run_for(FORGETTING * 3);
        cluster.corrupt(wrong, PAYER, Some("90"));
        cluster.discard_messages(|parcel, message| parcel.to.0 <= 3 && is_evaluated(message));
        cluster.begin_move(OPERATOR, 1, wrong, 7);
        cluster.run_until(|cluster| is_convicted(cluster, wrong));
        cluster.run_for(ms(50));
        let (shipments, chunks) = (cluster.shipments(wrong), cluster.count(Event::ProofFailed));
        let pieces = cluster.hold_messages(move |parcel, message| {
            parcel.from.0 == wrong && matches!(message, Message::Range(_, ToRange::Piece { .. }))
        });
        cluster.run_for(ms(3000));
        assert!(cluster.held(pieces).is_empty() && cluster.count(Event::ProofFailed) == chunks);
        assert!(cluster.shipments(wrong) <= shipments + 1);
    }
}

#[test]
fn an_operator_who_keeps_a_convicted_replica_has_it_sealed_anew() {
    let mut cluster = convicted_alone(|cluster| cluster.spoil_seal(1, PAYER));
    await_halt(&mut cluster, 1);
    cluster.overrule(1, Overrule::KeepRowsByForce(RangeId(1)));
    cluster.run_for(FORGETTING * 3);
    assert_balance(&cluster, &[1, 3], PAYER, "10");
    assert_eq!(pay(&mut cluster, 11, PAYEE, 1), COMMITTED);
}

#[test]
fn a_conviction_outlasts_a_split() {
    let mut cluster = funded(unattended(&RANGES));
    cluster.corrupt(1, PAYER, Some("90"));
    let pages = cluster.discard_messages(|parcel, message| parcel.to.0 == 1 && is_evaluated(message));
    cluster.begin_move(OPERATOR, 1, 1, 7);
    cluster.run_until(|cluster| is_convicted(cluster, 1));
    let since = cluster.map().range(RangeId(1)).unwrap().movement.as_ref().unwrap().since;
    cluster.propose(OPERATOR, Change::Cancel(RangeId(1), since));
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    cluster.propose(OPERATOR, Change::Split(Key::new("k0/ab")));
    cluster.run_for(FORGETTING);
    cluster.lift(pages);
    cluster.run_for(ms(60_000));
    assert_balance(&cluster, RANGES[0], PAYER, "10");
}

/// W10 would keep the wrong row, and the copy would then seal it.
#[test]
fn a_copy_spares_no_row_of_a_stretch_that_does_not_add_up() {
    let mut cluster = with_90_alone();
    cluster.discard_messages(|parcel, message| parcel.to.0 <= 3 && is_evaluated(message));
    let absence = cluster.isolate(&[1]);
    cluster.start(2);
    cluster.run_for(FORGETTING * 5);
    cluster.propose(OPERATOR, Change::Split(Key::new("k0/az")));
    cluster.run_for(FORGETTING * 3);
    cluster.lift(absence);
    cluster.run_for(FORGETTING * 3);
    assert_balance(&cluster, &[1], PAYER, "10");
    assert_eq!(cluster.count(Event::Outvoted), 0);
}

/// Only the wrong part of 1 reaches the coordinator. 3 returns once 1 has given way, and 2 then dies.
#[test]
fn a_replica_that_has_missed_a_dispute_does_not_abstain_from_its_attempt() {
    let mut cluster = funded(unattended(&RANGES));
    cluster.expect_to_differ(2);
    cluster.kill(3);
    cluster.propose(OPERATOR, Change::Split(Key::new("k0/b")));
    cluster.run_for(FORGETTING * 3);
    cluster.corrupt(1, PAYER, Some("90"));
    cluster.discard_messages(|parcel, message| {
        let is_word =
            is_evaluated(message) || matches!(message, Message::Proposer(_, ToProposer::Applied(_)));
        parcel.from.0 == 2 && is_word || asks_for_help(message)
    });
    let overdraft = begin_to_pay(&mut cluster, 11, "k0/adam", 50);
    cluster.run_until(|cluster| cluster.count(Event::Outvoted) > 0);
    cluster.run_for(ms(100));
    cluster.start(3);
    cluster.run_for(ms(100));
    cluster.kill(2);
    assert_ne!(verdict(&mut cluster, overdraft), COMMITTED);
}

/// 2 returns, so that 1 executes again, and loses power just as 1 has given its part. 3 abstains.
fn pays_as_its_only_fellow_dies(cluster: &mut Script, payee: &str, amount: i64) -> Option<Verdict> {
    cluster.discard_messages(|parcel, message| {
        asks_for_help(message) || parcel.to.0 <= 3 && is_evaluated(message)
    });
    cluster.start(2);
    cluster.run_for(ms(1500));
    assert!(is_convicted(cluster, 1) && replica(cluster, 1).unwrap().condition == Condition::Current);
    let parts = cluster.hold_messages(|parcel, message| parcel.to.0 == 11 && is_evaluated(message));
    let silence = cluster.discard_messages(|parcel, message| {
        parcel.from.0 == 2 && (is_part(message) || is_evaluated(message) || is_ruling(message))
    });
    let call = begin_to_pay(cluster, 11, payee, amount);
    cluster.run_until(|cluster| cluster.held(parts).iter().any(|parcel| parcel.from.0 == 1));
    cluster.crash(2);
    [parts, silence].into_iter().for_each(|rule| cluster.lift(rule));
    verdict(cluster, call)
}

#[test]
fn a_convicted_replica_is_not_believed_alone() {
    for payee in [PAYEE, "k0/adam"] {
        let mut cluster = with_90_alone();
        assert_eq!(pays_as_its_only_fellow_dies(&mut cluster, payee, 50), None, "to {payee}");
        cluster.lift_all();
        cluster.start(2);
        cluster.run_for(FORGETTING * 8);
        assert_balance(&cluster, RANGES[0], PAYER, "10");
        assert_no_money_is_made(cluster);
    }
}

#[test]
fn a_replica_that_is_sealed_anew_is_believed_alone_again() {
    let mut cluster = convicted_alone(|cluster| cluster.spoil_seal(1, PAYER));
    pays_as_its_only_fellow_dies(&mut cluster, PAYEE, 4);
    await_halt(&mut cluster, 1);
    cluster.overrule(1, Overrule::KeepRowsByForce(RangeId(1)));
    cluster.run_for(FORGETTING * 3);
    assert_balance(&cluster, RANGES[1], PAYEE, "4");
}
