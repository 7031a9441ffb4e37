//! W10: the rows that a replica's latest writes have replaced, so that whoever takes a copy can check what those rest on.
//!
//! The fellow that should have compared such a write (W1) may have died first. A straggler is then the last to have the
//! old row, and its copy is about to overwrite it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ring::digest::{SHA256, SHA256_OUTPUT_LEN};
use serde::{Deserialize, Serialize};
use tessera_model::{Key, NodeId, Row, Timestamp, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::writes::sum;

/// Of the latest writes, and again of the first that each straggler has missed.
const PREIMAGES_MAX: usize = 512;

/// What a write has read of its own key, at a moment when the row had all earlier writes and no other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Preimage {
    name: Key,
    write: Version,
    /// The row's version, and the hash of its value.
    met: Option<(Version, u64)>,
    /// Set if the write was a tally.
    delta: Option<i64>,
}

impl Preimage {
    pub(crate) fn new(key: &[u8], write: Version, met: Option<&Row>, delta: Option<i64>) -> Self {
        Self { name: name(key), write, met: met.map(digest), delta }
    }

    /// The key's part of a sorted list, as far as a row of this version rests on it.
    pub(crate) fn of_key<'a>(sorted: &'a [Self], key: &[u8], version: Version) -> &'a [Self] {
        let name = name(key);
        let rest = &sorted[sorted.partition_point(|it| it.name < name)..];
        &rest[..rest.partition_point(|it| it.name == name && it.write <= version)]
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

/// The key itself, unless its SHA-256 is no longer. Callers choose keys, and another key's preimage would contradict a sound row.
fn name(key: &[u8]) -> Key {
    if key.len() < SHA256_OUTPUT_LEN { Key::new(key) } else { Key::new(ring::digest::digest(&SHA256, key)) }
}

fn digest(row: &Row) -> (Version, u64) {
    (row.version, xxh3_64(&row.value))
}

/// Those that a replica keeps, and that a copy brings along. The journal has every change, since a replay cannot
/// tell what a write has replaced.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Preimages {
    latest: VecDeque<Preimage>,
    missed: BTreeMap<NodeId, Vec<Preimage>>,
}

impl Preimages {
    pub fn is_empty(&self) -> bool {
        self.latest.is_empty() && self.missed.is_empty()
    }

    pub fn push(&mut self, preimage: Preimage) {
        if self.latest.len() == PREIMAGES_MAX {
            self.latest.pop_front();
        }
        self.latest.push_back(preimage);
    }

    /// Each fellow comes with the time before which it has every write.
    pub fn forget(&mut self, before: Timestamp, fellows: &[(NodeId, Timestamp)]) {
        let count = self.latest.iter().take_while(|it| it.write.at < before).count();
        let mut former = std::mem::take(&mut self.missed);
        for &(straggler, reached) in fellows {
            let mut missed = former.remove(&straggler).unwrap_or_default();
            let is_missed = |it: &Preimage| it.write.at >= reached;
            missed.retain(is_missed);
            let more = self.latest.iter().take(count).filter(|it| is_missed(it)).cloned();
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
        former.latest.iter().for_each(|it| self.push(it.clone()));
        for (straggler, missed) in &former.missed {
            let ours = self.missed.entry(*straggler).or_default();
            ours.extend(missed.iter().take(PREIMAGES_MAX - ours.len()).cloned());
        }
    }

    /// Sorted.
    pub fn for_copy_to(&self, receiver: NodeId) -> Arc<[Preimage]> {
        let all = self.missed.get(&receiver).into_iter().flatten().chain(&self.latest);
        BTreeSet::from_iter(all).into_iter().cloned().collect()
    }

    pub fn weight(&self) -> usize {
        size_of::<Preimage>() * (self.latest.len() + self.missed.values().map(Vec::len).sum::<usize>())
    }
}
