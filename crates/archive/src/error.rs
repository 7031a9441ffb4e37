//! What can go wrong. Each error names its object, and says what to do.

use std::collections::HashSet;
use std::time::Duration;

use tessera_model::{Cell, ClusterId, Timestamp};

use crate::{Gap, Region, Wait};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the archive cannot be opened: {0}")]
    Settings(String),
    #[error(
        "there is no archive at {url}; check the URL, and that its folder is mounted or its bucket exists"
    )]
    NoArchive { url: String },
    #[error(
        "{object} cannot be reached ({cause}); check the endpoint, the bucket or the disk, and try again"
    )]
    Unreachable { object: String, cause: String },
    #[error("access to {object} was refused ({cause}); check the keys, and what they are allowed to do")]
    Refused { object: String, cause: String },
    #[error(
        "{object} is missing; try again if the archive was being pruned, or else put it back from a copy"
    )]
    Missing { object: String },
    #[error(
        "{object} is damaged: {what}; put it back from a copy, or move it out of the archive and verify what is left"
    )]
    Damaged { object: String, what: &'static str },
    #[error("{object} has format {format}, which this build cannot read; use a newer build")]
    NewerFormat { object: String, format: u32 },
    #[error("{object} is as it was written, but {what} by this build; keep it, and use a newer build")]
    UnknownForm { object: String, what: &'static str },
    #[error(
        "{object} belongs to cluster {found}, not {expected}; keep each cluster's archive and cursors apart"
    )]
    Foreign { object: String, found: ClusterId, expected: ClusterId },
    #[error(
        "{} and {} disagree about {region}; find out which writer was wrong, and move its objects out of the archive",
        objects[0], objects[1]
    )]
    SlicesDiffer { objects: [String; 2], region: Box<Region> },
    #[error(
        "{newer} does not follow from {older} and the slices between them, at {cell:?}; \
         compare the replicas, and move the wrong part out of the archive"
    )]
    BasesDiffer { older: String, newer: String, cell: Box<Cell> },
    #[error("{0}; choose a time that the archive can restore, or take a new base")]
    Gap(Box<Gap>),
    /// A feed goes on past it only once the mark is acknowledged.
    #[error("{gap}")]
    Interrupted { gap: Box<Gap>, mark: Timestamp },
    #[error("{0}, but for some that may be false; decide on those with `tessera backup doubted`")]
    Doubted(Box<Gap>),
    /// The feed goes on if the slices come after all, or once the mark is acknowledged.
    #[error(
        "{wait}, and the feed has waited {} without a sign of them; bring back the nodes that `tessera status` shows as down or \
         without the archive, and follow again after the last cursor, which skips nothing",
        humantime::format_duration(Duration::from_secs(silence.as_secs()))
    )]
    Overdue { wait: Box<Wait>, silence: Duration, mark: Timestamp },
    #[error("the archive was pruned up to {before}, and no longer has {at}; begin again from a later cut")]
    Pruned { at: Timestamp, before: Timestamp },
    #[error(
        "the archive lacks its newest calendars, which say what rows had gone at {at}; \
         copy `notes/` again from the original, or choose a time up to {known_until}"
    )]
    NoCalendar { at: Timestamp, known_until: Timestamp },
    #[error("a temporary file failed ({0}); make room in the folder for temporary files, or choose another")]
    Scratch(#[from] std::io::Error),
    #[error("line {second} has the same key as line {first}; remove one of them")]
    RepeatedKey { first: u64, second: u64 },
    /// The caller's input breaks a rule.
    #[error("{0}")]
    Invalid(&'static str),
}

impl Error {
    /// Whether the same call may succeed later, with nobody's help.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::Missing { .. })
    }

    /// With what to do if a feed's writes are lost. `command` is the one that takes the acknowledgement.
    pub fn for_follower(&self, command: &str) -> String {
        let remedy =
            |mark| format!("begin again from an export, or restart `{command}` with --acknowledge {mark}");
        match self {
            Self::Interrupted { mark, .. } => format!("{self}; {}", remedy(mark)),
            Self::Overdue { mark, .. } => format!("{self}. If they are gone for good, {}", remedy(mark)),
            _ => self.to_string(),
        }
    }

    /// For a message to someone who may not read all keys.
    pub fn hide_keys(&mut self) {
        match self {
            Self::SlicesDiffer { region, .. } => region.hide_keys(),
            Self::Gap(gap) | Self::Doubted(gap) | Self::Interrupted { gap, .. } => gap.region.hide_keys(),
            Self::Overdue { wait, .. } => wait.gap.region.hide_keys(),
            Self::BasesDiffer { newer, .. } => {
                *self = Self::Damaged {
                    object: newer.clone(),
                    what: "it does not follow from the base before it",
                }
            }
            Self::Settings(_)
            | Self::NoArchive { .. }
            | Self::Unreachable { .. }
            | Self::Refused { .. }
            | Self::Missing { .. }
            | Self::Damaged { .. }
            | Self::NewerFormat { .. }
            | Self::UnknownForm { .. }
            | Self::Foreign { .. }
            | Self::Pruned { .. }
            | Self::NoCalendar { .. }
            | Self::Scratch(_)
            | Self::RepeatedKey { .. }
            | Self::Invalid(_) => {}
        }
    }

    /// It says nothing about what the archive holds.
    pub fn is_of_access(&self) -> bool {
        matches!(
            self,
            Self::NoArchive { .. } | Self::Unreachable { .. } | Self::Refused { .. } | Self::Scratch(_)
        )
    }
}

impl From<Gap> for Error {
    fn from(gap: Gap) -> Self {
        Self::Gap(Box::new(gap))
    }
}

/// Repeats the work for as long as it fails for lack of yet another object. Nodes join objects and a prune deletes them,
/// so any may go between its listing and its read.
pub fn despite_deletions<T>(mut work: impl FnMut() -> Result<T>) -> Result<T> {
    let mut gone = HashSet::new();
    loop {
        match work() {
            Err(Error::Missing { object }) if gone.insert(object.clone()) => {}
            result => return result,
        }
    }
}

pub(crate) fn require(holds: bool, rule: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Invalid(rule)) }
}

/// Is given each bad object's error. Readers pass `&mut Err`, which stops at the first.
pub(crate) type OnProblem<'a> = &'a mut dyn FnMut(Error) -> Result<()>;
