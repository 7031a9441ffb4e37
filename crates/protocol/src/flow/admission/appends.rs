//! A node votes for only so many appends to large values as it can soon have written.
//!
//! An append of one byte writes its whole value again, and the size of that is known only once the row is loaded.
//! A burst would have all its votes by then, so beyond the first few, an append's vote waits for its rows.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::NodeId;

use crate::context::Context;
use crate::context::burden::Cost;
use crate::context::slots::{Footprint, Slots};
use crate::format::attempt::{Share, ShareId};
use crate::format::body::Action;

/// A node votes for appends to so many values without knowing their sizes.
const UNSIZED_MAX: usize = 64;
/// Shares that write less are bounded well enough by their number.
const COUNTED_BYTES_MIN: usize = 4 << 10;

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
        has_other_cause: bool,
    ) -> bool {
        let Cost { bytes, unsized_values } = cost(&context.slots, share, footprint);
        let left = UNSIZED_MAX.saturating_sub(context.burden.appends.total.unsized_values);
        // A branch sees the account as it was at the fork.
        let waits = has_other_cause
            || bytes > 0 && context.is_branch()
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
