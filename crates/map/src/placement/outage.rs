//! When to do nothing.
//!
//! One quiet node has probably died. Many at once have probably lost their network or their power,
//! and will be back. Copying all that they hold would load the others just when they are fewest.

use std::collections::BTreeMap;

use crate::{Health, Map, Member, Site};

/// More than one node in this many is a large share.
const LARGE_SHARE: usize = 5;

/// Why the autopilot holds back.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Outage {
    #[error("{quiet} of the {nodes} nodes in {site} are quiet")]
    Site { site: String, quiet: usize, nodes: usize },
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

    let is_judged = |site: &Site| match site {
        Site::Region(_) => map.version().has_regions(),
        Site::Zone(_) => true,
        Site::Node(_) => false,
    };
    let (mut sites, mut all) = (BTreeMap::<Site, (usize, usize)>::new(), (0, 0));
    for member in map.members().filter(|member| counts(member)) {
        let count =
            |(quiet, nodes): &mut _| (*quiet, *nodes) = (*quiet + usize::from(is_quiet(member)), *nodes + 1);
        Site::around(&member.profile)
            .filter(is_judged)
            .for_each(|site| count(sites.entry(site).or_default()));
        count(&mut all);
    }
    let silenced = sites.iter().find(|(_, (quiet, nodes))| *quiet > 1 && quiet * 2 > *nodes);
    if let Some((site, &(quiet, nodes))) = silenced {
        return Some(Outage::Site { site: site.to_string(), quiet, nodes });
    }
    let (quiet, nodes) = all;
    (quiet * LARGE_SHARE > nodes).then_some(Outage::Widespread { quiet, nodes })
}
