//! What a receiver keeps beside the rows of an unfinished copy.

use serde::{Deserialize, Serialize};
use tessera_model::{NodeId, Span};

use super::message::Bookmark;
use crate::format::disk::OwnRows;

/// All that it takes to go on with the copy after a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyNote {
    pub(crate) source: NodeId,
    pub(crate) bookmark: Bookmark,
    /// `None` if the copy is of the whole range.
    pub(crate) half: Option<Span>,
    pub(crate) own: OwnRows,
    /// The receiver was outvoted when the copy began.
    pub(crate) is_repair: bool,
    pub(crate) row_bytes: u64,
    /// The incarnations that have asked to go on from this bookmark.
    pub(crate) tries: u32,
}
