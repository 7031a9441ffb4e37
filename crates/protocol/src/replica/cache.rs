//! The rows that a replica has lately used, and those that the store does not have yet.
//!
//! Rows live in two tables. When the young one is full, the old one is dropped whole and the young
//! one takes its place; a row that is used again moves back. So a hot balance is never read from
//! the store, and there is no bookkeeping for each row.

use smallvec::SmallVec;

use super::Replica;
use crate::attempt::{Cells, OVERHEAD_BYTES, ShareId};
use crate::context::{Context, Reading};
use crate::disk::ReadId;
use crate::{Cell, HashMap, Position, RangeId, Row, Version};

/// Larger tables would take too long to drop at once.
const TABLE_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Cache {
    young: Table,
    old: Table,
    loading: HashMap<Cell, Load>,
}

#[derive(Default)]
struct Table {
    rows: HashMap<Cell, Option<Row>>,
    bytes: usize,
    /// It may be dropped once the store has come this far.
    dirty_until: Position,
}

struct Load {
    id: ReadId,
    waiters: SmallVec<[ShareId; 1]>,
}

impl Table {
    fn insert(&mut self, cell: Cell, row: Option<Row>) {
        self.bytes += 4 * OVERHEAD_BYTES + cell.key().len() + row.as_ref().map_or(0, |row| row.value.len());
        self.rows.insert(cell, row);
    }
}

impl Cache {
    /// The cell's content, or else `None`, and `waiter` runs again once it is loaded.
    pub fn get(
        &mut self,
        context: &mut Context,
        range: RangeId,
        cell: &Cell,
        waiter: Option<ShareId>,
    ) -> Option<&Option<Row>> {
        if !self.young.rows.contains_key(cell) {
            let Some((cell, row)) = self.old.rows.remove_entry(cell) else {
                let load = self.loading.entry(cell.clone()).or_insert_with(|| {
                    let id = context.begin_read(range, Reading::Load(cell.clone()));
                    context.loads.push((id, cell.clone()));
                    Load { id, waiters: SmallVec::new() }
                });
                load.waiters.extend(waiter.filter(|waiter| load.waiters.last() != Some(waiter)));
                return None;
            };
            self.young.insert(cell, row);
        }
        self.young.rows.get(cell)
    }

    /// Takes writes that are in the journal at `position`, and adds the waiters for them to `woken`.
    pub fn write(&mut self, cells: &Cells, version: Version, position: Position, woken: &mut Vec<ShareId>) {
        for (cell, value) in cells.iter() {
            if !self.loading.is_empty() {
                woken.extend(self.loading.remove(cell).into_iter().flat_map(|overtaken| overtaken.waiters));
            }
            self.young.insert(cell.clone(), value.clone().map(|value| Row { value, version }));
        }
        self.young.dirty_until = position;
    }

    /// Called only when all who were woken have run, so that a loaded row is used before it goes.
    pub fn age(&mut self, context: &Context) {
        let budget = (context.limits.cache_bytes / 2 / context.replica_count).min(TABLE_BYTES_MAX);
        if self.young.bytes > budget && self.old.dirty_until <= context.journal.stored() {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.rows.clear();
            self.young.rows.shrink_to(self.old.rows.len());
            self.young.bytes = 0;
        }
    }
}

impl Replica {
    pub(super) fn on_loaded(&mut self, id: ReadId, cell: Cell, row: Option<Row>) {
        // A write may have overtaken the load, or a copy replaced the cache.
        if let std::collections::hash_map::Entry::Occupied(entry) = self.cache.loading.entry(cell)
            && entry.get().id == id
        {
            let (cell, load) = entry.remove_entry();
            self.cache.young.insert(cell, row);
            self.queues.runnable.extend(load.waiters);
        }
    }

    /// Has the attempt's rows read while it is being decided.
    pub(super) fn prefetch(&mut self, context: &mut Context, id: ShareId) {
        if let Some(work) = self.records[&id].work.as_ref().filter(|_| self.can_read(context)) {
            for touch in work.touches.iter().filter(|touch| touch.reads) {
                self.cache.get(context, self.range.id, &touch.cell, None);
            }
        }
    }

    pub(super) fn can_read(&self, context: &Context) -> bool {
        self.is_current() && self.readable_at <= context.journal.stored()
    }
}
