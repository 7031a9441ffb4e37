//! Gathers the writes of many batches into one for RocksDB, sorted and with each cell once.
//!
//! Sorted inserts follow nearly the same path through the memtable, and a hot balance that is
//! written fifty times is inserted once.

use std::borrow::Cow;

use rocksdb::WriteBatch;
use tessera_protocol::disk::Writes;
use tessera_protocol::{Position, Value, Version};

use crate::Error;
use crate::cell::{self, Family};
use crate::rows::Rows;

pub struct Pending<'a> {
    rows: &'a Rows,
    changes: Vec<Change<'a>>,
    /// The last batch whose edits have all been made or pushed.
    pub mark: Position,
}

struct Change<'a> {
    place: (Family, Cow<'a, [u8]>),
    version: &'a Version,
    value: Option<&'a Value>,
}

impl<'a> Pending<'a> {
    pub fn new(rows: &'a Rows, mark: Position) -> Self {
        Self { rows, changes: Vec::new(), mark }
    }

    pub fn push(&mut self, writes: &'a Writes) {
        self.changes.extend(writes.cells.iter().map(|(cell, value)| Change {
            place: (Family::of(cell), cell::key(cell)),
            version: &writes.version,
            value: value.as_ref(),
        }));
    }

    pub fn commit(&mut self) -> Result<(), Error> {
        // Newest first, so that a stable sort leaves each cell's last write at the head of its run.
        self.changes.reverse();
        self.changes.sort_by(|left, right| left.place.cmp(&right.place));
        self.changes.dedup_by(|older, newer| older.place == newer.place);

        let handles = Family::ALL.map(|family| self.rows.family(family));
        let (mut batch, mut stored) = (WriteBatch::default(), Vec::new());
        for Change { place: (family, key), version, value } in self.changes.drain(..) {
            if let Some(value) = value {
                family.encode_row(*version, value, &mut stored);
                batch.put_cf(handles[family as usize], &key, &stored);
            } else {
                batch.delete_cf(handles[family as usize], &key);
            }
            if family == Family::Values {
                self.rows.recent.set(&key, value.map(|_| &stored[..]));
            }
        }
        self.rows.write_marked(batch, self.mark)
    }
}
