//! Which ranges would stop if a region, a zone or a node were lost.

use std::collections::BTreeMap;
use std::fmt;

use tessera_model::{NodeId, RangeId};

use crate::{Map, Profile, Range, Step, majority};

/// Nodes that can be lost together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Site<'a> {
    Region(&'a str),
    Zone(&'a str),
    Node(&'a str),
}

impl<'a> Site<'a> {
    /// Those that the node is part of, the largest first.
    pub fn around(profile: &'a Profile) -> impl Iterator<Item = Self> {
        profile
            .region()
            .map(Self::Region)
            .into_iter()
            .chain([Self::Zone(&profile.zone), Self::Node(&profile.name)])
    }

    pub fn name(self) -> &'a str {
        let (Self::Region(name) | Self::Zone(name) | Self::Node(name)) = self;
        name
    }

    pub fn has(self, profile: &Profile) -> bool {
        match self {
            Self::Region(name) => profile.region() == Some(name),
            Self::Zone(name) => profile.zone == name,
            Self::Node(name) => profile.name == name,
        }
    }

    fn may_have(self, profile: &Profile) -> bool {
        if let Self::Zone(name) = self { profile.may_be_in_zone(name) } else { self.has(profile) }
    }
}

impl fmt::Display for Site<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Region(name) => write!(f, "region {name}"),
            Self::Zone(name) => write!(f, "zone {name}"),
            Self::Node(name) => write!(f, "node {name}"),
        }
    }
}

impl Map {
    /// Whether the range still has a quorum of `is_fit` nodes in every open generation once these sites are lost.
    /// A copy may end at any moment, so the replicas that it leads to need one too.
    pub fn outlasts(&self, range: &Range, lost: &[Site], is_fit: impl Fn(NodeId) -> bool) -> bool {
        let remains = |node| {
            self.member(node).is_some_and(|it| !lost.iter().any(|site| site.has(&it.profile))) && is_fit(node)
        };
        range.generations().all(|open| open.quorum(remains))
            && (range.step() != Some(Step::Copying) || majority(&range.destination(), remains))
    }

    /// The regions and zones that the range would not outlast, even with all other nodes up.
    pub fn vital_sites(&self, range: &Range) -> Vec<Site<'_>> {
        let holders = range.holders().into_iter().filter_map(|node| self.member(node));
        let mut sites = Vec::from_iter(holders.flat_map(|member| Site::around(&member.profile)));
        sites.sort_unstable();
        sites.dedup();
        sites.retain(|&site| {
            let is_outside = |node| self.member(node).is_some_and(|it| !site.may_have(&it.profile));
            !matches!(site, Site::Node(_)) && !self.outlasts(range, &[], is_outside)
        });
        sites
    }

    /// Each region and zone that some ranges would not outlast, with those in key order. Nobody expects a cluster
    /// to outlast one that has all its nodes, so that is left out.
    pub fn exposure(&self) -> BTreeMap<Site<'_>, Vec<RangeId>> {
        let mut exposure = BTreeMap::<_, Vec<_>>::new();
        for range in self.ranges() {
            self.vital_sites(range)
                .into_iter()
                .for_each(|site| exposure.entry(site).or_default().push(range.id));
        }
        exposure.retain(|site, _| !self.members().all(|member| site.may_have(&member.profile)));
        exposure
    }
}
