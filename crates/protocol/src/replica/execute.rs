//! Running committed attempts, on every replica, in the order of their timestamps.
//!
//! An attempt is *ready* when it is certified and first in all its queues. The replica then
//! evaluates its share and sends the part to the other ranges. It applies once it has theirs, and
//! not before, even if it could guess them: an attempt that is released on one key while it still
//! waits on another would let a chain of transactions run against real time (R6).

use std::sync::Arc;

use super::Replica;
use super::record::{Inputs, Pages, Record, Stage};
use crate::attempt::{Decision, Effect, Part, Ruling, Share, ShareId};
use crate::context::{Context, Errand, Reading};
use crate::disk::{Page, ReadId, ReadWork, StoreEdit};
use crate::evaluate::{self, Evaluation, Results};
use crate::journal::Fact;
use crate::message::{Message, ToShare};
use crate::report::Event;
use crate::{GenerationId, NodeId, Timestamp, amend};

impl Replica {
    pub(super) fn execute(&mut self, context: &mut Context) {
        if self.can_read(context) {
            self.queues.runnable.append(&mut self.scans_awaiting_store);
            while let Some(id) = self.queues.runnable.pop() {
                self.run(context, id);
            }
        } else if self.queues.runnable.len() > 2 * self.unfinished.len() {
            self.queues.runnable = self.unfinished.iter().copied().collect();
        }
        if !self.scans_awaiting_store.is_empty() || self.readable_at > context.journal.stored() {
            context.journal.hurry();
            context.awaiting_store.push(self.range.id);
        }
    }

    /// Takes the attempt as far as it can go.
    fn run(&mut self, context: &mut Context, id: ShareId) {
        if self.is_ready(id).is_none() || self.evaluate(context, id).is_none() {
            return;
        }
        let Some((share, effect)) = self.conclude(id) else { return };
        let Effect { at, ruling, .. } = effect;
        self.apply(context, effect);
        if self.generation(id.generation).has_voter(context.me) {
            for (node, sibling) in siblings(context, &share) {
                let applied = ToShare::Applied { generation: id.generation, at, ruling };
                context.send_when_synced(node, Message::Share(sibling, applied));
            }
        }
    }

    fn is_ready(&mut self, id: ShareId) -> Option<()> {
        let record = self.records.get(&id)?;
        let (at, share, work) = (record.committed_at()?, record.share.as_ref()?, record.work.as_ref()?);
        let place = work.place?;
        // Once ready, always ready: whatever turns up ahead of it now will be ordered after it.
        if matches!(work.stage, Stage::Waiting) {
            if !self.is_certified(id, at, &work.witnesses)
                || self.queues.blocker(share, &work.touches, place).is_some()
            {
                return None;
            }
            let pages = if share.scans().next().is_some() {
                Pages::After(self.last_edit)
            } else {
                Pages::Read(vec![])
            };
            let rows = Vec::with_capacity(work.touches.len());
            self.records.get_mut(&id)?.work.as_mut()?.stage = Stage::Ready(Inputs { rows, pages });
        }
        Some(())
    }

    /// Gathers the rows of a ready attempt, and once it has them all, evaluates it.
    fn evaluate(&mut self, context: &mut Context, id: ShareId) -> Option<()> {
        let Record { share: Some(share), work: Some(work), .. } = &mut **self.records.get_mut(&id)? else {
            return None;
        };
        let Stage::Ready(inputs) = &mut work.stage else { return Some(()) };
        let mut missing = false;
        for touch in &work.touches[inputs.rows.len()..] {
            let row = if touch.reads {
                self.cache.get(context, self.range.id, &touch.cell, Some(id))
            } else {
                Some(&None)
            };
            missing |= row.is_none();
            inputs.rows.extend(row.filter(|_| !missing).cloned());
        }
        match inputs.pages {
            Pages::After(position) if position > context.journal.stored() => {
                self.scans_awaiting_store.push(id)
            }
            Pages::After(_) => {
                let read = context.begin_read(self.range.id, Reading::Scan(id));
                context.output.reads.push(ReadWork::Scan(read, evaluate::scan_reads(share)));
                inputs.pages = Pages::Reading(read);
            }
            Pages::Reading(_) | Pages::Read(_) => {}
        }
        let (Pages::Read(pages), false) = (&mut inputs.pages, missing) else { return None };

        let (rows, pages) = (std::mem::take(&mut inputs.rows), std::mem::take(pages));
        let retention = context.map.settings().retention;
        let (evaluation, results) =
            Evaluation::new(share, work.place?, retention, &work.touches, rows, pages);
        let votes = self.range.generation(id.generation)?.has_voter(context.me);
        publish(context, share, &evaluation.part, results, votes);
        work.stage = Stage::Evaluated(evaluation);
        Some(())
    }

    /// The effect of an evaluated attempt, once the other ranges have had their say.
    fn conclude(&mut self, id: ShareId) -> Option<(Arc<Share>, Effect)> {
        let record = self.records.get_mut(&id)?;
        let (share, work) = (record.share.as_ref()?, record.work.as_mut()?);
        let Stage::Evaluated(evaluation) = &work.stage else { return None };
        let parts =
            || work.siblings.iter().filter_map(|sibling| sibling.part.as_ref()).chain([&evaluation.part]);
        let ruling = work
            .ruling
            .or_else(|| (parts().count() == share.route.len()).then(|| evaluate::rule(parts())))?;
        let Stage::Evaluated(evaluation) = std::mem::take(&mut work.stage) else { return None };
        let (at, cells) = (work.place?.at, evaluation.into_cells(share, ruling));
        Some((share.clone(), Effect { id, route: share.route.clone(), at, ruling, cells }))
    }

    pub(super) fn apply(&mut self, context: &mut Context, effect: Effect) {
        context.count(Event::Applied);
        let (id, writes) = (effect.id, effect.writes());
        self.mark_applied(context, effect.clone());
        if self.range.is_system() {
            context
                .errands
                .extend(amend::delta_in(&effect.cells).map(|delta| Errand::Adopt(Arc::new(delta))));
        }
        let position = context.write(Fact::Applied(effect));
        self.records.get_mut(&id).expect("just marked").journaled.get_or_insert(position);
        if !writes.cells.is_empty() {
            self.cache.write(&writes.cells, writes.version, position, &mut self.queues.runnable);
            self.extend_gifts(&writes);
            self.last_edit = position;
            context.journal.edit(StoreEdit::Write(writes));
        }
    }

    pub(super) fn on_scanned(&mut self, read: ReadId, id: ShareId, pages: Vec<Page>) {
        if let Some(work) = self.records.get_mut(&id).and_then(|record| record.work.as_mut())
            && let Stage::Ready(inputs) = &mut work.stage
            && matches!(inputs.pages, Pages::Reading(awaited) if awaited == read)
        {
            inputs.pages = Pages::Read(pages);
            self.queues.runnable.push(id);
        }
    }

    pub(super) fn on_part(
        &mut self,
        context: &mut Context,
        id: ShareId,
        generation: GenerationId,
        part: Part,
    ) {
        let Ok(Record { work: Some(work), applied: None, .. }) = self.record(context, id) else { return };
        if work.sibling_mut(generation).part.replace(part).is_none() {
            self.queues.runnable.push(id);
        }
    }

    pub(super) fn on_applied(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: ShareId,
        generation: GenerationId,
        at: Timestamp,
        ruling: Ruling,
    ) {
        let Ok(Record { work: Some(work), applied, .. }) = self.record(context, id) else { return };
        if generation != id.generation && !work.sibling_mut(generation).applied_by.contains(&from) {
            work.sibling_mut(generation).applied_by.push(from);
        }
        if applied.is_some() {
            self.finish_if_secure(context, id);
        } else {
            work.ruling = Some(ruling);
            self.decide(context, id, Decision::Commit(at));
            self.queues.runnable.push(id);
        }
    }

    pub(super) fn on_over(&mut self, context: &mut Context, id: ShareId, generation: GenerationId) {
        if let Some(work) = self.records.get_mut(&id).and_then(|record| record.work.as_mut()) {
            work.sibling_mut(generation).over = true;
            self.finish_if_secure(context, id);
        }
    }

    /// Starts every attempt that has not been evaluated afresh, because the rows were replaced.
    pub(super) fn restart_execution(&mut self) {
        self.cache = super::cache::Cache::default();
        for id in &self.unfinished {
            if let Some(work) =
                &mut self.records.get_mut(id).expect("an unfinished attempt has a record").work
            {
                work.stage = Stage::Waiting;
            }
        }
        self.queues.runnable = self.unfinished.iter().copied().collect();
    }

    /// Whether this replica will have an attempt's results as soon as any other.
    pub(super) fn is_prompt(&self, context: &Context) -> bool {
        let followed = |node| self.peers.iter().any(|peer| peer.node == node && peer.is_live());
        self.is_current()
            && !self.lagging
            && self.range.current[0].has_voter(context.me)
            && self.range.current[0].quorum(followed)
    }
}

/// Sends the part to the other ranges, and the results to the coordinator.
fn publish(context: &mut Context, share: &Share, part: &Part, results: Results, votes: bool) {
    let coordinator = share.id.attempt.coordinator;
    if coordinator == context.me || (votes && !share.local) {
        context.send(coordinator, Message::Evaluated(share.id, part.clone(), results));
    }
    for (node, sibling) in siblings(context, share).into_iter().filter(|_| votes) {
        context.send(node, Message::Share(sibling, ToShare::Part(share.id.generation, part.clone())));
    }
}

/// Who holds the attempt's other shares.
fn siblings(context: &Context, share: &Share) -> smallvec::SmallVec<[(NodeId, ShareId); 4]> {
    let others = share.route.iter().filter(|&&other| other != share.id.generation);
    let holders = others
        .filter_map(|&other| Some((context.map.generation(other)?.0.holders(), share.id.sibling(other))));
    holders.flat_map(|(nodes, id)| nodes.into_iter().map(move |node| (node, id))).collect()
}
