//! The workloads and the checker together: a sound store always passes, and a flawed one never does.

mod reference;

use std::collections::HashSet;

use fastrand::Rng;
use reference::Flaw;
use strum::IntoEnumIterator;
use tessera_check::{Call, Keys, Kind, Mix, Workload, check, uses_balances};
use tessera_model::Request;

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
        let mix = Mix { quiet_percent: 0, ..Mix::default() };
        let history = reference::history(Workload::new(keys(rng), mix, seed), 20_000, Some(flaw), rng);
        assert!(check(&history).is_err(), "{flaw:?} passed with seed {seed}");
    }
}

#[test]
fn the_audit_alone_catches_the_flaws_that_bear_on_balances() {
    for flaw in [Flaw::StaleGet, Flaw::StaleGuard, Flaw::DoubledAdd] {
        let rng = &mut Rng::with_seed(0);
        let workload = Workload::new(keys(rng), Mix::default(), 0);
        let mut history = reference::history(workload, 20_000, Some(flaw), rng);
        let of_balances =
            |call: &&Call| matches!(&call.request, Request::Transact(one) if uses_balances(one));
        let ids: HashSet<_> =
            history.calls.iter().filter(of_balances).filter_map(|call| call.request.id().cloned()).collect();
        history
            .calls
            .retain(|call| of_balances(&call) || call.request.id().is_some_and(|id| ids.contains(id)));
        assert_eq!(check(&history).map_err(|anomaly| anomaly.kind), Err(Kind::WrongResult), "{flaw:?}");
    }
}
