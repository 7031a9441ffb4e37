//! What a source keeps for the receivers of copies that have ended.
//!
//! A copy ends with the floors of one moment, and is installed later. The holders go on forgetting meanwhile, so the
//! receiver may be behind at once, and a further copy would leave it just as far behind. It must not depend on a backlog for that
//! stretch, since any other range of the node may use that up. So the source also keeps those blocks in memory, within the
//! same bound as a tail, until the receiver has replayed them or has gone silent.

use std::collections::BTreeMap;

use tessera_model::{Instant, NodeId};

use super::Holdings;
use crate::context::Context;
use crate::format::disk::BlockId;
use crate::format::floor::Floors;
use crate::format::message::Block;

#[derive(Default)]
pub(super) struct Sequel {
    /// And when each last needed the source.
    receivers: BTreeMap<NodeId, Instant>,
    blocks: BTreeMap<BlockId, Block>,
    bytes: usize,
}

impl Sequel {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn get(&self, id: BlockId) -> Option<&Block> {
        self.blocks.get(&id)
    }

    pub fn begin(&mut self, receiver: NodeId, now: Instant) {
        self.receivers.insert(receiver, now);
    }

    pub fn on_asked(&mut self, asker: NodeId, now: Instant) {
        self.receivers.entry(asker).and_modify(|at| *at = now);
    }

    /// Whether a receiver lacks these floors.
    pub fn is_wanted(&self, context: &Context, ours: Holdings, floors: &Floors) -> bool {
        let is_recent = |at: &Instant| context.now() - *at < context.timing.receiver_patience();
        ours.floors.stragglers(context, floors).any(|node| self.receivers.get(&node).is_some_and(is_recent))
    }

    pub fn keep(&mut self, context: &Context, id: BlockId, block: &Block) {
        if self.bytes + block.weight() > context.limits.tail_bytes {
            *self = Self::default();
        } else if !self.receivers.is_empty() {
            self.bytes += block.weight();
            self.blocks.insert(id, block.clone());
        }
    }

    pub fn drop_before(&mut self, id: BlockId) {
        self.bytes -=
            self.blocks.extract_if(..id, |_, _| true).map(|(_, block)| block.weight()).sum::<usize>();
    }
}
