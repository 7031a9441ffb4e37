//! Storms of special kinds, for states that an ordinary seed seldom reaches.

use tessera_check::Shape;

use crate::plan::{Fault, Plan, Prey};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Suite {
    /// Scans are fenced while their calls still last.
    FencedScans,
    /// Nodes are often removed, as under TLS, and added again.
    Removals,
    /// No copy fits beside the rows that it would replace.
    TightDisks,
    /// Bad blocks, failed reads, and one disk at a time that is lost or dies. Every row keeps a copy.
    SpareRowsLost,
    /// The same without lasting backlogs, where the bad blocks lie between the keys.
    GapsLost,
    /// The same, but the last copy of a row may be lost. A range may then stay down.
    AnyRowsLost,
    /// Most disks of some range are destroyed, and an operator recovers it from the archive.
    LostRanges,
}

impl Suite {
    fn prey(self) -> Option<Prey> {
        match self {
            Self::FencedScans | Self::Removals | Self::TightDisks | Self::LostRanges => None,
            Self::SpareRowsLost => Some(Prey::SpareRows),
            Self::GapsLost => Some(Prey::Gaps),
            Self::AnyRowsLost => Some(Prey::AnyRows),
        }
    }

    /// An old disk may have lost a promise, so it does not come together with a lost one.
    pub(crate) fn allows(self, fault: Fault) -> bool {
        use Fault::*;
        self.prey().is_none() && self != Self::LostRanges
            || !matches!(fault, Rollback | Relapse | Ordeal | Absence | Bereavement)
    }

    pub(crate) fn apply(self, plan: &mut Plan) {
        match self {
            Self::FencedScans => {
                plan.compares |= plan.seed.is_multiple_of(2);
                // With any less, some scans could not end even after the storm.
                plan.timing.scan = Some(plan.timing.quiet);
                plan.timing.request = plan.timing.request.max(plan.time_to_forget());
                plan.mix.weights[Shape::Scan as usize] += 6;
            }
            Self::LostRanges => plan.make_room_for_a_disaster(),
            Self::Removals => {
                (plan.adds_removal_secrets, plan.spares) = (true, 2);
                // Machines that were removed are added again, so that there are always more to remove.
                let weight = plan.faults.iter().map(|(_, weight)| weight).sum::<u32>().max(2);
                plan.faults.extend([(Fault::Drain, weight / 2), (Fault::Join, weight / 2)]);
                plan.storm *= 2;
            }
            Self::TightDisks => {
                (plan.tight_disks, plan.backlog_bytes) = (true, 0);
                // A straggler has to find no room twice, and then to ask the others, before the storm ends.
                (plan.timing.request, plan.timing.gossip) = (plan.timing.quiet * 16, plan.timing.quiet * 4);
                (plan.storm, plan.lull) = (plan.storm * 4, plan.lull * 4);
            }
            Self::SpareRowsLost | Self::GapsLost | Self::AnyRowsLost => {
                (plan.compounds_damage, plan.fails_reads) = (self.prey(), true);
                plan.faults.extend([(Fault::BadBlock, 8), (Fault::Wipe, 3), (Fault::Partition, 4)]);
                plan.faults.extend(plan.seed.is_multiple_of(2).then_some((Fault::Death, 0)));
                plan.storm = plan.storm.max(plan.time_to_forget() * 3);
                if self == Self::SpareRowsLost {
                    (plan.backlogs_last, plan.backlog_bytes) = (true, 1 << 30);
                }
            }
        }
    }
}
