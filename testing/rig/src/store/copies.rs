//! What moves need of a store. Every range counts as equally large, though only the rows that were written are copied.

use tessera_model::{Cell, CopyHash, CopyId, Key, Opaque, RequestId, Row, Span, Uuid};
use tessera_protocol::disk::{BulkWork, Completion, Size, Survey, Writes};

use super::Store;

pub const RANGE_BYTES: u64 = 500 << 20;

#[derive(Default)]
pub struct Staged {
    rows: Vec<(Cell, Row)>,
    tail: Vec<Writes>,
}

impl Store {
    pub fn survey(spans: Vec<Span>) -> Completion {
        let sizes = spans.into_iter().map(|span| Size { span, bytes: RANGE_BYTES, cuts: vec![] }).collect();
        Completion::Surveyed(Survey { sizes, disk_bytes: 1 << 40, free_bytes: 1 << 40 })
    }

    /// The whole span is one chunk.
    pub fn chunk(&self, copy: CopyId, span: &Span) -> Completion {
        let rows = postcard::to_stdvec(&Vec::from_iter(self.within(span))).expect("rows can be encoded");
        Completion::Chunk { copy, rows: Opaque::new(rows), cursor: None }
    }

    pub fn stage(&mut self, work: BulkWork) -> Option<Completion> {
        let staged = |copy| Completion::Staged { copy, staged_bytes: 0, room_bytes: 1 << 40 };
        match work {
            BulkWork::StageChunk(copy, chunk) => {
                self.staged.entry(copy).or_default().rows =
                    postcard::from_bytes(&chunk).expect("it is a chunk");
                Some(staged(copy))
            }
            BulkWork::StageTail(copy, tail) => {
                self.staged.entry(copy).or_default().tail.extend(tail);
                Some(staged(copy))
            }
            BulkWork::Finish(copy) => Some(staged(copy)),
            BulkWork::MakeWay(_)
            | BulkWork::Confine(..)
            | BulkWork::Spare(..)
            | BulkWork::Checkpoint { .. } => None,
            BulkWork::Seal(copy) => Some(Completion::Sealed(copy, CopyHash::default())),
            BulkWork::Discard(copy) => self.staged.remove(&copy).and(None),
            BulkWork::Spill(..) | BulkWork::Recall(..) => unreachable!("the disk has the backlog"),
        }
    }

    pub fn install(&mut self, copy: CopyId, span: &Span) {
        let Staged { rows, tail } = self.staged.remove(&copy).unwrap_or_default();
        self.clear(span);
        self.rows.extend(rows);
        tail.iter().for_each(|writes| self.write(writes));
    }

    pub fn clear(&mut self, span: &Span) {
        for cell in Vec::from_iter(self.within(span).map(|(cell, _)| cell.clone())) {
            self.rows.remove(&cell);
        }
    }

    fn within(&self, span: &Span) -> impl Iterator<Item = (&Cell, &Row)> {
        let kinds: [fn(Key) -> Cell; 2] =
            [Cell::Value, |home| Cell::Outcome(RequestId { home, uuid: Uuid([0; 16]) })];
        kinds
            .into_iter()
            .flat_map(|first| self.rows.range(first(span.start.clone())..first(span.end.clone())))
    }
}
