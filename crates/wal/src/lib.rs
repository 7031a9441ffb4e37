//! One node's journal: numbered records, appended in groups and synced once for each group.
//!
//! The journal is an endless row of numbered, checksummed *pages*. A *group* is what one sync
//! writes: whole pages that nothing else shares, so a torn write cannot reach what was synced.
//! Pages live in *segments*, files that are written once in advance and then used again and again,
//! so that a sync never waits for the file system's own bookkeeping.
//!
//! ```
//! use tessera_wal::{Journal, MemoryFolder, Options};
//! use tessera_model::Position;
//!
//! let folder = MemoryFolder::new(7);
//! let mut journal = Journal::open(folder.clone(), Options::tiny())?.finish()?;
//! journal.append(Position(1), b"a vote");
//! journal.sync()?;
//!
//! folder.crash();
//! let mut replay = Journal::open(folder, Options::tiny())?;
//! assert_eq!(replay.next().transpose()?, Some((Position(1), b"a vote".to_vec())));
//! # Ok::<(), tessera_wal::Error>(())
//! ```

mod folder;
mod memory;
mod page;
mod replay;
mod segment;
mod spares;
mod writer;

pub use folder::{DiskFolder, File, Folder};
pub use memory::{MemoryFile, MemoryFolder};
pub use replay::Replay;
pub use spares::Chore;
pub use writer::Journal;

/// A new segment is as large as what was written between two trims, within these bounds.
#[derive(Clone, Debug)]
pub struct Options {
    pub segment_bytes_min: u64,
    pub segment_bytes_max: u64,
    /// How much of what a trim frees may be kept for reuse.
    pub spare_bytes_max: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { segment_bytes_min: 128 << 10, segment_bytes_max: 32 << 20, spare_bytes_max: 1 << 30 }
    }
}

impl Options {
    /// Segments of a few pages of a [`MemoryFolder`].
    pub fn tiny() -> Self {
        Self { segment_bytes_min: 1 << 10, segment_bytes_max: 8 << 10, spare_bytes_max: 32 << 10 }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Something that was synced is damaged or missing.
    #[error("the journal is damaged: {0}; this node's data must be replaced from its peers")]
    Corrupt(String),
    #[error(
        "the journal file {0} has a format that this version does not know; run the version that wrote it"
    )]
    UnknownFormat(String),
    #[error("the journal's disk failed: {0}; check its health and free space, then start the node again")]
    Io(#[from] std::io::Error),
}
