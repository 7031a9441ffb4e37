//! Voting, promising, accepting and learning decisions.

use std::sync::Arc;

use tessera_model::{NodeId, Timestamp};

use super::Acceptor;
use crate::attempt::{Ballot, Decision, Share, ShareId, Vote};
use crate::context::{Context, Haste};
use crate::journal::Fact;
use crate::message::{Message, Notice, ToProposer};
use crate::replica::executor::Executor;
use crate::replica::floors::{Closed, FloorTracker};
use crate::replica::group::Group;
use crate::replica::records::{Contradiction, Records};
use crate::report::Event;

/// The acceptor, together with the parts that it reads and changes.
pub(in crate::replica) struct Voter<'a> {
    pub acceptor: &'a mut Acceptor,
    pub group: &'a Group,
    pub floors: &'a FloorTracker,
    pub records: &'a mut Records,
    pub executor: &'a mut Executor,
}

/// How the rest of the replica stands when it is asked for a vote.
#[derive(Clone, Copy)]
pub(in crate::replica) struct Fitness {
    pub has_room: bool,
    /// It is executing, so its queues say how long an attempt would wait.
    pub is_current: bool,
}

impl Voter<'_> {
    pub fn on_pre_accept(
        &mut self,
        context: &mut Context,
        from: NodeId,
        share: Arc<Share>,
        fitness: Fitness,
    ) {
        let id = share.id;
        let votes = self.group.generation(id.generation).has_voter(context.me);
        let reply = match self.records.get(id).and_then(|record| record.votes.vote) {
            Some(Vote::Abstention) => ToProposer::Late(self.highest()),
            Some(Vote::For(time)) => ToProposer::Vote(time),
            None if !fitness.has_room => ToProposer::Busy(None),
            None => match self.records.get_or_open(context, self.floors, id).map(drop) {
                Err(closed) => self.answer_for(closed),
                Ok(()) => {
                    self.executor.learn_body(context, self.records, share.clone());
                    if fitness.is_current {
                        self.executor.prefetch(context, self.group, &self.records[id]);
                    }
                    if !votes {
                        return;
                    }
                    self.vote(context, share, fitness)
                }
            },
        };
        match reply {
            _ if !votes => {}
            ToProposer::Vote(_) => context.promise(from, Message::Proposer(id, reply)),
            // A refusal promises nothing: the coordinator still has to get *invalid* accepted.
            _ => {
                context.count(Event::VoteRefused);
                context.send(from, Message::Proposer(id, reply));
            }
        }
    }

    fn vote(&mut self, context: &mut Context, share: Arc<Share>, fitness: Fitness) -> ToProposer {
        let (id, record, acceptor) = (share.id, &self.records[share.id], &self.acceptor);
        if let Some(decision) = record.decision {
            return ToProposer::Known(decision);
        }
        if !acceptor.may_vote(self.records, id) || acceptor.fence(id.generation).shuts_out(&share) {
            return ToProposer::Late(self.highest());
        }
        let execution = &record.work().expect("an undecided attempt is unfinished").execution;
        if fitness.is_current
            && let Err(jammed) = self.executor.admit(id, execution, &context.timing)
        {
            return ToProposer::Busy(Some(Box::new(jammed)));
        }
        let mut conflict = acceptor.votes_above;
        conflict = conflict.max(self.executor.conflicting(execution));
        if execution.writes() {
            conflict = conflict.max(acceptor.scanned);
        }
        if share.scans().next().is_some() {
            conflict = conflict.max(acceptor.highest_witnessed);
        }
        let vote = id.attempt.time.max(conflict.next());
        self.cast(context, share, Vote::For(vote));
        ToProposer::Vote(vote)
    }

    /// Casts a vote that the replica may have cast before, and lost (R14).
    pub fn cast_belated(&mut self, context: &mut Context, share: Arc<Share>, vote: Vote) {
        self.records.open(context, share.id);
        self.executor.learn_body(context, self.records, share.clone());
        self.cast(context, share, vote);
    }

    fn cast(&mut self, context: &mut Context, share: Arc<Share>, vote: Vote) {
        let id = share.id;
        let record = &mut self.records[id];
        record.votes.vote = Some(vote);
        record.note_journaled(context.write(Fact::Voted(share, vote)));
        self.witness(context, id, vote.time().unwrap_or_default());
    }

    /// Prepare, or with a `proposal` Accept. Neither needs the attempt's body.
    pub fn on_ballot(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: ShareId,
        ballot: Ballot,
        proposal: Option<Decision>,
    ) {
        match self.take_ballot(context, id, ballot, proposal) {
            reply @ (ToProposer::Promise { .. } | ToProposer::Accepted(..)) => {
                context.promise(from, Message::Proposer(id, reply))
            }
            refusal => context.send(from, Message::Proposer(id, refusal)),
        }
    }

    pub fn take_ballot(
        &mut self,
        context: &mut Context,
        id: ShareId,
        ballot: Ballot,
        proposal: Option<Decision>,
    ) -> ToProposer {
        let record = match self.records.get_or_open(context, self.floors, id) {
            Ok(record) => record,
            Err(closed) => return self.answer_for(closed),
        };
        if let Some(decision) = record.decision {
            return ToProposer::Known(decision);
        }
        let promised = record.votes.promised;
        if ballot < promised {
            return ToProposer::Outbid(promised);
        }
        if let Some(work) = record.work_mut().filter(|_| ballot > promised) {
            work.ballot_since = context.now();
        }
        let votes = &mut record.votes;
        votes.promised = ballot;
        let (fact, reply) = match proposal {
            None => (
                Fact::Promised(id, ballot),
                ToProposer::Promise {
                    ballot,
                    vote: votes.vote.and_then(Vote::time),
                    accepted: votes.accepted,
                },
            ),
            Some(decision) => {
                votes.accepted = Some((ballot, decision));
                (Fact::Accepted(id, ballot, decision), ToProposer::Accepted(ballot, decision))
            }
        };
        record.note_journaled(context.write(fact));
        if let Some(Decision::Commit(at)) = proposal
            && at > record.votes.witnessed
        {
            self.witness(context, id, at);
        }
        reply
    }

    /// A decision need not be journaled: consensus can always find it again.
    pub fn decide(
        &mut self,
        context: &mut Context,
        id: ShareId,
        decision: Decision,
    ) -> Result<(), Contradiction> {
        let Ok(record) = self.records.get_or_open(context, self.floors, id) else { return Ok(()) };
        let (known, witnessed) = (record.decision, record.votes.witnessed);
        if *record.decision.get_or_insert(decision) != decision {
            return Err(Contradiction);
        }
        if record.share().is_none() && decision == Decision::Invalid {
            // Each refusal leaves such a record. If those counted, a full node would stay full by refusing.
            record.waive_bytes(context);
        }
        match decision {
            Decision::Invalid => self.executor.discard(self.records, id),
            Decision::Commit(at) => {
                // H8: this counts towards other replicas' certificates, so it must survive a crash.
                if witnessed < at {
                    context.write(Fact::Witnessed(self.group.range.id, at));
                    self.acceptor.vote_above(at);
                    self.witness(context, id, at);
                }
                if known.is_none() {
                    self.executor.requeue(id, &mut self.records[id]);
                }
            }
        }
        Ok(())
    }

    /// Witnesses a timestamp that is already in the journal, and says so once that is synced.
    fn witness(&mut self, context: &mut Context, id: ShareId, at: Timestamp) {
        let Self { acceptor, group, records, executor, .. } = self;
        let record = &mut records[id];
        record.votes.witnessed = record.votes.witnessed.max(at);
        let voted = record.votes.vote.is_some();
        let notice = Notice::Witnessed { id, at: record.votes.witnessed, voted };
        let private = record.share().is_some_and(|share| share.is_private(&group.range));
        // Only a vote puts the cells into the journal.
        let journaled = record.share().filter(|_| voted);
        match (journaled, record.work().filter(|work| work.execution.is_queued())) {
            (Some(share), Some(work)) => {
                executor.witness(&work.execution, at);
                if share.scans().next().is_some() {
                    acceptor.scanned = acceptor.scanned.max(at);
                }
                acceptor.raise_highest(at);
            }
            _ => acceptor.vote_above(at),
        }
        if group.generation(id.generation).has_voter(context.me) {
            context.journal.hurry();
            let haste =
                |node| if private && node != id.attempt.coordinator { Haste::Soon } else { Haste::Now };
            group.announce(context, id.generation, notice, haste);
        }
    }

    fn highest(&self) -> Timestamp {
        self.acceptor.highest_known(self.records)
    }

    fn answer_for(&self, closed: Closed) -> ToProposer {
        match closed {
            Closed::Gone => ToProposer::Gone(self.highest()),
            Closed::Invalid => ToProposer::Known(Decision::Invalid),
        }
    }
}
