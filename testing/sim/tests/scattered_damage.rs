//! Every node loses rows at once, each different ones, in the midst of the storm.

use tessera_sim::{Fault, Plan, Trace, run};

fn weather(repeats_damage: bool) {
    let seeds = std::env::var("SIM_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    let (mut breaches, mut patches) = (vec![], 0);
    for seed in 0..seeds {
        // With these, the last copy of a row could be lost.
        let loses_a_disk = [
            Fault::Wipe,
            Fault::Corruption,
            Fault::Rollback,
            Fault::Relapse,
            Fault::Ordeal,
            Fault::Absence,
            Fault::Disown,
            Fault::Death,
        ];
        let plan = Plan::draw_among(seed, |fault| !loses_a_disk.contains(&fault));
        let mut plan = Plan { scatters_damage: true, repeats_damage, ..plan };
        plan.faults.push((Fault::BadBlock, 8));
        let run = run(plan, Trace::default());
        patches += run.tally.get(&("event", "half_installed")).unwrap_or(&0);
        breaches.extend(run.breach.map(|breach| (seed, breach)));
    }
    assert!(breaches.is_empty(), "{} seeds fail: {breaches:#?}", breaches.len());
    assert!(patches > seeds / 3, "only {patches} patches were installed");
}

#[test]
fn ranges_come_back_from_bad_blocks_on_all_their_replicas() {
    weather(false);
}

#[test]
fn ranges_come_back_though_more_blocks_go_bad_during_the_repair() {
    weather(true);
}
