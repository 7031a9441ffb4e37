//! An outcome row must last as long as any attempt may yet need it (R8).

use tessera_protocol::disk::Headroom;
use tessera_protocol::report::Event;
use tessera_sim::{Fault, Trace};

use super::*;

/// A resend is committed in good time, but stands behind a transfer that is stuck. The floors go past both, as
/// exceptions, until the id is older than the retention. After a restart the row can come only from the store.
#[test]
fn an_outcome_is_kept_for_a_resend_that_is_an_exception_to_the_floor() {
    let mut plan = plan(&[&[1, 2, 3], &[5, 6, 7]]);
    plan.faults.push((Fault::ShortRetention, 0));
    plan.settings.retention = ms(2000);
    plan.limits.checkpoint_bytes = 2 << 10;
    let mut cluster = Script::traced(plan.without_delegates(), Trace::default());
    let payment = cluster.append(1, &["k0"]);
    cluster.await_reply(payment).expect("nothing has failed yet");
    let stuck = cluster.withhold(7, &[1, 2, 3], |message| {
        !matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }))
    });
    cluster.commit(7, &["k0", "k1"]);
    cluster.submit(4, cluster.request(payment));

    for number in 0..300 {
        cluster.commit(1, &[&format!("k0.{number}")]);
        cluster.run_for(ms(50));
    }
    assert!(cluster.count(Event::FloorWithExceptions) > 0 && cluster.count(Event::Checkpoint) > 9);
    restart(&mut cluster, &[1, 2, 3]);
    cluster.lift(stuck);
    assert_eq!(cluster.read(1, "k0"), "1,2,");
    cluster.finish();
}

/// Twenty payments leave their outcomes, which are kept for two seconds.
fn with_twenty_outcomes() -> Script {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.faults.push((Fault::ShortRetention, 0));
    plan.settings.retention = ms(2000);
    plan.limits.checkpoint_bytes = 2 << 10;
    let mut cluster = Script::traced(plan, Trace::default());
    (0..20).for_each(|_| cluster.commit(1, &["k0"]));
    cluster.run_for(ms(1000));
    assert_eq!(cluster.stored_outcomes(1), 20);
    cluster
}

#[test]
fn expired_outcomes_leave_a_disk_that_takes_writes() {
    let mut cluster = with_twenty_outcomes();
    for _ in 0..60 {
        cluster.commit(1, &["k0"]);
        cluster.run_for(ms(1000));
    }
    assert!(cluster.stored_outcomes(1) < 20);
}

/// Writes are refused, so they bring on neither a fence nor a checkpoint.
#[test]
fn expired_outcomes_leave_a_disk_that_is_nearly_full() {
    let mut cluster = with_twenty_outcomes();
    (1..=3).for_each(|machine| cluster.fill(machine, Headroom::Low, ms(61_000)));
    cluster.run_for(ms(60_000));
    assert_eq!(cluster.stored_outcomes(1), 0, "expired outcomes are still stored");
}

/// The others must fence with the horizon too, although they have room and nothing to do.
#[test]
fn expired_outcomes_leave_the_only_disk_that_is_nearly_full() {
    let mut cluster = with_twenty_outcomes();
    cluster.fill(3, Headroom::Critical, ms(31_000));
    cluster.run_for(ms(30_000));
    assert_eq!(cluster.stored_outcomes(3), 0);
    cluster.finish();
}

/// With this retention the horizon is written every 3.9 s, and a quiet range is fenced every 3.25 s.
#[test]
fn the_system_range_comes_to_rest_after_each_step_of_the_horizon() {
    let mut plan = Plan { timing: Default::default(), ..Plan::calm(5, &[&[1, 2, 3]]) };
    plan.settings.retention = ms(15 * 60_000);
    let mut cluster = Script::with(plan);
    for _ in 0..10 {
        let horizon = cluster.map().horizon();
        cluster.run_until(|cluster| cluster.map().horizon() > horizon);
        cluster.run_for(ms(1500));
        assert!((1..=5).all(|machine| cluster.report(machine).records == 0));
    }
    cluster.finish();
}
