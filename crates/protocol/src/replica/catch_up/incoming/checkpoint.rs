//! Going on with a copy after its receiver has restarted.
//!
//! What is staged up to a bookmark is the source's rows of one moment, whatever becomes of the receiver. So a *checkpoint*
//! makes it durable, with a note of that bookmark. The next incarnation finds a copy that has broken off, and treats it
//! as it would if the source had restarted. The source alone judges whether it can go on.

use tessera_model::CopyId;

use super::IncomingCopy;
use crate::context::Context;
use crate::format::disk::{BulkWork, CopyNote};
use crate::replica::catch_up::bookmark::Bookmarks;
use crate::replica::catch_up::{CatchUp, Holdings};

/// A restart renews the wait for a source that refuses to go on, so only this many incarnations ask it to.
const TRIES_MAX: u32 = 8;

impl IncomingCopy {
    /// Call it when all up to the last bookmark has been given to the disk.
    pub(super) fn checkpoint(&self, context: &mut Context, tries: u32) {
        let Some(bookmark) = self.bookmarks.as_ref().and_then(Bookmarks::last) else { return };
        let note = Box::new(CopyNote {
            source: self.source,
            bookmark: bookmark.clone(),
            half: self.half.clone(),
            own: self.spared.own.clone(),
            is_repair: self.is_repair,
            row_bytes: self.odometer.all_row_bytes(),
            tries,
        });
        context.output.bulk.push(BulkWork::Checkpoint { copy: self.id, chunks: self.chunks, note });
    }
}

impl CatchUp {
    /// A restart of this node has cut a copy short, and so may the next.
    pub fn expect_restarts(&mut self) {
        self.incoming.expects_restarts = true;
    }

    /// Returns whether the copy is taken up. A crash may have undone its discard, so it may be one that was given up.
    pub fn restore_copy(
        &mut self,
        context: &mut Context,
        ours: Holdings,
        id: CopyId,
        note: CopyNote,
    ) -> bool {
        let CopyNote { source, bookmark, half, own, is_repair, row_bytes, tries } = note;
        let is_wanted = (!self.is_filled() || ours.floors.is_behind())
            && !self.is_copying()
            && bookmark.range == ours.group.range
            && is_repair == self.is_outvoted()
            && tries < TRIES_MAX;
        let Some(permit) = context.node.quotas.permit_incoming_copy(usize::MAX).filter(|_| is_wanted) else {
            return false;
        };
        let mut copy = IncomingCopy {
            bookmarks: Some(Bookmarks::after(bookmark, context.now())),
            // Pieces for the first request may still be on their way.
            request: CopyId(context.random.u64(..)),
            earlier_tries: Some(tries),
            ..IncomingCopy::new(context, ours.group, id, source, half, is_repair, permit)
        };
        (copy.spared.own, copy.odometer.kept_row_bytes) = (own, row_bytes);
        self.incoming.copy = Some(Box::new(copy));
        true
    }

    /// The replica may have waited long to be vouched for, which is not held against the source.
    pub(in crate::replica::catch_up) fn resume_restored_copy(
        &mut self,
        context: &mut Context,
        ours: Holdings,
    ) {
        let Some(copy) = &mut self.incoming.copy else { return };
        let Some(tries) = copy.earlier_tries.take() else { return };
        copy.odometer.restart(context);
        copy.bookmarks.iter_mut().for_each(|bookmarks| bookmarks.renew_patience(context.now()));
        copy.pulled_at = context.now();
        copy.checkpoint(context, tries + 1);
        copy.resume(context, ours);
    }
}
