//! `tessera check` must never blame a healthy replica, whatever happens while it runs.

use tessera_sim::{Plan, Trace, run};

#[test]
fn healthy_replicas_never_differ() {
    check_never_differ(false);
}

#[test]
fn healthy_replicas_never_differ_in_their_outcomes() {
    check_never_differ(true);
}

fn check_never_differ(compares_outcomes: bool) {
    let names = ["sound", "unchecked", "rows"];
    let mut totals = [0; 3];
    for seed in 0..500 {
        let run = run(Plan { compares: true, compares_outcomes, ..Plan::draw(seed) }, Trace::default());
        assert_eq!(run.breach, None, "seed {seed}");
        for (total, name) in totals.iter_mut().zip(names) {
            *total += run.tally.get(&("comparison", name)).unwrap_or(&0);
        }
    }
    println!("{names:?}: {totals:?}");
    assert!(totals.iter().all(|&total| total > 1000), "{names:?}: {totals:?}");
}
