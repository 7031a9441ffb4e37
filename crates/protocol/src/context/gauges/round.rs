//! How long a quorum's votes usually take to reach this node.
//!
//! Lag shows only the waits in nodes' inboxes. A round also has those in networks, kernels and disks, which on busy or
//! distant machines make every attempt older than the set times expect. Asking again about them all would make that worse.

use std::time::Duration;

use tessera_model::Instant;

use crate::Timing;

/// The weight of one round in the mean.
const MEAN_DIVISOR: u32 = 64;
/// So many long rounds in a row are no slow minority.
const STREAK: u32 = 4;

#[derive(Default)]
pub(crate) struct RoundGauge {
    noted_at: Instant,
    streak: Option<Streak>,
}

/// Rounds in a row that each took far longer than the mean.
#[derive(Clone, Copy)]
struct Streak {
    first_ended: Instant,
    /// Those that began after that. The others may all have waited for one stall.
    later: u32,
    quickest: Duration,
}

impl RoundGauge {
    /// No round counts for much more than twice the mean, so the mean follows most attempts and not a slow minority.
    /// It would so need hundreds of rounds to learn of a far network, and therefore jumps to the quickest of a streak.
    pub fn note(&mut self, took: Duration, now: Instant, timing: &mut Timing) {
        let most = timing.round * 2 + timing.last_vote;
        timing.round =
            (timing.round * (MEAN_DIVISOR - 1) + took.min(most).min(timing.credible_round())) / MEAN_DIVISOR;
        self.noted_at = now;
        if took <= most {
            return self.streak = None;
        }
        let streak = self.streak.get_or_insert(Streak { first_ended: now, later: 0, quickest: took });
        streak.later += u32::from(now - streak.first_ended >= took);
        streak.quickest = streak.quickest.min(took);
        if let Some(streak) = self.streak.take_if(|streak| streak.later >= STREAK) {
            timing.round = timing.round.max(streak.quickest.min(timing.credible_round()));
        }
    }

    /// What an idle node once measured must not slow its discovery of a failure.
    pub fn lapse(&mut self, now: Instant, timing: &mut Timing) {
        if now - self.noted_at >= timing.lag_memory() {
            (timing.round, self.streak) = (Duration::ZERO, None);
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

    #[test]
    fn it_learns_of_a_far_network_in_a_few_rounds_and_not_from_one_stall() {
        let (mut gauge, mut timing, ms) = (RoundGauge::default(), Timing::default(), Duration::from_millis);
        (0..20).for_each(|_| gauge.note(ms(140), Instant(0) + ms(140), &mut timing));
        assert!(timing.round < ms(1));
        (2..=5).for_each(|round| gauge.note(ms(140), Instant(0) + ms(140) * round, &mut timing));
        assert_eq!(timing.round, ms(140));
    }
}
