//! C4: how much of a straggler's change log a copy leaves intact.
//!
//! A copy brings writes that no log entry shows. While an attempt is stuck, no mark passes it, so all that was logged since would
//! count for nothing. But below the floors that the replica has reached, only their exceptions can be missing. Those that the copy lacks too
//! will be applied here, and logged. The copy brings the writes of the others (`late_effects.rs`), which are logged before it.
//! A replica that has missed the end of a generation goes by the floors that its stale rows had reached.
//!
//! A voter that takes a copy waits until a quorum has reached its end, and its old stretch counts once its sums are proved.
//! The others keep the writes of former exceptions while a holder lacks them, through any change of the range. A learner
//! that waits for the others' marks gives up only on replicas that are absent, convicted or far behind.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::{CellView, Key, Row, Timestamp};

use super::Holdings;
use crate::context::Context;
use crate::format::attempt::{Effect, ShareId};
use crate::format::backup::Intact;
use crate::format::disk::Writes;
use crate::format::frontier::Frontier;
use crate::format::message::History;
use crate::replica::executor::Executor;
use crate::replica::late_effects::LateEffects;

/// What becomes an [`Intact`] once some rows are loaded.
pub(super) struct Draft {
    until: Timestamp,
    /// The keys that the exceptions below that will add to.
    tallied: BTreeSet<Key>,
    /// The writes of those that the copy has, with another replica's sums.
    late: Vec<Writes>,
}

impl Draft {
    /// For a whole copy that replaces sound `rows`, however stale. `None` unless it says more than the marks have.
    pub fn of(
        context: &Context,
        ours: Holdings,
        (rows, reached_until): (&Frontier, Timestamp),
        copy: &History,
        remembered: &[Effect],
        late: &LateEffects,
    ) -> Option<Self> {
        context.map.archive()?;
        if ours.group.is_system() {
            return None;
        }
        let remembered = BTreeMap::from_iter(remembered.iter().map(|effect| (effect.id, &effect.writes)));
        let is_over =
            |id: ShareId| copy.range.generation(id.generation).is_none() || copy.progress.reached.covers(id);
        let bounds = rows.floors().flat_map(|(_, floors)| floors.iter().map(|(_, floor)| floor.bound));
        let mut draft =
            Self { until: bounds.min()?.max(reached_until), tallied: BTreeSet::new(), late: Vec::new() };
        let is_lacked = |&id: &ShareId| !ours.group.is_open(id.generation) || !ours.has_applied(id);
        for (span, floors) in rows.floors() {
            for id in floors.exceptions().filter(is_lacked) {
                if let Some(writes) = remembered.get(&id).copied().or(late.get(id)) {
                    draft.late.push(writes.within(span));
                    continue;
                }
                match ours.records.unfinished_record(id).and_then(|record| record.share()) {
                    Some(share) if !is_over(id) => {
                        let tallies = share.body.tallies(share.body.cells().count());
                        let cells = share.body.cells().zip(tallies).filter(|(_, tally)| tally.is_some());
                        draft.tallied.extend(cells.map(|((cell, _), _)| Key::new(cell.key())));
                    }
                    // It would be remembered, had it been valid.
                    _ if copy.progress.reached.covers(id) && !copy.progress.forgotten.covers(id) => {}
                    _ => draft.until = draft.until.min(id.attempt.time),
                }
            }
        }
        (draft.until > ours.floors.resolved(ours.group)).then_some(draft)
    }

    /// `None` until the rows are loaded.
    pub fn finish(self, context: &mut Context, ours: Holdings, executor: &mut Executor) -> Option<Intact> {
        let Self { mut until, tallied, mut late } = self;
        let cells =
            tallied.iter().map(|key| CellView::Value(key)).chain(late.iter().flat_map(Writes::tallied));
        executor.fetch(context, ours.group.id(), cells).then_some(())?;
        let mut row = |written: &BTreeMap<Key, Option<Row>>, key: &[u8]| {
            let old = || executor.fetched_row(context, CellView::Value(key));
            written.get(&Key::new(key)).cloned().unwrap_or_else(old)
        };
        let version = |writes: &Writes| writes.by_transaction().next().map(|(version, _)| version);
        late.sort_by_cached_key(version);
        let (mut all, mut written) = (Writes::default(), BTreeMap::new());
        for mut writes in late {
            if !writes.add_up(|cell| Some(row(&written, cell.key()))).is_empty() {
                until = until.min(version(&writes).unwrap_or_default().at);
            }
            let values = writes.iter().filter(|write| matches!(write.cell, CellView::Value(_)));
            written.extend(values.map(|write| (Key::new(write.cell.key()), write.row())));
            all.append(&writes);
        }
        let integer = |row: Option<Row>| {
            row.as_ref().and_then(Row::added_to).map_or(Some(0), |row| row.value.integer())
        };
        let sum = |key: Key| Some((integer(row(&written, &key))?, key));
        let sums = tallied.into_iter().filter_map(sum).map(|(sum, key)| (key, sum)).collect();
        Some(Intact { until, late: all, sums })
    }
}
