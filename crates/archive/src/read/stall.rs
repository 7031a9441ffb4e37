//! Tells a feed that waits for late slices from one that has come to a gap.
//!
//! Nothing in the archive says that writes are lost. But a range's slices are shipped oldest first, so those that are
//! still missing a while after later ones have come will not come by themselves.

use std::ops::Range;
use std::time::{Duration, Instant};

use tessera_model::Timestamp;

use crate::region::Coverage;
use crate::{Archive, Region, Result};

/// A period has 300 ticks, and a holder may take a few of them to ship what another has passed over.
const PATIENCES_PER_PERIOD: u32 = 30;

/// A feed's wait for the slices at one time.
pub(super) struct Stall {
    pub at: Timestamp,
    searched_at: Instant,
    pause: Duration,
    has_seen_gap: bool,
}

/// A time at which the slices of all keys go on.
pub(super) struct Sequel {
    pub at: Timestamp,
    /// The gap before it was also there at the last search.
    pub has_lasted: bool,
}

impl Stall {
    pub fn new(at: Timestamp) -> Self {
        Self { at, searched_at: Instant::now(), pause: Duration::ZERO, has_seen_gap: false }
    }

    /// A search reads many heads, so it is made ever more seldom while it finds nothing.
    pub fn search(&mut self, archive: &Archive, patience: Duration) -> Result<Option<Sequel>> {
        let least = patience.max(archive.period() / PATIENCES_PER_PERIOD) / 2;
        if self.searched_at.elapsed() < self.pause.max(least) {
            return Ok(None);
        }
        // The archive may have been begun again, with another period.
        archive.check_label()?;
        let sequel = archive.sequel(self.at)?.map(|at| Sequel { at, has_lasted: self.has_seen_gap });
        self.has_seen_gap = sequel.is_some();
        self.pause =
            if self.has_seen_gap { least } else { (2 * self.pause.max(least)).min(archive.period()) };
        self.searched_at = Instant::now();
        Ok(sequel)
    }
}

impl Archive {
    /// The first time after this one that the slices of all keys cover, if they also cover one in the last two periods.
    /// Else a range may be stuck, and the search would read all that the others have shipped since.
    fn sequel(&self, after: Timestamp) -> Result<Option<Timestamp>> {
        let periods = self.periods(after..Timestamp::MAX)?;
        let first_in = |periods: &[Range<Timestamp>]| -> Result<_> {
            for period in periods {
                let (from, mut coverage) = (period.start.max(after), Coverage::default());
                for slice in self.slices(self.list_slices(from)?, &mut Err)? {
                    coverage.add(&slice.region, Timestamp(0));
                }
                if let Some(time) = coverage.first_whole(&Region::all_keys(from..period.end)) {
                    return Ok(Some(time));
                }
            }
            Ok(None)
        };
        let (earlier, last) = periods.split_at(periods.len().saturating_sub(2));
        let Some(late) = first_in(last)? else { return Ok(None) };
        Ok(Some(first_in(earlier)?.unwrap_or(late)).filter(|&time| time > after))
    }
}
