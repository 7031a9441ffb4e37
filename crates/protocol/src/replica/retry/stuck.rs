//! Telling operators what the attempts that are late are waiting for.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use tessera_map::union;
use tessera_model::{GenerationId, Key, NodeId, RequestId};

use super::{Evidence, is_orphan, lacks_certificate};
use crate::context::Context;
use crate::context::report::{Stuck, Wait};
use crate::format::attempt::ShareId;
use crate::format::body::Rider;
use crate::replica::records::{Record, Records};

const KEYS_MAX: usize = 8;
/// Of keys and ids in one list. A thousand lone requests have fewer.
const NAMES_MAX: usize = 16_000;

/// The attempts that are old enough to be reported, with their ages.
pub(in crate::replica) fn late(
    context: &Context,
    records: &Records,
) -> impl Iterator<Item = (Duration, ShareId)> {
    let ages = records
        .unfinished_in(..)
        .filter_map(|(id, record)| Some((context.now() - record.route().and(record.work())?.since, id)));
    ages.filter(|(age, _)| *age >= context.timing.reported_age())
}

/// Oldest first, and otherwise in their own order. Every scrape of the metrics asks for the first few, and a node that is
/// behind has tens of thousands, so the rest are neither sorted nor described.
pub(in crate::replica) fn describe_oldest<T: Ord, D>(
    late: impl Iterator<Item = (Duration, T)>,
    limit: usize,
    mut describe: impl FnMut(T) -> Option<D>,
) -> Vec<D> {
    let mut late: BinaryHeap<_> = late.map(|(age, one)| (age, Reverse(one))).collect();
    std::iter::from_fn(|| late.pop()).filter_map(|(_, Reverse(one))| describe(one)).take(limit).collect()
}

/// Cuts a list of many bundles short, so that it fits one answer.
pub(in crate::replica) fn within_room(mut list: Vec<Stuck>) -> Vec<Stuck> {
    let mut names = 0;
    list.retain(|stuck| {
        names += stuck.keys.len() + stuck.more_requests.len();
        names <= NAMES_MAX
    });
    list
}

pub(in crate::replica) fn stuck(
    context: &Context,
    evidence: Evidence,
    id: ShareId,
    record: &Record,
    is_current: bool,
) -> Option<Stuck> {
    let (route, work) = (record.route()?, record.work()?);
    let waits_for = wait(context, evidence, id, record, is_current)?;
    let voters =
        route.iter().filter_map(|&id| context.map.generation(id)).flat_map(|(_, open)| open.voters());
    let is_silent = |&node: &NodeId| context.takes_part(node) && context.is_quiet(node);
    let silent = union(voters).into_iter().filter(is_silent).collect();
    // The other riders of a star may have committed, and must not be named as lost with an orphan.
    let is_named = |&(number, _): &(usize, Rider)| match waits_for {
        Wait::LostPart => (route.spokes())
            .all(|(spoke, riders)| !riders.contains(&number) || work.siblings.is_over(context, spoke)),
        Wait::Applied(_) => !route.is_spoke(),
        _ => true,
    };
    let riders = || record.share().into_iter().flat_map(|it| it.body.riders().enumerate().filter(is_named));
    let is_used =
        |cell| riders().any(|(_, it)| it.guards().chain(it.operations()).any(|step| step.cell == Some(cell)));
    let cells = (0..).zip(evidence.executor.outlook(context, &work.execution).cells());
    let cells = cells.filter(|&(cell, _)| !route.has_spokes() || is_used(cell)).map(|(_, cell)| cell);
    let claims = riders().filter_map(|(_, rider)| rider.claim());
    let mut requests = claims.map(|claim| RequestId { home: Key::new(claim.home), uuid: claim.uuid });
    // An operator must mend the keys of an orphan by hand.
    let orphan = record.share().filter(|_| waits_for == Wait::LostPart);
    let keys_max = KEYS_MAX * orphan.map_or(1, |share| share.body.rider_count());
    Some(Stuck {
        attempt: id.attempt,
        request: requests.next(),
        more_requests: requests.collect(),
        range: evidence.group.id(),
        keys: cells.take(keys_max).map(|(slot, _)| slot.cell.key().clone()).collect(),
        age: context.now() - work.since,
        waits_for: waits_for.clone(),
        silent,
    })
}

fn wait(
    context: &Context,
    evidence: Evidence,
    id: ShareId,
    record: &Record,
    is_current: bool,
) -> Option<Wait> {
    let (route, work) = (record.route()?, record.work()?);
    let execution = &work.execution;
    let ranges = |generations: &mut dyn Iterator<Item = GenerationId>| {
        generations.filter_map(|id| Some(context.map.generation(id)?.0.id)).collect()
    };
    Some(match record.committed_at() {
        _ if record.applied().is_some() => {
            Wait::Applied(ranges(&mut work.siblings.insecure(context, id, route)))
        }
        None => Wait::Decision(ranges(&mut route.iter().copied())),
        _ if !is_current => Wait::CatchUp,
        Some(at) if lacks_certificate(evidence.group, id, at, work) => Wait::Witnesses,
        _ if is_orphan(context, id, record) => Wait::LostPart,
        _ if !execution.is_queued() => return None,
        _ if !execution.is_ready() => evidence
            .executor
            .blocker(context, execution)
            .map_or(Wait::Disk, |blocker| Wait::Attempt(blocker.attempt)),
        _ if execution.part().is_none() => Wait::Disk,
        _ => Wait::Parts(ranges(
            &mut route.partners(id.generation).filter(|&other| !work.siblings.has_part(other)),
        )),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_attempt_is_described_once_the_list_is_full_of_older_ones() {
        let mut ages = Vec::from_iter(0..10_000);
        fastrand::Rng::with_seed(1).shuffle(&mut ages);
        let (late, mut looks) = (ages.into_iter().map(|age| (Duration::from_millis(age), age)), 0);
        let even = |age| {
            looks += 1;
            (age % 2 == 0).then_some(age)
        };
        assert_eq!(describe_oldest(late, 3, even), [9998, 9996, 9994]);
        assert_eq!(looks, 6);
    }
}
