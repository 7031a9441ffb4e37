//! W9: what a replica said before it was outvoted is not believed afterwards.

use tessera_sim::RuleId;

use super::secondhand::copy_1_to_3;
use super::*;

/// Only the wrong part of 1 reaches the coordinator. 3 is behind, and outvotes 1 by its old row. Then 2 dies.
fn outvote_during(versions: Versions, call: fn(&mut Script) -> usize, restarts: bool) -> Option<Answer> {
    let cluster = Script::with(Plan { versions, ..unattended_plan(&RANGES) });
    let (mut cluster, call) = outvote_by_an_old_row(cluster, call, restarts);
    assert!(cluster.reply(call).is_none());
    cluster.kill(2);
    cluster.await_reply(call).ok()
}

fn outvote_by_an_old_row(cluster: Script, call: fn(&mut Script) -> usize, restarts: bool) -> (Script, usize) {
    let mut cluster = funded(cluster);
    (1..=3).for_each(|machine| cluster.expect_to_differ(machine));
    cluster.kill(3);
    cluster.propose(OPERATOR, Change::Split(Key::new("k0/b")));
    cluster.run_for(FORGETTING * 3);
    cluster.plant(1, PAYER, Some("90"));
    cluster.discard_messages(|parcel, message| {
        let is_word =
            is_evaluated(message) || matches!(message, Message::Proposer(_, ToProposer::Applied(_)));
        parcel.from.0 == 2 && is_word || asks_for_help(message)
    });
    let call = call(&mut cluster);
    cluster.run_until(|cluster| cluster.count(Event::ChecksDiffer) > 0);
    cluster.start(3);
    cluster.run_until(|cluster| cluster.count(Event::Outvoted) > 0);
    if restarts {
        cluster.kill(3);
        cluster.start(3);
        cluster.run_for(ms(100));
    }
    (cluster, call)
}

#[test]
fn no_read_gives_the_row_of_a_replica_that_is_outvoted_meanwhile() {
    for versions in SERVED {
        for restarts in [false, true] {
            let read = |cluster: &mut Script| cluster.get(11, &[PAYER, PAYEE]);
            if let Some(Answer::Ran { results, .. }) = outvote_during(versions, read, restarts) {
                assert_eq!(results[0].entries[0].1.value, Value::new("10"));
            }
        }
    }
}

#[test]
fn no_write_gets_the_verdict_of_a_replica_that_is_outvoted_meanwhile() {
    for versions in SERVED {
        for restarts in [false, true] {
            let overdraft = |cluster: &mut Script| begin_to_pay(cluster, 11, "k0/adam", 50);
            if let Some(Answer::Ran { outcome, .. }) = outvote_during(versions, overdraft, restarts) {
                assert_eq!(Some(outcome.verdict), DECLINED);
            }
        }
    }
}

pub(super) fn cut_from_the_payee(cluster: &mut Script, machine: u32) -> RuleId {
    cluster.discard_messages(move |parcel, message| {
        parcel.from.0 == machine && RANGES[1].contains(&parcel.to.0) && matches!(message, Message::Share(..))
    })
}

/// The payee's range has heard only the wrong replica, and does not hear it take that back.
#[test]
fn no_other_range_goes_by_a_replica_that_is_outvoted_meanwhile() {
    let overdraft = |cluster: &mut Script| {
        cut_from_the_payee(cluster, 2);
        let call = begin_to_pay(cluster, 11, PAYEE, 50);
        cluster.run_for(AT_ONCE);
        cut_from_the_payee(cluster, 1);
        call
    };
    for restarts in [false, true] {
        let (mut cluster, _) = outvote_by_an_old_row(unattended_and_direct(&RANGES), overdraft, restarts);
        cluster.kill(2);
        cluster.run_for(FORGETTING * 3);
        assert_balance(&cluster, RANGES[1], PAYEE, "0");
        cluster.lift_all();
        cluster.start(2);
        cluster.run_for(FORGETTING * 5);
        assert_eq!([PAYER, PAYEE].map(|key| cluster.read(11, key)), ["10", "0"]);
    }
}

/// The wrong replica dies before it can take its word back, and 3 has only a copy to go by.
#[test]
fn a_replica_that_a_majority_has_borne_out_is_believed_against_one_that_is_gone() {
    let overdraft = |cluster: &mut Script| {
        let call = begin_to_pay(cluster, 11, PAYEE, 50);
        cluster.run_for(AT_ONCE);
        cut_from_the_payee(cluster, 1);
        call
    };
    let (mut cluster, _) = outvote_by_an_old_row(unattended_and_direct(&RANGES), overdraft, false);
    cluster.destroy(1);
    cluster.lift_all();
    cluster.run_for(FORGETTING * 5);
    assert_eq!([PAYER, PAYEE].map(|key| cluster.read(11, key)), ["10", "0"]);
}

/// 1 has a wrong balance. 7 is to replace 3, which is gone, and has a copy of this source that it cannot compare.
fn overdraw_beside_a_learner(versions: Versions, source: u32) -> (Script, RuleId) {
    let mut cluster = funded(Script::with(Plan { versions, ..unattended_plan(&RANGES).without_delegates() }));
    [1, 2, 7].into_iter().for_each(|machine| cluster.expect_to_differ(machine));
    cluster.destroy(3);
    cluster.plant(1, PAYER, Some("90"));
    let checks = cluster.discard_messages(move |parcel, message| match message {
        _ if ![1, 2, 7].contains(&parcel.to.0) => false,
        Message::Range(_, ToRange::WantCopy(_)) => parcel.to.0 != source,
        Message::Range(_, ToRange::WideChecks(_)) | Message::Share(_, ToShare::Found(_)) => true,
        _ => parcel.from.0 == 7 && matches!(message, Message::Share(_, ToShare::PreAccept(_))),
    });
    cluster.begin_move(OPERATOR, 1, 3, 7);
    cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) > 0);
    cluster.run_for(ms(100));
    begin_to_pay(&mut cluster, 11, PAYEE, 50);
    cluster.run_for(AT_ONCE);
    (cluster, checks)
}

/// The restart costs 2 a part of its check, so keeping 7 outvotes it too. It takes its right word back before 1 does.
#[test]
fn a_word_that_is_taken_back_lets_nobody_go_by_another_outvoted_replica() {
    let (mut cluster, checks) = overdraw_beside_a_learner(Versions::Newest, 2);
    cut_from_the_payee(&mut cluster, 7);
    cluster.run_for(ms(600));
    cluster.kill(2);
    cluster.start(2);
    cluster.run_for(ms(100));
    cluster.lift(checks);
    await_halt(&mut cluster, 7);
    cut_from_the_payee(&mut cluster, 1);
    cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.overrule(7, Overrule::KeepRows(RangeId(1)));
    cluster.run_until(|cluster| cluster.count(Event::Outvoted) == 2);
    assert_no_money_is_made(cluster);
}

/// The learner has told the payee's range what the wrong replica has, and is gone before it can take that back.
#[test]
fn the_word_of_a_replica_that_has_left_holds_up_no_other_range() {
    for versions in SERVED {
        let (mut cluster, checks) = overdraw_beside_a_learner(versions, 1);
        cluster.run_for(ms(2500));
        cut_from_the_payee(&mut cluster, 7);
        let since = cluster.map().range(RangeId(1)).unwrap().movement.as_ref().unwrap().since;
        cluster.propose(OPERATOR, Change::Cancel(RangeId(1), since));
        cluster.run_until(|cluster| cluster.map().moving().next().is_none());
        cluster.lift(checks);
        await_halt(&mut cluster, 2);
        cluster.overrule(2, Overrule::KeepRows(RangeId(1)));
        cluster.run_for(FORGETTING * 5);
        assert_eq!([PAYER, PAYEE].map(|key| cluster.read(11, key)), ["10", "0"]);
    }
}

/// 3 has copied the wrong balance of 1, and no page shows that until the rule is lifted.
pub(super) fn copy_the_wrong_balance() -> (Script, RuleId) {
    let mut cluster = funded(unattended_and_direct(&RANGES));
    cluster.plant(1, PAYER, Some("90"));
    copy_1_to_3(&mut cluster, false);
    assert_balance(&cluster, &[3], PAYER, "90");
    // This changes no value. It tells the store's monitor that a repair may undo writes there.
    cluster.plant(3, PAYER, Some("90"));
    let pages = cluster.discard_messages(|parcel, message| parcel.to.0 <= 3 && is_evaluated(message));
    cluster.start(2);
    cluster.run_for(ms(500));
    (cluster, pages)
}

/// 1 and 3 apply the last payment, which on 2 waits for the payee's range to believe it.
fn overdraw_on_two_replicas() -> Script {
    let (mut cluster, pages) = copy_the_wrong_balance();
    let (guards, operations) = payment(Operation::Add, PAYEE, 50);
    cluster.write(11, guards, operations);
    for payee in [PAYEE, "k0/a-near"] {
        cluster.run_for(AT_ONCE);
        begin_to_pay(&mut cluster, 11, payee, 6);
    }
    await_halt(&mut cluster, 2);
    cluster.lift(pages);
    cluster
}

#[test]
fn the_replica_that_is_kept_is_believed_once_both_others_have_taken_their_words_back() {
    let mut cluster = overdraw_on_two_replicas();
    cluster.overrule(2, Overrule::KeepRows(RangeId(1)));
    cluster.run_for(FORGETTING * 5);
    assert_balance(&cluster, RANGES[1], PAYEE, "6");
    assert_balance(&cluster, RANGES[0], PAYER, "4");
}

#[test]
fn one_of_two_wrong_replicas_takes_back_only_its_own_word() {
    for (unheard, kept_is_heard) in [(1, true), (1, false), (3, true), (3, false)] {
        let mut cluster = overdraw_on_two_replicas();
        cut_from_the_payee(&mut cluster, unheard);
        if !kept_is_heard {
            cut_from_the_payee(&mut cluster, 2);
        }
        cluster.overrule(2, Overrule::KeepRows(RangeId(1)));
        cluster.run_for(FORGETTING * 3);
        assert_balance(&cluster, RANGES[1], PAYEE, if kept_is_heard { "6" } else { "0" });
        cluster.lift_all();
        cluster.run_for(FORGETTING * 5);
        assert_balance(&cluster, RANGES[1], PAYEE, "6");
    }
}
