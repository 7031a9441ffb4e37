//! The records of ordinary attempts that are finished, in a few words each.
//!
//! A range remembers every attempt for half a second or more, and hardly ever looks at one again. The journal's
//! ring has its body and its effect, so this keeps where they are, and the little that the facts do not say.
//! Any record that is less ordinary stays as it is, and any that is to be changed is taken out again first.

use std::collections::VecDeque;
use std::ops::Range;

use tessera_model::warm::{warm, warm_at};
use tessera_model::{AttemptId, GenerationId, Timestamp, Verdict};

use super::record::{Applied, Record};
use crate::context::journal::{Fact, Journal, Offset};
use crate::format::attempt::{Decision, Effect, Ruling, ShareId};
use crate::format::check::Check;
use crate::format::message::Stance;
use crate::replica::acceptor::{PlainVotes, Votes};

/// A record that finished after this many later ones is not worth moving them for.
const OVERTAKEN_MAX: usize = 512;
/// About what the facts of a transfer take.
const USUAL_VOTE_BYTES: usize = 384;
const USUAL_EFFECT_BYTES: usize = 96;

#[derive(Default)]
pub(super) struct Finished {
    /// In the order of their attempts, which is nearly that in which they finish.
    entries: VecDeque<FinishedEntry>,
    /// No entry is later, and none refers to an earlier offset. Most questions need no more than these.
    newest: Timestamp,
    oldest: Option<Offset>,
}

#[derive(Clone, Copy)]
pub(super) struct FinishedEntry {
    pub id: ShareId,
    pub at: Timestamp,
    votes: PlainVotes,
    verdict: Verdict,
    voted_at: Offset,
    applied_at: Offset,
    pub bytes: u32,
    pub check: Check,
}

impl FinishedEntry {
    fn of(id: ShareId, record: &Record, journal: &Journal) -> Option<Self> {
        let Some(Applied::Evaluated(effect, applied_at)) = &record.applied else { return None };
        let Ruling::Ran(verdict) = effect.ruling else { return None };
        if record.computed_bytes > 0 {
            return None;
        }
        Some(Self {
            id,
            at: effect.at,
            votes: record.votes.plain(effect.at)?,
            verdict,
            voted_at: record.voted_at.filter(|&offset| journal.remembers(offset))?,
            applied_at: (*applied_at)?,
            bytes: record.bytes,
            check: record.check,
        })
    }

    fn order(&self) -> (AttemptId, GenerationId) {
        order(self.id)
    }

    pub fn votes(&self) -> Votes {
        self.votes.in_full(self.at)
    }

    pub fn stance(&self) -> Stance {
        let (decision, ruling) = (Some(Decision::Commit(self.at)), Some(Ruling::Ran(self.verdict)));
        Stance { decision, applied: true, ruling, ..self.votes().stance() }
    }

    pub fn warm_facts(&self, journal: &Journal) {
        journal.warm(self.voted_at, USUAL_VOTE_BYTES);
        journal.warm(self.applied_at, USUAL_EFFECT_BYTES);
    }

    pub fn effect(&self, journal: &Journal) -> Effect {
        match (&journal.recall(self.voted_at).1, &journal.recall(self.applied_at).1) {
            (Fact::Voted(share, _), Fact::Evaluated(_, effect)) => effect.in_full(share),
            _ => unreachable!("a brief record refers to its vote and its effect"),
        }
    }

    /// The record as it was.
    pub fn in_full(&self, journal: &Journal) -> Box<Record> {
        let facts = (journal.recall(self.voted_at), journal.recall(self.applied_at));
        let ((position, Fact::Voted(share, _)), (_, Fact::Evaluated(_, effect))) = facts else {
            unreachable!("a brief record refers to its vote and its effect")
        };
        Box::new(Record {
            votes: self.votes(),
            decision: Some(Decision::Commit(self.at)),
            share: Some(share),
            applied: Some(Applied::Evaluated(effect, None)),
            work: None,
            journaled: Some(position),
            voted_at: None,
            bytes: self.bytes,
            computed_bytes: 0,
            check: self.check,
        })
    }
}

fn order(id: ShareId) -> (AttemptId, GenerationId) {
    (id.attempt, id.generation)
}

impl Finished {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &FinishedEntry> {
        self.entries.iter()
    }

    /// Brings the entry that most likely is the attempt's into the processor's cache.
    pub fn warm(&self, id: ShareId) {
        self.entries.back().filter(|_| id.attempt.time <= self.newest).into_iter().for_each(warm);
    }

    /// The same for the last entry, and the place of the next.
    #[inline]
    pub fn warm_end(&self) {
        if let Some(last) = self.entries.back() {
            warm_at(std::ptr::from_ref(last).cast(), 2 * size_of::<FinishedEntry>());
        }
    }

    pub fn oldest(&self) -> Option<Offset> {
        self.oldest
    }

    pub fn get(&self, id: ShareId) -> Option<&FinishedEntry> {
        self.find(id).ok().map(|index| &self.entries[index])
    }

    pub fn began_in(&self, times: Range<Timestamp>) -> impl Iterator<Item = ShareId> {
        let start = self.entries.partition_point(|entry| entry.id.attempt.time < times.start);
        self.entries.range(start..).map(|entry| entry.id).take_while(move |id| id.attempt.time < times.end)
    }

    /// Returns whether it has taken the place of the record, which must be finished.
    pub fn add(&mut self, id: ShareId, record: &Record, journal: &Journal) -> bool {
        let (Some(entry), Err(index)) = (FinishedEntry::of(id, record, journal), self.find(id)) else {
            return false;
        };
        match self.entries.len() - index {
            0 => self.entries.push_back(entry),
            1..=OVERTAKEN_MAX => self.entries.insert(index, entry),
            _ => return false,
        }
        self.note(&entry);
        true
    }

    pub fn remove(&mut self, id: ShareId) -> Option<FinishedEntry> {
        self.entries.remove(self.find(id).ok()?)
    }

    /// Hands over each entry that passes the test.
    pub fn remove_where(
        &mut self,
        test: impl Fn(&FinishedEntry) -> bool,
        mut take: impl FnMut(&FinishedEntry),
    ) {
        let mut entries = std::mem::take(self).entries;
        while let Some(entry) = entries.pop_front_if(|entry| test(entry)) {
            take(&entry);
        }
        entries.retain(|entry| {
            let stays = !test(entry);
            if stays {
                self.note(entry)
            } else {
                take(entry)
            }
            stays
        });
        if entries.capacity() > 8 * entries.len().max(16) {
            entries.shrink_to(2 * entries.len());
        }
        self.entries = entries;
    }

    /// Those that refer to anything before the offset.
    pub fn before(&self, offset: Offset) -> impl Iterator<Item = ShareId> {
        let entries = self.oldest.filter(|&oldest| oldest < offset).into_iter().flat_map(|_| &self.entries);
        entries.filter(move |entry| entry.voted_at < offset).map(|entry| entry.id)
    }

    /// Hands over the entries that refer to anything before the offset.
    pub fn remove_before(&mut self, offset: Offset, take: impl FnMut(&FinishedEntry)) {
        if self.oldest.is_some_and(|oldest| oldest < offset) {
            self.remove_where(|entry| entry.voted_at < offset, take);
        }
    }

    pub fn inherit(&mut self, former: &mut Self, test: impl Fn(ShareId) -> bool) {
        former.remove_where(
            |entry| test(entry.id),
            |entry| {
                self.entries.push_back(*entry);
                self.note(entry);
            },
        );
        self.entries.make_contiguous().sort_by_key(FinishedEntry::order);
    }

    fn note(&mut self, entry: &FinishedEntry) {
        self.newest = self.newest.max(entry.id.attempt.time);
        self.oldest = Some(self.oldest.map_or(entry.voted_at, |oldest| oldest.min(entry.voted_at)));
    }

    /// What is looked for is nearly always among the last, so the steps start there and double.
    fn find(&self, id: ShareId) -> Result<usize, usize> {
        let (mut low, mut high, mut step) = (0, self.entries.len(), 1);
        if id.attempt.time > self.newest {
            return Err(high);
        }
        while low < high {
            let middle = high.saturating_sub(step).max(low.midpoint(high));
            match self.entries[middle].order().cmp(&order(id)) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => (high, step) = (middle, step * 2),
            }
        }
        Err(low)
    }
}
