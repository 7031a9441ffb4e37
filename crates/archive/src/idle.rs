//! Slices that have no write, and so may be of any length.
//!
//! A cluster that was off, or whose clocks have jumped, has passed many periods at once. One *idle* object vouches for
//! them all. It lies in no period's folder, so readers take it together with each period that it touches.

use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;
use tessera_model::Timestamp;

use crate::error::OnProblem;
use crate::format::head::{Slice, Stored};
use crate::format::name;
use crate::region::intersect;
use crate::{Archive, Result};

type Slices = Vec<Arc<Stored<Slice>>>;

/// One period that has a folder, or any number that have only idle slices.
pub(crate) struct Stage {
    pub times: Range<Timestamp>,
    has_folder: bool,
    /// Those that touch it. They may go on to either side.
    pub idle: Slices,
}

fn overlap(one: &Range<Timestamp>, other: &Range<Timestamp>) -> bool {
    !intersect(one, other).is_empty()
}

impl Archive {
    /// All slices of the idle objects that end after this time.
    pub(crate) fn idle_objects(&self, after: Timestamp, on_problem: OnProblem) -> Result<Slices> {
        let first = name::number(after.0.saturating_add(1));
        self.slices(self.wait(self.bucket.list(name::IDLE, &first))?, on_problem)
    }

    pub(crate) fn idle_slices(&self, times: &Range<Timestamp>, on_problem: OnProblem) -> Result<Slices> {
        let mut slices = self.idle_objects(times.start, on_problem)?;
        slices.retain(|slice| overlap(&slice.region.times, times));
        Ok(slices)
    }

    /// Those that overlap these times, in order.
    pub(crate) fn stages(&self, times: Range<Timestamp>, on_problem: OnProblem) -> Result<Vec<Stage>> {
        let periods = self.periods(times.clone())?;
        let idle = self.idle_slices(&(self.period_of(times.start).start..times.end), on_problem)?;
        let mut between = RangeSet::from_iter(idle.iter().map(|slice| slice.region.times.clone()));
        periods.iter().for_each(|period| between.remove(period.clone()));
        let between = between.into_iter().filter(|it| overlap(it, &times)).map(|it| (it, false));
        let stage = |(times, has_folder)| {
            let idle = idle.iter().filter(|slice| overlap(&slice.region.times, &times)).cloned().collect();
            Stage { times, has_folder, idle }
        };
        let mut stages = Vec::from_iter(periods.into_iter().map(|it| (it, true)).chain(between).map(stage));
        stages.sort_by_key(|stage| stage.times.start);
        Ok(stages)
    }

    /// The stage's slices, or at least those that end after this time.
    pub(crate) fn slices_in(&self, stage: &Stage, after: Timestamp, on_problem: OnProblem) -> Result<Slices> {
        let listed = stage.has_folder.then(|| self.list_slices(stage.times.start.max(after))).transpose()?;
        let mut slices = self.slices(listed.unwrap_or_default(), on_problem)?;
        slices.extend_from_slice(&stage.idle);
        Ok(slices)
    }
}
