//! The range that a replica belongs to, as of the node's map, and the nodes that hold it.

use std::sync::Arc;

use tessera_map::{Generation, Nodes, Range, Step};
use tessera_model::{GenerationId, NodeId};

use crate::context::{Context, Haste};
use crate::message::{Message, Notice, ToRange};

/// Every part reads it, and a new map replaces it whole.
pub(super) struct Group {
    pub range: Arc<Range>,
    pub holders: Nodes,
    pub is_system: bool,
}

impl Group {
    pub fn new(range: Arc<Range>) -> Self {
        Self { holders: range.holders(), is_system: range.is_system(), range }
    }

    pub fn is_open(&self, generation: GenerationId) -> bool {
        self.range.generation(generation).is_some()
    }

    pub fn generation(&self, id: GenerationId) -> &Generation {
        self.range.generation(id).expect("a replica hears only of its range's open generations")
    }

    /// Whether the nodes that pass the test are a quorum of the newest generation.
    pub fn quorum(&self, test: impl Fn(NodeId) -> bool) -> bool {
        self.range.current[0].quorum(test)
    }

    /// The ranges that are being merged into this one.
    pub fn halves(&self) -> &[Generation] {
        if self.range.step() == Some(Step::Merging) { &self.range.closing } else { &[] }
    }

    /// The other holders.
    pub fn others(&self, context: &Context) -> Nodes {
        self.holders.iter().copied().filter(|&node| node != context.me).collect()
    }

    /// The other voters that answer are a quorum.
    pub fn others_suffice(&self, context: &Context) -> bool {
        self.range.generations().all(|open| open.quorum(|node| node != context.me && !context.is_quiet(node)))
    }

    pub fn address(&self, message: ToRange) -> Message {
        Message::Range(self.range.current[0].id, message)
    }

    /// Tells every holder, once what the notice reports is synced.
    pub fn announce(
        &self,
        context: &mut Context,
        generation: GenerationId,
        notice: Notice,
        haste: impl Fn(NodeId) -> Haste,
    ) {
        for &node in &self.holders {
            context.send_when_synced(haste(node), node, Message::Range(generation, ToRange::Notice(notice)));
        }
    }

    pub fn suspect_all(&self, context: &mut Context) {
        self.holders.iter().for_each(|&node| context.suspect(node));
    }
}
