//! A range votes for only so many appends to large values as it can soon have written.
//!
//! An append of one byte writes its whole value again, and the size of that is known only once the row is loaded.
//! A burst would have all its votes by then, so in a crowded range an append's vote waits for its rows.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::NodeId;

use crate::format::attempt::{Share, ShareId};
use crate::format::body::Action;
use crate::slots::{Footprint, Slots};

/// A store writes this in about a second. Whatever else needs one of the keys may have to wait as long.
const OWED_BYTES_MAX: usize = 64 << 20;
/// A range with no more unfinished attempts votes without knowing the sizes.
const UNFINISHED_FEW: usize = 64;
/// Shares that write less are bounded well enough by their number.
const COUNTED_BYTES_MIN: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Appends {
    /// What each that has had a vote will write, until it leaves its queues.
    owed: BTreeMap<ShareId, usize>,
    owed_bytes: usize,
    /// Those whose vote waits, and who has asked for it.
    waiting: BTreeMap<ShareId, NodeId>,
    /// Those that are being asked about again just now.
    retried: BTreeMap<ShareId, NodeId>,
}

impl Appends {
    /// Says whether the vote must wait for the share's rows, and notes it if so.
    pub fn put_off(
        &mut self,
        slots: &Slots,
        share: &Share,
        footprint: &Footprint,
        from: NodeId,
        unfinished: usize,
    ) -> bool {
        let waits =
            unfinished > UNFINISHED_FEW && sizes(slots, share, footprint).any(|bytes| bytes.is_none());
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
    pub fn admit(&mut self, slots: &Slots, share: &Share, footprint: &Footprint) -> bool {
        if slots.read_bytes(footprint) < COUNTED_BYTES_MIN {
            return true;
        }
        let bytes = sizes(slots, share, footprint).flatten().sum();
        let has_room = self.owed_bytes < OWED_BYTES_MAX;
        if has_room && bytes >= COUNTED_BYTES_MIN {
            self.remove(share.id);
            self.owed.insert(share.id, bytes);
            self.owed_bytes += bytes;
        }
        has_room || bytes < COUNTED_BYTES_MIN
    }

    pub fn remove(&mut self, id: ShareId) {
        self.owed_bytes -= self.owed.remove(&id).unwrap_or(0);
    }
}

/// Of each value that the share appends to, unless that is being loaded. A bundle's heavy riders are sent back, and come alone.
fn sizes(slots: &Slots, share: &Share, footprint: &Footprint) -> impl Iterator<Item = Option<usize>> {
    let steps = (!share.body.is_bundle()).then(|| share.body.operations()).into_iter().flatten();
    let cells: BTreeSet<_> =
        steps.filter(|step| matches!(step.action, Action::Append(_))).flat_map(|step| step.cell).collect();
    let touches = cells.into_iter().filter_map(|cell| footprint.touches.get(usize::from(cell)));
    touches.map(|touch| slots[touch.slot].value_bytes())
}
