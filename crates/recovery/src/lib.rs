//! What becomes of the transactions of ranges that have lost their majority, as pure functions.
//!
//! `tessera range recover` and the simulator do the asking, and both leave the thinking to this crate:
//!
//! ```text
//! settle   from what the replicas know, how each attempt ends that a lost range shares with others
//! draft    from the survivors' logs and bodies, the writes that the archive lacks, and what is then torn
//! ```

mod archived;
mod draft;
mod logs;
mod settle;

pub use archived::{Archived, Transaction};
pub use draft::{Completed, Draft, Standing, Torn, draft};
pub use logs::Logs;
pub use settle::{Dropped, Evidence, Hearing};
