//! Machines with time to spare, between which every attempt takes longer than the set times expect.

use clap::Parser;
use tessera_rig::{Report, Settings};

fn run(flags: &str) -> Report {
    run_after(1000, flags)
}

fn run_after(warm_up_ms: u32, flags: &str) -> Report {
    let flags = format!(
        "rig --fixed-order --nodes 6 --ranges 60 --jitter 1 --packet 0.02 --message 0.008 --request 0.01 --turn 0.05 \
         --duration {} --warm-up {warm_up_ms} {flags}",
        warm_up_ms + 500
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

#[test]
fn no_window_closes_where_every_call_takes_a_third_of_a_second() {
    let report = run_after(5000, "--far 40 --near 40 --beat 40 --rate 4000 --timeout 10000 --skew uniform");
    assert!(report.totals[0].max_ms < 500.0, "{report}");
}

#[test]
fn long_rounds_cost_no_more_packets_than_short_ones() {
    let [short, long] = [5, 50].map(|ms| {
        run_after(
            5000,
            &format!("--far {ms} --near {ms} --cross 1 --rate 1200 --timeout 10000 --skew uniform"),
        )
    });
    assert!(long.per_call.packets < short.per_call.packets * 1.1, "{short}{long}");
}
