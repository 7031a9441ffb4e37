//! Hundreds of small machines, whose every call needs the three that hold one range.

use clap::Parser;
use tessera_rig::Settings;

/// The surge is twenty times what the range can carry. Unless packets are paced, nine in ten calls after it fail too.
#[test]
fn a_range_that_every_node_floods_goes_on_committing() {
    let flags = "rig --fixed-order --nodes 249 --ranges 249 --far 1.5 --near 1.5 --sync 2 --packet 0.1 --interrupt 0.35 \
        --message 0.03 --request 0.05 --turn 0.1 --skew uniform --cross 0 --hot notes --rate 100 --surge 40 \
        --timeout 10000 --duration 6000 --grace 3000 --timeline 2000";
    let report = tessera_rig::run(&Settings::parse_from(flags.split(' ')));
    assert_eq!(report.audit_failure, None);
    let [during, after] = [1, 2].map(|period| report.timeline[period].waits[0].failed_percent);
    assert!(during < 85.0 && after < 25.0, "{report}");
}
