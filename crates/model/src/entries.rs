//! The rows that an operation has found.
//!
//! A page of thousands passes from a store's thread to a client's as one allocation, which the protocol only weighs, compares and
//! copies whole.
//!
//! ```text
//! packed row   key | value | version | expiry (varint)
//! ```

use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};
use std::{fmt, iter, mem, slice, vec};

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{Reader, put_number, put_string};
use crate::{Expiry, Key, OperationResult, Row, Value, Version};

/// Longer values cost more to copy with their page than to keep in allocations of their own.
const PACKED_VALUE_BYTES_MAX: usize = 1 << 10;

/// A key and its row, read where they lie.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PageRow<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub version: Version,
    pub expiry: Expiry,
}

impl<'a> PageRow<'a> {
    #[inline]
    pub fn new(key: &'a [u8], Row { value, version, expiry }: &'a Row) -> Self {
        Self { key, value, version: *version, expiry: *expiry }
    }

    pub fn to_row(self) -> Row {
        Row { value: Value::new(self.value), version: self.version, expiry: self.expiry }
    }

    pub fn to_entry(self) -> (Key, Row) {
        (Key::new(self.key), self.to_row())
    }

    #[inline]
    pub fn pack(self, bytes: &mut Vec<u8>) {
        put_string(bytes, self.key);
        put_string(bytes, self.value);
        bytes.extend_from_slice(&self.version.to_bytes());
        put_number(bytes, self.expiry.unix_ms());
    }

    /// As far as the bytes are whole rows.
    #[inline]
    pub fn all_in(bytes: &'a [u8]) -> impl Iterator<Item = Self> + Clone {
        let mut rest = Reader(bytes);
        iter::from_fn(move || Self::read(&mut rest))
    }

    #[inline(always)]
    fn read(from: &mut Reader<'a>) -> Option<Self> {
        let (key, value, version) = (from.string()?, from.string()?, Version::from_bytes(from.array()?));
        Some(Self { key, value, version, expiry: Expiry::from_unix_ms(from.number()?) })
    }
}

/// It dereferences to a list, which unpacks a page. Code that every page passes uses only the methods here.
#[derive(Clone)]
pub struct Entries(Form);

#[derive(Clone)]
enum Form {
    Listed(Vec<(Key, Row)>),
    Packed(Arc<Packed>),
}

/// It has at least one row.
struct Packed {
    bytes: Vec<u8>,
    totals: Totals,
    unpacked: OnceLock<Vec<(Key, Row)>>,
}

/// Makes [`Entries`], which are packed unless one has a large value.
#[derive(Default)]
pub struct Packer {
    bytes: Vec<u8>,
    /// From the first large value on, all rows are here.
    listed: Vec<(Key, Row)>,
    totals: Totals,
}

#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub rows: usize,
    /// Of keys and values.
    pub bytes: usize,
    pub has_expiries: bool,
}

impl Totals {
    #[inline]
    fn of<'a>(rows: impl Iterator<Item = PageRow<'a>>) -> Self {
        rows.fold(Self::default(), Self::with)
    }

    #[inline]
    fn with(self, row: PageRow) -> Self {
        Self {
            rows: self.rows + 1,
            bytes: self.bytes + row.key.len() + row.value.len(),
            has_expiries: self.has_expiries || row.expiry.is_set(),
        }
    }
}

impl Packer {
    #[inline]
    pub fn push(&mut self, row: PageRow) {
        if row.value.len() <= PACKED_VALUE_BYTES_MAX && self.listed.is_empty() {
            row.pack(&mut self.bytes);
        } else {
            self.listed.extend(PageRow::all_in(&mem::take(&mut self.bytes)).map(PageRow::to_entry));
            self.listed.push(row.to_entry());
        }
        self.totals = self.totals.with(row);
    }

    pub fn rows(&self) -> usize {
        self.totals.rows
    }

    pub fn finish(self) -> Entries {
        if self.bytes.is_empty() { self.listed.into() } else { Entries::of_packed(self.bytes, self.totals) }
    }
}

impl Entries {
    #[inline]
    pub fn views(&self) -> impl Iterator<Item = PageRow<'_>> + Clone {
        let (listed, packed) = match &self.0 {
            Form::Listed(rows) => (&rows[..], &[][..]),
            Form::Packed(page) => (&[][..], &page.bytes[..]),
        };
        listed.iter().map(|(key, row)| PageRow::new(key, row)).chain(PageRow::all_in(packed))
    }

    #[inline]
    pub fn totals(&self) -> Totals {
        match &self.0 {
            Form::Listed(rows) => Totals::of(rows.iter().map(|(key, row)| PageRow::new(key, row))),
            Form::Packed(page) => page.totals,
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        match &self.0 {
            Form::Listed(rows) => rows.len(),
            Form::Packed(page) => page.totals.rows,
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn starts_with(&self, other: &Self) -> bool {
        match self.packed().zip(other.packed()) {
            Some((ours, theirs)) => ours.starts_with(theirs),
            None => self.views().take(other.len()).eq(other.views()),
        }
    }

    /// Gives up the rows beyond these, and their memory.
    pub fn truncate(&mut self, rows: usize) {
        match &mut self.0 {
            Form::Listed(listed) => {
                listed.truncate(rows);
                listed.shrink_to_fit();
            }
            Form::Packed(page) if rows < page.totals.rows => {
                let mut rest = Reader(&page.bytes);
                let totals = Totals::of(iter::from_fn(|| PageRow::read(&mut rest)).take(rows));
                *self = Self::of_packed(page.bytes[..page.bytes.len() - rest.0.len()].into(), totals);
            }
            Form::Packed(_) => {}
        }
    }

    pub fn append(&mut self, later: Self) {
        if let Some((ours, theirs)) = self.packed().zip(later.packed()) {
            let bytes = [ours, theirs].concat();
            let totals = Totals::of(PageRow::all_in(&bytes));
            *self = Self::of_packed(bytes, totals);
        } else if self.is_empty() {
            *self = later;
        } else if !later.is_empty() {
            self.extend(later);
        }
    }

    fn of_packed(mut bytes: Vec<u8>, totals: Totals) -> Self {
        bytes.shrink_to_fit();
        match totals.rows {
            0 => Self::default(),
            _ => Self(Form::Packed(Arc::new(Packed { bytes, totals, unpacked: OnceLock::new() }))),
        }
    }

    /// `None` unless the bytes are one whole row or more.
    fn checked(bytes: &[u8]) -> Option<Self> {
        let (mut rest, mut totals) = (Reader(bytes), Totals::default());
        while totals.rows == 0 || !rest.is_empty() {
            totals = totals.with(PageRow::read(&mut rest)?);
        }
        Some(Self::of_packed(bytes.into(), totals))
    }

    /// Nodes read packed rows only from cluster version 10 on.
    pub fn unpack(&mut self) {
        if self.packed().is_some() {
            self.0 = Form::Listed(self.to_list());
        }
    }

    fn to_list(&self) -> Vec<(Key, Row)> {
        let mut rows = Vec::with_capacity(self.len());
        rows.extend(self.views().map(PageRow::to_entry));
        rows
    }

    #[inline]
    fn packed(&self) -> Option<&[u8]> {
        if let Form::Packed(page) = &self.0 { Some(&page.bytes) } else { None }
    }
}

impl Default for Entries {
    #[inline]
    fn default() -> Self {
        Vec::new().into()
    }
}

impl From<Vec<(Key, Row)>> for Entries {
    #[inline]
    fn from(rows: Vec<(Key, Row)>) -> Self {
        Self(Form::Listed(rows))
    }
}

impl FromIterator<(Key, Row)> for Entries {
    fn from_iter<I: IntoIterator<Item = (Key, Row)>>(rows: I) -> Self {
        Vec::from_iter(rows).into()
    }
}

impl<'a> FromIterator<PageRow<'a>> for Entries {
    fn from_iter<I: IntoIterator<Item = PageRow<'a>>>(rows: I) -> Self {
        let mut packer = Packer::default();
        rows.into_iter().for_each(|row| packer.push(row));
        packer.finish()
    }
}

impl Deref for Entries {
    type Target = Vec<(Key, Row)>;

    #[inline]
    fn deref(&self) -> &Self::Target {
        match &self.0 {
            Form::Listed(rows) => rows,
            Form::Packed(page) => page.unpacked.get_or_init(|| self.to_list()),
        }
    }
}

impl DerefMut for Entries {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.unpack();
        let Form::Listed(rows) = &mut self.0 else { unreachable!("it is unpacked") };
        rows
    }
}

impl IntoIterator for Entries {
    type Item = (Key, Row);
    type IntoIter = vec::IntoIter<(Key, Row)>;

    fn into_iter(mut self) -> Self::IntoIter {
        mem::take(&mut *self).into_iter()
    }
}

impl<'a> IntoIterator for &'a Entries {
    type Item = &'a (Key, Row);
    type IntoIter = slice::Iter<'a, (Key, Row)>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl PartialEq for Entries {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && (self.is_empty() || self.starts_with(other))
    }
}

impl Eq for Entries {}

impl Hash for Entries {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.len().hash(hasher);
        self.views().for_each(|row| row.hash(hasher));
    }
}

impl fmt::Debug for Entries {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.views().map(PageRow::to_entry)).finish()
    }
}

/// The fields of version 7, where `more` is a `bool`.
#[derive(Serialize, Deserialize)]
#[serde(rename = "OperationResult")]
struct Encoded<E, P> {
    entries: E,
    more: More<P>,
}

#[derive(Serialize, Deserialize)]
enum More<P> {
    False,
    True,
    /// From version 10 on. These are the rows, and the list is empty.
    Packed(bool, P),
}

struct Bytes<'a>(&'a [u8]);

impl Serialize for Bytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for OperationResult {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (entries, more) = match &self.entries.0 {
            Form::Listed(rows) => (&rows[..], if self.more { More::True } else { More::False }),
            Form::Packed(page) => (&[][..], More::Packed(self.more, Bytes(&page.bytes))),
        };
        Encoded { entries, more }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OperationResult {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Encoded { entries, more } = Encoded::<Vec<(Key, Row)>, &[u8]>::deserialize(deserializer)?;
        let More::Packed(more, bytes) = more else {
            return Ok(Self { entries: entries.into(), more: matches!(more, More::True) });
        };
        let page = Entries::checked(bytes).filter(|_| entries.is_empty());
        Ok(Self { entries: page.ok_or_else(|| D::Error::custom("malformed rows"))?, more })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listed(count: u8) -> Entries {
        let row = |it: u8| Row {
            expiry: Expiry::from_unix_ms(u64::from(it / 2) * 1_000_000),
            ..Row::new(Value::new(vec![it; usize::from(it) * 70]), Version::default())
        };
        (0..count).map(|it| (Key::new([it]), row(it))).collect()
    }

    fn forms(count: u8) -> [Entries; 2] {
        [listed(count), listed(count).views().collect()]
    }

    #[test]
    fn both_forms_are_the_same_rows() {
        for (long, short) in forms(4).iter().flat_map(|long| forms(3).map(|short| (long, short))) {
            assert!(long.starts_with(&short) && !short.starts_with(long) && *long != short);
            let (mut cut, mut wrong) = (long.clone(), short.clone());
            cut.truncate(3);
            assert_eq!((&cut, &*cut), (&short, &*listed(3)));
            let Totals { rows, bytes, has_expiries } = cut.totals();
            assert_eq!((rows, bytes, has_expiries), (3, 213, true));
            wrong[1].1.version.at.0 += 1;
            assert!(short != wrong && !long.starts_with(&wrong.views().collect()));
        }
    }

    #[test]
    fn pieces_of_any_form_are_joined_in_order_and_large_values_stay_apart() {
        for (mut first, second) in forms(2).iter().flat_map(|it| forms(3).map(|second| (it.clone(), second)))
        {
            first.append(second);
            assert_eq!((&*first, first.len()), (&[&listed(2)[..], &listed(3)].concat(), 5));
        }
        let [listed, large] = forms(20);
        assert!(large == listed && large.packed().is_none());
    }

    #[test]
    fn a_page_travels_in_its_form_and_a_torn_one_is_refused() {
        for entries in forms(3) {
            let sent = OperationResult { entries, more: true };
            let got: OperationResult = postcard::from_bytes(&postcard::to_stdvec(&sent).unwrap()).unwrap();
            assert_eq!((&got, got.entries.packed()), (&sent, sent.entries.packed()));
        }
        let [_, page] = forms(3);
        let more = More::Packed(true, Bytes(page.packed().unwrap().split_last().unwrap().1));
        let torn = postcard::to_stdvec(&Encoded { entries: Vec::<(Key, Row)>::new(), more }).unwrap();
        assert!(postcard::from_bytes::<OperationResult>(&torn).is_err());
    }
}
