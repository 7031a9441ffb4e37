//! When a run's load starts, when its warm-up is over, and when it ends.

use std::ops::Range;
use std::time::{Duration, Instant};

/// The step of a run's timeline.
pub const SLOT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    pub start: Instant,
    pub measured: Instant,
    pub end: Instant,
}

impl Schedule {
    pub fn measures(&self, moment: Instant) -> bool {
        (self.measured..self.end).contains(&moment)
    }

    /// The moment's place in the timeline. `None` during the warm-up.
    pub fn slot(&self, moment: Instant) -> Option<usize> {
        Some((moment.checked_duration_since(self.measured)?.as_millis() / SLOT.as_millis()) as usize)
    }

    pub fn middle_third(&self) -> Range<Instant> {
        let third = (self.end - self.measured) / 3;
        self.measured + third..self.end - third
    }
}
