//! Machines with time to spare, between which every attempt takes longer than the set times expect.

use clap::Parser;
use tessera_rig::{Report, Settings};

fn run(flags: &str) -> Report {
    let flags = format!(
        "rig --nodes 6 --ranges 60 --jitter 1 --packet 0.02 --message 0.008 --request 0.01 --turn 0.05 \
         --duration 1500 --warm-up 1000 {flags}"
    );
    let report = tessera_rig::run(&Settings::parse_from(flags.split(' ')));
    assert_eq!(report.audit_failure, None);
    report
}

#[test]
fn no_window_closes_because_of_the_network() {
    let report = run("--far 15 --near 15 --beat 3 --rate 6000 --timeout 300");
    assert!(report.totals[0].max_ms < 200.0, "{report}");
}

#[test]
fn no_window_closes_on_patient_callers_whom_the_cluster_can_carry() {
    let report = run("--far 5 --near 5 --beat 12 --rate 9000 --timeout 10000");
    assert!(report.totals[0].max_ms < 200.0, "{report}");
}
