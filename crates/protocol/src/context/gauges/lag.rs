//! A node's *lag* is how long packets wait for it. It is *crowded* for a while after its lag was high.

use std::time::Duration;

use tessera_model::Instant;

use crate::Timing;

/// What is known of one node's lag.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lag {
    lag: Duration,
    lapses_at: Instant,
    crowded_until: Instant,
}

/// Measures this node's own.
#[derive(Default)]
pub(crate) struct LagGauge {
    /// The least wait of any turn in this period, and in the one before. So one pause or long turn is no lag.
    least: [Duration; 2],
    period_start: Instant,
    lag: Lag,
    /// Of the waits of about the last `Timing::target_time`. Each counts for as long as it lasted.
    mean: Duration,
    noted_at: Instant,
}

impl Lag {
    pub fn set(&mut self, lag: Duration, now: Instant, timing: &Timing) {
        (self.lag, self.lapses_at) = (lag.min(timing.credible_lag()), now + timing.lag_memory());
        if lag >= timing.crowding_lag() {
            self.crowded_until = now + timing.crowding_memory();
        }
    }

    pub fn end(&mut self) {
        self.lag = Duration::ZERO;
    }

    pub fn at(self, now: Instant) -> Duration {
        if now < self.lapses_at { self.lag } else { Duration::ZERO }
    }

    pub fn is_crowded(self, now: Instant) -> bool {
        now < self.crowded_until
    }
}

/// A mean that stands for `memory`, with a wait that stands for the time that has `elapsed` since.
pub(crate) fn moving_mean(mean: Duration, memory: Duration, wait: Duration, elapsed: Duration) -> Duration {
    // After a long suspension the quotient can be rounded to more than one.
    let weight = elapsed.div_duration_f32(memory + elapsed).min(1.0);
    mean.mul_f32(1.0 - weight) + wait.mul_f32(weight)
}

impl LagGauge {
    /// The oldest packet of this turn has waited so long.
    pub fn note_wait(&mut self, wait: Duration, now: Instant, timing: &Timing) {
        let memory = timing.target_time();
        let elapsed = now - std::mem::replace(&mut self.noted_at, now);
        self.mean = moving_mean(self.mean, memory, wait, elapsed);
        let least_lag = timing.least_lag();
        if now - self.period_start >= least_lag {
            (self.least, self.period_start) = ([wait, self.least[0]], now);
        }
        self.least[0] = self.least[0].min(wait);
        match self.least[0].min(self.least[1]) {
            lag if lag >= least_lag => self.lag.set(lag, now, timing),
            _ => self.lag.end(),
        }
    }

    pub fn mean_wait(&self) -> Duration {
        self.mean
    }

    pub fn is_busy(&self, timing: &Timing) -> bool {
        self.mean >= timing.busy_wait()
    }

    pub fn mean(&self) -> Duration {
        self.mean
    }

    pub fn lag(&self) -> Lag {
        self.lag
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_waits_that_last_are_a_lag() {
        let (mut gauge, timing, ms) = (LagGauge::default(), Timing::default(), Duration::from_millis);
        let seen =
            [(100, 1), (150, 50), (151, 1), (180, 30), (220, 40), (221, 0), (470, 0)].map(|(now, wait)| {
                let now = Instant(0) + ms(now);
                gauge.note_wait(ms(wait), now, &timing);
                (gauge.lag().at(now).as_millis(), gauge.lag().is_crowded(now))
            });
        assert_eq!(seen, [(0, false), (0, false), (0, false), (0, false), (30, true), (0, true), (0, false)]);
    }

    #[test]
    fn a_mean_outlasts_any_suspension() {
        let (mut random, ms) = (fastrand::Rng::with_seed(1), Duration::from_millis);
        for _ in 0..100_000 {
            let elapsed = Duration::from_nanos(random.u64(1 << 46..1 << 56));
            assert!(moving_mean(ms(1000), ms(5), Duration::ZERO, elapsed) < ms(1));
        }
    }
}
