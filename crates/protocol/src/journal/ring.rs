//! The latest batches of the journal, kept in memory as they were written.
//!
//! They hold the body and the effect of every attempt that was lately applied, so a record need only say where.

use std::collections::VecDeque;
use std::sync::Arc;

use tessera_model::Position;

/// Where a fact begins, among the bytes that the node has journaled since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Offset(pub(super) u64);

#[derive(Default)]
pub(super) struct Ring {
    batches: VecDeque<(Offset, Position, Arc<[u8]>)>,
    end: Offset,
}

impl Ring {
    pub fn start(&self) -> Offset {
        self.batches.front().map_or(self.end, |(start, ..)| *start)
    }

    pub fn end(&self) -> Offset {
        self.end
    }

    pub fn push(&mut self, position: Position, bytes: Arc<[u8]>) {
        let start = self.end;
        self.end.0 += bytes.len() as u64;
        self.batches.push_back((start, position, bytes));
    }

    /// The rest of the batch that holds the offset, which must be kept.
    pub fn from(&self, offset: Offset) -> (Position, &[u8]) {
        let (start, position, bytes) =
            &self.batches[self.batches.partition_point(|(start, ..)| *start <= offset) - 1];
        (*position, &bytes[(offset.0 - start.0) as usize..])
    }

    /// Drops the batches that end by the offset.
    pub fn drop_before(&mut self, offset: Offset) {
        while self
            .batches
            .pop_front_if(|(start, _, bytes)| start.0 + bytes.len() as u64 <= offset.0)
            .is_some()
        {}
    }
}
