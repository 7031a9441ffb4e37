//! Telling operators what the attempts that are late are waiting for.

use tessera_map::union;
use tessera_model::{GenerationId, Key, NodeId, RequestId};

use super::{Evidence, is_orphan, lacks_certificate};
use crate::attempt::ShareId;
use crate::context::Context;
use crate::replica::records::{Record, Records};
use crate::report::{Stuck, Wait};

const KEYS_MAX: usize = 8;

pub(in crate::replica) fn stuck(
    context: &Context,
    records: &Records,
    evidence: Evidence,
    is_current: bool,
) -> impl Iterator<Item = Stuck> {
    records.unfinished().filter_map(move |id| {
        let record = &records[id];
        let (route, work) = (record.route()?, record.work()?);
        let age = Some(context.now() - work.since).filter(|age| *age >= context.timing.reported_age())?;
        let voters =
            route.iter().filter_map(|&id| context.map.generation(id)).flat_map(|(_, open)| open.voters());
        let is_silent = |&node: &NodeId| context.takes_part(node) && context.is_quiet(node);
        let silent = union(voters).into_iter().filter(is_silent).collect();
        let cells = evidence.executor.outlook(context, &work.execution).cells();
        Some(Stuck {
            attempt: id.attempt,
            request: record
                .share()
                .and_then(|share| share.body.claim())
                .map(|claim| RequestId { home: Key::new(claim.home), uuid: claim.uuid }),
            range: evidence.group.id(),
            keys: cells.take(KEYS_MAX).map(|(slot, _)| slot.cell.key().clone()).collect(),
            age,
            waits_for: wait(context, evidence, id, record, is_current)?,
            silent,
        })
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
