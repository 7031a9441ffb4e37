//! The writes that a source applies during a copy, which the receiver lays over the rows.

use std::collections::VecDeque;

use tessera_model::{CellView, OVERHEAD_BYTES, Timestamp};

use crate::format::disk::{Omission, Write, Writes};
use crate::format::message::Piece;

/// Each chunk may leave out at least so many times its size.
const OMITTED_CHUNKS: usize = 16;

/// The writes that are in no piece yet.
#[derive(Default)]
pub(super) struct Tail {
    writes: VecDeque<Writes>,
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
        let bytes = writes.weight();
        self.bytes += bytes;
        self.largest = self.largest.max(bytes);
        self.bytes_ever += (bytes + writes.iter().map(Self::surplus_bytes).sum::<usize>()) as u64;
        self.writes.push_back(writes);
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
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

    /// About so many bytes of the oldest.
    pub fn cut(&mut self, bytes: usize) -> Piece {
        let (mut writes, mut taken) = (Vec::new(), 0);
        while let Some(next) = self.writes.pop_front_if(|_| taken < bytes) {
            taken += next.weight();
            writes.push(next);
        }
        self.bytes -= taken;
        Piece::Tail(writes)
    }
}
