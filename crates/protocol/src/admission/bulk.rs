//! One account for the memory that large attempts pass through.
//!
//! Each use has a bound of its own, which is sized for a flood of small attempts, and together they come to gigabytes.
//! Large attempts can reach them all at once, so they go by the sum. Small ones are not refused for it.

use crate::Limits;
use crate::attempt::{Share, ShareId};
use crate::context::Context;
use crate::replica::Replica;

/// A request or a share that takes more is *large*.
const SMALL_BYTES_MAX: usize = 4 << 10;
/// A request is also in a letter to each holder, and in another whenever that is late.
const REQUEST_COPIES: usize = 8;

impl Limits {
    /// What the requests that a node coordinates may take, if one of this size is to join them.
    pub(super) fn request_room(&self, bytes: usize) -> usize {
        let large_room = self.request_bytes.min(self.bulk_bytes / REQUEST_COPIES);
        if bytes > SMALL_BYTES_MAX { large_room } else { self.request_bytes }
    }
}

impl Share {
    pub(crate) fn is_large(&self) -> bool {
        self.body.weight() > SMALL_BYTES_MAX
    }
}

/// A replica always has room for one large share. The account may be full of small attempts, or of those that another
/// range keeps while it has no majority, and neither may keep large ones out for good.
pub(super) fn is_too_bulky(context: &Context, replica: &Replica, share: &Share) -> bool {
    share.is_large()
        && bulk_bytes(context) > context.limits.bulk_bytes
        && replica
            .records()
            .last_large()
            .is_some_and(|last| period(context, last) >= period(context, share.id))
}

/// The room is free again in each period, so an attempt in doubt does not keep it. Periods go by the attempts' own times,
/// so they begin together in all ranges. Otherwise each try of a wide request would take the room that its next one needs.
fn period(context: &Context, id: ShareId) -> u128 {
    u128::from(id.attempt.time.0) / context.timing.large_share_period().as_nanos().max(1)
}

fn bulk_bytes(context: &Context) -> usize {
    let Context { memory, journal, burden, spilling_bytes, .. } = context;
    memory.bytes() + journal.pending_bytes() + burden.unsent_bytes() + spilling_bytes
}
