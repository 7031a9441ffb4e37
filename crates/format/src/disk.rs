//! What the protocol asks of a disk, and what it hears back.
//!
//! A node has a *journal*, which is synced before promises leave; a *store*, which holds the rows
//! and trails the journal; and a *backlog*, scratch space that is never synced.
//!
//! Any work that fails ends the process, except where a completion can say so. A store that finds
//! damage ends it too, and tells the next `Replay` which spans it has lost.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_model::{
    Age, Cell, CopyHash, CopyId, Epoch, Key, Opaque, PageRow, Position, Row, Span, Timestamp,
};

use crate::backup::{Intact, Mark, Shipped, Testimony};
pub use crate::copy_note::CopyNote;
pub use crate::deletions::Deletions;
pub use crate::disorder::Disorder;
use crate::fact::Entries;
use crate::message::Block;
pub use crate::omission::Omission;
pub use crate::outcome::{is_outcome_row, keys_written, verdict_of};
pub use crate::own_rows::{Kept, OwnRows, Spared};
pub use crate::seal::{Met, row_hash};
use crate::snapshot::{PinId, PinRead, PinnedPage};
pub use crate::writes::{Write, Writes};

/// Work for the journal, done in order.
#[derive(Debug)]
pub enum JournalWork {
    /// Write the batch as one record, which a crash keeps whole or not at all, and sync it.
    /// Ends in [`Completion::Synced`].
    Append(Position, Entries),
    /// Once this batch is synced, a replay may start at it. It must start exactly at this or an earlier
    /// trim, or at the first batch ever written.
    Trim(Position),
}

impl JournalWork {
    pub fn entries(&self) -> Option<&Entries> {
        if let Self::Append(_, entries) = self { Some(entries) } else { None }
    }
}

/// Work that changes the store, or has a place among its changes. It is begun in order, but a scan may pass earlier work.
#[derive(Debug)]
pub enum StoreWork {
    /// Ends in [`Completion::Stored`] once reads see it.
    Write(StoreBatch),
    /// Make all earlier writes durable, without holding up later ones. Ends in
    /// [`Completion::Flushed`] with this position.
    Flush(Position),
    /// Runs the scans in order and within one budget, on a snapshot that has all writes that were reported as stored,
    /// and no later write. It holds up none. Ends in [`Completion::Scanned`], with a page for each. It may end with none if another
    /// edit clears or replaces rows that lie in or between their spans.
    Scan(ReadId, Vec<ScanRead>, ScanBudget),
    /// Nobody needs the pages of this [`StoreWork::Scan`], so it may end with none.
    /// This has no completion of its own.
    Withdraw(ReadId),
    /// Keep all values as the earlier writes have left them, and hold up no later write. Ends in [`Completion::Pinned`].
    /// A later edit that clears or replaces rows may take them from the pin too, at any time after it was given.
    /// Meanwhile no value is dropped that a reader of this age finds.
    Pin(PinId, Age),
    /// This has no completion.
    Unpin(PinId),
}

/// The effects of the journal up to `position`, all of it already synced.
///
/// The store keeps the position of its last batch as its *mark*. After a crash it must hold every
/// batch up to the mark that it reports. It may hold pieces of later ones, which are replayed.
#[derive(Debug, Default)]
pub struct StoreBatch {
    pub position: Position,
    pub edits: Vec<StoreEdit>,
}

#[derive(Debug)]
pub enum StoreEdit {
    /// The seals go by the rows that the store finds.
    Write(Writes),
    /// The same, with the row that each write has met, in their order. The seals go by those.
    Rewrite(Writes, Vec<Met>),
    /// A verdict rests on these rows, and has left them as they were. Store them as they were met, and change no seal. A proof
    /// then finds one that only a load had wrong. They are not for the change log.
    WriteBack(Writes),
    /// Take these values, or the outcomes of this [listing](Span::listing), as right. What is left of a broken stretch stays broken.
    /// A replay repeats none.
    Reseal(Span),
    /// Delete every cell of the span, and give the space back.
    Clear(Span),
    /// Replace every cell of the span by a sealed copy: its chunks, overlaid by its tail. This must
    /// work again on replay, so the staged copy is kept until the journal is trimmed past it.
    Install(CopyId, Span),
    /// Comes before each install that is replayed. Discard the copy unless it has this hash: a machine that was set back
    /// with its memory may have sealed other rows under the same id. The install then finds its rows lost.
    Verify(CopyId, CopyHash),
    /// Comes before the rows of an outvoted replica are replaced or cleared. Keep them for an operator, under this number.
    Keep(CopyId),
    /// Outcomes of the span whose UUID is older than this may be dropped at any time, and so may values whose expiry is.
    Expire(Span, Timestamp),
    /// For the change log of the archive that was set in this epoch. The first turns the log on. A replay repeats none.
    Resolved(Epoch, Box<Mark>),
    /// Comes before an install, and is for the change log. A replay repeats none.
    Intact(Box<Intact>),
    /// Nothing that the change log has of the span so far may be shipped.
    Void(Span),
    /// Turn the change log off, and drop it.
    EndLog,
}

impl StoreEdit {
    /// Those of transactions.
    pub fn writes(&self) -> Option<&Writes> {
        if let Self::Write(writes) | Self::Rewrite(writes, _) = self { Some(writes) } else { None }
    }
}

/// Tells apart reads that are under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

/// Reads, done in any order. Each sees at least the batches reported stored before it was asked.
#[derive(Debug)]
pub enum ReadWork {
    /// Ends in [`Completion::Loaded`].
    Load(Vec<(ReadId, Cell)>),
    /// Loads the cells in order, and may stop once their values exceed [`READ_BYTES_MAX`](tessera_model::READ_BYTES_MAX).
    /// Ends in [`Completion::LoadedFirst`].
    LoadFirst(Vec<(ReadId, Cell)>),
    /// The next cells of the span, outcomes included, about `bytes` of them and at least one.
    /// `cursor` is that of the previous chunk. Ends in [`Completion::Chunk`]. If it `proves`, it ends in
    /// [`Completion::Broken`] instead unless every stretch from the cursor to its end adds up, even one that gives it no row.
    Chunk {
        copy: CopyId,
        span: Span,
        cursor: Option<Opaque>,
        bytes: usize,
        omission: Option<Omission>,
        proves: bool,
    },
    /// The same unproved and in the order of cells, from `cursor` on. Ends in [`Completion::Cells`].
    Cells { id: ReadId, span: Span, cursor: Option<Cell>, bytes: usize },
    /// Estimate the bytes that the span takes of the disk. Ends in [`Completion::Measured`].
    Measure(Span),
    /// The same for several spans, with cuts for each that takes more than `halve_above` bytes.
    /// Ends in [`Completion::Surveyed`].
    Survey { spans: Vec<Span>, halve_above: u64 },
    /// Add up the stretches that overlap these spans of values and [listings](Span::listing): at least one, and as many as
    /// take a moment. One that has no seal yet, or has lost rows, passes. Ends in [`Completion::Proved`].
    /// Stretches that can hold only longer keys than `longest_key` may be left out.
    Prove { id: ReadId, spans: Vec<Span>, longest_key: usize },
    /// Ends in [`Completion::PinRead`].
    Pinned(Box<PinRead>),
}

#[derive(Debug)]
pub struct Survey {
    pub sizes: Vec<Size>,
    /// Of the disk that the store is on.
    pub disk_bytes: u64,
    pub free_bytes: u64,
}

/// How much room a node's disk has left, from the least to the most.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::EnumIter,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Headroom {
    /// The node takes no part in anything, and its ranges carry on as if it were down.
    Exhausted,
    /// It takes part only in reads.
    Critical,
    /// It takes part in reads, deletes and questions about outcomes, and falls behind where a range grows without it.
    Tight,
    /// It follows all that commits, but a range grows only while its other replicas are a quorum with room.
    Low,
    #[default]
    Ample,
}

impl Headroom {
    /// A write takes room in the journal, in the store, and again to be compacted.
    pub const COPIES: u64 = 3;
}

#[derive(Debug)]
pub struct Size {
    pub span: Span,
    pub bytes: u64,
    /// Keys at which it could be split, the shorter first. One has about half of the bytes below it, if any key has.
    pub cuts: Vec<SplitPoint>,
}

/// A key, with estimates of a span's bytes on either side.
#[derive(Debug)]
pub struct SplitPoint {
    pub key: Key,
    pub below: u64,
    pub above: u64,
}

/// Reads value cells until it has `rows_max` rows, or the budget is spent. If its span is a [listing](Span::listing),
/// it reads outcomes, whose versions are the default, and comes with no other scan.
#[derive(Clone, Debug)]
pub struct ScanRead {
    pub span: Span,
    pub reverse: bool,
    pub rows_max: usize,
    /// Rows that are newer than the store's, or deleted since, for this scan and those after it. Of two
    /// for one key, the later counts.
    pub unstored: Vec<(Key, Option<Row>)>,
    /// Rows whose expiry has passed by this are absent, the unstored too. No later [`StoreEdit::Expire`] takes any other away.
    pub age: Age,
}

/// Scans whose pages there is no room for yet. Each keeps its snapshot, and waits until it is no longer named here, unless it
/// reads no more than `small_bytes`. One that has begun, or is withdrawn, ends as usual.
#[derive(Clone, Debug, Default)]
pub struct DeferredScans {
    pub reads: BTreeSet<ReadId>,
    /// Of keys and values.
    pub small_bytes: usize,
}

/// What scans may still read. The last row may take more bytes than are left.
#[derive(Clone, Copy, Debug)]
pub struct ScanBudget {
    pub rows: usize,
    /// Of keys and values.
    pub bytes: usize,
}

impl ScanBudget {
    pub fn is_spent(self) -> bool {
        self.rows == 0 || self.bytes == 0
    }

    pub fn spend(&mut self, row: PageRow) {
        self.rows -= 1;
        self.bytes = self.bytes.saturating_sub(row.key.len() + row.value.len());
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    pub rows: tessera_model::Entries,
    /// The key that follows them in the span.
    pub next: Option<Key>,
}

/// Work that no transaction waits for, done in order.
#[derive(Debug)]
pub enum BulkWork {
    /// Set a chunk aside, unseen by reads. Chunks come in the order they were read.
    /// Ends in [`Completion::Staged`], or in [`Completion::Refused`] if it is damaged or out of order, or has a row that
    /// could not be loaded, such as an outcome that is no [outcome row](is_outcome_row).
    StageChunk(CopyId, Opaque),
    /// The next chunk of the copy leaves these rows as the store has them, up to its last key. If the seal comes next, that
    /// does so for the rest. It ends in no completion.
    Spare(CopyId, Box<Spared>),
    /// Set writes aside, oldest first. They win over every chunk of the copy, earlier or later.
    /// Ends in [`Completion::Staged`].
    StageTail(CopyId, Vec<Writes>),
    /// Few more rows will come, so do now what the seal would have to. Ends in [`Completion::Staged`].
    Finish(CopyId),
    /// Make all that was staged durable, with the note. A crash before the seal leaves the copy as it was at its last
    /// checkpoint, and more can then be added. It does nothing unless just so many chunks were staged since the store
    /// was opened, because one may have been refused. It ends in no completion.
    Checkpoint { copy: CopyId, chunks: u64, note: Box<CopyNote> },
    /// Ends in [`Completion::Refused`] if anything that was staged lies outside the span, or was kept through a crash and
    /// is damaged. Otherwise it ends in nothing.
    Confine(CopyId, Span),
    /// Make all that was staged, which may be nothing, durable. Ends in [`Completion::Sealed`].
    Seal(CopyId),
    /// Drop a copy that will not be installed. Those left by a crash are dropped after replay, unless they have a checkpoint.
    Discard(CopyId),
    /// A copy of this span has found no room. Have the next one need less, if that can be done. Nothing waits for it.
    MakeWay(Span),
    /// Add to the backlog, which drops its oldest blocks to stay within its budget of bytes.
    /// Numbers rise by one, from 0 or from where a `Replay` was told that they go on.
    Spill(BlockId, Block),
    /// Ends in [`Completion::Recalled`].
    Recall(ReadId, BlockId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId(pub u64);

#[derive(Debug)]
pub enum Completion {
    /// Every batch up to here is durable.
    Synced(Position),
    Stored(Position),
    Flushed(Position),
    Loaded(Vec<(ReadId, Option<Row>)>),
    /// The cells that were loaded, and those that were left out.
    LoadedFirst(Vec<(ReadId, Option<Row>)>, Vec<ReadId>),
    Scanned(ReadId, Vec<Page>),
    /// `cursor` is `None` if this chunk, which may be empty, is the last.
    Chunk {
        copy: CopyId,
        rows: Opaque,
        cursor: Option<Opaque>,
    },
    /// `cursor` is where these end, unless that is the end of the span.
    Cells {
        id: ReadId,
        rows: Vec<(Cell, Row)>,
        cursor: Option<Cell>,
    },
    Measured {
        span: Span,
        bytes: u64,
    },
    Surveyed(Survey),
    /// With the stretches that do not add up, and what is left of the spans.
    Proved {
        id: ReadId,
        broken: Vec<Span>,
        rest: Vec<Span>,
    },
    /// These stretches do not add up. It takes the place of a chunk of this copy. With none, it may come at any time.
    Broken(Option<CopyId>, Vec<Span>),
    /// `room_bytes` is what the disk has free, less a reserve for the journal and the store. `staged_bytes` is what
    /// the copy's chunks take of the disk so far, which is less than their own size if they compress.
    Staged {
        copy: CopyId,
        staged_bytes: u64,
        room_bytes: u64,
    },
    Sealed(CopyId, CopyHash),
    /// `None` if the block was dropped or cannot be read.
    Recalled(ReadId, Option<Block>),
    /// The chunk was not staged. This comes before the completion of any later work for the copy.
    Refused(CopyId),
    /// Ends an [`Order`](crate::backup::Order).
    Shipped(Shipped),
    /// Ends a [`Hearing`](crate::backup::Hearing) for this asker.
    Testified(tessera_model::NodeId, Testimony),
    Pinned(PinId),
    /// With no page if the pin has been let go. It has looked at so many bytes.
    PinRead {
        id: ReadId,
        page: Option<PinnedPage>,
        work_bytes: usize,
    },
}
