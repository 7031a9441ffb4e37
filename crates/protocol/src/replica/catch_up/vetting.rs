//! A learner that has copied a replica which stays has that replica compared before it votes (W3).
//!
//! The two would otherwise second each other's wrong row. A range that is short of a replica does not wait for this: it
//! needs the learner's vote, and two survivors that differ could not say who is right.
//!
//! This holds for a move that began before cluster version 9, which could not mark a replica as second-hand (W5).

use tessera_map::Reason;
use tessera_model::{Instant, NodeId, Span};

use crate::context::Context;
use crate::replica::group::Group;

/// It is not journaled, so a learner that restarts begins again, and no longer knows its source.
pub(in crate::replica) struct Vetting {
    source: Option<NodeId>,
    rest: Rest,
    advanced_at: Instant,
}

enum Rest {
    All,
    /// Of the values, after which come the outcomes, or of those.
    Keys(Box<Span>),
    Nothing,
}

impl Vetting {
    pub fn new(source: Option<NodeId>, now: Instant) -> Self {
        Self { source, rest: Rest::All, advanced_at: now }
    }

    /// The source, and the keys that are to be compared next. `None` if the move may go on.
    pub fn next(&self, context: &Context, group: &Group) -> Option<(Option<NodeId>, Span)> {
        let range = &group.range;
        let movement = range.movement.as_ref().filter(|_| range.is_learner(context.me))?;
        let is_the_leavers = self.source.is_some() && self.source == movement.from;
        let can_judge = !context.map.version_at(movement.since).has_marked_learners()
            && movement.reason != Reason::Damaged
            && range.replicas().len() > 2
            && range.replicas().iter().all(|&node| context.map.is_present(node) && !context.is_down(node))
            && context.now() - self.advanced_at < context.timing.vetting_patience();
        match &self.rest {
            _ if is_the_leavers || !can_judge => None,
            Rest::All => Some((self.source, range.span.clone())),
            Rest::Keys(rest) => Some((self.source, Span::clone(rest))),
            Rest::Nothing => None,
        }
    }

    /// The time in which the learner catches up does not count against the comparison.
    pub fn postpone(&mut self, now: Instant) {
        self.advanced_at = now;
    }

    /// A majority has borne the source out on these keys.
    pub fn pass(&mut self, context: &Context, group: &Group, source: Option<NodeId>, page: &Span) {
        let is_awaited = |(ours, rest): &(_, Span)| *ours == source && rest.start == page.start;
        let Some((_, former)) = self.next(context, group).filter(is_awaited) else { return };
        let rest = Span { start: page.end.clone(), end: former.end.clone() };
        self.advanced_at = context.now();
        self.rest = match (rest.is_empty(), former.is_listing()) {
            (false, _) => Rest::Keys(Box::new(rest)),
            (true, false) => Rest::Keys(Box::new(group.range.span.listing())),
            (true, true) => Rest::Nothing,
        };
    }
}
