//! The cluster's part in a continuous backup.
//!
//! The *cut* at a time is every transaction with a lower timestamp. While the map names an archive, each replica marks in its
//! node's change log up to when its range is *resolved* (`replica/resolution.rs`), and nodes ship what their logs have whole.
//! No transaction gains a message or a sync by that.
//!
//! - `ticks` fences every range as the clock goes, so that an idle one holds back no cut (C2);
//! - `now` finds a cut that has all that was answered so far (C3);
//! - `shipping` says which holder ships what (C5);
//! - `confirmation` finds another log to bear a node's slices out, and `hearings` answers for this node's (C8);
//! - `bases` reads rows for the archive (C6).

mod bases;
mod confirmation;
mod hearings;
mod now;
mod shipping;
mod ticks;

use tessera_model::{Epoch, Position, Span, Timestamp};

pub(crate) use self::bases::Bases;
use self::{hearings::Hearings, now::Inquiries, now::Probes, shipping::Shipping, ticks::Ticks};
use crate::context::Context;
use crate::format::backup::FirstCopy;
use crate::format::disk::StoreEdit;
use crate::replica::Replicas;

#[derive(Default)]
pub(crate) struct Backup {
    /// The epoch that set the archive.
    archive: Option<Epoch>,
    /// The batch that installs the rows of a restore. A slow disk can take long over that, and the founder does not serve before.
    pub first_rows_in: Position,
    /// Those that it has loaded of lost ranges, until the map founds those anew.
    pub recovered_copies: Vec<FirstCopy>,
    pub ticks: Ticks,
    pub shipping: Shipping,
    pub hearings: Hearings,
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
            self.hearings = Hearings::default();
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
