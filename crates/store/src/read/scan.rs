//! Pages of rows in key order, within one budget.
//!
//! The scans of one request walk no stretch of the store twice. However many they are, they cost one
//! pass over the rows that they return and the deleted rows between those, and a seek or two each.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use tessera_format::disk::{Completion, Page, ReadId, ScanBudget, ScanRead};
use tessera_model::{Age, Key, LISTING_PREFIX, Packer, PageRow, Row};

use super::Walk;
use crate::Error;
use crate::cell::{self, Family, RowView};
use crate::rows::{Rows, Snapshot};
use crate::tables::Hold;

/// Scans that have their snapshot, and may run at any later time.
pub struct Scans<'a> {
    pub id: ReadId,
    scans: Vec<ScanRead>,
    scanner: Scanner<'a>,
    _hold: Option<Hold>,
}

impl<'a> Scans<'a> {
    pub(crate) fn new(rows: &'a Rows, id: ReadId, mut scans: Vec<ScanRead>, budget: ScanBudget) -> Self {
        let mut families = &Family::VALUES[..];
        if let [ScanRead { span, unstored, .. }] = &mut scans[..]
            && span.is_listing()
        {
            families = &[Family::Outcomes];
            for key in unstored.iter_mut().map(|(key, _)| key).chain([&mut span.start, &mut span.end]) {
                *key = Key::new(key.strip_prefix(LISTING_PREFIX).unwrap_or_default());
            }
        }
        let start = scans.iter().map(|scan| &scan.span.start[..]).min().unwrap_or_default();
        let end = scans.iter().map(|scan| &scan.span.end[..]).max().unwrap_or_default();
        let hold = scans.iter().map(|scan| scan.age).min().map(|age| rows.tables.expiry.lock().hold(age));
        let snapshot = Snapshot::take(rows, families, start.to_vec()..end.to_vec());
        let scanner =
            Scanner { rows, families, snapshot, budget, known: BTreeMap::new(), walked: RangeSet::new() };
        Self { id, scans, scanner, _hold: hold }
    }

    pub fn run(mut self) -> Result<Completion, Error> {
        self.read()
    }

    /// `None` if their keys and values take more than this. They can then be run again.
    pub fn run_if_small(&mut self, bytes_max: usize) -> Result<Option<Completion>, Error> {
        let budget = self.scanner.budget;
        self.scanner.budget.bytes = budget.bytes.min(bytes_max + 1);
        let done = self.read()?;
        let Scanner { budget: left, known, walked, .. } = &mut self.scanner;
        let is_whole = left.bytes > 0;
        (*left, *known, *walked) = (budget, BTreeMap::new(), RangeSet::new());
        Ok(is_whole.then_some(done))
    }

    fn read(&mut self) -> Result<Completion, Error> {
        let Self { id, scans, scanner, .. } = self;
        let mut pages: Vec<Page> = Vec::with_capacity(scans.len());
        for scan in scans {
            let found = pages.last().into_iter().flat_map(|page| page.rows.views());
            scanner.known.extend(found.map(|row| (Key::new(row.key), Some(row.to_row()))));
            scanner.known.extend(scan.unstored.iter().cloned());
            pages.push(if scan.span.is_empty() { Page::default() } else { scanner.page(scan)? });
        }
        if let ([Family::Outcomes], [Page { rows, next }]) = (scanner.families, &mut pages[..]) {
            for key in rows.iter_mut().map(|(key, _)| key).chain(next) {
                *key = Key::new([LISTING_PREFIX, key].concat());
            }
        }
        Ok(Completion::Scanned(*id, if scanner.snapshot.is_void() { vec![] } else { pages }))
    }
}

struct Scanner<'a> {
    rows: &'a Rows,
    families: &'static [Family],
    snapshot: Snapshot<'a>,
    budget: ScanBudget,
    /// The unstored rows, and those that earlier scans found. They win over the store's.
    known: BTreeMap<Key, Option<Row>>,
    /// Where the store has nothing to add to them.
    walked: RangeSet<Key>,
}

impl Scanner<'_> {
    fn page(&mut self, scan: &ScanRead) -> Result<Page, Error> {
        let (span, reverse) = (scan.span.start.clone()..scan.span.end.clone(), scan.reverse);
        let mut filler = Filler {
            age: scan.age,
            rows_max: scan.rows_max,
            budget: &mut self.budget,
            rows: Packer::default(),
            next: None,
        };
        let mut known = directed(self.known.range(span.clone()), reverse).peekable();
        let mut gaps = Vec::new();
        for Range { start, end } in self.walked.gaps(&span) {
            let (keys, rows) = (start.to_vec()..end.to_vec(), scan.rows_max.min(filler.budget.rows));
            match self.rows.tables.summaries.likely_end(&keys, reverse, rows).map(Key::new) {
                Some(middle) => gaps.extend([start..middle.clone(), middle..end]),
                None => gaps.push(start..end),
            }
        }
        for mut gap in directed(gaps.into_iter(), reverse) {
            let precedes = |key: &Key| if reverse { *key >= gap.end } else { *key < gap.start };
            while let Some((key, row)) = known.next_if(|(key, _)| !filler.is_full() && precedes(key)) {
                filler.add_known(key, row);
            }
            if filler.is_full() {
                break;
            }
            let keys = gap.start.to_vec()..gap.end.to_vec();
            let walk = Walk { families: self.families, keys, reverse };
            walk.run_at(self.rows, Some(&self.snapshot), |key, stored| {
                let is_due = |other: &[u8]| if reverse { other >= key } else { other <= key };
                let mut replaced = false;
                while let Some((other, row)) = known.next_if(|(other, _)| is_due(other)) {
                    replaced = **other == *key;
                    filler.add_known(other, row);
                }
                let has_gone =
                    self.families != [Family::Outcomes] && cell::expiry_of(stored).has_passed(scan.age);
                if !replaced && !has_gone && filler.offer(key) {
                    let RowView { value, version, expiry } = self.families[0].view_row(stored)?;
                    filler.add(PageRow { key, value, version, expiry });
                }
                match (filler.is_full(), reverse) {
                    (false, _) => {}
                    (true, false) => gap.end = Key::new(key),
                    (true, true) => gap.start = Key::new([key, &[0]].concat()),
                }
                Ok(!filler.is_full())
            })?;
            if !gap.is_empty() {
                self.walked.insert(gap);
            }
        }
        while let Some((key, row)) = known.next_if(|_| !filler.is_full()) {
            filler.add_known(key, row);
        }
        Ok(Page { rows: filler.rows.finish(), next: filler.next })
    }
}

fn directed<T>(mut items: impl DoubleEndedIterator<Item = T>, reverse: bool) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || if reverse { items.next_back() } else { items.next() })
}

struct Filler<'a> {
    age: Age,
    rows_max: usize,
    budget: &'a mut ScanBudget,
    rows: Packer,
    next: Option<Key>,
}

impl Filler<'_> {
    fn is_full(&self) -> bool {
        self.next.is_some()
    }

    /// Returns whether the key's row is wanted. The first key whose row is not ends the page.
    fn offer(&mut self, key: &[u8]) -> bool {
        let is_wanted = self.rows.rows() < self.rows_max && !self.budget.is_spent();
        if !is_wanted {
            self.next.get_or_insert_with(|| Key::new(key));
        }
        is_wanted
    }

    fn add(&mut self, row: PageRow) {
        self.budget.spend(row);
        self.rows.push(row);
    }

    fn add_known(&mut self, key: &Key, row: &Option<Row>) {
        if let Some(row) = row.as_ref().filter(|row| row.at(self.age).is_some() && self.offer(key)) {
            self.add(PageRow::new(key, row));
        }
    }
}
