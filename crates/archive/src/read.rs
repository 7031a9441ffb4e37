//! The readers. `tiling` picks pieces of slices that cover a region once, and `section` reads them. The `feed` merges
//! those by version. A `cut` has them sorted by cell, and lays them over a base.

pub mod cut;
pub mod feed;
pub mod merge;
pub mod overlay;
pub mod section;
pub mod sort;
pub mod tiling;
pub mod windows;

use crate::{Result, Write};

/// Writes in some order. It must not be used after an error.
pub trait Source {
    fn next(&mut self) -> Result<Option<Write>>;
}
