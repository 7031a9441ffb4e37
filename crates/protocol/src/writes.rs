//! Rows on their way to a store, as bytes.
//!
//! ```text
//! version   0 | version                                            for the cells that follow
//! cell      kind: u8 | key | UUID, for an outcome | value, unless it is deleted
//! ```

use std::{fmt, iter};

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tessera_model::codec::{Reader, put_string};
use tessera_model::{Cell, CellView, OVERHEAD_BYTES, Span, Uuid, Value, Version};

const VERSION: u8 = 0;
/// The bits of a cell's kind.
const CELL: u8 = 1;
const OUTCOME: u8 = 2;
const DELETED: u8 = 4;

/// What any number of transactions wrote, oldest first.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Writes(Vec<u8>);

#[derive(Clone, Copy)]
pub struct Write<'a> {
    pub version: Version,
    pub cell: CellView<'a>,
    /// `None` deletes.
    pub value: Option<&'a [u8]>,
}

impl Writes {
    /// Those of one transaction.
    pub fn of(version: Version, cells: impl IntoIterator<Item = (Cell, Option<Value>)>) -> Self {
        let mut writes = Self::default();
        writes.begin(version);
        cells.into_iter().for_each(|(cell, value)| writes.push(cell.view(), value.as_deref()));
        writes
    }

    pub(crate) fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Begins those of the next transaction.
    #[inline]
    pub(crate) fn begin(&mut self, version: Version) {
        self.0.push(VERSION);
        self.0.extend(version.to_bytes());
    }

    #[inline]
    pub(crate) fn push(&mut self, cell: CellView, value: Option<&[u8]>) {
        let uuid = if let CellView::Outcome(_, uuid) = cell { Some(uuid) } else { None };
        self.0.push(CELL | uuid.map_or(0, |_| OUTCOME) | value.map_or(DELETED, |_| 0));
        put_string(&mut self.0, cell.key());
        uuid.into_iter().for_each(|uuid| self.0.extend(uuid.0));
        value.into_iter().for_each(|value| put_string(&mut self.0, value));
    }

    pub(crate) fn append(&mut self, later: &Self) {
        self.0.extend_from_slice(&later.0);
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Write<'_>> + Clone {
        let (mut rest, mut version) = (Reader(&self.0), Version::default());
        iter::from_fn(move || {
            loop {
                if let Some(write) = read(&mut rest, &mut version)? {
                    return Some(write);
                }
            }
        })
    }

    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    pub fn weight(&self) -> usize {
        self.0.len() + OVERHEAD_BYTES
    }

    pub(crate) fn within(&self, span: &Span) -> Self {
        let (mut inside, mut last) = (Self::with_capacity(self.0.len()), None);
        for Write { version, cell, value } in self.iter().filter(|write| span.contains(write.cell.key())) {
            if last.replace(version) != Some(version) {
                inside.begin(version);
            }
            inside.push(cell, value);
        }
        inside.0.shrink_to_fit();
        inside
    }
}

/// The next write, or `Some(None)` for a new version.
#[inline(always)]
fn read<'a>(from: &mut Reader<'a>, version: &mut Version) -> Option<Option<Write<'a>>> {
    let kind = from.byte()?;
    if kind == VERSION {
        *version = Version::from_bytes(from.array()?);
        return Some(None);
    }
    let key = from.string()?;
    let cell =
        if kind & OUTCOME == 0 { CellView::Value(key) } else { CellView::Outcome(key, Uuid(from.array()?)) };
    let value = if kind & DELETED == 0 { Some(from.string()?) } else { None };
    Some(Some(Write { version: *version, cell, value }))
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
        let shown = |Write { version, cell, value }| (version, cell, value.map(Value::new));
        f.debug_list().entries(self.iter().map(shown)).finish()
    }
}
