//! Telling what has stalled from what is only slow.

use std::time::Duration;

use tessera_map::Electorate;
use tessera_model::{Instant, NodeId};

use crate::Timing;
use crate::context::Context;
use crate::format::attempt::Share;

/// A call that is moving ends within this many round trips.
const ROUND_TRIPS_MAX: u32 = 8;

/// Whether a call has waited for longer than slow peers in its ranges would explain.
pub(crate) fn has_stalled<'a>(
    context: &Context,
    ranges: impl Iterator<Item = &'a Electorate>,
    waited: Duration,
) -> bool {
    waited >= context.timing.stall_age() && is_unexplained(context, ranges, waited)
}

/// The same, with less `patience`, for a read-only attempt that holds up tallies at a replica, or a write that holds up a
/// comparison. Its coordinator may be the slow one.
pub(crate) fn is_attempt_stuck(context: &Context, share: &Share, since: Instant, patience: Duration) -> bool {
    let waited = context.now() - since;
    let ranges = share.route.iter().filter_map(|&generation| context.map.electorate(generation));
    waited >= patience
        && explains_nothing(context, share.id.attempt.coordinator, waited)
        && is_unexplained(context, ranges, waited)
}

/// Under overload every read is slow, and withdrawing them all would only bring them back. So a read goes early only if it
/// keeps a tally from passing another, and has waited many times as long as that `passer` took to be decided.
pub(crate) fn patience_with_read(timing: &Timing, passer: Option<Duration>) -> Duration {
    let early = passer.map(|decided_in| (decided_in * ROUND_TRIPS_MAX).max(timing.tally_patience()));
    early.unwrap_or(Duration::MAX).min(timing.stall_age())
}

fn is_unexplained<'a>(
    context: &Context,
    mut ranges: impl Iterator<Item = &'a Electorate>,
    waited: Duration,
) -> bool {
    ranges.all(|range| range.quorum(|node| explains_nothing(context, node, waited)))
}

/// Whether the votes of the range's quorum have taken longer than its distance would explain.
pub(crate) fn is_overdue(context: &Context, range: &Electorate, waited: Duration) -> bool {
    waited >= context.timing.vote_patience()
        && range.quorum(|node| context.round_trip(node).saturating_sub(context.lag_of(node) * 2) * 2 < waited)
}

fn explains_nothing(context: &Context, node: NodeId, waited: Duration) -> bool {
    context.is_absent(node) || context.round_trip(node).max(context.lag_of(node)) * ROUND_TRIPS_MAX < waited
}
