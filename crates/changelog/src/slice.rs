//! Turns one replica's log into the writes that every replica agrees on (C5).
//!
//! Tallies on one cell pass each other, so the sum that is logged with each depends on the replica's own order. Where one
//! has passed another, its sum lacks the other's delta, and the other's has its delta too soon. A tally that was passed
//! shows it, since its row has a later version than its own. So the log is read backwards, and each such pair is put right.
//! Passers that came with a copy are not in the log. It then has the rows that the copy replaced, and the sums begin again from those.
//!
//! A write is logged twice if the node gives its range up, and gets it back with a copy that lacks the write. The first counts if the
//! log was whole for its time by then, and else the second. No tally has passed another across such a break.

mod passed;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use tessera_model::{AttemptId, Cell, CellView, Key, Span, Timestamp, Value, Version};
use tessera_protocol::backup::{Intact, Region, Regions};
use tessera_protocol::disk::{Write, Writes};

use self::passed::Passed;
use crate::Lines;
use crate::coverage::{Break, all_times};

#[derive(Debug)]
pub struct Slice {
    pub region: Region,
    /// Every write in the region, in the order of versions and then of cells.
    pub writes: Lines,
}

pub struct Slicer {
    slices: Vec<Slice>,
    /// It keeps no write from here on, and ends the slices at the first of those.
    end: Timestamp,
    first_left_out: Timestamp,
    /// The tallies whose passers may lie further back.
    passed: BTreeMap<Key, Passed>,
    /// What the log was not whole for before the breaks that it has gone back over.
    unvouched: Regions,
}

/// No transaction has this id, since none has a timestamp below its id.
const NO_ATTEMPT: Timestamp = Timestamp::MAX;

/// Looks like the writes of a transaction, and is in no slice.
pub fn sums_before_copy(Intact { until, sums, .. }: &Intact) -> Writes {
    let version = Version { at: *until, attempt: AttemptId { time: NO_ATTEMPT, ..AttemptId::default() } };
    Writes::of(version, sums.iter().map(|(key, sum)| (Cell::Value(key.clone()), Some((*sum).into()))))
}

impl Slicer {
    /// The regions must be in the order of their keys, which must not overlap.
    pub fn new(regions: Vec<Region>, end: Timestamp, spare: Vec<Lines>) -> Self {
        let mut spare = spare.into_iter();
        let slices = regions
            .into_iter()
            .map(|region| Slice { region, writes: spare.next().unwrap_or_default() })
            .collect();
        let (passed, unvouched) = Default::default();
        Self { slices, end, first_left_out: Timestamp::MAX, passed, unvouched }
    }

    /// Whether it does without the next writes, which have these times. Hours of them may lie before a write that was stuck.
    pub fn skips(&mut self, times: &Range<Timestamp>) -> bool {
        let is_later = times.start >= self.end;
        if is_later {
            self.first_left_out = self.first_left_out.min(times.start);
        }
        is_later && !self.passed.values().any(Passed::has_lines)
    }

    /// Takes the writes that were logged just before all that it has had.
    pub fn go_back_over(&mut self, writes: &Writes) {
        for (version, write) in Vec::from_iter(writes.by_transaction()).into_iter().rev() {
            self.take(version, write);
        }
    }

    /// Call it anywhere between the break and the span's next mark. No write between those counts, or has passed one that does.
    pub fn go_back_over_break(&mut self, Break { span, whole }: &Break) {
        self.settle(span);
        all_times(span).without(whole).iter().for_each(|region| self.unvouched.add(&region));
    }

    /// No passer of the span's tallies lies further back.
    fn settle(&mut self, span: &Span) {
        for slice in self.slices.iter_mut().filter(|slice| slice.region.span.overlaps(span)) {
            for (_, mut passed) in
                self.passed.extract_if(slice.region.span.intersect(span).keys(), |_, _| true)
            {
                passed.settle_from(Version::default(), &mut slice.writes);
            }
        }
    }

    fn take(&mut self, version: Version, write: Write) {
        let key = write.cell.key();
        let place = self.slices.partition_point(|slice| *slice.region.span.end <= *key);
        let Some(slice) = self.slices.get_mut(place).filter(|slice| slice.region.span.contains(key)) else {
            return;
        };
        if version.attempt.time == NO_ATTEMPT {
            let sum = write.value.and_then(|value| Value::new(value).integer());
            if let Some((passed, sum)) = self.passed.get_mut(&Key::new(key)).zip(sum) {
                passed.begin_from(sum, version.at, &mut slice.writes);
            }
            return;
        }
        let times = slice.region.times.start..slice.region.times.end.min(self.end);
        if version.at >= self.end {
            self.first_left_out = self.first_left_out.min(version.at);
        }
        let counts = times.contains(&version.at)
            && (self.unvouched.is_empty() || !self.unvouched.contains(&Key::new(key), version.at));
        let line = counts.then(|| slice.writes.push(version, write.cell, write.value, write.expiry));
        let was_passed = write.version > version && version.at < times.end;
        if !was_passed && self.passed.is_empty() || matches!(write.cell, CellView::Outcome(..)) {
            return;
        }
        let key = Key::new(key);
        let mut passed = self.passed.remove(&key).unwrap_or_default();
        // Nothing further back has a later version than this row.
        passed.settle_from(write.version, &mut slice.writes);
        if let Some(delta) = write.delta {
            let lacked = passed.pass(version, delta);
            line.into_iter().for_each(|line| slice.writes.add(line, lacked));
            if was_passed {
                passed.insert(version, delta, line);
            }
        }
        if !passed.is_empty() {
            self.passed.insert(key, passed);
        }
    }

    pub fn finish(mut self) -> Vec<Slice> {
        self.settle(&Span::data());
        for slice in &mut self.slices {
            slice.region.times.end = slice.region.times.end.min(self.first_left_out);
            slice.writes.sort();
        }
        self.slices
    }
}
