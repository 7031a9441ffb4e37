//! The rows that all transactions below a time leave: the newest base, with the later writes laid over it.

use std::collections::VecDeque;
use std::ops::Range;

use rangemap::RangeMap;
use tessera_model::{Cell, Row, Span, Timestamp, Version};

use super::overlay::Basis;
use super::section::SectionReader;
use super::sort::Sorted;
use crate::region::{divide, span_of};
use crate::{Archive, Gap, GapKind, Region, Result, Write, cells_of};

/// Rows in the order of their cells: values by key, and then outcomes by id. It ends after an error.
/// Values whose lifetimes were over by its time may be among them.
pub struct Cut {
    archive: Archive,
    horizon: Timestamp,
    overlay: Sorted,
    bases: VecDeque<Basis>,
    /// How many there were at first.
    total: usize,
    /// Those of the first two bases.
    readers: VecDeque<SectionReader>,
    /// A row that was read from the first, and waits for its turn.
    row: Option<Write>,
}

impl Archive {
    /// The values and outcomes of a span. This reads the slices, and the base is read as the rows are taken.
    pub fn cut(&self, span: &Span, at: Timestamp) -> Result<Cut> {
        self.cut_of(&cells_of(&span.intersect(&Span::data())), at)
    }

    /// As [`cut`](Self::cut), without the outcomes.
    pub fn cut_of_values(&self, span: &Span, at: Timestamp) -> Result<Cut> {
        self.cut_of(&cells_of(&span.intersect(&Span::data()))[..1], at)
    }

    pub(crate) fn cut_of(&self, cells: &[Range<Cell>], at: Timestamp) -> Result<Cut> {
        let bases = self.bases(cells, at)?;
        let mut cut = Cut::new(self, self.overlay(&bases)?, bases);
        cut.horizon = cut.horizon.max(self.fences()?.horizon(at));
        Ok(cut)
    }

    pub(crate) fn bases(&self, wanted: &[Range<Cell>], at: Timestamp) -> Result<Vec<Basis>> {
        self.check_kept(at)?;
        let parts = self.parts(at, &mut Err)?;
        let newest: RangeMap<_, _> = parts.iter().map(|part| part.cells.clone()).zip(0..).collect();
        let basis = |(cells, index): (_, Option<&usize>)| match index {
            Some(&index) => Ok(Basis { part: parts[index].clone(), cells, at }),
            None => {
                Err(Gap { region: Region { span: span_of(&cells), times: at..at }, kind: GapKind::NoBase }
                    .into())
            }
        };
        wanted.iter().flat_map(|cells| divide(&newest, cells)).map(basis).collect()
    }
}

impl Cut {
    pub(super) fn new(archive: &Archive, overlay: Sorted, bases: Vec<Basis>) -> Self {
        let horizon = bases.iter().map(|basis| basis.part.horizon).max().unwrap_or_default();
        Self {
            archive: archive.clone(),
            horizon,
            overlay,
            total: bases.len(),
            bases: bases.into(),
            readers: VecDeque::new(),
            row: None,
        }
    }

    /// The cut may lack the outcomes of ids that are older. A cluster that is restored from it must refuse those ids.
    pub fn horizon(&self) -> Timestamp {
        self.horizon
    }

    fn next_row(&mut self) -> Result<Option<(Cell, Row)>> {
        while let Some(basis) = self.bases.front() {
            while self.readers.len() < self.bases.len().min(2) {
                let next = &self.bases[self.readers.len()];
                self.readers.push_back(self.archive.read_part(&next.part, &next.cells));
            }
            if self.row.is_none() {
                self.row = self.readers[0].next()?;
            }
            let later = self.overlay.next_if(|write| match &self.row {
                Some(row) => write.cell <= row.cell,
                None => write.cell < basis.cells.end,
            })?;
            // A slice's write wins whatever the row's version, since the row may lack an add with a lower one.
            let row = self.row.take_if(|row| later.as_ref().is_none_or(|write| write.cell == row.cell));
            match later.or(row) {
                Some(Write { version, cell, value: Some(value), expiry }) => {
                    let version = if let Cell::Value(_) = cell { version } else { Version::default() };
                    return Ok(Some((cell, Row { value, version, expiry })));
                }
                Some(Write { value: None, .. }) => {}
                None => {
                    self.bases.pop_front();
                    self.readers.pop_front();
                    self.archive.progress().set("reading part", self.bases.len(), self.total);
                }
            }
        }
        Ok(None)
    }
}

impl Iterator for Cut {
    type Item = Result<(Cell, Row)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_row().inspect_err(|_| self.bases.clear()).transpose()
    }
}
