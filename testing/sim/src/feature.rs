//! The ways in which a cluster may be set up and used, which every seed of every suite draws.
//!
//! Each is drawn from a hash of its name and the seed, so that any of them may meet any others.

use std::collections::BTreeSet;

use fastrand::Rng;
use strum::IntoEnumIterator;

use crate::aim::Versions;
use crate::backup::BackupPlan;
use crate::dice::Dice;
use crate::lanes::LanePlan;
use crate::plan::Plan;

/// They are applied in this order.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumIter, strum::IntoStaticStr, clap::ValueEnum,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Feature {
    /// The number of lanes is drawn at each start.
    Lanes,
    /// Every node believes that it lags and is busy.
    Crowding,
    Archive,
    /// Clients send quiet adds near their bounds, and a reference model judges in place of the list checker.
    Tallies,
    /// Those clients also put rows that go during the storm.
    Lifetimes,
    /// Stars form at once.
    Stars,
    CleanStops,
    /// Every second start in the storm is at a new address, once the cluster version allows that.
    Renumbering,
    /// `verify-all-writes` is off.
    UnverifiedWrites,
    /// Power cuts spare the anchors.
    LastingAnchors,
    /// An operator compares replicas during the storm.
    Checks,
    /// Nodes are removed as under TLS.
    RemovalSecrets,
    /// The cluster begins at an older version, and an operator finalizes during the storm.
    Upgrade,
    /// The machines stand in three regions.
    Regions,
    /// Any key that gets quiet adds across ranges is soon hot, and has gatherers.
    Gatherers,
    /// A reader opens snapshots during the storm, and the checker judges their pages.
    Snapshots,
}

impl Feature {
    pub fn draw(seed: u64) -> BTreeSet<Self> {
        Self::iter().filter(|feature| feature.dice(seed).percent(feature.percent())).collect()
    }

    /// So many seeds in a hundred have it.
    pub fn percent(self) -> u32 {
        match self {
            Self::Gatherers | Self::Lifetimes => 50,
            Self::Archive | Self::UnverifiedWrites => 33,
            Self::CleanStops => 29,
            Self::Lanes | Self::LastingAnchors | Self::Snapshots => 25,
            Self::Crowding | Self::Tallies | Self::Stars | Self::Renumbering => 15,
            Self::Checks | Self::RemovalSecrets | Self::Upgrade | Self::Regions => 15,
        }
    }

    fn dice(self, seed: u64) -> Rng {
        Rng::with_seed(xxhash_rust::xxh3::xxh3_64_with_seed(<&str>::from(self).as_bytes(), seed))
    }

    pub(crate) fn apply(self, plan: &mut Plan) {
        plan.features.insert(self);
        match self {
            Self::Lanes => plan.lanes = LanePlan::Varying,
            Self::Crowding => plan.crowded = true,
            Self::Archive => plan.backup = BackupPlan::draw(plan.seed, &plan.timing),
            Self::Tallies => {
                (plan.tallies, plan.jobs, plan.clients) = (true, plan.jobs.max(50) * 2, plan.clients.max(12));
            }
            Self::Lifetimes => plan.give_lifetimes(&mut self.dice(!plan.seed)),
            Self::Stars => plan.favour_stars(),
            Self::Gatherers => plan.favour_gatherers(),
            Self::Snapshots => {}
            Self::CleanStops => plan.stops_cleanly = true,
            Self::Renumbering => plan.renumbers = true,
            Self::UnverifiedWrites => plan.verifies_all_writes = false,
            Self::LastingAnchors => plan.anchors_last = true,
            Self::Checks => plan.compares = true,
            Self::RemovalSecrets => plan.adds_removal_secrets = true,
            Self::Regions => (plan.zones, plan.has_regions) = (3, true),
            Self::Upgrade => {
                plan.versions = self.dice(!plan.seed).one_of(&[Versions::FromSeven, Versions::LastTwo])
            }
        }
    }
}
