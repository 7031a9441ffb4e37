//! A short campaign. `tessera-sim run` runs long ones, and `tessera-sim trace` tells one seed.

use std::time::Duration;

use tessera_sim::{Campaign, Plan, Trace, run};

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
