//! The workloads and the checker together: a sound store always passes, and a flawed one never does.

mod reference;

use fastrand::Rng;
use reference::Flaw;
use strum::IntoEnumIterator;
use tessera_check::{Keys, Mix, Workload, check};

fn keys(rng: &mut Rng) -> Keys {
    let writes_per_group = rng.bool().then(|| rng.usize(3..40));
    Keys { prefix: "k".into(), slots: rng.usize(1..12), writes_per_group, value_bytes_max: 8 }
}

#[test]
fn a_sound_store_passes_with_or_without_the_final_reads() {
    for seed in 0..1000 {
        let rng = &mut Rng::with_seed(seed);
        let workload = Workload::new(keys(rng), Mix::draw(rng), seed);
        let mut history = reference::history(workload, 200, None, rng);
        let summary = check(&history).unwrap_or_else(|anomaly| panic!("seed {seed}: {anomaly}"));
        assert_eq!(summary.unjudged, 0, "seed {seed}");
        history.calls.retain(|call| call.start.as_millis() < 220);
        check(&history).unwrap_or_else(|anomaly| panic!("seed {seed}, cut short: {anomaly}"));
    }
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, seed) in Flaw::iter().flat_map(|flaw| (0..5).map(move |seed| (flaw, seed))) {
        let rng = &mut Rng::with_seed(seed);
        let history =
            reference::history(Workload::new(keys(rng), Mix::default(), seed), 20_000, Some(flaw), rng);
        assert!(check(&history).is_err(), "{flaw:?} passed with seed {seed}");
    }
}
