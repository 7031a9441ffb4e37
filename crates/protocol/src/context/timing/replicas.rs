//! The times of a replica's streams and floors, and of its catching up.

use std::time::Duration;

use super::Timing;

impl Timing {
    /// When a holder is asked again for its stream. A summary can be large, and may be on its way.
    pub(crate) fn subscribe_pause(&self, waited: Duration) -> Duration {
        waited.min(self.straggler).max(self.quiet * 2)
    }

    /// When a holder that was too quiet to be asked is looked at again.
    pub(crate) fn subscribe_recheck(&self) -> Duration {
        self.quiet
    }

    /// For how long a replica that has made way for a keep refuses any other. The command takes far less.
    pub(crate) fn way_made_for(&self) -> Duration {
        self.request * 12
    }

    /// A replica that has heard no quorum of its range for this long is stranded.
    pub(crate) fn stranded_after(&self) -> Duration {
        self.deaf_after()
    }

    /// How often it then looks whether that is over.
    pub(crate) fn stranded_recheck(&self) -> Duration {
        self.fence
    }

    /// When a missing body is asked for again.
    pub(crate) fn fetch_pause(&self, age: Duration) -> Duration {
        age.min(self.straggler).max(self.quiet)
    }

    /// The pause of a whole node between fetches, while it lacks so many bodies that blocks would be cheaper.
    pub(crate) fn sparing_fetch_pause(&self) -> Duration {
        self.quiet / 8
    }

    /// How long floors wait for a holder that has been silent for so long. Once it is down, that shrinks slowly enough
    /// for what has gathered to add only a third to what is spilled.
    pub(crate) fn straggler_patience(&self, silence: Duration) -> Duration {
        self.straggler.saturating_sub(silence.saturating_sub(self.down_after()) / 3)
    }

    /// How long a replica that remembers so many attempts lets them gather for one spill.
    pub(crate) fn spill_pause(&self, records: usize) -> Duration {
        self.straggler * 3 / 4 / (1 + records / 256).min(16) as u32
    }

    /// How often a range that has no trouble raises its fence. Long rounds are a sign that its messages are dear.
    pub(crate) fn untroubled_fence(&self) -> Duration {
        (self.round * 16).min(self.straggler).max(self.fence)
    }

    /// The longest time between the fences of a range that refuses a flood.
    pub(crate) fn flooded_fence(&self) -> Duration {
        self.straggler
    }

    /// An attempt that is unfinished for this long no longer holds a floor down.
    pub(crate) fn exception_age(&self) -> Duration {
        self.straggler
    }

    /// How long a straggler's copy waits for the others' floors. Attempts that are stuck become exceptions in that time.
    pub(crate) fn log_patience(&self) -> Duration {
        self.exception_age() * 3
    }

    /// How often a replica whose node is full takes a large share, or a few medium ones. A busy range forgets one in about this time.
    pub(crate) fn large_share_period(&self) -> Duration {
        self.fence * 2
    }

    /// How long records get to be forgotten after a checkpoint, before those that are left are written again.
    pub(crate) fn checkpoint_linger(&self) -> Duration {
        self.fence * 4 + self.straggler
    }

    /// When a fact that can be had again from any peer gets a sync of its own.
    pub(crate) fn idle_sync(&self) -> Duration {
        self.request
    }

    /// The soonest that a request for a block is given up, if a message to its source and back has this `delay`.
    pub(crate) fn block_patience(&self, delay: Duration) -> Duration {
        self.straggler + delay * 2
    }

    /// For how long the source of a block may be silent before another is asked, if recent blocks `took` so long.
    pub(crate) fn block_silence(&self, took: Duration) -> Duration {
        (took * 2).min(self.learner * 3)
    }

    /// For how long a passive replica keeps a request for a vote. It has found a failed peer quiet by then.
    pub(crate) fn passed_over_memory(&self) -> Duration {
        self.vote_patience() * 2
    }

    /// The pause before another copy is asked for.
    pub(crate) fn copy_retry_pause(&self) -> Duration {
        self.quiet
    }

    /// The same if there was no room for it. What was deleted takes a while to come back.
    pub(crate) fn no_room_pause(&self) -> Duration {
        self.request
    }

    /// How long the others have to say what they hold, before a node that would make room asks them again.
    pub(crate) fn inquiry(&self) -> Duration {
        self.gossip * 2
    }

    /// How often the receiver of a copy shows that it is alive, and asks again for a piece that was lost.
    pub(crate) fn pull_period(&self) -> Duration {
        self.straggler / 2
    }

    /// The more of a copy there is to lose, the longer its silent source is waited for.
    pub(crate) fn source_patience(&self, elapsed: Duration) -> Duration {
        (elapsed / 2).min(self.learner)
    }

    /// For how long a replica in quarantine waits for the others to forget what it has heard of, or to give it a copy.
    pub(crate) fn quarantine_patience(&self) -> Duration {
        self.learner
    }

    /// For how long it remembers that somebody has called for it.
    pub(crate) fn call_memory(&self) -> Duration {
        self.stranded_after() * 5
    }

    /// For how long a learner waits for a leaver that is silent or refuses, before it copies another replica.
    pub(crate) fn leaver_patience(&self) -> Duration {
        self.learner
    }

    /// A copy that has taken this long is worth its learner's standing aside. The voters' floors have only begun to wait for it.
    pub(crate) fn long_copy(&self) -> Duration {
        self.straggler / 2
    }

    /// For how long a copy runs before its source may be judged slow.
    pub(crate) fn source_trial(&self) -> Duration {
        self.straggler * 2
    }

    /// When a source that answers, but sends no more rows, is first left.
    pub(crate) fn rows_patience(&self) -> Duration {
        self.learner
    }

    /// For how long after its last bookmark a copy that has broken off waits for its source. A start may take a while.
    pub(crate) fn bookmark_patience(&self) -> Duration {
        self.learner * 3
    }

    /// For how long after its last bookmark a source retains a tail. Kubernetes puts a restart off by up to five minutes.
    pub(crate) fn restart_patience(&self) -> Duration {
        self.learner * 36
    }

    /// When a source drops a copy whose receiver is silent. By then a move would be turned back.
    pub(crate) fn receiver_patience(&self) -> Duration {
        self.learner
    }

    /// A piece of a copy may take this much longer than it might, before fewer are sent at once.
    pub(crate) fn copy_slack(&self) -> Duration {
        self.quiet / 4
    }

    /// The longest that pieces of a copy should wait on their link, however narrow that is.
    pub(crate) fn copy_queue(&self) -> Duration {
        self.straggler / 4
    }

    /// A round trip counts as at least this long for a copy's window, since threads take their time to wake.
    pub(crate) fn least_copy_path(&self) -> Duration {
        self.quiet / 40
    }

    /// A copy may save up this much of its rate, to make up for timers that fire late.
    pub(crate) fn copy_burst(&self) -> Duration {
        self.quiet / 4
    }

    /// A replica that has no unapplied attempt older than this has caught up.
    pub(crate) fn fresh_age(&self) -> Duration {
        self.quiet
    }

    /// For how long after a copy the others' floors say nothing of its pace. They rise only once in this time.
    pub(crate) fn pace_trial(&self) -> Duration {
        self.fence
    }

    /// A learner that is current this long after its copy gets its vote, even if it is always a little late.
    pub(crate) fn learner_trial(&self) -> Duration {
        self.learner
    }

    /// When a replica that has started asks its peers again. It can do nothing else, so this stays short.
    pub(crate) fn recollect_pause(&self, waited: Duration) -> Duration {
        (waited / 2).min(self.straggler / 8).max(self.quiet / 2)
    }

    /// How long a start may take to use up its token. Peers follow it to a new address only once the old one is down.
    pub(crate) fn token_patience(&self) -> Duration {
        self.down_after() * 4
    }

    /// How long it waits for a holder that is down, once a majority has answered.
    pub(crate) fn witness_patience(&self) -> Duration {
        self.straggler
    }

    /// The same for one that writes from a new address. It may begin just in time, is not listened to at first, and must then answer.
    pub(crate) fn moved_witness_patience(&self) -> Duration {
        self.witness_patience() * 2 + self.down_after()
    }

    /// Ticks are closer together than this, unless the node stands still.
    pub(crate) fn longest_tick(&self) -> Duration {
        self.quiet
    }

    /// How long after an install a checkpoint begins, so that the staged copy can go. Copies in that time share it.
    pub(crate) fn installed_copy_lifetime(&self) -> Duration {
        self.gossip * 10
    }
}
