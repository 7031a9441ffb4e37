//! Keeping the map in shape: few replica sets, and no range that crowds a zone.

use tessera_model::{NodeId, RangeId};

use super::account::Measure;
use super::ledger::{Ledger, Prospect};
use crate::{Change, Nodes, Range, Reason, replace};

/// With this many sets for each node, two nodes out of 600 share a range one time in seventeen at worst.
const SETS_PER_NODE: usize = 6;
/// Bounds the time that one plan takes. The next looks at others.
const SETS_PER_PLAN: usize = 16;

impl<'a> Ledger<'a> {
    /// Moves replicas out of crowded zones, where a repair may have had to put them.
    pub fn spread(&mut self) {
        self.spread_system();
        let crowded = |set: &&Nodes| self.crowding(set, self.data_shape) > 0;
        for range in self.sample(self.map.census().sets.keys().filter(crowded).map(|set| (0, set))) {
            self.separation(range).into_iter().for_each(|prospect| self.start(prospect));
        }
    }

    pub fn spread_system(&mut self) {
        let system = &**self.map.system_range();
        if self.crowding(system.replicas(), self.shape(system)) > 0 {
            self.separation(system).into_iter().for_each(|prospect| self.start(prospect));
        }
    }

    /// After a member has changed its zone, goes through all ranges until none crowds a zone.
    pub fn separate(&mut self) {
        let Some(since) = self.map.rezoned() else { return };
        let crowded = self.crowded();
        // A move may have been planned by the old zones.
        let will_crowd = |range: &Range| self.crowding(&range.destination(), self.shape(range)) > 0;
        if crowded.is_empty() && !self.has_changes() && !self.map.moving().any(|range| will_crowd(range)) {
            self.propose(Change::Separated(since));
        }
        // The system range is last in the map, and the one that can least be spared.
        for range in crowded.into_iter().rev() {
            if self.is_full() {
                return;
            }
            self.separation(range).into_iter().for_each(|prospect| self.start(prospect));
        }
    }

    /// A move that leaves the range less crowded. None is made while one of its replicas is down.
    fn separation(&self, range: &'a Range) -> Option<Prospect<'a>> {
        self.is_ready(range).then_some(())?;
        let from = self.spare(range);
        let to = self.target(range, Some(from), Reason::Zones).ok()?;
        let crowding = |set| self.crowding(set, self.shape(range));
        let helps = crowding(&replace(range.replicas(), Some(from), Some(to))) < crowding(range.replicas());
        self.optional(range, from, to, Reason::Zones).filter(|_| helps)
    }

    /// While there are too many sets, moves ranges from the rarest to more common ones, at no cost in strain.
    pub fn consolidate(&mut self) {
        let sets = &self.map.census().sets;
        if sets.len() <= self.sets_max() {
            return;
        }
        for range in self.sample(sets.iter().map(|(set, &ranges)| (ranges, set))) {
            let replicas = range.replicas();
            let nearby = replicas.iter().flat_map(|&node| self.peers(node));
            let swaps = nearby.flat_map(|&to| replicas.iter().map(move |&from| (from, to)));
            let prospect = swaps
                .filter(|&(from, to)| {
                    self.ranges_on(&replace(replicas, Some(from), Some(to))) >= self.ranges_on(replicas)
                })
                .filter(|_| !self.paired.contains(&range.id))
                .filter(|&(_, to)| self.weighs || self[to].surplus() <= self.slack)
                .filter_map(|(from, to)| self.optional(range, from, to, Reason::ReplicaSets))
                .find(|prospect| self.change_in_strain(prospect, &Measure::ALL) <= 0.0);
            prospect.into_iter().for_each(|prospect| self.start(prospect));
        }
    }

    /// One resting range of each of a few sets. Sets with lower numbers are the likelier.
    fn sample<'s>(&self, sets: impl Iterator<Item = (usize, &'s Nodes)>) -> Vec<&'a Range> {
        let draw = |set: &Nodes| {
            let name = set.iter().fold(0, |name: u64, node| name.rotate_left(12) ^ u64::from(node.0));
            self.lot(RangeId(name), NodeId(0)) >> 32
        };
        let mut sets: Vec<_> = sets.map(|(rank, set)| (draw(set) * (rank as u64 + 1), set)).collect();
        sets.sort_unstable();
        let map = self.map;
        let resting = |set: &Nodes| {
            map.held_by(set[0])
                .find(|range| range.replicas() == set && range.step().is_none() && !range.is_system())
        };
        sets.into_iter().take(SETS_PER_PLAN).filter_map(|(_, set)| Some(&**resting(set)?)).collect()
    }

    pub fn sets_max(&self) -> usize {
        self.staying * SETS_PER_NODE
    }

    pub fn adds_set(&self, prospect: &Prospect) -> bool {
        let replicas = prospect.range.replicas();
        self.ranges_on(replicas) > 1 && self.ranges_on(&replace(replicas, prospect.from, prospect.to)) == 0
    }
}
