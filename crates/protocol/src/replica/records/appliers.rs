//! Whether a quorum of one generation has durably applied an attempt (R12), and what a restart takes back of that (R14).

use tessera_map::{Electorate, Nodes};
use tessera_model::{GenerationId, NodeId};

use crate::context::Context;

#[derive(Clone, Default)]
pub(in crate::replica) struct Appliers {
    nodes: Nodes,
    /// Those have been a quorum.
    had_quorum: bool,
    /// Their delegate has counted a quorum. It names nobody, so that may have had any voter.
    is_vouched_for: bool,
}

impl Appliers {
    pub fn note(&mut self, electorate: Option<&Electorate>, node: NodeId) {
        if !self.nodes.contains(&node) {
            self.nodes.push(node);
        }
        self.had_quorum |= electorate.is_some_and(|electorate| self.are_a_quorum_of(electorate));
    }

    /// On the word of their delegate.
    pub fn note_quorum(&mut self) {
        self.is_vouched_for = true;
    }

    /// By their delegate's word or by their own.
    pub fn is_covered(&self) -> bool {
        self.had_quorum || self.is_vouched_for
    }

    /// By their own word. The electorate may have spared a set since they were counted.
    pub fn are_a_quorum_of(&self, electorate: &Electorate) -> bool {
        self.had_quorum || electorate.quorum(|node| self.nodes.contains(&node))
    }

    /// A quorum that the node may have been in must be counted again, since it may have restarted with less and with no
    /// witness. A change of folders is the exception: the other folder could never say it again (R19).
    pub fn discount(&mut self, context: &Context, generation: GenerationId, node: NodeId) {
        if !context.map.takes_turns(node) {
            let is_voter = || context.map.electorate(generation).is_some_and(|them| them.has_voter(node));
            self.had_quorum &= !self.nodes.contains(&node);
            self.is_vouched_for = self.is_vouched_for && !is_voter();
        }
        self.nodes.retain(|other| *other != node);
    }
}
