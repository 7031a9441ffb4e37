//! Rows on their way to a store, as bytes.
//!
//! ```text
//! version   0 | version                                            for the cells that follow
//! cell      kind: u8 | key | UUID, for an outcome | value, unless it is deleted
//! timed     kind: u8 | key | value | expiry
//! tally     kind: u8 | key | sum | delta | the row's version, if that is a later one
//! ```

use std::collections::BTreeMap;
use std::{fmt, iter};

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tessera_model::codec::{Reader, put_number, put_signed, put_string};
use tessera_model::warm::warm;
use tessera_model::{Cell, CellView, Expiry, Key, OVERHEAD_BYTES, Row, Span, Uuid, Value, Version};

const VERSION: u8 = 0;
/// The bits of a cell's kind.
const CELL: u8 = 1;
const OUTCOME: u8 = 2;
const DELETED: u8 = 4;
const TALLY: u8 = 8;
const PASSED: u8 = 16;
/// Since cluster version 10.
const TIMED: u8 = 32;

/// What any number of transactions wrote, oldest first.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Writes(Vec<u8>);

#[derive(Clone, Copy)]
pub struct Write<'a> {
    /// The row's. It is that of the transaction, unless that is a tally which others have passed.
    pub version: Version,
    pub cell: CellView<'a>,
    /// `None` deletes.
    pub value: Option<&'a [u8]>,
    /// What a tally has added. Its value is then one replica's sum, which means nothing on the rows of another (Q4).
    pub delta: Option<i64>,
    pub expiry: Expiry,
}

/// Q4: what a tally of this version makes of the row. Only a row that has gone wrong gives `None`.
#[inline]
pub fn sum(row: Option<&Row>, delta: i64, version: Version) -> Option<Row> {
    let Some(row) = row.and_then(Row::added_to) else { return Some(Row::new(delta.into(), version)) };
    Some(Row::new(row.value.integer()?.checked_add(delta)?.into(), version.max(row.version)))
}

impl<'a> Write<'a> {
    pub fn of(cell: CellView<'a>, row: Option<&'a Row>) -> Self {
        let (version, expiry) = row.map(|row| (row.version, row.expiry)).unwrap_or_default();
        Self { version, cell, value: row.map(|row| &*row.value), delta: None, expiry }
    }

    #[inline]
    pub fn row(&self) -> Option<Row> {
        self.value.map(|value| Row { value: Value::new(value), version: self.version, expiry: self.expiry })
    }
}

impl Writes {
    /// Those of one transaction.
    pub fn of(version: Version, cells: impl IntoIterator<Item = (Cell, Option<Value>)>) -> Self {
        let mut writes = Self::default();
        writes.begin(version);
        for (cell, value) in cells {
            writes.push(version, Write { version, value: value.as_deref(), ..Write::of(cell.view(), None) });
        }
        writes
    }

    #[inline]
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Begins those of the next transaction.
    #[inline]
    pub fn begin(&mut self, version: Version) {
        self.0.push(VERSION);
        self.0.extend_from_slice(&version.to_bytes());
    }

    /// `begun` is the version that was begun last.
    #[inline(always)]
    pub fn push(&mut self, begun: Version, Write { version, cell, value, delta, expiry }: Write) {
        let uuid = if let CellView::Outcome(_, uuid) = cell { Some(uuid) } else { None };
        let tally = delta.map_or(0, |_| if version == begun { TALLY } else { TALLY | PASSED });
        let timed = if expiry.is_set() { TIMED } else { 0 };
        self.0.push(CELL | timed | uuid.map_or(0, |_| OUTCOME) | value.map_or(DELETED, |_| 0) | tally);
        put_string(&mut self.0, cell.key());
        if let Some(uuid) = uuid {
            self.0.extend_from_slice(&uuid.0);
        }
        if let Some(value) = value {
            put_string(&mut self.0, value);
        }
        if expiry.is_set() {
            put_number(&mut self.0, expiry.unix_ms());
        }
        if let Some(delta) = delta {
            put_signed(&mut self.0, delta);
        }
        if tally & PASSED != 0 {
            self.0.extend_from_slice(&version.to_bytes());
        }
    }

    pub fn append(&mut self, later: &Self) {
        self.0.extend_from_slice(&later.0);
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Write<'_>> + Clone {
        self.by_transaction().map(|(_, write)| write)
    }

    /// Each with the version of its transaction.
    #[inline]
    pub fn by_transaction(&self) -> impl Iterator<Item = (Version, Write<'_>)> + Clone {
        let (mut rest, mut version) = (Reader(&self.0), Version::default());
        iter::from_fn(move || {
            loop {
                if let Some(write) = read(&mut rest, &mut version)? {
                    return Some((version, write));
                }
            }
        })
    }

    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    pub fn warm(&self) {
        warm(&self.0[..]);
    }

    pub fn weight(&self) -> usize {
        self.0.len() + OVERHEAD_BYTES
    }

    pub fn within(&self, span: &Span) -> Self {
        let (mut inside, mut last) = (Self::with_capacity(self.0.len()), None);
        for (version, write) in self.by_transaction().filter(|(_, write)| span.contains(write.cell.key())) {
            if last.replace(version) != Some(version) {
                inside.begin(version);
            }
            inside.push(version, write);
        }
        inside.0.shrink_to_fit();
        inside
    }

    /// The cells that tallies have added to.
    pub fn tallied(&self) -> impl Iterator<Item = CellView<'_>> {
        self.iter().filter(|write| write.delta.is_some()).map(|write| write.cell)
    }

    /// Q4: makes the sums of one attempt anew, from other rows. Where `row` has none to give, or one that takes
    /// no such delta, the old sum stays. Returns the keys of the latter.
    pub fn add_up(&mut self, mut row: impl FnMut(CellView) -> Option<Option<Row>>) -> Vec<Key> {
        let mut misfits = Vec::new();
        if self.tallied().next().is_none() {
            return misfits;
        }
        // Several riders may add to one key.
        let mut sums = BTreeMap::<&[u8], Row>::new();
        let anew = self.with_sums(|version, write| {
            let (key, delta) = (write.cell.key(), write.delta?);
            let before = sums.remove(key).map(Some).or_else(|| row(write.cell))?;
            let sum = sum(before.as_ref(), delta, version);
            match &sum {
                Some(row) => _ = sums.insert(key, row.clone()),
                None => misfits.push(Key::new(key)),
            }
            sum
        });
        *self = anew;
        misfits
    }

    /// Shows `sum` each write in turn, with the version of its transaction. It may give another row for a tally.
    #[inline]
    pub fn with_sums<'a>(&'a self, mut sum: impl FnMut(Version, Write<'a>) -> Option<Row>) -> Self {
        let (mut anew, mut last) = (Self::with_capacity(self.0.len()), None);
        for (version, write) in self.by_transaction() {
            if last.replace(version) != Some(version) {
                anew.begin(version);
            }
            match sum(version, write) {
                Some(row) => {
                    anew.push(version, Write { delta: write.delta, ..Write::of(write.cell, Some(&row)) })
                }
                None => anew.push(version, Write { version, ..write }),
            }
        }
        anew
    }
}

impl From<Write<'_>> for Writes {
    fn from(write: Write) -> Self {
        let mut writes = Self::default();
        writes.begin(write.version);
        writes.push(write.version, write);
        writes
    }
}

/// The next write, or `Some(None)` for a new version.
#[inline(always)]
fn read<'a>(from: &mut Reader<'a>, version: &mut Version) -> Option<Option<Write<'a>>> {
    let kind = from.byte()?;
    if kind == VERSION {
        *version = Version::from_bytes(from.array()?);
        return Some(None);
    } else if kind & !(OUTCOME | DELETED) != CELL && kind & !PASSED != CELL | TALLY && kind != CELL | TIMED {
        // A later version's cell must not pass for a plain row.
        return None;
    }
    let key = from.string()?;
    let cell =
        if kind & OUTCOME == 0 { CellView::Value(key) } else { CellView::Outcome(key, Uuid(from.array()?)) };
    let value = if kind & DELETED == 0 { Some(from.string()?) } else { None };
    let expiry = if kind & TIMED == 0 { Expiry::NEVER } else { Expiry::from_unix_ms(from.number()?) };
    let delta = if kind & TALLY == 0 { None } else { Some(from.signed()?) };
    let version = if kind & PASSED == 0 { *version } else { Version::from_bytes(from.array()?) };
    Some(Some(Write { version, cell, value, delta, expiry }))
}

impl Serialize for Writes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Writes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let (mut rest, mut version) = (Reader(bytes), Version::default());
        while !rest.is_empty() {
            read(&mut rest, &mut version).ok_or_else(|| D::Error::custom("malformed writes"))?;
        }
        Ok(Self(bytes.into()))
    }
}

impl fmt::Debug for Writes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let shown = |Write { version, cell, value, delta, expiry }| {
            (version, cell, value.map(Value::new), delta, expiry.unix_ms())
        };
        f.debug_list().entries(self.iter().map(shown)).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_of_an_unknown_kind_is_refused() {
        let is_read = |&kind: &u8| {
            let bytes = [&[kind][..], &[0; 64]].concat();
            read(&mut Reader(&bytes), &mut Version::default()).is_some()
        };
        assert_eq!(Vec::from_iter((0..=u8::MAX).filter(is_read)), [0, 1, 3, 5, 7, 9, 25, 33]);
    }
}
