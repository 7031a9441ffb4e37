//! The loads that need neither a search nor a wait, which are nearly all those of a transfer.
//!
//! A balance is among the recent values. A new request's outcome is nowhere, as the buffers' filters and
//! the tables' times show. Answering these costs less than waking a thread to do it.

use parking_lot::RwLockReadGuard;
use tessera_model::CellView;

use super::recent::Recent;
use super::{Buffers, Rows};
use crate::cell::{Family, KeyHash, RowView};
use crate::tables::Times;

/// Keep it only for the loads of one turn, since the end of a drain waits for it.
pub struct CachedRows<'a> {
    recent: RwLockReadGuard<'a, Recent>,
    /// Not a clone, whose holder might be the one to free a drained buffer.
    buffers: RwLockReadGuard<'a, Buffers>,
    /// An outcome is noted here before its buffer goes, or its copy is installed.
    times: RwLockReadGuard<'a, Times>,
}

impl<'a> CachedRows<'a> {
    /// `None` if another thread is changing any of these.
    pub(crate) fn at(rows: &'a Rows) -> Option<Self> {
        Some(Self {
            recent: rows.recent.try_read()?,
            buffers: rows.buffers.try_read()?,
            times: rows.tables.times.try_read()?,
        })
    }

    /// Call it for many cells before loading any, so that their misses of the processor's cache overlap.
    pub fn warm(&self, cell: CellView) {
        match Family::of(cell) {
            Family::Short | Family::Long => self.recent.warm(KeyHash::of_cell(cell)),
            Family::Outcomes => self.buffers.iter().for_each(|buffer| buffer.warm(KeyHash::of_cell(cell))),
        }
    }

    /// Lends the cell's row, if it has one, to `take`. `None` if it takes a search to tell.
    pub fn load<T>(&self, cell: CellView, take: impl FnOnce(Option<RowView>) -> T) -> Option<T> {
        match cell {
            CellView::Value(key) => self.recent.row(key, |row| take(Some(row))),
            CellView::Outcome(_, uuid) => {
                let may_be_buffered =
                    self.buffers.iter().any(|buffer| buffer.may_hold(KeyHash::of_cell(cell)));
                (!may_be_buffered && !self.times.may_hold(uuid.time())).then(|| take(None))
            }
        }
    }
}
