//! What the recovery of lost ranges reads and writes.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use tessera_model::{Cell, Key, RequestId, Row, Span, Timestamp, Uuid};

use crate::read::feed::Stretch;
use crate::region::{divide, keys_of, span_of};
use crate::{Archive, Error, GapKind, Origin, Region, Result, Transaction, Write, cells_of};

impl Archive {
    /// The spans' keys, each from where its slices end. It fails unless all of them can be restored at that time.
    ///
    /// Slices that follow a gap do not count, unless a base leads up to them. Their values have writes that nobody can list.
    pub fn ends(&self, spans: &[Span]) -> Result<Vec<Region>> {
        let newest = self.newest()?;
        let (wanted, mut ends) = (self.wants_from(newest)?, RangeMap::new());
        let within = |spans: &[Span], it: &Region| {
            let ours = spans.iter().filter(|span| span.overlaps(&it.span));
            Vec::from_iter(ours.map(|span| (keys_of(&it.span.intersect(span)), it.times.start)))
        };
        let (open, gaps): (Vec<_>, _) = wanted.iter().partition(|it| it.times.end == Timestamp::MAX);
        ends.extend(open.into_iter().flat_map(|it| within(spans, it)));
        let coverage = self.survey(newest, &mut Err, |_, _, _| Ok(()))?;
        // The earliest comes last, and so prevails.
        for (keys, start) in gaps.into_iter().rev().flat_map(|it| within(spans, it)) {
            for (keys, end) in
                Vec::from_iter(divide(&ends, &keys).into_iter().map(|(keys, end)| (keys, end.copied())))
            {
                let span = Span { start: keys.start.clone(), end: keys.end.clone() };
                let later = coverage.breaks(&Region { span: span.clone(), times: start..Timestamp::MAX });
                let was_resumed = later.into_iter().any(|gap| gap.kind != GapKind::NoSlices);
                match end.filter(|_| !was_resumed).map(|end| self.confirm(&[span], end)) {
                    Some(Err(Error::Gap(_))) => ends.insert(keys, start),
                    confirmed => confirmed.unwrap_or(Ok(()))?,
                }
            }
        }
        let ends = Vec::from_iter(ends.into_iter().flat_map(|(keys, start)| {
            let span = Span { start: keys.start, end: keys.end };
            let ours = spans.iter().map(move |it| it.intersect(&span)).filter(|it| !it.is_empty());
            ours.map(move |span| Region { span, times: start..Timestamp::MAX })
        }));
        for start in BTreeSet::from_iter(ends.iter().map(|end| end.times.start)) {
            let spans = ends.iter().filter(|end| end.times.start == start).map(|end| end.span.clone());
            self.confirm(&Vec::from_iter(spans), start)?;
        }
        Ok(ends)
    }

    /// Writes of other keys that it lacks although it has later ones, from the time on at which these keys' slices end.
    pub fn gap_beside(&self, spans: &[Span]) -> Result<Option<Region>> {
        let Some(from) = self.ends(spans)?.iter().map(|end| end.times.start).min() else { return Ok(None) };
        let mut others = RangeSet::from_iter([keys_of(&Span::data())]);
        spans.iter().for_each(|span| others.remove(keys_of(span)));
        let is_a_gap = |it: &Region| it.times.end != Timestamp::MAX && others.overlaps(&keys_of(&it.span));
        Ok(self.wants_from(from)?.into_iter().find(is_a_gap))
    }

    /// Above all that any part or slice of these keys may have.
    pub fn end_of_objects(&self, spans: &[Span]) -> Result<Timestamp> {
        let wanted = self.wants_from(self.newest()?)?.into_iter();
        let ends =
            wanted.filter(|it| spans.iter().any(|span| span.overlaps(&it.span))).map(|it| it.times.start);
        let parts = self.parts(Timestamp::MAX, &mut Err)?;
        let ours = parts.iter().filter(|part| spans.iter().any(|span| span.overlaps(&span_of(&part.cells))));
        Ok(ours.map(|part| part.to).chain(ends).map(Timestamp::next).max().unwrap_or_default())
    }

    /// Those of the keys that have a row in the cut.
    pub fn rows_of(&self, keys: &BTreeSet<Key>, at: Timestamp) -> Result<Vec<(Key, Row)>> {
        let cells = Vec::from_iter(keys.iter().map(|key| cells_of(&Span::only(key))[0].clone()));
        self.cut_of(&cells, at)?
            .map(|row| row.map(|(cell, row): (Cell, _)| (cell.key().clone(), row)))
            .collect()
    }

    /// Those of the ids that have an outcome in the cut.
    pub fn recorded(&self, ids: &BTreeSet<RequestId>, at: Timestamp) -> Result<Vec<RequestId>> {
        let only = |id: &RequestId| {
            let next = u128::from_be_bytes(id.uuid.0).checked_add(1)?.to_be_bytes();
            Some(Cell::Outcome(id.clone())..Cell::Outcome(RequestId { uuid: Uuid(next), ..id.clone() }))
        };
        let rows = self.cut_of(&Vec::from_iter(ids.iter().filter_map(only)), at)?;
        let found = rows.map(|row| row.map(|(cell, _)| cell)).collect::<Result<BTreeSet<_>>>()?;
        Ok(ids.iter().filter(|&id| found.contains(&Cell::Outcome(id.clone()))).cloned().collect())
    }

    /// Whatever the slices have of these times, in the order of versions. A transaction lacks its writes to keys that have none.
    pub fn each_transaction(&self, times: Range<Timestamp>, mut take: impl FnMut(Transaction)) -> Result<()> {
        if times.is_empty() {
            return Ok(());
        }
        for stage in self.progress().count("reading period", self.stages(times.clone(), &mut Err)?) {
            let region = Region::all_keys(crate::region::intersect(&stage.times, &times));
            let pieces = self.tile(&self.slices_in(&stage, times.start, &mut Err)?, &region)?;
            let mut stretch = Stretch::of(self, pieces, region.times.end);
            while let Some(transaction) = stretch.next(self.cluster())? {
                take(transaction);
            }
        }
        Ok(())
    }

    /// Stores these writes as all that the regions have. They must be in the order of versions and then of cells.
    /// It can be stopped and called again with the same.
    pub fn put_recovered(
        &self,
        origin: Origin,
        regions: &[Region],
        writes: &[Write],
        has_lost_outcomes: bool,
    ) -> Result<()> {
        self.note_recovered(regions.to_vec(), has_lost_outcomes)?;
        let mut start = regions.iter().map(|region| region.times.start).min().unwrap_or(Timestamp::MAX);
        while regions.iter().any(|region| start < region.times.end) {
            let (period, mut object) = (self.period_of(start), self.slice_writer(origin));
            let [first, end] =
                [period.start, period.end].map(|at| writes.partition_point(|it| it.version.at < at));
            let slices = regions.iter().map(|region| region.intersect(&Region::all_keys(period.clone())));
            for region in slices.filter(|region| !region.is_empty()) {
                let ours = writes[first..end].iter().filter(|write| region.span.contains(write.cell.key()));
                object.add_views(region.clone(), Timestamp(0), ours.map(Write::view))?;
            }
            self.put(&mut object.finish()?)?;
            start = period.end;
        }
        Ok(())
    }
}
