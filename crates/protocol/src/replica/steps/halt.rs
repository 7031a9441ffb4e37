//! Stopping every part of a replica whose range is in doubt, and telling the other holders (R14).

use tessera_model::{AttemptId, NodeId};

use crate::context::Context;
use crate::context::report::Event;
use crate::format::attempt::{Bar, Ruling, ShareId};
use crate::format::message::Halt;
use crate::replica::Replica;
use crate::replica::retry::is_orphan;

impl Replica {
    pub(in crate::replica) fn halt_if_spoilt_since(&mut self, context: &mut Context, incarnation: u64) {
        if self.standing.is_spoilt_since(incarnation) {
            self.halt(context);
        }
    }

    /// Whether it votes, and makes a quorum with other holders of which none is among these.
    pub(in crate::replica) fn could_do_without(&self, context: &Context, witnesses: &[NodeId]) -> bool {
        let is_left = |node| !witnesses.contains(&node);
        self.group.others(context).into_iter().any(is_left)
            && self.group.range.generations().any(|open| open.has_voter(context.me) && open.quorum(is_left))
    }

    pub(in crate::replica) fn halt(&mut self, context: &mut Context) {
        self.change_halt(context, self.standing.halt_now(context));
    }

    /// Another replica has a different decision. An operator who had the range resume has accepted that of
    /// every attempt from before.
    pub(super) fn on_contradiction(&mut self, context: &mut Context, id: ShareId) {
        context.count(Event::Contradiction);
        self.change_halt(context, self.standing.halt_at(id.attempt.time));
    }

    pub(in crate::replica) fn resume(&mut self, context: &mut Context) {
        if let Some(mut lifted) = self.standing.resumption(context) {
            // No change log covers that moment, provided that none has been resolved beyond it.
            if context.map.archive().is_some() {
                lifted.lifted = lifted.lifted.max(self.unwritten());
            }
            self.change_halt(context, lifted);
        }
    }

    /// It ends as an attempt whose premise has failed does: with no writes, and no outcome.
    pub(in crate::replica) fn end_orphan(&mut self, context: &Context, attempt: AttemptId) {
        for generation in self.group.range.generations() {
            let id = ShareId { generation: generation.id, attempt };
            if let Some(record) =
                self.records.unfinished_mut(id).filter(|record| is_orphan(context, id, record))
            {
                record.end_as_orphan(context, Ruling::Barred(Bar::Stale));
                self.executor.wake(id);
            }
        }
    }

    pub(super) fn hear_of_halt(&mut self, context: &mut Context, from: NodeId, theirs: Halt) {
        self.change_halt(context, theirs);
        if theirs.is_on() && !self.standing.is_halted() {
            self.report_to(context, from);
        }
    }

    fn change_halt(&mut self, context: &mut Context, news: Halt) {
        self.steady = None;
        let was_halted = self.standing.is_halted();
        if !self.standing.join_halt(news) {
            return;
        }
        if self.standing.is_halted() && !was_halted {
            context.count(Event::RangeHalted);
            self.stand_down(context);
        }
        self.save(context);
        self.spread_halt(context);
    }

    /// It does nothing more until it is vouched for again.
    pub(in crate::replica) fn stand_down(&mut self, context: &mut Context) {
        self.standing.unvouch();
        self.streams.break_all();
        self.catch_up.stop_copies(context, &self.group);
    }

    pub(in crate::replica) fn spread_halt(&self, context: &mut Context) {
        self.group.others(context).into_iter().for_each(|node| self.report_to(context, node));
    }
}
