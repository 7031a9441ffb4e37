//! Which clocks may go wrong together, and so share one vote on the time.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64;

use crate::map::{Map, Profile};

/// Names one failure domain.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Domain(u64);

/// What a failure domain is in a cluster: the largest unit that the others can outvote.
#[derive(Clone, Copy)]
pub(super) enum Unit {
    Zone,
    Host,
    Node,
}

impl Unit {
    /// Two hosts are enough, since the lower of two votes wins and so neither can drag the time ahead.
    pub fn of(map: &Map) -> Self {
        let has = |count: usize, unit: Self| {
            let mut domains = BTreeSet::new();
            map.members().any(|member| domains.insert(unit.domain(&member.profile)) && domains.len() == count)
        };
        if has(3, Self::Zone) {
            Self::Zone
        } else if has(2, Self::Host) {
            Self::Host
        } else {
            Self::Node
        }
    }

    pub fn domain(self, Profile { name, zone, peer_address, .. }: &Profile) -> Domain {
        let name = match self {
            Self::Zone => zone,
            Self::Host => peer_address.rsplit_once(':').map_or(&**peer_address, |(host, _)| host),
            Self::Node => name,
        };
        Domain(xxh3_64(name.as_bytes()))
    }
}
