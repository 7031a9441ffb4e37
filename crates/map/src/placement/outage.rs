//! When to do nothing.
//!
//! One quiet node has probably died. Many at once have probably lost their network or their power,
//! and will be back. Copying all that they hold would load the others just when they are fewest.

use std::collections::BTreeMap;

use crate::{Health, Map, Member};

/// More than one node in this many is a large share.
const LARGE_SHARE: usize = 5;

/// Why the autopilot holds back.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Outage {
    #[error("{quiet} of the {nodes} nodes in zone {zone} are quiet")]
    Zone { zone: String, quiet: usize, nodes: usize },
    #[error("{quiet} of {nodes} nodes are quiet")]
    Widespread { quiet: usize, nodes: usize },
}

/// Nodes that are leaving anyway, or have been replaced already, do not count.
pub fn outage(map: &Map) -> Option<Outage> {
    let is_quiet = |member: &Member| member.health != Health::Up;
    let counts = |member: &Member| {
        member.standing.stays() && (!is_quiet(member) || map.held_by(member.id).next().is_some())
    };
    map.unsettled_members().filter(|member| is_quiet(member) && counts(member)).nth(1)?;

    let mut zones = BTreeMap::<&str, (usize, usize)>::new();
    for member in map.members().filter(|member| counts(member)) {
        let (quiet, nodes) = zones.entry(&member.profile.zone).or_default();
        *quiet += usize::from(is_quiet(member));
        *nodes += 1;
    }
    let silenced = zones.iter().find(|(_, (quiet, nodes))| *quiet > 1 && quiet * 2 > *nodes);
    if let Some((&zone, &(quiet, nodes))) = silenced {
        return Some(Outage::Zone { zone: zone.into(), quiet, nodes });
    }
    let (quiet, nodes) = zones.values().fold((0, 0), |sum, zone| (sum.0 + zone.0, sum.1 + zone.1));
    (quiet * LARGE_SHARE > nodes).then_some(Outage::Widespread { quiet, nodes })
}
