//! Tells a feed that waits for late slices from one that has come to a gap.
//!
//! Nothing in the archive says that writes are lost. But a node ships its oldest slices first, and keeps a note there while it is
//! behind. So slices that nobody owes, and that are still missing a while after later ones have come, will not come by themselves.

use std::time::{Duration, Instant};

use tessera_model::Timestamp;

use crate::idle::Stage;
use crate::region::Coverage;
use crate::{Archive, Note, NoteKind, Region, Result};

/// A holder may take a few ticks to ship what another has passed over, or to note that it is behind.
const PATIENCE_TICKS: u32 = 10;
/// A node that has not renewed its note in the time of so many searches counts as dead. That is a minute at least.
const RENEWAL_SEARCHES: u32 = 12;

/// A feed's wait for the slices at one time.
pub(super) struct Stall {
    pub at: Timestamp,
    searched_at: Instant,
    pause: Duration,
    has_seen_gap: bool,
    /// The notes of the nodes that owed this time at the last search, and when one of those was new.
    debts: (Vec<Note>, Instant),
}

/// A time at which the slices of all keys go on.
pub(super) struct Sequel {
    pub at: Timestamp,
    /// The gap before it was also there at the last search.
    pub has_lasted: bool,
}

impl Stall {
    pub fn new(at: Timestamp) -> Self {
        let now = Instant::now();
        Self { at, searched_at: now, pause: Duration::ZERO, has_seen_gap: false, debts: (Vec::new(), now) }
    }

    /// A search reads many heads, so it is made ever more seldom while it finds nothing.
    pub fn search(&mut self, archive: &Archive, patience: Duration) -> Result<Option<Sequel>> {
        let least = patience.max(archive.tick() * PATIENCE_TICKS) / 2;
        if self.searched_at.elapsed() < self.pause.max(least) {
            return Ok(None);
        }
        // The archive may have been begun again, with another period.
        archive.check_label()?;
        let is_owed = self.is_owed(archive, least.saturating_mul(RENEWAL_SEARCHES))?;
        let sequel = if is_owed { None } else { archive.sequel(self.at)? };
        let sequel = sequel.map(|at| Sequel { at, has_lasted: self.has_seen_gap });
        self.has_seen_gap = sequel.is_some();
        self.pause = if self.has_seen_gap || is_owed {
            least
        } else {
            (2 * self.pause.max(least)).min(archive.period())
        };
        self.searched_at = Instant::now();
        Ok(sequel)
    }

    fn is_owed(&mut self, archive: &Archive, patience: Duration) -> Result<bool> {
        let mut notes = archive.notes(NoteKind::Owed)?;
        notes.retain(|note| Timestamp(note.number) <= self.at);
        let is_renewed = notes.iter().any(|note| !self.debts.0.contains(note));
        self.debts = (notes, if is_renewed { Instant::now() } else { self.debts.1 });
        Ok(is_renewed || !self.debts.0.is_empty() && self.debts.1.elapsed() < patience)
    }
}

impl Archive {
    /// The first time after this one that the slices of all keys cover, if they also cover one in the last two periods.
    /// Else a range may be stuck, and the search would read all that the others have shipped since.
    fn sequel(&self, after: Timestamp) -> Result<Option<Timestamp>> {
        let stages = self.stages(after..Timestamp::MAX, &mut Err)?;
        let first_in = |stages: &[Stage]| -> Result<_> {
            for stage in stages {
                let (from, mut coverage) = (stage.times.start.max(after), Coverage::default());
                for slice in self.slices_in(stage, from, &mut Err)? {
                    coverage.add(&slice.region, Timestamp(0));
                }
                if let Some(time) = coverage.first_whole(&Region::all_keys(from..stage.times.end)) {
                    return Ok(Some(time));
                }
            }
            Ok(None)
        };
        let (earlier, last) = stages.split_at(stages.len().saturating_sub(2));
        let Some(late) = first_in(last)? else { return Ok(None) };
        Ok(Some(first_in(earlier)?.unwrap_or(late)).filter(|&time| time > after))
    }
}
