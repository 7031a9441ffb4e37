//! New contents for some cells of a body, as bytes. A value that the body has is referred to, and not repeated.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tessera_model::codec::{Reader, put_number, put_signed};
use tessera_model::{CellView, Expiry, Row, Version};

use crate::body::Body;
use crate::writes::{Write, Writes};

/// Each is the number of a cell, one of these, and what that says.
const DELETED: u8 = 0;
const GIVEN: u8 = 1;
const COMPUTED: u8 = 2;
/// A tally's sum, and its delta.
const ADDED: u8 = 3;
/// The same, and the version of a later tally that has passed it.
const PASSED: u8 = 4;
/// Those of the next rider follow. Its number says nothing.
const NEXT_RIDER: u8 = 5;
/// A value of the body, and its expiry. Since cluster version 10.
const TIMED: u8 = 6;

#[derive(Clone, Copy)]
pub struct Update<'a> {
    pub rider: usize,
    pub cell: u16,
    /// `None` deletes.
    pub value: Option<&'a [u8]>,
    pub delta: Option<i64>,
    /// The version that the row keeps, since it is later than the rider's.
    pub passer: Option<Version>,
    pub expiry: Expiry,
}

/// What all the riders together do to one cell.
#[derive(Clone, Copy)]
pub struct Total {
    pub last_rider: u8,
    /// If they are tallies.
    pub delta: Option<i64>,
}

/// In the order of the riders, and of each one's first use of its cells.
#[derive(Clone, Default)]
pub struct Updates(Vec<u8>);

impl Updates {
    #[inline]
    pub fn begin_rider(&mut self, rider: usize) {
        if rider > 0 {
            self.0.extend_from_slice(&[0, NEXT_RIDER]);
        }
    }

    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    pub fn delete(&mut self, cell: u16) {
        self.begin(cell, DELETED, []);
    }

    /// The value must lie in the body.
    #[inline(always)]
    pub fn refer(&mut self, cell: u16, body: &Body, value: &[u8], expiry: Expiry) {
        let kind = if expiry.is_set() { TIMED } else { GIVEN };
        self.begin(cell, kind, [value.as_ptr().addr() - body.bytes().as_ptr().addr(), value.len()]);
        if expiry.is_set() {
            put_number(&mut self.0, expiry.unix_ms());
        }
    }

    pub fn set(&mut self, cell: u16, value: &[u8]) {
        self.begin(cell, COMPUTED, [value.len()]);
        self.0.extend_from_slice(value);
    }

    /// A tally has come to this sum, in a row that may keep a later version.
    #[inline(always)]
    pub fn add(&mut self, cell: u16, delta: i64, sum: i64, passer: Option<Version>) {
        let mut buffer = itoa::Buffer::new();
        let digits = buffer.format(sum).as_bytes();
        self.begin(cell, if passer.is_some() { PASSED } else { ADDED }, [digits.len()]);
        self.0.extend_from_slice(digits);
        put_signed(&mut self.0, delta);
        if let Some(passer) = passer {
            self.0.extend_from_slice(&passer.to_bytes());
        }
    }

    /// Q4: makes the tallies' sums anew, from their rows as those stand now. The version is the first rider's.
    pub fn add_up<'a>(
        &mut self,
        body: &Body,
        version: Version,
        row: impl Fn(u16) -> Option<Option<&'a Row>>,
    ) {
        let (mut anew, mut unread) = (Self::with_capacity(self.0.len()), self.iter(body));
        // What the earlier riders have made of each cell.
        let mut sums = vec![None; if body.is_bundle() { 4 * body.rider_count() } else { 0 }];
        let mut unchanged = unread.rest.0;
        loop {
            unread.find_rider();
            let (before, Some(Update { rider, cell, delta, .. })) =
                (unread.read_since(unchanged), unread.next())
            else {
                break;
            };
            let (Some(delta), index) = (delta, usize::from(cell)) else { continue };
            let Some(row) = row(cell).map(|row| row.and_then(Row::added_to)) else { continue };
            let stored = || row.map_or(Some(0), |row| row.value.integer());
            let former = sums.get(index).copied().flatten().or_else(stored);
            let Some(sum) = former.and_then(|former: i64| former.checked_add(delta)) else { continue };
            let passer = row.map(|row| row.version).filter(|stored| *stored > version.of_rider(rider));
            anew.0.extend_from_slice(before);
            anew.add(cell, delta, sum, passer);
            unchanged = unread.rest.0;
            if body.is_bundle() {
                sums.resize(sums.len().max(index + 1), None);
                sums[index] = Some(sum);
            }
        }
        anew.0.extend_from_slice(unchanged);
        *self = anew;
    }

    #[inline(always)]
    fn begin<const N: usize>(&mut self, cell: u16, kind: u8, numbers: [usize; N]) {
        put_number(&mut self.0, cell.into());
        self.0.push(kind);
        for number in numbers {
            put_number(&mut self.0, number as u64);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn iter<'a>(&'a self, body: &'a Body) -> Unread<'a> {
        Unread { rest: Reader(&self.0), body, rider: 0 }
    }

    /// For each of the body's cells, if it has any update. The deltas of a bundle's tallies do not overflow together.
    pub fn totals(&self, body: &Body, cells: usize) -> Vec<Option<Total>> {
        let mut totals = vec![None::<Total>; cells];
        for Update { rider, cell, delta, .. } in self.iter(body) {
            let total = &mut totals[usize::from(cell)];
            let earlier = total.and_then(|total| total.delta).unwrap_or(0);
            *total = Some(Total { last_rider: rider as u8, delta: delta.map(|delta| earlier + delta) });
        }
        totals
    }

    /// Adds those that the other got between two of its [weights](Self::weight).
    #[inline]
    pub fn extend_from(&mut self, other: &Self, weights: Range<usize>) {
        self.0.extend_from_slice(&other.0[weights]);
    }
}

/// Turns the updates of one share into writes.
pub struct UpdateWriter<'a> {
    writes: &'a mut Writes,
    first: Version,
    /// The rider whose version was begun last.
    rider: usize,
}

impl<'a> UpdateWriter<'a> {
    /// The version is the first rider's.
    pub fn new(writes: &'a mut Writes, first: Version) -> Self {
        writes.begin(first);
        Self { writes, first, rider: 0 }
    }

    #[inline(always)]
    pub fn push(&mut self, cell: CellView, Update { rider, value, delta, passer, expiry, .. }: Update) {
        let version = self.first.of_rider(rider);
        if std::mem::replace(&mut self.rider, rider) != rider {
            self.writes.begin(version);
        }
        self.writes.push(version, Write { version: passer.unwrap_or(version), cell, value, delta, expiry });
    }
}

pub struct Unread<'a> {
    rest: Reader<'a>,
    body: &'a Body,
    rider: usize,
}

impl<'a> Unread<'a> {
    fn read_since(&self, start: &'a [u8]) -> &'a [u8] {
        &start[..start.len() - self.rest.0.len()]
    }

    /// Goes on to the rider of the next update.
    #[inline(always)]
    fn find_rider(&mut self) {
        while let [0, NEXT_RIDER, later @ ..] = self.rest.0 {
            (self.rest.0, self.rider) = (later, self.rider + 1);
        }
    }
}

impl<'a> Iterator for Unread<'a> {
    type Item = Update<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Update<'a>> {
        self.find_rider();
        if self.rest.is_empty() {
            return None;
        }
        Some(
            read(&mut self.rest, self.body, self.rider)
                .expect("updates are read with the body that they were made of"),
        )
    }
}

#[inline(always)]
fn read<'a>(from: &mut Reader<'a>, body: &'a Body, rider: usize) -> Option<Update<'a>> {
    let (cell, kind) = (from.number()?, from.byte()?);
    let value = match kind {
        DELETED => None,
        GIVEN | TIMED => Some(body.bytes().get(from.number::<usize>()?..)?.get(..from.number::<usize>()?)?),
        _ => Some(from.string()?),
    };
    let delta = if matches!(kind, ADDED | PASSED) { Some(from.signed()?) } else { None };
    let passer = if kind == PASSED { Some(Version::from_bytes(from.array()?)) } else { None };
    let expiry = if kind == TIMED { Expiry::from_unix_ms(from.number()?) } else { Expiry::NEVER };
    Some(Update { rider, cell, value, delta, passer, expiry })
}

impl Serialize for Updates {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Updates {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self(bytes.into()))
    }
}

impl fmt::Debug for Updates {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        tessera_model::Value::new(&self.0).fmt(f)
    }
}
