//! A small run from end to end.

use clap::Parser;
use tessera_rig::{Report, Settings};

fn run(seed: u64) -> Report {
    let flags = format!(
        "rig --fixed-order --seed {seed} --nodes 12 --ranges 12 --rate 2000 --reads 200 --statements 100 --hot fee \
         --packet 0.005 --speeds 3 --fault silence --victims 4 --doubt 0 --timeline 100"
    );
    tessera_rig::run(&Settings::parse_from(flags.split(' ')))
}

#[test]
fn an_outage_shows_in_the_timeline_passes_the_audit_and_repeats_by_seed() {
    let report = run(1);
    assert_eq!(report.audit_failure, None);
    let fails = |period: usize| {
        report.timeline[period].waits.iter().any(|waits| waits.struck && waits.failed_percent > 50.0)
    };
    assert!(!fails(0) && fails(2), "{report}");
    assert_eq!(report, run(1));
    assert_ne!(report, run(2));
}
