//! W14: giving a part ahead of the decision.
//!
//! Of all that makes an attempt ready, only its timestamp needs the decision. A certificate shows everything that can commit
//! before some time, whatever becomes of the attempt itself (R5). So a replica that has one for the time that is proposed
//! finds just what it would find after a decision for that time. It keeps the evaluation, and writes nothing until then.

use tessera_model::Timestamp;

use super::run::{Pinned, is_heavy};
use super::{Execution, Executor, Forecast, Stage};
use crate::context::Context;
use crate::context::slots::Need;
use crate::evaluate::{Evaluation, Findings};
use crate::format::attempt::{Share, ShareId};
use crate::format::check::Check;
use crate::format::message::{Message, ToProposer};
use crate::format::voice::Voice;
use crate::replica::floors::FloorTracker;
use crate::replica::group::Group;
use crate::replica::records::Work;

impl Execution {
    pub fn owes_early_part(&self) -> bool {
        matches!(self.forecast, Forecast::OwedAtId | Forecast::OwedAtProposal)
    }
}

impl Work {
    /// Whether an early part is owed, and has a certificate for the highest timestamp that the replica has `witnessed`.
    /// It would be of no use if the other of the pair has witnessed a higher one.
    #[inline]
    pub fn is_certified_early(&self, group: &Group, id: ShareId, witnessed: Timestamp) -> bool {
        let Execution { forecast, early_pair, .. } = self.execution;
        (forecast == Forecast::OwedAtProposal
            || forecast == Forecast::OwedAtId && witnessed == id.attempt.time)
            && {
                let electorate = group.electorate(id.generation);
                self.witnesses.certify(electorate, witnessed)
                    && self
                        .witnesses
                        .above(witnessed)
                        .all(|node| (electorate.seat(node) & early_pair).is_empty())
            }
    }
}

impl Executor {
    /// The attempt is undecided here, and certified at this time.
    pub(super) fn give_early_part(
        &mut self,
        context: &mut Context,
        (group, floors): (&Group, &FloorTracker),
        share: &Share,
        execution: &mut Execution,
        at: Timestamp,
    ) {
        let (id, Some(place)) = (share.id, execution.place) else { return };
        if floors.awaits_handover(group, Some(id.generation)) {
            return;
        }
        let (footprint, coordinator) = (&execution.footprint, id.attempt.coordinator);
        // Until the decision the attempt stands at its id, so its turn at a later time is sure only if nothing waits at all.
        // Its rows are loaded for the age there, too.
        let is_fit = self.voice(id) == Voice::Witness
            && !self.is_contended(context, execution)
            && share.ageing.at(at) == footprint.age;
        if is_fit
            && !context.slots.load_share(&mut context.reads, footprint, share.body.rider_count(), Need::Now)
        {
            return;
        }
        execution.forecast = Forecast::None;
        if is_fit && !is_heavy(context, group, share, || context.slots.read_bytes(footprint)) {
            let (mut findings, inputs) = (Findings::default(), Pinned::new(&context.slots, footprint, place));
            let evaluation =
                Evaluation::new(&context.map, share, share.version(at), &inputs, Some(&mut findings));
            let part = &evaluation.part;
            if part.answer_bytes() <= context.limits.light_bytes() && share.has_room_for(part) {
                let early = ToProposer::EarlyPart(Box::new((at, part.clone(), findings.results)));
                context.send(coordinator, Message::Proposer(id, early));
                (execution.stage, execution.forecast) = (Stage::Early(evaluation, at), Forecast::Given);
                return;
            }
        }
        context.send(coordinator, Message::Proposer(id, ToProposer::Declines));
    }

    /// Call it when the attempt has become ready at this time. If it was evaluated early for that, it need not be again.
    pub(super) fn adopt_early_part(
        &self,
        context: &mut Context,
        share: &Share,
        execution: &mut Execution,
        at: Timestamp,
        check: &mut Check,
    ) {
        if let Stage::Early(evaluation, time) = std::mem::replace(&mut execution.stage, Stage::Ready)
            && time == at
        {
            execution.waits_for(context, share.id, None);
            self.note_evaluation(context, share, execution, (at, &evaluation), check);
            execution.stage = Stage::Evaluated(evaluation, None);
        }
    }
}
