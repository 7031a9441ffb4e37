//! Telling operators what a replica, its move and its attempts are waiting for.

use super::Replica;
use super::record::{Record, Stage, Work};
use crate::attempt::ShareId;
use crate::context::Context;
use crate::map::{Nodes, Step, union};
use crate::report::{Condition, Obstacle, RangeReport, Stuck, Wait};
use crate::{GenerationId, NodeId};

const KEYS_MAX: usize = 8;

impl Replica {
    pub(super) fn report(&self, context: &Context) -> RangeReport {
        let condition = match self {
            _ if self.is_halted() => Condition::Halted,
            Replica { vouched: false, .. } => Condition::Unvouched,
            Replica { damaged: true, .. } => Condition::Damaged,
            Replica { filled: false, .. } => Condition::Unfilled,
            _ if !self.is_current() => Condition::Behind,
            _ => Condition::Current,
        };
        RangeReport {
            range: self.range.id,
            condition,
            filled_half: self.filled_half,
            failure: self.taking.failure,
            awaited: self.awaited_witnesses(context),
            records: self.records.len(),
            applied: self.applied_count,
            copy: self.taking.progress(),
            waits_for: self.range.step().map(|step| self.obstacle(context, step)),
        }
    }

    fn obstacle(&self, context: &Context, step: Step) -> Obstacle {
        let silent = |nodes: Nodes| nodes.into_iter().filter(|&node| context.is_quiet(node)).collect();
        if self.change.is_due() {
            return Obstacle::Map;
        }
        if let Some(short) =
            self.range.generations().find(|open| !open.quorum(|node| !context.is_quiet(node)))
        {
            return Obstacle::Quorum(short.id, silent(short.voters()));
        }
        if let Some(newcomer) = self.range.newcomer().filter(|_| step == Step::Copying) {
            let shortage = self.taking.shortage.filter(|_| !self.is_current());
            return shortage.map_or(Obstacle::Copy(newcomer), |bytes| Obstacle::Room(context.me, bytes));
        }
        let closing = |id: &&ShareId| self.range.closing.iter().any(|closing| closing.id == id.generation);
        if let Some(id) = self.unfinished.iter().filter(closing).find(|id| self.records[id].route().is_some())
        {
            return Obstacle::Attempt(id.attempt);
        }
        let short = self.peers.iter().filter(|peer| !self.closing_is_in(&peer.reports.latest.reached));
        Obstacle::Replicas(short.map(|peer| peer.node).collect())
    }

    pub(super) fn stuck<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = Stuck> + 'a {
        self.unfinished.iter().filter_map(|&id| {
            let record = &self.records[&id];
            let (route, work) = (record.route()?, record.work.as_ref()?);
            let age = Some(context.now() - work.since).filter(|age| *age >= context.timing.quiet * 2)?;
            let voters =
                route.iter().filter_map(|&id| context.map.generation(id)).flat_map(|(_, open)| open.voters());
            let silent: Vec<NodeId> =
                union(voters).into_iter().filter(|&node| context.is_quiet(node)).collect();
            Some(Stuck {
                attempt: id.attempt,
                request: record.share.as_ref().and_then(|share| Some(share.claim.as_ref()?.id.clone())),
                range: self.range.id,
                keys: work
                    .footprint
                    .touches
                    .iter()
                    .take(KEYS_MAX)
                    .map(|touch| self.slots[touch.slot].cell.key().clone())
                    .collect(),
                age,
                waits_for: self.wait(context, id, record, work)?,
                silent,
            })
        })
    }

    fn wait(&self, context: &Context, id: ShareId, record: &Record, work: &Work) -> Option<Wait> {
        let route = record.route()?;
        let ranges = |generations: &mut dyn Iterator<Item = GenerationId>| {
            generations.filter_map(|id| Some(context.map.generation(id)?.0.id)).collect()
        };
        Some(match (record.committed_at(), &work.stage) {
            _ if record.applied.is_some() => {
                Wait::Applied(ranges(&mut Self::insecure(context, id, route, work)))
            }
            (None, _) => Wait::Decision(ranges(&mut route.iter().copied())),
            _ if !self.is_current() => Wait::CatchUp,
            (Some(at), Stage::Waiting) if !self.is_certified(id, at, &work.witnesses) => Wait::Witnesses,
            (_, Stage::Waiting) => {
                let blocker = self.blocker(&work.footprint, work.place?);
                blocker.map_or(Wait::Disk, |blocker| Wait::Attempt(blocker.attempt))
            }
            (_, Stage::Ready) => Wait::Disk,
            (_, Stage::Evaluated(..)) => {
                let has_part = |other| work.sibling(other).is_some_and(|known| known.part.is_some());
                Wait::Parts(ranges(&mut route.partners(id.generation).filter(|&other| !has_part(other))))
            }
        })
    }
}
