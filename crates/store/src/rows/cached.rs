//! The loads that need neither a search nor a wait, which are nearly all those of a transfer.
//!
//! A balance is among the recent values. A new request's outcome is nowhere, as the buffers' filters and
//! the tables' times show. Answering these costs less than waking a thread to do it.

use std::mem;

use parking_lot::RwLockReadGuard;
use tessera_model::{Cell, Row};
use tessera_protocol::disk::ReadId;

use super::recent::Recent;
use super::{Buffers, Rows};
use crate::cell::{self, Family};
use crate::tables::Times;

pub struct CachedRows<'a> {
    recent: RwLockReadGuard<'a, Recent>,
    /// Not a clone, whose holder might be the one to free a drained buffer.
    buffers: RwLockReadGuard<'a, Buffers>,
    /// An outcome is noted here before its buffer goes, or its copy is installed.
    times: RwLockReadGuard<'a, Times>,
}

impl<'a> CachedRows<'a> {
    /// `None` if another thread is changing any of these.
    pub fn at(rows: &'a Rows) -> Option<Self> {
        Some(Self {
            recent: rows.recent.try_read()?,
            buffers: rows.buffers.try_read()?,
            times: rows.tables.times.try_read()?,
        })
    }

    /// Takes out the cells that it can answer.
    pub fn load(&self, cells: &mut Vec<(ReadId, Cell)>) -> Vec<(ReadId, Option<Row>)> {
        let keys: Vec<_> = cells.iter().map(|(_, cell)| (Family::of(cell), cell::key(cell))).collect();
        let keys_of =
            |wanted| keys.iter().filter(move |(family, _)| *family == wanted).map(|(_, key)| &**key);
        self.recent.warm(keys_of(Family::Short));
        self.buffers.iter().for_each(|buffer| buffer.warm(keys_of(Family::Outcomes)));
        let rows: Vec<_> = keys.iter().map(|(family, key)| self.row(*family, key)).collect();

        let mut loaded = Vec::with_capacity(cells.len());
        for ((id, cell), row) in mem::take(cells).into_iter().zip(rows) {
            match row {
                Some(row) => loaded.push((id, row)),
                None => cells.push((id, cell)),
            }
        }
        loaded
    }

    /// `None` if it takes a search to tell.
    fn row(&self, family: Family, key: &[u8]) -> Option<Option<Row>> {
        match family {
            Family::Short => self.recent.row(key).map(Some),
            Family::Long => None,
            Family::Outcomes => {
                let may_be_buffered = self.buffers.iter().any(|buffer| buffer.may_hold(key));
                (!may_be_buffered && !self.times.may_hold(family, key)).then_some(None)
            }
        }
    }
}
