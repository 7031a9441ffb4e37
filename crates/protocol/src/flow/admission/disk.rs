//! How far behind the node's own disk is, from the mildest degree to the worst, and what each degree stops.

use crate::context::Context;
use crate::format::disk::Headroom;

impl Context {
    /// The disk is keeping up, so this node's replicas can be relied on for results.
    pub fn disk_is_prompt(&self) -> bool {
        self.journal.syncing_since().is_none_or(|since| self.now() - since < self.timing.prompt_sync())
    }

    /// Catching up goes no faster than this allows, or a slow disk would be given enough to stall.
    pub fn disk_is_busy(&self) -> bool {
        self.journal.pending_bytes() > self.limits.unstored_bytes / 16
    }

    /// Its replicas give no more votes.
    pub fn disk_is_swamped(&self) -> bool {
        self.journal.pending_bytes() > self.limits.unstored_bytes
    }

    /// Whatever the node took on now would pile up, and flood its peers when the disk came back,
    /// or would not fit. It had better seem dead, and catch up later.
    pub fn disk_has_stalled(&self) -> bool {
        self.journal.syncing_since().is_some_and(|since| self.now() - since >= self.timing.stalled_sync())
            || self.journal.pending_bytes() > 2 * self.limits.unstored_bytes.max(4 << 20)
            || self.node.headroom == Headroom::Exhausted
    }

    /// Otherwise another node would answer a client sooner. A call that is open when the node falls silent holds its keys until it
    /// is recovered, so none begins just before that.
    pub fn is_fit_to_coordinate(&self) -> bool {
        let answered_at = self.now() + self.timing.vote_patience();
        let stalls_first = |since| answered_at - since >= self.timing.stalled_sync();
        !self.node.quotas.is_replaying(self.now())
            && !self.disk_has_stalled()
            && !self.journal.syncing_since().is_some_and(stalls_first)
    }
}
