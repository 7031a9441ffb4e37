//! Keeping a disk that lacks nothing but [idle starts](crate::format::trust::idle) (R14).
//!
//! Peers go by the numbers of incarnations. So the node starts again, with a number above those that it passes over.

use tessera_model::{NodeId, Position};

use super::incarnations::is_remembered;
use crate::Exit;
use crate::context::journal::Fact;
use crate::format::envelope::Packet;
use crate::format::trust::idle::Idleness;
use crate::format::trust::incarnation::LastSeen;
use crate::member::Member;

/// Other peers may have met so many further starts of the other disk.
const MARGIN: u64 = 32;
/// Only a lie has a higher number, and it could use up all that are left.
const NUMBER_MAX: u64 = 1 << 48;

#[derive(Default)]
pub(in crate::member) struct PassedOver {
    /// The disk was made suspect for the idle starts up to this number, before this incarnation began.
    pub number: u64,
    /// The batch that does so for later ones.
    renewed_in: Option<Position>,
}

impl Member {
    /// Whether the sender has `seen` only an idle start, of a disk that had done nothing which this one lacks.
    pub(super) fn may_pass_over(&self, packet: &Packet, seen: LastSeen) -> bool {
        let last_active = packet.starts.idleness().recipient.and_then(|it| it.last_active);
        self.incarnations.exposed_by.is_none()
            && seen.number < NUMBER_MAX
            && last_active.is_some_and(|point| self.has_reached(packet.from, point))
    }

    /// Whether this disk has all that the peer knows of that point.
    pub(super) fn has_reached(&self, peer: NodeId, point: LastSeen) -> bool {
        self.context.node.chain.contains(point) && !self.is_rolled_back_from(peer, point)
    }

    pub(in crate::member) fn end_waiting_if_over(&mut self) {
        let context = &mut self.context;
        let has_gone_on = context.node.idle_starts.get(context.me).is_some_and(|it| it.last_active.is_none());
        if has_gone_on && !self.replicas.are_recollecting() {
            context.note_idleness(context.me, None);
        }
    }

    /// That start may have gone on since the witness last heard it, so no replica goes on without an absent voter.
    pub(super) fn pass_over(&mut self, seen: LastSeen) {
        let (chain, passed_over) = (&self.context.node.chain, &self.incarnations.passed_over);
        if seen.number > passed_over.number
            && passed_over.renewed_in.is_none()
            && !chain.is_reinstated_after(seen)
        {
            self.replicas.suspect_disk(&mut self.context);
            self.restart_above(seen.number);
        }
    }

    /// For a disk that an operator has trusted. A peer that was only told of a later start would go on ignoring it.
    pub(super) fn pass_over_reported_starts(&mut self) {
        let reported = self.incarnations.latest.get(&self.context.me).copied().unwrap_or_default();
        let is_outlived = (self.context.node.chain.current().number + 1..NUMBER_MAX).contains(&reported);
        if is_outlived {
            self.restart_above(reported);
        }
    }

    fn restart_above(&mut self, number: u64) {
        let number = number.max(self.context.node.chain.current().number) + MARGIN;
        self.incarnations.passed_over.renewed_in = Some(self.context.write(Fact::PassedOver(number)));
        self.context.journal.hurry();
    }

    /// The batch after which the node starts again. Until then it reads no packet, unless it has halts to pass on.
    pub(super) fn restarts_after(&self) -> Option<Position> {
        self.incarnations.passed_over.renewed_in.filter(|_| self.incarnations.exposed_by.is_none())
    }

    pub(in crate::member) fn exit_if_passing_over(&mut self) {
        if self.restarts_after().is_some_and(|batch| batch <= self.context.journal.synced()) {
            self.context.output.exit.get_or_insert(Exit::PassesOver);
        }
    }

    pub(in crate::member) fn idleness_for(&self, peer: NodeId) -> Idleness {
        let node = &self.context.node;
        let has_met_us = || node.links.get(peer).is_some_and(|link| link.session.has_met_us);
        let passed_over = self.incarnations.passed_over.number;
        Idleness {
            sender: node.idle_starts.get(self.context.me),
            recipient: node.idle_starts.get(peer),
            passed_over: if passed_over == 0 || has_met_us() { 0 } else { passed_over },
        }
    }

    /// After a checkpoint.
    pub(in crate::member) fn repeat_idle_starts(&mut self) {
        let (context, passed_over) = (&mut self.context, &self.incarnations.passed_over);
        for (node, waiting) in context.node.idle_starts.keep_only(|node| is_remembered(&context.map, node)) {
            context.write(Fact::Idle(node, Some(Box::new(waiting))));
        }
        if passed_over.number > 0 && passed_over.renewed_in.is_none() {
            context.write(Fact::PassedOver(passed_over.number));
        }
    }
}
