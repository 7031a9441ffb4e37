//! Stopping a range whose replicas may have gone separate ways (R14).
//!
//! A replica that starts goes on without a holder that is absent. If that holder returns and shows that the
//! replica's disk was old, writes may have been lost meanwhile, and nothing says which. Every further answer
//! could build on the loss, so the range *halts* until an operator has it resume. That travels with the
//! floors and not in the map, because the system range may be among those that halt.

use super::Replica;
use crate::attempt::ShareId;
use crate::context::Context;
use crate::message::Halt;
use crate::report::Event;
use crate::{NodeId, Timestamp};

impl Replica {
    pub(super) fn is_halted(&self) -> bool {
        self.progress.halt.is_on()
    }

    /// Halts the range if this replica has gone on without a holder, in this boot of its node or a later one.
    pub(super) fn halt_if_spoilt_since(&mut self, context: &mut Context, boot: u64) {
        if self.went_without.is_some_and(|last| last >= boot) {
            self.halt(context, context.clock.time().max(self.progress.halt.lifted.next()));
        }
    }

    /// Another replica has a different decision. An operator who had the range resume has accepted that of
    /// every attempt from before.
    pub(super) fn on_contradiction(&mut self, context: &mut Context, id: ShareId) {
        context.count(Event::Contradiction);
        self.halt(context, id.attempt.time);
    }

    fn halt(&mut self, context: &mut Context, raised: Timestamp) {
        self.change_halt(context, Halt { raised, ..self.progress.halt });
    }

    pub(super) fn resume(&mut self, context: &mut Context) {
        let Halt { raised, .. } = self.progress.halt;
        if self.is_halted() {
            self.change_halt(context, Halt { raised, lifted: raised.max(context.clock.time()) });
        }
    }

    pub(super) fn hear_of_halt(&mut self, context: &mut Context, from: NodeId, theirs: Halt) {
        self.change_halt(context, theirs);
        if theirs.is_on() && !self.is_halted() {
            self.report_to(context, from);
        }
    }

    fn change_halt(&mut self, context: &mut Context, news: Halt) {
        let was_halted = self.is_halted();
        let halt = self.progress.halt.join(news);
        if std::mem::replace(&mut self.progress.halt, halt) == halt {
            return;
        }
        if self.is_halted() && !was_halted {
            context.count(Event::RangeHalted);
            self.vouched = false;
            self.peers.iter_mut().for_each(|peer| peer.break_off());
            self.gifts.clear();
            self.abandon_copy(context);
        }
        self.save(context);
        self.spread_halt(context);
    }

    pub(super) fn spread_halt(&self, context: &mut Context) {
        self.others(context).into_iter().for_each(|node| self.report_to(context, node));
    }

    /// Whether the halt would be lost with this node's disk.
    pub(super) fn alone_knows_of_halt(&self, context: &Context) -> bool {
        let knows = |peer: &super::Peer| {
            peer.node != context.me && peer.reports.latest.halt.raised >= self.progress.halt.raised
        };
        self.is_halted() && !self.peers.iter().any(knows)
    }
}
