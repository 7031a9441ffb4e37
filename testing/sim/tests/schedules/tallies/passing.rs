//! When one add may pass another, and when it may not. In each story `k0` begins at 100, T comes first and U second.

use super::*;

/// One transaction's use of `k0`: its guards, and what it adds.
type Use<'a> = (&'a [Test], i64);

fn send(cluster: &mut Script, machine: u32, (tests, delta): Use) -> usize {
    let guards = tests.iter().map(|test| Guard { key: Key::new("k0"), test: test.clone() }).collect();
    cluster.write(machine, guards, vec![Operation::QuietAdd(Key::new("k0"), delta)])
}

/// T has committed, but its replicas do not hear so until U has had time to pass. Returns whether it did, and both verdicts.
fn race(first: Use, second: Use) -> (bool, [Verdict; 2]) {
    let mut cluster = bank(&[&[1, 2, 3]], 1 << 20);
    lose_questions_for_early_parts(&mut cluster, 4);
    let doubt = cluster.hold_messages(|parcel, message| parcel.from.0 == 4 && decision(message));
    let first = send(&mut cluster, 4, first);
    cluster.run_for(ms(2));
    let second = send(&mut cluster, 5, second);
    cluster.run_for(ms(10));
    let has_passed = cluster.reply(second).is_some();
    assert_eq!(cluster.reply(first), None);
    cluster.lift(doubt);
    let verdicts = [first, second].map(|call| verdict(&mut cluster, call));
    cluster.finish();
    (has_passed, verdicts)
}

#[test]
fn a_debit_passes_another_if_the_balance_covers_both() {
    assert_eq!(
        race((&[Test::AtLeast(50)], -50), (&[Test::AtLeast(50)], -50)),
        (true, [Verdict::Committed; 2])
    );
}

/// `Q2-own-window-only`.
#[test]
fn a_debit_does_not_pass_a_guard_that_it_would_make_fail() {
    assert_eq!(
        race((&[Test::AtLeast(100)], 1), (&[Test::AtLeast(50)], -50)),
        (false, [Verdict::Committed; 2])
    );
}

/// `Q2-overlooks-debits`.
#[test]
fn two_debits_do_not_both_find_the_whole_balance() {
    let all = (&[Test::AtLeast(100)][..], -100);
    assert_eq!(race(all, all), (false, [Verdict::Committed, Verdict::GuardFailed(0)]));
}

/// `Q2-net-sum`.
#[test]
fn a_debit_waits_for_a_credit_that_it_depends_on() {
    let debit = (&[Test::AtLeast(120)][..], -120);
    assert_eq!(race((&[], 50), debit), (false, [Verdict::Committed; 2]));
}

/// `Q1-no-overflow`.
#[test]
fn two_credits_that_each_fit_do_not_overflow_together() {
    let credit = (&[][..], i64::MAX - 200);
    assert_eq!(race(credit, credit), (false, [Verdict::Committed, Verdict::OperationFailed(0)]));
}

/// `Q3-commute-in-votes`. T has the lower id, and reaches its replicas only after a client has read U.
#[test]
fn an_add_that_comes_late_gives_the_row_a_new_version() {
    for way in WITH_AND_WITHOUT_WITNESSES {
        let mut cluster = opened(way(plan(&[&[1, 2, 3]])));
        let slow = cluster.hold(|parcel| parcel.from.0 == 4);
        let late = add(&mut cluster, 4, &[("k0", 7)]);
        cluster.run_for(ms(1));
        commit(&mut cluster, 1, &[("k0", 20)]);
        let before = row(&mut cluster, 1, "k0");
        cluster.lift(slow);
        assert_eq!(verdict(&mut cluster, late), Verdict::Committed);
        assert!(row(&mut cluster, 1, "k0").version > before.version);
        cluster.finish();
    }
}

/// `Q2-passes-readers`. R would have T without U, although U could be answered before T has reached its other range.
#[test]
fn an_add_does_not_pass_a_read_that_is_still_in_line() {
    let mut cluster = bank(&[&[1, 2, 3], &[5, 6, 7]], 1 << 20);
    let doubt = leave_in_doubt(&mut cluster);
    let read = cluster.get(4, &["k0"]);
    cluster.run_for(ms(2));
    let behind = add(&mut cluster, 2, &[("k0", 20)]);
    cluster.run_for(ms(8));
    assert_eq!(cluster.reply(behind), None);
    cluster.lift(doubt);
    assert!(cluster.await_reply(read).is_ok());
    cluster.finish();
}

/// `Q4-blocks-without-exceptions`, `Q4-deltas-in-any-order`. T needs 100 and is in doubt. U adds 50, and only therefore can V take 50.
/// U stays unfinished, so the floors cover V alone. A straggler that replayed only V would find T's guard false.
/// W takes the balance near its limit and X takes it back, so that X alone would overflow.
#[test]
fn a_straggler_replays_an_add_only_after_all_that_were_applied_below_it() {
    let mut cluster = opened(Plan {
        backlogs_last: true,
        ..plan(&[&[1, 2, 3], &[5, 6, 7], &[4, 10, 11]]).without_delegates()
    });
    let doubt = leave_in_doubt(&mut cluster);
    let guard = Guard { key: Key::new("k0"), test: Test::AtLeast(100) };
    cluster.write(8, vec![guard], vec![Operation::QuietAdd(Key::new("k1"), 1)]);
    cluster.run_for(ms(2));
    cluster.crash(8);
    commit(&mut cluster, 9, &[("k0.deep", -100)]);
    let away = cluster.isolate(&[3]);
    let unfinished = cluster.discard_messages(|parcel, message| {
        parcel.to.0 <= 3 && matches!(message, Message::Share(_, ToShare::Applied { .. } | ToShare::Over(_)))
    });
    commit(&mut cluster, 9, &[("k0", 50), ("k2", -50)]);
    let debit = send(&mut cluster, 9, (&[Test::AtLeast(50)], -50));
    assert_eq!(verdict(&mut cluster, debit), Verdict::Committed);
    [i64::MAX, -i64::MAX].into_iter().for_each(|delta| commit(&mut cluster, 9, &[("k0.deep", delta)]));
    cluster.run_for(FORGETTING * 2);
    cluster.lift(away);
    cluster.run_until(|cluster| cluster.count(Event::TallyReplayed) > 0);
    let away = cluster.isolate(&[3]);
    cluster.run_for(ms(500));
    assert_eq!((stored(&cluster, 3, "k0"), cluster.count(Event::TallyMisfit)), (Some(100), 0));
    [away, unfinished, doubt].into_iter().for_each(|rule| cluster.lift(rule));
    cluster.finish();
}

/// `Q4-drops-integers`. 1 is short of memory for rows. Its store gets U just after T has been added in memory, under U's version.
#[test]
fn a_sum_is_kept_in_memory_although_the_store_has_its_version() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.unstored_bytes = 64 << 10;
    let mut cluster = opened(plan);
    let call = cluster.write(
        1,
        vec![],
        vec![Operation::Put(Key::new("k0.large"), Value::new("x".repeat(20 << 10)))],
    );
    assert_eq!(verdict(&mut cluster, call), Verdict::Committed);
    cluster.run_for(FORGETTING);
    let [_large_row, doubt] = [6, 4]
        .map(|from| cluster.hold_messages(move |parcel, message| parcel.from.0 == from && decision(message)));
    add(&mut cluster, 4, &[("k0", 7)]);
    cluster.run_for(ms(1));
    cluster.get(6, &["k0.large"]);
    cluster.run_for(ms(2));
    cluster.stall_store(1, ms(15));
    commit(&mut cluster, 1, &[("k0", 20)]);
    commit(&mut cluster, 1, &[("k1", 1)]);
    cluster.run_for(ms(2));
    cluster.stall_journal(1, ms(30));
    cluster.lift(doubt);
    cluster.run_for(ms(15));
    commit(&mut cluster, 2, &[("k0", 1)]);
    cluster.run_for(ms(500));
    assert_eq!(stored(&cluster, 1, "k0"), Some(128));
    cluster.finish();
}

/// `Q5-trusts-blocks`. Only 1 has voted for T. 3 replays U, and hears of T only as an exception to a floor.
#[test]
fn a_version_from_a_block_is_not_read_without_consensus_while_an_add_below_it_is_open() {
    let mut cluster = opened(Plan { backlogs_last: true, ..plan(&[&[1, 2, 3]]) });
    let away = cluster.isolate(&[3]);
    cluster.cut(&[4], &[2]);
    cluster.discard_messages(|_, message| matches!(message, Message::Share(_, ToShare::Prepare(_))));
    add(&mut cluster, 4, &[("k0", 7)]);
    cluster.run_for(ms(1));
    cluster.crash(4);
    commit(&mut cluster, 5, &[("k0", 20)]);
    cluster.run_for(FORGETTING * 2);
    cluster.cut(&[1], &[3]);
    // Its stream would show that 2 has fenced T out.
    cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 3 && matches!(message, Message::Range(_, ToRange::Subscribed { .. }))
    });
    cluster.lift(away);
    // This brings new floors, and with them the news that 3 is behind.
    cluster.get(2, &["k1", "k2"]);
    cluster.run_until(|cluster| stored(cluster, 3, "k0") == Some(120));
    cluster.run_for(ms(500));
    cluster.get(3, &["k0"]);
    cluster.run_for(ms(10));
    assert_eq!([Event::TallyReplayed, Event::ReadTurnedDown].map(|event| cluster.count(event)), [1, 1]);
    cluster.finish();
}

/// `Q5-overlooks-copies`. A copy may bring any adds, and not only those that the read's echoes have told of.
#[test]
fn a_read_goes_by_consensus_if_a_copy_has_come_since_its_probe() {
    let mut cluster = bank(&[&[1, 2, 3]], 0);
    let away = cluster.isolate(&[3]);
    commit(&mut cluster, 5, &[("k0", 20)]);
    cluster.run_for(FORGETTING * 2);
    let news =
        cluster.hold_messages(|parcel, message| parcel.to.0 == 3 && matches!(message, Message::Range(..)));
    cluster.lift(away);
    cluster.run_until(|cluster| !cluster.held(news).is_empty());
    let read = cluster.get(3, &["k0"]);
    cluster.run_for(Duration::from_micros(10));
    cluster.lift(news);
    assert!(cluster.await_reply(read).is_ok());
    assert_eq!([Event::CopyInstalled, Event::ReadTurnedDown].map(|event| cluster.count(event)), [1, 1]);
    cluster.finish();
}

/// `Q2-load-wakes-first`. U is calm behind T on 3, which is still staging a copy that lacks it. The copy then voids the row.
#[test]
fn an_add_that_was_calm_before_a_copy_passes_once_its_row_is_loaded_again() {
    let mut cluster = bank(&[&[1, 2, 3], &[5, 6, 7]], 0);
    leave_in_doubt(&mut cluster);
    cluster.crash(8);
    let away = cluster.isolate(&[3]);
    commit(&mut cluster, 4, &[("k0", 1)]);
    cluster.run_for(FORGETTING * 2);
    let pieces =
        cluster.hold_messages(|_, message| matches!(message, Message::Range(_, ToRange::Piece { .. })));
    cluster.lift(away);
    cluster.run_until(|cluster| !cluster.held(pieces).is_empty());
    cluster.stall_bulk(3, ms(50));
    cluster.lift(pieces);
    cluster.run_for(ms(20));
    commit(&mut cluster, 4, &[("k0", 20)]);
    cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) > 0);
    cluster.run_for(ms(100));
    assert_eq!(stored(&cluster, 3, "k0"), Some(121));
    cluster.finish();
}

/// `k0.new` does not exist, and so many credits to it are in doubt in one attempt.
fn with_a_new_account_in_doubt(versions: Versions, credits: usize) -> Script {
    let mut cluster = opened(Plan { versions, ..plan(&[&[1, 2, 3], &[5, 6, 7]]) });
    cluster.hold(|parcel| (5..=7).contains(&parcel.from.0));
    (0..credits).for_each(|_| _ = add(&mut cluster, 8, &[("k0.new", 7), ("k1", -7)]));
    cluster.run_for(ms(2));
    assert_eq!(cluster.count(Event::Bundle), u64::from(credits > 1));
    cluster.crash(8);
    cluster
}

#[test]
fn a_credit_to_a_new_account_passes_those_in_doubt() {
    for (versions, credits) in SERVED.into_iter().flat_map(|versions| [(versions, 1), (versions, 2)]) {
        let mut cluster = with_a_new_account_in_doubt(versions, credits);
        cluster.run_for(ms(3000));
        let credit = add(&mut cluster, 2, &[("k0.new", 1)]);
        assert!(cluster.await_reply(credit).is_ok());
        cluster.finish();
    }
}

/// `Q2-absent-exists`.
#[test]
fn a_guard_on_existence_waits_for_the_credit_that_may_create_its_account() {
    let mut cluster = with_a_new_account_in_doubt(Versions::Newest, 1);
    let guard = Guard { key: Key::new("k0.new"), test: Test::Exists(true) };
    let call = cluster.write(2, vec![guard], vec![Operation::QuietAdd(Key::new("k0.new"), 1)]);
    cluster.run_for(ms(100));
    assert_eq!(cluster.reply(call), None);
    cluster.finish();
}

/// `Q2-absent-is-not-calm`. 3 finds no row for the bundle, and the others find that of a credit which has passed it.
#[test]
fn a_bundle_has_the_same_part_whether_or_not_a_passer_has_created_its_account() {
    let mut cluster = opened(plan(&[&[1, 2, 3], &[5, 6, 7]]).without_delegates());
    let doubt = cluster
        .hold_messages(|parcel, message| parcel.from.0 >= 5 && parcel.to.0 <= 2 && !pre_accept(message));
    let riders = [(); 2].map(|()| add(&mut cluster, 8, &[("k0.new", 7), ("k1", -7)]));
    cluster.run_for(ms(3));
    commit(&mut cluster, 1, &[("k0.new", 1)]);
    assert!(cluster.count(Event::TallyPassed) > 0 && cluster.reply(riders[0]).is_none());
    cluster.crash(2);
    cluster.lift(doubt);
    assert_eq!(riders.map(|call| verdict(&mut cluster, call)), [Verdict::Committed; 2]);
    cluster.finish();
}
