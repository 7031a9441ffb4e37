//! Every node loses rows at once, each different ones, in the midst of the storm.

use tessera_sim::{Fault, Plan, Trace, run};

#[test]
fn ranges_come_back_from_bad_blocks_on_all_their_replicas() {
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
        let mut plan =
            Plan { scatters_damage: true, ..Plan::draw_among(seed, |fault| !loses_a_disk.contains(&fault)) };
        plan.faults.push((Fault::BadBlock, 8));
        // Replicas that are each behind in a different half of a merge cannot patch each other.
        let merges = plan.settings.autopilot.merge
            || plan.faults.iter().any(|(fault, _)| matches!(fault, Fault::Merge | Fault::LopsidedMerge));
        let run = run(plan, Trace::default());
        patches += run.tally.get(&("event", "half_installed")).unwrap_or(&0);
        let breach = run.breach.filter(|breach| !(merges && breach.kind.starts_with("stuck")));
        breaches.extend(breach.map(|breach| (seed, breach)));
    }
    assert!(breaches.is_empty(), "{} seeds fail: {breaches:#?}", breaches.len());
    assert!(patches > seeds / 3, "only {patches} patches were installed");
}
