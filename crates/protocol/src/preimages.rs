//! W10: the rows that a replica's latest writes have replaced, so that whoever takes a copy can check what those rest on.
//!
//! The fellow that should have compared such a write (W1) may have died first. A straggler is then the last to have the
//! old row, and its copy is about to overwrite it.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tessera_model::{NodeId, Row, Timestamp, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::writes::sum;

/// Of the latest writes, and again of the first that each straggler has missed.
const PREIMAGES_MAX: usize = 512;

/// What a write has read of its own key, at a moment when the row had all earlier writes and no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Preimage {
    key_hash: u64,
    write: Version,
    /// The row's version, and the hash of its value.
    met: Option<(Version, u64)>,
    /// Set if the write was a tally.
    delta: Option<i64>,
}

impl Preimage {
    pub(crate) fn new(key: &[u8], write: Version, met: Option<&Row>, delta: Option<i64>) -> Self {
        Self { key_hash: xxh3_64(key), write, met: met.map(digest), delta }
    }

    /// The key's part of a sorted list.
    pub(crate) fn of_key<'a>(sorted: &'a [Self], key: &[u8]) -> &'a [Self] {
        let hash = xxh3_64(key);
        let rest = &sorted[sorted.partition_point(|it| it.key_hash < hash)..];
        &rest[..rest.partition_point(|it| it.key_hash == hash)]
    }

    /// `None` unless the next write of the key has met a row that cannot have followed from ours, which must have all writes
    /// up to its version. The result is ours, with the tallies that have followed without a break.
    pub(crate) fn contradict(of_key: &[Self], ours: &Row, last_deletion: Timestamp) -> Option<Row> {
        let later = &of_key[of_key.partition_point(|it| it.write <= ours.version)..];
        let differs = match later.first()?.met {
            Some(met) => met.0 <= ours.version && met != digest(ours),
            None => last_deletion < ours.version.at,
        };
        let mut row = differs.then(|| ours.clone())?;
        for next in later {
            let follows = next.met.is_none_or(|(version, _)| version <= row.version);
            match next.delta.filter(|_| follows).and_then(|delta| sum(Some(&row), delta, next.write)) {
                Some(sum) => row = sum,
                None => break,
            }
        }
        Some(row)
    }
}

fn digest(row: &Row) -> (Version, u64) {
    (row.version, xxh3_64(&row.value))
}

/// Those that a replica keeps, in memory alone.
#[derive(Default)]
pub(crate) struct Preimages {
    latest: VecDeque<Preimage>,
    missed: BTreeMap<NodeId, Vec<Preimage>>,
}

impl Preimages {
    pub fn push(&mut self, preimage: Preimage) {
        if self.latest.len() == PREIMAGES_MAX {
            self.latest.pop_front();
        }
        self.latest.push_back(preimage);
    }

    /// Each fellow comes with the time before which it has every write.
    pub fn forget(&mut self, before: Timestamp, fellows: impl Iterator<Item = (NodeId, Timestamp)>) {
        let count = self.latest.iter().take_while(|it| it.write.at < before).count();
        let mut former = std::mem::take(&mut self.missed);
        for (straggler, reached) in fellows {
            let mut missed = former.remove(&straggler).unwrap_or_default();
            let is_missed = |it: &Preimage| it.write.at >= reached;
            missed.retain(is_missed);
            let more = self.latest.iter().take(count).copied().filter(is_missed);
            missed.extend(more.take(PREIMAGES_MAX.saturating_sub(missed.len())));
            if !missed.is_empty() {
                self.missed.insert(straggler, missed);
            }
        }
        self.latest.drain(..count);
        if self.latest.is_empty() {
            self.latest.shrink_to_fit();
        }
    }

    pub fn inherit(&mut self, former: &Self) {
        former.latest.iter().for_each(|it| self.push(*it));
        for (straggler, missed) in &former.missed {
            let ours = self.missed.entry(*straggler).or_default();
            ours.extend(missed.iter().take(PREIMAGES_MAX - ours.len()));
        }
    }

    pub fn for_copy_to(&self, receiver: NodeId) -> Vec<Preimage> {
        self.missed.get(&receiver).into_iter().flatten().chain(&self.latest).copied().collect()
    }
}
