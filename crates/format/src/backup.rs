//! What a node's replicas, its change log and its shipper tell each other.

mod first_copies;
mod regions;
mod testimony;

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_model::{Cell, Epoch, Key, RangeId, Row, Span, Timestamp};

pub use self::first_copies::FirstCopy;
pub use self::first_copies::lacks_first_rows;
pub use self::regions::{Region, Regions};
pub use self::testimony::{Digest, Evidence, Hearing, Question, Testimony};
use crate::writes::Writes;

/// What a replica tells its change log, after all the writes that it speaks for (C1).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mark {
    pub span: Span,
    /// Every write below this has come before the mark, or with a copy.
    pub resolved: Timestamp,
    /// None from here on has.
    pub unwritten: Timestamp,
    /// When an operator last accepted that the range may have lost writes.
    pub resumed: Timestamp,
}

/// What a replica tells its change log of a copy that it installs while an attempt is stuck.
#[derive(Clone, Debug)]
pub struct Intact {
    /// The copy has no write below this that the old rows lacked, but for `late`. So later marks still vouch for what was logged of
    /// those times.
    pub until: Timestamp,
    /// Those of the stuck attempts that the copy has, as if they had been applied to the old rows.
    pub late: Writes,
    /// The old rows that the others add to. The copy may have adds that passed them, and whose deltas are in no log entry.
    pub sums: Vec<(Key, i64)>,
}

/// Ship the oldest slices that the change log has, but for those named here. A node has one order at a time, and it ends in
/// [`Completion::Shipped`](crate::disk::Completion::Shipped).
#[derive(Clone, Debug)]
pub struct Order {
    /// The epoch that set it.
    pub archive: Epoch,
    pub tick: Duration,
    pub archived: Regions,
    pub left_to_others: Regions,
    /// About how much of the log to read.
    pub bytes: u64,
    pub stage: Stage,
}

#[derive(Clone, Debug, Default)]
pub enum Stage {
    /// Cut the slices and ship them, since the cluster's version has no way to compare them.
    #[default]
    Both,
    /// Cut them, and hold them back.
    Cut,
    /// Ship as much of those as is borne out, and drop the rest.
    Ship(Evidence),
}

#[derive(Debug)]
pub struct Shipped {
    /// As in the order.
    pub archive: Epoch,
    /// Their slices are durable in the archive.
    pub regions: Vec<Region>,
    pub end: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Done,
    /// The log has more to ship.
    More,
    /// The regions are not in the archive. Their slices are held back for the next order.
    Held,
    Failed,
}

/// Asks for the next rows of a span that lies within one range.
#[derive(Clone, Debug)]
pub struct BaseRead {
    pub span: Span,
    /// That of the previous chunk.
    pub cursor: Option<Cell>,
}

/// Rows in the order of their cells. They have every write below `from`, and none from `to` on.
#[derive(Debug)]
pub struct BaseChunk {
    pub rows: Vec<(Cell, Row)>,
    /// The first cell that it does not cover, unless it is the span's last.
    pub cursor: Option<Cell>,
    pub from: Timestamp,
    pub to: Timestamp,
    /// Outcomes of older ids may have expired.
    pub horizon: Timestamp,
}

/// How the backup of one of a node's ranges stands.
#[derive(Clone, Debug)]
pub struct Duty {
    pub range: RangeId,
    pub span: Span,
    /// It leaves the range to no other holder.
    pub ships: bool,
    pub resolved: Timestamp,
    /// The latest times without a gap that the node knows to be archived. Only running holders remember that.
    pub archived: Option<Range<Timestamp>>,
    /// The cluster's time, by which the ages of the others are measured.
    pub now: Timestamp,
}
