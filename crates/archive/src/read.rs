//! The readers. `tiling` picks pieces of slices that cover a region once, and `section` reads them. The `feed` merges
//! those by version. A `cut` has them sorted by cell, and lays them over a base.

pub mod cut;
pub mod end;
pub mod feed;
pub mod merge;
pub mod newest_parts;
pub mod overlay;
pub mod plan;
pub mod section;
pub mod sort;
pub mod stall;
pub mod tiling;
pub mod windows;

/// Derives the other comparisons from `Ord`.
macro_rules! ordered_by_cmp {
    ($name:ty) => {
        impl PartialOrd for $name {
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                self.cmp(other).is_eq()
            }
        }

        impl Eq for $name {}
    };
}
use ordered_by_cmp;
