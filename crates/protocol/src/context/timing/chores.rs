//! The times of the budget for a node's processor.

use std::time::Duration;

use super::Timing;

impl Timing {
    /// While a hop waits no longer than this, chores may take a whole core.
    pub(crate) fn easy_wait(&self) -> Duration {
        self.quiet / 32
    }

    /// The same for large reads, which their callers never stop asking for.
    pub(crate) fn easy_wait_for_large_reads(&self) -> Duration {
        self.easy_wait() / 6
    }

    /// A node is full once its hops have waited this long on average, for about [`Self::fullness_memory`].
    pub(crate) fn full_wait(&self) -> Duration {
        self.least_lag()
    }

    pub(crate) fn fullness_memory(&self) -> Duration {
        self.gossip * 2
    }

    /// For how long after a transaction chores give way to the next.
    pub(crate) fn transaction_memory(&self) -> Duration {
        self.fence
    }

    /// Large reads do so for this much longer.
    pub(crate) fn large_reads_restraint(&self) -> Duration {
        self.gossip
    }

    /// A chore may save up this much of its share, to make up for turns that come late.
    pub(crate) fn chore_burst(&self) -> Duration {
        self.quiet / 10
    }

    /// What a chore has taken beyond its share is forgiven after this long.
    pub(crate) fn longest_chore_debt(&self) -> Duration {
        self.straggler
    }

    /// The longest wait of a piece whose work has no writers to gain on. Nobody gives up on a node in this time.
    pub(crate) fn longest_chore_wait(&self) -> Duration {
        self.straggler / 2
    }

    /// A chore counts as held back for [`Self::held_chore_memory`] after a piece has waited this long.
    pub(crate) fn notable_chore_wait(&self) -> Duration {
        self.quiet / 8
    }

    pub(crate) fn held_chore_memory(&self) -> Duration {
        self.straggler * 2
    }
}
