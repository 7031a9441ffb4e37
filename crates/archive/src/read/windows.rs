//! Which times can be restored, going by the objects' heads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use rangemap::{RangeMap, RangeSet};
use tessera_model::{Span, Timestamp};

use crate::error::{OnProblem, despite_deletions};
use crate::format::head::{Part, Slice, Stored};
use crate::idle::Stage;
use crate::region::{Coverage, divide, keys_of, span_of};
use crate::{Archive, Error, Gap, GapKind, Region, Result, cells_of};

pub(crate) const ALWAYS: std::ops::Range<Timestamp> = Timestamp(0)..Timestamp::MAX;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Windows {
    /// The times at which there is a cut of all keys, in order.
    pub restorable: Vec<RangeInclusive<Timestamp>>,
    /// The keys that have no base, and the breaks in slices that later go on.
    pub gaps: Vec<Gap>,
    /// The keys whose slices end first, which hold back the newest restorable time.
    pub end: Option<Gap>,
}

/// What one survey has found.
pub(super) struct Newest {
    /// The last times that can be restored.
    pub window: RangeInclusive<Timestamp>,
    pub coverage: Coverage,
    /// When the last part of a base was begun.
    pub last_base: Timestamp,
}

impl Archive {
    /// Reads every head, a period at a time.
    pub fn windows(&self) -> Result<Windows> {
        let parts = self.parts(Timestamp::MAX, &mut Err)?;
        self.windows_of(&parts, &self.survey(Timestamp(0), &mut Err, |_, _, _| Ok(()))?)
    }

    /// The newest time that can be restored. If the newest base has one, it reads no head of a slice from before that.
    pub fn newest(&self) -> Result<Timestamp> {
        Ok(*self.survey_newest()?.window.end())
    }

    pub(super) fn survey_newest(&self) -> Result<Newest> {
        let parts = self.parts(Timestamp::MAX, &mut Err)?;
        let starts: RangeMap<_, _> = parts.iter().map(|part| (part.cells.clone(), part.from)).collect();
        let since = |time| {
            let coverage = self.survey(time, &mut Err, |_, _, _| Ok(()))?;
            self.windows_of(&parts, &coverage).map(|windows| (windows, coverage))
        };
        let last = |windows: &Windows| windows.restorable.last().map(|window| *window.end());
        let (mut windows, mut coverage) =
            since(starts.iter().map(|(_, &from)| from).min().unwrap_or_default())?;
        if last(&windows) < parts.iter().map(|part| part.to).max() {
            (windows, coverage) = since(Timestamp(0))?;
        }
        let no_base = || Gap { region: Region::all_keys(ALWAYS), kind: GapKind::NoBase };
        let Some(window) = windows.restorable.pop() else {
            return Err(windows.gaps.pop().or(windows.end).unwrap_or_else(no_base).into());
        };
        Ok(Newest {
            window,
            coverage,
            last_base: parts.iter().map(|part| part.from).max().unwrap_or_default(),
        })
    }

    /// What the slices cover from a time's period on. They are compared, after `sift` has seen them with their period's start.
    pub(crate) fn survey(
        &self,
        since: Timestamp,
        on_problem: OnProblem,
        mut sift: impl FnMut(Timestamp, &mut Vec<Arc<Stored<Slice>>>, OnProblem) -> Result<()>,
    ) -> Result<Coverage> {
        let mut coverage = Coverage::default();
        let stages = self.stages(since..Timestamp::MAX, on_problem)?;
        for mut stage in self.progress().count("checking period", stages) {
            let mut survey = |stage: &Stage, on_problem: OnProblem| {
                let mut slices = self.slices_in(stage, Timestamp(0), on_problem)?;
                sift(stage.times.start, &mut slices, on_problem)?;
                let pieces = self.tile(&slices, &Region::all_keys(stage.times.clone()));
                pieces.or_else(|error| on_problem(error).map(|()| Vec::new()))
            };
            let unless_missing = &mut |error| match error {
                Error::Missing { .. } => Err(error),
                problem => on_problem(problem),
            };
            let pieces = match despite_deletions(|| survey(&stage, unless_missing)) {
                // It is still listed, or is an idle one that has been pruned.
                Err(Error::Missing { .. }) => {
                    stage.idle = self.idle_slices(&stage.times, on_problem)?;
                    survey(&stage, on_problem)?
                }
                pieces => pieces?,
            };
            pieces.iter().for_each(|piece| coverage.add(&piece.region, piece.slice.resumed));
        }
        Ok(coverage)
    }

    pub(crate) fn windows_of(&self, parts: &[Arc<Stored<Part>>], coverage: &Coverage) -> Result<Windows> {
        let mut stacks = RangeMap::<_, BTreeSet<usize>>::new();
        for (index, part) in parts.iter().enumerate() {
            let below = divide(&stacks, &part.cells).into_iter();
            let grown =
                below.map(|(cells, it)| (cells, it.into_iter().flatten().copied().chain([index]).collect()));
            stacks.extend(grown.collect::<Vec<_>>());
        }

        let (pruned, mut lost, mut gaps) = (self.pruned_before()?, RangeSet::new(), Vec::new());
        lost.extend(Some(Timestamp(0)..pruned).filter(|times| !times.is_empty()));
        for (cells, stack) in cells_of(&Span::data()).iter().flat_map(|cells| divide(&stacks, cells)) {
            let onwards = |from| Region { span: span_of(&cells), times: from..Timestamp::MAX };
            // Each part takes over from those before it, as it does in a cut.
            let (mut can_restore, mut oldest) = (RangeMap::from_iter([(ALWAYS, false)]), None);
            for part in stack.into_iter().flatten().map(|&index| &parts[index]) {
                let gap = coverage.gap(&onwards(part.from), part.resumed);
                let end = gap.map_or(Timestamp::MAX, |gap| gap.region.times.start.next()).max(part.to);
                let stretches = [(part.to..end, true), (end..Timestamp::MAX, false)];
                can_restore.extend(stretches.into_iter().filter(|(times, _)| !times.is_empty()));
                if oldest.is_none() || part.to <= pruned {
                    oldest = Some(part.from);
                }
            }
            lost.extend(can_restore.into_iter().filter(|(_, can)| !can).map(|(times, _)| times));
            match oldest {
                Some(from) => gaps.extend(coverage.breaks(&onwards(from))),
                None => gaps.push(Gap { region: onwards(pruned), kind: GapKind::NoBase }),
            }
        }
        let is_end = |gap: &Gap| gap.kind == GapKind::NoSlices && gap.region.times.end == Timestamp::MAX;
        let (ends, gaps): (Vec<_>, _) = joined(gaps).partition(is_end);
        let restorable = lost.gaps(&ALWAYS).map(|times| times.start..=Timestamp(times.end.0 - 1)).collect();
        Ok(Windows { restorable, gaps, end: ends.into_iter().next() })
    }
}

/// In the order of time, with neighbours made one.
pub(crate) fn joined(gaps: Vec<Gap>) -> impl Iterator<Item = Gap> {
    let mut alike = BTreeMap::<_, RangeSet<_>>::new();
    for Gap { region, kind } in gaps {
        alike.entry((region.times.start, region.times.end, kind)).or_default().insert(keys_of(&region.span));
    }
    alike.into_iter().flat_map(|((from, to, kind), keys)| {
        let spans = keys.into_iter().map(|keys| Span { start: keys.start, end: keys.end });
        spans.map(move |span| Gap { region: Region { span, times: from..to }, kind })
    })
}
