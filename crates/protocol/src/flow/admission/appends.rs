//! A node votes for only so many appends to large values as it can soon have written.
//!
//! An append of one byte writes its whole value again, and the size of that is known only once the row is loaded.
//! A burst would have all its votes by then, so beyond the first few, an append's vote waits for its rows.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::{GenerationId, Instant, NodeId};

use crate::Timing;
use crate::context::Context;
use crate::format::attempt::{Share, ShareId};
use crate::format::body::Action;
use crate::slots::{Footprint, Slots};

/// A store writes this in about a second. Whatever else needs one of the keys may have to wait as long.
const RANGE_BYTES_MAX: usize = 64 << 20;
/// For all ranges together. The one that asks counts twice, so a burst leaves some room for those that owe little.
const NODE_BYTES_MAX: usize = 3 * RANGE_BYTES_MAX;
/// A node votes for appends to so many values without knowing their sizes.
const UNSIZED_MAX: usize = 64;
/// Shares that write less are bounded well enough by their number.
const COUNTED_BYTES_MIN: usize = 4 << 10;

/// What the appends of a share will write.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Cost {
    bytes: usize,
    /// The values that were still being loaded.
    unsized_values: usize,
}

/// The appends that a node's replicas have voted for, until they leave their queues or turn out to be stuck.
#[derive(Default)]
pub(crate) struct OwedAppends {
    shares: BTreeMap<ShareId, (Cost, Instant)>,
    total: Cost,
    range_bytes: BTreeMap<GenerationId, usize>,
    swept_at: Instant,
}

impl OwedAppends {
    fn add(&mut self, id: ShareId, cost: Cost, now: Instant) {
        self.remove(id);
        self.shares.insert(id, (cost, now));
        *self.range_bytes.entry(id.generation).or_default() += cost.bytes;
        self.total.bytes += cost.bytes;
        self.total.unsized_values += cost.unsized_values;
    }

    fn remove(&mut self, id: ShareId) {
        let (cost, _) = self.shares.remove(&id).unwrap_or_default();
        let left = self.range_bytes.remove(&id.generation).unwrap_or(0) - cost.bytes;
        self.range_bytes.extend((left > 0).then_some((id.generation, left)));
        self.total.bytes -= cost.bytes;
        self.total.unsized_values -= cost.unsized_values;
    }

    fn has_room(&self, generation: GenerationId) -> bool {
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

/// One replica's side of that.
#[derive(Default)]
pub(crate) struct Appends {
    /// Those that it has put in the node's account.
    counted: BTreeSet<ShareId>,
    /// Those whose vote waits, and who has asked for it.
    waiting: BTreeMap<ShareId, NodeId>,
    /// Those that are being asked about again just now.
    retried: BTreeMap<ShareId, NodeId>,
}

impl Appends {
    /// Says whether the vote must wait, and notes it if so.
    pub fn put_off(
        &mut self,
        context: &mut Context,
        share: &Share,
        footprint: &Footprint,
        from: NodeId,
    ) -> bool {
        let Cost { bytes, unsized_values } = cost(&context.slots, share, footprint);
        let left = UNSIZED_MAX.saturating_sub(context.burden.appends.total.unsized_values);
        // A branch sees the account as it was at the fork.
        let waits = bytes > 0 && context.is_branch()
            || unsized_values > 0 && !context.may_append_unsized(unsized_values, left);
        if waits {
            self.waiting.insert(share.id, from);
        }
        waits
    }

    /// Such a share is out of its place among its coordinator's messages, and so vouches for no forecast (W4).
    pub fn has_waited(&self, id: ShareId) -> bool {
        self.waiting.contains_key(&id) || self.retried.contains_key(&id)
    }

    pub fn begin_retries(&mut self) -> BTreeMap<ShareId, NodeId> {
        self.retried = std::mem::take(&mut self.waiting);
        self.retried.clone()
    }

    pub fn end_retries(&mut self) {
        self.retried.clear();
    }

    /// Says whether the share may have a vote, and counts it if so.
    pub fn admit(&mut self, context: &mut Context, share: &Share, footprint: &Footprint) -> bool {
        let (id, cost) = (share.id, cost(&context.slots, share, footprint));
        let has_room = cost.bytes == 0 || context.burden.appends.has_room(id.generation);
        if has_room && cost != Cost::default() {
            self.counted.insert(id);
            let now = context.now();
            context.on_node(move |context| context.burden.appends.add(id, cost, now));
        }
        has_room
    }

    pub fn remove(&mut self, context: &mut Context, id: ShareId) {
        if self.counted.remove(&id) {
            context.on_node(move |context| context.burden.appends.remove(id));
        }
    }
}

/// A bundle's heavy riders are sent back, and come alone.
fn cost(slots: &Slots, share: &Share, footprint: &Footprint) -> Cost {
    if share.body.is_bundle() {
        return Cost::default();
    }
    let appends = share.body.operations().filter(|step| matches!(step.action, Action::Append(_)));
    let cells: BTreeSet<_> = appends.flat_map(|step| step.cell).collect();
    let touches = cells.iter().filter_map(|&cell| footprint.touches.get(usize::from(cell)));
    let sizes = touches.map(|touch| slots[touch.slot].value_bytes());
    let bytes = Some(sizes.clone().flatten().sum()).filter(|&bytes| bytes >= COUNTED_BYTES_MIN);
    Cost { bytes: bytes.unwrap_or(0), unsized_values: sizes.filter(Option::is_none).count() }
}
