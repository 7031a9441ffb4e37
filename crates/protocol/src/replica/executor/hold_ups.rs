//! B5: keeping one rider that may wait for long from holding up the others.
//!
//! A bundle runs as a whole, so it waits for whatever any rider waits for. That is brief, unless the wait is for an attempt
//! that may be slow for a reason outside the range, or for one that is stuck already. A coordinator therefore bundles only requests that
//! would meet such attempts on the same keys. It sees only the queues of its own node, so the voters check again.

use smallvec::SmallVec;
use tessera_model::{Key, Timestamp};

use super::{Execution, Executor};
use crate::Body;
use crate::context::Context;
use crate::format::attempt::Share;

/// Another range can leave the attempt in doubt, or its coordinator hears late.
pub(super) fn may_be_slow(context: &Context, share: &Share) -> bool {
    share.route.len() > 1
        || context.round_trip(share.id.attempt.coordinator) >= context.timing.late_coordinator()
}

impl Executor {
    /// The keys of this range on which the request may be held up, were it to be lined up now.
    pub fn hold_ups(&self, context: &Context, request: &Body) -> impl Iterator<Item = Key> {
        let stuck = context.clock.time() - context.timing.long_queue_wait();
        let mut tallies = None::<SmallVec<_>>;
        context.slots.find_values(self.owner, request).filter_map(move |(number, access, slot)| {
            slot.queue.may_hold_up(access.writes, Timestamp::MAX, stuck).then_some(())?;
            let tallies = tallies.get_or_insert_with(|| request.tallies(request.cells().count()));
            let passes = tallies.get(number).copied().flatten().is_some_and(|tally| {
                slot.row().is_none()
                    || slot.integer().is_some_and(|value| slot.queue.would_pass(value, tally))
            });
            (!passes).then(|| slot.cell.key().clone())
        })
    }

    /// A key on which some riders of a bundle that is lined up, but not all, are held up. A refusal costs them all another
    /// attempt, so an attempt that may be slow counts here only once it is late. The riders of a star seldom meet one.
    pub(super) fn divisive_key(context: &Context, share: &Share, execution: &Execution) -> Option<Key> {
        // The riders of any other bundle over more ranges all add exactly to one key, and would wait for each other anyway.
        let are_apart = share.route.len() <= 2 || share.route.has_spokes();
        let place = execution.place.filter(|_| share.body.is_bundle() && are_apart)?;
        let time = place.at - context.lag_of(context.me);
        let (late, stuck) = (time - context.timing.tally_patience(), time - context.timing.long_queue_wait());
        let late = if share.route.has_spokes() { place.at } else { late };
        let is_used_by_all = |cell| {
            share
                .body
                .riders()
                .all(|rider| rider.guards().chain(rider.operations()).any(|step| step.cell == Some(cell)))
        };
        (0..).zip(&execution.footprint.touches).find_map(|(cell, touch)| {
            let slot = &context.slots[touch.slot];
            let is_held_up = slot.queue.may_hold_up(touch.writes, late, stuck)
                && !(touch.is_tally && (slot.row().is_none() || slot.is_calm(place)));
            (is_held_up && !is_used_by_all(cell)).then(|| slot.cell.key().clone())
        })
    }
}
