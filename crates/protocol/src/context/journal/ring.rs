//! The latest batches of the journal, kept in memory as they were written.
//!
//! They hold the body and the effect of every attempt that was lately applied, so a record need only say where.
//! It keeps its memory as it goes round, since the first touch of a fresh page can stop a thread for milliseconds.

use std::collections::VecDeque;

use tessera_model::Position;

/// A ring grows piece by piece, since the allocator has small blocks ready whose pages were touched before.
const PIECE_BYTES_MAX: usize = 64 << 10;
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
    /// Each begins at a multiple of the length of a piece, and the first holds the start.
    pieces: VecDeque<Vec<u8>>,
    spares: Vec<Vec<u8>>,
    /// The logarithm of the length of a piece.
    piece_bits: u32,
    /// Where each begins.
    batches: VecDeque<(Offset, Position)>,
    start: Offset,
    end: Offset,
    limit: usize,
}

impl Ring {
    pub fn new(limit: usize) -> Self {
        Self { limit, piece_bits: (limit / STEPS).clamp(1, PIECE_BYTES_MAX).ilog2(), ..Self::default() }
    }

    pub fn start(&self) -> Offset {
        self.start
    }

    pub fn end(&self) -> Offset {
        self.end
    }

    pub fn push(&mut self, position: Position, mut bytes: &[u8]) {
        self.batches.push_back((self.end, position));
        while !bytes.is_empty() {
            let (index, used) = self.place_of(self.end);
            if index == self.pieces.len() {
                self.pieces
                    .push_back(self.spares.pop().unwrap_or_else(|| Vec::with_capacity(1 << self.piece_bits)));
            }
            let (fitting, rest) = bytes.split_at(bytes.len().min((1 << self.piece_bits) - used));
            self.pieces[index].extend_from_slice(fitting);
            (self.end, bytes) = (Offset::new(self.end.at + fitting.len() as u64), rest);
        }
    }

    /// The offset must be kept.
    pub fn batch_of(&self, offset: Offset) -> Position {
        self.batches[self.batches.partition_point(|(start, _)| *start <= offset) - 1].1
    }

    /// Shows `decode` more and more of the bytes from the offset on, until it has enough. The offset must be kept.
    #[inline]
    pub fn read<T>(&self, offset: Offset, decode: impl Fn(&[u8]) -> Option<T>) -> T {
        decode(self.piece_from(offset)).unwrap_or_else(|| {
            let (mut bytes, mut later) =
                (self.piece_from(offset).to_vec(), self.pieces.range(self.place_of(offset).0 + 1..));
            loop {
                assert!(later.len() > 0, "a fact decodes as it was encoded");
                later
                    .by_ref()
                    .take(1 + (bytes.len() >> self.piece_bits))
                    .for_each(|piece| bytes.extend(piece));
                if let Some(found) = decode(&bytes) {
                    return found;
                }
            }
        })
    }

    /// What lies in one piece from the offset on. That may end within a fact.
    #[inline]
    pub fn piece_from(&self, offset: Offset) -> &[u8] {
        let (index, within) = self.place_of(offset);
        &self.pieces[index][within..]
    }

    /// If it is over its limit, the offset before which it had better drop its batches.
    pub fn overflow(&self) -> Option<Offset> {
        let excess = (self.end.at - self.start.at).checked_sub(self.limit as u64 + 1)?;
        Some(Offset::new(self.start.at + excess + (self.limit / STEPS) as u64))
    }

    /// Drops the batches that end by the offset.
    pub fn drop_before(&mut self, offset: Offset) {
        let mut start = self.start;
        while let next = self.batches.get(1).map_or(self.end, |(next, _)| *next)
            && next <= offset
            && self.batches.pop_front().is_some()
        {
            start = next;
        }
        for mut piece in self.pieces.drain(..self.place_of(start).0) {
            piece.clear();
            self.spares.push(piece);
        }
        self.start = start;
        // It is over its limit by a batch before it is told to drop any.
        let room = (self.limit + self.limit / 4) >> self.piece_bits;
        self.spares.truncate(room.saturating_sub(self.pieces.len()));
    }

    /// Its piece, and its place in that.
    #[inline]
    fn place_of(&self, offset: Offset) -> (usize, usize) {
        let index = (offset.at >> self.piece_bits) - (self.start.at >> self.piece_bits);
        (index as usize, (offset.at & ((1 << self.piece_bits) - 1)) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kept_offset_leads_to_the_rest_of_its_batch_however_the_ring_has_turned() {
        let (mut ring, mut random, mut all) = (Ring::new(256), fastrand::Rng::with_seed(1), Vec::new());
        for position in (1..500).map(Position) {
            let batch: Vec<u8> = (0..random.usize(1..40)).map(|_| random.u8(..)).collect();
            all.extend((0..batch.len()).map(|index| (position, batch[index..].to_vec())));
            ring.overflow().into_iter().for_each(|offset| ring.drop_before(offset));
            ring.push(position, &batch);
            for offset in (ring.start().at..ring.end().at).map(Offset::new) {
                let expected = &all[offset.at as usize];
                let bytes = ring.read(offset, |bytes| bytes.get(..expected.1.len()).map(Vec::from));
                let piece = ring.piece_from(offset);
                assert!(!piece.is_empty() && (piece.starts_with(&bytes) || bytes.starts_with(piece)));
                assert_eq!(&(ring.batch_of(offset), bytes), expected);
            }
            assert!(ring.pieces.iter().chain(&ring.spares).map(Vec::capacity).sum::<usize>() < 256 + 3 * 40);
        }
    }
}
