//! A request, or the part of one that falls in one range, as bytes.
//!
//! A body is encoded once, checked once where it enters a node, and from then on read in place. The packet, the
//! journal and the record all have the same bytes. It lists each of its cells once, and its steps refer to them by
//! number, so a replica looks every cell up once and compares no keys.
//!
//! ```text
//! header      traits: u8 | claim's intent: u8 | where the cells, the guards and the operations begin: 3 × u32
//! claim       UUID | digest, if the intent has one | keys written: u16, if it has that | home key
//! cells       each: access: u8 | key                           in the order of their first use
//! guards      each: kind: u8 | index | cell | argument           a deadline has no cell
//! operations  the same, but a scan has its span in place of a cell
//! ```

mod build;
mod bundle;
mod digest;
mod step;
mod tally;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::{fmt, iter};

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tessera_model::codec::{Reader, put_string};
use tessera_model::warm::{warm, warm_count};
pub use tessera_model::{Action, KeyedStep};
use tessera_model::{Cell, CellView, Uuid, Value};

pub use self::bundle::{RIDERS_MAX, Rider};
pub use self::digest::Digest;
pub use self::step::Step;
pub use self::tally::{Tallies, Tally};

const HEADER_BYTES: usize = 14;
/// The intent of a run whose claim has [`Claim::keys_written`].
const COUNTED_RUN: u8 = 6;
const WARMED_BYTES_MAX: usize = 1 << 10;

/// What would otherwise take a walk through the steps.
mod traits {
    use super::Action;

    pub const SCANS: u8 = 1;
    pub const WRITES: u8 = 2;
    /// It writes something other than deletes.
    pub const GROWS: u8 = 4;
    /// Its use of some cell may be a tally.
    pub const TALLIES: u8 = 8;
    /// Since cluster version 8.
    pub const BUNDLE: u8 = 16;
    /// Its deadlines only bound its timestamp. The coordinator takes this off, so it is never sent or stored.
    pub const STAMPED: u8 = 128;

    /// Those that a step gives its body.
    #[inline]
    pub fn of(action: Action) -> u8 {
        match action {
            Action::Scan { .. } => SCANS,
            Action::Delete => WRITES,
            Action::QuietAdd(_) => WRITES | GROWS | TALLIES,
            _ if action.writes() => WRITES | GROWS,
            _ => 0,
        }
    }
}

/// It may lie in the packet that brought it, and then keeps all of that alive until it is [detached](Self::detach).
#[derive(Clone)]
pub struct Body {
    whole: Arc<[u8]>,
    start: u32,
    end: u32,
}

/// The use of an outcome row (R8). It rides with the share of its home key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Claim<'a> {
    pub home: &'a [u8],
    pub uuid: Uuid,
    pub intent: Intent,
    /// How many keys the whole transaction writes, which one share could not tell. Only a run has it, since cluster version 10.
    pub keys_written: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// Run the transaction with this digest, unless the id has an outcome.
    Run(Digest),
    Close,
    Peek,
    /// Answer as to `Run` with this digest, or to `Peek`, if the id has an outcome. Give it none.
    Recall(Option<Digest>),
}

impl<'a> Claim<'a> {
    #[inline]
    fn read(intent: u8, mut from: Reader<'a>) -> Option<Self> {
        let (uuid, is_counted) = (Uuid(from.array()?), intent == COUNTED_RUN);
        let intent = match intent {
            1 | COUNTED_RUN => Intent::Run(Digest(from.array()?)),
            2 => Intent::Close,
            3 => Intent::Peek,
            4 => Intent::Recall(None),
            5 => Intent::Recall(Some(Digest(from.array()?))),
            _ => return None,
        };
        let keys_written = if is_counted { Some(u16::from_le_bytes(from.array()?)) } else { None };
        Some(Self { home: from.0, uuid, intent, keys_written })
    }
}

impl Intent {
    /// Whether it gives an outcome to an id that has none.
    pub fn writes(self) -> bool {
        matches!(self, Self::Run(_) | Self::Close)
    }
}

/// How a body uses a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    /// What the cell held before matters.
    pub reads: bool,
    pub writes: bool,
}

impl Access {
    /// Lists a cell that is used so.
    #[inline]
    fn write(self, key: &[u8], to: &mut Vec<u8>) {
        to.push(u8::from(self.reads) | u8::from(self.writes) << 1);
        put_string(to, key);
    }
}

#[derive(Clone, Copy)]
enum Section {
    Claim,
    Cells,
    Guards,
    Operations,
}

impl Body {
    pub fn weight(&self) -> usize {
        (self.end - self.start) as usize
    }

    /// That of a request. A share may be a bundle, and have many [`claims`](Self::claims).
    #[inline]
    pub fn claim(&self) -> Option<Claim<'_>> {
        assert!(!self.is_bundle(), "a bundle has a claim for each rider");
        Claim::read(self.bytes()[1], self.checked_section(Section::Claim))
    }

    /// Each once, in the order of their first use. The claims' come last.
    #[inline(always)]
    pub fn cells(&self) -> impl Iterator<Item = (CellView<'_>, Access)> {
        Cells { keys: self.checked_section(Section::Cells), claims: self.claims() }
    }

    /// Those of its guards and operations, scans aside.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        let mut cells = self.checked_section(Section::Cells);
        iter::from_fn(move || Some(read_cell(&mut cells)?.0.key()))
    }

    #[inline]
    pub fn guards(&self) -> impl Iterator<Item = Step<'_>> {
        Step::read_all(self.checked_section(Section::Guards))
    }

    #[inline]
    pub fn operations(&self) -> impl Iterator<Item = Step<'_>> {
        Step::read_all(self.checked_section(Section::Operations))
    }

    /// The guards on its timestamp.
    pub fn deadlines(&self) -> impl Iterator<Item = Step<'_>> {
        self.guards().filter(|step| matches!(step.action, Action::Before(_)))
    }

    pub fn has_lifetimes(&self) -> bool {
        self.operations().any(|step| matches!(step.action, Action::TimedPut(..)))
    }

    /// Returns the request as replicas see it, and whether other clocks must show that it has come before its deadlines.
    pub fn take_deadline_check(self) -> (Self, bool) {
        if self.traits() & traits::STAMPED == 0 {
            let has_deadlines = self.deadlines().next().is_some();
            return (self, has_deadlines);
        }
        let traits = self.traits() & !traits::STAMPED;
        (self.with_traits(traits), false)
    }

    fn with_traits(mut self, traits: u8) -> Self {
        self.detach();
        Arc::make_mut(&mut self.whole)[0] = traits;
        self
    }

    pub fn has_scans(&self) -> bool {
        self.traits() & traits::SCANS != 0
    }

    pub fn scans(&self) -> impl Iterator<Item = tessera_model::Scan> {
        self.has_scans()
            .then(|| self.operations())
            .into_iter()
            .flatten()
            .filter_map(|step| step.action.scan())
    }

    /// Whether it is a transaction that writes a key, or at least its outcome.
    pub fn writes(&self) -> bool {
        self.traits() & traits::WRITES != 0
    }

    /// Whether it can change no cell, not even by closing an id.
    #[inline]
    pub fn only_reads(&self) -> bool {
        !self.writes() && self.claim().is_none_or(|claim| !claim.intent.writes())
    }

    /// Whether it may leave more in a key than was there.
    pub fn grows(&self) -> bool {
        self.traits() & traits::GROWS != 0
    }

    /// The key by which a client chooses the node to ask.
    pub fn home(&self) -> Option<&[u8]> {
        let first_operated = || self.keys().nth(self.operations().next()?.cell?.into());
        self.claim().map(|claim| claim.home).or_else(first_operated)
    }

    /// R7: only a read of one cell may skip consensus.
    pub fn lone_cell(&self) -> Option<Cell> {
        let mut operations = self.operations().map(|step| step.action);
        let is_lone = match self.claim() {
            Some(claim) => claim.intent == Intent::Peek,
            None => self.guards().next().is_none() && operations.by_ref().eq([Action::Get]),
        };
        self.cells().next().filter(|_| is_lone).map(|(cell, _)| cell.to_cell())
    }

    /// Brings its start, which is usually all of it, into the processor's cache.
    #[inline]
    pub fn warm(&self) {
        warm_count(&self.whole);
        warm(&self.bytes()[..self.weight().min(WARMED_BYTES_MAX)]);
    }

    /// Takes the body that lies in a packet's bytes, if it is sound.
    pub fn within(whole: &Arc<[u8]>, bytes: &[u8]) -> Option<Self> {
        let start = bytes.as_ptr().addr() - whole.as_ptr().addr();
        let body = Self {
            whole: whole.clone(),
            start: start.try_into().ok()?,
            end: (start + bytes.len()).try_into().ok()?,
        };
        body.check().map(|()| body)
    }

    fn own(bytes: &[u8]) -> Self {
        Self {
            whole: bytes.into(),
            start: 0,
            end: bytes.len().try_into().expect("a body is far smaller than 4 GiB"),
        }
    }

    /// For a body that will be kept for long.
    pub fn detach(&mut self) {
        if self.weight() < self.whole.len() {
            *self = Self::own(self.bytes());
        }
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.whole[self.start as usize..self.end as usize]
    }

    #[inline]
    fn traits(&self) -> u8 {
        self.whole[self.start as usize]
    }

    /// Keeps one of its values, usually without a copy.
    #[inline]
    pub fn keep(&self, value: &[u8]) -> Value {
        Value::within(&self.whole, value)
    }

    /// Likewise for a cell.
    #[inline]
    pub fn keep_cell(&self, cell: CellView) -> Cell {
        cell.to_cell_within(&self.whole)
    }

    #[inline(always)]
    fn section(&self, section: Section) -> Option<Reader<'_>> {
        let header: &[u8; HEADER_BYTES] = self.bytes().first_chunk()?;
        let edge = |index: usize| match index {
            0 => HEADER_BYTES,
            1..4 => u32::from_le_bytes(header[2..].as_chunks().0[index - 1]) as usize,
            _ => self.weight(),
        };
        self.bytes().get(edge(section as usize)..edge(section as usize + 1)).map(Reader)
    }

    #[inline(always)]
    fn checked_section(&self, section: Section) -> Reader<'_> {
        self.section(section).expect("a body is checked where it enters")
    }

    /// `None` unless all that the other methods and the evaluation rely on holds.
    fn check(&self) -> Option<()> {
        for section in [Section::Claim, Section::Guards, Section::Operations] {
            self.section(section)?;
        }
        let (mut cells, mut keys) = (self.section(Section::Cells)?, 0u16);
        while !cells.is_empty() {
            read_cell(&mut cells)?;
            keys = keys.checked_add(1)?;
        }
        let (mut riders, mut claims) = (0, 0);
        for rider in self.riders() {
            rider.check(keys)?;
            (riders, claims) = (riders + 1, claims + usize::from(rider.has_claim()));
        }
        if self.is_bundle() { self.check_table(riders, claims) } else { Some(()) }
    }
}

/// It is a type of its own, as is that for steps, since nothing can make `iter::from_fn` inline.
struct Cells<'a, Claims> {
    keys: Reader<'a>,
    claims: Claims,
}

impl<'a, Claims: Iterator<Item = Claim<'a>>> Iterator for Cells<'a, Claims> {
    type Item = (CellView<'a>, Access);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if !self.keys.is_empty() {
            return read_cell(&mut self.keys);
        }
        let Claim { home, uuid, intent, .. } = self.claims.next()?;
        Some((CellView::Outcome(home, uuid), Access { reads: true, writes: intent.writes() }))
    }
}

#[inline(always)]
fn read_cell<'a>(cells: &mut Reader<'a>) -> Option<(CellView<'a>, Access)> {
    let access = cells.byte()?;
    Some((CellView::Value(cells.string()?), Access { reads: access & 1 != 0, writes: access & 2 != 0 }))
}

impl Serialize for Body {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.bytes())
    }
}

impl<'de> Deserialize<'de> for Body {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let body = Self::own(<&[u8]>::deserialize(deserializer)?);
        body.check().map(|()| body).ok_or_else(|| D::Error::custom("a malformed body"))
    }
}

impl fmt::Debug for Body {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut list = f.debug_list();
        list.entries(self.cells().map(|(cell, _)| cell)).entries(self.guards()).entries(self.operations());
        list.entries(self.claims().map(|claim| claim.intent)).finish()
    }
}
