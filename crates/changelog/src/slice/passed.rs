//! One cell's tallies that were passed, while the log is read back over their passers.
//!
//! Millions may pass each of thousands, so it keeps running sums, and puts each line right once.

use tessera_model::{Timestamp, Version};

use crate::Lines;

#[derive(Default)]
pub struct Passed {
    /// In the order of their versions.
    tallies: Vec<Tally>,
    /// The sum of their deltas.
    deltas: i64,
    /// The sum of all deltas that have been read back over.
    passing: i64,
}

struct Tally {
    version: Version,
    delta: i64,
    /// Its place in its slice, unless it is older than that.
    line: Option<usize>,
    /// The part of `passing` that has not passed this one.
    passing_before: i64,
}

impl Passed {
    pub fn is_empty(&self) -> bool {
        self.tallies.is_empty()
    }

    pub fn has_lines(&self) -> bool {
        self.tallies.iter().rev().any(|late| late.line.is_some())
    }

    pub fn insert(&mut self, version: Version, delta: i64, line: Option<usize>) {
        self.deltas = self.deltas.wrapping_add(delta);
        self.tallies
            .insert(self.place_of(version), Tally { version, delta, line, passing_before: self.passing });
    }

    /// Takes a tally that was logged before them all. Returns the sum of the deltas of those that it has passed.
    pub fn pass(&mut self, version: Version, delta: i64) -> i64 {
        self.passing = self.passing.wrapping_add(delta);
        let place = self.place_of(version);
        self.tallies[place..].iter_mut().fold(self.deltas, |sum, unpassed| {
            unpassed.passing_before = unpassed.passing_before.wrapping_add(delta);
            sum.wrapping_sub(unpassed.delta)
        })
    }

    /// Those below `until` get the sums that they would have had on a row with this sum, whatever has passed them since.
    pub fn begin_from(&mut self, mut sum: i64, until: Timestamp, lines: &mut Lines) {
        for late in self.tallies.iter_mut().take_while(|late| late.version.at < until) {
            (sum, late.passing_before) = (sum.wrapping_add(late.delta), self.passing);
            late.line.into_iter().for_each(|line| lines.set(line, sum));
        }
    }

    /// Those from this version on have no further passers, so their lines lose the deltas that they had too soon.
    pub fn settle_from(&mut self, version: Version, lines: &mut Lines) {
        for late in self.tallies.drain(self.place_of(version)..) {
            self.deltas = self.deltas.wrapping_sub(late.delta);
            late.line
                .into_iter()
                .for_each(|line| lines.add(line, late.passing_before.wrapping_sub(self.passing)));
        }
    }

    fn place_of(&self, version: Version) -> usize {
        self.tallies.partition_point(|late| late.version < version)
    }
}
