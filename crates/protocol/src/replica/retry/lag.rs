//! Leaving alone an attempt that is only as late as its nodes are.

use std::time::Duration;

use tessera_map::Electorate;

use super::Evidence;
use crate::context::Context;
use crate::format::attempt::{Route, ShareId};
use crate::replica::records::Work;

pub(super) enum Lateness {
    /// The attempt is to be left alone for so long.
    Excused(Duration),
    /// So much of its age is not explained.
    Unexplained(Duration),
}

/// Lag explains no broken connection, and a peer is quiet only once it has had the time that its lag explains. A coordinator's last
/// word of another range does stand, since a recovery would need that range. The system range is never kept waiting.
pub(super) fn lateness(
    context: &Context,
    evidence: Evidence,
    id: ShareId,
    route: &Route,
    work: &Work,
) -> Lateness {
    let (coordinator, age, timing) = (id.attempt.coordinator, context.now() - work.since, &context.timing);
    if evidence.group.is_system() || context.silence(coordinator) == Duration::MAX {
        return Lateness::Unexplained(age);
    }
    let (is_lost, explained) = (context.is_quiet(coordinator), explained_age(context, id, route, work));
    if age < explained {
        return Lateness::Excused((explained - age).min(timing.crowding_memory()));
    }
    let holds_up_others = || {
        let outlook = evidence.executor.outlook(context, &work.execution);
        evidence.group.range.step().is_some()
            || outlook.scans() > 0
            || evidence.executor.is_contended(context, &work.execution)
    };
    let is_crowded =
        || ranges(context, id, route).flat_map(Electorate::holders).any(|&node| context.is_crowded(node));
    let is_harmless = (age < timing.held_age() || age < timing.harmless_age() && is_crowded())
        && !context.is_disturbed_since(work.since)
        && !is_lost
        && !holds_up_others();
    if is_harmless {
        Lateness::Excused(timing.tick().max(timing.round * 4))
    } else {
        Lateness::Unexplained(age - explained)
    }
}

pub(super) fn explained_age(context: &Context, id: ShareId, route: &Route, work: &Work) -> Duration {
    let lags = ranges(context, id, route).map(|range| context.quorum_lag(range));
    let lag = lags.fold(context.lag_of(context.me), Ord::max);
    let lag = if context.is_quiet(id.attempt.coordinator) { Duration::ZERO } else { lag };
    context.timing.explained_age(lag.max(reported_lag(context, id, route, work)))
}

fn ranges<'a>(context: &'a Context, id: ShareId, route: &'a Route) -> impl Iterator<Item = &'a Electorate> {
    route.partners(id.generation).chain([id.generation]).filter_map(|id| context.map.electorate(id))
}

/// What the coordinator has said of another range. It lapses as any word of lag does, or once that range has spoken for itself.
fn reported_lag(context: &Context, id: ShareId, route: &Route, work: &Work) -> Duration {
    if context.now() - work.since >= context.timing.lag_memory() {
        return Duration::ZERO;
    }
    let is_heard = |node| {
        node == context.me
            || context.node.links.liveness(node).is_some_and(|peer| peer.heard_at() > work.since)
    };
    let is_unheard = |other| context.map.electorate(other).is_some_and(|range| !range.quorum(is_heard));
    let unheard = route.partners(id.generation).filter(|&other| is_unheard(other));
    unheard.map(|other| work.siblings.lag(other)).max().unwrap_or_default()
}
