//! The horizon: request ids from before it have expired (R8).
//!
//! It never moves back, since outcomes behind it may have been dropped. So it follows the clocks only
//! as fast as time can be seen to pass, and a jump of the clocks leaves it where it was. It also limits the [ages](crate::ages) of transactions.

use std::time::Duration;

use tessera_model::{Timestamp, Uuid};

use super::{Change, Map};

/// The horizon moves in steps of this part of the retention, and aims to stay one step behind.
const STEPS: u32 = 256;
/// A horizon that lags gains this part of the time that passes.
const GAIN_PARTS: u32 = 8;

impl Map {
    /// Gives a map that was just founded its first horizon, by the founders' clocks in the order of their ids.
    #[must_use]
    pub fn dated(mut self, clocks: impl IntoIterator<Item = Timestamp>) -> Self {
        self.header.horizon = self.horizon_due_at(crate::domains::agreed_time(&self, clocks));
        self
    }

    pub fn horizon(&self) -> Timestamp {
        self.header.horizon
    }

    /// Older ids are refused. After a restore that may be ahead of the horizon, until the horizon has passed it.
    pub fn expired_before(&self) -> Timestamp {
        self.restored().map_or(self.horizon(), |cut| cut.horizon.max(self.horizon()))
    }

    pub fn has_expired(&self, request: Uuid) -> bool {
        request.time() < self.expired_before()
    }

    /// A time that has passed, whatever a node's own clock says. A horizon of zero shows none, since the retention
    /// may reach back before 1970.
    pub fn vouched_time(&self) -> Timestamp {
        if self.horizon() == Timestamp(0) { Timestamp(0) } else { self.horizon() + self.settings().retention }
    }

    /// Where the horizon may go once it has been seen to stand for so long, if that is worth an epoch.
    /// No step is shorter than `step_min`.
    pub fn next_horizon(&self, wall: Timestamp, stood: Duration, step_min: Duration) -> Option<Timestamp> {
        let step = self.step().max(step_min);
        // However long it has stood, one look at a wrong clock gains little.
        let reach = self.horizon() + stood + stood.min(step * 2) / GAIN_PARTS;
        Some(self.horizon_due_at(wall).min(reach)).filter(|&next| stood >= step && next > self.horizon())
    }

    /// How far it can move in that time, if it had not stood for more than a step before.
    pub(crate) fn horizon_gain_max(&self, passed: Duration) -> Duration {
        let stood = passed + self.step();
        stood + stood / GAIN_PARTS
    }

    /// The change that moves the horizon there. Where the version allows, it raises ages only from that timestamp on.
    pub fn step_to(&self, to: Timestamp, counts_from: Timestamp) -> Change {
        let from = self.horizon();
        if self.version().has_calendar() {
            Change::ExpireWithNotice { from, to, counts_from }
        } else {
            Change::Expire { from, to }
        }
    }

    /// The step that it stays behind is what a short jump of all clocks uses up.
    fn horizon_due_at(&self, wall: Timestamp) -> Timestamp {
        wall - self.settings().retention - self.step()
    }

    pub(crate) fn step(&self) -> Duration {
        self.settings().retention / STEPS
    }
}
