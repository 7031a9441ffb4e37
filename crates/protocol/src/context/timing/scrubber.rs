//! The times of comparing replicas in the background.

use std::time::Duration;

use super::Timing;

impl Timing {
    /// How long after their last comparison keys are due for the next.
    pub(crate) fn comparison_due_age(&self) -> Duration {
        self.compare_all / 2
    }

    /// How exactly the time of a comparison is kept.
    pub(crate) fn comparison_step(&self) -> Duration {
        (self.compare_all / 16).max(Duration::from_micros(1))
    }

    /// The pause after a page whose keys had this age. It halves with each step by which they were past due.
    pub(crate) fn page_pause(&self, age: Duration) -> Duration {
        let steps =
            age.saturating_sub(self.comparison_due_age()).as_nanos() / self.comparison_step().as_nanos();
        self.gossip / (1 << steps.min(16))
    }

    /// How often the hottest keys are compared, and the other rows that come next are chosen.
    pub(crate) fn comparison_plan_pause(&self) -> Duration {
        self.compare_hot.min(self.comparison_step())
    }

    /// For how long a move waits for one page of its source to be borne out. A replica may be up and yet give none.
    pub(crate) fn vetting_patience(&self) -> Duration {
        self.request * 6
    }

    pub(crate) fn hot_key_pause(&self) -> Duration {
        self.quiet
    }
}
