//! An archive is a folder or a bucket that holds a cluster's rows and writes, in objects that never change.
//!
//! A *slice* is every write to a span of keys in a span of time. A *part* of a base is rows that were read without a
//! snapshot, between two times. The *cut* at a time is what all transactions below it leave: the newest parts, with the
//! slices since laid over them. There is no manifest and no owner. The archive is whole wherever its slices tile keys
//! and time, repeats do no harm, and slices that overlap must agree.
//!
//! ```text
//! ARCHIVE                                   the cluster's id, and the length of a period
//! slices/PERIOD/TO-WRITER-LENGTH-HASH       slices, none of which crosses the end of its period
//! slices/idle/TO-WRITER-LENGTH-HASH         slices without a write, which do (since cluster version 9)
//! slices/doubted/TO-WRITER-LENGTH-HASH      slices that a removed node may have forged, which no reader takes
//! slices/.owed/FROM-HASH                    a node has nothing more to ship from before that time (since cluster version 9)
//! bases/TO-WRITER-LENGTH-HASH               one part
//! parked/TO-CHECKSUM                        a file of a node's change log
//! notes/KIND/NUMBER-HASH                    settings, calendars, stalls, plans, recoveries, and where the archive was pruned or closed
//! ```
//!
//! Every call blocks, so make it on a thread that runs no asynchronous tasks.

mod archive;
mod bucket;
mod disorder;
mod doubted;
mod error;
mod fence;
mod format;
mod idle;
mod import;
mod join;
mod label;
mod lineage;
mod location;
mod notes;
mod owed;
mod parked;
mod probe;
mod progress;
mod prune;
mod read;
mod recovery;
mod region;
mod verify;
mod write;

pub use archive::{Archive, Options, PERIOD_TICKS};
pub use doubted::{Doubted, DoubtedGap};
pub use error::{Error, Result, despite_deletions};
pub use format::Format;
pub use format::block::{Write, WriteView};
pub use format::head::Origin;
pub use import::Import;
pub use join::{Joiner, Receipt};
pub use location::Location;
pub use notes::{Note, NoteKind};
pub use owed::{Debtor, Debts};
pub use probe::Probe;
pub use progress::Progress;
pub use prune::Pruned;
pub use read::cut::Cut;
pub use read::end::{Beyond, End, raggedness};
pub use read::feed::{Cursor, Event, Feed, FeedOptions, Transaction};
pub use read::newest_parts::FoundPart;
pub use read::plan::Planned;
pub use read::stall::Wait;
pub use read::windows::Windows;
pub use region::{Gap, GapKind, Region, cells_of};
pub use verify::{Checkpoint, Verified};
pub use write::{PartEnd, PartWriter, Sealed, SliceWriter};
