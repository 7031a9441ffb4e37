//! Noticing that the map has forked.
//!
//! Only a majority of the system range that has lost a promise can write two maps for one epoch. Each would then give
//! other meanings to the same generations and nodes, and nothing tells which is right. So a node reads no letters and
//! takes no requests for as long as it hears from a peer whose map is not one that it has had itself.

use std::collections::{BTreeMap, VecDeque};

use tessera_map::Map;
use tessera_model::{Epoch, Instant, NodeId};

use super::Member;
use crate::envelope::Letter;

/// A peer that is further behind than this cannot be checked.
const EPOCHS_MAX: usize = 16_384;

pub(super) struct Lineage {
    /// The hashes of the maps that this node has had, oldest first.
    hashes: VecDeque<(Epoch, u64)>,
    forks: BTreeMap<NodeId, Fork>,
}

/// A peer on another branch.
struct Fork {
    heard_at: Instant,
    /// This node has found that out itself. Only the one with the later epoch can, and it tells the other.
    is_caught: bool,
}

impl Lineage {
    pub fn new(map: &Map) -> Self {
        Self { hashes: [(map.epoch(), map.hash())].into(), forks: BTreeMap::new() }
    }

    pub fn extend(&mut self, map: &Map) {
        if self.hashes.len() == EPOCHS_MAX {
            self.hashes.pop_front();
        }
        self.hashes.push_back((map.epoch(), map.hash()));
    }

    /// For a checkpoint: at most so many of the hashes before the newest.
    pub fn earlier(&self, count: usize) -> Vec<(Epoch, u64)> {
        let newest = self.hashes.len() - 1;
        self.hashes.range(newest.saturating_sub(count)..newest).copied().collect()
    }

    pub fn restore(&mut self, earlier: Vec<(Epoch, u64)>) {
        earlier.into_iter().rev().for_each(|entry| self.hashes.push_front(entry));
    }

    pub fn newest(&self) -> u64 {
        self.hashes.back().expect("a member has a map").1
    }

    pub fn has_caught(&self, node: NodeId) -> bool {
        self.forks.get(&node).is_some_and(|fork| fork.is_caught)
    }

    pub fn is_forked(&self) -> bool {
        !self.forks.is_empty()
    }

    pub fn forked_peers(&self) -> Vec<NodeId> {
        self.forks.keys().copied().collect()
    }

    fn contradicts(&self, epoch: Epoch, hash: u64) -> bool {
        hash != self.newest()
            && self
                .hashes
                .binary_search_by_key(&epoch, |&(ours, _)| ours)
                .is_ok_and(|at| self.hashes[at].1 != hash)
    }
}

impl Member {
    /// Takes note of the sender's map. A letter that this stops counts as lost.
    pub(super) fn is_stopped_by_fork(&mut self, letter: &Letter) -> bool {
        let is_caught = self.lineage.contradicts(letter.epoch, letter.map_hash);
        if is_caught || letter.is_forked {
            let fork = Fork { heard_at: self.context.now(), is_caught };
            if self.lineage.forks.insert(letter.from, fork).is_none() {
                self.context.write_to(letter.from);
            }
        }
        self.lineage.is_forked()
    }

    /// Both sides keep writing to each other, so a fork is forgotten only once one of them has been stopped.
    pub(super) fn tend_forks(&mut self) {
        let context = &mut self.context;
        self.lineage.forks.retain(|_, fork| context.now() - fork.heard_at < context.timing.fork_memory());
        self.lineage.forks.keys().for_each(|&node| context.probe(node));
    }
}
