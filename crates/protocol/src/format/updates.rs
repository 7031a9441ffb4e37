//! New contents for some cells of a body, as bytes. A value that the body has is referred to, and not repeated.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tessera_model::codec::{Reader, spell_number, spell_signed};
use tessera_model::{Row, Version};

use crate::Body;
use crate::format::writes;

/// Room for those of a transfer that nothing has passed. Every record has this twice, and counts it against the node's memory.
const USUAL_BYTES: usize = 96;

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

#[derive(Clone, Copy)]
pub(crate) struct Update<'a> {
    pub rider: usize,
    pub cell: u16,
    /// `None` deletes.
    pub value: Option<&'a [u8]>,
    pub delta: Option<i64>,
    /// The version that the row keeps, since it is later than the rider's.
    pub passer: Option<Version>,
}

/// In the order of the riders, and of each one's first use of its cells.
#[derive(Clone, Default)]
pub(crate) struct Updates(SmallVec<[u8; USUAL_BYTES]>);

impl Updates {
    #[inline]
    pub(crate) fn begin_rider(&mut self, rider: usize) {
        if rider > 0 {
            self.begin(0, NEXT_RIDER, []);
        }
    }

    pub(crate) fn with_capacity(bytes: usize) -> Self {
        Self(SmallVec::with_capacity(bytes))
    }

    pub(crate) fn delete(&mut self, cell: u16) {
        self.begin(cell, DELETED, []);
    }

    /// The value must lie in the body.
    #[inline(always)]
    pub(crate) fn refer(&mut self, cell: u16, body: &Body, value: &[u8]) {
        self.begin(cell, GIVEN, [value.as_ptr().addr() - body.bytes().as_ptr().addr(), value.len()]);
    }

    pub(crate) fn set(&mut self, cell: u16, value: &[u8]) {
        self.begin(cell, COMPUTED, [value.len()]);
        self.0.extend_from_slice(value);
    }

    /// The row is what a tally of this version has made of the cell.
    #[inline]
    pub(crate) fn add(&mut self, cell: u16, delta: i64, version: Version, row: &Row) {
        let is_passed = row.version != version;
        self.begin(cell, if is_passed { PASSED } else { ADDED }, [row.value.len()]);
        self.0.extend_from_slice(&row.value);
        spell_signed(|byte| self.0.push(byte), delta);
        if is_passed {
            self.0.extend_from_slice(&row.version.to_bytes());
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
        let mut sums = Vec::<Option<Row>>::new();
        loop {
            let start = unread.rest.0;
            unread.find_rider();
            unread.read_since(start).iter().for_each(|&byte| anew.0.push(byte));
            let start = unread.rest.0;
            let Some(Update { rider, cell, delta, .. }) = unread.next() else { break };
            let (version, index) = (version.of_rider(rider), usize::from(cell));
            let before = || sums.get(index).and_then(Option::as_ref).map(Some).or_else(|| row(cell));
            match delta.and_then(|delta| Some((delta, writes::sum(before()?, delta, version)?))) {
                Some((delta, sum)) => {
                    anew.add(cell, delta, version, &sum);
                    if body.is_bundle() {
                        sums.resize(sums.len().max(index + 1), None);
                        sums[index] = Some(sum);
                    }
                }
                None => anew.0.extend_from_slice(unread.read_since(start)),
            }
        }
        *self = anew;
    }

    #[inline(always)]
    fn begin<const N: usize>(&mut self, cell: u16, kind: u8, numbers: [usize; N]) {
        spell_number(|byte| self.0.push(byte), cell.into());
        self.0.push(kind);
        for number in numbers {
            spell_number(|byte| self.0.push(byte), number as u64);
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

    /// Moves the updates of the next rider here, or drops them.
    #[inline]
    pub(crate) fn take_rider(&mut self, from: &mut Unread, keeps: bool) {
        let start = from.rest.0;
        while !matches!(from.rest.0, [] | [0, NEXT_RIDER, ..]) {
            from.next();
        }
        if keeps && !start.is_empty() {
            self.0.extend_from_slice(from.read_since(start));
        }
        from.rest.array::<2>();
    }
}

pub(crate) struct Unread<'a> {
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
        GIVEN => Some(body.bytes().get(from.number::<usize>()?..)?.get(..from.number::<usize>()?)?),
        _ => Some(from.string()?),
    };
    let delta = if kind >= ADDED { Some(from.signed()?) } else { None };
    let passer = if kind == PASSED { Some(Version::from_bytes(from.array()?)) } else { None };
    Some(Update { rider, cell, value, delta, passer })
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
