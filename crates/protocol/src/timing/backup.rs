//! The times of a continuous backup. Its tick is in the map.

use std::time::Duration;

use super::Timing;

impl Timing {
    /// How long a holder leaves a range to another that has shipped it.
    pub(crate) fn shipper_patience(&self, tick: Duration) -> Duration {
        tick + self.fence * 2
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
