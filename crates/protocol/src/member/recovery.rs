//! The attempts that this node is getting decided in their coordinators' stead (R4).
//!
//! A vote above the id shows that the fast path is impossible, as a missing one does. So a recovery then proposes *invalid*
//! if another of the attempt's ranges is down (R4).

use tessera_model::{Instant, NodeId};

use super::Member;
use crate::format::attempt::{Ballot, Share, ShareId};
use crate::format::message::ToProposer;
use crate::order::proposer::{Milestone, Proposer};

pub(super) struct Recovery {
    pub proposer: Proposer,
    /// When a replica last asked for it.
    pub asked_at: Instant,
    /// Each of the attempt's replicas here asks, and a repeat goes to all its ranges.
    repeat_at: Instant,
}

impl Member {
    pub(super) fn recover(&mut self, share: &Share, promised: Ballot) {
        let (context, attempt) = (&mut self.context, share.id.attempt);
        let mut round = promised.round;
        let now = context.now();
        let repeat_at = now + context.timing.wide_round(share.route.len());
        if let Some(recovery) = self.recoveries.get_mut(&attempt) {
            if recovery.proposer.can_go_on(promised) && !recovery.proposer.asks_too_much(context, share) {
                recovery.asked_at = now;
                recovery.proposer.include(context, share);
                if now >= recovery.repeat_at {
                    recovery.repeat_at = repeat_at;
                    recovery.proposer.repeat(context);
                }
                return;
            }
            round = round.max(recovery.proposer.highest_ballot().round);
            // A spoke does not hear the ballots of the other spokes' replicas, and so has not given them their time.
            if share.route.is_spoke()
                && now - recovery.asked_at < context.timing.lost_proposer_patience(round)
            {
                return;
            }
        }
        self.ballots = self.ballots.wrapping_add(1);
        let ballot = Ballot {
            round: round + 1,
            node: context.me,
            incarnation: context.incarnation,
            serial: self.ballots,
        };
        let proposer = Proposer::recover(context, share, ballot);
        self.recoveries.insert(attempt, Recovery { proposer, asked_at: now, repeat_at });
    }

    pub(super) fn on_recovery_reply(&mut self, from: NodeId, id: ShareId, reply: &ToProposer) {
        let Some(Recovery { proposer, .. }) = self.recoveries.get_mut(&id.attempt) else { return };
        if let Some(Milestone::Decided(_)) = proposer.on_reply(&mut self.context, from, id, reply) {
            self.recoveries.remove(&id.attempt);
        }
    }
}
