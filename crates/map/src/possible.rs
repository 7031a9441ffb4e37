//! Telling the maps that a sound node may write from those that are only well formed.
//!
//! All other code takes these rules for granted, so a peer's map or delta is checked once, before it is adopted. What a
//! node has stored is not checked again. A lie that keeps the rules passes.

use std::ops::Bound::{Excluded, Unbounded};

use tessera_model::{Key, Span};

use crate::{Delta, Destination, Edit, Gauge, Generation, Header, HotKey, Map, Move, Range, Step, Usage};

/// Counting by ones never gets from here to the end of the numbers.
const COUNT_MAX: u64 = 1 << 62;
const SMALL_COUNT_MAX: u32 = 1 << 31;

impl Map {
    /// It takes time in proportion to the map's size.
    pub fn is_possible(&self) -> bool {
        self.has_possible_outline()
            && self.members().all(|member| member.id <= self.last_node())
            && self
                .ranges()
                .all(|range| range.is_well_shaped() && self.fits(range) && self.is_continued(range))
    }

    /// The same as [`Map::advance`], but only to a map that is possible, given that this one is. It costs only what the delta touches.
    pub fn advance_if_possible(&self, delta: &Delta) -> Option<Map> {
        let mut next = self.begin_next(delta).filter(|_| delta.header.counts_on_from(&self.header))?;
        for edit in &delta.edits {
            next.can_index(edit).then(|| next.edit(edit))?;
        }
        let is_sound_after = |edit: &Edit| match edit {
            Edit::PutMember(member) => member.id <= next.last_node(),
            Edit::RemoveMember(id) => next.member(*id).is_some() || next.held_by(*id).next().is_none(),
            Edit::PutRange(_) | Edit::RemoveRange(_) | Edit::PutRemoval(..) | Edit::PutGauge(..) => true,
        };
        let is_in_place = |id| {
            let mut starts = [self, &next].into_iter().filter_map(|map| Some(&map.range(id)?.span.start));
            next.range(id).is_none_or(|range| next.fits(range)) && starts.all(|start| next.is_tiled_at(start))
        };
        (next.has_possible_outline()
            && delta.edits.iter().all(is_sound_after)
            && delta.range_ids().all(is_in_place))
        .then_some(next)
    }

    fn has_possible_outline(&self) -> bool {
        let Header { epoch, settings, removals, last_node, last_range, last_generation, .. } = &self.header;
        let Usage { bytes, load } = settings.autopilot.range_max;
        [epoch.0, *removals, last_range.0, last_generation.0].iter().all(|&count| count <= COUNT_MAX)
            && last_node.0 <= SMALL_COUNT_MAX
            && (1..=5).contains(&settings.replicas)
            && settings.copy_bytes_per_second.min(bytes).min(load) > 0
            && self.archive().is_none_or(|archive| Destination::TICKS.contains(&archive.destination.tick))
            && HotKey::are_possible(self.hot_keys())
            && self.ranges.contains_key(&Span::data().start)
    }

    /// Whether the edit leaves the indexes and the totals true.
    fn can_index(&self, edit: &Edit) -> bool {
        let adds_up = |Gauge { usage, .. }: Gauge| {
            let total = self.census.total;
            total.bytes.checked_add(usage.bytes).and(total.load.checked_add(usage.load)).is_some()
        };
        match edit {
            Edit::PutRange(range) => {
                let is_free = |open: &Generation| {
                    self.by_generation.get(&open.id).is_none_or(|it| it.range == range.id)
                };
                range.is_well_shaped()
                    && self.ranges.get(&range.span.start).is_none_or(|other| other.id == range.id)
                    && range.generations().all(is_free)
                    && adds_up(self.gauge(range.id))
            }
            Edit::PutGauge(_, gauge) => adds_up(*gauge),
            Edit::PutMember(_) | Edit::RemoveMember(_) | Edit::RemoveRange(_) | Edit::PutRemoval(..) => true,
        }
    }

    /// Whether the range's ids are its own, and its holders are members.
    fn fits(&self, range: &Range) -> bool {
        let is_ours = |open: &Generation| {
            open.id <= self.header.last_generation
                && self.by_generation.get(&open.id).is_some_and(|electorate| electorate.range == range.id)
        };
        range.id <= self.header.last_range
            && range.generations().all(is_ours)
            && range.holders().iter().all(|&node| self.member(node).is_some())
    }

    /// Whether the next range starts where this one ends. The last is the system range.
    fn is_continued(&self, range: &Range) -> bool {
        match self.ranges.range::<_, Key>((Excluded(&range.span.start), Unbounded)).next() {
            Some((start, _)) => *start == range.span.end,
            None => range.span == Span::system(),
        }
    }

    /// Whether the ranges just before and at the key are continued.
    fn is_tiled_at(&self, key: &Key) -> bool {
        self.ranges.range::<_, Key>(..=key).rev().take(2).all(|(_, range)| self.is_continued(range))
    }
}

impl Header {
    /// No id is given twice.
    fn counts_on_from(&self, earlier: &Self) -> bool {
        self.cluster == earlier.cluster
            && self.last_node >= earlier.last_node
            && self.last_range >= earlier.last_range
            && self.last_generation >= earlier.last_generation
    }
}

impl Range {
    fn is_well_shaped(&self) -> bool {
        let is_tiled_by = |all: &[Generation]| {
            let end = all.iter().try_fold(&self.span.start, |edge, Generation { span, .. }| {
                (span.start == *edge && !span.is_empty()).then_some(&span.end)
            });
            end == Some(&self.span.end)
        };
        let has_sets = |open: &Generation| {
            (1..=2).contains(&open.sets.len())
                && open.sets.iter().all(|set| !set.is_empty() && set.is_sorted_by(|a, b| a < b))
        };
        let is_unique =
            |open: &Generation| self.generations().filter(|other| other.id == open.id).count() == 1;
        let has_step = || match self.step() {
            None => self.current[0].sets.len() == 1,
            Some(Step::Copying) => self.current[0].sets.len() == 1 && self.learners().next().is_some(),
            Some(Step::Joint | Step::New) => self.movement.is_some(),
            Some(Step::Splitting | Step::Merging) => self.movement.is_none(),
        };
        let has_ends = |it: &Move| {
            it.leavers().chain(it.newcomers()).all(|end| self.holders().contains(&end))
                && it.pair.is_none_or(|pair| it.from.xor(it.to).is_some_and(|first| first != pair.second))
        };
        matches!((self.closing.len(), self.current.len()), (0..=2, 1) | (1, 2))
            && is_tiled_by(&self.current)
            && (self.closing.is_empty() || is_tiled_by(&self.closing))
            && self.generations().all(|open| has_sets(open) && is_unique(open))
            && has_step()
            && self.movement.as_ref().is_none_or(has_ends)
            && self.aborted_moves.round() <= SMALL_COUNT_MAX
    }
}
