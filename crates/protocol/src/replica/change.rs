//! Taking a range's move, split or merge the next step.
//!
//! A move has no driver. The learner says when it is filled, every holder fences a closing
//! generation, and any holder that sees it settled says so. Each is a change to the map that can be
//! made only once, so it does not matter who is first, or who dies.
//!
//! A replica that cannot hear the learner may itself be the one that is failing. So it only tells the other
//! replicas, and the move is turned back when a majority of them say the same. A learner that is stranded, since it
//! hears too few of them, counts as silent to those that it does hear. Only time in which a replica runs, and is not
//! stranded itself, counts against the learner. Of two learners, either one's silence turns the move back.
//!
//! R19: a move between two folders of one node can end either way. Going back, it spares the new set. Going forward, it
//! makes the joint step twice, so that the new set votes above all the old set's timestamps before that is spared. An
//! attempt whose ranges need different folders is finished in turns. In a *handover* of the system range, a replica votes
//! for, runs and reads nothing in the new generation until it has applied all of the old one. Closing the old one needs
//! only the first folder, and going on needs only the second.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_map::{Cause, Change, Move, Nodes, Step, majority};
use tessera_model::{Epoch, Instant, NodeId, Timestamp};

use super::catch_up::{CatchUp, Holdings};
use super::group::Group;
use crate::context::report::Obstacle;
use crate::context::{Context, Task};
use crate::format::attempt::ShareId;
use crate::format::floor::Floors;
use crate::format::message::ToRange;

/// This replica's part in the range's present step.
pub(super) struct Stepper {
    /// When it learned of the step.
    stepped_at: Instant,
    /// Since when the next step has been due.
    due_since: Option<Instant>,
    proposed_at: Option<Instant>,
    watched_at: Instant,
    /// For how long it has been able to judge the learner.
    watched: Duration,
    /// For how much of that, up to now, the learner has been stranded.
    learner_stranded: Duration,
    /// The replicas that have said that the learner is silent, this one included, and when each last did.
    silent_to: BTreeMap<NodeId, Instant>,
    /// For a learner: up to when the replicas have marked their change logs.
    marked: BTreeMap<NodeId, Timestamp>,
    /// For a learner: when each replica's floors were last close to its own.
    followed_at: BTreeMap<NodeId, Instant>,
}

impl Stepper {
    pub fn new(now: Instant) -> Self {
        Self {
            stepped_at: now,
            due_since: None,
            proposed_at: None,
            watched_at: now,
            watched: Duration::ZERO,
            learner_stranded: Duration::ZERO,
            silent_to: BTreeMap::new(),
            marked: BTreeMap::new(),
            followed_at: BTreeMap::new(),
        }
    }

    /// The new map has had time to spread, so the closing generations are to be fenced whole.
    pub fn is_grace_over(&self, context: &Context, group: &Group) -> bool {
        !group.range.closing.is_empty() && context.now() - self.stepped_at >= context.timing.grace
            // New attempts wait for this.
            || group.range.handed_over().is_some()
    }

    /// Probes the learner, and tells the other replicas again and again while it stays silent.
    pub fn watch_learner(&mut self, context: &mut Context, group: &Group) {
        let (range, me, now) = (&group.range, context.me, context.now());
        let (Some(Step::Copying), &Some(Move { since, .. })) = (range.step(), &range.movement) else {
            return;
        };
        range.learners().for_each(|to| context.suspect(to));
        let elapsed = (now - std::mem::replace(&mut self.watched_at, now)).min(context.timing.longest_tick());
        let can_judge = !range.is_learner(me) && !context.is_stranded(me, range.id);
        let add_if = |goes_on, so_far| if goes_on { so_far + elapsed } else { Duration::ZERO };
        self.watched = add_if(can_judge, self.watched);
        let is_stranded = range.learners().any(|to| context.is_stranded(to, range.id));
        self.learner_stranded = add_if(is_stranded, self.learner_stranded);
        let absences = range.learners().map(|to| context.absence(to));
        let silence = absences.fold(self.learner_stranded, Duration::max).min(self.watched);
        if silence < context.timing.learner {
            self.silent_to.remove(&me);
        } else if self.silent_to.get(&me).is_none_or(|&at| now - at >= context.timing.step_pause()) {
            self.silent_to.insert(me, now);
            for &node in range.replicas().iter().filter(|&&node| node != me) {
                context.send(node, group.address(ToRange::LearnerSilent(since)));
            }
        }
    }

    pub fn on_learner_silent(&mut self, context: &Context, group: &Group, from: NodeId, since: Epoch) {
        if group.range.movement.as_ref().is_some_and(|movement| movement.since == since) {
            self.silent_to.insert(from, context.now());
        }
    }

    pub fn on_marked(&mut self, from: NodeId, time: Timestamp) {
        self.marked.insert(from, time);
    }

    pub fn on_followed(&mut self, by: NodeId, now: Instant) {
        self.followed_at.insert(by, now);
    }

    pub fn followed_at(&self, by: NodeId) -> Option<Instant> {
        self.followed_at.get(&by).copied()
    }

    pub fn has_marked(&self, node: NodeId, time: Timestamp) -> bool {
        self.marked.get(&node) >= Some(&time)
    }

    /// `is_ready` says whether this replica, if it is the learner, could begin to vote.
    pub fn next_change(
        &self,
        context: &Context,
        Holdings { group, floors, .. }: Holdings,
        catch_up: &CatchUp,
        is_ready: impl FnOnce(&Context) -> bool,
    ) -> Option<Change> {
        let (range, current) = (&group.range, group.range.current[0].id);
        match range.step() {
            None => {
                let is_replaceable = catch_up.failure().is_some() && context.map.settings().autopilot.repair;
                is_replaceable.then_some(Change::ReplaceLagging(current, context.me))
            }
            Some(Step::Copying) if range.is_learner(context.me) => {
                let failure = catch_up.failure();
                range.learned(context.me, failure).filter(|_| failure.is_some() || is_ready(context))
            }
            Some(Step::Copying) => {
                let to = range.learners().max_by_key(|&to| {
                    (!context.map.is_present(to), context.is_stranded(to, range.id), context.absence(to))
                })?;
                let is_recent = |at: &Instant| context.now() - *at < context.timing.complaint_memory();
                let complains = |node| self.silent_to.get(&node).is_some_and(is_recent);
                let is_gone = majority(range.replicas(), complains) || !context.map.is_present(to);
                range.learned(to, Some(Cause::Silent)).filter(|_| is_gone)
            }
            _ => {
                // R10: a quorum of the generation that stays has forgotten the closing ones whole. So each of
                // their attempts is invalid, or applied there and in all its other ranges (H1, H2).
                let is_settled =
                    floors.quorum_reports(group, |report| closing_is_in(group, &report.forgotten));
                is_settled.then_some(Change::Settled(current))
            }
        }
    }

    /// Asks for the change that is due, if any is, when it is this replica's turn.
    pub fn propose(&mut self, context: &mut Context, group: &Group, change: Option<Change>) {
        let Some(change) = change else { return self.due_since = None };
        // What every holder can see, they ask for one after another.
        let is_common = matches!(
            change,
            Change::Settled(_)
                | Change::TurnBack(_, _, Cause::Silent)
                | Change::Learned { failure: Some(Cause::Silent), .. }
        );
        let (now, rank) = (context.now(), if is_common { context.rank(group.holders()) } else { 0 });
        let due_since = *self.due_since.get_or_insert(now);
        let rested = self.proposed_at.is_none_or(|at| now - at >= context.timing.step_pause());
        if rested && now - due_since >= context.timing.step_stagger() * rank {
            self.proposed_at = Some(now);
            context.agenda.add(Task::Amend(change));
        }
    }

    /// What the step waits for, to tell operators. `shortage` is the room that this replica lacks for its copy.
    pub fn obstacle(
        &self,
        context: &Context,
        Holdings { group, floors, records }: Holdings,
        shortage: Option<u64>,
    ) -> Option<Obstacle> {
        let range = group.range.step().and(Some(&group.range))?;
        let silent = |nodes: Nodes| nodes.into_iter().filter(|&node| context.is_quiet(node)).collect();
        let closing = |id: &ShareId| range.closing.iter().any(|closing| closing.id == id.generation);
        Some(if self.due_since.is_some() {
            Obstacle::Map
        } else if let Some(short) =
            range.generations().find(|open| !open.quorum(|node| !context.is_quiet(node)))
        {
            Obstacle::Quorum(short.id, silent(short.voters()))
        } else if let Some(learner) = range.learners().find(|&node| range.learned(node, None).is_some()) {
            shortage.map_or(Obstacle::Copy(learner), |bytes| Obstacle::Room(context.me, bytes))
        } else if let Some(id) =
            records.unfinished().filter(closing).find(|&id| records[id].route().is_some())
        {
            Obstacle::Attempt(id.attempt)
        } else {
            let short = floors.reports().filter(|(_, report)| !closing_is_in(group, &report.reached));
            Obstacle::Replicas(short.map(|(node, _)| node).collect())
        })
    }
}

fn closing_is_in(group: &Group, floors: &Floors) -> bool {
    group.range.closing.iter().all(|closing| floors.of(closing.id).is_complete())
}
