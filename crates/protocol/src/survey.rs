//! Measuring a node's own ranges for the autopilot.
//!
//! One replica of each range reads its size from the store and its load from a counter, so nothing
//! is added to a transaction's path. It speaks up only when the map has become wrong, or the range
//! should be split.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::disk::{Headroom, ReadWork, Survey};
use crate::map::{Change, Gauge, Health, Map, Range, Usage};
use crate::replica::Replicas;
use crate::{Instant, Key, NodeId, RangeId, Span};

/// Surveys are this many gossip periods apart.
pub(crate) const PERIODS: u32 = 4;
/// A node is filling up when less than the first share of its disk is free, until the second is.
const FREE_PERCENT: (u8, u8) = (10, 15);
const EXTENTS_SAMPLED: usize = 128;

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
    usage: Usage,
    small_and_cold_since: Option<Instant>,
}

impl Surveyor {
    /// Takes the loads, and asks the store about the ranges that were used, and about one other.
    pub fn begin(&mut self, context: &mut Context, replicas: &Replicas) {
        let (map, now) = (context.map.clone(), context.now());
        let autopilot = map.settings().autopilot;
        let wanted = autopilot.is_on() || map.member(context.me).is_some_and(|me| me.filling);
        if !wanted || self.awaits_store || now < self.due_at {
            return;
        }
        let (mut former, mut spans, mut idle) = (std::mem::take(&mut self.readings), vec![], vec![]);
        for range in map.held_by(context.me).filter(|range| surveyor(&map, range) == Some(context.me)) {
            let Some(applied) = replicas.get(range.id).applied_so_far() else { continue };
            let last =
                former.remove(&range.id).filter(|last| last.span == range.span && last.applied <= applied);
            let used = last.as_ref().is_none_or(|last| last.applied < applied);
            if used { &mut spans } else { &mut idle }.push(range.span.clone());
            let reading = match last {
                Some(last) => last.advanced(applied, now),
                None => {
                    let (span, usage) = (range.span.clone(), map.gauge(range.id).usage);
                    Reading { span, applied, at: now, usage, small_and_cold_since: None }
                }
            };
            self.readings.insert(range.id, reading);
        }
        spans.extend(context.random.choice(idle));
        context.output.reads.push(ReadWork::Survey { spans, halve_above: autopilot.range_max.bytes });
        self.due_at = now + context.timing.gossip * PERIODS;
        self.awaits_store = true;
    }

    /// What the map should be told.
    pub fn finish(&mut self, context: &Context, replicas: &Replicas, survey: &Survey) -> Vec<Change> {
        self.awaits_store = false;
        let (map, now) = (&context.map, context.now());
        let autopilot = map.settings().autopilot;
        let was_filling = map.member(context.me).is_some_and(|me| me.filling);
        let needed = if was_filling { FREE_PERCENT.1 } else { FREE_PERCENT.0 };
        let filling =
            autopilot.is_on() && (survey.free_percent < needed || context.headroom < Headroom::Ample);
        let mut changes =
            Vec::from_iter((filling != was_filling).then_some(Change::Filling(context.me, filling)));

        for (&id, reading) in &mut self.readings {
            let unchanged = |range: &&std::sync::Arc<Range>| {
                range.span == reading.span && range.step().is_none() && range.replicas().contains(&context.me)
            };
            let Some(range) = map.range(id).filter(unchanged) else { continue };
            let size = survey.sizes.iter().find(|size| size.span == reading.span);
            reading.usage.bytes = size.map_or(reading.usage.bytes, |size| size.bytes);
            let (known, usage) = (map.gauge(id), reading.usage);
            reading.small_and_cold_since =
                autopilot.is_small_and_cold(usage).then(|| reading.small_and_cold_since.unwrap_or(now));
            let long_enough = |since| known.dormant || now - since >= autopilot.merge_after;
            let gauge = Gauge {
                usage,
                dormant: autopilot.merge && reading.small_and_cold_since.is_some_and(long_enough),
            };
            changes
                .extend(autopilot.is_news(known, gauge).then_some(Change::Gauge(range.current[0].id, gauge)));

            let hot = || usage.load > autopilot.range_max.load;
            let by_load = || busiest_cut(replicas.get(id).recent_extents().take(EXTENTS_SAMPLED).collect());
            if autopilot.split {
                let cut = size.and_then(|size| size.middle.clone()).or_else(|| hot().then(by_load)?);
                changes.extend(cut.map(|key| Change::Divide(range.current[0].id, key)));
            }
        }
        changes
    }
}

impl Reading {
    /// The load is smoothed, so that a burst of a few seconds neither splits nor moves anything.
    fn advanced(self, applied: u64, now: Instant) -> Self {
        let rate = (applied - self.applied) * 1_000_000 / (now - self.at).as_micros().max(1) as u64;
        let usage = Usage { load: (3 * self.usage.load + rate) / 4, ..self.usage };
        Self { applied, at: now, usage, ..self }
    }
}

/// The first replica that is up, counting from a different one for each range.
fn surveyor(map: &Map, range: &Range) -> Option<NodeId> {
    let replicas = range.replicas();
    let in_turn = replicas.iter().cycle().skip(range.id.0 as usize % replicas.len()).take(replicas.len());
    let is_up = |node| map.is_present(node) && map.member(node).is_some_and(|one| one.health == Health::Up);
    in_turn.copied().find(|&node| is_up(node)).filter(|_| !range.is_system())
}

/// The key that leaves the most attempts wholly on its quieter side, if that is an eighth or more.
/// So a hot key is not parted from the rows that are written with it. Each candidate is the shortest
/// key between two attempts' first keys.
fn busiest_cut(mut extents: Vec<(Key, Key)>) -> Option<Key> {
    extents.sort_unstable();
    let distinct = extents.windows(2).filter(|pair| pair[0].0 < pair[1].0);
    let cuts = distinct.map(|pair| {
        let (low, high) = (&pair[0].0, &pair[1].0);
        Key::new(&high[..=low.iter().zip(high.iter()).take_while(|(a, b)| a == b).count()])
    });
    let quieter_side = |cut: &Key| {
        let left = extents.iter().filter(|(_, last)| last < cut).count();
        left.min(extents.iter().filter(|(first, _)| first >= cut).count())
    };
    cuts.max_by_key(quieter_side).filter(|cut| quieter_side(cut) * 8 >= extents.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(extents: &[(&str, &str)]) -> Option<Key> {
        busiest_cut(extents.iter().map(|(first, last)| (Key::new(first), Key::new(last))).collect())
    }

    #[test]
    fn a_cut_is_short_and_falls_between_accounts() {
        let accounts =
            [("a/100", "a/100/x"), ("a/150", "a/150/y"), ("a/270", "a/270/z"), ("a/290", "a/290/w")];
        assert_eq!(cut(&accounts), Some(Key::new("a/2")));
    }

    #[test]
    fn a_hot_account_is_not_cut_from_its_ledger() {
        assert_eq!(cut(&[("a/7", "a/7/x"), ("a/7", "a/7/y"), ("a/7", "a/7/z"), ("a/1", "a/7/w")]), None);
    }
}
