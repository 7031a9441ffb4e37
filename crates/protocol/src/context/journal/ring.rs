//! The latest facts of the journal, kept in memory as they were written.
//!
//! They hold the body and the effect of every attempt that was lately applied, so a record need only say where.
//! Its pieces are the very ones that go to the disk. A lane makes its own, so the core thread copies none of those.

use std::collections::VecDeque;
use std::sync::Arc;

use tessera_model::Position;

/// A ring that is full gives up one part in this many.
const STEPS: usize = 32;

/// Where a fact begins, among the bytes that the node has journaled since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed(4))]
pub(crate) struct Offset {
    /// For a fact that a lane has written, where the journal ended at the fork. That is in the fact's own batch.
    pub(super) at: u64,
    /// For such a fact, its lane and its place in that lane's branch.
    pub(super) in_branch: u32,
}

impl Offset {
    pub(super) fn new(at: u64) -> Self {
        Self { at, in_branch: 0 }
    }
}

#[derive(Default)]
pub(super) struct Ring {
    pieces: VecDeque<Piece>,
    end: Offset,
    limit: usize,
}

/// Some whole facts of one batch.
struct Piece {
    start: u64,
    batch: Position,
    bytes: Arc<[u8]>,
}

impl Ring {
    pub fn new(limit: usize) -> Self {
        Self { limit, ..Self::default() }
    }

    pub fn start(&self) -> Offset {
        self.pieces.front().map_or(self.end, |piece| Offset::new(piece.start))
    }

    pub fn end(&self) -> Offset {
        self.end
    }

    pub fn push(&mut self, batch: Position, bytes: Arc<[u8]>) {
        let start = self.end.at;
        self.end = Offset::new(start + bytes.len() as u64);
        self.pieces.push_back(Piece { start, batch, bytes });
    }

    /// The pieces of the batch, which must be the last.
    pub fn pieces_of(&self, batch: Position) -> Vec<Arc<[u8]>> {
        let count = self.pieces.iter().rev().take_while(|piece| piece.batch == batch).count();
        self.pieces.range(self.pieces.len() - count..).map(|piece| piece.bytes.clone()).collect()
    }

    /// The batch of a fact that is kept, and bytes that begin with all of that fact.
    #[inline]
    pub fn read(&self, offset: Offset) -> (Position, &[u8]) {
        let piece = &self.pieces[self.pieces.partition_point(|piece| piece.start <= offset.at) - 1];
        (piece.batch, &piece.bytes[(offset.at - piece.start) as usize..])
    }

    /// If it is over its limit, the offset before which it had better drop its batches.
    pub fn overflow(&self) -> Option<Offset> {
        let start = self.start().at;
        let excess = (self.end.at - start).checked_sub(self.limit as u64 + 1)?;
        Some(Offset::new(start + excess + (self.limit / STEPS) as u64))
    }

    /// Drops the batches that end by the offset, and are older than the `open` one.
    pub fn drop_before(&mut self, offset: Offset, open: Position) {
        let is_kept = (self.start()..self.end).contains(&offset);
        let first = if is_kept { self.read(offset).0 } else { open };
        while offset >= self.start() && self.pieces.pop_front_if(|piece| piece.batch < first).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kept_offset_leads_to_the_rest_of_its_piece_and_batches_go_whole() {
        let (mut ring, mut random, mut all) = (Ring::new(256), fastrand::Rng::with_seed(1), Vec::new());
        for batch in (1..500).map(Position) {
            let mut pieces = Vec::new();
            for _ in 0..random.usize(1..4) {
                let piece: Arc<[u8]> = (0..random.usize(1..40)).map(|_| random.u8(..)).collect();
                all.extend((0..piece.len()).map(|index| (batch, piece[index..].to_vec())));
                ring.push(batch, piece.clone());
                pieces.push(piece);
                let limit =
                    ring.overflow().unwrap_or(if batch.0 % 50 == 0 { ring.end() } else { ring.start() });
                ring.drop_before(limit, batch);
                assert!(ring.start() <= limit);
            }
            assert_eq!(ring.pieces_of(batch), pieces);
            let start = ring.start().at as usize;
            assert!(start == 0 || all[start - 1].0 < all[start].0);
            for (at, (batch, bytes)) in all.iter().enumerate().skip(start) {
                assert_eq!(ring.read(Offset::new(at as u64)), (*batch, &bytes[..]));
            }
            assert!(all.len() - start < 256 + 3 * 40);
        }
    }
}
