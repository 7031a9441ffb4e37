//! Queues that take turns, so that each gets an equal share of the work while it has any.
//!
//! The one that has been served least is next. One that was empty saves up no turns.

use std::collections::{BTreeMap, BTreeSet};

pub(super) trait Queue: Default {
    fn is_empty(&self) -> bool;
    /// It is empty, and remembers nothing that a new one would not.
    fn is_blank(&self) -> bool;
}

pub(super) struct Turns<K, Q> {
    /// Each with how much it has been served.
    all: BTreeMap<K, (u64, Q)>,
    /// Those that are not empty, in the order of their turns.
    filled: BTreeSet<(u64, K)>,
    /// How much the last had been served when its turn came.
    round: u64,
}

impl<K, Q> Default for Turns<K, Q> {
    fn default() -> Self {
        Self { all: BTreeMap::new(), filled: BTreeSet::new(), round: 0 }
    }
}

impl<K: Ord + Copy, Q: Queue> Queue for Turns<K, Q> {
    fn is_empty(&self) -> bool {
        self.filled.is_empty()
    }

    fn is_blank(&self) -> bool {
        self.all.is_empty()
    }
}

impl<K: Ord + Copy, Q: Queue> Turns<K, Q> {
    /// The caller must then add to that queue.
    pub fn fill(&mut self, key: K) -> &mut Q {
        let (served, queue) = self.all.entry(key).or_default();
        if queue.is_empty() {
            *served = self.round.max(*served);
            self.filled.insert((*served, key));
        }
        queue
    }

    /// Takes from the queue whose turn it is. `take` also says what that costs.
    pub fn serve<T>(&mut self, take: impl FnOnce(&mut Q) -> Option<(T, u64)>) -> Option<(T, u64)> {
        let (round, key) = self.filled.pop_first()?;
        let (served, queue) = self.all.get_mut(&key).expect("it is listed");
        let taken = take(queue);
        (self.round, *served) = (round, round + taken.as_ref().map_or(0, |(_, cost)| *cost));
        if !queue.is_empty() {
            self.filled.insert((*served, key));
        }
        taken
    }

    /// Takes from the largest, out of its turn.
    pub fn take_from_largest<T>(
        &mut self,
        size: impl Fn(&Q) -> usize,
        take: impl FnOnce(&mut Q) -> Option<T>,
    ) -> Option<T> {
        let filled = self.all.iter_mut().filter(|(_, (_, queue))| !queue.is_empty());
        let (&key, (served, queue)) = filled.max_by_key(|(_, (_, queue))| size(queue))?;
        let taken = take(queue);
        if queue.is_empty() {
            self.filled.remove(&(*served, key));
        }
        taken
    }

    /// Lets `take` take from each, and forgets those that are blank and owe the others nothing.
    pub fn sweep(&mut self, mut take: impl FnMut(&mut Q)) {
        let is_contested = !self.filled.is_empty();
        self.all.retain(|&key, (served, queue)| {
            take(queue);
            if queue.is_empty() {
                self.filled.remove(&(*served, key));
            }
            !queue.is_blank() || is_contested && *served > self.round
        });
    }

    pub fn queues(&self) -> impl Iterator<Item = &Q> {
        self.all.values().map(|(_, queue)| queue)
    }
}
