//! D1 to D3: a replica's part while some range is lost.
//!
//! An attempt that a lost range shares with others is *stricken*. Consensus cannot end it, since the dead may have known its
//! decision or its ruling, and a living replica may yet hear of that. So it is held still while an operator's command asks every
//! holder, and then ends as the map's plan says.
//!
//! A lost generation counts as having applied the attempt (R12). For a share that the plan leaves out, it counts as gone
//! (R13).

use std::collections::BTreeSet;
use std::ops::Range;

use tessera_map::Loss;
use tessera_model::AttemptId;

use super::Replica;
use super::floors::Closed;
use super::records::{Record, Work};
use crate::context::Context;
use crate::format::attempt::{Bar, Decision, Part, Route, Ruling, Share, ShareId};
use crate::format::loss::{Knowledge, Settlement, Testimony, is_stricken};
use crate::order::agreement::{self, Own};

/// Without its body, any attempt may be stricken.
fn awaits_plan(loss: &Loss, route: Option<&Route>) -> bool {
    !loss.unsettled.is_empty() && route.is_none_or(|route| route.iter().any(|&it| loss.is_unsettled(it)))
}

/// Gives the share the plan's ruling, unless its own rows refute that, and returns false while it must not run.
#[inline]
pub(super) fn may_run(context: &Context, share: &Share, work: &mut Work) -> bool {
    context.map.loss().is_none_or(|loss| may_run_under(context, loss, share, work))
}

#[cold]
fn may_run_under(context: &Context, loss: &Loss, share: &Share, work: &mut Work) -> bool {
    if awaits_plan(loss, Some(&share.route)) {
        return false;
    }
    let Some(settlement) = Settlement::of(loss, share.id) else { return true };
    let part = work.execution.part().filter(|_| agreement::is_needed(&context.map, share));
    let planned = |generation, riders| {
        let ruling = settlement.ruling(generation)?;
        let is_refuted = part.is_some_and(|part| refutes(share, part, riders, &ruling));
        Some(if is_refuted { Ruling::Barred(Bar::Stale) } else { ruling })
    };
    work.ruling = if share.route.has_spokes() {
        let heard = |riders| work.ruling.as_ref().map(|ruling: &Ruling| ruling.slice(riders));
        let given = |spoke, riders: Range<usize>| planned(spoke, riders.clone()).or_else(|| heard(riders));
        work.siblings.star_ruling(context, share, work.own(share), given)
    } else {
        planned(share.id.generation, 0..share.body.rider_count()).or_else(|| work.ruling.clone())
    };
    true
}

/// Whether a replica's part of the share rules out this ruling on some of its riders.
pub fn refutes(share: &Share, part: &Part, riders: Range<usize>, ruling: &Ruling) -> bool {
    let (first, part) = (riders.start, &part.slice(riders));
    agreement::refutes(Own { share, first, part }, ruling)
}

impl Replica {
    /// What it is to believe in place of a decision that it hears, if anything.
    #[inline]
    pub(super) fn settled_decision(
        &self,
        context: &Context,
        id: ShareId,
        heard: Decision,
    ) -> Option<Decision> {
        let Some(loss) = context.map.loss() else { return Some(heard) };
        let route = self.records.unfinished_record(id).and_then(Record::route);
        // No plan commits what consensus has found invalid.
        let is_held = heard != Decision::Invalid && awaits_plan(loss, route);
        Settlement::of(loss, id).and_then(|it| it.decision).or((!is_held).then_some(heard))
    }

    /// The map's loss has changed.
    pub(super) fn follow_loss(&mut self, context: &mut Context) {
        if context.map.is_lost(&self.group.range) {
            self.stand_down(context);
        } else {
            self.wake_queued();
            self.expedite(context, |_, _| true);
        }
    }

    /// A decision is not journaled, so each tick looks.
    pub(super) fn follow_plan(&mut self, context: &mut Context) {
        let Some(loss) = context.map.loss().cloned() else { return };
        let settled = self.records.unfinished().filter_map(|id| Some((id, Settlement::of(&loss, id)?)));
        for (id, Settlement { decision, .. }) in Vec::from_iter(settled) {
            decision.into_iter().for_each(|decision| self.decide(context, id, decision));
            self.executor.wake(id);
        }
    }

    /// A healthy range's replica also names those that it has applied or finished, since its peers may not even have their bodies.
    pub(super) fn stricken(&self, context: &Context) -> Vec<Share> {
        let mut shares = Vec::new();
        let mut note = |record: &Record| {
            shares.extend(record.share().filter(|share| is_stricken(&context.map, &share.route)).cloned());
        };
        if context.map.is_lost(&self.group.range) {
            let records = self.records.unfinished_in(..).map(|(_, record)| record);
            records.filter(|record| record.applied().is_none()).for_each(note);
        } else {
            self.records.view_all(&context.journal, &mut note);
        }
        shares
    }

    pub(super) fn testify_to_loss(
        &self,
        context: &Context,
        (shares, attempts): (&BTreeSet<ShareId>, &BTreeSet<AttemptId>),
        testimony: &mut Testimony,
    ) {
        testimony.latest = testimony.latest.max(self.unwritten()).max(self.floors.resolved(&self.group));
        let is_trusted = self.has_a_say() && !self.is_suspected(context);
        if !is_trusted && context.map.is_lost(&self.group.range) {
            testimony.doubted.push(self.group.range.span.clone());
        }
        for generation in self.group.range.generations().map(|open| open.id) {
            for id in attempts.iter().map(|&attempt| ShareId { generation, attempt }) {
                let closed = self.floors.closed(id).filter(|_| shares.contains(&id));
                let is_gone = closed == Some(Closed::Gone);
                let mut known =
                    Knowledge { id, is_gone, decision: None, ruling: None, is_applied: false, part: None };
                if let Some(record) = self.records.view(&context.journal, id) {
                    (known.decision, known.is_applied) = (record.decision, record.applied().is_some());
                    // What it has applied can be undone no more, right or wrong.
                    let is_healthy = !context.map.is_lost(&self.group.range);
                    known.ruling =
                        ruling_of(&record).filter(|_| is_trusted || known.is_applied && is_healthy);
                    let work = record.work().filter(|_| is_trusted && record.committed_at().is_some());
                    known.part = work.and_then(|work| work.execution.part().cloned());
                } else if closed == Some(Closed::Invalid) {
                    known.decision = Some(Decision::Invalid);
                } else if !is_gone {
                    continue;
                }
                testimony.known.push(known);
            }
        }
    }
}

/// What the hub of a star has only heard is of one spoke's riders.
fn ruling_of(record: &Record) -> Option<Ruling> {
    let is_whole = record.route().is_some_and(|route| !route.has_spokes());
    record.ruling().or_else(|| record.work().filter(|_| is_whole)?.heard_ruling())
}
