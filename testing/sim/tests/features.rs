//! Bugs hide where features meet, so no kind of storm may keep two of them apart.

use clap::ValueEnum;
use tessera_sim::{Aim, Damage, Feature, LanePlan, Plan, Suite, Versions};

/// Goes by what the run will do, since a suite might undo what was drawn.
fn has(plan: &Plan, feature: Feature) -> bool {
    match feature {
        Feature::Lanes => plan.lanes == LanePlan::Varying,
        Feature::Crowding => plan.crowded,
        Feature::Archive => plan.backup.tick.is_some(),
        Feature::Tallies => plan.tallies,
        Feature::Lifetimes => plan.lifetimes,
        Feature::Stars => plan.limits.busy_adds == 1,
        Feature::CleanStops => plan.stops_cleanly,
        Feature::Renumbering => plan.renumbers,
        Feature::UnverifiedWrites => !plan.verifies_all_writes,
        Feature::LastingAnchors => plan.anchors_last,
        Feature::Checks => plan.compares,
        Feature::RemovalSecrets => plan.adds_removal_secrets,
        Feature::Upgrade => plan.versions != Versions::Newest,
        Feature::Gatherers => plan.limits.gathering_nodes == 1,
        Feature::Snapshots => plan.features.contains(&feature),
        Feature::Regions => plan.has_regions,
    }
}

fn pairs() -> impl Iterator<Item = [Feature; 2]> {
    let all = Feature::value_variants();
    all.iter().flat_map(|&one| all.iter().map(move |&other| [one, other])).filter(|[one, other]| one < other)
}

fn count(plans: &[Plan], features: &[Feature]) -> f64 {
    plans.iter().filter(|plan| features.iter().all(|&feature| has(plan, feature))).count() as f64
}

#[test]
fn each_pair_of_features_meets_as_often_as_chance_has_it_in_every_kind_of_storm() {
    let suites = Suite::value_variants().iter().map(|&suite| Aim::from(suite));
    let damage = Damage::value_variants().iter().map(|&it| Aim { damage: Some(it), ..Aim::default() });
    let others = [Aim::default(), Aim { harsh_wrong_rows: true, ..Aim::default() }];
    for aim in suites.chain(damage).chain(others) {
        let plans = Vec::from_iter((0..3000).map(|seed| aim.plan(seed, |_| true)));
        let excluded: &[Feature] = match aim.suite {
            // With either of these, no promise covers a wrong row in a storm that spares nobody.
            _ if aim.harsh_wrong_rows => &[Feature::UnverifiedWrites, Feature::Upgrade],
            // A recovery needs the newest version.
            Some(Suite::LostRanges) => &[Feature::Upgrade],
            _ => &[],
        };
        for pair in pairs().filter(|pair| !pair.iter().any(|it| excluded.contains(it))) {
            let (met, expected) =
                (count(&plans, &pair), count(&plans, &pair[..1]) * count(&plans, &pair[1..]) / 3000.0);
            assert!(
                met >= 30.0 && (met - expected).abs() <= 4.0 * expected.sqrt(),
                "{pair:?} meet {met} times, and not about {expected:.0}, in {aim:?}"
            );
        }
    }
}

#[test]
fn a_seed_has_the_features_that_are_named_and_no_others() {
    for (seed, pair) in (0..).zip(pairs()) {
        let plan = Aim::featuring(&pair).plan(seed, |_| true);
        assert!(Feature::value_variants().iter().all(|&it| has(&plan, it) == pair.contains(&it)), "{pair:?}");
    }
}
