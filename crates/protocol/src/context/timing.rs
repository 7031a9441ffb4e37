//! Every time that the protocol goes by.
//!
//! A few can be set, and the others follow from those, so that a simulated cluster can run at any scale. Each has a
//! name for its purpose. Code reads a field only for the purpose that the field states.

mod admission;
mod attempts;
mod backup;
mod chores;
mod lag;
mod map;
mod peers;
mod replicas;
mod scrubber;
mod snapshots;

use std::time::Duration;

/// Timing affects speed, and but for the lease never answers.
#[derive(Clone, Debug)]
pub struct Timing {
    /// About how long a peer may take to answer before something seems wrong. Most other times are
    /// small multiples of it.
    pub quiet: Duration,
    /// How long a quorum's votes usually take. It is not set: the node measures it, and waits longer where it is long.
    pub round: Duration,
    /// The least time that a coordinator with a quorum waits for the last vote.
    pub last_vote: Duration,
    /// How long entries and messages that no client waits for are held back, to share a sync or a packet.
    /// Those that nothing at all waits for are held back up to 32 times as long.
    pub lazy_sync: Duration,
    /// How long edits that nothing waits for are held back, to share a write to the store.
    pub lazy_store: Duration,
    /// How often a busy range raises its fence, and so how old an attempt is when it is fenced.
    pub fence: Duration,
    /// How much longer a range takes over that while it has few attempts and no trouble. A fence costs
    /// some thirty messages, however few attempts it passes.
    pub quiet_fence_delay: Duration,
    /// How long a closing generation still takes attempts, while the new map spreads.
    pub grace: Duration,
    /// How long a quorum waits for a live but slow replica before it forgets without it.
    pub straggler: Duration,
    /// How often an idle node greets one of its peers, and does its other periodic work.
    pub gossip: Duration,
    /// How long a request is worked on before its outcome is reported unknown.
    pub request: Duration,
    /// How long writers wait for a scan, if not for as long as its request lasts.
    pub scan: Option<Duration>,
    /// How long a move waits for a silent learner before it is turned back.
    pub learner: Duration,
    /// The time within which each of a node's rows is compared with its other replicas.
    pub compare_all: Duration,
    /// How often a node compares its hottest keys.
    pub compare_hot: Duration,
    /// How long a node answers clients after it has last heard from the system range (D6). A recovery goes by the default.
    pub lease: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        let ms = Duration::from_millis;
        Self {
            quiet: ms(40),
            round: Duration::ZERO,
            last_vote: ms(1),
            lazy_sync: ms(2),
            lazy_store: ms(10),
            fence: ms(250),
            quiet_fence_delay: ms(3000),
            grace: ms(100),
            straggler: ms(1000),
            gossip: ms(1000),
            request: ms(5000),
            scan: None,
            learner: ms(10_000),
            compare_all: Duration::from_secs(7 * 24 * 60 * 60),
            compare_hot: ms(60_000),
            lease: ms(40_000),
        }
    }
}
