//! A short campaign. `tessera-sim run` runs long ones, and `tessera-sim trace` tells one seed.

use std::time::Duration;

use tessera_sim::{Campaign, Fault, Plan, Trace, run};

#[test]
fn a_few_thousand_seeds_pass_and_reach_every_path() {
    let findings = Campaign::new(0..3000).run(|_| {});
    assert!(findings.failed() == 0 && findings.unreached().is_empty(), "{findings}");
}

#[test]
fn tracing_does_not_change_a_run() {
    for seed in 0..4 {
        let traced = run(Plan::draw(seed), Trace::new(Duration::ZERO..=Duration::MAX, drop));
        assert_eq!(traced.fingerprint, run(Plan::draw(seed), Trace::default()).fingerprint, "seed {seed}");
    }
}

/// These seeds were found before there were ordeals, and would run otherwise with them.
fn plan_that_failed(seed: u64) -> Plan {
    Plan::draw_among(seed, |fault| fault != Fault::Ordeal)
}

/// Two survivors were each behind the other, and had no room in their backlogs.
#[test]
fn survivors_help_each_other_without_a_backlog() {
    assert_eq!(run(Plan { jobs: 30, ..plan_that_failed(186_047) }, Trace::default()).breach, None);
}

/// After a partition, a replica saw the gap while it still took its peers for down.
#[test]
fn an_idle_replica_catches_up_after_a_long_partition() {
    assert_eq!(run(plan_that_failed(30_042_015), Trace::default()).breach, None);
}
