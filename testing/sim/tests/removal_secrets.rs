//! Nodes are removed as under TLS, often, and in the midst of the storm. No honest node may be shut out by that.

use tessera_sim::{Aim, Suite, Trace, run};

#[test]
fn seeds_pass_when_removals_are_sealed() {
    let seeds = std::env::var("SIM_SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    let (mut breaches, mut removals) = (vec![], 0);
    for seed in 0..seeds {
        let plan = Aim::from(Suite::Removals).plan(seed, |_| true);
        let run = run(plan, Trace::default());
        removals += run.tally.get(&("reply", "removal-sealed")).unwrap_or(&0);
        breaches.extend(run.breach.map(|breach| (seed, breach)));
    }
    println!("{removals} removals were sealed");
    assert!(breaches.is_empty(), "{} seeds fail: {breaches:#?}", breaches.len());
    assert!(removals > seeds, "only {removals} removals were sealed");
}
