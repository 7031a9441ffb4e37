//! The autopilot on unequal machines, under a skewed load.

use clap::Parser;
use tessera_rig::Settings;

#[test]
fn the_busiest_machine_is_relieved_within_forty_seconds_and_then_nothing_moves() {
    let [left, balanced] = ["", " --balance"].map(|flag| {
        let flags = format!(
            "rig --fixed-order --nodes 9 --ranges 60 --rate 500 --speeds 3 --packet 0.1 --message 0.1 \
             --duration 60000 --warm-up 40000{flag}"
        );
        tessera_rig::run(&Settings::parse_from(flags.split(' ')))
    });
    assert_eq!(balanced.audit_failure, None);
    assert!(balanced.busy_percent_max < left.busy_percent_max - 5.0, "{left}\n{balanced}");
    assert!(balanced.moves_in_warm_up > 0 && balanced.moves <= 2, "{balanced}");
}
