//! Finding out whether other nodes would answer a node's late calls sooner, without sending them all twice.
//!
//! Late answers mostly come from a busy key or a busy cluster, where a hedge only adds work. So one late call at a time
//! is hedged, and less often while that does not help. A hedge that wins lets many more follow.

use std::time::{Duration, Instant};

const HEDGES_PER_WIN: u32 = 64;
/// A call that has waited so long is hedged without a trial.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Trials {
    /// The hedges that wins have earned. They lapse at the next trial.
    earned: u32,
    next_at: Instant,
    pause: Duration,
}

impl Trials {
    pub fn new(now: Instant) -> Self {
        Self { earned: 0, next_at: now, pause: Duration::ZERO }
    }

    pub fn allow_hedge(&self, now: Instant) -> bool {
        self.earned > 0 || now >= self.next_at
    }

    /// An answer that takes longer than `late` is late.
    pub fn hedged(&mut self, late: Duration, now: Instant) {
        if now < self.next_at {
            self.earned = self.earned.saturating_sub(1);
        } else {
            let pause = if now - self.next_at < self.pause { PATIENCE.min(2 * self.pause) } else { late };
            *self = Self { earned: 0, next_at: now + pause, pause };
        }
    }

    pub fn won(&mut self, late: Duration, now: Instant) {
        *self = Self {
            earned: self.earned.saturating_add(HEDGES_PER_WIN),
            next_at: now + late,
            pause: Duration::ZERO,
        };
    }
}
