//! Finding out that the machine was set back with its memory, and so has gone on in the same incarnation twice (R14).
//!
//! The journal soon grows past what a witness saw of it, so its length shows that only for a while. But the node also
//! notes in which batch it last had a packet from each peer, and tells that peer. Only another packet from the peer can
//! raise that, and the first that comes says how high it once was. A peer that was not heard meanwhile, or whose old
//! packet comes first, still has the stamps of the other history's packets (`acknowledgement.rs`).

use tessera_map::Nodes;
use tessera_model::{Instant, NodeId};

use crate::context::journal::Fact;
use crate::format::envelope::Packet;
use crate::format::trust::incarnation::LastSeen;
use crate::member::Member;

#[derive(Default)]
pub(in crate::member) struct Rollback {
    /// Of the packets of this turn.
    senders: Vec<NodeId>,
    is_found: bool,
    /// The peers that have shown it. It has read no packet from them since it was set back.
    witnesses: Nodes,
    /// Until then it waits for more of those.
    halts_at: Option<Instant>,
}

impl Member {
    /// The packet has shown nothing that this node lacks, and is from the sender's latest incarnation.
    pub(in crate::member) fn note_packet(&mut self, packet: &Packet) {
        self.rollback.senders.push(packet.from);
        self.acknowledgements.receive(packet.from, packet.packet_stamp(), &packet.acknowledgement);
        // No other has been checked.
        if packet.recipient.is_some() {
            self.acknowledgements.forget_answered(
                packet.from,
                &packet.acknowledgement,
                &self.context.node.chain,
            );
        }
    }

    /// Only when there is a sync anyway, as there is for every promise. An exposed disk must stay so after a kill.
    pub(in crate::member) fn journal_senders(&mut self) {
        let context = &mut self.context;
        let (now, open) = (context.now(), context.journal.open_position());
        let is_due = context.journal.will_sync_soon() && self.incarnations.exposed_by.is_none();
        for node in self.rollback.senders.drain(..).filter(|_| is_due) {
            if let Some(link) = context.node.links.get_mut(node).filter(|link| link.last_heard < open) {
                link.last_heard = context.journal.write(now, &Fact::Heard(node));
            }
        }
    }

    /// Whether the peer has seen one of this disk's incarnations do what it has not done here.
    pub(in crate::member) fn is_rolled_back_from(&self, peer: NodeId, seen: LastSeen) -> bool {
        let context = &self.context;
        let (chain, unproven_start) =
            (&context.node.chain, self.incarnations.restarts.unproven_starts.get(&context.me).copied());
        seen.incarnation == context.incarnation && seen.synced > context.journal.synced()
            || context.node.links.get(peer).is_some_and(|link| chain.lacks_note(seen, link.last_heard))
            // An anchor has proved each later start whole, so the anchor was set back too.
            || chain.is_cut_short_unnoticed(seen, unproven_start)
    }

    pub(in crate::member) fn note_rollback(&mut self, witness: Option<NodeId>) {
        if !std::mem::replace(&mut self.rollback.is_found, true) {
            self.rollback.halts_at = Some(self.context.now() + self.context.timing.witness_patience());
            self.gossip_peers().into_iter().for_each(|node| self.context.probe(node));
        }
        if let Some(node) = witness.filter(|node| !self.rollback.witnesses.contains(node)) {
            self.rollback.witnesses.push(node);
        }
    }

    /// No replica has recollected since the machine was set back. So a range halts unless each of its quorums has a witness.
    pub(in crate::member) fn awaits_witnesses_of_rollback(&mut self) -> bool {
        let Rollback { witnesses, halts_at, .. } = &mut self.rollback;
        if halts_at.take_if(|at| *at <= self.context.now()).is_some() {
            self.replicas.halt_those_that_could_do_without(&mut self.context, witnesses);
        }
        halts_at.is_some() && self.replicas.could_any_do_without(&self.context, witnesses)
    }
}
