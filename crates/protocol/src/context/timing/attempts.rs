//! How long an attempt is left alone, by its coordinator and then by its replicas.
//!
//! What is late is asked for less and less often, since asking makes a slow peer slower.

use std::time::Duration;

use super::Timing;

impl Timing {
    /// How long a read of one cell may take before it goes through consensus instead.
    pub(crate) fn read_patience(&self) -> Duration {
        self.quiet * 2
    }

    /// How long a quorum waits for the last vote. The slow path would take about as long again as the quorum did.
    pub(crate) fn last_vote_wait(&self, quorum_took: Duration) -> Duration {
        quorum_took.min(self.quiet / 4).max(self.last_vote).max(self.round)
    }

    /// How long a coordinator waits for the parts of delegates and their seconders. Those need no sync, and so take
    /// less time than the decision did. On a busy range that is several usual rounds.
    pub(crate) fn delegate_patience(&self, decision_took: Duration, lags: Duration) -> Duration {
        (decision_took * 2).min(self.tick().max(self.round * 8)).max(self.last_vote.max(self.round) * 3)
            + lags * 4
    }

    /// A key is busy at a coordinator whose attempts across ranges add to it more often than this. Where rounds are long, a
    /// star can wait longer for its riders.
    pub(crate) fn busy_key_period(&self) -> Duration {
        (self.quiet / 8).max(self.round * 2)
    }

    /// The time between a key's stars. A decision takes two rounds, so the hub is asked for about one vote at a time.
    pub(crate) fn star_spacing(&self, decision_took: Duration) -> Duration {
        (decision_took / 2).min(self.tick().max(self.round * 3))
    }

    /// The same while a replica of the hub lags. Each of many coordinators has few riders, and must wait long to spare it much.
    pub(crate) fn sparing_star_spacing(&self, lag: Duration) -> Duration {
        (lag.saturating_sub(self.least_lag()) * 16).min(self.round * 3)
    }

    /// The most time that a gatherer is given for a call.
    pub(crate) fn forwarded_timeout(&self) -> Duration {
        self.straggler * 2
    }

    /// After this, the request or its answer is taken to be lost, though the gatherer answers probes.
    pub(crate) fn gatherer_patience(&self) -> Duration {
        self.forwarded_timeout() + self.overdue_age()
    }

    /// The longest time between the bundles of a key whose exact adds wait for each other.
    pub(crate) fn chain_spacing_max(&self) -> Duration {
        self.quiet * 4
    }

    /// How old a star is when its coordinator does without all its delegates, which costs the hub many messages for each rider.
    /// A gatherer's usual round says nothing of a busy hub.
    pub(crate) fn star_patience(&self, hub_lag: Duration, decision_took: Duration) -> Duration {
        (self.vote_patience().max(self.round * 8) + hub_lag * 4).max(decision_took.saturating_mul(3))
    }

    /// How much longer a star's spokes leave it alone than the replicas of its hub do.
    pub(crate) fn hub_head_start(&self) -> Duration {
        self.recovery_stagger() * 3
    }

    /// How long a seconder waits for a decision that its coordinator has held back, and has now been asked for.
    pub(crate) fn decision_patience(&self, round_trip: Duration, lags: Duration) -> Duration {
        lags * 4 + (round_trip * 4).max(self.last_vote * 2).min(self.quiet)
    }

    /// How long a step of the horizon is known before it raises ages. That is more than a clock that is believed can be ahead.
    pub(crate) fn step_notice(&self) -> Duration {
        self.gossip * 3
    }

    /// When a coordinator first looks at an attempt that has no answer, and goes on with the votes that it has.
    pub(crate) fn vote_patience(&self) -> Duration {
        (self.quiet * 2).max(self.round * 5)
    }

    /// When it looks again.
    pub(crate) fn vote_pause(&self, age: Duration) -> Duration {
        age.min(self.straggler / 2).max(self.vote_patience())
    }

    /// When it sends the attempt again, although no packet is known to be lost.
    pub(crate) fn resend_age(&self) -> Duration {
        self.fence.max(self.round * 8)
    }

    /// How long a call waits for the attempt that it repeats. If that has lost its results, one of its own is quicker.
    pub(crate) fn repeat_patience(&self) -> Duration {
        self.overdue_age()
    }

    /// How long a round of messages to so many ranges is given before another is sent. It is nothing for a few.
    pub(crate) fn wide_round(&self, ranges: usize) -> Duration {
        (self.quiet * (ranges / 32) as u32).min(self.straggler)
    }

    /// When it gives up on results whose senders are all down, or have lost packets.
    pub(crate) fn results_patience(&self) -> Duration {
        self.straggler.max(self.quiet * 8)
    }

    /// When it tries again a scan that it had widened, and that was refused.
    pub(crate) fn widened_scan_pause(&self, waited: Duration) -> Duration {
        waited.max(self.quiet)
    }

    /// A scan that has been at a replica for this long has probably outlived its call.
    pub(crate) fn scan_lifetime(&self) -> Duration {
        self.scan.unwrap_or(self.request)
    }

    /// When a comparison of replicas ends with the pages that it has, well before its caller gives up.
    pub(crate) fn comparison_patience(&self) -> Duration {
        self.request / 2
    }

    /// When it ends with none, since it could not have them confirmed.
    pub(crate) fn comparison_lifetime(&self) -> Duration {
        self.request * 3 / 4
    }

    /// How often a replica that waits for anything looks at it, and so how old an attempt is at the first look.
    pub(crate) fn tick(&self) -> Duration {
        self.quiet / 2
    }

    /// How long messages and effects that nothing waits for are held back. It is less than a tick, so that an
    /// attempt is seldom looked at only because of that.
    pub(crate) fn hold(&self) -> Duration {
        (self.lazy_sync * 8).min(self.tick() * 3 / 4).max(self.lazy_sync)
    }

    /// The same for messages that are needed only for forgetting, or if a node fails.
    pub(crate) fn long_hold(&self) -> Duration {
        self.hold() * 4
    }

    /// Up to this age, what an attempt lacks may only be held back, or on its way.
    pub(crate) fn held_age(&self) -> Duration {
        self.tick().max(self.round * 8) + self.hold()
    }

    /// When a replica asks for what an attempt lacks, although no packet was lost and nobody died.
    pub(crate) fn overdue_age(&self) -> Duration {
        (self.straggler / 2).max(self.round * 16)
    }

    /// When it asks whether other ranges have applied an attempt. Only the floors wait for that. Through delegates,
    /// the ruling and the sync may be held back, and then the news three times on its way.
    pub(crate) fn insecure_age(&self) -> Duration {
        self.fence.max(self.held_age() + self.hold() + self.long_hold() * 3)
    }

    /// The bounds on the pause between two looks at one attempt.
    pub(crate) fn retry_pause(&self, wanted: Duration) -> Duration {
        wanted.min(self.straggler * 4).max(self.quiet / 4)
    }

    /// An attempt that is older, and still lacks a part that its range has forgotten, is reported to the operator.
    pub(crate) fn orphan_age(&self) -> Duration {
        self.straggler * 4
    }

    /// The pause while an attempt is undecided or not yet overdue, in which its proposer's death must be noticed.
    pub(crate) fn watch_pause(&self, age: Duration) -> Duration {
        (age / 4).min(self.straggler)
    }

    /// The pause after it has had the attempt recovered.
    pub(crate) fn recovery_pause(&self, age: Duration) -> Duration {
        (age / 2).min(self.straggler).max(self.quiet)
    }

    /// A proposer that takes this long to answer may lose an attempt that holds up others.
    pub(crate) fn slow_proposer(&self) -> Duration {
        (self.quiet / 2).max(self.round * 3)
    }

    /// One that takes this long may lose an attempt that holds up even one other.
    pub(crate) fn very_slow_proposer(&self) -> Duration {
        self.chain_age()
    }

    /// How long a ballot is left alone if its proposer seems lost. It grows with the rounds, so that duels end.
    pub(crate) fn lost_proposer_patience(&self, round: u32) -> Duration {
        (self.quiet * round).min(self.request)
    }

    /// The same if its proposer answers.
    pub(crate) fn proposer_patience(&self, round: u32, round_trip: Duration) -> Duration {
        (self.straggler * (1 + round) + round_trip * 4).min(self.request)
    }

    /// How much longer each holder waits than the one before it, so that only one recovers.
    pub(crate) fn recovery_stagger(&self) -> Duration {
        self.quiet
    }

    /// How long a node keeps a recovery that no replica asks for any more.
    pub(crate) fn recovery_memory(&self) -> Duration {
        self.request
    }

    /// An attempt that is this old is listed for operators as stuck.
    pub(crate) fn reported_age(&self) -> Duration {
        self.quiet * 2
    }
}
