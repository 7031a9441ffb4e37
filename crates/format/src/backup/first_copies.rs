//! C7: the rows with which the founders of a restored cluster begin.
//!
//! A founder loads them while it is still a candidate, and its first batch installs them. So no cluster exists until all are loaded.

use tessera_map::{Map, Range, Restored};
use tessera_model::{CopyHash, CopyId, Span};

/// A sealed copy of all that a cut has in the span.
#[derive(Clone, Debug)]
pub struct FirstCopy {
    pub cut: Restored,
    pub span: Span,
    pub id: CopyId,
    pub hash: CopyHash,
}

impl FirstCopy {
    pub fn is_of(&self, map: &Map, range: &Range) -> bool {
        map.restored() == Some(&self.cut) && range.span == self.span
    }
}

/// Whether the range began with rows that are in none of the copies.
pub fn lacks_first_rows(map: &Map, copies: &[FirstCopy], range: &Range) -> bool {
    map.restored().is_some() && !range.is_system() && !copies.iter().any(|copy| copy.is_of(map, range))
}
