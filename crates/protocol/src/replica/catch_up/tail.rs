//! The writes that a source applies during a copy, which the receiver lays over the rows.
//!
//! The receiver of a whole range also needs the effects that the source remembers at the end. A range that can forget nothing
//! remembers all since the copy began. So such a tail carries effects, which the receiver keeps for as long as the source does,
//! and the end has only the others.

use std::collections::{BTreeSet, VecDeque};

use tessera_model::{CellView, OVERHEAD_BYTES, Timestamp};

use crate::format::attempt::{Effect, ShareId};
use crate::format::disk::{Omission, Write, Writes};
use crate::format::floor::Floors;
use crate::format::message::Piece;

/// Each chunk may leave out at least so many times its size.
const OMITTED_CHUNKS: usize = 16;

/// The writes that are in no piece yet.
#[derive(Default)]
pub(super) struct Tail {
    writes: VecDeque<Writes>,
    /// These are later than those.
    effects: VecDeque<Effect>,
    /// All that it has had, unless the floors cover them.
    carried: BTreeSet<ShareId>,
    forgotten: Floors,
    bytes: usize,
    /// The most that all the writes so far would take as rows of a chunk.
    bytes_ever: u64,
    /// The most bytes that one transaction has added.
    largest: usize,
    /// What `bytes_ever` was when the last chunk was asked for.
    bytes_at_last_chunk: u64,
}

impl Tail {
    pub fn of(writes: Vec<Writes>) -> Self {
        let mut tail = Self::default();
        writes.into_iter().for_each(|writes| tail.push(writes));
        tail
    }

    pub fn push(&mut self, writes: Writes) {
        self.count(&writes);
        // They lose their ids, which keeps all in order.
        for effect in self.effects.drain(..) {
            self.carried.remove(&effect.id);
            self.writes.push_back(effect.writes);
        }
        self.writes.push_back(writes);
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.count(&effect.writes);
        self.carried.insert(effect.id);
        self.effects.push_back(effect);
    }

    fn count(&mut self, writes: &Writes) {
        let bytes = writes.weight();
        self.bytes += bytes;
        self.largest = self.largest.max(bytes);
        self.bytes_ever += (bytes + writes.iter().map(Self::surplus_bytes).sum::<usize>()) as u64;
    }

    /// The attempt must be one that the source remembers.
    pub fn has_carried(&self, id: ShareId) -> bool {
        self.carried.contains(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.effects.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn bytes_ever(&self) -> u64 {
        self.bytes_ever
    }

    /// What the next chunk may leave out, if no row was later than `after` when the tail began. That is more than was
    /// written during the last chunk, so the pass gains on the writers, but not so much that it seems to hang.
    pub fn next_omission(&mut self, after: Timestamp, chunk_bytes: usize) -> Omission {
        let written = self.bytes_ever - std::mem::replace(&mut self.bytes_at_last_chunk, self.bytes_ever);
        Omission { after, bytes: OMITTED_CHUNKS * chunk_bytes + 2 * written as usize }
    }

    /// The rows keep the window full, so one transaction has to wait however fast the receiver is.
    pub fn piles_up(&self, limit: usize) -> bool {
        self.bytes.saturating_sub(self.largest) > limit
    }

    /// What a write may take in a chunk beyond its bytes here. Each row has a version and checksums of its own there,
    /// and an outcome has its home [escaped](tessera_model::escape_home), which doubles each zero.
    fn surplus_bytes(write: Write) -> usize {
        let home = if let CellView::Outcome(home, _) = write.cell { home } else { &[] };
        OVERHEAD_BYTES + home.iter().filter(|byte| **byte == 0).count()
    }

    /// About so many bytes of the oldest. The source has `forgotten` these floors.
    pub fn cut(&mut self, bytes: usize, forgotten: &Floors) -> Piece {
        if !self.writes.is_empty() {
            return Piece::Tail(take(&mut self.writes, &mut self.bytes, bytes, Writes::weight));
        }
        if self.forgotten != *forgotten {
            self.forgotten.clone_from(forgotten);
            self.carried.retain(|&id| !forgotten.covers(id));
        }
        let effects = take(&mut self.effects, &mut self.bytes, bytes, |effect| effect.writes.weight());
        Piece::Effects(effects, forgotten.clone())
    }
}

fn take<T>(queue: &mut VecDeque<T>, left: &mut usize, bytes: usize, weight: fn(&T) -> usize) -> Vec<T> {
    let (mut items, mut taken) = (Vec::new(), 0);
    while let Some(next) = queue.pop_front_if(|_| taken < bytes) {
        taken += weight(&next);
        items.push(next);
    }
    *left -= taken;
    items
}
