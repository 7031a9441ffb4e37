//! What the packets hold.

use std::collections::HashMap;

use serde::Serialize;
use tessera_protocol::Envelope;

use crate::messages::Kinds;

/// Rarer contents are left out.
const LINES_MAX: usize = 24;

#[derive(Default)]
pub struct Census {
    kinds: Kinds,
    /// By the set of kinds: all packets, those from the hottest account's replicas, and those to them.
    counts: HashMap<Vec<usize>, [u64; 3]>,
}

/// In packets a second.
#[derive(Debug, PartialEq, Serialize)]
pub struct Line {
    pub contents: String,
    pub all: f64,
    pub from_hottest: f64,
    pub to_hottest: f64,
}

impl Census {
    pub fn count(&mut self, packet: &Envelope, from_hottest: bool, to_hottest: bool) {
        let counts = self.counts.entry(self.kinds.of(packet)).or_default();
        for (count, applies) in counts.iter_mut().zip([true, from_hottest, to_hottest]) {
            *count += u64::from(applies);
        }
    }

    /// Those that have the largest share of all packets, or of the hottest replicas'.
    pub fn lines(&self, seconds: f64) -> Vec<Line> {
        let mut lines = Vec::from_iter(self.counts.iter().map(|(kinds, counts)| {
            let [all, from_hottest, to_hottest] = counts.map(|count| count as f64 / seconds);
            Line { contents: self.kinds.names(kinds), all, from_hottest, to_hottest }
        }));
        let hottest = |line: &Line| line.from_hottest + line.to_hottest;
        let sums = self.counts.values().fold((0, 0), |(all, hot), it| (all + it[0], hot + it[1] + it[2]));
        let share = |line: &Line| (line.all / sums.0 as f64).max(hottest(line) / sums.1 as f64);
        lines.sort_by(|one, other| {
            share(other).total_cmp(&share(one)).then(one.contents.cmp(&other.contents))
        });
        lines.truncate(LINES_MAX);
        lines
    }
}
