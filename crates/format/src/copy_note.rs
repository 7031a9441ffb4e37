//! What a receiver keeps beside the rows of an unfinished copy.

use serde::{Deserialize, Serialize};
use tessera_model::{NodeId, Span};

use super::message::Bookmark;
use crate::disk::OwnRows;

/// All that it takes to go on with the copy after a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyNote {
    pub source: NodeId,
    pub bookmark: Bookmark,
    /// `None` if the copy is of the whole range.
    pub half: Option<Span>,
    pub own: OwnRows,
    /// The receiver was outvoted when the copy began.
    pub is_repair: bool,
    pub row_bytes: u64,
    /// The incarnations that have asked to go on from this bookmark.
    pub tries: u32,
}
