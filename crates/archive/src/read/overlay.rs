//! Gathers the writes that bring parts of a base up to a time.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_model::{Cell, Span, Timestamp};

use super::section::{Pace, SectionReader, Wanted, ahead};
use super::sort::{Sorted, Sorter};
use super::tiling::Piece;
use crate::format::head::{Part, Stored};
use crate::region::{Coverage, span_of};
use crate::{Archive, Region, Result};

/// Some cells of a part, and the time at which they are wanted. Lists of these are in order, and do not overlap.
#[derive(Clone, Serialize, Deserialize)]
pub struct Basis {
    pub part: Arc<Stored<Part>>,
    pub cells: Range<Cell>,
    pub at: Timestamp,
}

impl Basis {
    /// What slices must cover.
    pub fn region(&self) -> Region {
        Region { span: span_of(&self.cells), times: self.part.from..self.at }
    }
}

fn check_covered(bases: &[Basis], coverage: &Coverage, until: Timestamp) -> Result<()> {
    let so_far = Region::all_keys(Timestamp(0)..until);
    let gap =
        bases.iter().find_map(|basis| coverage.gap(&basis.region().intersect(&so_far), basis.part.resumed));
    gap.map_or(Ok(()), |gap| Err(gap.into()))
}

impl Archive {
    /// Hands over the pieces that the bases need, a period at a time. Fails at a gap.
    pub(crate) fn each_piece(
        &self,
        bases: &[Basis],
        mut take: impl FnMut(Vec<Piece>) -> Result<()>,
    ) -> Result<()> {
        let (mut needed, mut coverage) = (Coverage::default(), Coverage::default());
        let regions = bases.iter().map(Basis::region).inspect(|region| needed.add(region, Timestamp(0)));
        let hull = regions.reduce(|a, b| Region {
            span: Span { start: a.span.start.min(b.span.start), end: a.span.end.max(b.span.end) },
            times: a.times.start.min(b.times.start)..a.times.end.max(b.times.end),
        });
        let Some(hull) = hull.filter(|hull| !hull.is_empty()) else { return Ok(()) };
        for stage in self.progress().count("reading period", self.stages(hull.times.clone(), &mut Err)?) {
            let mut slices = self.slices_in(&stage, hull.times.start, &mut Err)?;
            slices.retain(|slice| needed.touches(&slice.region));
            let pieces = self.tile(&slices, &hull)?;
            pieces.iter().for_each(|piece| coverage.add(&piece.region, piece.slice.resumed));
            check_covered(bases, &coverage, stage.times.end)?;
            take(pieces)?;
        }
        check_covered(bases, &coverage, Timestamp::MAX)
    }

    /// Sorts those of the pieces' writes that the bases need.
    pub(crate) fn gather(&self, bases: &[Basis], pieces: &[Piece], sorter: &mut Sorter) -> Result<()> {
        for reader in
            ahead(pieces.iter().map(|it| (it.slice.section.bytes(), self.read_piece(it, Pace::SLICE))))
        {
            reader.for_each(|write| {
                let basis = bases.get(bases.partition_point(|basis| !write.is_before(&basis.cells.end)));
                let basis = basis.filter(|basis| !write.is_before(&basis.cells.start));
                if basis.is_some_and(|basis| (basis.part.from..basis.at).contains(&write.version.at)) {
                    sorter.push(write)?;
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    pub(crate) fn overlay(&self, bases: &[Basis]) -> Result<Sorted> {
        let mut sorter = Sorter::new(self.options.clone());
        self.each_piece(bases, |pieces| self.gather(bases, &pieces, &mut sorter))?;
        sorter.finish()
    }

    pub(crate) fn read_part(&self, part: &Stored<Part>, cells: &Range<Cell>) -> SectionReader {
        let wanted = if *cells == part.cells { Wanted::All } else { Wanted::Cells(cells.clone()) };
        self.read(&part.object, part.section, wanted, Pace::PART)
    }
}
