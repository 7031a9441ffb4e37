//! When a peer is probed, and what is made of its silence.

use std::time::Duration;

use super::Timing;

impl Timing {
    /// A peer that is silent this long is not waited for. One that is far away, or busy, is allowed what it took last time.
    pub(crate) fn quiet_after(&self, round_trip: Duration) -> Duration {
        (round_trip * 2).min(self.straggler).max(self.quiet / 2).max(self.round * 3)
    }

    /// How often a busy node looks whether that has come about.
    pub(crate) fn silence_recheck(&self) -> Duration {
        self.quiet / 16
    }

    /// After this, no attempt is begun that needs it. That refuses clients, so it takes more than one hiccup.
    pub(crate) fn absent_after(&self) -> Duration {
        (self.quiet * 5).min(self.straggler)
    }

    /// For how long an unanswered probe shows that a witness is absent.
    pub(crate) fn absence_memory(&self) -> Duration {
        self.fence.max(self.quiet) * 4
    }

    /// After this, it is not counted on even for what nobody waits for.
    pub(crate) fn down_after(&self) -> Duration {
        self.straggler.max(self.quiet)
    }

    /// A peer that talks, but echoes no probe, grows silent at the full rate once it has had this long.
    pub(crate) fn deaf_after(&self) -> Duration {
        self.straggler * 2
    }

    /// A silent peer is probed less and less often, but its return is still noticed soon.
    pub(crate) fn probe_pause(&self, silence: Duration) -> Duration {
        (silence / 8).min(self.fence).max(self.quiet / 2)
    }

    /// A packet that comes this long after a probe, and still ahead of its echo, has lain in a queue.
    pub(crate) fn echo_overdue(&self, round_trip: Duration) -> Duration {
        self.fence + round_trip * 2
    }

    /// A peer gets a fixed number of retries in this time.
    pub(crate) fn retry_period(&self, round_trip: Duration) -> Duration {
        round_trip.min(self.request).max(self.quiet / 2)
    }

    /// A peer that takes this long is the source of a copy only if there is no nearer one.
    pub(crate) fn far_round_trip(&self) -> Duration {
        self.quiet
    }

    /// A node that is this late for a timer has stood still, which it does not hold against its peers.
    pub(crate) fn noticeable_pause(&self) -> Duration {
        self.quiet / 4
    }

    /// One that is this late may have any peer's packets waiting unread.
    pub(crate) fn long_pause(&self) -> Duration {
        self.quiet * 2
    }

    /// What begins this soon after a lost packet may have lost a message too.
    pub(crate) fn disturbance(&self) -> Duration {
        self.quiet
    }

    /// How long a node that another has found silent has to answer here, before the map calls it quiet.
    pub(crate) fn suspect_patience(&self) -> Duration {
        self.down_after() * 2
    }

    /// The pause in gossip of a node that has heard from nobody yet, and so cannot serve.
    pub(crate) fn greeting_pause(&self) -> Duration {
        self.quiet * 4
    }

    /// How long requests wait for other failure domains to tell the time, after a start or a gap.
    pub(crate) fn time_check_patience(&self) -> Duration {
        self.down_after()
    }

    /// How long a node stays stopped after the last packet of a peer whose map has forked from its own.
    pub(crate) fn fork_memory(&self) -> Duration {
        self.gossip * 8
    }

    /// How often a node journals how far its peers' journals have come. A rollback by less may go unseen.
    pub(crate) fn last_seen_period(&self) -> Duration {
        self.fence
    }

    /// For how long a peer's packet shows that this node has missed no removal.
    pub(crate) fn touch_memory(&self) -> Duration {
        self.down_after()
    }
}
