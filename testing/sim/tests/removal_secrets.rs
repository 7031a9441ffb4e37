//! Nodes are removed as under TLS, often, and in the midst of the storm. No honest node may be shut out by that.

use tessera_sim::{Fault, Plan, Trace, run};

#[test]
fn seeds_pass_when_removals_are_sealed() {
    let seeds = std::env::var("SIM_SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    let (mut breaches, mut removals) = (vec![], 0);
    for seed in 0..seeds {
        let mut plan = Plan { adds_removal_secrets: true, spares: 2, ..Plan::draw(seed) };
        // Machines that were removed are added again, so that there are always more to remove.
        let weight = plan.faults.iter().map(|(_, weight)| weight).sum::<u32>().max(2);
        plan.faults.extend([(Fault::Drain, weight / 2), (Fault::Join, weight / 2)]);
        plan.storm *= 2;
        let run = run(plan, Trace::default());
        removals += run.tally.get(&("reply", "removal-sealed")).unwrap_or(&0);
        breaches.extend(run.breach.map(|breach| (seed, breach)));
    }
    println!("{removals} removals were sealed");
    assert!(breaches.is_empty(), "{} seeds fail: {breaches:#?}", breaches.len());
    assert!(removals > seeds, "only {removals} removals were sealed");
}
