//! C4: what attempts that were stuck have written in the end, kept for the change logs of the holders that missed it.
//!
//! A straggler's log has waited for such an attempt since it began, perhaps for hours. If the attempt then comes with a copy, the
//! log needs its writes, or none of that time counts (`catch_up/intact.rs`). The others have forgotten it by then, and their
//! backlogs are gone. An attempt that was never an exception costs a straggler's log only its last moments.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::{AttemptId, Timestamp};

use super::Replica;
use crate::context::Context;
use crate::context::journal::Fact;
use crate::format::attempt::ShareId;
use crate::format::disk::Writes;
use crate::format::floor::Floors;
use crate::format::message::Progress;

/// A replica keeps as much as this many chunks of a copy, which is about 20,000 payments.
const CHUNKS_MAX: usize = 8;

/// An attempt that was invalid has no writes.
#[derive(Default)]
pub(super) struct LateEffects {
    /// Each has all the writes of its share, although the range may have been split since.
    writes: BTreeMap<ShareId, Writes>,
    /// No holder reaches this in the current generations without all those that are retired. It is set when first needed.
    retired_by: Option<Timestamp>,
    /// For the replica's own log: it has all writes below this, but for the exceptions of its floors. Those no longer show that
    /// once the range has a generation with no floor.
    pub reached_until: Timestamp,
}

impl LateEffects {
    pub fn get(&self, id: ShareId) -> Option<&Writes> {
        self.writes.get(&id)
    }

    pub fn extend(&mut self, effects: Vec<(ShareId, Writes)>) {
        self.writes.extend(effects);
    }

    /// Each has about so many bytes.
    pub fn parts(&self, bytes: usize) -> impl Iterator<Item = Vec<(ShareId, Writes)>> + use<> {
        let all = Vec::from_iter(self.writes.iter().map(|(&id, writes)| (id, writes.clone())));
        crate::bundles(all, bytes, |(_, writes)| writes.weight()).into_iter().filter(|part| !part.is_empty())
    }

    pub fn attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.writes.keys().map(|id| id.attempt)
    }
}

impl Replica {
    fn is_missed_by_a_log(&self, context: &Context, id: ShareId) -> bool {
        let has_it = |Progress { reached, .. }: &Progress| match self.group.is_open(id.generation) {
            true => reached.covers(id),
            false => self.executor.late_effects.retired_by.is_some_and(|time| {
                self.group.range.current.iter().all(|open| reached.of(open.id).bound > time)
            }),
        };
        self.keeps_a_log(context) && self.floors.reports().any(|(node, it)| node != context.me && !has_it(it))
    }

    /// The replica is about to forget these floors.
    pub(super) fn keep_late_effects(&mut self, context: &mut Context, target: &Floors) {
        if !context.map.version().has_late_effects() || !self.keeps_a_log(context) {
            return;
        }
        let (forgotten, reported) =
            (self.floors.forgotten(), self.floors.reports().map(|(_, it)| &it.reached));
        let mut ids = BTreeSet::from_iter(reported.chain([forgotten]).flat_map(Floors::exceptions));
        ids.retain(|&id| target.covers(id) && !forgotten.covers(id) && self.is_missed_by_a_log(context, id));
        if ids.is_empty() {
            return;
        }
        let kept = self.executor.late_effects.writes.values().map(Writes::weight).sum();
        let mut room = (CHUNKS_MAX * context.limits.chunk_bytes).saturating_sub(kept);
        let late = Vec::from_iter(ids.into_iter().map_while(|id| {
            let effect = self.records.view(&context.journal, id).and_then(|record| record.effect());
            let writes = effect.map(|effect| effect.writes).unwrap_or_default();
            room = room.checked_sub(writes.weight())?;
            Some((id, writes))
        }));
        if !late.is_empty() {
            context.write(Fact::LateEffects(self.group.id(), late.clone()));
            self.executor.late_effects.extend(late);
        }
    }

    /// A replay may bring them back, until the holders have reported again.
    pub(super) fn drop_needless_late_effects(&mut self, context: &Context) {
        let mut writes = std::mem::take(&mut self.executor.late_effects.writes);
        if !writes.is_empty() && self.executor.late_effects.retired_by.is_none() {
            let fences = self.group.range.current.iter().map(|open| self.acceptor.fence(open.id).bound);
            let time = fences.fold(self.unwritten().max(context.clock.time()), Ord::max);
            self.executor.late_effects.retired_by = Some(time);
        }
        writes.retain(|&id, _| self.is_missed_by_a_log(context, id));
        self.executor.late_effects.writes = writes;
    }

    /// Call it before the range changes.
    pub(super) fn end_generations(&mut self) {
        let bounds = self.group.range.generations().map(|open| self.floors.reached().of(open.id).bound);
        let late = &mut self.executor.late_effects;
        // Once it has missed the end of a generation, the floors of the later ones say nothing of that one's writes.
        if self.catch_up.is_filled_but_for_holes() {
            late.reached_until = bounds.min().unwrap_or_default().max(late.reached_until);
        }
        late.retired_by = None;
    }

    pub(super) fn inherit_late_effects(&mut self, former: &mut [&mut Box<Replica>]) {
        former.iter_mut().for_each(|old| old.end_generations());
        let all = || former.iter().map(|old| &old.executor.late_effects);
        let late = &mut self.executor.late_effects;
        late.writes = all().flat_map(|it| it.writes.clone()).collect();
        late.reached_until = all().map(|it| it.reached_until).min().unwrap_or_default();
    }

    /// After a checkpoint or an install.
    pub(super) fn repeat_late_effects(&self, context: &mut Context) {
        let until = self.executor.late_effects.reached_until;
        let is_news = until > self.floors.reached().first_uncovered(&self.group.range);
        if is_news && context.map.version().has_late_effects() && self.keeps_a_log(context) {
            context.write(Fact::ReachedUntil(self.group.id(), until));
        }
        for late in self.executor.late_effects.parts(context.limits.chunk_bytes) {
            context.journal.repeat(context.now(), &Fact::LateEffects(self.group.id(), late));
        }
    }
}
