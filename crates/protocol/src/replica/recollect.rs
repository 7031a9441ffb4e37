//! Catching up before voting (R14).
//!
//! A disk that lost its last few syncs looks like one that never made them, and peers that restarted
//! at the same moment cannot tell either. But whatever a quorum did with this replica in it, another
//! member has on its disk. So before it does anything else, a replica asks the other holders what they
//! have voted for, promised, accepted and fenced, and does likewise, as if those requests had reached
//! it late. That is allowed of any replica, and leaves it bound by all that it may have lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::Replica;
use crate::attempt::{Decision, Share, ShareId, Vote};
use crate::context::Context;
use crate::floor::Fence;
use crate::journal::Fact;
use crate::map::{Nodes, Range, majority};
use crate::marks::Legacy;
use crate::message::{Memory, Message, Stance, ToRange, ToShare};
use crate::report::Event;
use crate::{GenerationId, Instant, NodeId, Span};

/// Bodies that are asked for at once.
const FETCHES_MAX: usize = 2048;
/// The bodies that come with an answer.
const ENCLOSED_BYTES_MAX: usize = 1 << 20;

pub(super) struct Recollection {
    /// It outlasts restarts, splits and merges, and nothing that is heard meanwhile goes into it.
    pub legacy: Legacy,
    nonce: u64,
    since: Instant,
    /// How long it has gone on asking since a majority answered. Time in which it stood still does not count.
    waited: Duration,
    looked_at: Instant,
    ask_at: Instant,
    /// The last body that was asked for. The next are asked for as soon as it has come.
    fetched_to: Option<ShareId>,
    heard: Heard,
}

/// The peers' answers, taken together.
#[derive(Default)]
struct Heard {
    from: Nodes,
    /// These and the rest include what was said to the replicas that this one is the heir of.
    answers: Vec<Answer>,
    stances: BTreeMap<ShareId, Vec<(NodeId, Stance)>>,
    bodies: BTreeMap<ShareId, Arc<Share>>,
    fences: Vec<(NodeId, GenerationId, Fence)>,
}

struct Answer {
    node: NodeId,
    span: Span,
    /// The peer was recollecting too, and so may have lost any vote that these allow.
    legacy: Option<Legacy>,
}

impl Recollection {
    pub fn begin(context: &mut Context, legacy: Legacy) -> Box<Self> {
        let (nonce, now) = (context.random.u64(..), context.now());
        Box::new(Self {
            legacy,
            nonce,
            since: now,
            waited: Duration::ZERO,
            ask_at: now,
            looked_at: now,
            fetched_to: None,
            heard: Heard::default(),
        })
    }

    /// Returns whether it is time to ask again.
    fn pass_time(&mut self, context: &Context, has_majority: bool) -> bool {
        let (now, timing) = (context.now(), &context.timing);
        if has_majority && context.may_write_letters() {
            // Ticks are closer together than this, unless the node stands still.
            self.waited += (now - self.looked_at).min(timing.quiet);
        }
        self.looked_at = now;
        let due = self.ask_at <= now;
        if due {
            self.ask_at = now + ((now - self.since) / 2).min(timing.straggler / 8).max(timing.quiet / 2);
        }
        due
    }

    /// A holder that it has only just learned of gets as long to answer as the others did.
    pub fn renew_patience(&mut self) {
        self.waited = Duration::ZERO;
    }

    /// An heir asks everyone again, but a witness that has answered may not live to do it twice.
    pub fn inherit(&mut self, former: &Replica, range: &Range) {
        self.legacy.inherit(&former.legacy(), &range.span);
        let Some(Self { heard: earlier, .. }) = former.recollection.as_deref() else { return };
        let (heard, is_open) = (&mut self.heard, |generation| range.generation(generation).is_some());
        for Answer { node, span, legacy } in
            earlier.answers.iter().filter(|one| one.span.overlaps(&range.span))
        {
            heard.answers.push(Answer {
                node: *node,
                span: span.intersect(&range.span),
                legacy: legacy.clone(),
            });
        }
        for (&id, stances) in earlier.stances.iter().filter(|(id, _)| is_open(id.generation)) {
            heard.stances.entry(id).or_default().extend(stances);
        }
        heard.bodies.extend(earlier.bodies.clone());
        heard.fences.extend(earlier.fences.iter().filter(|(_, generation, _)| is_open(*generation)));
    }
}

impl Replica {
    /// Answered even by a replica that is itself recollecting, or all that restart would wait for ever.
    pub(super) fn on_recollect(&self, context: &mut Context, asker: NodeId, nonce: u64) {
        let records =
            || self.records.iter().filter(|(id, _)| self.generation(id.generation).has_voter(asker));
        // What is committed has a voter in every majority. The rest may be known to this replica alone,
        // and must not be left waiting for it.
        let undecided = records().filter(|(_, record)| record.vote.is_some() && record.decision.is_none());
        let mut room = ENCLOSED_BYTES_MAX;
        let fits = |share: &Arc<Share>| room.checked_sub(share.weight()).map(|left| room = left).is_some();
        let memory = Memory {
            progress: self.progress.clone(),
            fences: self.fences.clone(),
            witnessed: self.highest_witnessed,
            legacy: self.recollection.as_ref().map(|recollection| recollection.legacy.clone()),
            stances: records().map(|(&id, record)| (id, record.stance())).collect(),
            bodies: undecided.filter_map(|(_, record)| record.share.clone()).filter(fits).collect(),
        };
        context.promise(asker, self.address(ToRange::Recollected(nonce, Box::new(memory))));
    }

    pub(super) fn on_recollected(&mut self, context: &mut Context, peer: usize, nonce: u64, memory: Memory) {
        let node = self.peers[peer].node;
        let awaited = |ours: &&mut Box<Recollection>| ours.nonce == nonce && !ours.heard.from.contains(&node);
        let Some(recollection) = self.recollection.as_mut().filter(awaited) else { return };
        let heard = &mut recollection.heard;
        heard.from.push(node);
        heard.answers.push(Answer { node, span: self.range.span.clone(), legacy: memory.legacy });
        heard.fences.extend(memory.fences.into_iter().map(|(generation, fence)| (node, generation, fence)));
        heard.bodies.extend(memory.bodies.into_iter().map(|share| (share.id, share)));
        for (id, stance) in memory.stances {
            heard.stances.entry(id).or_default().push((node, stance));
        }
        self.vote_above(memory.witnessed);
        self.on_progress(context, peer, &memory.progress);
    }

    /// Asks for what is missing, and adopts what it has heard once nothing is.
    pub(super) fn recollect(&mut self, context: &mut Context) {
        let Some(mut recollection) = self.recollection.take() else { return };
        let has_majority = self.has_heard_a_majority(context, &recollection.heard);
        let may_ask = recollection.pass_time(context, has_majority);
        if self.has_heard_enough(context, &recollection, has_majority) {
            self.sift(context, &mut recollection.heard);
            let missing: Vec<_> =
                self.missing_bodies(context, &recollection.heard).take(FETCHES_MAX).collect();
            let Some(&first) = missing.first() else { return self.adopt(context, *recollection) };
            if may_ask || recollection.fetched_to < Some(first) {
                recollection.fetched_to = missing.last().copied();
                missing
                    .iter()
                    .for_each(|id| self.ask_for_body(context, *id, &recollection.heard.stances[id]));
            }
        } else if may_ask {
            for node in
                self.others(context).into_iter().filter(|node| !recollection.heard.from.contains(node))
            {
                context.send(node, self.address(ToRange::Recollect(recollection.nonce)));
            }
        }
        self.recollection = Some(recollection);
    }

    /// It waits for ever for a majority of each of its sets, and for every holder that is up. The rest get a while,
    /// unless there is reason to be strict.
    fn has_heard_enough(&self, context: &Context, recollection: &Recollection, has_majority: bool) -> bool {
        let Heard { from, answers, .. } = &recollection.heard;
        let has_answered = |node| node == context.me || from.contains(&node);
        // Had a newcomer counted in any quorum, one of these would have told it of the joint step.
        // A peer that is recollecting too may have lost that step.
        let is_sure = |node| {
            from.contains(&node)
                && answers.iter().all(|answer| answer.node != node || answer.legacy.is_none())
        };
        if self.range.generations().all(|open| !open.has_voter(context.me) && open.quorum(is_sure)) {
            return true;
        }
        let is_excused = |node| {
            let is_gone = recollection.waited >= context.timing.straggler && context.is_down(node)
                || !context.map.is_present(node);
            is_gone && context.trust.excuses_the_absent(context.map.settings())
        };
        has_majority && self.holders.iter().all(|&node| has_answered(node) || is_excused(node))
    }

    /// The holders that it would have stopped waiting for by now, if it were not strict.
    pub(super) fn awaited_witnesses(&self, context: &Context) -> Vec<NodeId> {
        let strict = !context.trust.excuses_the_absent(context.map.settings());
        let Some(recollection) = self.recollection.as_ref().filter(|_| strict) else { return vec![] };
        let is_absent = |node: &NodeId| !recollection.heard.from.contains(node) && context.is_down(*node);
        self.others(context).into_iter().filter(is_absent).collect()
    }

    fn has_heard_a_majority(&self, context: &Context, heard: &Heard) -> bool {
        let has_answered = |node| node == context.me || heard.from.contains(&node);
        let sets = || self.range.generations().flat_map(|generation| &generation.sets);
        // A newcomer may have lost the step that made it a voter.
        let is_newcomer = !sets().any(|set| set.contains(&context.me));
        sets().filter(|set| is_newcomer || set.contains(&context.me)).all(|set| majority(set, has_answered))
    }

    /// Leaves out the attempts that are over, or that need only their decision from here.
    fn sift(&mut self, context: &mut Context, heard: &mut Heard) {
        heard.stances.retain(|&id, stances| {
            if self.range.generation(id.generation).is_none() || self.closed(id).is_some() {
                return false;
            }
            let Some(decision) = self.carried_without_us(id, stances) else { return true };
            self.recollect_decision(context, id, decision);
            self.keep_decision(context, id, stances);
            false
        });
    }

    /// A voter that has gone down since its answer is waited for, as long as it has a disk: it may
    /// have the only copy of a write that was acknowledged.
    fn missing_bodies(&self, context: &Context, heard: &Heard) -> impl Iterator<Item = ShareId> {
        let is_kept = |(node, stance): &(NodeId, Stance)| {
            stance.vote.is_some() && self.holders.contains(node) && context.map.is_present(*node)
        };
        let owed = heard
            .stances
            .iter()
            .filter(move |(id, stances)| self.owes_vote(**id, stances) && stances.iter().any(is_kept));
        owed.map(|(&id, _)| id).filter(|&id| self.body(heard, id).is_none())
    }

    fn body(&self, heard: &Heard, id: ShareId) -> Option<Arc<Share>> {
        self.records.get(&id).and_then(|record| record.share.as_ref()).or(heard.bodies.get(&id)).cloned()
    }

    /// Asks a voter that is up, or else whoever is.
    fn ask_for_body(&self, context: &mut Context, id: ShareId, stances: &[(NodeId, Stance)]) {
        let mut sources = self.others(context);
        sources.retain(|node| !context.is_down(*node));
        let voter = sources.iter().copied().find(|&node| vote_of(stances, node).is_some());
        for node in sources.into_iter().filter(|&node| voter.is_none_or(|voter| voter == node)) {
            context.send(node, Message::Share(id, ToShare::Ask { asker: id.generation, body: true }));
        }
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

    /// It stands in for the accept that a decided attempt no longer gets, and for having applied it (R13).
    fn keep_decision(&mut self, context: &mut Context, id: ShareId, stances: &[(NodeId, Stance)]) {
        if let Some(record) = self.records.get_mut(&id)
            && let Some(decision) = record.decision.filter(|_| record.applied.is_none())
        {
            record.learn_ruling(stances.iter().find_map(|(_, stance)| stance.ruling));
            record.journaled.get_or_insert(context.write(Fact::Decided(id, decision, record.ruling())));
        }
    }

    /// Whether a vote for the attempt may have been lost. A disk loses only its latest writes, so
    /// none was if it still has the fence, the promise or the decision that forbids one.
    fn owes_vote(&self, id: ShareId, stances: &[(NodeId, Stance)]) -> bool {
        let ours = self.records.get(&id).map(|record| record.stance()).unwrap_or_default();
        stances.iter().any(|(_, stance)| stance.vote.is_some())
            && !stances.iter().any(|(_, stance)| stance.decision == Some(Decision::Invalid))
            && ours.vote.is_none()
            && ours.decision.is_none()
            && self.may_vote(id)
    }

    /// Votes go first, since promises and fences forbid them.
    fn adopt(&mut self, context: &mut Context, recollection: Recollection) {
        let heard = &recollection.heard;
        let votes = self.range.generations().any(|open| open.has_voter(context.me));
        if votes && self.others(context).iter().any(|node| !heard.from.contains(node)) {
            self.went_without = Some(context.chain.current().number);
        }
        for (&id, stances) in &heard.stances {
            if let Some(share) = self.body(heard, id).filter(|_| self.owes_vote(id, stances))
                && !self.own_fence(id.generation).shuts_out(&share)
            {
                context.count(Event::VoteRecollected);
                self.open(context, id);
                self.learn_body(context, share.clone());
                let vote = self.belated_vote(&recollection, &share);
                self.cast(context, share, vote);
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
            self.keep_decision(context, id, &heard.stances[&id]);
        }
        heard.fences.iter().for_each(|&(_, generation, fence)| self.fence(context, generation, fence.bound));
        self.save(context);
    }

    /// The lost vote may have completed the fast path, and recovery must find the same again (R4). So it is for
    /// the id if this replica, and every voter that has answered, has voted for that or may have.
    fn belated_vote(&self, Recollection { legacy, heard, .. }: &Recollection, share: &Share) -> Vote {
        let id = share.id;
        let (generation, time, stances) =
            (self.generation(id.generation), id.attempt.time, &heard.stances[&id]);
        let allows_id = |legacy: &Legacy| legacy.allows_id(share, &generation.span);
        let may_agree = |answer: &Answer| match vote_of(stances, answer.node) {
            Some(vote) => vote == Vote::For(time),
            None => answer.legacy.as_ref().is_some_and(allows_id),
        };
        let counts =
            |answer: &&Answer| generation.has_voter(answer.node) && answer.span.overlaps(&generation.span);
        let shuts_out = |&(node, fenced, fence): &(NodeId, GenerationId, Fence)| {
            fenced == id.generation
                && fence.shuts_out(share)
                && generation.has_voter(node)
                && vote_of(stances, node).is_none()
        };
        if heard.fences.iter().any(shuts_out) {
            // A fence of its own may be lost too, and with that one have shown a holder that the attempt is invalid.
            Vote::Abstention
        } else if allows_id(legacy) && heard.answers.iter().filter(counts).all(may_agree) {
            Vote::For(time)
        } else {
            Vote::For(time.max(self.highest_witnessed.next()))
        }
    }
}

fn vote_of(stances: &[(NodeId, Stance)], node: NodeId) -> Option<Vote> {
    stances.iter().filter(|(other, _)| *other == node).find_map(|(_, stance)| stance.vote)
}
