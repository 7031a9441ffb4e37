//! Why a node could not start, or had to stop.

use std::io;
use std::path::PathBuf;

use tessera_budget::Failure;
use tessera_protocol::{Exit, Shelved};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("another process is using {0}; stop it, or give this node a data folder of its own")]
    Locked(PathBuf),
    #[error(
        "the data folder holds files that are not Tessera's, such as {0}, and was left as it is; give the node an empty folder"
    )]
    NotOurs(PathBuf),
    #[error(
        "{0} was not written from the journal beside it, but by another node or another incarnation of this one; put \
         the right store back, or move this one away to have the node's rows copied from its peers"
    )]
    Mismatched(PathBuf),
    #[error(
        "the data folder is in a format that this version cannot read ({0}); \
         no version converts a folder, so start the node with the version that wrote it"
    )]
    UnknownFormat(String),
    #[error("cannot listen for peers on {address}: {cause}; free that port, or choose another")]
    Listen { address: String, cause: io::Error },
    #[error("{}", failure(action, cause))]
    Disk { action: &'static str, cause: String },
    #[error("cannot start a thread: {0}; raise the limits on processes and open files")]
    Thread(io::Error),
    #[error(transparent)]
    Exit(Exit),
}

fn failure(action: &str, cause: &str) -> String {
    match Failure::of_text(cause) {
        Failure::Limit(remedy) => {
            format!("the node met a limit while {action}: {cause}; {remedy}, and start it again")
        }
        Failure::NoRoom | Failure::Damage => format!(
            "the disk failed while {action}: {cause}; free some space, correct the folder's permissions \
             or replace the disk, and start the node again"
        ),
    }
}

impl Error {
    /// Such a failure never ends a node.
    pub fn is_lack_of_room(&self) -> bool {
        matches!(self, Self::Disk { cause, .. } if Failure::of_text(cause) == Failure::NoRoom)
    }

    /// What the process should exit with, numbered as in `sysexits.h`.
    pub fn exit_code(&self) -> u8 {
        match self {
            Self::NotOurs(_)
            | Self::Mismatched(_)
            | Self::UnknownFormat(_)
            | Self::Exit(Exit::Foreign(_) | Exit::RunsElsewhere(_)) => 65,
            Self::Listen { .. } => 69,
            Self::Thread(_) => 71,
            Self::Disk { cause, .. } if matches!(Failure::of_text(cause), Failure::Limit(_)) => 71,
            Self::Disk { .. } => 74,
            Self::Locked(_) => 75,
            Self::Exit(_) => 77,
        }
    }
}

/// The node is reading its disk, or has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node is starting or stopping; ask again in a moment, or ask another node")]
pub struct NotRunning;

/// What ends an incarnation.
#[derive(Debug)]
pub(crate) enum Fault {
    /// The disk may have lost a promise, for this reason. The node starts again as a candidate.
    Untrusted(String),
    /// The same, but on the word of a witness or an operator. An operator may know better.
    Exposed(String, Shelved),
    /// An operator does, and the node starts again on that disk. The present one may be a member's too.
    Reinstated {
        disk: Box<Shelved>,
        present: Option<Shelved>,
    },
    /// The node starts again on the same disk, for this reason.
    Restart(String),
    /// The store is damaged, but the journal holds all promises. The node repairs it and starts again as itself.
    Damaged(tessera_store::Error),
    Fatal(Error),
}

impl Fault {
    pub fn of_journal(action: &'static str, error: tessera_wal::Error) -> Self {
        use tessera_wal::Error::*;
        match error {
            Corrupt(_) => Self::Untrusted(error.to_string()),
            UnknownFormat(format) => Error::UnknownFormat(format).into(),
            Io(cause) => Error::Disk { action, cause: cause.to_string() }.into(),
        }
    }

    pub fn of_store(action: &'static str, error: tessera_store::Error) -> Self {
        use tessera_store::Error::*;
        match error {
            Corrupt(_) | LostCopy(_) | WrongRow(_) => Self::Damaged(error),
            Locked(path) => Error::Locked(path.into()).into(),
            UnknownFormat(format) => Error::UnknownFormat(format).into(),
            Io(cause) => Error::Disk { action, cause }.into(),
            Unfounded(_) => Error::Disk { action, cause: error.to_string() }.into(),
            BadCopy(problem) => Error::Disk { action, cause: format!("a copy of a range {problem}") }.into(),
        }
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Fatal(error)
    }
}

impl From<Exit> for Fault {
    fn from(exit: Exit) -> Self {
        match exit {
            Exit::RolledBack { disk, .. } | Exit::Condemned(disk) => Self::Exposed(exit.to_string(), disk),
            Exit::Reinstate { disk, present } => Self::Reinstated { disk, present },
            Exit::PassesOver => Self::Restart(exit.to_string()),
            Exit::Disowned => Self::Untrusted(exit.to_string()),
            Exit::Removed | Exit::Refused(_) | Exit::Foreign(_) | Exit::RunsElsewhere(_) => {
                Error::Exit(exit).into()
            }
        }
    }
}
