//! Stragglers must drop their rows to make room for a copy (R17), in the midst of the storm.

use tessera_sim::{Aim, Suite, Trace, run};

#[test]
fn nothing_is_lost_when_no_copy_fits_beside_stale_rows() {
    let seeds = std::env::var("SIM_SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    let (mut breaches, mut drops) = (vec![], 0);
    for seed in 0..seeds {
        let plan = Aim::from(Suite::TightDisks).plan(seed, |_| true);
        let run = run(plan, Trace::default());
        drops += run.tally.get(&("event", "stale_rows_dropped")).unwrap_or(&0);
        breaches.extend(run.breach.map(|breach| (seed, breach)));
    }
    assert!(breaches.is_empty(), "{} seeds fail: {breaches:#?}", breaches.len());
    println!("rows were dropped {drops} times");
    assert!(drops > seeds / 4, "rows were dropped only {drops} times");
}
