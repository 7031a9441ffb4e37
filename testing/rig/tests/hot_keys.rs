//! One account that is far busier than the rest, in a cluster whose nodes each coordinate few of its transfers.

use clap::Parser;
use tessera_rig::{Report, Settings};

const MERCHANT: &str = "--nodes 30 --ranges 300 --hot merchant --rate 3000 --far 15 --near 15 --jitter 1 \
                        --duration 6000 --warm-up 4000";

fn run(flags: &str) -> Report {
    run_ranked(&format!("--fixed-order {flags}"))
}

/// The clients follow the nodes' ranking, as those of this release do.
fn run_ranked(flags: &str) -> Report {
    let flags = format!("rig --skew uniform --timeout 4000 {flags}");
    let report = tessera_rig::run(&Settings::parse_from(flags.split(' ')));
    assert_eq!(report.audit_failure, None);
    report
}

#[test]
fn a_hot_payer_is_served_by_a_node_whose_turns_are_long() {
    let report = run(
        "--nodes 48 --ranges 48 --hot payer --cross 0 --rate 6000 --beat 30 --duration 2000 --warm-up 1000",
    );
    assert!(report.totals[0].p99_ms < 400.0, "{report}");
}

#[test]
fn coordinators_with_few_payments_each_spare_a_merchant_that_lags() {
    let report = run(&format!("{MERCHANT} --message 0.05 --packet 0.05"));
    assert!(report.totals[0].p99_ms < 400.0, "{report}");
}

#[test]
fn payments_that_can_pass_each_other_are_neither_held_back_nor_asked_about() {
    let report = run(MERCHANT);
    assert!(report.totals[0].p99_ms < 130.0 && report.per_call.packets < 20.5, "{report}");
}

const FAR_WITH_A_DEAD_REPLICA: &str = "--nodes 3 --ranges 2 --cross 0 --rate 6000 --far 70 --near 70 --beat 4 \
                                       --fault silence --victims 0 --replicas 1 --at 0 --duration 8000 --warm-up 6000";

/// A busy key has that effect too, but a dead replica brings it about with fewer nodes.
#[test]
fn a_coordinator_allows_for_a_slow_network_although_no_attempt_takes_the_fast_path() {
    let report = run(FAR_WITH_A_DEAD_REPLICA);
    assert!(report.totals.iter().all(|waits| waits.failed_percent == 0.0), "{report}");
}

/// The ranking gives the dead replica's range to a coordinator that has yet to learn how long rounds take.
#[test]
fn a_preferred_coordinator_allows_for_a_slow_network_as_soon() {
    let report = run_ranked(FAR_WITH_A_DEAD_REPLICA);
    assert!(report.totals.iter().all(|waits| waits.failed_percent == 0.0), "calls fail: {report}");
}
