//! The arithmetic of zones: how many replicas of a range one zone may have, and what that makes
//! each node's fair share. Zones come before evenness, so a small zone's nodes carry more.

use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Numbers the zones, from 0.
pub(super) type Zone = usize;

#[derive(Default)]
pub(super) struct Zones<'a> {
    numbers: BTreeMap<&'a str, Zone>,
    /// How many nodes in each zone can take ranges.
    sizes: Vec<usize>,
}

/// A node's fair number of ranges, rounded down and up.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    pub least: usize,
    pub most: usize,
}

impl<'a> Zones<'a> {
    /// Notes one node, and gives the number of its zone.
    pub fn add(&mut self, name: &'a str, takes_ranges: bool) -> Zone {
        let zone = *self.numbers.entry(name).or_insert(self.sizes.len());
        self.sizes.resize(self.numbers.len(), 0);
        self.sizes[zone] += usize::from(takes_ranges);
        zone
    }

    pub fn count(&self) -> usize {
        self.sizes.len()
    }

    /// How many can take ranges.
    pub fn nodes(&self) -> usize {
        self.sizes.iter().sum()
    }

    /// The lowest limit on one zone's replicas under which a range still finds enough nodes.
    pub fn limit(&self, replicas: usize) -> usize {
        let enough = |limit: &usize| self.sizes.iter().map(|size| size.min(limit)).sum::<usize>() >= replicas;
        (1..replicas).find(enough).unwrap_or(replicas)
    }

    /// The share of a node in each zone.
    pub fn shares(&self, ranges: usize, replicas: usize) -> Vec<Share> {
        let share =
            |(slots, nodes): (usize, usize)| Share { least: slots / nodes, most: slots.div_ceil(nodes) };
        self.rates(ranges, replicas, &self.sizes).into_iter().map(share).collect()
    }

    /// What each zone takes for a unit of its weight, as a fraction. What heavy zones may not take is divided among the rest.
    pub fn rates(&self, whole: usize, replicas: usize, weights: &[usize]) -> Vec<(usize, usize)> {
        let limit = self.limit(replicas);
        let mut heaviest_first: Vec<Zone> = (0..self.count()).filter(|&zone| weights[zone] > 0).collect();
        heaviest_first.sort_by_key(|&zone| Reverse(weights[zone] * limit / limit.min(self.sizes[zone])));
        let (mut slots, mut rest) = (whole * replicas, weights.iter().sum::<usize>());
        let mut rates = vec![(0, 1); self.count()];
        for zone in heaviest_first {
            let (weight, room) = (weights[zone], whole * limit.min(self.sizes[zone]));
            if room as u128 * rest as u128 <= slots as u128 * weight as u128 {
                rates[zone] = (room, weight);
                (slots, rest) = (slots - room, rest - weight);
            } else {
                rates[zone] = (slots, rest);
            }
        }
        rates
    }
}
