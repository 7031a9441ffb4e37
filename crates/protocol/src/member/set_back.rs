//! Finding out that the machine was set back with its memory, and so has gone on in the same boot twice (R14).
//!
//! The journal soon grows past what a witness saw of it, so its length shows that only for a while. But the node also
//! notes in which batch it last had a letter from each peer, and tells that peer. Only another letter from the peer can
//! raise that, and the first that comes says how high it once was. A peer that was not heard meanwhile, or whose old
//! letter comes first, still has the postmarks of the other history's letters (`trail.rs`).

use tessera_map::Nodes;
use tessera_model::{Instant, NodeId};

use super::Member;
use crate::format::envelope::Letter;
use crate::journal::Fact;
use crate::trust::boot::Sighting;

#[derive(Default)]
pub(super) struct SetBack {
    /// Of the letters of this turn.
    senders: Vec<NodeId>,
    is_found: bool,
    /// The peers that have shown it. It has read no letter from them since it was set back.
    witnesses: Nodes,
    /// Until then it waits for more of those.
    halts_at: Option<Instant>,
}

impl Member {
    /// The letter has shown nothing that this node lacks, and is from the sender's latest boot.
    pub(super) fn note_letter(&mut self, letter: &Letter) {
        self.set_back.senders.push(letter.from);
        self.trails.receive(letter.from, letter.postmark(), &letter.trail);
        // No other has been checked.
        if letter.recipient.is_some() {
            self.trails.forget_answered(letter.from, &letter.trail, &self.context.node.chain);
        }
    }

    /// Only when there is a sync anyway, as there is for every promise. An exposed disk must stay so after a kill.
    pub(super) fn journal_senders(&mut self) {
        let context = &mut self.context;
        let (now, open) = (context.now(), context.journal.open_position());
        let is_due = context.journal.will_sync_soon() && self.boots.exposed_by.is_none();
        for node in self.set_back.senders.drain(..).filter(|_| is_due) {
            if let Some(link) = context.node.links.get_mut(node).filter(|link| link.last_heard < open) {
                link.last_heard = context.journal.write(now, &Fact::Heard(node));
            }
        }
    }

    /// Whether the peer has seen one of this disk's boots do what it has not done here.
    pub(super) fn is_set_back_from(&self, peer: NodeId, seen: Sighting) -> bool {
        let context = &self.context;
        let (chain, arrival) = (&context.node.chain, self.boots.restarts.arrivals.get(&context.me).copied());
        seen.boot == context.boot && seen.synced > context.journal.synced()
            || context.node.links.get(peer).is_some_and(|link| chain.lacks_note(seen, link.last_heard))
            // An anchor has proved each later start whole, so the anchor was set back too.
            || chain.is_cut_short_unnoticed(seen, arrival)
    }

    pub(super) fn note_set_back(&mut self, witness: Option<NodeId>) {
        if !std::mem::replace(&mut self.set_back.is_found, true) {
            self.set_back.halts_at = Some(self.context.now() + self.context.timing.witness_patience());
            self.gossip_peers().into_iter().for_each(|node| self.context.probe(node));
        }
        if let Some(node) = witness.filter(|node| !self.set_back.witnesses.contains(node)) {
            self.set_back.witnesses.push(node);
        }
    }

    /// No replica has recollected since the machine was set back. So a range halts unless each of its quorums has a witness.
    pub(super) fn awaits_witnesses_of_set_back(&mut self) -> bool {
        let SetBack { witnesses, halts_at, .. } = &mut self.set_back;
        if halts_at.take_if(|at| *at <= self.context.now()).is_some() {
            self.replicas.halt_those_that_could_do_without(&mut self.context, witnesses);
        }
        halts_at.is_some() && self.replicas.could_any_do_without(&self.context, witnesses)
    }
}
