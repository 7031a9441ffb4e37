//! Catching up before voting (R14).
//!
//! A disk that lost its last few syncs looks like one that never made them, and peers that restarted
//! at the same moment cannot tell either. But whatever a quorum did with this replica in it, another
//! member has on its disk. So before it does anything else, a replica asks the other holders what they
//! have voted for, promised, accepted and fenced, and does likewise, as if those requests had reached
//! it late. That is allowed of any replica, and leaves it bound by all that it may have lost.

use std::collections::BTreeMap;

use super::Replica;
use crate::attempt::{Decision, ShareId};
use crate::context::Context;
use crate::journal::Fact;
use crate::map::{Nodes, majority};
use crate::message::{Memory, Message, Stance, ToRange, ToShare};
use crate::report::Event;
use crate::{GenerationId, Instant, NodeId, Timestamp};

/// Bodies that are asked for at once.
const FETCHES_MAX: usize = 2048;

pub(super) struct Recollection {
    nonce: u64,
    since: Instant,
    ask_at: Instant,
    answered: Nodes,
    /// The last body that was asked for. The next are asked for as soon as it has come.
    fetched_to: Option<ShareId>,
    stances: BTreeMap<ShareId, Vec<(NodeId, Stance)>>,
    fences: Vec<(GenerationId, Timestamp)>,
}

impl Recollection {
    pub fn begin(context: &mut Context) -> Box<Self> {
        let (nonce, now) = (context.random.u64(..), context.now());
        let (answered, fetched_to, stances, fences) = Default::default();
        Box::new(Self { nonce, since: now, ask_at: now, answered, fetched_to, stances, fences })
    }
}

impl Replica {
    /// Answered even by a replica that is itself recollecting, or all that restart would wait for ever.
    pub(super) fn on_recollect(&self, context: &mut Context, asker: NodeId, nonce: u64) {
        let stances = self.records.iter().filter(|(id, _)| self.generation(id.generation).has_voter(asker));
        let memory = Memory {
            progress: self.progress.clone(),
            fences: self.fences.clone(),
            witnessed: self.highest_witnessed.max(context.witnessed_before_start),
            stances: stances.map(|(&id, record)| (id, record.stance())).collect(),
        };
        context.promise(asker, self.address(ToRange::Recollected(nonce, Box::new(memory))));
    }

    pub(super) fn on_recollected(&mut self, context: &mut Context, peer: usize, nonce: u64, memory: Memory) {
        let node = self.peers[peer].node;
        let awaited = |ours: &&mut Box<Recollection>| ours.nonce == nonce && !ours.answered.contains(&node);
        let Some(recollection) = self.recollection.as_mut().filter(awaited) else { return };
        recollection.answered.push(node);
        recollection.fences.extend(memory.fences);
        for (id, stance) in memory.stances {
            recollection.stances.entry(id).or_default().push((node, stance));
        }
        self.vote_above(context, memory.witnessed);
        self.on_progress(context, peer, &memory.progress);
    }

    /// Asks for what is missing, and adopts what it has heard once nothing is.
    pub(super) fn recollect(&mut self, context: &mut Context) {
        let Some(mut recollection) = self.recollection.take() else { return };
        let may_ask = recollection.ask_at <= context.now();
        if may_ask {
            let pause = ((context.now() - recollection.since) / 2).min(context.timing.straggler / 4);
            recollection.ask_at = context.now() + pause.max(context.timing.quiet / 2);
        }
        if !self.has_heard_enough(context, &recollection) {
            for node in self.others(context) {
                if may_ask && !recollection.answered.contains(&node) {
                    context.send(node, self.address(ToRange::Recollect(recollection.nonce)));
                }
            }
            return self.recollection = Some(recollection);
        }
        recollection
            .stances
            .retain(|&id, _| self.range.generation(id.generation).is_some() && self.closed(id).is_none());
        recollection.stances.retain(|&id, stances| {
            let decision = self.carried_without_us(id, stances);
            decision.inspect(|&decision| self.recollect_decision(context, id, decision)).is_none()
        });
        let sources = |(&id, stances): (&ShareId, &Vec<(NodeId, Stance)>)| {
            let lacks =
                self.owes_vote(id, stances) && self.records.get(&id).is_none_or(|ours| ours.share.is_none());
            let mut voters =
                stances.iter().filter(|(node, stance)| stance.vote.is_some() && !context.is_down(*node));
            voters.find(|(node, _)| lacks && self.holders.contains(node)).map(|(node, _)| (id, *node))
        };
        let missing: Vec<_> = recollection.stances.iter().filter_map(sources).take(FETCHES_MAX).collect();
        let Some(&(first, _)) = missing.first() else { return self.adopt(context, *recollection) };
        if may_ask || recollection.fetched_to < Some(first) {
            for (id, node) in missing {
                context.send(node, Message::Share(id, ToShare::Ask { asker: id.generation, body: true }));
                recollection.fetched_to = Some(id);
            }
        }
        self.recollection = Some(recollection);
    }

    /// It waits a while for every holder, and for ever for a majority of each of its sets.
    fn has_heard_enough(&self, context: &Context, recollection: &Recollection) -> bool {
        let has_answered = |node| node == context.me || recollection.answered.contains(&node);
        // Had a newcomer counted in any quorum, one of these would have told it of the joint step.
        if self.range.generations().all(|open| !open.has_voter(context.me) && open.quorum(has_answered)) {
            return true;
        }
        let has_waited = |since| context.now() - since >= context.timing.straggler;
        // A peer that refuses connections just after a start may be starting too.
        let is_excused = |node| {
            has_waited(recollection.since)
                || !context.map.is_present(node)
                || context.is_down(node) && has_waited(context.started_at)
        };
        // One that has since gone down cannot hand over the bodies that go with its answer.
        let can_help = |node| has_answered(node) && !context.is_down(node);
        let mut sets = self.range.generations().flat_map(|generation| &generation.sets);
        self.holders.iter().all(|&node| has_answered(node) || is_excused(node))
            && sets.all(|set| !set.contains(&context.me) || majority(set, can_help))
    }

    /// The decision, if the others have a quorum that has both voted for the attempt and applied it, so
    /// that it needs no vote from here. Applying alone would not do: only votes put an attempt into streams.
    fn carried_without_us(&self, id: ShareId, stances: &[(NodeId, Stance)]) -> Option<Decision> {
        let has_all = |node| {
            stances.iter().any(|(other, stance)| *other == node && stance.vote.is_some() && stance.applied)
        };
        let decision = stances.iter().find_map(|(_, stance)| stance.decision);
        decision.filter(|_| self.generation(id.generation).quorum(has_all))
    }

    /// Or else this replica would tell a recoverer in another range that it never voted (R4).
    fn recollect_decision(&mut self, context: &mut Context, id: ShareId, decision: Decision) {
        let record = self.open(context, id);
        if record.lacks_body() {
            // There may be very many, and nobody needs them witnessed.
            record.decision = Some(decision);
        } else {
            self.decide(context, id, decision);
        }
    }

    /// Whether a vote for the attempt may have been lost. A disk loses only its latest writes, so
    /// none was if it still has the fence or the promise that forbids one.
    fn owes_vote(&self, id: ShareId, stances: &[(NodeId, Stance)]) -> bool {
        let ours = self.records.get(&id).map(|record| record.stance()).unwrap_or_default();
        let mut all = stances.iter().map(|(_, stance)| stance).chain([&ours]);
        stances.iter().any(|(_, stance)| stance.vote.is_some())
            && !all.any(|stance| stance.decision == Some(Decision::Invalid))
            && ours.vote.is_none()
            && !ours.applied
            && self.may_vote(id)
    }

    /// Votes go first, since promises and fences forbid them.
    fn adopt(&mut self, context: &mut Context, Recollection { stances, fences, .. }: Recollection) {
        for (id, stances) in stances {
            let share = self.records.get(&id).and_then(|record| record.share.clone());
            if let Some(share) = share.filter(|_| self.owes_vote(id, &stances)) {
                context.count(Event::VoteRecollected);
                self.cast(context, share, self.belated_vote(context, id, &stances));
            }
            let stances = || stances.iter().map(|(_, stance)| stance);
            let accepted = stances().filter_map(|stance| stance.accepted).max_by_key(|(ballot, _)| *ballot);
            if let Some((ballot, decision)) = accepted {
                self.take_ballot(context, id, ballot, Some(decision));
            }
            if let Some(ballot) =
                stances().map(|stance| stance.promised).filter(|ballot| ballot.round > 0).max()
            {
                self.take_ballot(context, id, ballot, None);
            }
            if let Some(decision) = stances().find_map(|stance| stance.decision) {
                self.decide(context, id, decision);
            }
        }
        fences.into_iter().for_each(|(generation, bound)| self.fence(context, generation, bound));
        context.write(Fact::Witnessed(self.highest_witnessed));
    }

    /// The lost vote may have completed the fast path, and recovery must find the same again (R4).
    /// So if a quorum of the others voted for the id, so does this replica, which then orders nothing
    /// that they have not. Any other vote goes above all that may conflict.
    fn belated_vote(&self, context: &Context, id: ShareId, stances: &[(NodeId, Stance)]) -> Timestamp {
        let (generation, time) = (self.generation(id.generation), id.attempt.time);
        let agrees = |node| stances.iter().any(|(other, stance)| *other == node && stance.vote == Some(time));
        if generation.quorum(agrees) {
            return time;
        }
        time.max(self.highest_witnessed.max(context.witnessed_before_start).next())
    }
}
