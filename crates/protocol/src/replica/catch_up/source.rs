//! Which holder to copy from, and when to leave it for another.
//!
//! A node is often drained because its disk is failing, so a source that stays is preferred. Nobody knows
//! beforehand how fast a source will be. One that turns out far too slow is left, but only once, so a copy always ends.

use std::cmp::Reverse;
use std::time::Duration;

use tessera_map::Nodes;
use tessera_model::{Instant, NodeId};

use crate::context::Context;
use crate::message::Pace;
use crate::replica::group::Group;
use crate::report::{Bottleneck, CopyProgress};

/// A source is slow if all its copies together get less than one part in this many of the rate limit.
const SLOW_PARTS: u64 = 32;

/// How one copy has gone so far.
pub(super) struct Odometer {
    started_at: Instant,
    looked_at: Instant,
    /// When anything but new writes last came.
    pub advanced_at: Instant,
    pub row_bytes: u64,
    pub row_bytes_expected: u64,
    pub tail_bytes: u64,
    /// For how long the taker's disk has had pieces to stage.
    staging: Duration,
    pub pace: Pace,
}

impl Odometer {
    pub fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            looked_at: now,
            advanced_at: now,
            row_bytes: 0,
            row_bytes_expected: 0,
            tail_bytes: 0,
            staging: Duration::ZERO,
            pace: Pace::default(),
        }
    }

    /// Call it before the disk is given a piece, and before it is known to have finished one.
    pub fn pass_time(&mut self, now: Instant, was_staging: bool) {
        let elapsed = now - std::mem::replace(&mut self.looked_at, now);
        self.staging += if was_staging { elapsed } else { Duration::ZERO };
    }

    pub fn elapsed(&self) -> Duration {
        self.looked_at - self.started_at
    }

    fn bottleneck(&self) -> Bottleneck {
        match self.pace.limited {
            _ if self.staging > self.elapsed() / 2 => Bottleneck::Disk,
            true => Bottleneck::RateLimit,
            false => Bottleneck::Source,
        }
    }

    /// The bytes a second that the source has given, if that is slow and most is still to come.
    /// One whose rows have stopped coming counts as giving nothing, however far it had got.
    pub fn slow_rate(&self, context: &Context) -> Option<u64> {
        let limit = context.map.settings().copy_bytes_per_second;
        let chunks = context.limits.chunk_bytes as u64 * u64::from(self.pace.copies);
        let patience = context.timing.taker_patience() + Duration::from_secs(2 * chunks / limit.max(1));
        if self.looked_at - self.advanced_at >= patience && self.bottleneck() != Bottleneck::Disk {
            return Some(0);
        }
        let judged = self.elapsed() >= context.timing.source_trial()
            && self.bottleneck() == Bottleneck::Source
            && self.row_bytes < self.row_bytes_expected / 2;
        let rate = judged
            .then(|| ((self.row_bytes + self.tail_bytes) as f64 / self.elapsed().as_secs_f64()) as u64)?;
        (rate * u64::from(self.pace.copies) < limit / SLOW_PARTS).then_some(rate)
    }

    pub fn progress(&self, source: NodeId) -> CopyProgress {
        CopyProgress {
            source,
            bytes: self.row_bytes,
            bytes_expected: self.row_bytes_expected.max(self.row_bytes),
            elapsed: self.elapsed(),
            tail_bytes: self.tail_bytes,
            bottleneck: self.bottleneck(),
        }
    }
}

/// The holders that answer, and may have the rows.
pub(super) fn sources(context: &mut Context, group: &Group) -> Nodes {
    let mut sources = group.others(context);
    sources.iter().for_each(|&node| context.suspect(node));
    sources.retain(|node| !context.is_quiet(*node) && Some(*node) != group.range.newcomer());
    sources
}

/// Those that were not left for being slow, or else the fastest. Then those that are near, and that stay.
pub(super) fn best_sources(
    context: &Context,
    group: &Group,
    mut sources: Nodes,
    left: &[(NodeId, u64)],
) -> Nodes {
    let leaver = group.range.movement.as_ref().and_then(|movement| movement.from);
    let rank = |node| {
        let rate = left.iter().find(|(other, _)| *other == node).map_or(u64::MAX, |(_, rate)| *rate);
        (Reverse(rate), context.is_far(node), Some(node) == leaver)
    };
    let best = sources.iter().map(|&node| rank(node)).min();
    sources.retain(|node| Some(rank(*node)) == best);
    sources
}
