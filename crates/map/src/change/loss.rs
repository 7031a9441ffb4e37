//! The stages by which lost ranges are closed, and founded anew.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_model::{Epoch, NodeId, RangeId, Timestamp};

use super::{Change, Draft, Refusal};
use crate::{Edit, Gauge, Generation, Loss, Map, Nodes, PastMoves, Range, Recovery, Stage, union};

impl Draft {
    pub(super) fn recover(&mut self, stage: &Stage) -> Result<(), Refusal> {
        let loss = match *stage {
            Stage::Close(ref nodes) => self.close(nodes)?,
            Stage::Settle(since, ref plan) => {
                let is_sound = plan.settlements.is_sorted_by(|a, b| a.0 < b.0);
                let loss = self.loss_since(since).filter(|loss| is_sound && !loss.unsettled.is_empty());
                Loss { plan: plan.clone(), unsettled: vec![], ..loss.ok_or(Refusal::Outdated)? }
            }
            Stage::Accept(since, report) => {
                let loss = self.loss_since(since).filter(|loss| loss.unsettled.is_empty());
                Loss { accepted: Some(report), ..loss.ok_or(Refusal::Outdated)? }
            }
            Stage::Refound { report, at, has_lost_outcomes, ref founders } => {
                return self.refound(report, at, has_lost_outcomes, founders);
            }
        };
        self.map.header.extension.v10.as_mut().ok_or(Refusal::Outdated)?.loss = Some(Arc::new(loss));
        Ok(())
    }

    /// Unless its report is accepted.
    fn loss_since(&self, since: Epoch) -> Option<Loss> {
        self.map
            .loss()
            .filter(|loss| loss.since == since && loss.accepted.is_none())
            .map(|it| Loss::clone(it))
    }

    /// It adds to a loss that is under way.
    fn close(&mut self, nodes: &[NodeId]) -> Result<Loss, Refusal> {
        let mut loss = self.map.loss().map(|loss| Loss::clone(loss)).unwrap_or_default();
        if !self.map.version().has_recovery() || loss.accepted.is_some() {
            return Err(Refusal::Outdated);
        } else if self.map.archive().is_none() {
            return Err(Refusal::NoArchive);
        }
        for &node in nodes {
            if self.map.may_speak(node) {
                self.disown(node)?;
            }
        }
        let map = &self.map;
        let lacks_a_quorum = |range: &&Arc<Range>| {
            !map.is_lost(range) && !range.generations().all(|open| open.quorum(|node| map.may_speak(node)))
        };
        let mut silent = BTreeSet::from_iter(loss.nodes.iter().chain(nodes).copied());
        for range in map.ranges().filter(lacks_a_quorum) {
            if range.is_system() {
                return Err(Refusal::LostSystemRange);
            }
            silent.extend(range.holders().into_iter().filter(|&node| !map.may_speak(node)));
            for list in [&mut loss.generations, &mut loss.unsettled] {
                list.extend(range.generations().map(|open| open.id));
                list.sort_unstable();
            }
        }
        loss.nodes = silent.into_iter().collect();
        // A second command with the same nodes leaves the first one's questions valid.
        if map.loss().is_none_or(|earlier| **earlier != loss) {
            loss.since = map.epoch();
        }
        if loss.generations.is_empty() { Err(Refusal::NothingLost) } else { Ok(loss) }
    }

    fn refound(
        &mut self,
        report: u128,
        at: Timestamp,
        has_lost_outcomes: bool,
        founders: &[(RangeId, Nodes)],
    ) -> Result<(), Refusal> {
        let map = self.map.clone();
        let is_fit = |node: &NodeId| map.member(*node).is_some_and(|member| member.standing.stays());
        if map.loss().is_none_or(|loss| loss.accepted != Some(report))
            || !map.lost_ranges().map(|range| range.id).eq(founders.iter().map(|(range, _)| *range))
            || !founders
                .iter()
                .all(|(_, set)| [3, 5].contains(&union(set.clone()).len()) && set.iter().all(is_fit))
        {
            return Err(Refusal::Outdated);
        }
        let mut ranges = Vec::new();
        for (lost, (_, set)) in map.lost_ranges().zip(founders) {
            let header = &mut self.map.header;
            (header.last_range, header.last_generation) =
                (header.last_range.next(), header.last_generation.next());
            let (range, id, span) = (header.last_range, header.last_generation, lost.span.clone());
            ranges.push((span.clone(), id));
            // Without parents its replicas would count as filled.
            let parents = lost.current.iter().map(|parent| parent.id).collect();
            let first = Generation { id, span, sets: vec![union(set.clone())], spared: None, parents };
            let mut past_moves = PastMoves::default();
            past_moves.start = lost.boundary();
            self.put_gauge(lost.id, Gauge::default());
            self.edit(Edit::RemoveRange(lost.id));
            self.put(Range::resting(range, first, past_moves));
            self.guess_usage(range, map.gauge(lost.id).usage);
        }
        let kept_until = at.max(map.vouched_time()).max(map.end_of_early_ids());
        let recovery = Recovery { report, at, ranges, has_lost_outcomes, kept_until };
        for ids in self.map.header.extension.v11.iter_mut().map(|v11| &mut v11.early_ids) {
            ids.at_recoveries.retain(|(report, _)| map.recoveries().iter().any(|it| it.report == *report));
            ids.at_recoveries.push((report, ids.until));
        }
        let v10 = self.map.header.extension.v10.as_mut().ok_or(Refusal::Outdated)?;
        (v10.loss, v10.recoveries) = (None, map.recoveries().iter().cloned().chain([recovery]).collect());
        Ok(())
    }

    pub(super) fn admit_ids(&mut self, until: Timestamp) -> Result<(), Refusal> {
        let v11 = self.map.header.extension.v11.as_mut().filter(|v11| v11.early_ids.until < until);
        v11.ok_or(Refusal::Outdated)?.early_ids.until = until;
        Ok(())
    }

    /// The horizon has moved.
    pub(super) fn forget_old_recoveries(&mut self) {
        let horizon = self.map.horizon();
        for v10 in self.map.header.extension.v10.iter_mut().filter(|v10| !v10.recoveries.is_empty()) {
            v10.recoveries = v10.recoveries.iter().filter(|it| it.kept_until >= horizon).cloned().collect();
        }
    }

    /// Only its recovery changes a lost range, or the archive on which that depends. This draft has one change beyond that map.
    pub(super) fn spare_lost_ranges(&self, before: &Map, change: &Change) -> Result<(), Refusal> {
        if before.loss().is_none() || matches!(change, Change::Recover(_)) {
            return Ok(());
        }
        let is_disturbed = |range: &&Arc<Range>| {
            self.map.range(range.id) != Some(range) || self.map.archive() != before.archive()
        };
        before.lost_ranges().find(is_disturbed).map_or(Ok(()), |range| Err(Refusal::Recovering(range.id)))
    }
}
