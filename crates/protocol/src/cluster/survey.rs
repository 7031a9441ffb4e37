//! Measuring a node's own ranges for the autopilot.
//!
//! One replica of each range reads its size from the store and its load from a counter, so nothing
//! is added to a transaction's path. It speaks up only when the map has become wrong, or the range
//! should be split.

mod capacity;
mod condition;
mod cut;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tessera_map::{Change, Gauge, Health, Indivisible, Limits, Map, Member, Range};
use tessera_model::{AttemptId, Instant, Key, NodeId, RangeId, Span};

pub(crate) use self::capacity::CapacityMeter;
pub(crate) use self::condition::ConditionWatch;
use self::cut::Sample;
use crate::context::Context;
use crate::format::disk::{Headroom, ReadWork, Size, Survey};
use crate::replica::{Replica, Replicas};

/// Surveys are this many gossip periods apart, unless a range has just been split or merged.
pub(crate) const PERIODS: u32 = 4;
/// A load that is known counts for as much as a new rate that was taken over this many gossip periods.
const SMOOTHING_PERIODS: u32 = 12;
/// A node is filling up when less than the first share of its disk is free, until the second is.
const FREE_PERCENT: (u64, u64) = (10, 15);
/// A limit that follows the other ranges' gauges must be exceeded in so many surveys, by which time those have been read.
const SURVEYS_OVER_MIN: u32 = 3;
const EXTENTS_SAMPLED: usize = 128;
/// More than a half, so that a rate between two whole numbers keeps to one of them.
const ROUNDING_MAX: f64 = 0.9;

#[derive(Default)]
pub(crate) struct Surveyor {
    readings: BTreeMap<RangeId, Reading>,
    due_at: Instant,
    awaits_store: bool,
}

struct Reading {
    span: Span,
    applied: u64,
    at: Instant,
    gauge: Gauge,
    /// The gauge's load before it is rounded. A node can be kept busy by many ranges that each have next to none.
    rate: f64,
    narrow_since: Option<Instant>,
    /// In how many surveys in a row it has been too large.
    surveys_over: u32,
    /// Kept only while the range is over a limit, with the newest attempt that there was at the time.
    sample: (Sample, AttemptId),
}

impl Surveyor {
    /// Takes the loads, and asks the store about the ranges that were used, and about one other.
    pub fn begin(&mut self, context: &mut Context, replicas: &Replicas) {
        let (map, now) = (context.map.clone(), context.now());
        let autopilot = map.settings().autopilot;
        let wanted = autopilot.is_on() || map.member(context.me).is_some_and(|me| me.room.filling);
        let mine = || map.held_by(context.me).filter(|range| surveyor(&map, range) == Some(context.me));
        let is_new = |range: &Range| {
            let unread = self.readings.get(&range.id).is_none_or(|reading| reading.span != range.span);
            unread && range.step().is_none() && map.gauge(range.id).guessed
        };
        if !wanted || self.awaits_store || (now < self.due_at && !mine().any(|range| is_new(range))) {
            return;
        }
        let (mut former, mut spans, mut idle) = (std::mem::take(&mut self.readings), vec![], vec![]);
        for range in mine() {
            let Some(applied) = replicas.get(range.id).applied_so_far() else { continue };
            let last =
                former.remove(&range.id).filter(|last| last.span == range.span && last.applied <= applied);
            let used = last.as_ref().is_none_or(|last| last.applied < applied);
            if used { &mut spans } else { &mut idle }.push(range.span.clone());
            let reading = match last {
                Some(last) => last.advanced(applied, now, context.timing.gossip),
                None => Reading {
                    span: range.span.clone(),
                    applied,
                    at: now,
                    gauge: map.gauge(range.id),
                    rate: map.gauge(range.id).usage.load as f64,
                    narrow_since: None,
                    surveys_over: 0,
                    sample: Default::default(),
                },
            };
            self.readings.insert(range.id, reading);
        }
        spans.extend(context.random.choice(idle));
        context.output.reads.push(ReadWork::Survey { spans, halve_above: map.limits().split.bytes });
        self.due_at = now + context.timing.gossip * PERIODS;
        self.awaits_store = true;
    }

    /// What the map should be told. `busy` is the part of the time for which the protocol thread works.
    pub fn finish(
        &mut self,
        context: &Context,
        replicas: &Replicas,
        survey: &Survey,
        busy: f64,
    ) -> Vec<Change> {
        self.awaits_store = false;
        let (map, now) = (&context.map, context.now());
        let (autopilot, limits) = (map.settings().autopilot, map.limits());
        let was_filling = map.member(context.me).is_some_and(|me| me.room.filling);
        let needed = if was_filling { FREE_PERCENT.1 } else { FREE_PERCENT.0 };
        let filling = autopilot.is_on()
            && (survey.free_bytes < survey.disk_bytes / 100 * needed
                || context.node.headroom < Headroom::Ample);
        let mut changes =
            Vec::from_iter((filling != was_filling).then_some(Change::Filling(context.me, filling)));
        changes.extend(condition::disk_news(context, survey, filling));

        for (&id, reading) in &mut self.readings {
            let unchanged = |range: &&Arc<Range>| {
                range.span == reading.span && range.step().is_none() && range.replicas().contains(&context.me)
            };
            let Some(range) = map.range(id).filter(unchanged) else { continue };
            let size = survey.sizes.iter().find(|size| size.span == reading.span);
            reading.gauge.usage.bytes = size.map_or(reading.gauge.usage.bytes, |size| size.bytes);
            let (known, usage, replica) = (map.gauge(id), reading.gauge.usage, replicas.get(id));
            let is_narrow = limits.is_narrow(map, range, usage);
            reading.narrow_since = is_narrow.then(|| reading.narrow_since.unwrap_or(now));
            // A split or a merge would wait for such an attempt, and no repair of the range could begin until then.
            let is_stuck = || replica.has_attempt_older_than(context, context.timing.gossip * PERIODS);
            let long_enough = |since| known.dormant || now - since >= autopilot.merge_after;
            reading.gauge.dormant =
                autopilot.merge && reading.narrow_since.is_some_and(long_enough) && !is_stuck();
            let part =
                known.usage.load as f64 / map.usage(context.me).load.max(known.usage.load).max(1) as f64;
            let cut = reading.choose_cut(context, replica, size, &limits, busy * part);
            let is_overdue = usage.bytes / 2 > limits.bytes_max;
            let cut = cut.filter(|_| (is_overdue || has_ready_replicas(context, range)) && !is_stuck());

            let (current, gauge) = (range.current[0].id, reading.gauge);
            let capacity = range.replicas().iter().filter_map(|&node| map.member(node)?.room.capacity).min();
            changes
                .extend(autopilot.is_news(known, gauge, capacity).then_some(Change::Gauge(current, gauge)));
            changes.extend(cut.filter(|_| autopilot.split).map(|key| Change::Divide(current, key)));
        }
        changes
    }
}

impl Reading {
    /// The load is smoothed, so that a burst of a few seconds neither splits nor moves anything. A guess
    /// is replaced outright, since the half of a split that holds only old rows has no load at all.
    fn advanced(mut self, applied: u64, now: Instant, period: Duration) -> Self {
        if now - self.at < period * PERIODS {
            return self;
        }
        let past = if self.gauge.guessed { Duration::ZERO } else { period * SMOOTHING_PERIODS };
        let count = self.rate * past.as_secs_f64() + (applied - self.applied) as f64;
        self.rate = count / (past + (now - self.at)).max(Duration::from_micros(1)).as_secs_f64();
        if (self.rate - self.gauge.usage.load as f64).abs() > ROUNDING_MAX {
            self.gauge.usage.load = self.rate.round() as u64;
        }
        self.gauge.guessed = false;
        Self { applied, at: now, ..self }
    }

    /// Where to split the range, if it is over a limit. Notes in the gauge when no cut would help.
    fn choose_cut(
        &mut self,
        context: &Context,
        replica: &Replica,
        size: Option<&Size>,
        limits: &Limits,
        thread_share: f64,
    ) -> Option<Key> {
        let Gauge { usage, guessed, indivisible, .. } = self.gauge;
        self.surveys_over =
            if usage.bytes > limits.split.bytes { self.surveys_over.saturating_add(1) } else { 0 };
        let (large, hot) =
            (usage.bytes > limits.bytes_max, limits.is_too_busy(usage.load, thread_share) && !guessed);
        let is_due = large || self.surveys_over >= SURVEYS_OVER_MIN;
        let (earlier, newest) = std::mem::take(&mut self.sample);
        if is_due || hot {
            let extents =
                replica.records().extents_after(&context.journal, newest).take(EXTENTS_SAMPLED).collect();
            self.sample = (Sample(extents), replica.records().newest_attempt());
        }
        let later = &self.sample.0;
        let (measured, sampled) =
            (large && size.is_some(), hot && !earlier.0.is_empty() && !later.0.is_empty());
        let cut = size.filter(|_| is_due).and_then(|size| cut::by_bytes(&size.cuts, later));
        let cut = cut.or_else(|| sampled.then(|| cut::by_load(&earlier, later))?);
        // A verdict stands until there is new evidence.
        self.gauge.indivisible = match cut {
            None if large && (measured || indivisible == Some(Indivisible::Bytes)) => {
                Some(Indivisible::Bytes)
            }
            None if hot && (sampled || indivisible == Some(Indivisible::Load)) => Some(Indivisible::Load),
            _ => None,
        };
        cut
    }
}

/// A replica that misses a split cannot replay what follows it, and must copy both halves instead.
fn has_ready_replicas(context: &Context, range: &Range) -> bool {
    range.replicas().iter().all(|&node| {
        let is_ready = |member: &Arc<Member>| !member.is_away() && !member.room.condition.lacks_memory;
        context.map.member(node).is_some_and(is_ready) && !context.is_absent(node)
    })
}

/// The first replica that is up, counting from a different one for each range.
fn surveyor(map: &Map, range: &Range) -> Option<NodeId> {
    let replicas = range.replicas();
    let in_turn = replicas.iter().cycle().skip(range.id.0 as usize % replicas.len()).take(replicas.len());
    let is_up = |node| map.is_present(node) && map.member(node).is_some_and(|one| one.health == Health::Up);
    in_turn.copied().find(|&node| is_up(node)).filter(|_| !range.is_system())
}
