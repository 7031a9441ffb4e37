//! How one replica's change log bears out the slices of another's (C8).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_model::{Epoch, NodeId};

use super::{Region, Regions};

/// The count of a region's writes, and the sum of their hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub writes: u64,
    pub hash: u128,
}

/// What does the recipient's log have in these regions?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// The epoch that set it.
    pub archive: Epoch,
    pub nonce: u64,
    pub regions: Vec<Region>,
}

/// The answer. The log may yet come to have the times that it does not name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    pub archive: Epoch,
    pub nonce: u64,
    /// Of the parts that the log has whole.
    pub digests: Vec<(Region, Digest)>,
    /// The parts that it will never have, or no longer keeps.
    pub lacked: Vec<Region>,
}

/// Answer a question from the change log. A node has one at a time, and it ends in
/// [`Completion::Testified`](crate::disk::Completion::Testified).
#[derive(Clone, Debug)]
pub struct Hearing {
    pub asker: NodeId,
    pub question: Question,
    pub tick: Duration,
    /// About how much of the log to read at once.
    pub bytes: u64,
}

/// What the other holders have said of the slices that a log holds back.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    pub digests: Vec<(Region, Digest)>,
    /// No other log is left that could bear these out.
    pub last_copies: Regions,
    /// Their ranges have no other holder.
    pub unreplicated: Regions,
}
