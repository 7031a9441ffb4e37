//! The index in front of an object.

use std::ops::{Deref, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_model::{Cell, ClusterId, Epoch, NodeId, Timestamp};

use crate::{Format, Region};

/// Who wrote an object, and under which map. It tells an operator whom to believe when two disagree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub writer: NodeId,
    pub epoch: Epoch,
    pub map_hash: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Head {
    pub cluster: ClusterId,
    pub origin: Origin,
    pub body_bytes: u64,
    pub contents: Contents,
}

#[derive(Serialize, Deserialize)]
pub enum Contents {
    Slices(Vec<(Slice, Section)>),
    Part(Box<(Part, Section)>),
}

/// Every write in a region, in the order of versions and then of cells.
#[derive(Serialize, Deserialize)]
pub struct Slice {
    pub region: Region,
    /// Up to when an operator had accepted that these keys may have lost writes.
    pub resumed: Timestamp,
    /// The sum of its writes' hashes. So the digests of short slices add up to that of a long one.
    pub digest: u128,
}

/// Rows in the order of their cells. They have every write below `from`, and none from `to` on.
#[derive(Serialize, Deserialize)]
pub struct Part {
    /// Only values, or only outcomes.
    pub cells: Range<Cell>,
    pub from: Timestamp,
    pub to: Timestamp,
    pub resumed: Timestamp,
    /// Outcomes of ids that are older may have been dropped, and so may values with an earlier expiry.
    pub horizon: Timestamp,
}

/// Where a slice's or a part's bytes are, counted from the end of the head.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Section {
    pub start: u64,
    pub table_start: u64,
    pub end: u64,
    pub table_checksum: u64,
}

impl Section {
    pub fn bytes(self) -> u64 {
        self.end - self.start
    }
}

/// A line of a section's table.
#[derive(Serialize, Deserialize)]
pub struct Block {
    pub first_cell: Cell,
    pub first_time: Timestamp,
    pub bytes: u32,
    pub checksum: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Object {
    pub name: String,
    pub head_bytes: u64,
    pub bytes: u64,
    pub origin: Origin,
    /// Only those who copy its sections need it, and they read its head.
    #[serde(skip)]
    pub format: Format,
}

/// A slice or a part, with all that it takes to read it.
#[derive(Serialize, Deserialize)]
pub struct Stored<T> {
    pub object: Arc<Object>,
    pub section: Section,
    what: T,
}

impl<T> Stored<T> {
    pub fn new(object: &Arc<Object>, (what, section): (T, Section)) -> Arc<Self> {
        Arc::new(Self { object: object.clone(), section, what })
    }
}

impl<T> Deref for Stored<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.what
    }
}
