//! A *bundle* is a body that carries several requests, its *riders*. Any other body has one rider.
//!
//! Its cells, guards and operations lie as in any body, one rider's after another's. In place of the claim it has a table:
//!
//! ```text
//! counts   riders: u8 | claims: u8
//! rider    intent: u8 | claim, as a string | the length of its guards | the length of its operations
//! ```
//!
//! A voter withholds its vote for a bundle for at most 20 ms, and then refuses (B5). From version 10 on, a promise leaves
//! out a vote that was never told, and it is then never told, so a recovery chooses *invalid* (R4).

use std::hash::{Hash, Hasher};
use std::iter;

use tessera_model::Span;
use tessera_model::codec::{Reader, put_number, put_string};

use super::{Access, Body, Claim, HEADER_BYTES, Section, Step, read_cell, traits};
use crate::hashing::KeyMap;

/// A set of riders is one word.
pub const RIDERS_MAX: usize = u64::BITS as usize;

/// What a body has of one request. Its steps go by the body's numbers for their cells.
#[derive(Clone, Copy)]
pub struct Rider<'a> {
    intent: u8,
    claim: &'a [u8],
    guards: &'a [u8],
    operations: &'a [u8],
}

impl<'a> Rider<'a> {
    #[inline]
    pub fn claim(self) -> Option<Claim<'a>> {
        Claim::read(self.intent, Reader(self.claim))
    }

    pub(super) fn has_claim(self) -> bool {
        !self.claim.is_empty()
    }

    #[inline]
    pub fn guards(self) -> impl Iterator<Item = Step<'a>> {
        Step::read_all(Reader(self.guards))
    }

    #[inline]
    pub fn operations(self) -> impl Iterator<Item = Step<'a>> {
        Step::read_all(Reader(self.operations))
    }

    /// Guards first.
    #[inline(always)]
    pub fn steps(self) -> impl Iterator<Item = Step<'a>> {
        let (mut steps, mut later) = (Reader(self.guards), self.operations);
        iter::from_fn(
            #[inline(always)]
            move || {
                if steps.is_empty() {
                    steps.0 = std::mem::take(&mut later);
                }
                Step::read(&mut steps)
            },
        )
    }

    /// `None` unless it is sound in a body with so many keys.
    pub(super) fn check(self, keys: u16) -> Option<()> {
        (self.claim.is_empty() == self.claim().is_none()).then_some(())?;
        for (mut steps, are_guards) in [(Reader(self.guards), true), (Reader(self.operations), false)] {
            while !steps.is_empty() {
                let Step { cell, action, .. } = Step::read(&mut steps)?;
                (action.is_guard() == are_guards && cell.is_none_or(|cell| cell < keys)).then_some(())?;
            }
        }
        Some(())
    }
}

/// A key that is all of what is hashed, and so needs no length.
#[derive(PartialEq, Eq)]
struct Unframed<'a>(&'a [u8]);

impl Hash for Unframed<'_> {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write(self.0);
    }
}

/// The riders that have yet to be read.
enum Table<'a> {
    /// The intent and the claim of a body that is no bundle.
    Only(u8, &'a [u8]),
    Rest(Reader<'a>),
}

/// A rider's intent and claim, and in a bundle the lengths of its guards and its operations.
type TableEntry<'a> = (u8, &'a [u8], Option<[usize; 2]>);

impl<'a> Table<'a> {
    #[inline(always)]
    fn next(&mut self) -> Option<TableEntry<'a>> {
        match self {
            &mut Self::Only(intent, claim) => {
                *self = Self::Rest(Reader(&[]));
                Some((intent, claim, None))
            }
            Self::Rest(rest) => Some((rest.byte()?, rest.string()?, Some([rest.number()?, rest.number()?]))),
        }
    }
}

impl Body {
    #[inline]
    pub fn is_bundle(&self) -> bool {
        self.traits() & traits::BUNDLE != 0
    }

    #[inline]
    pub fn rider_count(&self) -> usize {
        if self.is_bundle() { self.bytes()[HEADER_BYTES].into() } else { 1 }
    }

    /// The last so many of its cells are outcome rows.
    #[inline]
    pub fn claim_count(&self) -> usize {
        let claims = self.checked_section(Section::Claim).0;
        if self.is_bundle() { claims[1].into() } else { (!claims.is_empty()).into() }
    }

    /// In the order in which they run.
    #[inline(always)]
    pub fn riders(&self) -> impl Iterator<Item = Rider<'_>> {
        let mut table = self.table();
        let mut guards = self.checked_section(Section::Guards).0;
        let mut operations = self.checked_section(Section::Operations).0;
        iter::from_fn(
            #[inline(always)]
            move || {
                let (intent, claim, lengths) = table.next()?;
                let (guards, operations) = match lengths {
                    Some([first, second]) => (guards.split_off(..first)?, operations.split_off(..second)?),
                    None => (guards, operations),
                };
                Some(Rider { intent, claim, guards, operations })
            },
        )
    }

    #[inline(always)]
    pub fn claims(&self) -> impl Iterator<Item = Claim<'_>> {
        let mut table = self.table();
        iter::from_fn(
            #[inline(always)]
            move || {
                loop {
                    let (intent, claim, _) = table.next()?;
                    if !claim.is_empty() {
                        return Claim::read(intent, Reader(claim));
                    }
                }
            },
        )
    }

    #[inline(always)]
    fn table(&self) -> Table<'_> {
        let mut table = self.checked_section(Section::Claim);
        if self.is_bundle() {
            table.array::<2>();
            Table::Rest(table)
        } else {
            Table::Only(self.bytes()[1], table.0)
        }
    }

    /// `None` unless a bundle's counts are these, and it has no scans.
    pub(super) fn check_table(&self, riders: usize, claims: usize) -> Option<()> {
        let is_counted = self.checked_section(Section::Claim).array()?.map(usize::from) == [riders, claims];
        (is_counted && (1..=RIDERS_MAX).contains(&riders) && !self.has_scans()).then_some(())
    }

    /// Bundles what these requests do within the span. None may scan, and no two may claim one id.
    /// Every range has the same timestamp, so each is given the deadlines.
    pub fn bundle(requests: &[&Self], span: &Span) -> Self {
        let room = requests.iter().map(|request| request.weight()).sum();
        let mut sections: [Vec<u8>; 4] = std::array::from_fn(|_| Vec::with_capacity(room));
        let [table, listed, guards, operations] = &mut sections;
        let mut numbers = KeyMap::with_capacity_and_hasher(4 * requests.len(), Default::default());
        let (mut cells, mut renumbered) = (Vec::with_capacity(4 * requests.len()), Vec::new());
        let mut traits = traits::BUNDLE;
        table.extend([requests.len() as u8, 0]);
        for request in requests {
            renumbered.clear();
            let mut own = request.checked_section(Section::Cells);
            while let Some((cell, Access { reads, writes })) = read_cell(&mut own) {
                let key = cell.key();
                renumbered.push(span.contains(key).then(|| {
                    let number = *numbers.entry(Unframed(key)).or_insert_with(|| {
                        cells.push((key, Access { reads, writes }));
                        cells.len() - 1
                    });
                    // An earlier rider's put does not spare the read, since that rider may fail.
                    let (_, access) = &mut cells[number];
                    *access = Access { reads: access.reads || reads, writes: access.writes || writes };
                    number as u16
                }));
            }
            let claim = request.claim().filter(|claim| span.contains(claim.home));
            table[1] += u8::from(claim.is_some());
            table.push(claim.map_or(0, |_| request.bytes()[1]));
            put_string(table, claim.map_or(&[], |_| request.checked_section(Section::Claim).0));
            traits |= request.bytes()[0] & (traits::TALLIES | claim.map_or(0, |_| traits::WRITES));
            for (section, to) in [(Section::Guards, &mut *guards), (Section::Operations, &mut *operations)] {
                let start = to.len();
                for step in Step::read_all(request.checked_section(section)) {
                    let cell = step.cell.and_then(|cell| renumbered[usize::from(cell)]);
                    if cell.is_some() == step.cell.is_some() {
                        traits |= traits::of(step.action);
                        Step { cell, ..step }.write(to);
                    }
                }
                put_number(table, (to.len() - start) as u64);
            }
        }
        cells.into_iter().for_each(|(key, access)| access.write(key, listed));

        let mut bytes = Vec::with_capacity(HEADER_BYTES + sections.iter().map(Vec::len).sum::<usize>());
        bytes.extend([traits, 0]);
        let mut start = HEADER_BYTES as u32;
        for section in &sections[..3] {
            start += section.len() as u32;
            bytes.extend(start.to_le_bytes());
        }
        sections.iter().for_each(|section| bytes.extend_from_slice(section));
        Self::own(&bytes)
    }
}
