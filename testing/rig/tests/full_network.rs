//! Links that carry fewer packets than the load would usually take.

use clap::Parser;
use tessera_rig::Settings;

#[test]
fn a_full_network_gets_fuller_packets_and_hardly_any_recoveries() {
    let flags = "rig --nodes 66 --ranges 198 --skew uniform --far 1.5 --near 1.5 --sync 1.5 --link 0.6 --rate 8000 \
                 --timeout 10000 --resend --duration 2500 --warm-up 1500 --grace 1500";
    let report = tessera_rig::run(&Settings::parse_from(flags.split(' ')));
    assert_eq!(report.audit_failure, None);
    assert!(report.p99_ms < 1000.0 && report.recoveries < 500, "{report}");
}
