//! Why a node could not start, or had to stop.

use std::io;
use std::path::PathBuf;

use tessera_protocol::Exit;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("another process is using the data folder {0}; stop it, or give this node a folder of its own")]
    Locked(PathBuf),
    #[error("{0} holds files that are not Tessera's, and was left as it is; give the node an empty folder")]
    NotOurs(PathBuf),
    #[error(
        "the data folder {folder} is in a format that this version cannot read ({format:?}); \
         start it with the version that wrote it, or a later one"
    )]
    UnknownFormat { folder: PathBuf, format: String },
    #[error("cannot listen for peers on {address}: {cause}; free that port, or choose another")]
    Listen { address: String, cause: io::Error },
    #[error(
        "the disk failed while {action}: {cause}; nothing acknowledged is lost, \
         so free some space or repair the disk, and start the node again"
    )]
    Disk { action: &'static str, cause: Box<dyn std::error::Error + Send + Sync> },
    #[error("cannot start a thread: {0}; raise the limits on processes and open files")]
    Thread(io::Error),
    #[error(transparent)]
    Exit(Exit),
}

impl Error {
    /// What the process should exit with, numbered as in `sysexits.h`.
    pub fn exit_code(&self) -> u8 {
        match self {
            Self::NotOurs(_) | Self::UnknownFormat { .. } | Self::Exit(Exit::Foreign(_)) => 65,
            Self::Listen { .. } => 69,
            Self::Thread(_) => 71,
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
