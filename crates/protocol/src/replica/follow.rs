//! Following a range from map to map, and taking its change the next step.
//!
//! A move has no driver. The newcomer says when it is filled, every holder fences a closing
//! generation, and any holder that sees it settled says so. Each is a change to the map that can be
//! made only once, so it does not matter who is first, or who dies.

use std::sync::Arc;

use super::Replica;
use super::stream::Peer;
use crate::context::{Context, Errand};
use crate::floor::Floors;
use crate::map::{Cause, Change, Generation, Move, Range, Step};
use crate::report::Event;
use crate::{Instant, Timestamp};

pub(super) struct ChangeTimes {
    /// When this replica learned of the range's present step.
    stepped_at: Instant,
    pub filled_at: Instant,
    /// Since when the next step has been due.
    due_since: Option<Instant>,
    proposed_at: Option<Instant>,
}

impl ChangeTimes {
    pub fn new(now: Instant) -> Self {
        Self { stepped_at: now, filled_at: now, due_since: None, proposed_at: None }
    }

    pub fn is_due(&self) -> bool {
        self.due_since.is_some()
    }
}

/// Whether rows that were kept through the `known` generations, up to these floors, have the effects
/// of every generation that the range has retired.
pub(super) fn has_history<'a>(
    range: &Range,
    known: impl Iterator<Item = &'a Generation> + Clone,
    reached: &Floors,
) -> bool {
    let is_known = |id| known.clone().any(|generation| generation.id == id);
    let oldest = if range.closing.is_empty() { &range.current } else { &range.closing };
    let follows_on = |open: &Generation| {
        is_known(open.id) || !open.parents.is_empty() && open.parents.iter().all(|&parent| is_known(parent))
    };
    let retired = |old: &&Generation| old.span.overlaps(&range.span) && range.generation(old.id).is_none();
    oldest.iter().all(follows_on) && known.clone().filter(retired).all(|old| reached.of(old.id).is_complete())
}

/// Whether these replicas, between them, leave a replica of the range filled.
fn fill(former: &[&mut Box<Replica>], range: &Range) -> bool {
    let former = || former.iter().filter(|old| old.range.span.overlaps(&range.span));
    let mut reached = Floors::default();
    former().for_each(|old| reached.join(&old.progress.reached));
    former().all(|old| old.filled)
        && has_history(range, former().flat_map(|old| old.range.generations()), &reached)
}

impl Replica {
    /// The range has changed, but not its span.
    pub(super) fn follow(&mut self, context: &mut Context, range: Arc<Range>, leap: bool) {
        if self.filled && !has_history(&range, self.range.generations(), &self.progress.reached) {
            context.count(Event::MissedGeneration);
            self.filled = false;
        }
        for retired in self.range.clone().generations().filter(|old| range.generation(old.id).is_none()) {
            context.count(Event::GenerationRetired);
            self.drop_records(context, |id, _| id.generation == retired.id);
            self.fences.remove(&retired.id);
        }
        if range.movement.as_ref().is_some_and(|movement| movement.turned_back) {
            context.count(Event::MoveTurnedBack);
        }
        if range.holders().iter().any(|node| !self.holders.contains(node)) {
            self.recollection.iter_mut().for_each(|recollection| recollection.renew_patience());
        }
        self.holders = range.holders();
        self.range = range;
        self.change = ChangeTimes { filled_at: self.change.filled_at, ..ChangeTimes::new(context.now()) };
        self.progress.confine(&self.range);
        self.behind = !self.progress.reached.includes(&self.progress.gone);
        self.rounds.may_forget = true;
        self.drop_gifts_to_strangers();

        self.vouched = self.vouched && self.is_vouched_for(context);
        let mut former = std::mem::take(&mut self.peers);
        for &node in &self.holders {
            let known =
                former.iter().position(|peer| peer.node == node).map(|index| former.swap_remove(index));
            // In the epochs that were skipped this node may have been no holder, and got no notices.
            let mut peer = known.filter(|_| self.vouched && !leap).unwrap_or_else(|| Peer::new(node));
            peer.fences.retain(|&generation, _| self.range.generation(generation).is_some());
            peer.reports.confine(&self.range);
            self.peers.push(peer);
        }
    }

    /// A replica of a range that is new here, or has a new span. It takes over what the `former`
    /// replicas had of its keys.
    pub(super) fn inherit(context: &mut Context, range: Arc<Range>, former: &mut [Box<Replica>]) -> Self {
        let mut heir = Replica::new(context, range.clone());
        let mut former: Vec<_> =
            former.iter_mut().filter(|old| old.range.span.overlaps(&range.span)).collect();
        heir.filled = if former.is_empty() {
            // Only a founder starts with nothing to miss.
            let oldest = if range.closing.is_empty() { &range.current } else { &range.closing };
            oldest.iter().all(|generation| generation.parents.is_empty() && generation.has_voter(context.me))
        } else {
            fill(&former, &range)
        };
        heir.filled_half =
            heir.halves().iter().find(|half| fill(&former, &range.half(half))).map(|half| half.id);
        if !former.is_empty() && former.iter().all(|old| old.recollection.is_none()) {
            heir.recollection = None;
        }
        for old in &mut former {
            if let Some(recollection) = &mut heir.recollection {
                recollection.inherit(old, &range);
            }
            heir.progress.join(&old.progress, &range);
            heir.damaged |= old.damaged;
            heir.backlog.inherit(&old.backlog);
            heir.fences.extend(old.fences.iter().filter(|(id, _)| range.generation(**id).is_some()));
            heir.went_without = heir.went_without.max(old.went_without);
            heir.highest = heir.highest.max(old.highest);
            heir.highest_witnessed = heir.highest_witnessed.max(old.highest_witnessed);
            heir.scanned = heir.scanned.max(old.scanned);
            heir.applied_count = heir.applied_count.max(old.applied_count);
            heir.last_edit = heir.last_edit.max(old.last_edit);
            heir.records.extend(old.records.extract_if(|id, _| range.generation(id.generation).is_some()));
            heir.unfinished
                .extend(old.unfinished.extract_if(.., |id| range.generation(id.generation).is_some()));
        }
        heir.bodies = heir.records.values().filter(|record| record.share.is_some()).count();
        heir.readable_at = heir.last_edit;
        heir.behind = !heir.progress.reached.includes(&heir.progress.gone);
        heir.line_up();
        // Requests for votes arrive in the very letters that bring the map, and would be lost on it otherwise.
        heir.vouched = heir.is_vouched_for(context);
        heir
    }

    /// Lets go of whatever no heir has taken.
    pub(super) fn close(&mut self, context: &mut Context) {
        self.abandon_copy(context);
        self.unfinished.clear();
        self.drop_records(context, |_, _| true);
    }

    pub(super) fn advance_change(&mut self, context: &mut Context) {
        let now = context.now();
        if !self.range.closing.is_empty() && now - self.change.stepped_at >= context.timing.grace {
            for closing in &self.range.clone().closing {
                self.fence(context, closing.id, Timestamp::MAX);
            }
        }
        let Some(change) = self.next_change(context) else { return self.change.due_since = None };
        // What every holder can see, they ask for one after another.
        let is_common = matches!(change, Change::Settled(_) | Change::TurnBack(_, _, Cause::Silent));
        let rank = if is_common { context.rank(&self.holders) } else { 0 };
        let due_since = *self.change.due_since.get_or_insert(now);
        let rested = self.change.proposed_at.is_none_or(|at| now - at >= context.timing.quiet * 4);
        if rested && now - due_since >= context.timing.quiet * 2 * rank {
            self.change.proposed_at = Some(now);
            context.errands.push(Errand::Amend(change));
        }
    }

    fn next_change(&self, context: &mut Context) -> Option<Change> {
        let current = self.range.current[0].id;
        match (self.range.step(), &self.range.movement) {
            (None, _) => {
                let is_replaceable = self.taking.failure.is_some() && context.map.settings().autopilot.repair;
                is_replaceable.then_some(Change::Relieve(current, context.me))
            }
            (Some(Step::Copying), Some(movement)) => self.end_of_copying(context, movement),
            _ => self.is_settled().then_some(Change::Settled(current)),
        }
    }

    fn end_of_copying(&self, context: &mut Context, &Move { to, since, .. }: &Move) -> Option<Change> {
        let (id, to, now) = (self.range.id, to?, context.now());
        if to != context.me {
            context.suspect(to);
            let absence = context.absence(to).min(now - self.change.stepped_at);
            let is_gone = absence >= context.timing.newcomer || !context.map.is_present(to);
            return is_gone.then_some(Change::TurnBack(id, since, Cause::Silent));
        }
        if let Some(cause) = self.taking.failure {
            return Some(Change::TurnBack(id, since, cause));
        }
        // One that keeps its place, but is always a little late, would not get any better by waiting.
        let is_steady = self.is_current() && now - self.change.filled_at >= context.timing.newcomer;
        (self.can_read(context) && (is_steady || self.has_caught_up(context)))
            .then_some(Change::Filled(id, since))
    }

    pub(super) fn has_caught_up(&self, context: &Context) -> bool {
        let followed = |node| self.peers.iter().any(|peer| peer.node == node && peer.is_live());
        let fresh = |id| {
            self.records[id].applied.is_some() || self.records[id].lacks_body() || {
                self.records[id]
                    .work
                    .as_ref()
                    .is_some_and(|work| context.now() - work.since < context.timing.quiet)
            }
        };
        // Attempts may be slow everywhere. Then it is enough to keep pace with the others' floors.
        let matched = |node| {
            self.peers
                .iter()
                .any(|peer| peer.node == node && self.progress.reached.includes(&peer.reports.latest.reached))
        };
        let keeps_pace = context.now() - self.change.filled_at >= context.timing.fence
            && self.range.current[0].quorum(matched);
        self.is_current()
            && self.range.current[0].quorum(followed)
            && (keeps_pace || self.unfinished.iter().all(fresh))
    }

    /// R10: a quorum of the generation that stays has forgotten the closing ones whole. So each of
    /// their attempts is invalid, or applied there and in all its other ranges (H1, H2).
    fn is_settled(&self) -> bool {
        let has_forgotten = |node| {
            self.peers
                .iter()
                .any(|peer| peer.node == node && self.closing_is_in(&peer.reports.latest.forgotten))
        };
        self.range.current[0].quorum(has_forgotten)
    }

    pub(super) fn closing_is_in(&self, floors: &Floors) -> bool {
        self.range.closing.iter().all(|closing| floors.of(closing.id).is_complete())
    }
}
