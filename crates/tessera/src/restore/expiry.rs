//! Which request ids a restored cluster refuses, since its cut may have their effects but not their outcomes.
//!
//! `journal/decisions/outcomes-in-imports.md` has the reasons.

use anyhow::Result;
use tessera_map::Restored;
use tessera_model::{ID_LEAD_MAX, Timestamp};

use crate::backup::time;
use crate::exit::Exit;
use crate::founding::CLOCK_TOLERANCE;

pub const FORCE: &str =
    "--force, if no client's clock was ahead or no client will send an earlier request again";

/// No id from this time on can have run below the cut. Ids are judged by the fastest node's clock.
pub fn unused_from(cut: Timestamp) -> Timestamp {
    cut + ID_LEAD_MAX + CLOCK_TOLERANCE
}

/// What operators must know of a cluster that begins with this cut, for as long as it is so.
pub fn refusal_of_writes(cut: &Restored) -> Option<String> {
    (cut.horizon > time::now() + CLOCK_TOLERANCE).then(|| {
        format!(
            "the cluster will take no write until {}, since earlier ids may have been paid and their outcomes are missing",
            time::show(cut.horizon)
        )
    })
}

pub struct Expiry {
    pub at: Timestamp,
    /// The cut may lack the outcomes of older ids.
    pub archived: Timestamp,
    /// It is an import that was given no outcomes, so its horizon is only the time on its machine.
    pub lacks_outcomes: bool,
}

impl Expiry {
    /// The time before which ids expire. Until then the cluster takes no write.
    pub fn horizon(&self, now: Timestamp, force: bool) -> Result<Timestamp> {
        let Self { at, archived, lacks_outcomes } = *self;
        let safe = if lacks_outcomes { archived.max(unused_from(at)) } else { archived };
        // This machine's clock may be a little slow.
        let present = now + CLOCK_TOLERANCE;
        if force && safe > now {
            let passed = [archived].into_iter().chain(lacks_outcomes.then_some(at));
            Ok(passed.filter(|&time| time <= present).fold(now, Ord::max))
        } else if safe > present.max(unused_from(at.min(present))) {
            Err(Exit::Refused.because(format!(
                "the cluster would refuse every request id until {}, since a clock was ahead when the archive or its \
                 rows were written. Set this machine's clock if that is wrong, or add {FORCE}",
                time::show(safe)
            )))
        } else {
            Ok(safe)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_force_lets_an_id_run_whose_outcome_may_be_missing() {
        let seconds = |seconds: u64| Timestamp(seconds * 1_000_000_000);
        // The cut, its horizon, whether it lacks outcomes, and the horizons without and with force. It is now 10,000.
        for (at, archived, lacks_outcomes, safe, forced) in [
            (9_000, 500, false, Some(500), 500),
            (0, 9_990, true, Some(9_990), 9_990),
            (5_000, 9_990, true, Some(9_990), 9_990),
            (9_000, 9_990, true, Some(12_660), 10_000),
            (10_050, 9_400, true, Some(13_710), 10_050),
            (9_500, 12_660, false, Some(12_660), 10_000),
            (0, 11_000, true, None, 10_000),
            (90_000, 9_990, true, None, 10_000),
            (90_000, 9_990, false, Some(9_990), 9_990),
            (90_000, 80_000, false, None, 10_000),
        ] {
            let expiry = Expiry { at: seconds(at), archived: seconds(archived), lacks_outcomes };
            let horizons = [false, true].map(|force| expiry.horizon(seconds(10_000), force).ok());
            assert_eq!(horizons, [safe.map(seconds), Some(seconds(forced))], "{at}, {archived}");
        }
    }
}
