//! What counts as lag, and how much lateness it explains.

use std::time::Duration;

use super::Timing;

impl Timing {
    /// A node lags if its packets have waited this long in every turn, for at least as long. Shorter waits are usual at
    /// a busy node, and must not slow the discovery of a failure.
    pub(crate) fn least_lag(&self) -> Duration {
        self.quiet / 4
    }

    /// A node is busy if its packets wait this long on average. Shorter waits are too small a part of a call's time.
    pub(crate) fn busy_wait(&self) -> Duration {
        (self.quiet / 40).max(self.round / 5)
    }

    /// A node with a shorter delay is not slow, however quick its peers are.
    pub(crate) fn slow_delay(&self) -> Duration {
        self.least_lag()
    }

    /// The least delay that a node reports while it has no time to spare. In a cluster at its limit the queues gather at
    /// whichever node is a little slower, and to flag that one would only move them.
    pub(crate) fn full_delay(&self) -> Duration {
        self.quiet
    }

    /// How often a node that has work looks whether it is slow.
    pub(crate) fn slowness_period(&self) -> Duration {
        self.gossip / 4
    }

    /// For how long a node must be prompt to lose its flag, if it has had so many for its delay in a row.
    pub(crate) fn slow_flag_time(&self, flags: u32) -> Duration {
        self.gossip * 2 * 4u32.pow(flags)
    }

    pub(crate) fn crowding_lag(&self) -> Duration {
        self.quiet / 2
    }

    /// For how long after such a lag a node is crowded. What its lag explains is judged anew as often.
    pub(crate) fn crowding_memory(&self) -> Duration {
        self.fence
    }

    /// No node is believed to lag more.
    pub(crate) fn credible_lag(&self) -> Duration {
        self.straggler
    }

    /// No more is counted as a usual round.
    pub(crate) fn credible_round(&self) -> Duration {
        self.quiet * 4
    }

    /// A peer's lag explains nothing once its last packet is this old.
    pub(crate) fn lag_memory(&self) -> Duration {
        self.straggler * 2
    }

    /// For how long a replica leaves an attempt alone, each of whose messages may wait for so long.
    pub(crate) fn explained_age(&self, lag: Duration) -> Duration {
        (lag * 16).min(self.request)
    }

    /// The same for one that holds up nobody, and has a crowded replica.
    pub(crate) fn harmless_age(&self) -> Duration {
        self.fence
    }

    /// The least pause between packets to a peer that lags, or whose echo is late.
    pub(crate) fn packet_pause(&self, lag: Duration, awaited: Duration, factor: f32) -> Duration {
        let behind = lag.max(awaited.saturating_sub(self.round) / 2);
        let excess = behind.checked_sub(self.least_lag());
        excess.map_or(Duration::ZERO, |excess| excess.mul_f32(factor).min(self.straggler))
    }

    /// The least pause between probes while either node is crowded. `lags` is the sum of theirs.
    pub(crate) fn crowded_probe_pause(&self, wanted: Duration, lags: Duration) -> Duration {
        wanted.min(self.fence).max(lags * 4).min(self.straggler)
    }
}
