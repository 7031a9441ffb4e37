//! W10: the rows that a replica's latest writes have replaced, so that whoever takes a copy can check what those rest on.
//!
//! The fellow that should have compared such a write (W1) may have died first. A straggler is then the last to have the
//! old row, and its copy is about to overwrite it.
//!
//! A row that a preimage contradicts is kept, with the tallies that followed. The tail overwrites any row, so the end of a
//! copy brings the later preimages, and the receiver then checks the keys of the tail and of the source's remembered
//! writes.
//!
//! A replica has the preimages of all writes that it remembers, and of the first 512 that each straggler has missed. When
//! it forgets without a second witness, each straggler also gets all that are remembered then, up to 131,072. Each
//! checkpoint shortens the longest of a node's lists for stragglers, so that all fit into 64 MiB, or less on a node with
//! little memory or a disk under 24 GiB. Of tallies that pass one another, only the first has a preimage, and the others
//! leave their deltas. Preimages are journaled, and the receiver of a whole copy takes over those of its source.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ring::digest::{SHA256, SHA256_OUTPUT_LEN};
use serde::{Deserialize, Serialize};
use tessera_model::{Key, NodeId, Row, Span, Timestamp, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::writes::sum;

/// Of writes that are forgotten: of the latest, and again of the first that each straggler has missed.
const PREIMAGES_MAX: usize = 512;
/// Of all that are kept for a straggler, which every checkpoint repeats until it is back. That is seconds of a range's peak.
const UNCHECKED_MAX: usize = 1 << 17;

/// What a write has read of its own key, at a moment when the row had all earlier writes and no other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Preimage {
    name: Key,
    write: Version,
    /// The row's version, and the hash of its value. A tally that has come out of turn has its own version here.
    met: Option<(Version, u64)>,
    /// Set if the write was a tally.
    delta: Option<i64>,
}

impl Preimage {
    #[inline]
    pub fn new(key: &[u8], write: Version, met: Option<&Row>, delta: Option<i64>) -> Self {
        Self { name: name(key), write, met: met.map(digest), delta }
    }

    /// It shows nothing of the row, but a receiver that keeps its own must add it.
    pub fn out_of_turn(key: &[u8], write: Version, delta: i64) -> Self {
        Self { name: name(key), write, met: Some((write, 0)), delta: Some(delta) }
    }

    fn may_lie_in(&self, span: &Span) -> bool {
        self.name.len() == SHA256_OUTPUT_LEN || span.contains(&self.name)
    }

    /// The key's part of a sorted list, as far as a row of this version rests on it.
    pub fn of_key<'a>(sorted: &'a [Self], key: &[u8], version: Version) -> &'a [Self] {
        let name = name(key);
        let rest = &sorted[sorted.partition_point(|it| it.name < name)..];
        &rest[..rest.partition_point(|it| it.name == name && it.write <= version)]
    }

    /// `None` unless the next write of the key has met a row that cannot have followed from ours, which must have all writes
    /// up to its version. The result is ours, with the tallies that have followed without a break. One with a lifetime may have gone.
    pub fn contradict(of_key: &[Self], ours: &Row, last_deletion: Timestamp) -> Option<Row> {
        let ours = ours.added_to()?;
        let later = &of_key[of_key.partition_point(|it| it.write <= ours.version)..];
        let differs = match later.first()?.met {
            Some(met) => met.0 <= ours.version && met != digest(ours),
            None => last_deletion < ours.version.at,
        };
        let mut row = differs.then(|| ours.clone())?;
        for next in later {
            let follows = next.met.is_none_or(|(version, _)| version <= row.version || version == next.write);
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
    /// No write that is still remembered is left out, since any of them may be the one that nobody has compared.
    latest: VecDeque<Preimage>,
    missed: BTreeMap<NodeId, Vec<Preimage>>,
}

impl Preimages {
    pub fn is_empty(&self) -> bool {
        self.latest.is_empty() && self.missed.is_empty()
    }

    #[inline]
    pub fn push(&mut self, preimage: Preimage) {
        self.latest.push_back(preimage);
    }

    /// Writes are about to be forgotten that no second witness has compared. The straggler may have seconded any that is
    /// remembered, so it gets all from this time on, and no later ones. Returns false if it will get them anyway, or has.
    pub fn keep_all_for(&mut self, straggler: NodeId, reached: Timestamp) -> bool {
        let is_missed = |it: &&Preimage| it.write.at >= reached;
        let kept = self.missed.get(&straggler).into_iter().flatten().filter(is_missed);
        let all = kept.clone().chain(self.latest.iter().filter(is_missed));
        let is_needed = kept.count() <= PREIMAGES_MAX && all.clone().count() > PREIMAGES_MAX;
        if is_needed {
            self.missed.insert(straggler, all.take(UNCHECKED_MAX).cloned().collect());
        }
        is_needed
    }

    /// One attempt that is stuck holds the time of [`Self::forget`] back, while later ones are forgotten.
    /// `remembered` gives the times at which the others began.
    pub fn trim(&mut self, remembered: impl Iterator<Item = Timestamp>) {
        let mut older = self.latest.len().saturating_sub(PREIMAGES_MAX);
        if older > 0 {
            let mut remembered = Vec::from_iter(remembered);
            remembered.sort();
            self.latest.retain(|it| {
                let is_recent = older == 0;
                older = older.saturating_sub(1);
                is_recent || remembered.binary_search(&it.write.attempt.time).is_ok()
            });
        }
        if self.latest.capacity() > 8 * self.latest.len() {
            self.latest.shrink_to(2 * self.latest.len());
        }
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
    }

    pub fn inherit(&mut self, former: &Self, span: &Span) {
        let is_ours = |it: &&Preimage| it.may_lie_in(span);
        self.latest.extend(former.latest.iter().filter(is_ours).cloned());
        for (straggler, missed) in &former.missed {
            let ours = self.missed.entry(*straggler).or_default();
            ours.extend(missed.iter().filter(is_ours).cloned());
            // Both halves of a split have those of long keys.
            ours.sort();
            ours.dedup();
        }
    }

    pub fn last(&self) -> Option<&Preimage> {
        self.latest.back()
    }

    /// Those that have been noted since that one was the last, and the replica had every write before that time.
    /// Some may be forgotten by now, and kept only for stragglers.
    pub fn since(&self, last: Option<&Preimage>, reached: Timestamp) -> Self {
        let first = self.latest.iter().rposition(|it| Some(it) == last).map_or(0, |index| index + 1);
        let later = |all: &[Preimage]| all.iter().filter(|it| it.write.at >= reached).cloned().collect();
        Self {
            latest: self.latest.range(first..).cloned().collect(),
            missed: self.missed.iter().map(|(&straggler, all)| (straggler, later(all))).collect(),
        }
    }

    /// Each has a bounded stretch of every list. [`Self::append`] puts them together again.
    pub fn parts(&self) -> impl Iterator<Item = Self> {
        let longest = self.missed.values().map(Vec::len).fold(self.latest.len(), Ord::max);
        (0..longest).step_by(PREIMAGES_MAX).map(|first| {
            let stretch = |length: usize| first.min(length)..length.min(first + PREIMAGES_MAX);
            let missed = self.missed.iter().map(|(&node, all)| (node, all[stretch(all.len())].to_vec()));
            Self {
                latest: self.latest.range(stretch(self.latest.len())).cloned().collect(),
                missed: missed.collect(),
            }
        })
    }

    pub fn append(&mut self, part: Self) {
        self.latest.extend(part.latest);
        for (straggler, missed) in part.missed {
            self.missed.entry(straggler).or_default().extend(missed);
        }
    }

    /// Sorted.
    pub fn for_copy_to(&self, receiver: NodeId) -> Arc<[Preimage]> {
        let all = self.missed.get(&receiver).into_iter().flatten().chain(&self.latest);
        BTreeSet::from_iter(all).into_iter().cloned().collect()
    }

    /// Shortens the longest lists of forgotten writes until all of them together weigh no more than this. Each comes with
    /// whether its replica remembers nothing. One that is idle after a split has no floor by which to forget its latest.
    pub fn fit(mut all: Vec<(&mut Self, bool)>, bytes: usize) {
        let mut lengths = Vec::from_iter(all.iter().flat_map(|(it, is_idle)| {
            it.missed.values().map(Vec::len).chain(is_idle.then_some(it.latest.len()))
        }));
        lengths.sort_unstable();
        let mut room = bytes / size_of::<Preimage>();
        for (sharers, length) in (1..=lengths.len()).rev().zip(lengths) {
            if length > room / sharers {
                return all.iter_mut().for_each(|(it, is_idle)| it.shorten(room / sharers, *is_idle));
            }
            room -= length;
        }
    }

    fn shorten(&mut self, length: usize, is_idle: bool) {
        for missed in self.missed.values_mut() {
            missed.truncate(length);
            missed.shrink_to_fit();
        }
        if is_idle {
            self.latest.drain(..self.latest.len().saturating_sub(length));
            self.latest.shrink_to_fit();
        }
    }

    pub fn weight(&self) -> usize {
        size_of::<Preimage>() * (self.latest.len() + self.missed.values().map(Vec::len).sum::<usize>())
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::AttemptId;

    use super::*;

    fn of_writes(count: usize) -> Preimages {
        let mut preimages = Preimages::default();
        for at in (0..count as u64).map(Timestamp) {
            let write = Version { at, attempt: AttemptId { time: at, ..AttemptId::default() } };
            preimages.push(Preimage::new(b"key", write, None, None));
        }
        preimages
    }

    #[test]
    fn a_stuck_attempt_keeps_no_preimages_of_those_that_are_forgotten() {
        let mut preimages = of_writes(10 * PREIMAGES_MAX);
        preimages.trim([Timestamp(7)].into_iter());
        assert_eq!((preimages.latest.len(), preimages.latest[0].write.at), (1 + PREIMAGES_MAX, Timestamp(7)));
    }

    #[test]
    fn a_straggler_gets_the_unchecked_writes_once_and_they_arrive_whole() {
        let (mut preimages, straggler) = (of_writes(UNCHECKED_MAX + 9), NodeId(2));
        assert!(preimages.keep_all_for(straggler, Timestamp(1)));
        assert!(!preimages.keep_all_for(straggler, Timestamp(1)));
        assert_eq!(preimages.missed[&straggler].len(), UNCHECKED_MAX);
        let mut arrived = Preimages::default();
        preimages.parts().for_each(|part| arrived.append(part));
        assert!(arrived.latest == preimages.latest && arrived.missed == preimages.missed);
    }
}
