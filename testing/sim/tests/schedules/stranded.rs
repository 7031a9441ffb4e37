//! A range whose nodes answer probes, but cannot work together, leaves nothing in doubt in other ranges.

use tessera_model::Failure;

use super::*;

const COORDINATOR: u32 = 7;

/// Range 1 is to be stranded, and range 2 stays healthy. No operator trusts a node that waits.
fn two_ranges() -> Script {
    let mut plan = plan(&[&[1, 2, 3], &[4, 5, 6]]);
    (plan.settings.strict_restarts, plan.trusts_reboots) = (true, false);
    let mut cluster = Script::with(plan);
    cluster.commit(4, &["k0", "k1"]);
    cluster.run_for(ms(10_000));
    cluster
}

/// Some of the coordinators have had no packet from the stranded replicas, and so begin their first attempts.
#[track_caller]
fn refuses_and_spares_the_other_range(cluster: &mut Script) {
    for coordinator in 4..=OPERATOR {
        let call = cluster.append(coordinator, &["k0", "k1"]);
        assert_eq!(cluster.await_reply(call), Err(Failure::Unreachable(RangeId(1))));
        cluster.commit(4, &["k1"]);
    }
}

#[test]
fn a_range_whose_replicas_cannot_hear_each_other_refuses_until_they_can() {
    let mut cluster = two_ranges();
    let cut = cluster.cut(&[1], &[2]);
    cluster.kill(3);
    // This shows the two that they are apart.
    cluster.get(1, &["k0.other"]);
    cluster.get(2, &["k0.other"]);
    cluster.run_for(ms(6000));
    refuses_and_spares_the_other_range(&mut cluster);
    let call = cluster.append(COORDINATOR, &["k0"]);
    assert_eq!(cluster.await_reply(call), Err(Failure::Unreachable(RangeId(1))));

    cluster.lift(cut);
    cluster.run_for(ms(1000));
    // The first call may only bring the news.
    cluster.append(COORDINATOR, &["k0", "k1"]);
    cluster.run_for(ms(100));
    cluster.commit(COORDINATOR, &["k0", "k1"]);
    cluster.finish();
}

#[test]
fn a_range_that_waits_for_a_witness_leaves_nothing_in_doubt_in_another() {
    let mut cluster = two_ranges();
    [1, 2].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.start(2);
    cluster.run_for(ms(1500));
    refuses_and_spares_the_other_range(&mut cluster);
    cluster.finish();
}

/// Machine 1 hears neither of its fellows. Its refusal needs no sync, and so comes long before the vote of machine 3.
#[test]
fn a_stranded_replica_and_one_slow_disk_refuse_no_transfer() {
    let mut cluster = two_ranges();
    let cut = cluster.cut(&[1], &[2, 3]);
    cluster.commit(COORDINATOR, &["k0", "k1"]);
    cluster.run_for(ms(6000));
    for coordinator in 4..=COORDINATOR {
        cluster.stall_journal(3, ms(30));
        let call = cluster.append(coordinator, &["k0", "k1"]);
        assert!(cluster.await_reply(call).is_ok());
    }
    cluster.lift(cut);
    cluster.finish();
}
