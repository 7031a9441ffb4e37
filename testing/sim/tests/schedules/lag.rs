//! Lag explains lateness, but no failure for long.

use tessera_model::{Key, Operation};
use tessera_protocol::report::Event;
use tessera_sim::Trace;

use super::*;

const COORDINATOR: u32 = 7;
const RANGES: [&[u32]; 2] = [&[1, 2, 3], &[4, 5, 6]];
const LAG: Duration = ms(40);

/// These machines lag, and the coordinator goes silent once it has sent the shares of a write to both ranges.
fn abandoned(lagging: &[u32], lag: Duration) -> Script {
    abandon(cluster(&RANGES), lagging, lag)
}

fn abandon(mut cluster: Script, lagging: &[u32], lag: Duration) -> Script {
    lagging.iter().for_each(|&machine| cluster.report_wait(machine, lag));
    for _ in 0..4 {
        cluster.run_for(ms(20));
        cluster.commit(COORDINATOR, &["k0", "k1"]);
    }
    go_silent(cluster)
}

/// The second range lags, and only the coordinator has heard from it since.
fn abandoned_by_the_only_witness(lag: Duration) -> Script {
    let mut plan = plan(&RANGES);
    plan.timing.request = ms(10_000);
    let mut cluster = Script::with(plan);
    cluster.run_for(FORGETTING);
    (4..=6).for_each(|machine| cluster.report_wait(machine, lag));
    for _ in 0..4 {
        cluster.run_for(ms(20));
        cluster.commit(COORDINATOR, &["k1"]);
    }
    go_silent(cluster)
}

fn go_silent(mut cluster: Script) -> Script {
    cluster.run_for(ms(5));
    cluster.discard(|parcel| parcel.to.0 == COORDINATOR);
    cluster.append(COORDINATOR, &["k0", "k1"]);
    cluster.run_for(ms(5));
    cluster.isolate(&[COORDINATOR]);
    cluster
}

fn wait_behind_it(mut cluster: Script) -> Duration {
    let call = cluster.append(1, &["k0"]);
    assert!(cluster.await_reply(call).is_ok());
    let wait = cluster.await_wait(call);
    cluster.finish();
    wait
}

#[test]
fn prompt_replicas_leave_an_attempt_alone_while_its_other_range_lags() {
    for start in [direct, cluster] {
        let mut cluster = abandon(start(&RANGES), &[4, 5, 6], LAG);
        cluster.append(1, &["k0"]);
        cluster.run_for(LAG * 15);
        assert_eq!(cluster.count(Event::RecoveryStarted), 0);
        assert!(wait_behind_it(cluster) < ms(200));
    }
}

#[test]
fn replicas_learn_from_the_coordinator_that_the_other_range_lags() {
    let mut cluster = abandoned_by_the_only_witness(LAG);
    cluster.append(1, &["k0"]);
    cluster.run_for(LAG * 15);
    assert_eq!(cluster.count(Event::RecoveryStarted), 0);
    assert!(wait_behind_it(cluster) < ms(200));
}

/// The second range freezes, so that it neither speaks for itself nor recovers the attempt.
#[test]
fn a_lag_that_the_coordinator_has_reported_lapses() {
    let mut cluster = abandoned_by_the_only_witness(ms(3_600_000));
    (4..=6).for_each(|machine| cluster.pause(machine, FORGETTING));
    cluster.run_for(ms(1900));
    assert_eq!(cluster.count(Event::RecoveryStarted), 0);
    cluster.run_for(ms(500));
    assert!(cluster.count(Event::RecoveryStarted) > 0);
    cluster.finish();
}

#[test]
fn a_write_behind_an_attempt_whose_other_range_claims_an_endless_lag_is_answered_in_time() {
    assert!((ms(1500)..ms(2500)).contains(&wait_behind_it(abandoned(&[4, 5, 6], ms(3_600_000)))));
}

/// The replicas of a read over both ranges write to each other.
#[test]
fn a_lag_that_the_coordinator_has_reported_ends_when_its_range_says_so() {
    let mut cluster = abandoned_by_the_only_witness(ms(3_600_000));
    (4..=6).for_each(|machine| cluster.report_wait(machine, Duration::ZERO));
    cluster.get(4, &["k0.other", "k1.other"]);
    assert!(wait_behind_it(cluster) < ms(100));
}

#[test]
fn one_replica_that_claims_an_endless_lag_holds_up_nobody() {
    assert!(wait_behind_it(abandoned(&[6], ms(3_600_000))) < ms(100));
}

#[test]
fn a_coordinator_that_claims_an_endless_lag_is_not_waited_for_long() {
    assert!((ms(100)..ms(1000)).contains(&wait_behind_it(abandoned(&[COORDINATOR], ms(3_600_000)))));
}

#[test]
fn lag_does_not_explain_a_broken_connection() {
    let mut cluster = abandoned(&[1, 2, 3, 4, 5, 6, COORDINATOR], LAG);
    cluster.run_for(ms(30));
    cluster.lift_all();
    cluster.kill(COORDINATOR);
    assert!(wait_behind_it(cluster) < ms(50));
}

/// Its word would stand if it were only quiet. The second range freezes, so that only the first can begin a recovery.
#[test]
fn a_reported_lag_does_not_explain_a_broken_connection() {
    let mut cluster = abandoned_by_the_only_witness(ms(3_600_000));
    (4..=6).for_each(|machine| cluster.pause(machine, FORGETTING));
    cluster.run_for(ms(100));
    assert_eq!(cluster.count(Event::RecoveryStarted), 0);
    cluster.lift_all();
    cluster.kill(COORDINATOR);
    cluster.run_for(ms(50));
    assert!(cluster.count(Event::RecoveryStarted) > 0);
    cluster.finish();
}

#[test]
fn a_long_queue_of_quiet_adds_takes_no_more_only_if_its_nodes_lag() {
    let refused = [(Duration::ZERO, None), (LAG, Some(ms(10_000))), (LAG * 3, None)].map(|(lag, timeout)| {
        let mut cluster = Script::traced(Plan { tallies: true, ..plan(&[&[1, 2, 3]]) }, Trace::default());
        cluster.write(COORDINATOR, vec![], vec![Operation::Put(Key::new("k0"), 0.into())]);
        cluster.run_for(ms(50));
        timeout.into_iter().for_each(|timeout| cluster.name_timeout(timeout));
        for machine in 1..=3 {
            cluster.delay(machine, ms(120));
            cluster.report_wait(machine, lag);
        }
        let calls = Vec::from_iter((0..200).map(|_| {
            cluster.run_for(ms(1));
            cluster.write(COORDINATOR, vec![], vec![Operation::QuietAdd(Key::new("k0"), 1)])
        }));
        let refused = calls.into_iter().filter(|&call| cluster.await_reply(call).is_err()).count();
        (1..=3).for_each(|machine| cluster.delay(machine, Duration::ZERO));
        cluster.finish();
        refused
    });
    assert!(refused[..2] == [0, 0] && (20..150).contains(&refused[2]), "{refused:?}");
}

/// Each attempt's votes lengthen the measured round, and so the coordinator's patience, after its timer was set.
#[test]
fn a_call_keeps_its_timer_while_rounds_grow_longer() {
    let mut cluster = cluster(&RANGES);
    cluster.delay(COORDINATOR, ms(30));
    while cluster.node(COORDINATOR).usual_round() < ms(20) {
        cluster.commit(COORDINATOR, &["k0", "k1"]);
    }
    let loss = cluster.discard_messages(|_, message| matches!(message, Message::Share(_, ToShare::Confirm)));
    let read = cluster.get(COORDINATOR, &["k0", "k1"]);
    cluster.run_for(ms(200));
    assert_eq!(cluster.reply(read), None);
    cluster.lift(loss);
    assert!(cluster.await_reply(read).is_ok());
    cluster.finish();
}
