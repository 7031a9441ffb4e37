//! What a node asks before it writes a base: whether its keys have one that the slices still continue.

use std::ops::Range;

use rangemap::RangeMap;
use tessera_model::{Cell, NodeId, Span, Timestamp};

use super::overlay::Basis;
use crate::bucket::READS_MAX;
use crate::error::OnProblem;
use crate::format::name;
use crate::region::{Coverage, intersect};
use crate::{Archive, Region, Result, cells_of};

/// Some cells of a part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FoundPart {
    pub cells: Range<Cell>,
    /// While it was read.
    pub times: Range<Timestamp>,
    pub writer: NodeId,
    pub bytes: u64,
}

impl Archive {
    /// The newest parts of these spans, but only those from which the slices reach each span's time without a gap.
    /// It reads heads from the newest back, and no further than it must. A damaged object counts as absent.
    pub fn newest_parts(&self, spans: &[(Span, Timestamp)]) -> Result<Vec<FoundPart>> {
        let on_problem: OnProblem = &mut |error| if error.is_of_access() { Err(error) } else { Ok(()) };
        let mut sought: RangeMap<_, _> =
            spans.iter().flat_map(|(span, at)| cells_of(span).map(|cells| (cells, *at))).collect();
        let (mut listed, mut bases) = (self.wait(self.bucket.list(name::BASES, "0"))?, Vec::new());
        while !sought.is_empty() && !listed.is_empty() {
            let newest = listed.split_off(listed.len().saturating_sub(4 * READS_MAX));
            for part in self.listed_parts(newest, on_problem)?.into_iter().rev() {
                bases.extend(sought.overlapping(&part.cells).map(|(cells, &at)| Basis {
                    part: part.clone(),
                    cells: intersect(cells, &part.cells),
                    at,
                }));
                sought.remove(part.cells.clone());
            }
        }

        let mut coverage = Coverage::default();
        let is_covered = |basis: &Basis, coverage: &Coverage, since| {
            let region = basis.region().intersect(&Region::all_keys(since..Timestamp::MAX));
            region.is_empty() || coverage.gap(&region, basis.part.resumed).is_none()
        };
        let end = bases.iter().map(|basis| basis.at).max().unwrap_or_default();
        for stage in self.stages(Timestamp(0)..end, on_problem)?.into_iter().rev() {
            let mut needed = Coverage::default();
            bases.iter().for_each(|basis| needed.add(&basis.region(), Timestamp(0)));
            if needed.touches(&Region::all_keys(stage.times.clone())) {
                let slices = self.slices_in(&stage, Timestamp(0), on_problem)?;
                let slices = slices.iter().filter(|slice| needed.touches(&slice.region));
                slices.for_each(|slice| coverage.add(&slice.region, slice.resumed));
                bases.retain(|basis| is_covered(basis, &coverage, stage.times.start));
            }
        }
        bases.retain(|basis| is_covered(basis, &coverage, Timestamp(0)));
        let found = |Basis { part, cells, .. }| FoundPart {
            cells,
            times: part.from..part.to,
            writer: part.object.origin.writer,
            bytes: part.object.bytes,
        };
        Ok(bases.into_iter().map(found).collect())
    }
}
