//! Deadlines and timestamps against the true time, when one machine has lost track of it.

use tessera_model::{
    Answer, Failure, Guard, Key, Operation, Request, Timestamp, Transaction, Value, Verdict,
};

use super::*;

const HOUR_MS: i64 = 3_600_000;
const DECLINED: Result<Verdict, Failure> = Ok(Verdict::GuardFailed(0));

/// Twelve machines in three zones, of which the first is 1, 4, 7 and 10.
fn zoned() -> Script {
    let mut cluster = Script::with(Plan { zones: 3, ..plan(&[&[1, 2, 3]]) });
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster
}

fn before(until: Timestamp) -> Vec<Guard> {
    vec![Guard::before(until.0 / 1_000_000)]
}

fn capture(cluster: &mut Script, machine: u32, until: Timestamp) -> usize {
    let word = Value::new(format!("{},", cluster.true_time().0));
    cluster.write(machine, before(until), vec![Operation::Append(Key::new("k0"), word)])
}

fn verdict(cluster: &mut Script, call: usize) -> Result<Verdict, Failure> {
    match cluster.await_reply(call)? {
        Answer::Ran { outcome, .. } | Answer::Recorded(outcome) => Ok(outcome.verdict),
        Answer::NotSeen => unreachable!(),
    }
}

/// Machine 1 starts again, and hears its own zone for so long before the others.
fn restart_beside_its_zone(
    cluster: &mut Script,
    alone: Duration,
    send: impl FnOnce(&mut Script) -> usize,
) -> usize {
    cluster.kill(1);
    cluster.run_for(ms(5000));
    let distant = cluster.hold(|parcel| parcel.to.0 == 1 && parcel.from.0 % 3 != 1);
    cluster.start(1);
    cluster.run_for(ms(10));
    let call = send(cluster);
    cluster.run_for(alone);
    cluster.lift(distant);
    call
}

#[test]
fn a_restarted_node_declines_a_late_capture() {
    let mut cluster = zoned();
    let until = cluster.true_time();
    let call = restart_beside_its_zone(&mut cluster, ms(5), |cluster| capture(cluster, 1, until));
    assert_eq!(verdict(&mut cluster, call), DECLINED);
    cluster.finish();
}

#[test]
fn a_restarted_node_stamps_nothing_until_another_zone_has_told_the_time() {
    let mut cluster = zoned();
    let call = restart_beside_its_zone(&mut cluster, ms(5), |cluster| cluster.append(1, &["k0"]));
    assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
    assert!(cluster.latest_answered() + ms(100) > cluster.true_time());
    cluster.finish();
}

#[test]
fn a_resumed_machine_declines_a_late_capture_even_if_its_wall_clock_stood_still() {
    for (length, stops_wall) in [(8000, false), (8000, true), (600, false), (600, true)] {
        let mut cluster = zoned();
        let until = cluster.true_time() + ms(300);
        cluster.suspend(1, ms(length), stops_wall);
        let deaf = cluster.discard(|parcel| parcel.to.0 == 1);
        cluster.run_for(ms(length - 1));
        cluster.lift(deaf);
        let call = capture(&mut cluster, 1, until);
        assert_eq!(verdict(&mut cluster, call), DECLINED, "{length} ms, {stops_wall}");
        cluster.finish();
    }
}

#[test]
fn a_resumed_machine_stamps_by_the_present() {
    let mut cluster = zoned();
    cluster.suspend(1, ms(8000), false);
    let deaf = cluster.discard(|parcel| parcel.to.0 == 1);
    cluster.run_for(ms(7999));
    cluster.lift(deaf);
    cluster.commit(1, &["k0"]);
    assert!(cluster.latest_answered() + ms(100) > cluster.true_time());
    cluster.finish();
}

#[test]
fn a_deadline_between_two_clocks_is_refused_until_a_third_is_heard() {
    let mut cluster = Script::with(Plan { zones: 3, ..Plan::calm(3, &[&[1, 2, 3]]) });
    cluster.commit(1, &["k0"]);
    let until = cluster.true_time() + ms(15_000);
    (1..=3).for_each(|machine| cluster.kill(machine));
    cluster.run_for(ms(30_000));
    cluster.set_clock(2, -HOUR_MS);
    (1..=2).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(3000));

    let keyless = Transaction { guards: before(until), ..Transaction::default() };
    let call = cluster.submit(1, Request::Transact(keyless));
    assert_eq!(verdict(&mut cluster, call), Err(Failure::TimeInDoubt));
    for machine in [1, 2] {
        let call = capture(&mut cluster, machine, until);
        assert_eq!(verdict(&mut cluster, call), Err(Failure::TimeInDoubt));
        let call = capture(&mut cluster, machine, until + ms(60_000));
        assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
    }
    cluster.start(3);
    cluster.run_for(ms(1000));
    let call = capture(&mut cluster, 2, until);
    assert_eq!(verdict(&mut cluster, call), DECLINED);
    cluster.finish();
}

#[test]
fn one_fast_clock_ends_no_hold_early() {
    let mut cluster = zoned();
    cluster.set_clock(1, HOUR_MS);
    for machine in [1, 2, 4] {
        let until = cluster.true_time() + ms(500);
        let call = capture(&mut cluster, machine, until);
        assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
    }
    cluster.finish();
}

#[test]
fn timestamps_come_back_after_one_clock_was_a_little_fast() {
    let mut cluster = zoned();
    cluster.set_clock(1, 1900);
    (1..=3).for_each(|machine| cluster.commit(machine, &["k0"]));
    cluster.set_clock(1, 0);
    for _ in 0..160 {
        (1..=3).for_each(|machine| cluster.commit(machine, &["k0"]));
        cluster.run_for(ms(100));
    }
    assert!(cluster.latest_answered() < cluster.true_time());
    cluster.finish();
}

#[test]
fn a_retention_that_reaches_back_before_1970_moves_no_timestamp() {
    for years in [100, 1000] {
        let mut plan = plan(&[&[1, 2, 3]]);
        plan.settings.retention = Duration::from_secs(years * 365 * 86_400);
        let mut cluster = Script::with(plan);
        let until = cluster.true_time() + ms(500);
        let call = capture(&mut cluster, 1, until);
        assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
        cluster.finish();
    }
}
