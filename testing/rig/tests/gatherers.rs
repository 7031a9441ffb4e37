//! A merchant whom each of many nodes pays too seldom to fill a star, and nodes that are far slower than the others.

use clap::Parser;
use tessera_rig::{Report, Settings};

/// The costs are high, so that a low rate fills a machine.
fn run(flags: &str) -> Report {
    let flags = format!(
        "rig --skew uniform --timeout 4000 --far 1.5 --near 1.5 --sync 1.5 --beat 1 --packet 0.08 --message 0.012 \
         --evaluation 0.1 --turn 0.13 {flags}"
    );
    let report = tessera_rig::run(&Settings::parse_from(flags.split(' ')));
    assert_eq!(report.audit_failure, None);
    report
}

#[test]
fn a_merchant_that_is_offered_twice_its_limit_levels_off() {
    let report = run("--nodes 96 --ranges 96 --hot merchant --rate 24000 --duration 6000 --warm-up 4000");
    assert!(report.hottest_per_second > 4300.0 && report.gatherers.len() == 1, "{report}");
}

#[test]
fn a_payer_that_fills_its_coordinator_gets_gatherers_in_a_small_cluster() {
    let report = run(
        "--nodes 24 --ranges 72 --hot payer --cross 0.5 --rate 8000 --resend --duration 4000 --warm-up 3000",
    );
    assert!(report.totals[0].p50_ms < 105.0 && report.gatherers.len() == 1, "{report}");
}

#[test]
fn a_merchant_whose_replicas_have_time_gets_no_gatherers() {
    let report = run("--nodes 48 --ranges 48 --hot merchant --rate 800 --duration 2000");
    assert_eq!(report.forwarded, 0, "{report}");
}

#[test]
fn slow_nodes_are_flagged_once_and_then_delay_few_calls() {
    let report = run("--nodes 66 --ranges 198 --rate 9000 --fault slow --replicas 1 --slowdown 4 --at 0 \
                      --victims 11,52,93,134 --duration 4000 --warm-up 3000");
    assert_eq!((report.slow_flags, report.slow_struck), (4, 4), "{report}");
    assert!(report.p99_ms < 100.0, "{report}");
}

#[test]
fn nodes_that_are_all_near_their_limit_flag_nobody() {
    let report = run("--nodes 6 --ranges 16 --rate 9000 --speeds 1.25 --duration 4000");
    assert!(report.busy_percent_median > 80.0 && report.slow_flags == 0, "{report}");
}
