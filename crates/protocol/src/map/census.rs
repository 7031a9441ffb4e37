//! Running totals over the ranges, so that placement can see at a glance that nothing is amiss.

use imbl::{OrdMap, OrdSet};

use super::Range;
use crate::{NodeId, RangeId};

/// Data ranges are counted where they will be once their moves have ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Census {
    /// How many data ranges each node has.
    loads: OrdMap<NodeId, usize>,
    /// How many data ranges have each number of replicas.
    sizes: OrdMap<usize, usize>,
    /// The ranges that are moving, the system range among them.
    pub(super) moving: OrdSet<RangeId>,
}

impl Census {
    pub fn load(&self, node: NodeId) -> usize {
        self.loads.get(&node).copied().unwrap_or(0)
    }

    pub fn data_ranges(&self) -> usize {
        self.sizes.values().sum()
    }

    /// Whether every data range has this many replicas.
    pub fn all_have(&self, replicas: usize) -> bool {
        self.sizes.keys().all(|&size| size == replicas)
    }

    pub(super) fn add(&mut self, range: &Range) {
        self.moving.extend(range.movement.as_ref().map(|_| range.id));
        self.count(range, 1);
    }

    pub(super) fn remove(&mut self, range: &Range) {
        self.moving.remove(&range.id);
        self.count(range, -1);
    }

    fn count(&mut self, range: &Range, change: isize) {
        if !range.is_system() {
            let replicas = range.destination();
            adjust(&mut self.sizes, replicas.len(), change);
            replicas.into_iter().for_each(|node| adjust(&mut self.loads, node, change));
        }
    }
}

fn adjust<K: Ord + Copy>(counts: &mut OrdMap<K, usize>, key: K, change: isize) {
    match counts.get(&key).copied().unwrap_or(0).strict_add_signed(change) {
        0 => counts.remove(&key),
        count => counts.insert(key, count),
    };
}
