//! Reads the rows that the tables have in one stretch, and the writes that lie above them.
//!
//! It needs no snapshot of the buffers. The writes to each key fit the row beneath them whenever they are looked at, so it is
//! enough that the tables, the seal and the list of undrained buffers are of one moment.

use std::collections::BTreeMap;

use rocksdb::{DBRawIterator, ReadOptions};
use tessera_budget::Work;

use super::stretches::Stretch;
use super::sums::Term;
use crate::cell::{Bounds, Family};
use crate::rows::{Buffers, Replaced, Rows};
use crate::{Error, row_checksum};

/// The budget is paid after so many bytes.
const STEP_BYTES: usize = 256 << 10;

pub struct Pass<'a> {
    rows: &'a Rows,
    pub family: Family,
    pub stretch: Stretch,
    pub keys: Bounds,
    tables: DBRawIterator<'a>,
    /// Those whose rows the tables lack.
    buffers: Buffers,
    /// Of the rows that have been visited.
    checksums: u64,
}

/// For each key that the buffers have: what its writes replace, and the row that they leave.
pub type Undrained = BTreeMap<Vec<u8>, (Replaced, Term)>;

impl<'a> Pass<'a> {
    /// Over the stretch that has this key. It reads nothing yet.
    pub fn begin(rows: &'a Rows, family: Family, key: &[u8]) -> Self {
        let (_changing, state) = (rows.hold_tables(), rows.seals.state.lock());
        let stretches = &state.families[family as usize];
        let index = stretches.index_of(key);
        let (stretch, keys) = (stretches[index].clone(), stretches.keys(index));
        drop(state);
        let tables = rows.tables.iterator(family, keys.clone(), ReadOptions::default());
        let buffers = rows.buffers().iter().filter(|buffer| !buffer.is_adopted(family)).cloned().collect();
        Self { rows, family, stretch, keys, tables, buffers, checksums: 0 }
    }

    pub fn undrained(&self) -> Result<Undrained, Error> {
        let mut undrained = Undrained::new();
        for buffer in self.buffers.iter().rev() {
            let mut unread = self.keys.clone();
            while !unread.is_empty() {
                let leaf = buffer.read_leaf(self.family, &mut unread, false);
                leaf.check()?;
                for (offset, replaced) in leaf.folded(self.family) {
                    let (key, stored) = leaf.at(offset);
                    let earlier = undrained.get(key).map(|(first, left)| first.then(|| left.hash, replaced));
                    undrained.insert(
                        key.to_vec(),
                        (earlier.unwrap_or(replaced), Term::of(self.family, key, stored)),
                    );
                }
            }
        }
        Ok(undrained)
    }

    /// Gives the key, hash and size of each row in the tables to `visit`, until it returns false.
    pub fn read(
        &mut self,
        work: Work,
        mut visit: impl FnMut(&[u8], Term, usize) -> bool,
    ) -> Result<(), Error> {
        let (tables, family, budget) = (&mut self.tables, self.family, &self.rows.tables.budget);
        let checksums = &mut self.checksums;
        budget.read(work, || tables.seek_to_first());
        let mut step = || {
            let mut step_bytes = 0;
            while step_bytes < STEP_BYTES {
                let Some((key, stored)) = tables.item() else { return Ok(tables.status().map(|()| false)?) };
                row_checksum::check(key, stored)?;
                step_bytes += key.len() + stored.len();
                if !visit(key, Term::of(family, key, Some(stored)), key.len() + stored.len()) {
                    return Ok(false);
                }
                *checksums ^= row_checksum::bits(stored);
                tables.next();
            }
            Ok::<_, Error>(true)
        };
        while budget.read(work, &mut step)? {}
        Ok(())
    }

    /// Finishes what [`check_order`](crate::copy::chunk::check_order) does, after a read that has visited the rows before this key.
    pub fn check_order(mut self, end: &[u8]) -> Result<(), Error> {
        self.tables.seek_for_prev(end);
        while let Some((key, stored)) = self.tables.item() {
            self.checksums ^= if key == end { 0 } else { row_checksum::bits(stored) };
            self.tables.prev();
        }
        self.tables.status()?;
        if self.checksums == 0 { Ok(()) } else { Err(Error::WrongRow(self.keys.start)) }
    }
}
