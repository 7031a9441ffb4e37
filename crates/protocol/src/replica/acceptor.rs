//! The replica as an acceptor (R1 to R4): what it has voted for, promised, accepted and fenced.
//!
//! All ordering rests on one promise: having *witnessed* a timestamp for an attempt, a replica votes
//! above it for every conflicting attempt that it has yet to vote on.

mod ages;
mod replay;
mod scans;
mod voter;
mod witness;

use tessera_map::Range;
use tessera_model::{Age, GenerationId, Span, Timestamp};

pub(super) use self::ages::{fence_horizon, highest_vote};
use self::scans::Scans;
pub(super) use self::voter::{Fitness, Voter};
use super::group::Group;
use super::records::Records;
use crate::context::Context;
use crate::format::attempt::{Ballot, Decision, ShareId, Vote};
use crate::format::floor::{Fence, Fences};
use crate::format::message::{Notice, Stance};
use crate::format::trust::timestamp_cache::{PriorTimestamps, TimestampCache};

/// What binds the replica beyond single attempts. What it has witnessed for single cells is in their slots.
#[derive(Default)]
pub(super) struct Acceptor {
    fences: Fences,
    /// It votes above this, whatever the keys.
    votes_above: Timestamp,
    highest_witnessed: Timestamp,
    /// That of the share that it last voted for, or got as a learner. It votes above all stalled attempts with lower ones.
    last_limit: Age,
    scans: Scans,
}

/// What binds it for one attempt.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Votes {
    vote: Option<Vote>,
    promised: Ballot,
    accepted: Option<(Ballot, Decision)>,
    /// The highest timestamp that it has witnessed for the attempt.
    witnessed: Timestamp,
}

impl Votes {
    pub fn vote(&self) -> Option<Vote> {
        self.vote
    }

    pub fn promised(&self) -> Ballot {
        self.promised
    }

    pub fn witnessed(&self) -> Timestamp {
        self.witnessed
    }

    /// As far as it goes by the votes.
    pub fn stance(&self) -> Stance {
        Stance { vote: self.vote, promised: self.promised, accepted: self.accepted, ..Stance::default() }
    }

    /// The same in fewer words, if the attempt has committed at this timestamp under its coordinator's ballot.
    pub fn plain(&self, at: Timestamp) -> Option<PlainVotes> {
        let plain = PlainVotes { vote: self.vote?.time()?, accepted: self.accepted.is_some() };
        (plain.in_full(at) == *self).then_some(plain)
    }
}

/// What bound it for an attempt that took the fast path or the slow one, and needed no recovery.
#[derive(Clone, Copy)]
pub(super) struct PlainVotes {
    vote: Timestamp,
    accepted: bool,
}

impl PlainVotes {
    pub fn in_full(self, at: Timestamp) -> Votes {
        Votes {
            vote: Some(Vote::For(self.vote)),
            promised: Ballot::default(),
            accepted: self.accepted.then_some((Ballot::default(), Decision::Commit(at))),
            witnessed: self.vote.max(at),
        }
    }
}

/// Timestamps.
impl Acceptor {
    pub fn votes_above(&self) -> Timestamp {
        self.votes_above
    }

    pub fn highest_witnessed(&self) -> Timestamp {
        self.highest_witnessed
    }

    /// The highest timestamp that the replica has witnessed, or only heard of.
    pub fn highest_known(&self, records: &Records) -> Timestamp {
        self.highest_witnessed.max(records.highest())
    }

    /// Witnesses a timestamp for every key of the range. That is also what becomes of one that was
    /// witnessed for some cells, once nothing says any longer which (H4).
    pub fn vote_above(&mut self, at: Timestamp) {
        self.votes_above = self.votes_above.max(at);
        self.scans.forget_up_to(at);
        self.raise_highest(at);
    }

    fn raise_highest(&mut self, at: Timestamp) {
        self.highest_witnessed = self.highest_witnessed.max(at);
    }

    /// What it has witnessed, cell by cell.
    pub fn prior_timestamps(&self, context: &Context, records: &Records, span: &Span) -> PriorTimestamps {
        let unvoted = records.votes().map(|(_, votes)| votes).filter(|votes| votes.vote.is_none());
        let mut timestamp_cache =
            TimestampCache::new(unvoted.map(|votes| votes.witnessed).fold(self.votes_above, Ord::max));
        records.view_all(&context.journal, |record| {
            record
                .share()
                .into_iter()
                .for_each(|share| timestamp_cache.witness(&context.map, share, record.votes.witnessed));
        });
        PriorTimestamps::new(span.clone(), timestamp_cache)
    }

    /// Notices that stand for all that it has sent so far.
    pub fn summary(&self, records: &Records) -> Vec<Notice> {
        // The order in which they were witnessed is not kept, so every vote goes first.
        let votes = records.votes().filter(|(_, votes)| votes.vote.is_some());
        let votes = votes.map(|(id, _)| Notice::Witnessed { id, at: Timestamp(0), voted: true });
        let witnessed = records.votes().filter(|(_, votes)| votes.witnessed > Timestamp(0));
        let witnessed =
            witnessed.map(|(id, votes)| Notice::Witnessed { id, at: votes.witnessed, voted: false });
        let fences = self.fences.iter().map(|(generation, fence)| Notice::Fenced { generation, fence });
        votes.chain(witnessed).chain(fences).collect()
    }
}

/// Fences.
impl Acceptor {
    pub fn fences(&self) -> &Fences {
        &self.fences
    }

    pub fn fence(&self, generation: GenerationId) -> Fence {
        self.fences.of(generation)
    }

    /// Returns the fence if it rose. It takes the [horizon](fence_horizon) along, or that of the fence which the replica
    /// is told of, if that is higher.
    pub fn raise_fence(
        &mut self,
        context: &Context,
        group: &Group,
        generation: GenerationId,
        Fence { bound, horizon, scans }: Fence,
    ) -> Option<Fence> {
        let former = self.fence(generation);
        let horizon = horizon.clamp(fence_horizon(context), context.map.horizon());
        let fence = former.join(Fence { bound, horizon, scans });
        if !group.is_open(generation) || fence == former {
            return None;
        }
        self.fences.set(generation, fence);
        if bound < Timestamp::MAX {
            // Later generations are not bound by this fence, but order nothing below it either.
            self.vote_above(Timestamp(bound.0.saturating_sub(1)));
        }
        // The votes then move on the clock of a coordinator whose new reads would be fenced too.
        self.vote_above(scans);
        Some(fence)
    }

    /// It has not agreed that writers may pass the attempt's scans, or all of it if it is read-only.
    pub fn may_confirm(&self, id: ShareId) -> bool {
        id.attempt.time >= self.fence(id.generation).scans
    }

    /// Neither a fence nor a promise forbids it, as far as can be told without the body.
    pub fn may_vote(&self, id: ShareId, promised: Ballot) -> bool {
        id.attempt.time >= self.fence(id.generation).bound && promised == Ballot::default()
    }
}

/// Changes of the map.
impl Acceptor {
    pub fn retire(&mut self, generation: GenerationId) {
        self.fences.retain(|other| other != generation);
    }

    pub fn inherit(&mut self, former: &Acceptor, range: &Range) {
        let open = former.fences.iter().filter(|(id, _)| range.generation(*id).is_some());
        open.for_each(|(generation, fence)| self.fences.set(generation, fence));
        self.votes_above = self.votes_above.max(former.votes_above);
        self.last_limit = Age::default();
        self.scans.inherit(&former.scans);
        self.raise_highest(former.highest_witnessed);
    }
}
