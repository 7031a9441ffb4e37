//! How long a quorum's votes usually take to reach this node.
//!
//! Lag shows only the waits in nodes' inboxes. A round also has those in networks, kernels and disks, which on busy or
//! distant machines make every attempt older than the set times expect. Asking again about them all would make that worse.

use std::time::Duration;

use tessera_model::Instant;

use crate::Timing;

/// The weight of one round in the mean.
const MEAN_DIVISOR: u32 = 64;

#[derive(Default)]
pub(crate) struct RoundGauge {
    noted_at: Instant,
}

impl RoundGauge {
    /// No round counts for much more than twice the mean, so the mean follows most attempts and not a slow minority.
    pub fn note(&mut self, took: Duration, now: Instant, timing: &mut Timing) {
        let counted = took.min(timing.round * 2 + timing.last_vote).min(timing.credible_round());
        timing.round = (timing.round * (MEAN_DIVISOR - 1) + counted) / MEAN_DIVISOR;
        self.noted_at = now;
    }

    /// What an idle node once measured must not slow its discovery of a failure.
    pub fn lapse(&self, now: Instant, timing: &mut Timing) {
        if now - self.noted_at >= timing.lag_memory() {
            timing.round = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_most_rounds_and_lapses() {
        let (mut gauge, mut timing, ms) = (RoundGauge::default(), Timing::default(), Duration::from_millis);
        let means = [[2, 2, 2, 900], [20, 20, 20, 20], [900; 4]].map(|rounds| {
            rounds.repeat(250).into_iter().for_each(|took| gauge.note(ms(took), Instant(0), &mut timing));
            timing.round.as_millis()
        });
        assert_eq!(means, [3, 19, 159]);
        gauge.lapse(Instant(0) + ms(2000), &mut timing);
        assert_eq!(timing.round, Duration::ZERO);
    }
}
