//! C4: what attempts that were stuck have written in the end, kept for the change logs of the holders that missed it.
//!
//! A straggler's log has waited for such an attempt since it began, perhaps for hours. If the attempt then comes with a copy, the
//! log needs its writes, or none of that time counts (`catch_up/intact.rs`). The others have forgotten it by then, and their
//! backlogs are gone. An attempt that was never an exception costs a straggler's log only its last moments.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::AttemptId;

use super::Replica;
use crate::context::Context;
use crate::context::journal::Fact;
use crate::format::attempt::ShareId;
use crate::format::disk::Writes;
use crate::format::floor::Floors;

/// A replica keeps as much as this many chunks of a copy, which is about 20,000 payments.
const CHUNKS_MAX: usize = 8;

/// An attempt that was invalid has no writes.
#[derive(Default)]
pub(super) struct LateEffects(BTreeMap<ShareId, Writes>);

impl LateEffects {
    pub fn get(&self, id: ShareId) -> Option<&Writes> {
        self.0.get(&id)
    }

    pub fn extend(&mut self, effects: Vec<(ShareId, Writes)>) {
        self.0.extend(effects);
    }

    /// Each has about so many bytes.
    pub fn parts(&self, bytes: usize) -> impl Iterator<Item = Vec<(ShareId, Writes)>> + use<> {
        let all = Vec::from_iter(self.0.iter().map(|(&id, writes)| (id, writes.clone())));
        crate::bundles(all, bytes, |(_, writes)| writes.weight()).into_iter().filter(|part| !part.is_empty())
    }

    pub fn attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.0.keys().map(|id| id.attempt)
    }
}

impl Replica {
    fn is_missed_by_a_log(&self, context: &Context, id: ShareId) -> bool {
        self.keeps_a_log(context)
            && self.group.is_open(id.generation)
            && self.floors.reports().any(|(node, report)| node != context.me && !report.reached.covers(id))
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
        let kept = self.executor.late_effects.0.values().map(Writes::weight).sum();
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
        let mut late = std::mem::take(&mut self.executor.late_effects);
        late.0.retain(|&id, _| self.is_missed_by_a_log(context, id));
        self.executor.late_effects = late;
    }

    /// After a checkpoint or an install.
    pub(super) fn repeat_late_effects(&self, context: &mut Context) {
        for late in self.executor.late_effects.parts(context.limits.chunk_bytes) {
            context.journal.repeat(context.now(), &Fact::LateEffects(self.group.id(), late));
        }
    }
}
