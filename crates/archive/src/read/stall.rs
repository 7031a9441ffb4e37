//! Tells a feed that waits for late slices from one that has come to a gap.
//!
//! No length of a wait proves a gap. Slices are lost only if later ones have come, and no member [owes](crate::owed) them.
//! If those that owe them stay silent, the slices are only *overdue*: the feed says so with an error, and can be asked again.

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
/// A node that runs renews its note in the time of so many, whatever the tick.
const SILENT_SEARCHES_MIN: u32 = 3;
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
            Some([]) => f.write_str("; it has later ones, but no node has said whether these will come"),
            Some(names) => write!(
                f,
                "; it has later ones, but {} may yet ship these",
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
    /// By the last search.
    overdue: Option<Timestamp>,
    searched_at: Instant,
    has_seen_gap: bool,
    pause: Duration,
    /// No stage from `at` to here had a time with the slices of all keys.
    ragged_until: Timestamp,
    /// The notes of the nodes that owed the missing times at the last search.
    debts: Vec<Note>,
    /// For how long the searches have found none of those new.
    pub silence: Duration,
}

/// Each has the time at which the slices of all keys go on.
pub(super) enum Finding {
    Lost(Timestamp),
    Overdue(Timestamp),
    Acknowledged(Timestamp),
}

impl Stall {
    pub fn new(at: Timestamp) -> Self {
        let (debtors, overdue, has_seen_gap, pause, debts, silence) = Default::default();
        let searched_at = Instant::now();
        Self { at, debtors, overdue, searched_at, has_seen_gap, pause, ragged_until: at, debts, silence }
    }

    /// A search reads many heads, so it is made ever more seldom while it finds no later slices.
    pub fn search(&mut self, archive: &Archive, options: &FeedOptions) -> Result<Option<Finding>> {
        let least = options.patience.max(archive.tick() * PATIENCE_TICKS) / 2;
        if self.searched_at.elapsed() < self.pause.max(least) {
            return Ok(self.overdue.map(Finding::Overdue));
        }
        // The archive may have been begun again, with another period.
        archive.check_label()?;
        let (has_lasted, mut finding) = (std::mem::take(&mut self.has_seen_gap), None);
        (self.debtors, self.overdue) = (None, None);
        self.pause = (2 * self.pause.max(least)).min(archive.period());
        if let Some(end) = self.sequel(archive)? {
            let debtors = archive.debtors_before(end)?;
            let is_lost = debtors.as_ref().is_some_and(Vec::is_empty);
            // Nodes cannot write while the archive is away, so a time without searches does not count.
            let waited = self.searched_at.elapsed().min(least * 2);
            let is_silent = !self.hears_a_debtor(archive, end)?;
            self.silence = if is_silent && has_lasted { self.silence + waited } else { Duration::ZERO };
            let is_silent_for = |time| is_silent && self.silence >= time;
            if end <= options.acknowledged {
                let is_unowed = is_lost || self.debts.is_empty() || is_silent_for(least * RENEWAL_SEARCHES);
                finding = is_unowed.then_some(Finding::Acknowledged(end));
            } else if is_lost {
                finding = has_lasted.then_some(Finding::Lost(end));
            } else if has_lasted && is_silent_for(options.silence_max.max(least * SILENT_SEARCHES_MIN)) {
                finding = Some(Finding::Overdue(end));
            }
            // A node ships before it notes that, so only a look after the notes counts.
            if finding.is_some() && self.sequel(archive)? != Some(end) {
                finding = None;
            }
            self.overdue = matches!(finding, Some(Finding::Overdue(_))).then_some(end);
            self.debtors = (!is_lost).then(|| debtors.unwrap_or_default());
            (self.has_seen_gap, self.pause) = (true, least);
        }
        self.searched_at = Instant::now();
        Ok(finding)
    }

    /// Whether a node has said anew, since the last search, that it may yet ship times before `end`.
    fn hears_a_debtor(&mut self, archive: &Archive, end: Timestamp) -> Result<bool> {
        let mut notes = archive.notes(NoteKind::Owed)?;
        notes.retain(|note| Timestamp(note.number) < end);
        let before = std::mem::replace(&mut self.debts, notes);
        Ok(self.debts.iter().any(|note| !before.contains(note)))
    }

    /// The first later time that the slices of all keys cover. A range may be stuck for days, so while the last two periods
    /// have no such time, each earlier one is read only once.
    /// If there is none, the time at which the archive was closed will do, since it has then lost its end.
    fn sequel(&mut self, archive: &Archive) -> Result<Option<Timestamp>> {
        let after = self.at;
        let stages = archive.stages(after..Timestamp::MAX, &mut Err)?;
        let first_in = |stages: &[Stage]| -> Result<_> {
            for stage in stages {
                let (from, mut coverage) = (stage.times.start.max(after), Coverage::default());
                for slice in archive.slices_in(stage, from, &mut Err)? {
                    coverage.add(&slice.region, Timestamp(0));
                }
                if let Some(time) = coverage.first_whole(&Region::all_keys(from..stage.times.end)) {
                    return Ok(Some(time));
                }
            }
            Ok(None)
        };
        let (earlier, last) = stages.split_at(stages.len().saturating_sub(2));
        let late = first_in(last)?.or(archive.last_closed()?.filter(|&time| time > after));
        let read = earlier.partition_point(|stage| late.is_none() && stage.times.end <= self.ragged_until);
        let first = first_in(&earlier[read..])?.or(late);
        if let (None, Some(stage)) = (first, earlier.last()) {
            self.ragged_until = stage.times.end;
        }
        Ok(first.filter(|&time| time > after))
    }
}
