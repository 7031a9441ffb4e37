//! Most disks of a range are destroyed in a storm, and it is recovered. The books must be off by exactly what the report lists.

use std::collections::BTreeMap;

use tessera_sim::{Aim, Suite, Trace, run};

#[test]
fn every_transaction_is_whole_absent_or_listed_as_torn() {
    let seeds = std::env::var("SIM_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    let (mut breaches, mut counts) = (vec![], BTreeMap::<_, u64>::new());
    for seed in 0..seeds {
        let run = run(Aim::from(Suite::LostRanges).plan(seed, |_| true), Trace::default());
        for ((_, name), count) in run.tally.iter().filter(|((group, _), _)| *group == "disaster") {
            *counts.entry(*name).or_default() += count;
        }
        breaches.extend(run.breach.map(|breach| (seed, breach)));
    }
    assert!(breaches.is_empty(), "{} seeds fail: {breaches:#?}", breaches.len());
    assert!(counts["recovered"] > seeds / 2, "{counts:?}");
    assert!(["settled", "dropped", "pages-judged"].iter().all(|name| counts[name] > 0), "{counts:?}");
}

/// At the hearing one replica of a healthy range has finished an attempt, and the other lacks even its body.
#[test]
fn a_recovery_settles_what_only_one_living_replica_has_finished() {
    let run = run(Aim::from(Suite::LostRanges).plan(2_112_197, |_| true), Trace::default());
    assert!(run.breach.is_none(), "{:?}", run.breach);
}
