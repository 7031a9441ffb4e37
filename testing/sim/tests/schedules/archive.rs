//! Records that are kept in a few words, and effects that are journaled without their bodies.

use tessera_protocol::report::Event;
use tessera_sim::Trace;

use super::*;

fn checkpoints(cluster: &Script, machine: u32) -> u64 {
    cluster.report(machine).counters.get(Event::Checkpoint)
}

/// The coordinator is slow, so every checkpoint falls between the vote and the effect of some attempts.
#[test]
fn an_effect_is_replayed_though_its_vote_was_trimmed() {
    let mut plan = Plan::calm(4, &[&[1, 2, 3]]);
    plan.limits.checkpoint_bytes = 64 << 10;
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.delay(4, ms(25));
    for beat in 0..2000 {
        if checkpoints(&cluster, 1) > 0 {
            break;
        }
        cluster.append(4, &[&format!("k0.{beat}")]);
        cluster.run_for(ms(10));
    }
    assert_eq!(checkpoints(&cluster, 1), 1);
    cluster.run_for(ms(10));
    restart(&mut cluster, &[1]);
    assert_eq!(cluster.read(1, "k0.0"), "1,");
    cluster.finish();
}

/// Alone, 1 cannot forget the write to k0, while its other range takes it through a checkpoint. Without
/// the record it would apply the write a second time.
#[test]
fn an_archived_record_outlasts_a_checkpoint() {
    for versions in SERVED {
        let mut plan = plan(&[&[1, 2, 3], &[1, 5, 6]]);
        plan.versions = versions;
        plan.limits.checkpoint_bytes = 256 << 10;
        let mut cluster = Script::traced(plan, Trace::default());
        cluster.run_for(ms(10));
        cluster.commit(1, &["k0"]);
        cluster.run_for(ms(10));
        [2, 3].into_iter().for_each(|machine| cluster.crash(machine));
        for beat in 0..1000 {
            if checkpoints(&cluster, 1) > 0 {
                break;
            }
            cluster.commit(1, &[&format!("k1.{beat}")]);
            cluster.run_for(ms(20));
        }
        assert_eq!(checkpoints(&cluster, 1), 1);
        cluster.run_for(ms(10));
        cluster.crash(1);
        [1, 2, 3].into_iter().for_each(|machine| cluster.start(machine));
        cluster.run_for(FORGETTING);
        assert_eq!(cluster.read(1, "k0"), "1,");
        cluster.finish();
    }
}

/// 1 votes for the id of T, and 2 above it. With 2 dead, 3 can certify T only if the summary of 1 tells
/// the timestamp at which T committed.
#[test]
fn an_archived_record_has_witnessed_its_commit() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.timing.fence = FORGETTING * 4;
    let mut cluster = Script::with(plan);
    cluster.run_for(ms(10));
    let absence = cluster.isolate(&[3]);
    let detour = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (4, 2));
    cluster.append(4, &["k0"]);
    cluster.run_for(ms(1));
    cluster.append(5, &["k0"]);
    cluster.run_for(ms(1));
    cluster.lift(detour);
    cluster.run_until(|cluster| cluster.count(Event::Applied) == 4);
    cluster.run_for(ms(10));

    cluster.crash(2);
    // 1 would witness the decision again if it were told it.
    cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 1
            && matches!(message, Message::Share(_, ToShare::Decide(_) | ToShare::Delegated { .. }))
    });
    cluster.lift(absence);
    cluster.run_for(ms(3000));
    assert_eq!(cluster.count(Event::Applied), 6);
    assert_eq!(cluster.read(3, "k0"), "2,1,");
    cluster.finish();
}
