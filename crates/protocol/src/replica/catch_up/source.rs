//! Which holder to copy from, and when to leave it for another.
//!
//! A learner copies the replica that it replaces. A replica may have a wrong row that no checksum shows, and a copy
//! of one that stays would outvote the others. Only if the leaver cannot give its rows does another. Nobody knows
//! beforehand how fast a source will be. One that turns out far too slow is left, but only once. One whose rows stop coming
//! is left every time, after a wait that doubles. So a copy ends as long as any source can read.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tessera_map::{Health, Move, Nodes, Reason, placement};
use tessera_model::NodeId;

use crate::context::Context;
use crate::context::report::{Bottleneck, CopyProgress, Event};
use crate::format::message::Pace;
use crate::replica::group::Group;

/// A source is slow if all its copies together get less than one part in this many of the rate limit.
const SLOW_PARTS: u64 = 32;
/// The wait for rows that have stopped coming doubles this many times.
const DOUBLINGS_MAX: u32 = 6;

/// How one copy has gone so far.
pub(super) struct Odometer {
    /// Both by the node's uptime, since later waits are in proportion, and must not repeat a pause or a jump of its clock.
    started_at: Duration,
    looked_at: Duration,
    /// For how long the receiver's disk has been idle since anything but new writes came.
    starved: Duration,
    /// Those that earlier incarnations have staged, and those of this one.
    pub kept_row_bytes: u64,
    pub row_bytes: u64,
    pub row_bytes_expected: u64,
    pub tail_bytes: u64,
    /// For how long the receiver's disk has had pieces to stage.
    staging: Duration,
    pub pace: Pace,
}

impl Odometer {
    pub fn new(context: &Context) -> Self {
        let now = context.clock.uptime();
        Self {
            started_at: now,
            looked_at: now,
            starved: Duration::ZERO,
            kept_row_bytes: 0,
            row_bytes: 0,
            row_bytes_expected: 0,
            tail_bytes: 0,
            staging: Duration::ZERO,
            pace: Pace::default(),
        }
    }

    pub fn restart(&mut self, context: &Context) {
        let now = context.clock.uptime();
        (self.started_at, self.looked_at) = (now, now);
    }

    /// Call it before the disk is given a piece, and before it is known to have finished one.
    pub fn pass_time(&mut self, context: &Context, was_staging: bool) {
        let now = context.clock.uptime();
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.looked_at, now));
        if was_staging {
            self.staging += elapsed;
        } else {
            // Time in which this node stood still is not held against the source.
            self.starved += elapsed.min(context.timing.longest_tick());
        }
    }

    /// A piece has come that brings the copy nearer to its end.
    pub fn advance(&mut self) {
        self.starved = Duration::ZERO;
    }

    pub fn all_row_bytes(&self) -> u64 {
        self.kept_row_bytes + self.row_bytes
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

    /// No rows have come for far longer than the rate limit would explain.
    fn has_stalled(&self, context: &Context, doublings: u32) -> bool {
        let chunks = context.limits.chunk_bytes as u64 * u64::from(self.pace.copies);
        let turn = Duration::from_secs(chunks / context.map.settings().copy_bytes_per_second);
        self.starved >= context.timing.rows_patience() * (1 << doublings.min(DOUBLINGS_MAX)) + turn * 2
    }

    /// The bytes a second that the source has given, if that is slow and most is still to come.
    fn slow_rate(&self, context: &Context) -> Option<u64> {
        let limit = context.map.settings().copy_bytes_per_second;
        let judged = self.elapsed() >= context.timing.source_trial()
            && self.bottleneck() == Bottleneck::Source
            && self.all_row_bytes() < self.row_bytes_expected / 2;
        let rate = judged.then(|| self.rate())?;
        (rate * u64::from(self.pace.copies) < limit / SLOW_PARTS).then_some(rate)
    }

    fn rate(&self) -> u64 {
        ((self.row_bytes + self.tail_bytes) as f64 / self.elapsed().as_secs_f64()) as u64
    }

    pub fn progress(&self, source: NodeId) -> CopyProgress {
        CopyProgress {
            source,
            bytes: self.row_bytes,
            bytes_expected: self.row_bytes_expected.saturating_sub(self.kept_row_bytes).max(self.row_bytes),
            elapsed: self.elapsed(),
            tail_bytes: self.tail_bytes,
            bottleneck: self.bottleneck(),
        }
    }
}

/// The sources that a replica has left since it last got a copy.
#[derive(Default)]
pub(super) struct LeftSources(BTreeMap<NodeId, Failings>);

/// The less, the better the source.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Failings {
    stalls: u32,
    /// Its bytes a second, if it was left for being slow.
    slowness: Option<Reverse<u64>>,
    /// Its rate limit has let the writers outrun a copy, so its next passes that limit. Another source's would not.
    was_limited: Reverse<bool>,
}

impl LeftSources {
    fn of(&self, source: NodeId) -> Failings {
        self.0.get(&source).copied().unwrap_or_default()
    }

    /// Returns whether the copy is to be given up for its source's sake, and if so remembers why.
    pub fn leave(
        &mut self,
        context: &mut Context,
        source: NodeId,
        copy: &Odometer,
        has_choice: bool,
    ) -> bool {
        let mut failings = self.of(source);
        // Even the only source is left in the end, since its tail takes ever more of the receiver's disk.
        if copy.has_stalled(context, if has_choice { failings.stalls } else { DOUBLINGS_MAX }) {
            failings.stalls += 1;
        } else if let Some(rate) =
            copy.slow_rate(context).filter(|_| has_choice && failings.slowness.is_none())
        {
            failings.slowness = Some(Reverse(rate));
        } else {
            return false;
        }
        context.count(Event::SlowSourceLeft);
        self.0.insert(source, failings);
        true
    }

    /// Rows that cannot be taken are as good as none.
    pub fn distrust(&mut self, source: NodeId) {
        self.0.entry(source).or_default().stalls += 1;
    }

    /// The writers have outrun a learner's copy. Returns whether its leaver may be to blame, so that another source gets a try.
    pub fn blame_leaver(
        &mut self,
        context: &mut Context,
        group: &Group,
        source: NodeId,
        copy: &Odometer,
    ) -> bool {
        let is_blamed = group.range.is_learner(context.me)
            && group.range.movement.as_ref().is_some_and(|movement| movement.from == Some(source))
            && copy.bottleneck() == Bottleneck::Source
            && self.of(source).slowness.is_none();
        if is_blamed {
            context.count(Event::SlowSourceLeft);
            self.0.entry(source).or_default().slowness = Some(Reverse(copy.rate()));
        }
        if copy.bottleneck() == Bottleneck::RateLimit {
            self.0.entry(source).or_default().was_limited = Reverse(true);
        }
        is_blamed
    }
}

/// Probes the other holders, and returns those that are [`answering`].
pub(super) fn sources(context: &mut Context, group: &Group) -> Nodes {
    group.others(context).iter().for_each(|&node| context.suspect(node));
    answering(context, group)
}

/// The holders that answer, and may have the rows.
pub(super) fn answering(context: &Context, group: &Group) -> Nodes {
    let mut sources = group.others(context);
    sources.retain(|node| !context.is_quiet(*node) && !group.range.is_learner(*node));
    sources
}

/// The replica that this learner replaces, for as long as it may be expected to give its rows.
pub(super) fn leaver(
    context: &Context,
    group: &Group,
    left: &LeftSources,
    refused_for: impl Fn(NodeId) -> Duration,
) -> Option<NodeId> {
    let &Move { from, reason, .. } = group.range.movement.as_ref()?;
    let leaver = from.filter(|_| group.range.is_learner(context.me))?;
    let is_expected = !matches!(reason, Reason::Damaged | Reason::Lagging)
        && context.map.is_present(leaver)
        && context.map.member(leaver)?.health == Health::Up
        && left.of(leaver) <= Failings::default()
        && context.absence(leaver).max(refused_for(leaver)) < context.timing.leaver_patience();
    is_expected.then_some(leaver)
}

/// Those that have stalled least, and were not left for being slow or else are the fastest. Then those that are near, and that stay.
/// Last, the one that other repairs leave free.
pub(super) fn best_sources(
    context: &Context,
    group: &Group,
    mut sources: Nodes,
    left: &LeftSources,
) -> Nodes {
    let leaver = group.range.movement.as_ref().and_then(|movement| movement.from);
    let dealt = placement::source_of_repair(&context.map, group.range.id);
    let rank = |node| (left.of(node), context.is_far(node), Some(node) == leaver, Some(node) != dealt);
    let best = sources.iter().map(|&node| rank(node)).min();
    sources.retain(|node| Some(rank(*node)) == best);
    sources
}
