//! The times of the overload policy, which the `admission` module tells.

use std::time::Duration;

use super::Timing;

impl Timing {
    /// While a node's records take much memory, heavy attempts fill their room for writes only once in this time.
    pub(crate) fn compute_pause(&self, doublings: usize) -> Duration {
        (self.quiet * (1 << doublings.min(16))).min(self.request)
    }

    /// An append that has waited this long for something other than its node no longer counts against new ones.
    pub(crate) fn append_patience(&self) -> Duration {
        self.straggler
    }

    /// For how long a wide attempt that took this long keeps its room afterwards.
    pub(crate) fn wide_rest(&self, took: Duration) -> Duration {
        (took * 2).min(self.request).max(self.fence)
    }

    /// Windows are steered so that calls take about this long where they wait for each other. Much less would cost throughput,
    /// since packets and syncs would be emptier.
    pub(crate) fn target_time(&self) -> Duration {
        self.quiet * 5 / 4
    }

    /// No node or range is thought crowded by a call that took less, if its caller waits so long. A window that closes
    /// while the cluster could carry the load leaves it a backlog that only grows. Where packets are what
    /// fills a node, a call takes several rounds however few there are (journal/decisions/small-servers.md).
    pub(crate) fn allowed_time(&self, timeout: Option<Duration>) -> Duration {
        let timeout = timeout.unwrap_or_default();
        (timeout / 8).min(self.stall_age()).max((self.round * 6).min(timeout / 2))
    }

    /// The target for a node's own window, while that node is not busy.
    pub(crate) fn idle_target_time(&self) -> Duration {
        self.fence / 2
    }

    /// The same for a range. It is longer, so that nodes which are all busy hold requests back before those cost them anything.
    pub(crate) fn target_time_at_range(&self) -> Duration {
        self.quiet * 2
    }

    /// The same for a key. What a call took to be decided shows how long it would take in an empty queue.
    pub(crate) fn target_time_at_key(&self, to_decide: Duration) -> Duration {
        self.target_time() + to_decide * 2
    }

    /// How long a request without a timeout waits for a range or a key.
    pub(crate) fn line_patience(&self) -> Duration {
        self.quiet
    }

    /// The timeout that it is given there if it has many ranges. A line takes off the time that answers need.
    pub(crate) fn wide_line_patience(&self) -> Duration {
        self.request
    }

    /// For how long the window of a range or key is kept while nothing uses it.
    pub(crate) fn gate_memory(&self) -> Duration {
        self.straggler
    }

    /// The longest that a request waits for a quorum's packets to be read, before it is refused.
    pub(crate) fn admission_wait(&self) -> Duration {
        self.fence
    }

    /// How soon it looks again meanwhile.
    pub(crate) fn admission_pause(&self, waited: Duration) -> Duration {
        (waited / 2).max(self.last_vote)
    }

    /// A call that is this old, unless slow peers explain it, no longer takes room from calls to other places.
    pub(crate) fn stall_age(&self) -> Duration {
        self.fence
    }

    /// When a trial request is given up for lost, and another is let in.
    pub(crate) fn trial_patience(&self) -> Duration {
        self.straggler
    }

    /// A queue's count of the writers that it has served is halved this often.
    pub(crate) fn served_half_life(&self) -> Duration {
        self.straggler / 2
    }

    /// The count says nothing once the queue has served none for this long.
    pub(crate) fn served_memory(&self) -> Duration {
        self.straggler
    }

    /// A queue with more writers than it has lately served takes no more once it has stood still for this long.
    pub(crate) fn long_queue_wait(&self) -> Duration {
        self.fence
    }

    /// No queue takes any more once its front is this old.
    pub(crate) fn queue_wait(&self) -> Duration {
        self.straggler * 2
    }

    /// A writer that lines up behind something this old may be one more link of a chain through many cells.
    pub(crate) fn chain_age(&self) -> Duration {
        self.quiet * 4
    }

    /// For how long tallies wait behind a read before it is withdrawn. A tally that is this much older than one that has
    /// passed it is stuck.
    pub(crate) fn tally_patience(&self) -> Duration {
        (self.quiet / 2).max(self.round * 3)
    }

    /// A coordinator whose round trip is this long, and far longer than a quorum's, gets one vote at a time.
    pub(crate) fn late_coordinator(&self) -> Duration {
        self.overdue_age()
    }

    /// While a sync takes longer, a coordinator does not rely on its own replicas for results.
    pub(crate) fn prompt_sync(&self) -> Duration {
        self.quiet / 2
    }

    /// After this, a replica that a quorum has outpaced stops voting.
    pub(crate) fn slow_sync(&self) -> Duration {
        self.fence
    }

    /// After this, the node reads and writes no packets.
    pub(crate) fn stalled_sync(&self) -> Duration {
        self.straggler.max(self.quiet * 16)
    }

    /// For how long a node sends clients elsewhere after it was seen to be replaying many blocks.
    pub(crate) fn replay_memory(&self) -> Duration {
        self.fence
    }

    /// A scan that has been at the store for this long is waiting for the disk.
    pub(crate) fn scan_lateness(&self) -> Duration {
        self.quiet / 4
    }
}
