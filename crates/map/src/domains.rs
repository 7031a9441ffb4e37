//! Which clocks may go wrong together, and so share one vote on the time.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use tessera_model::{NodeId, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Map, Profile, majority};

/// Names one failure domain.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Domain(u64);

/// What a failure domain is in a cluster: the largest unit that the others can outvote.
#[derive(Clone, Copy)]
pub enum Unit {
    Region,
    Zone,
    Host,
    Node,
}

/// Whom a node must hear, at the least, to commit in some data range.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Needs {
    Nobody,
    OwnDomain,
    AnotherDomain,
}

impl Unit {
    /// Two hosts are enough, since the lower of two votes wins and so neither can drag the time ahead.
    pub fn of(map: &Map) -> Self {
        let mut regions = BTreeSet::new();
        let mut named = map.members().filter_map(|member| member.profile.region());
        if map.version().has_regions() && named.any(|region| regions.insert(region) && regions.len() == 3) {
            Self::Region
        } else if Self::Zone.occurs(3, map) {
            Self::Zone
        } else if Self::Host.occurs(2, map) {
            Self::Host
        } else {
            Self::Node
        }
    }

    /// Whether the members make up at least so many domains of this kind.
    pub fn occurs(self, count: usize, map: &Map) -> bool {
        let mut domains = BTreeSet::new();
        map.members().any(|member| domains.insert(self.domain(&member.profile)) && domains.len() == count)
    }

    pub fn needs_of(self, node: NodeId, map: &Map) -> Needs {
        let own = map.member(node).map(|member| self.domain(&member.profile));
        let inside = map.members().filter(|member| Some(self.domain(&member.profile)) == own);
        let inside = BTreeSet::from_iter(inside.map(|member| member.id));
        let moving = map.moving().filter(|range| !range.is_system()).map(|range| range.replicas());
        let needs = map.census().sets.keys().chain(moving).map(|set| match &set[..] {
            [only] if *only == node => Needs::Nobody,
            _ if majority(set, |node| inside.contains(&node)) => Needs::OwnDomain,
            _ => Needs::AnotherDomain,
        });
        needs.min().unwrap_or(Needs::Nobody)
    }

    pub fn domain(self, profile: &Profile) -> Domain {
        let Profile { name, zone, peer_address, .. } = profile;
        let name = match self {
            Self::Region => profile.region().unwrap_or(zone),
            Self::Zone => zone,
            Self::Host => peer_address.rsplit_once(':').map_or(&**peer_address, |(host, _)| host),
            Self::Node => name,
        };
        Domain(xxh3_64(name.as_bytes()))
    }
}

/// The time by the clocks of all the members, which come in the order of their ids.
pub fn agreed_time(map: &Map, clocks: impl IntoIterator<Item = Timestamp>) -> Timestamp {
    let (unit, mut domains) = (Unit::of(map), BTreeMap::<_, Vec<_>>::new());
    for (member, clock) in map.members().zip(clocks) {
        domains.entry(unit.domain(&member.profile)).or_default().push(clock);
    }
    median(domains.into_values().map(median))
}

/// Of two, the lower: a slow clock is set right by refusals, but a fast one drags all along.
pub fn median<T: Ord + Copy>(values: impl IntoIterator<Item = T>) -> T {
    // Every turn asks several times, nearly always of three values or fewer.
    let mut values = values.into_iter();
    let first = values.next().expect("there is a value");
    let Some(second) = values.next() else { return first };
    let Some(third) = values.next() else { return first.min(second) };
    let Some(fourth) = values.next() else { return third.clamp(first.min(second), first.max(second)) };
    let mut all = SmallVec::<[T; 8]>::from_slice(&[first, second, third, fourth]);
    all.extend(values);
    all.sort_unstable();
    all[(all.len() - 1) / 2]
}
