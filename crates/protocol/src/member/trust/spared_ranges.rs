//! Sparing the ranges of a disk that lacks only a [waiting start](crate::format::trust::idle) (R14).
//!
//! A write is lost only in a range where both disks have gone on without their witnesses. The peer that shows a waiting
//! start may be out of date, though. So before the node sets its disk aside, it gives its other peers a while to speak.

use tessera_map::Nodes;
use tessera_model::{Instant, NodeId};

use crate::format::envelope::Packet;
use crate::member::Member;

pub(in crate::member) struct Inquiry {
    /// The first of this disk's incarnations that may have run beside the other disk's.
    since: u64,
    was_barred: bool,
    /// The peers that have shown the waiting start.
    witnesses: Nodes,
    ends_at: Instant,
}

impl Member {
    pub(super) fn shows_a_waiting_start(&self, packet: &Packet) -> bool {
        packet.starts.idleness().recipient.is_some_and(|it| self.has_reached(packet.from, it.since))
    }

    pub(super) fn ask_for_witnesses(&mut self, since: u64, was_barred: bool) {
        let ends_at = self.context.now() + self.context.timing.witness_patience();
        self.incarnations.inquiry = Some(Inquiry { since, was_barred, witnesses: Nodes::new(), ends_at });
        self.gossip_peers().into_iter().for_each(|node| self.context.probe(node));
    }

    /// The peer has shown something that this disk lacks. Unless that `is_waiting`, no range is spared.
    pub(super) fn hear_witness(&mut self, peer: NodeId, is_waiting: bool) {
        let inquiry = &mut self.incarnations.inquiry;
        if let Some(Inquiry { since, was_barred, .. }) = inquiry.take_if(|_| !is_waiting) {
            self.replicas.halt_those_spoilt_since(&mut self.context, since, was_barred, |_| true);
        } else if let Some(inquiry) = inquiry.as_mut().filter(|it| !it.witnesses.contains(&peer)) {
            inquiry.witnesses.push(peer);
        }
    }

    /// When its time is up, the ranges that are still in doubt halt.
    pub(super) fn awaits_inquiry(&mut self) -> bool {
        let Self { context, replicas, incarnations, .. } = self;
        let Some(inquiry) = &incarnations.inquiry else { return false };
        let doubted = replicas.spoilt_beside(context, inquiry.since, &inquiry.witnesses);
        if !doubted.is_empty() && context.now() < inquiry.ends_at {
            return true;
        }
        replicas.halt_those_spoilt_since(context, inquiry.since, inquiry.was_barred, |it| {
            doubted.contains(&it.id)
        });
        incarnations.inquiry = None;
        false
    }
}
