//! C4: how much of a straggler's change log a copy leaves intact.
//!
//! A copy brings writes that no log entry shows. While an attempt is stuck, no mark passes it, so all that was logged since would
//! count for nothing. But below the floors that the replica has reached, only their exceptions can be missing. Those that the copy lacks too
//! will be applied here, and logged.

use std::collections::BTreeSet;

use tessera_model::{CellView, Key, Timestamp};

use super::Holdings;
use crate::context::Context;
use crate::format::attempt::{Effect, ShareId};
use crate::format::backup::Intact;
use crate::format::message::History;
use crate::replica::executor::Executor;

/// What becomes an [`Intact`] once some rows are loaded.
pub(super) struct Draft {
    until: Timestamp,
    /// The keys that the exceptions below that will add to.
    tallied: BTreeSet<Key>,
}

impl Draft {
    /// For a whole copy that replaces sound rows. `None` unless it says more than the marks have.
    pub fn of(context: &Context, ours: Holdings, copy: &History, remembered: &[Effect]) -> Option<Self> {
        let reached = ours.floors.reached();
        context.map.archive()?;
        if ours.group.is_system() {
            return None;
        }
        let remembered = BTreeSet::from_iter(remembered.iter().map(|effect| effect.id));
        let is_in_copy = |id: ShareId| {
            copy.range.generation(id.generation).is_none()
                || copy.progress.reached.covers(id)
                || remembered.contains(&id)
        };
        let mut draft = Self { until: Timestamp::MAX, tallied: BTreeSet::new() };
        for generation in ours.group.range.generations().map(|open| open.id) {
            let floor = reached.of(generation);
            draft.until = draft.until.min(floor.bound);
            let exceptions = floor.except.iter().map(|&attempt| ShareId { generation, attempt });
            for id in exceptions.filter(|&id| !ours.has_applied(id)) {
                match ours.records.unfinished_record(id).and_then(|record| record.share()) {
                    Some(share) if !is_in_copy(id) => {
                        let tallies = share.body.tallies(share.body.cells().count());
                        let cells = share.body.cells().zip(tallies).filter(|(_, tally)| tally.is_some());
                        draft.tallied.extend(cells.map(|((cell, _), _)| Key::new(cell.key())));
                    }
                    _ => draft.until = draft.until.min(id.attempt.time),
                }
            }
        }
        (draft.until > ours.floors.resolved(ours.group)).then_some(draft)
    }

    /// `None` until the rows are loaded.
    pub fn finish(self, context: &mut Context, ours: Holdings, executor: &mut Executor) -> Option<Intact> {
        let cells = self.tallied.iter().map(|key| CellView::Value(key));
        executor.fetch(context, ours.group.id(), cells).then_some(())?;
        let sum = |key: Key| {
            let row = executor.fetched_row(context, CellView::Value(&key));
            Some((key, row.map_or(Some(0), |row| row.value.integer())?))
        };
        Some(Intact { until: self.until, sums: self.tallied.into_iter().filter_map(sum).collect() })
    }
}
