//! The latest batches of the journal, kept in memory as they were written.
//!
//! They hold the body and the effect of every attempt that was lately applied, so a record need only say where.
//! It keeps its memory as it goes round, since the first touch of a fresh page can stop a thread for milliseconds.

use std::borrow::Cow;
use std::collections::VecDeque;

use tessera_model::Position;

/// A ring grows by doubling up to this, and then takes all its room at once, so that it never copies much.
const SMALL_BYTES: usize = 4 << 20;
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
    bytes: VecDeque<u8>,
    /// Where each begins.
    batches: VecDeque<(Offset, Position)>,
    start: Offset,
    limit: usize,
}

impl Ring {
    pub fn new(limit: usize) -> Self {
        Self { limit, ..Self::default() }
    }

    pub fn start(&self) -> Offset {
        self.start
    }

    pub fn end(&self) -> Offset {
        Offset::new(self.start.at + self.bytes.len() as u64)
    }

    pub fn push(&mut self, position: Position, bytes: &[u8]) {
        let needed = self.bytes.len() + bytes.len();
        if needed > self.bytes.capacity().max(SMALL_BYTES) {
            self.bytes.reserve_exact(needed.max(self.room()) - self.bytes.len());
        }
        self.batches.push_back((self.end(), position));
        self.bytes.extend(bytes);
    }

    /// The rest of the batch that holds the offset, which must be kept.
    pub fn from(&self, offset: Offset) -> (Position, Cow<'_, [u8]>) {
        let next = self.batches.partition_point(|(start, _)| *start <= offset);
        let end = self.batches.get(next).map_or(self.end(), |(start, _)| *start);
        let [start, end] = [offset, end].map(|offset| (offset.at - self.start.at) as usize);
        let (first, second) = self.bytes.as_slices();
        let bytes = match start.checked_sub(first.len()) {
            Some(wrapped) => second[wrapped..end - first.len()].into(),
            None if end <= first.len() => first[start..end].into(),
            None => [&first[start..], &second[..end - first.len()]].concat().into(),
        };
        (self.batches[next - 1].1, bytes)
    }

    /// What lies in one piece from the offset on, which takes no search. That may end within a fact.
    #[inline]
    pub fn piece_from(&self, offset: Offset) -> &[u8] {
        let ((first, second), start) = (self.bytes.as_slices(), (offset.at - self.start.at) as usize);
        match start.checked_sub(first.len()) {
            Some(wrapped) => second.get(wrapped..).unwrap_or_default(),
            None => &first[start..],
        }
    }

    /// If it is over its limit, the offset before which it had better drop its batches.
    pub fn overflow(&self) -> Option<Offset> {
        let excess = self.bytes.len().checked_sub(self.limit + 1)?;
        Some(Offset::new(self.start.at + (excess + self.limit / STEPS) as u64))
    }

    /// Drops the batches that end by the offset.
    pub fn drop_before(&mut self, offset: Offset) {
        let (end, mut start) = (self.end(), self.start);
        while let next = self.batches.get(1).map_or(end, |(next, _)| *next)
            && next <= offset
            && self.batches.pop_front().is_some()
        {
            start = next;
        }
        self.bytes.drain(..(start.at - self.start.at) as usize);
        self.start = start;
        if self.bytes.capacity() > 2 * self.room() {
            self.bytes.shrink_to(self.room());
        }
    }

    /// It is over its limit by a batch before it is told to drop any.
    fn room(&self) -> usize {
        self.limit + self.limit / 4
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
            for offset in ring.start().at..ring.end().at {
                let (position, bytes) = ring.from(Offset::new(offset));
                let piece = ring.piece_from(Offset::new(offset));
                assert!(!piece.is_empty() && (piece.starts_with(&bytes) || bytes.starts_with(piece)));
                assert_eq!((position, bytes.into_owned()), all[offset as usize]);
            }
            assert!(ring.bytes.len() < 256 + 3 * 40);
        }
    }
}
