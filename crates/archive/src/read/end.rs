//! Where an archive ends, and what its newest cut leaves out.

use std::collections::BTreeMap;
use std::time::Duration;

use rangemap::RangeSet;
use tessera_model::{Key, Span, Timestamp};

use super::section::Pace;
use crate::disorder::despite_disorder;
use crate::region::keys_of;
use crate::{Archive, Gap, Region, Result, despite_deletions};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct End {
    /// The newest time that can be restored.
    pub at: Timestamp,
    /// The backup was stopped in good order, and the cut has all that was answered until then, and no later write.
    pub is_closed: bool,
    pub beyond: Beyond,
}

/// What the archive has after its newest cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Beyond {
    Nothing,
    /// Writes of the last few seconds, for which only some keys were shipped.
    RaggedEnd,
    /// Slices that go on after this, or did when the archive was closed.
    Gap(Gap),
    /// Later writes or rows. These are the times at which the keys' slices end, earliest first.
    Writes(Vec<(Span, Timestamp)>),
}

/// How far the ends of healthy ranges lie apart. One that moves ships between ticks, and a holder takes over a tick to step in
/// for another.
pub fn raggedness(tick: Duration) -> Duration {
    tick.max(Duration::from_secs(1)) * 2 + Duration::from_secs(3)
}

impl Gap {
    /// What this end of some keys' slices lacks of an archive that was closed at that time, and was then whole there.
    pub(crate) fn before_closing(&self, closed: Option<Timestamp>) -> Option<Self> {
        let region = self.region.intersect(&Region::all_keys(Timestamp(0)..closed?));
        (!region.is_empty()).then_some(Self { region, kind: self.kind })
    }
}

impl End {
    fn gaps(&self) -> &[Gap] {
        if let Beyond::Gap(gap) = &self.beyond { std::slice::from_ref(gap) } else { &[] }
    }
}

impl Archive {
    /// A survey may list one period before a slice is stored in it, and the next after that slice's successor.
    /// So a gap is looked for twice. The tick is the last that its cluster had.
    pub fn end(&self, tick: Duration) -> Result<End> {
        let look = || despite_deletions(|| self.find_end(tick));
        look().and_then(|end| {
            if let Beyond::Gap(_) = end.beyond { despite_disorder(look, End::gaps) } else { Ok(end) }
        })
    }

    /// The time and the gaps come from one survey, so that an object which it missed cannot pass for the end.
    fn find_end(&self, tick: Duration) -> Result<End> {
        let (closed, newest) = (self.last_closed()?, self.survey_newest()?);
        let at = *newest.window.end();
        let is_closed = match closed.filter(|closed| newest.window.contains(closed)) {
            Some(closed) => !self.has_writes(&Region::all_keys(closed..at))?,
            None => false,
        };
        let breaks = newest.coverage.breaks(&Region::all_keys(at..Timestamp::MAX));
        let (ends, gaps): (Vec<_>, Vec<_>) =
            breaks.into_iter().partition(|gap| gap.region.times.end == Timestamp::MAX);
        // What was shipped since the survey does not count.
        let last = ends.iter().map(|end| end.region.times.start).max().unwrap_or(at);
        let ragged_until = at + raggedness(tick);
        let cut_off = ends.iter().filter_map(|end| end.before_closing(closed));
        let beyond = if let Some(gap) =
            gaps.into_iter().chain(cut_off).min_by_key(|gap| gap.region.times.start)
        {
            Beyond::Gap(gap)
        } else if newest.last_base > ragged_until || self.has_writes(&Region::all_keys(ragged_until..last))? {
            Beyond::Writes(reaches(&ends))
        } else if self.has_writes(&Region::all_keys(at..last.min(ragged_until)))? {
            Beyond::RaggedEnd
        } else {
            Beyond::Nothing
        };
        Ok(End { at, is_closed, beyond })
    }

    fn has_writes(&self, region: &Region) -> Result<bool> {
        if region.is_empty() {
            return Ok(false);
        }
        for period in self.periods(region.times.clone())? {
            let slices = self.slices(self.list_slices(period.start.max(region.times.start))?, &mut Err)?;
            for piece in self.tile(&slices, region)? {
                let section = piece.slice.section;
                if section.start < section.table_start
                    && self.read_piece(&piece, Pace::SLICE).next()?.is_some()
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

fn reaches(ends: &[Gap]) -> Vec<(Span, Timestamp)> {
    let mut alike = BTreeMap::<Timestamp, RangeSet<Key>>::new();
    for Gap { region, .. } in ends {
        alike.entry(region.times.start).or_default().insert(keys_of(&region.span));
    }
    alike.into_iter().flat_map(|(time, keys)| keys.into_iter().map(move |keys| (keys.into(), time))).collect()
}
