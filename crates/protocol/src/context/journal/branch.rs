//! A lane's *branch* of the journal, which gathers facts, edits and held messages until they join the open batch.
//!
//! A record keeps the offset of its fact at once, before anyone knows how much the earlier lanes will write. So such an
//! offset counts from the fork, and the journal remembers where each lane's facts came to lie.

use std::sync::Arc;

use tessera_model::{Instant, Position};

use super::{Held, Journal, Offset, Patience};
use crate::Lanes;
use crate::format::disk::StoreEdit;

pub(super) struct Branch {
    /// The node's journal, as it was at the fork.
    pub trunk: Arc<Journal>,
    lane: usize,
}

/// Where one lane's facts of one fork begin.
pub(super) struct Joint {
    pub fork: u64,
    lane: usize,
    start: u64,
}

impl Offset {
    /// And how many bytes that lane had written before it.
    fn lane(self) -> (usize, usize) {
        (self.in_branch as usize % Lanes::MAX, self.in_branch as usize / Lanes::MAX)
    }
}

impl Branch {
    pub fn offset(&self, bytes: usize) -> Offset {
        let in_branch = (bytes * Lanes::MAX + self.lane).try_into().expect("a lane stops long before that");
        Offset { at: self.trunk.end().at, in_branch }
    }

    /// `entries` are the branch's own.
    pub fn read<'a>(&'a self, entries: &'a [u8], offset: Offset) -> (Position, &'a [u8]) {
        if offset < self.trunk.end() {
            return self.trunk.read(offset);
        }
        (self.trunk.open_position(), &entries[offset.lane().1..])
    }
}

impl Journal {
    /// It must be empty.
    pub fn branch_from(&mut self, trunk: &Arc<Self>, lane: usize) {
        (self.appended, self.synced, self.stored) = (trunk.appended, trunk.synced, trunk.stored);
        (self.pending_bytes, self.total_bytes) = (trunk.pending_bytes, trunk.total_bytes);
        (self.last_checkpoint, self.patience) = (trunk.last_checkpoint, Patience::Idle);
        self.branch = Some(Branch { trunk: trunk.clone(), lane });
    }

    /// Of facts and writes that are not yet on their way to the disk.
    pub fn open_bytes(&self) -> usize {
        self.open.bytes
    }

    /// The last step of a lane, which spares the join a copy.
    pub fn end_branch(&mut self) {
        self.piece = self.take_piece();
    }

    pub fn leave_trunk(&mut self) {
        self.branch = None;
    }

    /// Empties a branch that began when the journal ended at `fork`, but for the messages that wait for all this.
    pub fn join<'a>(
        &mut self,
        now: Instant,
        fork: Offset,
        lane: usize,
        branch: &'a mut Self,
    ) -> &'a mut Held {
        if let Some(piece) = branch.piece.take().or_else(|| branch.take_piece()) {
            self.joints.push_back(Joint { fork: fork.at, lane, start: self.end().at });
            self.open_for_a_sync(now);
            self.shelve();
            self.ring.push(self.open_position(), piece);
        }
        self.patience = self.patience.min(branch.patience);
        self.entry_count += std::mem::take(&mut branch.entry_count);
        self.grown_bytes += std::mem::take(&mut branch.grown_bytes);
        self.count(std::mem::take(&mut branch.open.bytes));
        branch.writes_bytes = branch.open.first_writes_bytes().unwrap_or(branch.writes_bytes);
        for edit in branch.open.edits.drain(..) {
            if let StoreEdit::Rewrite(..) | StoreEdit::WriteBack(_) = edit {
                self.open.edits.push(edit);
            } else {
                self.edit_at_tip(now, edit);
            }
        }
        if std::mem::take(&mut branch.urgent) {
            self.hurry();
        }
        &mut branch.open.held
    }

    /// Where the fact lies, among all the bytes that have been journaled.
    #[inline]
    pub(super) fn locate(&self, offset: Offset) -> Offset {
        let (fork, (lane, bytes)) = (offset.at, offset.lane());
        if lane == 0 {
            return Offset::new(fork + bytes as u64);
        }
        let found = self.joints.binary_search_by_key(&(fork, lane), |joint| (joint.fork, joint.lane));
        Offset::new(self.joints[found.expect("a joint is kept as long as its batch")].start + bytes as u64)
    }
}
