//! The times of joining a cluster, and of changing its map.

use std::time::Duration;

use super::Timing;

impl Timing {
    /// How old a lease is when its node asks for a new one.
    pub(crate) fn lease_renewal(&self) -> Duration {
        self.lease / 8
    }

    /// When the leases of the nodes that were given up are over, even if their clocks run slow.
    pub fn lease_expiry(&self) -> Duration {
        self.lease + self.lease / 10
    }

    /// When a node with an empty disk asks again for a place.
    pub(crate) fn application_pause(&self, waited: Duration) -> Duration {
        (waited / 8).min(self.gossip).max(self.quiet * 2)
    }

    /// When another peer is asked for the map that a packet is waiting for.
    pub(crate) fn news_patience(&self) -> Duration {
        self.quiet * 2
    }

    /// When a replica asks again for its range's next step.
    pub(crate) fn step_pause(&self) -> Duration {
        self.quiet * 4
    }

    /// For how long a replica's word holds that the learner is silent. It repeats that after each such pause.
    pub(crate) fn complaint_memory(&self) -> Duration {
        self.step_pause() * 8
    }

    /// How much longer each holder waits than the one before it, to ask for a step that all can see.
    pub(crate) fn step_stagger(&self) -> Duration {
        self.quiet * 2
    }

    /// How long requests for changes go to one writer of the map without a new epoch, before they go to the next.
    pub(crate) fn writer_turn(&self) -> Duration {
        self.request / 2
    }

    /// How long after a new epoch the next plan is made, so that a burst of epochs costs one plan.
    pub(crate) fn plan_delay(&self) -> Duration {
        self.quiet / 2
    }

    /// How long a member that has lost its disk has to come back, before its ranges go elsewhere.
    pub(crate) fn lost_member_patience(&self) -> Duration {
        self.learner
    }

    /// How long the first planner leaves the others to grow the system range. Each of them plans at least twice in it.
    pub(crate) fn shrink_patience(&self) -> Duration {
        self.request * 8
    }

    /// The pause before the system range grows again, which doubles whenever its growth is undone.
    pub(crate) fn regrowth_pause(&self) -> Duration {
        self.straggler
    }

    /// A growth of the system range that lasts so long was in no dispute, and the pause starts afresh.
    pub(crate) fn lasting_growth(&self) -> Duration {
        self.shrink_patience() * 4
    }

    /// The first pause before learners that were turned back are tried again.
    pub(crate) fn barred_learner_pause(&self) -> Duration {
        self.learner
    }

    /// How long replicas have to say that they are fit, before a change that relies on them is judged.
    pub(crate) fn fitness_patience(&self) -> Duration {
        self.straggler
    }

    /// How long the writing of one epoch may take. The changes in it then still have time for another try.
    pub(crate) fn amendment_patience(&self) -> Duration {
        self.straggler.max(self.request / 4)
    }

    /// How long a writer of the map lets others have their turn, after an epoch that took this long.
    pub(crate) fn amendment_rest(&self, took: Duration) -> Duration {
        took.min(self.quiet * 4)
    }

    /// When it tries again after another has written the epoch first.
    pub(crate) fn amendment_conflict_pause(&self) -> Duration {
        self.quiet / 4
    }

    /// When it tries again after its transaction has failed.
    pub(crate) fn amendment_failure_pause(&self) -> Duration {
        self.quiet * 4
    }
}
