//! What is asked of a snapshot, and what nodes say to each other about one. From cluster version 10 on.

mod id;
mod page;

use std::time::Duration;

use serde::{Deserialize, Serialize};
pub use tessera_model::PageRow;
use tessera_model::{Age, Key, RangeId, Span, Timestamp};

pub use self::id::SnapshotId;
pub use self::page::{Correction, PageMaker, PinId, PinRead, PinnedPage};

pub const LIFETIME_MAX: Duration = Duration::from_hours(1);

#[derive(Clone, Debug)]
pub enum SnapshotRequest {
    /// Of the clients' keys in these spans, for so long. A caller that has named its opening can close the whole family.
    Open { spans: Vec<Span>, lifetime: Duration, is_named: bool },
    /// The first page, which ends within its range. The span must not be empty.
    Read(Selection),
    /// Closes its whole family. With the spans that it was opened with.
    Close(Vec<Span>),
    /// Closes only this one, of which its caller has not been told.
    Abandon(Vec<Span>),
}

#[derive(Clone, Debug)]
pub enum SnapshotAnswer {
    /// It has every transaction with a lower timestamp, and no other. It lacks the rows that have gone at this age.
    Opened(Timestamp, Age),
    Page(PinnedPage),
    Closed,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotFailure {
    #[error("the node is not yet serving; ask another")]
    NotServing,
    #[error("snapshots need cluster version 10; run `tessera upgrade finalize`")]
    OldVersion,
    #[error("the node is busy with other snapshots; wait, then ask again")]
    Overloaded,
    #[error("this caller has its share of a node's snapshots open; close some, or wait until they end")]
    TooMany,
    #[error("this opening has been closed; open another snapshot, with a new id")]
    Closed,
    #[error("the disks of range {0} are too full for a snapshot; see `tessera status`")]
    DiskShort(RangeId),
    #[error("too few replicas of range {0} have answered; ask again, and see `tessera status` if this lasts")]
    Unanswered(RangeId),
    #[error(
        "the snapshot was closed, or too few replicas of range {0} still have it after restarts, moves or a lack of disk \
         space; open another, and begin again"
    )]
    Lost(RangeId),
    #[error(
        "no two replicas of range {0} bear out each other's rows in this snapshot; open another, and run `tessera check` \
         if it fails too"
    )]
    Unconfirmed(RangeId),
}

pub type SnapshotReply = Result<SnapshotAnswer, SnapshotFailure>;

/// The rows that a scan wants.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Selection {
    pub span: Span,
    pub reverse: bool,
    /// Only the keys that end with this.
    pub suffix: Key,
    /// At least one.
    pub rows_max: u32,
}

impl Selection {
    /// What is left once a page has come as far as this [edge](PinnedPage::edge).
    pub fn beyond(&self, edge: &Key) -> Span {
        let Span { start, end } = &self.span;
        Span::from(if self.reverse { start.clone()..edge.clone() } else { edge.clone()..end.clone() })
    }

    /// The edge of a page that leaves nothing.
    pub fn far_edge(&self) -> &Key {
        if self.reverse { &self.span.start } else { &self.span.end }
    }

    /// Of items in the order of keys, the one that the scan meets first.
    pub fn first_of<T>(&self, mut items: impl DoubleEndedIterator<Item = T>) -> Option<T> {
        if self.reverse { items.next_back() } else { items.next() }
    }

    #[must_use]
    pub fn within(&self, span: &Span) -> Self {
        Self { span: self.span.intersect(span), ..self.clone() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AboutSnapshot {
    /// From the node that opens it, to those that hold these keys. It is to last for so many milliseconds.
    Pin(Vec<Span>, u32),
    /// The sender has pinned its rows, which have no write as late as this time. Nor was any as late answered about these
    /// keys before it was asked (V1).
    Pinned(Vec<Span>, Timestamp),
    TooMany,
    DiskShort,
    /// The snapshot's time, and the one age that all its pages go by.
    Cut(Timestamp, Age),
    /// The sender knows that time, and can give pages of these keys too (V2).
    Ready(Vec<Span>),
    /// With a nonce.
    Read(u64, Selection),
    /// With whether the sender is a witness of these rows (V4).
    Page(u64, PinnedPage, bool),
    /// It may be able to give the page later.
    NotYet(u64),
    /// It never will.
    Lacks(u64),
    /// Of this snapshot, or of the family that the id stands for.
    Release,
}
