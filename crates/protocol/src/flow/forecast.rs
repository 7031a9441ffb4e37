//! How long a request would take if it began now.
//!
//! The times of the last answers are too long once a queue has drained. The requests under way over the rate of answers
//! (Little's law) are too long after a lull, or while some have stalled. So the forecast is the lesser of the two.

use std::time::Duration;

use tessera_model::Instant;

/// The answers of one to two such periods count.
const PERIOD: Duration = Duration::from_millis(50);
/// On a slow node a period lasts until it has so many answers, but no longer than this.
const ANSWERS_MIN: u32 = 32;
const PERIOD_MAX: Duration = Duration::from_secs(5);
/// So few requests hardly wait for each other, and refusing some would not make the others faster.
const UNDER_WAY_MIN: usize = 64;

#[derive(Default)]
pub(super) struct Forecast {
    /// This period, and the one before.
    periods: [Period; 2],
}

#[derive(Clone, Copy, Default)]
struct Period {
    start: Instant,
    answers: u32,
    took: Duration,
}

impl Forecast {
    /// A request was answered, and not refused, so long after it began.
    pub fn note_answer(&mut self, now: Instant, took: Duration) {
        self.pass(now);
        self.periods[0].answers += 1;
        self.periods[0].took += took;
    }

    pub fn service_time(&mut self, now: Instant, under_way: usize) -> Duration {
        self.pass(now);
        let [this, last] = self.periods;
        let total = (this.took + last.took).min((now - last.start).saturating_mul(under_way as u32));
        total
            .checked_div(this.answers + last.answers)
            .filter(|_| under_way >= UNDER_WAY_MIN)
            .unwrap_or_default()
    }

    fn pass(&mut self, now: Instant) {
        let Period { start, answers, .. } = self.periods[0];
        if now - start >= if answers < ANSWERS_MIN { PERIOD_MAX } else { PERIOD } {
            self.periods = [Period { start: now, ..Period::default() }, self.periods[0]];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_a_queue_down_at_once_and_is_not_raised_by_stalled_requests() {
        let (mut forecast, ms) = (Forecast::default(), Duration::from_millis);
        let at = |millis| Instant(0) + ms(millis);
        (0..2000).for_each(|answer| forecast.note_answer(at(answer / 10), ms(100)));
        let times =
            [10, 200, 1000, 5000].map(|under_way| forecast.service_time(at(199), under_way).as_millis());
        assert_eq!(times, [0, 19, 99, 100]);
        forecast.service_time(at(250), 5000);
        assert_eq!(forecast.service_time(at(1000), 5000), ms(100), "a slow node has long gaps");
        assert_eq!(forecast.service_time(at(6000), 5000), Duration::ZERO, "no answer, no forecast");
    }
}
