//! Scans are fenced while their calls still last (R6). With the usual timing, a call has ended by then.

use tessera_sim::{Aim, Suite, Trace, run};

#[test]
fn no_answer_is_wrong_when_scans_are_fenced_early() {
    let seeds = std::env::var("SIM_SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    let names = ["scan_fenced", "scan_unconfirmed"];
    let (mut breaches, mut totals) = (vec![], [0; 2]);
    for seed in 0..seeds {
        let plan = Aim::from(Suite::FencedScans).plan(seed, |_| true);
        let run = run(plan, Trace::default());
        for (total, name) in totals.iter_mut().zip(names) {
            *total += run.tally.get(&("event", name)).unwrap_or(&0);
        }
        breaches.extend(run.breach.map(|breach| (seed, breach)));
    }
    assert!(breaches.is_empty(), "{} seeds fail: {breaches:#?}", breaches.len());
    println!("{names:?}: {totals:?}");
    assert!(totals.iter().all(|&total| total > seeds / 4), "{names:?}: {totals:?}");
}
