//! An operator *mends* a replica by giving it rows with which its seals add up again (W13).
//!
//! Any rows that add up to a seal are those that were last written there. So they may come from a fellow that is outvoted or
//! far behind, and the replica stays a witness. Only an operator may ask for it, since a seal may have missed a write.
//!
//! A replica refuses a row that a remembered write has read. An operator's choice in a dispute needs force unless that
//! replica has passed a proof of its whole range since, and is not outvoted (W13).

use tessera_model::{Cell, Key, Position, RangeId, Row, Span};

use crate::disk::{StoreEdit, Writes};

/// What is wrong with one replica's rows, as far as it knows. All spans are of keys, with their outcomes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Flaws {
    /// These do not add up to their seals.
    pub broken: Vec<Span>,
    /// The store has lost these rows, and their seals may still hold.
    pub holes: Vec<Span>,
    /// All that it has no rows of, however stale.
    pub gaps: Vec<Span>,
    pub objection: Option<Objection>,
    /// The last batch that changed its rows, once the store has that.
    pub as_of: Option<Position>,
}

/// Why a replica is kept only by force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    Convicted,
    Outvoted,
    /// It has yet to add up its rows since the dispute began.
    Proving,
}

/// The store has found that these rows make these spans add up.
#[derive(Clone, Debug)]
pub struct Mend {
    pub range: RangeId,
    /// As in the [`Flaws`] from before the store looked.
    pub as_of: Position,
    /// Each is one of its broken spans or holes.
    pub spans: Vec<Span>,
    /// The changes, and all rows of those holes.
    pub rows: Vec<(Cell, Option<Row>)>,
    pub is_forced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MendRefusal {
    /// The replica's rows or flaws have changed since, or it is gone.
    Outdated,
    /// It has applied a transaction that read this key, so other rows may be wrong, and add up.
    Used(Key),
}

/// Only a clear ends a loss, and it takes the hole's seal along. The rows are old ones, and so are not for the change log.
pub fn edits(holes: Vec<Span>, rows: Writes) -> impl Iterator<Item = StoreEdit> {
    let reseals = holes.clone().into_iter().flat_map(|hole| [hole.listing(), hole]).map(StoreEdit::Reseal);
    holes.into_iter().map(StoreEdit::Clear).chain([StoreEdit::WriteBack(rows)]).chain(reseals)
}
