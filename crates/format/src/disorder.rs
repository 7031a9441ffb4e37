//! W10: the rows that may lack a write which is older than their version, because tallies pass one another (Q2).
//!
//! Any other row has every write up to its version. So a sound replica that has all of this one's writes, and the same
//! version, has the same value.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_model::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

/// Beyond so many, all keys are noted at once.
const KEYS_MAX: usize = 256;
/// A note reaches this far ahead, so that a busy key costs the journal little.
const REACH: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Disorder {
    /// It takes in every row with a version up to this time.
    all_until: Timestamp,
    /// The same for single keys, by their hashes.
    keys: BTreeMap<u64, Timestamp>,
}

impl Disorder {
    pub fn until(all_until: Timestamp) -> Self {
        Self { all_until, keys: BTreeMap::new() }
    }

    /// Before cluster version 9, the journal does not have the note.
    pub fn unknown() -> Self {
        Self::until(Timestamp::MAX)
    }

    pub fn includes(&self, key: &[u8], at: Timestamp) -> bool {
        at <= self.all_until || self.keys.get(&xxh3_64(key)).is_some_and(|until| at <= *until)
    }

    /// What must be joined to it, if anything, before a tally is applied out of turn. No key stands for all.
    pub fn addition(&self, key: Option<&[u8]>, at: Timestamp) -> Option<Self> {
        if at <= self.all_until || key.is_some_and(|key| self.includes(key, at)) {
            return None;
        }
        let until = at + REACH;
        Some(match key.filter(|_| self.keys.len() < KEYS_MAX) {
            Some(key) => Self { keys: [(xxh3_64(key), until)].into(), ..Self::default() },
            None => Self::until(until),
        })
    }

    pub fn join(&mut self, other: &Self) {
        self.all_until = self.all_until.max(other.all_until);
        for (&key, &until) in &other.keys {
            self.keys.entry(key).and_modify(|ours| *ours = until.max(*ours)).or_insert(until);
        }
    }

    /// The rows have had no write after this time.
    pub fn bound(&mut self, highest: Timestamp) {
        if self.all_until == Timestamp::MAX {
            self.all_until = highest;
        }
    }

    /// The rows have every write before this time.
    pub fn resolve(&mut self, before: Timestamp) {
        self.keys.retain(|_, until| *until >= before);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_keys_is_noted_in_bounded_room() {
        let (mut note, at) = (Disorder::default(), Timestamp(7));
        let keys: Vec<_> = (0..3 * KEYS_MAX).map(usize::to_be_bytes).collect();
        for (count, key) in keys.iter().enumerate() {
            assert_eq!(note.includes(key, at), count > KEYS_MAX);
            note.addition(Some(key), at).into_iter().for_each(|more| note.join(&more));
        }
        note.resolve(at);
        assert!(keys.iter().all(|key| note.includes(key, at) && !note.includes(key, at + REACH * 2)));
        assert_eq!(note.keys.len(), KEYS_MAX);
    }
}
