//! Voting, accepting and promising as the peers did, once enough of them have answered.

use tessera_model::{GenerationId, NodeId};

use super::{Answer, Recollection, decision_in, owes_vote, ruling_in, vote_of};
use crate::context::Context;
use crate::context::report::Event;
use crate::format::attempt::{Decision, Ruling, Share, ShareId, Vote};
use crate::format::floor::Fence;
use crate::format::trust::timestamp_cache::PriorTimestamps;
use crate::replica::acceptor::{Acceptor, Voter, highest_vote};
use crate::replica::group::Group;

impl Recollection {
    /// Whether a voter goes on without an answer that it would need, if its disk were old.
    pub fn goes_without_a_holder(&self, context: &Context, group: &Group) -> bool {
        let votes = group.range.generations().any(|open| open.has_voter(context.me));
        let misses_one = group.others(context).iter().any(|node| !self.heard.from.contains_key(node));
        votes && (misses_one && !self.is_witnessed(context, group) || !self.keepers.is_empty())
    }

    /// Each attempt that a peer has a record of, with its decision and its ruling if any peer has those.
    pub fn attempts(&self) -> impl Iterator<Item = (ShareId, Option<Decision>, Option<Ruling>)> {
        self.heard.stances.iter().map(|(&id, stances)| (id, decision_in(stances), ruling_in(stances)))
    }

    pub fn fences(&self) -> impl Iterator<Item = (GenerationId, Fence)> {
        self.heard.fences.iter().map(|&(_, generation, fence)| (generation, fence))
    }

    /// Votes, accepts and promises as the peers did. The vote goes first, since a promise forbids it.
    pub fn adopt_votes(&self, context: &mut Context, mut voter: Voter, id: ShareId) {
        let stances = &self.heard.stances[&id];
        if let Some(share) = self.body(context, voter.records, id)
            && owes_vote(voter.records, voter.acceptor, id, stances)
            && !voter.acceptor.fence(id.generation).shuts_out(&share)
        {
            context.count(Event::VoteRecollected);
            let vote = self.belated_vote(voter.group, voter.acceptor, &share);
            voter.cast_belated(context, share, vote);
        }
        let stances = || stances.iter().map(|(_, stance)| stance);
        let accepted = stances().filter_map(|stance| stance.accepted).max_by_key(|(ballot, _)| *ballot);
        if let Some((ballot, decision)) = accepted {
            voter.take_ballot(context, id, ballot, Some(decision));
        }
        if let Some(ballot) = stances().map(|stance| stance.promised).filter(|ballot| ballot.round > 0).max()
        {
            voter.take_ballot(context, id, ballot, None);
        }
    }

    /// The lost vote may have completed the fast path, and recovery must find the same again (R4). So it is for
    /// the id if this replica, and every voter that has answered, has voted for that or may have.
    fn belated_vote(&self, group: &Group, acceptor: &Acceptor, share: &Share) -> Vote {
        let (Self { prior_timestamps, heard, .. }, id) = (self, share.id);
        let (generation, time, stances) =
            (group.generation(id.generation), id.attempt.time, &heard.stances[&id]);
        let allows_id =
            |prior_timestamps: &PriorTimestamps| prior_timestamps.allows_id(share, &generation.span);
        let may_agree = |answer: &Answer| match vote_of(stances, answer.node) {
            Some(vote) => vote == Vote::For(time),
            None => answer.prior_timestamps.as_ref().is_some_and(allows_id),
        };
        let counts =
            |answer: &&Answer| generation.has_voter(answer.node) && answer.span.overlaps(&generation.span);
        let shuts_out = |&(node, fenced, fence): &(NodeId, GenerationId, Fence)| {
            fenced == id.generation
                && fence.shuts_out(share)
                && generation.has_voter(node)
                && vote_of(stances, node).is_none()
        };
        let is_for_id = allows_id(prior_timestamps) && heard.answers.iter().filter(counts).all(may_agree);
        if heard.fences.iter().any(shuts_out) {
            // A fence of its own may be lost too, and with that one have shown a holder that the attempt is invalid.
            Vote::Abstention
        } else if is_for_id {
            Vote::For(time)
        } else {
            // The fast path was not taken, so no recovery needs a vote that L3 forbids.
            let vote = time.max(acceptor.highest_witnessed().next());
            if vote <= highest_vote(share) { Vote::For(vote) } else { Vote::Abstention }
        }
    }
}
