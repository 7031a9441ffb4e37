//! The attempts that this node is getting decided in their coordinators' stead (R4).

use tessera_model::NodeId;

use super::Member;
use crate::attempt::{Ballot, Share, ShareId};
use crate::message::ToProposer;
use crate::proposer::{Milestone, Proposer};

impl Member {
    pub(super) fn recover(&mut self, share: &Share, promised: Ballot) {
        let (context, attempt) = (&mut self.context, share.id.attempt);
        let mut round = promised.round;
        if let Some((proposer, asked_at)) = self.recoveries.get_mut(&attempt) {
            if proposer.can_go_on(promised) {
                *asked_at = context.now();
                return proposer.repeat(context);
            }
            round = round.max(proposer.highest_ballot().round);
        }
        self.ballots = self.ballots.wrapping_add(1);
        let ballot = Ballot { round: round + 1, node: context.me, boot: context.boot, serial: self.ballots };
        self.recoveries.insert(attempt, (Proposer::recover(context, share, ballot), context.now()));
    }

    pub(super) fn on_recovery_reply(&mut self, from: NodeId, id: ShareId, reply: &ToProposer) {
        let Some((proposer, _)) = self.recoveries.get_mut(&id.attempt) else { return };
        if let Some(Milestone::Decided(_)) = proposer.on_reply(&mut self.context, from, id, reply) {
            self.recoveries.remove(&id.attempt);
        }
    }
}
