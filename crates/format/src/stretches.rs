//! A note of bounded size on where some keys lie, which may take in other keys too.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tessera_model::{Key, Span};

const STRETCHES_MAX: usize = 64;
/// Keys that agree this far count as one.
const KEY_BYTES_MAX: usize = 64;

/// The first and the last key of each, in order, with the most that was noted of any key in it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Stretches<T>(Vec<(Key, Key, T)>);

impl<T: Copy + Ord> Stretches<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.0.iter().map(|(first, last, _)| first.len() + last.len() + size_of::<T>()).sum()
    }

    pub fn touch(&self, span: &Span) -> bool {
        self.0.iter().any(|stretch| touches(stretch, span))
    }

    /// Whether it takes in no other key than those that were noted.
    pub fn has_only_keys(&self) -> bool {
        self.0.iter().all(|(first, last, _)| first == last)
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.0.iter().map(|(first, last, _)| {
            let end = if last.len() < KEY_BYTES_MAX { Span::only(last) } else { Span::of_prefix(last) }.end;
            Span { start: first.clone(), end }
        })
    }

    pub fn most(&self) -> Option<T> {
        self.0.iter().map(|(.., noted)| *noted).max()
    }

    pub fn at(&self, key: &[u8]) -> Option<T> {
        let key = cut(key);
        let (first, _, noted) = self.0.get(self.0.partition_point(|(_, last, _)| **last < *key))?;
        (**first <= *key).then_some(*noted)
    }

    pub fn add(&mut self, key: &[u8], noted: T) {
        self.insert(cut(key), cut(key), noted);
    }

    pub fn join(&mut self, other: &Self) {
        other.0.iter().for_each(|(first, last, noted)| self.insert(first, last, *noted));
    }

    pub fn confine(&mut self, span: &Span) {
        self.0.retain(|stretch| touches(stretch, span));
    }

    /// It may leave too many stretches, since [`Self::coarsen`] costs as much for one as for all.
    fn insert(&mut self, first: &[u8], last: &[u8], noted: T) {
        let stretches = &mut self.0;
        let start = stretches.partition_point(|(_, other, _)| **other < *first);
        if let Some((.., most)) =
            stretches.get_mut(start).filter(|(low, high, _)| **low <= *first && *last <= **high)
        {
            return *most = noted.max(*most);
        }
        let met = start..stretches.partition_point(|(other, ..)| **other <= *last).max(start);
        let whole = stretches
            .drain(met)
            .fold((Key::new(first), Key::new(last), noted), |(first, last, noted), (low, high, most)| {
                (first.min(low), last.max(high), noted.max(most))
            });
        stretches.insert(start, whole);
        if stretches.len() > 2 * STRETCHES_MAX {
            self.coarsen();
        }
    }

    /// Of too many stretches, those that are closest become one. So busy keys do not swallow idle ones with another prefix.
    pub fn coarsen(&mut self) {
        let stretches = &mut self.0;
        let Some(excess @ 1..) = stretches.len().checked_sub(STRETCHES_MAX) else { return };
        let shared_bytes = |next: usize| {
            stretches[next - 1].1.iter().zip(&*stretches[next].0).take_while(|(a, b)| a == b).count()
        };
        let mut gaps: Vec<_> = (1..stretches.len()).map(|next| (shared_bytes(next), next)).collect();
        gaps.select_nth_unstable_by_key(excess, |&gap| Reverse(gap));
        gaps[..excess].sort_unstable_by_key(|&(_, next)| Reverse(next));
        for &(_, next) in &gaps[..excess] {
            let ((_, last, noted), former) = (stretches.remove(next), &mut stretches[next - 1]);
            (former.1, former.2) = (last, noted.max(former.2));
        }
    }
}

fn touches<T>((first, last, _): &(Key, Key, T), span: &Span) -> bool {
    *cut(&span.start) <= **last && *first < span.end
}

fn cut(key: &[u8]) -> &[u8] {
    &key[..key.len().min(KEY_BYTES_MAX)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gaps_are_compared_once_for_many_keys() {
        let (mut stretches, mut passes) = (Stretches::default(), 0);
        for key in (0..100 * STRETCHES_MAX).map(usize::to_be_bytes) {
            let before = stretches.0.len();
            stretches.add(&key, ());
            passes += usize::from(stretches.0.len() <= before);
            assert!(stretches.0.len() <= 2 * STRETCHES_MAX);
        }
        assert!(passes < 100, "{passes}");
    }

    #[test]
    fn no_written_key_is_spared_and_busy_keys_swallow_no_other_prefix() {
        let (mut random, mut stretches) = (fastrand::Rng::with_seed(1), Stretches::default());
        let mut draw = |prefix: &str| {
            let tail: String = (0..random.usize(..2 * KEY_BYTES_MAX)).map(|_| random.digit(3)).collect();
            format!("{prefix}/{tail}").into_bytes()
        };
        let keys: Vec<_> =
            ["accounts", "ledger", &"long".repeat(16)].repeat(2_000).into_iter().map(&mut draw).collect();
        keys.iter().for_each(|key| stretches.add(key, key.len()));
        stretches.coarsen();
        assert!(stretches.0.len() <= STRETCHES_MAX);
        assert!(keys.iter().all(|key| stretches.touch(&Span::only(key))));
        assert!(keys.iter().all(|key| stretches.at(key) >= Some(key.len())));
        for prefix in ["a", "archive", "z"].map(str::as_bytes) {
            assert!(!stretches.touch(&Span::only(prefix)) && stretches.at(prefix).is_none());
        }
    }
}
