//! What each cluster version has brought, by name. Code asks for the feature, and never compares versions.
//!
//! `map.version().has_x()` says whether a form may be written or sent. `map.version_at(share.epoch).has_x()` says what an
//! attempt means, so a feature that is asked for in that way stays here for as long as old journals are read.

use super::ClusterVersion;

macro_rules! features {
    ($($(#[$doc:meta])* $name:ident since $first:ident;)*) => {
        impl ClusterVersion {
            $(
                $(#[$doc])*
                #[inline]
                pub const fn $name(self) -> bool {
                    self.number() >= Self::$first.number()
                }
            )*
        }
    };
}

features! {
    /// The outcome row of a committed transaction ends in its version.
    has_outcome_versions since V8;
    /// A write's verdict leaves its range only when two replicas have found it.
    has_verified_writes since V8;
    /// The system range keeps the hash of each earlier map.
    has_hashes_of_maps since V8;

    /// An answer is counted as it is encoded, and not rounded up.
    has_exact_sizes since V9;
    /// A scan is answered as far as two replicas' pages agree.
    has_compared_pages since V9;
    /// A read that is not marked as one does not give way to quiet adds.
    has_insistent_reads since V9;
    /// The riders of a bundle over several ranges pass one another on a row that does not exist yet.
    has_tallies_on_absent_rows since V9;
    /// Replicas that wait for the same ruling compare what they have found.
    has_checks_before_rulings since V9;
    /// A learner's copy marks its rows as second-hand.
    has_marked_learners since V9;
    /// A check is a whole hash, and not its lowest 16 bits.
    has_wide_checks since V9;

    /// Replicas tell each other of the rows' seals, and journal what they find.
    has_seals since V10;
    /// A put may give its row a lifetime, and shares say how their timestamps become ages.
    has_lifetimes since V10;
    /// One move adds or drops two replicas.
    has_pairs since V10;
    /// Placement, clocks and outages go by regions.
    has_regions since V10;
    /// A copy brings the writes of once stuck attempts that its receiver's change log lacks.
    has_late_effects since V10;
    /// A replica that has won a dispute is believed without a second.
    has_upheld_winners since V10;
    /// An operator can mend the rows of a halted range.
    has_mends since V10;
    /// Nodes compare their delays, and the map flags those that are slow.
    has_slow_flags since V10;
    /// The limits on ranges follow the cluster, boundaries record who made them, and nodes report their disks and conditions.
    has_wide_ranges since V10;
    /// A committed transaction's outcome says how many keys it wrote.
    has_counted_writes since V10;
    /// Ranges that have lost their majority can be founded anew from the archive.
    has_recovery since V10;
    /// Long keys and outcomes are compacted in tiers.
    has_tiers since V10;
    /// A promise leaves out a vote that the coordinator was never told of.
    has_untold_votes since V10;
    /// Only the writers within a scan's spans are voted above it.
    has_scans_by_span since V10;
    /// A learner is sent no shares, and is not waited for, during a long copy.
    has_learners_aside since V10;
    /// Replicas give their parts ahead of the decision, and a read within one range needs no round to confirm it.
    has_early_parts since V10;
    /// The tail of a copy says whose writes it has, so that the end need not repeat them.
    has_effects_in_tails since V10;
    /// The map lists hot keys, whose transfers across ranges are forwarded to gatherers.
    has_gatherers since V10;
    /// Nodes pin their rows for snapshots.
    has_snapshots since V10;
    /// The map lists the quotas of callers.
    has_quotas since V10;

    /// The rows of a scan's page are sent as one string of bytes.
    has_packed_pages since V11;
    /// A step of the horizon names the timestamp from which it raises ages, and the archive is told.
    has_calendar since V11;
    /// A put whose given expiry has passed deletes its key, even if the next tick has yet to come.
    has_unrounded_lapses since V11;
    /// A slice is shipped once another replica's log has borne it out.
    has_confirmed_slices since V11;
    /// An archive's object that holds a form which some release cannot read says so in its head.
    has_second_archive_format since V11;
    /// A recovery's plan may leave a share to wait for the word of a healthy range.
    has_open_settlements since V11;
    /// The map bounds the ids that have run far ahead of the clocks, so that a recovery can refuse them.
    has_early_ids since V11;
    /// An abstention names the voters whose rows its sender could not have proved.
    has_unproved_voters since V11;
}
