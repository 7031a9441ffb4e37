//! The cluster's part in a continuous backup.
//!
//! The *cut* at a time is every transaction with a lower timestamp. While the map names an archive, each replica marks in its
//! node's change log up to when its range is *resolved* (`replica/resolution.rs`), and nodes ship what their logs have whole.
//! No transaction gains a message or a sync by that.
//!
//! - `ticks` fences every range as the clock goes, so that an idle one holds back no cut (C2);
//! - `now` finds a cut that has all that was answered so far (C3);
//! - `shipping` says which holder ships what (C5);
//! - `bases` reads rows for the archive (C6);
//! - `regions` has the sets of keys and times in which they all speak.

mod bases;
mod first_copies;
mod now;
mod regions;
mod shipping;
mod ticks;

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_model::{Cell, Epoch, Key, Position, RangeId, Row, Span, Timestamp};

pub(crate) use self::bases::Bases;
pub use self::first_copies::FirstCopy;
pub(crate) use self::first_copies::lacks_first_rows;
pub use self::regions::{Region, Regions};
use self::{now::Inquiries, now::Probes, shipping::Shipping, ticks::Ticks};
use crate::context::Context;
use crate::disk::StoreEdit;
use crate::replica::Replicas;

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
    /// The copy has no write below this that the old rows lacked. So later marks still vouch for what was logged of those times.
    pub until: Timestamp,
    /// The old rows that the stuck attempts add to. The copy may have adds that passed them, and whose deltas are in no log entry.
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

#[derive(Default)]
pub(crate) struct Backup {
    /// The epoch that set the archive.
    archive: Option<Epoch>,
    /// The batch that installs the rows of a restore. A slow disk can take long over that, and the founder does not serve before.
    pub first_rows_in: Position,
    pub ticks: Ticks,
    pub shipping: Shipping,
    pub inquiries: Inquiries,
    pub probes: Probes,
    pub bases: Bases,
}

impl Backup {
    /// Call it for the first map too. The journal must already have any later one.
    pub fn follow_map(&mut self, context: &mut Context) {
        let archive = context.map.archive().map(|archive| archive.since);
        if self.archive != archive {
            self.shipping.forget();
            if std::mem::replace(&mut self.archive, archive).is_some() {
                context.journal.edit(StoreEdit::EndLog);
            }
        }
        self.ticks.keep_going(context);
    }

    /// A node that `serves` has no cause to doubt its disk or its map.
    pub fn on_timer(&mut self, context: &mut Context, replicas: &mut Replicas, serves: bool) {
        self.inquiries.on_timer(context);
        if self.ticks.is_due(context) && serves {
            ticks::follow_timestamps(context, replicas);
            if self.ticks.fence_some(context, replicas) {
                self.shipping.give_order(context, replicas);
            }
        }
        self.ticks.keep_going(context);
    }

    /// Goes on with whatever has waited for a replica or for the store.
    #[inline]
    pub fn work(&mut self, context: &mut Context, replicas: &Replicas) {
        self.probes.answer(context, replicas);
        self.bases.read(context, replicas);
    }
}

/// For a node that a removed one may have deceived. What it has logged of the ranges that it still holds goes as their quarantine does.
pub(crate) fn void_former_ranges(context: &mut Context) {
    let former = not_held(context, Vec::from_iter(context.map.archive().map(|_| Span::data())));
    former.into_iter().for_each(|span| context.journal.void_log(span));
}

/// Whether the node held some clients' keys under that map, and holds them no more.
pub(crate) fn has_lost_keys(context: &Context, before: &tessera_map::Map) -> bool {
    let ranges = before.held_by(context.me).filter(|range| !range.is_system());
    let changed = ranges.filter(|range| context.map.range(range.id) != Some(range));
    !not_held(context, changed.map(|range| range.span.clone()).collect()).is_empty()
}

fn not_held(context: &Context, mut spans: Vec<Span>) -> Vec<Span> {
    for range in held(context) {
        spans = spans.iter().flat_map(|span| span.without(&range.span)).collect();
    }
    spans
}

pub(crate) fn cluster_time(context: &Context) -> Timestamp {
    context.clock.common_time().unwrap_or(context.clock.time())
}

/// The node's ranges that have clients' keys.
fn held(context: &Context) -> Vec<std::sync::Arc<tessera_map::Range>> {
    context.map.held_by(context.me).filter(|range| !range.is_system()).cloned().collect()
}
