//! The appends that a node has voted for, and has yet to write.

use std::collections::BTreeMap;

use tessera_model::{GenerationId, Instant};

use crate::Timing;
use crate::format::attempt::ShareId;

/// A store writes this in about a second. Whatever else needs one of the keys may have to wait as long.
const RANGE_BYTES_MAX: usize = 64 << 20;
/// For all ranges together. The one that asks counts twice, so a burst leaves some room for those that owe little.
const NODE_BYTES_MAX: usize = 3 * RANGE_BYTES_MAX;

/// What the appends of a share will write.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Cost {
    pub bytes: usize,
    /// The values that were still being loaded.
    pub unsized_values: usize,
}

/// The appends that a node's replicas have voted for, until they leave their queues or turn out to be stuck.
#[derive(Default)]
pub(crate) struct OwedAppends {
    shares: BTreeMap<ShareId, (Cost, Instant)>,
    pub total: Cost,
    range_bytes: BTreeMap<GenerationId, usize>,
    swept_at: Instant,
}

impl OwedAppends {
    pub fn add(&mut self, id: ShareId, cost: Cost, now: Instant) {
        self.remove(id);
        self.shares.insert(id, (cost, now));
        *self.range_bytes.entry(id.generation).or_default() += cost.bytes;
        self.total.bytes += cost.bytes;
        self.total.unsized_values += cost.unsized_values;
    }

    pub fn remove(&mut self, id: ShareId) {
        let (cost, _) = self.shares.remove(&id).unwrap_or_default();
        let left = self.range_bytes.remove(&id.generation).unwrap_or(0) - cost.bytes;
        self.range_bytes.extend((left > 0).then_some((id.generation, left)));
        self.total.bytes -= cost.bytes;
        self.total.unsized_values -= cost.unsized_values;
    }

    pub fn has_room(&self, generation: GenerationId) -> bool {
        let own = self.range_bytes.get(&generation).copied().unwrap_or(0);
        own < RANGE_BYTES_MAX && own + self.total.bytes < NODE_BYTES_MAX
    }

    /// Call it while the node holds no attempt back. A share that is old then waits for something else, and costs the disk nothing.
    pub fn drop_stuck(&mut self, now: Instant, timing: &Timing) {
        if self.shares.is_empty() || now - self.swept_at < timing.tick() {
            return;
        }
        self.swept_at = now;
        let stuck = self.shares.iter().filter(|(_, (_, since))| now - *since >= timing.append_patience());
        Vec::from_iter(stuck.map(|(&id, _)| id)).into_iter().for_each(|id| self.remove(id));
    }
}
