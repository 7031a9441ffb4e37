//! The times of a continuous backup. Its tick is in the map.

use std::time::Duration;

use super::Timing;

/// An order is bounded, so a longer backlog does not make it take longer.
const BACKLOG_PATIENCE_MAX: Duration = Duration::from_secs(60);

impl Timing {
    /// How long a holder leaves a range to another that has shipped it.
    pub(crate) fn shipper_patience(&self, tick: Duration) -> Duration {
        tick + self.fence * 2
    }

    /// How much longer, if that one has the writes of so long a time to ship. Holders that stepped in would only share its link.
    pub(crate) fn backlog_patience(&self, backlog: Duration) -> Duration {
        (backlog * 2).min(BACKLOG_PATIENCE_MAX)
    }

    /// How long a node asks the ranges for the time of a cut.
    pub(crate) fn cut_patience(&self) -> Duration {
        self.request * 2
    }

    /// How often it asks those that have not answered.
    pub(crate) fn cut_retry(&self) -> Duration {
        self.quiet * 4
    }

    /// A cut that is at most this far ahead waits for the clocks, since an early fence refuses attempts.
    pub(crate) fn cut_lead(&self) -> Duration {
        self.fence * 4
    }
}
