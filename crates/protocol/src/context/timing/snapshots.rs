//! The times of snapshots.

use std::time::Duration;

use super::Timing;

impl Timing {
    /// When to look again at a snapshot that has been opening for so long.
    pub(crate) fn snapshot_pause(&self, age: Duration) -> Duration {
        (age / 16).min(self.tick()).max(self.lazy_sync)
    }

    /// The least time between two moments at which a node pins its rows. Each costs its store a drain.
    pub(crate) fn pin_spacing(&self) -> Duration {
        self.fence
    }

    /// How long a snapshot waits for the pin of a node that is up, although it could do without.
    pub(crate) fn pin_patience(&self) -> Duration {
        self.straggler + self.pin_spacing()
    }

    /// How long a caller takes to give up the other sendings of an opening, once one has been answered.
    pub(crate) fn rival_pause(&self) -> Duration {
        self.quiet * 3
    }

    /// The longest that a page, and so the packets behind it, should wait on a link.
    pub(crate) fn page_transit(&self) -> Duration {
        self.quiet * 2
    }

    /// How long a closing waits for its quorums before it is answered. By then its caller has asked another node too.
    pub(crate) fn closing_patience(&self) -> Duration {
        self.straggler * 5 / 4
    }

    /// When a closing that has lasted so long asks again.
    pub(crate) fn closing_retry(&self, age: Duration) -> Duration {
        (age / 4).min(self.pin_poll()).max(self.cut_retry())
    }

    /// How often a holder asks whether the others still have a snapshot.
    pub(crate) fn pin_poll(&self) -> Duration {
        self.gossip * 2
    }

    /// How long attempts from before a snapshot's time may still get their votes, so that its fence refuses none.
    pub(crate) fn cut_grace(&self) -> Duration {
        (self.quiet / 4).max(self.round * 4).min(self.fence)
    }
}
