//! Chasing what an attempt has waited for too long.
//!
//! In a healthy cluster every message is sent once and nothing here ever runs. All of it is safe at
//! any time, so the only question is how soon: at once when a peer has gone quiet, and slowly when
//! it is merely busy, since asking again would make it busier.

use std::time::Duration;

use super::Replica;
use super::record::{Closed, Record, Stage};
use crate::attempt::{Ballot, Decision, ShareId};
use crate::context::{Context, Errand};
use crate::message::{Message, ToShare};
use crate::{GenerationId, NodeId};

/// In one tick of one replica.
const NUDGES_MAX: usize = 256;

impl Replica {
    pub(super) fn nudge(&mut self, context: &mut Context) {
        if !self.is_current() {
            return;
        }
        let now = context.now();
        let overdue = |id: &ShareId| {
            let record = &self.records[id];
            record.route().is_some() && record.work.as_ref().is_some_and(|work| work.nudge_at <= now)
        };
        // Ids are nearly in the order of arrival, so the first that is new ends the search.
        let recent = self.highest - context.timing.quiet / 4;
        let old = |id: &&ShareId| id.attempt.time < recent || self.unfinished.len() <= NUDGES_MAX;
        let due: Vec<_> =
            self.unfinished.iter().filter(old).copied().filter(overdue).take(NUDGES_MAX).collect();
        self.lagging = false;
        for id in due {
            let pause = self.nudge_one(context, id);
            if let Some(work) = self.records.get_mut(&id).and_then(|record| record.work.as_mut()) {
                work.nudge_at = now + pause.min(context.timing.straggler).max(context.timing.quiet / 4);
            }
            self.finish_if_secure(context, id);
        }
    }

    /// Returns how long to leave the attempt alone.
    fn nudge_one(&mut self, context: &mut Context, id: ShareId) -> Duration {
        let record = &self.records[&id];
        let (Some(route), Some(work)) = (record.route(), &record.work) else { return Duration::ZERO };
        let age = context.now() - work.since;
        let overdue = age >= context.timing.quiet * 2;
        let mut asked = Vec::new();
        match (record.committed_at(), &work.stage) {
            (Some(_), _) if record.applied.is_some() => {
                let insecure = Self::insecure(context, id, route, work).collect::<Vec<_>>();
                asked.extend(insecure.into_iter().filter(|_| age >= context.timing.fence));
            }
            (None, _) => {
                if self.should_recover(context, id, record) {
                    let share =
                        record.share.clone().expect("an unapplied attempt has its route from its body");
                    context.errands.push(Errand::Recover(share, record.promised));
                    return (age / 2).max(context.timing.quiet);
                }
                asked.extend(overdue.then_some(id.generation));
            }
            (Some(at), Stage::Waiting) if !self.is_certified(id, at, &work.witnesses) => {
                asked.push(id.generation)
            }
            // It waits for an earlier attempt, which is nudged in its own right, or for the disk.
            (Some(_), Stage::Waiting | Stage::Ready(_)) => {
                self.lagging |= work.ruling.is_some();
                return age;
            }
            (Some(_), Stage::Evaluated(_)) => {
                let missing =
                    |other: &GenerationId| work.sibling(*other).is_none_or(|sibling| sibling.part.is_none());
                asked.extend(route.iter().copied().filter(missing).filter(|_| overdue));
            }
        }
        for generation in asked {
            let holders = context.map.generation(generation).map(|(range, _)| range.holders());
            for node in holders.into_iter().flatten() {
                context.suspect(node);
                if context.is_quiet(node) || (node, generation) == (context.me, id.generation) {
                    continue;
                }
                let there = id.sibling(generation);
                if let Some(decision) = record.decision {
                    context.send(node, Message::Share(there, ToShare::Decide(decision)));
                }
                context.send(node, Message::Share(there, ToShare::Ask { asker: id.generation, body: false }));
            }
        }
        if record.decision.is_some() { age } else { age / 4 }
    }

    /// Whether the attempt's proposer is given up for lost, and it is this replica's turn.
    fn should_recover(&self, context: &mut Context, id: ShareId, record: &Record) -> bool {
        let Some(work) = &record.work else { return false };
        let Ballot { round, node, boot, .. } = record.promised;
        let (node, boot) = if round == 0 { (id.attempt.coordinator, id.attempt.boot) } else { (node, boot) };
        if round > 0 && (node, boot) == (context.me, context.boot) {
            return true;
        }
        context.suspect(node);
        let lost = context.is_quiet(node) || context.has_restarted(node, boot);
        let patience =
            if lost { context.timing.quiet * round } else { context.timing.straggler * (1 + round) };
        let turn = context.timing.quiet * context.rank(&self.holders);
        context.now() - work.ballot_since >= patience.min(context.timing.request) + turn
    }

    /// Says again whatever is known here of the attempt.
    pub(super) fn on_ask(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: ShareId,
        asker: GenerationId,
        body: bool,
    ) {
        let to = |message| Message::Share(id.sibling(asker), message);
        let Some(record) = self.records.get(&id) else {
            return match self.closed(id) {
                Some(Closed::Gone) if asker == id.generation => self.report_to(context, from),
                Some(Closed::Gone) => context.send(from, to(ToShare::Over(id.generation))),
                Some(Closed::Invalid) => context.send(from, to(ToShare::Decide(Decision::Invalid))),
                None => {}
            };
        };
        if let Some(share) = record.share.as_ref().filter(|_| body) {
            context.send(from, to(ToShare::Body(share.clone())));
        }
        if let Some(decision) = record.decision {
            context.send(from, to(ToShare::Decide(decision)));
        }
        if let Some(applied) = &record.applied {
            let (at, ruling) = (applied.at, applied.ruling);
            context.send_when_synced(from, to(ToShare::Applied { generation: id.generation, at, ruling }));
        } else if let Some(Stage::Evaluated(evaluation)) = record.work.as_ref().map(|work| &work.stage)
            && asker != id.generation
        {
            context.send(from, to(ToShare::Part(id.generation, evaluation.part.clone())));
        }
    }
}
