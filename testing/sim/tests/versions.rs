//! Seeds that begin at an older cluster version, in which nothing newer may be written or sent until an operator finalizes.

use tessera_sim::{Aim, Campaign, Trace, Versions, run};

fn passes(versions: Versions) {
    for tallies in [false, true] {
        let aim = Aim { versions: Some(versions), tallies, ..Aim::default() };
        let findings = Campaign { aim, ..Campaign::new(0..if tallies { 40 } else { 150 }) }.run(|_| {});
        assert!(findings.failed() == 0, "{findings}");
    }
}

#[test]
fn seeds_pass_at_version_9() {
    passes(Versions::Nine);
}

#[test]
fn seeds_pass_at_version_10() {
    passes(Versions::Previous);
}

#[test]
fn seeds_pass_that_finalize_in_the_storm() {
    passes_and_finalizes(Versions::LastTwo);
}

#[test]
fn seeds_pass_that_finalize_from_version_9() {
    passes_and_finalizes(Versions::FromNine);
}

#[test]
fn seeds_pass_that_migrate_from_version_7() {
    passes_and_finalizes(Versions::FromSeven);
}

#[test]
fn seeds_pass_that_migrate_from_version_8() {
    passes_and_finalizes(Versions::FromEight);
}

fn passes_and_finalizes(versions: Versions) {
    passes(versions);
    let aim = Aim { versions: Some(versions), ..Aim::default() };
    let has_both = |seed| {
        let tally = run(aim.plan(seed, |_| false), Trace::default()).tally;
        tally.contains_key(&("reply", "finalized"))
            && tally.contains_key(&("watched", "turns-before-finalizing"))
    };
    assert!((0..10).any(has_both));
}
