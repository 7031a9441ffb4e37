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
    /// A check is a whole hash, and not its lowest 16 bits.
    has_wide_checks since V9;

    /// Replicas tell each other of the rows' seals, and journal what they find.
    has_seals since V10;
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
}
