//! Running totals over the members and ranges, so that placement can see at once that nothing is amiss.

use imbl::{OrdMap, OrdSet};
use tessera_model::{Key, NodeId, RangeId};

use super::{Gauge, Health, Member, Nodes, Range, Standing, Usage};

/// Data ranges are counted where they will be once their moves have ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Census {
    /// How many data ranges each node has.
    loads: OrdMap<NodeId, usize>,
    /// How many data ranges have each number of replicas.
    sizes: OrdMap<usize, usize>,
    /// How many data ranges are on each replica set.
    pub sets: OrdMap<Nodes, usize>,
    usages: OrdMap<NodeId, Usage>,
    /// Of one replica of every range.
    pub total: Usage,
    /// The first keys of the dormant ranges.
    pub dormant: OrdSet<Key>,
    /// The ranges that are moving, the system range among them.
    pub(super) moving: OrdSet<RangeId>,
    /// The ranges that have aborted moves.
    pub(super) with_aborted_moves: OrdSet<RangeId>,
    /// The members that are not both active and up.
    pub(super) unsettled: OrdSet<NodeId>,
}

impl Census {
    pub fn load(&self, node: NodeId) -> usize {
        self.loads.get(&node).copied().unwrap_or(0)
    }

    pub fn usage(&self, node: NodeId) -> Usage {
        self.usages.get(&node).copied().unwrap_or_default()
    }

    pub fn data_ranges(&self) -> usize {
        self.sizes.values().sum()
    }

    /// Whether every data range has this many replicas.
    pub fn all_have(&self, replicas: usize) -> bool {
        self.sizes.keys().all(|&size| size == replicas)
    }

    pub(super) fn add_member(&mut self, member: &Member) {
        if (member.standing, member.health) != (Standing::Active, Health::Up) {
            self.unsettled.insert(member.id);
        }
    }

    pub(super) fn counts_alike(one: &Range, other: &Range) -> bool {
        one.span == other.span
            && one.movement.is_some() == other.movement.is_some()
            && one.aborted_moves.is_empty() == other.aborted_moves.is_empty()
            && one.destination() == other.destination()
    }

    pub(super) fn add(&mut self, range: &Range, gauge: Gauge) {
        self.moving.extend(range.movement.as_ref().map(|_| range.id));
        self.with_aborted_moves.extend((!range.aborted_moves.is_empty()).then_some(range.id));
        self.dormant.extend(gauge.dormant.then(|| range.span.start.clone()));
        self.count(range, 1);
        self.weigh(range, gauge.usage, |sum| sum + gauge.usage);
    }

    pub(super) fn remove(&mut self, range: &Range, gauge: Gauge) {
        self.moving.remove(&range.id);
        self.with_aborted_moves.remove(&range.id);
        self.dormant.remove(&range.span.start);
        self.count(range, -1);
        self.weigh(range, gauge.usage, |sum| sum - gauge.usage);
    }

    fn count(&mut self, range: &Range, change: isize) {
        if !range.is_system() {
            let replicas = range.destination();
            adjust(&mut self.sizes, replicas.len(), change);
            replicas.iter().for_each(|&node| adjust(&mut self.loads, node, change));
            adjust(&mut self.sets, replicas, change);
        }
    }

    fn weigh(&mut self, range: &Range, usage: Usage, change: impl Fn(Usage) -> Usage) {
        if usage != Usage::default() {
            self.total = change(self.total);
            for node in range.destination() {
                match change(self.usage(node)) {
                    sum if sum == Usage::default() => self.usages.remove(&node),
                    sum => self.usages.insert(node, sum),
                };
            }
        }
    }
}

fn adjust<K: Ord + Clone>(counts: &mut OrdMap<K, usize>, key: K, change: isize) {
    match counts.get(&key).copied().unwrap_or(0).strict_add_signed(change) {
        0 => counts.remove(&key),
        count => counts.insert(key, count),
    };
}
