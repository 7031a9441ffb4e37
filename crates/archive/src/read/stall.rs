//! Tells a feed that waits for late slices from one that has come to a gap.
//!
//! No length of a wait proves a gap. Slices are lost only if later ones have come, and no member [owes](crate::owed) them.

use std::fmt;
use std::time::{Duration, Instant};

use tessera_model::Timestamp;

use crate::idle::Stage;
use crate::region::Coverage;
use crate::{Archive, FeedOptions, Gap, Note, NoteKind, Region, Result};

/// A holder may take a few ticks to ship what another has passed over.
const PATIENCE_TICKS: u32 = 10;
/// An acknowledgement overrules a node that has not renewed its note in the time of so many searches. That is a minute at least.
const RENEWAL_SEARCHES: u32 = 12;
const NAMES_MAX: usize = 8;

/// Why a feed stands still.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wait {
    pub gap: Gap,
    /// If the archive has later writes of all keys: the nodes that may yet fill the gap, or none if that is not known.
    pub debtors: Option<Vec<String>>,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.gap.fmt(f)?;
        match self.debtors.as_deref() {
            None => Ok(()),
            Some([]) => f.write_str(
                "; it has later ones, but no node has said whether these will come, as nodes do from cluster version 9 on",
            ),
            Some(names) => write!(
                f,
                "; it has later ones, but {} may yet ship these; see `tessera status`",
                names[..names.len().min(NAMES_MAX)].join(", ")
            ),
        }
    }
}

/// A feed's wait for the slices at one time.
pub(super) struct Stall {
    pub at: Timestamp,
    /// As in [`Wait`], by the last search.
    pub debtors: Option<Vec<String>>,
    searched_at: Instant,
    has_seen_gap: bool,
    pause: Duration,
    /// The notes of the nodes that owed the missing times at the last search, and when one of those was new.
    debts: (Vec<Note>, Instant),
}

/// Each has the time at which the slices of all keys go on.
pub(super) enum Finding {
    Lost(Timestamp),
    Acknowledged(Timestamp),
}

impl Stall {
    pub fn new(at: Timestamp) -> Self {
        let now = Instant::now();
        Self {
            at,
            debtors: None,
            searched_at: now,
            has_seen_gap: false,
            pause: Duration::ZERO,
            debts: (Vec::new(), now),
        }
    }

    /// A search reads many heads, so it is made ever more seldom while it finds no later slices.
    pub fn search(&mut self, archive: &Archive, options: &FeedOptions) -> Result<Option<Finding>> {
        let least = options.patience.max(archive.tick() * PATIENCE_TICKS) / 2;
        if self.searched_at.elapsed() < self.pause.max(least) {
            return Ok(None);
        }
        // The archive may have been begun again, with another period.
        archive.check_label()?;
        let (has_lasted, mut finding) = (std::mem::take(&mut self.has_seen_gap), None);
        (self.debtors, self.pause) = (None, (2 * self.pause.max(least)).min(archive.period()));
        if let Some(end) = archive.sequel(self.at)? {
            let debtors = archive.debtors_before(end)?;
            let is_lost = debtors.as_ref().is_some_and(Vec::is_empty);
            if end > options.acknowledged {
                finding = (is_lost && has_lasted).then_some(Finding::Lost(end));
            } else if is_lost || !self.is_still_owed(archive, end, least.saturating_mul(RENEWAL_SEARCHES))? {
                finding = Some(Finding::Acknowledged(end));
            }
            // A node ships before it notes that, so only a look after the notes counts.
            if finding.is_some() && archive.sequel(self.at)? != Some(end) {
                finding = None;
            }
            self.debtors = (!is_lost).then(|| debtors.unwrap_or_default());
            (self.has_seen_gap, self.pause) = (true, least);
        }
        self.searched_at = Instant::now();
        Ok(finding)
    }

    /// Whether a node that runs says that it may yet ship times before `end`.
    fn is_still_owed(&mut self, archive: &Archive, end: Timestamp, patience: Duration) -> Result<bool> {
        let mut notes = archive.notes(NoteKind::Owed)?;
        notes.retain(|note| Timestamp(note.number) < end);
        let is_renewed = notes.iter().any(|note| !self.debts.0.contains(note));
        self.debts = (notes, if is_renewed { Instant::now() } else { self.debts.1 });
        Ok(is_renewed || !self.debts.0.is_empty() && self.debts.1.elapsed() < patience)
    }
}

impl Archive {
    /// The first time after this one that the slices of all keys cover, if they also cover one in the last two periods.
    /// Else a range may be stuck, and the search would read all that the others have shipped since.
    /// If there is none, the time at which the archive was closed will do, since it has then lost its end.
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
        let Some(late) = first_in(last)?.or(self.last_closed()?.filter(|&time| time > after)) else {
            return Ok(None);
        };
        Ok(Some(first_in(earlier)?.unwrap_or(late)).filter(|&time| time > after))
    }
}
