//! How fast a key's queue has moved lately.

use std::time::Duration;

use tessera_model::Timestamp;

use crate::Timing;

/// It makes up for a halving, and leaves a margin.
const LATENESS_FACTOR: u32 = 3;

/// About how many writers were let through lately, and when that was last halved.
#[derive(Default)]
pub(crate) struct Served {
    pub count: u32,
    halved_at: Timestamp,
    pub last_at: Timestamp,
    /// About the most that one of them was older than a tally which had passed it. It is halved with the count.
    passed_by_micros: u32,
}

impl Served {
    #[inline]
    pub fn add(&mut self, at: Timestamp, timing: &Timing) {
        if at > self.halved_at + timing.served_half_life() {
            (self.count, self.halved_at) = (self.count / 2, at);
            self.passed_by_micros /= 2;
        }
        (self.count, self.last_at) = (self.count + 1, at);
    }

    pub fn lately(&self, time: Timestamp, timing: &Timing) -> usize {
        if time > self.halved_at + timing.served_memory() { 0 } else { self.count as usize }
    }

    pub fn note_passed(&mut self, by: Duration, timing: &Timing) {
        self.passed_by_micros = self.passed_by_micros.max(by.min(timing.queue_wait() / 2).as_micros() as u32);
    }

    /// How late a tally may be without that showing anything, since others as late have just gone through.
    pub fn usual_lateness(&self, time: Timestamp, timing: &Timing) -> Duration {
        let micros = if self.lately(time, timing) > 0 { self.passed_by_micros } else { 0 };
        Duration::from_micros(micros.into()) * LATENESS_FACTOR
    }
}
