//! Getting one attempt decided: by its coordinator at ballot zero, or by anyone at a higher one.
//!
//! This is Paxos with a shortcut. A commit needs a quorum of every generation on the route, so any
//! one generation's quorum can block it, and that is enough to choose *invalid*. An attempt that
//! touches a dead range can therefore usually be got out of the way of the living ones.
//!
//! A star needs every range's votes too, but its hub alone promises and accepts, and it has no shortcut (S1). So a spoke that
//! dies never leaves it in doubt.

mod confirmation;
mod vote_count;

use smallvec::SmallVec;
use tessera_map::{Electorate, Seats};
use tessera_model::{AttemptId, NodeId, RangeId, Timestamp};

pub(crate) use self::confirmation::Confirmation;
use self::vote_count::VoteCount;
use crate::context::report::Event;
use crate::context::trace;
use crate::context::{Context, Task, Urgency};
use crate::format::attempt::{Ballot, Decision, Share, ShareId};
use crate::format::loss::is_left_out;
use crate::format::message::{Message, ToProposer, ToShare};

pub(crate) struct Proposer {
    attempt: AttemptId,
    ballot: Ballot,
    /// The ballot that outbid it.
    rival: Ballot,
    phase: Phase,
    tallies: SmallVec<[VoteCount; 2]>,
    is_star: bool,
    /// Only the answers of a star's hub count in this phase.
    is_up_to_hub: bool,
    highest_vote: Timestamp,
    /// The accepted value with the highest ballot that any promise has shown.
    accepted: Option<(Ballot, Decision)>,
    /// A promise came from a replica that had not voted, and now never will.
    unvoted: bool,
    /// A voter has restarted, and may have lost a promise that rules out the fast path.
    voter_restarted: bool,
    /// Of the decision.
    urgency: Urgency,
    /// Its owner tells the holders of a commit.
    keeps_commit: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Voting,
    Preparing,
    Accepting(Decision),
    Ended,
}

/// What a proposer has to tell its owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Milestone {
    /// A quorum has answered, and the other votes are worth a short wait.
    AwaitsLastVote,
    /// A quorum has voted, and the slow path has begun.
    Proposed,
    Decided(Decision),
    /// It cannot go on. The attempt may or may not have committed.
    Lost,
}

impl Proposer {
    /// Sends each share to all holders of its range: the voters vote, and the others only execute.
    pub fn coordinate(context: &mut Context, shares: &[(Electorate, Share)], keeps_commit: bool) -> Self {
        for (electorate, share) in shares {
            for &node in electorate.holders() {
                if electorate.has_voter(node) || !context.is_aside(node, electorate.range) {
                    context.send(node, Message::Share(share.id, ToShare::PreAccept(share.clone())));
                }
            }
        }
        context.pass_on_lag(shares);
        let route = shares.iter().map(|(electorate, share)| VoteCount::new(share.id.generation, *electorate));
        let urgency = if shares[0].1.is_private(&shares[0].0) { Urgency::Later } else { Urgency::Now };
        Self {
            urgency,
            keeps_commit,
            is_star: shares[0].1.route.is_star(),
            ..Self::new(shares[0].1.id.attempt, Ballot::default(), Phase::Voting, route)
        }
    }

    pub fn recover(context: &mut Context, share: &Share, ballot: Ballot) -> Self {
        context.count(Event::RecoveryStarted);
        // The plan may commit the attempt in another range, whose replicas have yet to hear of that.
        let is_left_out = is_left_out(&context.map, share);
        let asked = share.route.iter().filter(|&&id| !is_left_out || id == share.id.generation);
        let open = asked.filter_map(|&id| Some(VoteCount::new(id, *context.map.electorate(id)?)));
        let mut proposer = Self::new(share.id.attempt, ballot, Phase::Preparing, open);
        proposer.is_star = share.route.is_star() && !is_left_out;
        proposer.is_up_to_hub = proposer.is_star;
        let is_retired = if proposer.is_star {
            context.map.electorate(share.route[0]).is_none()
        } else {
            proposer.tallies.len() < share.route.len()
        };
        if is_retired {
            proposer.give_up_as_gone(context);
        } else {
            proposer.send(context);
        }
        proposer
    }

    fn new(
        attempt: AttemptId,
        ballot: Ballot,
        phase: Phase,
        tallies: impl Iterator<Item = VoteCount>,
    ) -> Self {
        Self {
            attempt,
            ballot,
            rival: ballot,
            phase,
            tallies: tallies.collect(),
            is_star: false,
            is_up_to_hub: false,
            highest_vote: attempt.time,
            accepted: None,
            unvoted: false,
            voter_restarted: false,
            urgency: Urgency::Now,
            keeps_commit: false,
        }
    }

    /// A recovery that began at one spoke of a star knows of no other, and would not tell it the decision.
    pub fn include(&mut self, context: &Context, share: &Share) {
        for &id in share.route.iter().filter(|_| self.is_star) {
            if self.tallies.iter().all(|tally| tally.generation != id) {
                self.tallies
                    .extend(context.map.electorate(id).map(|electorate| VoteCount::new(id, *electorate)));
            }
        }
    }

    /// The generations whose answers count in this phase.
    fn counted(&self) -> &[VoteCount] {
        if self.is_up_to_hub { &self.tallies[..1] } else { &self.tallies }
    }

    /// A recoverer asks the spokes too, so that their replicas leave the attempt to it.
    fn asked(&self) -> &[VoteCount] {
        if self.ballot.round == 0 { self.counted() } else { &self.tallies }
    }

    pub fn has_ended(&self) -> bool {
        self.phase == Phase::Ended
    }

    /// The timestamp that the slow path is getting accepted.
    pub fn proposed(&self) -> Option<Timestamp> {
        if let Phase::Accepting(Decision::Commit(at)) = self.phase { Some(at) } else { None }
    }

    /// Whether it is still in the running, given that a replica has promised this ballot.
    pub fn can_go_on(&self, promised: Ballot) -> bool {
        self.phase != Phase::Ended && promised <= self.ballot
    }

    /// Whether it counts towards a larger quorum than the map now asks for (R19), or on a range that is lost (D3).
    pub fn asks_too_much(&self, context: &Context, share: &Share) -> bool {
        let is_spared = |tally: &VoteCount| {
            context.map.electorate(tally.generation).is_some_and(Electorate::spares_a_set)
        };
        self.tallies.iter().any(|tally| is_spared(tally) && !tally.electorate.spares_a_set())
            || is_left_out(&context.map, share)
                && self.tallies.iter().any(|it| it.generation != share.id.generation)
    }

    pub fn highest_ballot(&self) -> Ballot {
        self.ballot.max(self.rival)
    }

    /// R14. A node that restarts is bound again by what its peers had done by then, and no more. So
    /// its earlier answers must not make a quorum with their later ones. A quorum that is complete has none of those, and
    /// a recovery keeps it if the node has two folders, since it may have to wait for the other in another range (R19).
    pub fn on_restart(&mut self, context: &mut Context, node: NodeId) {
        for tally in &mut self.tallies {
            self.voter_restarted |= tally.electorate.has_voter(node);
            let seat = tally.electorate.seat(node) & tally.yes;
            let is_kept = self.ballot.round > 0 && tally.has_quorum() && context.map.takes_turns(node);
            if !seat.is_empty() && !is_kept {
                context.count(Event::AnswerDiscounted);
                tally.yes -= seat;
            }
        }
    }

    pub fn on_reply(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: ShareId,
        reply: &ToProposer,
    ) -> Option<Milestone> {
        let index = self.tallies.iter().position(|tally| tally.generation == id.generation)?;
        let (tally, recovering) = (&mut self.tallies[index], self.ballot.round > 0);
        match (self.phase, reply) {
            (Phase::Ended, _) => return None,
            (_, &ToProposer::Known(decision)) => return Some(self.decide(context, decision)),
            // A spoke forgets a star without waiting for the other spokes, so R13 proves nothing about those.
            (_, ToProposer::Gone(_)) if self.is_up_to_hub && index > 0 => tally.count(from, false),
            // Accepts that are on their way were not given afterwards, as R13 needs. The next ballot's will be.
            (Phase::Accepting(Decision::Invalid), ToProposer::Gone(_)) if self.is_up_to_hub => {
                return Some(self.lose());
            }
            (Phase::Voting, &ToProposer::Vote(vote)) => {
                tally.count(from, true);
                self.highest_vote = self.highest_vote.max(vote);
            }
            (Phase::Accepting(decision), &ToProposer::Vote(vote)) if vote == self.attempt.time => {
                tally.late -=
                    Some(tally.electorate.seat(from) & tally.late).filter(|seat| !seat.is_empty())?;
                let is_unanimous = self.tallies.iter().all(|tally| tally.late.is_empty());
                return (is_unanimous && !self.voter_restarted).then(|| {
                    context.count(Event::FastPath);
                    self.decide(context, decision)
                });
            }
            (Phase::Voting, ToProposer::Late(_) | ToProposer::Busy(_) | ToProposer::Gone(_)) => {
                if !context.may_vote(from, tally.electorate.range) {
                    tally.unable |= tally.electorate.seat(from);
                }
                tally.count(from, false)
            }
            (Phase::Preparing, &ToProposer::Promise { ballot, vote, accepted }) if ballot == self.ballot => {
                tally.count(from, true);
                self.highest_vote = self.highest_vote.max(vote.unwrap_or_default());
                self.unvoted |= vote.is_none();
                self.accepted = self.accepted.into_iter().chain(accepted).max_by_key(|(ballot, _)| *ballot);
            }
            (Phase::Accepting(ours), &ToProposer::Accepted(ballot, decision)) => {
                if (ballot, decision) == (self.ballot, ours) {
                    tally.count(from, true);
                }
            }
            (Phase::Accepting(Decision::Invalid), ToProposer::Gone(_)) => tally.count(from, false),
            (_, ToProposer::Gone(_)) if recovering => self.give_up_as_gone(context),
            (_, ToProposer::Gone(_)) => tally.count(from, false),
            // A coordinator that is outbid goes on asking, and so hears how it ended.
            (_, &ToProposer::Outbid(ballot)) if ballot > self.ballot => {
                self.rival = self.rival.max(ballot);
                return recovering.then(|| self.lose());
            }
            _ => return None,
        }
        self.step(context)
    }

    fn step(&mut self, context: &mut Context) -> Option<Milestone> {
        let all_quorums = self.counted().iter().all(VoteCount::has_quorum);
        let any_quorum = || self.counted().iter().any(VoteCount::has_quorum);
        match self.phase {
            Phase::Voting if all_quorums => return self.count_votes(context),
            Phase::Voting if self.tallies.iter().any(VoteCount::is_hopeless) => {
                self.propose(context, Decision::Invalid)
            }
            Phase::Voting if self.tallies.iter().any(VoteCount::is_split) => {
                return Some(Milestone::AwaitsLastVote);
            }
            // R4. Had the fast path been taken, everyone would have voted, and for the id.
            Phase::Preparing => match self.accepted {
                Some((_, Decision::Invalid)) if any_quorum() => self.propose(context, Decision::Invalid),
                Some((_, decision)) if all_quorums => self.propose(context, decision),
                None if self.is_star && all_quorums => self.propose(context, Decision::Invalid),
                None if self.unvoted && any_quorum() => self.propose(context, Decision::Invalid),
                None if all_quorums => self.propose(context, Decision::Commit(self.highest_vote)),
                None if self.may_drop_rather_than_wait(context) => self.propose(context, Decision::Invalid),
                _ => {}
            },
            Phase::Accepting(Decision::Invalid) if any_quorum() => {
                context.count(Event::InvalidByBallot);
                return Some(self.decide(context, Decision::Invalid));
            }
            Phase::Accepting(Decision::Invalid) => {
                return self.counted().iter().all(VoteCount::is_hopeless).then(|| self.lose());
            }
            Phase::Accepting(decision) if all_quorums => {
                context.count(if self.ballot.round == 0 { Event::SlowPath } else { Event::RecoveredCommit });
                return Some(self.decide(context, decision));
            }
            Phase::Accepting(_) if self.counted().iter().any(VoteCount::is_hopeless) => {
                return Some(self.lose());
            }
            _ => {}
        }
        None
    }

    /// R4. A vote above the id rules out the fast path too. Such an attempt is still committed if that can be done,
    /// or a slow coordinator would never get one through at a busy key.
    fn may_drop_rather_than_wait(&self, context: &Context) -> bool {
        let is_away = |tally: &VoteCount| !tally.electorate.quorum(|node| !context.is_down(node));
        self.phase == Phase::Preparing
            && self.accepted.is_none()
            && self.highest_vote > self.attempt.time
            && self.counted().iter().any(VoteCount::has_quorum)
            && self.counted().iter().any(is_away)
    }

    /// R1 and R2, once every generation has a quorum of votes.
    fn count_votes(&mut self, context: &mut Context) -> Option<Milestone> {
        context.note_phase(self.attempt, trace::Phase::Quorum);
        let agreed = self.is_agreed();
        if agreed && self.tallies.iter().all(|tally| tally.unanswered().is_empty()) {
            context.count(Event::FastPath);
            return Some(self.decide(context, Decision::Commit(self.attempt.time)));
        }
        let prompt = |node| context.is_prompt_voter(node);
        if agreed && self.tallies.iter().flat_map(VoteCount::awaited).all(prompt) {
            return Some(Milestone::AwaitsLastVote);
        }
        self.take_slow_path(context);
        Some(Milestone::Proposed)
    }

    /// The ranges whose quorums have yet to vote.
    pub fn short_of_votes(&self) -> impl Iterator<Item = &Electorate> {
        let short =
            self.tallies.iter().filter(|tally| matches!(self.phase, Phase::Voting) && !tally.has_quorum());
        short.map(|tally| &tally.electorate)
    }

    /// Nothing so far rules out the fast path.
    fn is_agreed(&self) -> bool {
        !self.is_star
            && !self.voter_restarted
            && self.highest_vote == self.attempt.time
            && self.tallies.iter().all(|tally| tally.no.is_empty())
    }

    /// If it proposes the id, the missing votes may yet come first, and would decide the same.
    fn take_slow_path(&mut self, context: &mut Context) {
        if self.is_agreed() {
            self.tallies.iter_mut().for_each(|tally| tally.late = tally.unanswered());
        }
        self.is_up_to_hub = self.is_star;
        self.propose(context, Decision::Commit(self.highest_vote));
    }

    /// Takes the slow path if there is a quorum, and otherwise may `resend`. Returns the range for
    /// whose sake the attempt is being given up, if there is one.
    pub fn on_timeout(
        &mut self,
        context: &mut Context,
        shares: &[(Electorate, Share)],
        resend: bool,
    ) -> Option<RangeId> {
        self.asked().iter().flat_map(VoteCount::awaited).for_each(|node| context.suspect_sparingly(node));
        // Its rival may have given up, and the replicas would be slow to tell.
        if self.phase != Phase::Ended && self.rival > self.ballot {
            context.agenda.add(Task::Recover(shares[0].1.clone(), self.rival));
        }
        if self.phase != Phase::Voting {
            if resend {
                self.send(context);
            }
        } else if self.tallies.iter().all(VoteCount::has_quorum) {
            for node in self.tallies.iter().flat_map(VoteCount::awaited) {
                context.set_votes_late(node, true);
            }
            self.take_slow_path(context);
        } else if let Some(tally) = self.tallies.iter().find(|tally| {
            let may_vote =
                tally.electorate.those(|node| context.may_vote(node, tally.electorate.range)) - tally.no;
            let holds_up_a_star = self.is_star && !tally.has_quorum() && self.tallies[0].has_quorum();
            holds_up_a_star || tally.is_split() || !tally.electorate.is_quorum(tally.yes | may_vote)
        }) {
            let range = tally.no.is_empty().then_some(tally.electorate.range);
            self.propose(context, Decision::Invalid);
            return range;
        } else if resend {
            for (tally, (_, share)) in
                self.tallies.iter().zip(shares).filter(|(tally, _)| !tally.has_quorum())
            {
                for node in tally.awaited() {
                    context.send(node, Message::Share(share.id, ToShare::PreAccept(share.clone())));
                }
            }
        }
        None
    }

    /// Sends the present request again to those that have not answered it.
    pub fn repeat(&mut self, context: &mut Context) {
        self.tallies.iter().flat_map(VoteCount::awaited).for_each(|node| context.suspect_sparingly(node));
        if self.may_drop_rather_than_wait(context) {
            return self.propose(context, Decision::Invalid);
        }
        self.send(context);
        // R19: those that have answered leave the attempt to this recovery only while they hear from it.
        let mut holders = self.tallies.iter().flat_map(|tally| tally.electorate.holders());
        if self.tallies.len() > 1 && holders.any(|&node| context.map.takes_turns(node)) {
            self.send_to(context, |tally| tally.yes);
        }
    }

    fn send(&self, context: &mut Context) {
        self.send_to(context, VoteCount::unanswered);
    }

    fn send_to(&self, context: &mut Context, seats: impl Fn(&VoteCount) -> Seats) {
        let request = match self.phase {
            Phase::Preparing => ToShare::Prepare(self.ballot),
            Phase::Accepting(decision) => ToShare::Accept(self.ballot, decision),
            Phase::Voting | Phase::Ended => return,
        };
        for tally in self.asked() {
            let id = ShareId { generation: tally.generation, attempt: self.attempt };
            for node in tally.electorate.nodes(seats(tally)) {
                context.send(node, Message::Share(id, request.clone()));
            }
        }
    }

    fn propose(&mut self, context: &mut Context, decision: Decision) {
        context.note_phase(self.attempt, trace::Phase::SecondRound);
        self.phase = Phase::Accepting(decision);
        for tally in &mut self.tallies {
            (tally.yes, tally.no) = (Seats::default(), Seats::default());
        }
        self.send(context);
    }

    /// R13. If the attempt committed, a quorum of each of its ranges had applied it before it was
    /// gone anywhere, and none of those accepts. So a quorum that accepts *now* proves it invalid.
    fn give_up_as_gone(&mut self, context: &mut Context) {
        context.count(Event::InvalidAsGone);
        self.is_up_to_hub = false;
        self.propose(context, Decision::Invalid);
    }

    fn decide(&mut self, context: &mut Context, decision: Decision) -> Milestone {
        context.note_phase(self.attempt, decision.into());
        self.phase = Phase::Ended;
        if self.keeps_commit && decision != Decision::Invalid {
            return Milestone::Decided(decision);
        }
        // The replica here may have refused the attempt, and so could not tell that others wait behind it.
        let urgency =
            if decision == Decision::Invalid { self.urgency.min(Urgency::Soon) } else { self.urgency };
        for tally in &self.tallies {
            let id = ShareId { generation: tally.generation, attempt: self.attempt };
            for &node in tally.electorate.holders() {
                context.send_with(urgency, node, Message::Share(id, ToShare::Decide(decision)));
            }
            if self.ballot.round > 0 {
                context.send(self.attempt.coordinator, Message::Proposer(id, ToProposer::Known(decision)));
            }
        }
        Milestone::Decided(decision)
    }

    fn lose(&mut self) -> Milestone {
        self.phase = Phase::Ended;
        Milestone::Lost
    }
}
