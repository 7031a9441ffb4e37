//! A row with a lifetime is never gone early, and never comes back (L1 to L7). The reference model judges every answer.

mod order;
mod recoveries;

use tessera_model::{
    Answer, Failure, Guard, Key, Lifetime, Operation, Scan, Span, Test, Timestamp, Value, Verdict,
};
use tessera_sim::{Fault, RuleId, Versions};

use super::*;

const RETENTION: Duration = ms(2560);
const YEAR_MS: i64 = 365 * 24 * 3_600_000;

fn ageing(ranges: &[&[u32]]) -> Script {
    ageing_under(Versions::Newest, ranges)
}

fn ageing_under(versions: Versions, ranges: &[&[u32]]) -> Script {
    let mut plan = Plan { versions, tallies: true, zones: 3, ..plan(ranges) };
    plan.faults.push((Fault::ShortRetention, 0));
    plan.settings.retention = RETENTION;
    plan.limits.checkpoint_bytes = 2 << 10;
    Script::with(plan.without_delegates())
}

fn verdict(cluster: &mut Script, call: usize) -> Verdict {
    match cluster.await_reply(call).expect("nothing has failed") {
        Answer::Ran { outcome, .. } | Answer::Recorded(outcome) => outcome.verdict,
        Answer::NotSeen => unreachable!(),
    }
}

fn run(cluster: &mut Script, operation: Operation) -> Verdict {
    let call = cluster.write(1, vec![], vec![operation]);
    verdict(cluster, call)
}

/// Returns when it goes.
fn put(cluster: &mut Script, key: &str, lifetime: Lifetime) -> Timestamp {
    let put = Operation::TimedPut(Key::new(key), Value::new("7"), lifetime);
    let call = cluster.write(1, vec![], vec![put, Operation::Get(Key::new(key))]);
    let Ok(Answer::Ran { results, .. }) = cluster.await_reply(call) else { panic!("it has not run") };
    results[1].entries[0].1.expiry.time()
}

fn put_briefly(cluster: &mut Script, key: &str, ms: u64) -> Timestamp {
    put(cluster, key, Lifetime::Until(cluster.true_time().0 / 1_000_000 + ms))
}

fn run_to(cluster: &mut Script, time: Timestamp) {
    cluster.run_for(Duration::from_nanos(time.0 - cluster.true_time().0));
}

/// Whether a read by consensus finds it.
fn is_found(cluster: &mut Script, machine: u32, key: &str) -> bool {
    let call = cluster.get(machine, &[key, "k0.other"]);
    has_row(cluster, call)
}

fn has_row(cluster: &mut Script, call: usize) -> bool {
    let Ok(Answer::Ran { results, .. }) = cluster.await_reply(call) else { panic!("it has not run") };
    !results[0].entries.is_empty()
}

/// Brings on fences and checkpoints, by which stores learn of the horizon.
fn keep_busy(cluster: &mut Script, length: Duration) {
    for number in 0..length.as_millis() / 50 {
        run(cluster, Operation::Put(Key::new("k0.busy"), Value::new(number.to_string())));
        cluster.run_for(ms(50));
    }
}

#[test]
fn a_row_goes_soon_after_its_lifetime_and_then_leaves_every_store_of_its_idle_range() {
    let mut cluster = ageing(&[&[1, 2, 3]]);
    let began = cluster.true_time();
    let expiry = put(&mut cluster, "k0", Lifetime::For(1000));
    assert!((began + ms(6000)..began + ms(6100)).contains(&expiry));
    run_to(&mut cluster, expiry - ms(50));
    assert!(cluster.read(2, "k0") == "7" && is_found(&mut cluster, 4, "k0"));
    run_to(&mut cluster, expiry + ms(1));
    assert!(cluster.read(2, "k0").is_empty() && !is_found(&mut cluster, 4, "k0"));
    let scan = Scan { span: Span::of_prefix(b"k0"), limit: 50, reverse: false };
    let call = cluster.write(4, vec![], vec![Operation::Delete(Key::new("k0.other")), Operation::Scan(scan)]);
    assert_eq!(verdict(&mut cluster, call), Verdict::Committed);
    cluster.run_for(RETENTION * 3);
    assert_eq!([1, 2, 3].map(|machine| cluster.stored_value(machine, "k0")), [None, None, None]);
    cluster.finish();
}

#[test]
fn nothing_is_added_to_a_row_that_will_go_and_a_plain_put_keeps_it() {
    let mut cluster = ageing(&[&[1, 2, 3]]);
    put_briefly(&mut cluster, "k0.kept", 500);
    let (expiry, key) = (put_briefly(&mut cluster, "k0", 500), || Key::new("k0"));
    for operation in
        [Operation::Add(key(), 1), Operation::QuietAdd(key(), 1), Operation::Append(key(), Value::new("1"))]
    {
        assert_eq!(run(&mut cluster, operation), Verdict::OperationFailed(0));
    }
    run(&mut cluster, Operation::Put(Key::new("k0.kept"), Value::new("8")));
    run_to(&mut cluster, expiry + ms(1));
    let away = cluster.isolate(&[3]);
    assert_eq!(run(&mut cluster, Operation::QuietAdd(key(), 1)), Verdict::Committed);
    cluster.run_for(ms(1500));
    cluster.lift(away);
    keep_busy(&mut cluster, RETENTION * 3);
    assert_eq!([cluster.read(1, "k0"), cluster.read(1, "k0.kept")], ["1", "8"]);
    cluster.finish();
}

#[test]
fn no_row_goes_when_one_clock_or_all_jump_by_a_year() {
    for machines in [1..=1, 1..=OPERATOR] {
        let mut cluster = ageing(&[&[1, 2, 3]]);
        put(&mut cluster, "k0", Lifetime::For(30_000));
        machines.for_each(|machine| cluster.set_clock(machine, YEAR_MS));
        cluster.run_for(ms(20_000));
        assert!(cluster.read(1, "k0") == "7" && is_found(&mut cluster, 4, "k0"));
        cluster.run_for(ms(17_000));
        assert!(cluster.read(1, "k0").is_empty() && !is_found(&mut cluster, 4, "k0"));
    }
}

/// Only the system range is busy meanwhile, so the timestamps of the other do not jump with the clocks.
#[test]
fn a_row_goes_on_time_in_a_range_that_was_idle_through_a_brief_jump_of_all_clocks() {
    let mut cluster = ageing(&[&[5, 6, 7]]);
    cluster.run_for(ms(2000));
    for (ahead_ms, length) in [(3_600_000, ms(4000)), (0, ms(6000))] {
        (1..=OPERATOR).for_each(|machine| cluster.set_clock(machine, ahead_ms));
        cluster.run_for(length);
    }
    let due = cluster.true_time() + ms(1000);
    assert!(cluster.map().calendar().unwrap().settled_until() > due + ms(60_000), "the steps do not lead");
    let put = Operation::TimedPut(Key::new("k0"), Value::new("7"), Lifetime::Until(due.0 / 1_000_000));
    let call = cluster.write(5, vec![], vec![put]);
    assert_eq!(verdict(&mut cluster, call), Verdict::Committed);
    assert!(cluster.report(5).clock.unwrap().timestamps < due, "the range's timestamps lead");
    assert!(is_found(&mut cluster, 5, "k0"));
    run_to(&mut cluster, due + ms(1500));
    assert!(!is_found(&mut cluster, 5, "k0"));
}

#[test]
fn a_coordinator_with_a_slow_clock_does_not_bring_a_row_back() {
    let mut cluster = ageing(&[&[1, 2, 3]]);
    cluster.set_clock(4, 1500);
    let expiry = put_briefly(&mut cluster, "k0", 3000);
    run_to(&mut cluster, expiry - ms(1000));
    let unaware = cluster.hold(|parcel| parcel.to.0 == 5);
    assert!(!is_found(&mut cluster, 4, "k0"), "its clock is ahead");
    let (read, lone) = (cluster.get(5, &["k0", "k0.other"]), cluster.get(1, &["k0"]));
    cluster.lift(unaware);
    assert!(!has_row(&mut cluster, read) && !has_row(&mut cluster, lone));
    cluster.finish();
}

/// The clocks are ahead, so the horizon alone decides. Under version 10, each of its steps counts at once.
#[test]
fn nor_does_one_with_an_old_map() {
    let mut cluster = ageing_under(Versions::Previous, &[&[1, 2, 3]]);
    let expiry = put(&mut cluster, "k0", Lifetime::For(10_000));
    (1..=OPERATOR).for_each(|machine| cluster.set_clock(machine, YEAR_MS));
    let limit = |cluster: &Script| cluster.map().age_at(Timestamp::MAX).0;
    cluster.run_until(|cluster| limit(cluster) + ms(700) > expiry);
    assert!(is_found(&mut cluster, 5, "k0"));
    let unaware = cluster.hold(|parcel| parcel.to.0 == 5);
    cluster.run_until(|cluster| limit(cluster) >= expiry);
    cluster.run_until(|cluster| {
        cluster.node(OPERATOR).map().is_some_and(|map| map.epoch() == cluster.map().epoch())
    });
    assert!(!is_found(&mut cluster, OPERATOR, "k0"));
    let read = cluster.get(5, &["k0", "k0.other"]);
    cluster.run_for(ms(5));
    cluster.lift(unaware);
    assert!(!has_row(&mut cluster, read));
}

#[test]
fn nor_does_one_that_has_missed_a_step_for_longer_than_its_notice() {
    let mut cluster = ageing(&[&[1, 2, 3]]);
    let expiry = put(&mut cluster, "k0", Lifetime::For(10_000));
    (1..=OPERATOR).for_each(|machine| cluster.set_clock(machine, YEAR_MS));
    cluster.run_until(|cluster| cluster.map().age_at(Timestamp::MAX).0 + ms(700) > expiry);
    assert!(is_found(&mut cluster, 5, "k0"));
    let unaware = cluster.hold(|parcel| parcel.to.0 == 5);
    cluster.run_until(|cluster| cluster.map().age_at(Timestamp::MAX).0 >= expiry);
    cluster.run_for(ms(3100));
    assert!(!is_found(&mut cluster, OPERATOR, "k0"));
    assert!(cluster.node(5).map().unwrap().age_at(Timestamp::MAX).0 < expiry);
    let read = cluster.get(5, &["k0", "k0.other"]);
    cluster.run_for(ms(5));
    cluster.lift(unaware);
    assert!(!has_row(&mut cluster, read));
}

/// It was committed in the row's lifetime, but stands behind a transfer that is stuck. After a restart the row can come only
/// from the store. Its id has its home in another range, and so keeps nothing here.
#[test]
fn a_row_is_kept_for_an_attempt_that_is_stuck_from_before_it_went() {
    let mut cluster = ageing(&[&[1, 2, 3], &[5, 6, 7]]);
    put_briefly(&mut cluster, "k0.timed", 500);
    let stuck = cluster.withhold(7, &[1, 2, 3], |message| {
        !matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }))
    });
    let both = || ["k1", "k0"].map(|key| Operation::Put(Key::new(key), Value::new("1"))).into();
    let first = cluster.write(7, vec![], both());
    assert_eq!(verdict(&mut cluster, first), Verdict::Committed);
    let guard = Guard { key: Key::new("k0.timed"), test: Test::Exists(true) };
    cluster.write(
        4,
        vec![guard],
        vec![Operation::Put(Key::new("k1.home"), Value::new("2")), Operation::Delete(Key::new("k0"))],
    );
    keep_busy(&mut cluster, RETENTION * 6);
    assert!((1..=3).all(|machine| cluster.stored_value(machine, "k0.timed").is_some()));
    restart(&mut cluster, &[1, 2, 3]);
    cluster.lift(stuck);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.read(1, "k0"), "");
    cluster.finish();
}

/// The straggler has the row from before it got a lifetime, and the source's add has met no row.
#[test]
fn a_copy_does_not_take_a_row_that_has_gone_for_a_lost_one() {
    let mut plan = Plan { tallies: true, ..plan(&[&[1, 2, 3]]) };
    plan.faults.push((Fault::ShortRetention, 0));
    (plan.settings.retention, plan.limits.checkpoint_bytes, plan.backlog_bytes) = (RETENTION, 2 << 10, 0);
    let mut cluster = Script::with(plan);
    ["k0", "k0.gone"]
        .into_iter()
        .for_each(|key| _ = run(&mut cluster, Operation::Put(Key::new(key), 100.into())));
    cluster.run_for(FORGETTING);
    cluster.crash(3);
    ["k0", "k0.gone"].into_iter().for_each(|key| _ = put_briefly(&mut cluster, key, 100));
    keep_busy(&mut cluster, RETENTION * 6);
    assert_eq!(cluster.stored_value(1, "k0"), None);
    run(&mut cluster, Operation::QuietAdd(Key::new("k0"), 1));
    cluster.run_for(FORGETTING);
    cluster.start(3);
    cluster.finish();
}

#[test]
fn lifetimes_are_refused_until_the_upgrade_is_finalized() {
    let mut cluster =
        Script::with(Plan { versions: Versions::FromNine, tallies: true, ..plan(&[&[1, 2, 3]]) });
    let call = cluster.write(
        1,
        vec![],
        vec![Operation::TimedPut(Key::new("k0"), Value::new("7"), Lifetime::For(9))],
    );
    assert_eq!(cluster.await_reply(call), Err(Failure::NoLifetimes));
}

/// With the default retention, the next tick is minutes away.
#[test]
fn a_put_whose_expiry_has_passed_deletes_its_key() {
    let mut cluster = Script::with(Plan { tallies: true, ..plan(&[&[1, 2, 3]]) });
    run(&mut cluster, Operation::Put(Key::new("k0"), Value::new("8")));
    let lifetime = Lifetime::Until(cluster.true_time().0 / 1_000_000 - 1);
    run(&mut cluster, Operation::TimedPut(Key::new("k0"), Value::new("7"), lifetime));
    assert_eq!(cluster.read(2, "k0"), "");
    cluster.finish();
}

/// `V2-ageless`.
#[test]
fn a_snapshot_has_the_rows_that_had_not_gone_at_its_time() {
    let mut cluster = ageing(&[&[1, 2, 3]]);
    let (early, late) = (put_briefly(&mut cluster, "k0a", 100), put_briefly(&mut cluster, "k0b", 2000));
    run_to(&mut cluster, early);
    let snapshot = cluster.snapshot(7);
    run_to(&mut cluster, late);
    assert!(!is_found(&mut cluster, 1, "k0b"));
    assert_eq!(cluster.read_snapshot(7, snapshot).unwrap(), "k0b=7");
    cluster.finish();
}
