//! What a member does for the cluster as a whole: planning moves, expiring ids, and writing epochs.
//!
//! The plan is made by whichever replica of the system range comes first among those that answer, and are not
//! stranded. The same one is asked for the steps that nodes want, and puts them all in one epoch: each
//! writing its own, they would only defeat one another. That is no office: nothing is handed over,
//! and it does no harm if two plan or write at once.
//!
//! The first may be unable to reach a node that a repair needs. So the others plan too, more rarely, but only
//! what has to happen whoever looks at it.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tessera_map::{Change, Nodes, Range, Reason, Standing, placement};
use tessera_model::{Epoch, Instant, NodeId, RangeId, Timestamp};

use super::Member;
use crate::context::{Context, Timer};
use crate::format::message::Message;

/// The pause between two rounds of a range's learners doubles this many times.
const DOUBLINGS_MAX: u32 = 6;
/// The same for the pause before the system range grows again, which so comes to about an hour.
const REGROWTH_DOUBLINGS_MAX: u32 = 12;

#[derive(Default)]
pub(super) struct Planner {
    plan_at: Option<Instant>,
    planned_at: Instant,
    /// The epoch in which this node last asked for a change, and when it first did so.
    requesting: (Epoch, Instant),
    /// When each lost member was first seen to be lost.
    lost_since: BTreeMap<NodeId, Instant>,
    /// The map's horizon, and this node's uptime when it first saw it.
    horizon: Option<(Timestamp, Duration)>,
    /// Since when each range has rested with learners that may not be tried.
    barred_since: BTreeMap<RangeId, Instant>,
    /// Since when every plan would have shrunk the system range.
    shrinking_since: Option<Instant>,
    regrowth: Regrowth,
}

/// A fifth node that only some planners hear, and that cannot take the system range, has that grown half way and shrunk
/// again for as long as this lasts. Every try costs a copy, so they lie further and further apart.
#[derive(Default)]
struct Regrowth {
    /// How many replicas the range had when this node last looked.
    replicas: Option<usize>,
    /// When it grew, unless it has shrunk since.
    grown_at: Option<Instant>,
    /// How often in a row a growth was soon undone.
    aborted_moves: u32,
    not_before: Instant,
}

impl Regrowth {
    fn watch(&mut self, context: &Context) {
        let replicas = context.map.system_range().replicas().len();
        let Some(before) = self.replicas.replace(replicas).filter(|&before| before != replicas) else {
            return;
        };
        let now = context.now();
        if let Some(grown_at) = self.grown_at.filter(|_| replicas < before) {
            let has_lasted = now - grown_at >= context.timing.lasting_growth();
            self.aborted_moves =
                if has_lasted { 0 } else { (self.aborted_moves + 1).min(REGROWTH_DOUBLINGS_MAX) };
            self.not_before = now + context.timing.regrowth_pause() * (1 << self.aborted_moves);
        }
        self.grown_at = (replicas > before).then_some(now);
    }

    /// It never waits for as many replicas as any other range has.
    fn is_due(&self, context: &Context) -> bool {
        context.now() >= self.not_before
            || context.map.system_range().replicas().len() < context.map.settings().replicas
    }
}

impl Member {
    /// A replica may answer and yet be unable to write, so while no epoch comes each is tried in turn.
    pub(super) fn request_changes(&mut self, changes: Vec<Change>) {
        let (context, requesting) = (&mut self.context, &mut self.planner.requesting);
        if changes.is_empty() {
            return;
        } else if requesting.0 != context.map.epoch() {
            *requesting = (context.map.epoch(), context.now());
        }
        let turns =
            (context.now() - requesting.1).as_nanos() / context.timing.writer_turn().as_nanos().max(1);
        let mut writers = writers(context);
        let first = turns as usize % writers.len();
        writers.rotate_left(first);
        for node in writers {
            let answers = !context.is_quiet(node);
            context.suspect(node);
            if answers {
                return context.send(node, Message::RequestChanges(changes));
            }
        }
    }

    pub(super) fn on_change_request(&mut self, changes: Vec<Change>) {
        for change in changes {
            match change {
                Change::Gauge(..)
                | Change::Divide(..)
                | Change::Health(..)
                | Change::Filling(..)
                | Change::Disk(..)
                | Change::Condition(..)
                | Change::Capacity(..) => self.on_finding(change),
                Change::ReplaceLagging(current, node) => {
                    let context = &mut self.context;
                    let replacement = placement::replace_lagging(&context.map, current, node, &|node| {
                        context.is_down(node)
                    });
                    replacement.into_iter().for_each(|change| self.amender.wish(context, None, change));
                }
                change => self.amender.wish(&mut self.context, None, change),
            }
        }
    }

    pub(super) fn plan_soon(&mut self) {
        let context = &mut self.context;
        if self.planner.plan_at.is_none() && context.map.system_range().replicas().contains(&context.me) {
            let at = context.now() + context.timing.plan_delay();
            self.planner.plan_at = Some(at);
            context.agenda.wake(at, Timer::Plan);
        }
    }

    pub(super) fn plan(&mut self) {
        self.planner.plan_at = None;
        let (map, now) = (self.context.map.clone(), self.context.now());
        let expiry = self.due_expiry();
        self.planner.regrowth.watch(&self.context);
        let planners = map.system_range().replicas();
        if !planners.contains(&self.context.me) {
            self.planner.shrinking_since = None;
            return self.pilot.stand_down();
        }
        self.replicas.note_if_stranded(&mut self.context, map.system_range().id);
        // Both are timed at every call, also by a node that seldom plans.
        let (overdue, retries, context) = (self.overdue_members(), self.retries(), &mut self.context);
        let writers = writers(context);
        let rank = context.rank(&writers);
        if now - self.planner.planned_at < context.timing.request * rank || !self.amender.is_idle() {
            return;
        }
        self.planner.planned_at = now;
        // A member that is disowned is usually back in a moment, with an empty disk.
        let lost = map.unsettled_members().filter(|member| member.standing == Standing::Lost);
        let since = |id| self.planner.lost_since.get(&id).copied().unwrap_or(now);
        self.planner.lost_since = lost.map(|member| (member.id, since(member.id))).collect();
        let is_down = |node| match self.planner.lost_since.get(&node) {
            Some(&since) if !map.may_run_beside_successor(node) => {
                now - since >= context.timing.lost_member_patience()
            }
            _ => context.is_down(node),
        };
        let mut changes = placement::plan(&map, &is_down);

        // Silence lasts until a probe is answered, so the next plan knows more than this one.
        let silent: Vec<_> =
            context.node.links.iter().map(|(node, _)| node).filter(|&node| context.is_quiet(node)).collect();
        let learners = map.moving().flat_map(|range| range.learners());
        silent.into_iter().chain(learners).for_each(|node| context.suspect(node));
        self.hold_back_resizing(&mut changes, rank == 0);
        if rank == 0 && changes.is_empty() {
            // Optional moves are drawn at random, so those of two planners would add up.
            changes = self.steer();
        }
        changes.extend(retries);
        changes
            .into_iter()
            .chain(overdue)
            .chain(expiry)
            .for_each(|change| self.amender.wish(&mut self.context, None, change));
    }

    /// How many replicas a plan gives the system range depends on whom the planner can hear, so two might undo each
    /// other's moves for ever. Each therefore resizes it only towards the size that the map alone calls for.
    ///
    /// A paused autopilot leaves dead nodes up in the map. So the first planner shrinks the range all the same, once the
    /// others have had time to grow it.
    fn hold_back_resizing(&mut self, changes: &mut Vec<Change>, is_first: bool) {
        let (context, since) = (&self.context, self.planner.shrinking_since.take());
        let system = context.map.system_range();
        let size = LazyCell::new(|| placement::system_size(&context.map));
        changes.retain(|change| match *change {
            Change::Move { range, to, reason: Reason::ReplicaCount, .. }
            | Change::MovePair { range, to, reason: Reason::ReplicaCount, .. }
                if range == system.id =>
            {
                if to.is_some() {
                    return system.replicas().len() < *size && self.planner.regrowth.is_due(context);
                }
                let since = *self.planner.shrinking_since.insert(since.unwrap_or(context.now()));
                let is_overdue = context.now() - since >= context.timing.shrink_patience();
                is_first && (system.replicas().len() > *size || is_overdue)
            }
            _ => true,
        });
    }

    /// Every member times the horizon, so that none of that time is lost when another has to plan.
    fn due_expiry(&mut self) -> Option<Change> {
        let (context, from) = (&self.context, self.context.map.horizon());
        self.planner.horizon.take_if(|(seen, _)| *seen != from);
        let (_, since) = *self.planner.horizon.get_or_insert((from, context.clock.uptime()));
        let (wall, stood) = (context.clock.confirmed()?, context.clock.uptime().saturating_sub(since));
        let to = context.map.next_horizon(wall, stood, context.timing.gossip / 2)?;
        Some(context.map.step_to(to, context.clock.common_time()? + context.timing.step_notice()))
    }

    /// Every try costs a copy, so the rounds of a range's learners lie further and further apart.
    fn retries(&mut self) -> Vec<Change> {
        let (map, now, known) = (&self.context.map, self.context.now(), &mut self.planner.barred_since);
        let barred = || {
            map.with_aborted_moves()
                .filter(|range| range.step().is_none() && range.aborted_moves.barred().next().is_some())
        };
        *known = barred().map(|range| (range.id, known.get(&range.id).copied().unwrap_or(now))).collect();
        let pause = |round: u32| self.context.timing.barred_learner_pause() * (1 << round.min(DOUBLINGS_MAX));
        let rested = barred().filter(|range| now - known[&range.id] >= pause(range.aborted_moves.round()));
        let stranded = LazyCell::new(|| placement::stranded(map));
        let retry = |range: &Arc<Range>| Change::Retry {
            range: range.id,
            round: range.aborted_moves.round(),
            ran_out: stranded.contains(&range.id),
        };
        rested.map(retry).collect()
    }
}

/// The replicas of the system range in their order, but with those last that say that they are stranded.
fn writers(context: &mut Context) -> Nodes {
    let system = context.map.system_range().clone();
    let (mut able, stranded): (Nodes, Nodes) =
        system.replicas().iter().copied().partition(|&node| !context.is_stranded(node, system.id));
    // Only a packet shows that it is over.
    stranded.iter().for_each(|&node| context.suspect(node));
    able.extend(stranded);
    able
}
