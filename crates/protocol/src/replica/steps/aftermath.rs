//! W9: the attempts that were under way when a dispute was settled go by its winner.
//!
//! A coordinator or another range may still hold the word of the replica that was outvoted, which may never come to take
//! it back. So nobody abstains from those attempts, and the winner is believed alone, whoever contradicts it.

use tessera_model::{GenerationId, NodeId, Timestamp};

use crate::context::Context;
use crate::context::journal::Fact;
use crate::format::attempt::ShareId;
use crate::format::dispute::{Aftermath, Dispute};
use crate::replica::Replica;

impl Replica {
    /// Call it with the disputes that have changed.
    pub(super) fn note_aftermath(&mut self, context: &Context, changed: &[Dispute]) {
        self.taint_attempts(context, changed);
        if self.catch_up.is_outvoted() {
            self.disputes.aftermath.upheld_until = Timestamp::default();
        } else if !self.is_secondhand() && changed.iter().any(|it| it.is_won_by(context.me)) {
            self.uphold(context);
        }
    }

    fn taint_attempts(&mut self, context: &Context, disputes: &[Dispute]) {
        if disputes.iter().flat_map(|it| &it.outvoted).any(|&node| node != context.me) {
            self.disputes.aftermath.tainted_until = self.latest_attempt(context);
        }
    }

    pub(in crate::replica) fn uphold(&mut self, context: &Context) {
        self.disputes.aftermath.upheld_until = self.latest_attempt(context);
    }

    /// Its fellows may have heard of some that it has not.
    fn latest_attempt(&self, context: &Context) -> Timestamp {
        self.acceptor.highest_known(&self.records).max(context.clock.time())
    }

    /// An abstention would have the word of the outvoted replica believed.
    pub(super) fn is_tainted(&self, id: ShareId) -> bool {
        id.attempt.time <= self.disputes.aftermath.tainted_until
    }

    pub(super) fn is_upheld(&self, context: &Context, id: ShareId) -> bool {
        id.attempt.time <= self.disputes.aftermath.upheld_until
            && !self.disputes.are_open()
            && context.map.version().has_upheld_winners()
    }

    pub(in crate::replica) fn on_upheld(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: ShareId,
        generation: GenerationId,
    ) {
        self.reweigh(context, id, generation, |siblings| siblings.hear_of_win(from, generation));
    }

    pub(super) fn save_aftermath(&self, context: &mut Context) {
        if context.map.version().has_upheld_winners() {
            context.write(Fact::Aftermath(self.group.id(), self.disputes.aftermath));
        }
    }

    /// At the end of a replay. A journal of cluster version 9 does not show when its disputes were settled.
    pub(super) fn restore_taint(&mut self, context: &Context) {
        if self.disputes.aftermath == Aftermath::default() {
            self.taint_attempts(context, &self.saved_disputes().disputes);
        }
    }

    pub(super) fn inherit_aftermath(&mut self, former: impl Iterator<Item = Aftermath>) {
        let join = |one: Aftermath, other: Aftermath| Aftermath {
            tainted_until: one.tainted_until.max(other.tainted_until),
            upheld_until: one.upheld_until.max(other.upheld_until),
        };
        self.disputes.aftermath = former.reduce(join).unwrap_or_default();
    }
}
