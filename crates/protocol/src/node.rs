//! The surface of the state machine: inputs go in through methods, and [`Node::poll`] says what to do.
#![allow(unused_variables)]

use serde::{Deserialize, Serialize};

use crate::disk::{BulkWork, Completion, JournalWork, ReadWork, StoreBatch, StoreWork};
use crate::map::{Address, Candidate, Change, Map, Refusal};
use crate::report::{Report, Stuck};
use crate::{ClusterId, Config, Epoch, Instant, NodeId, Now, Position, Reply, Request, Ticket};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry;
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block;

/// All that one node has to say to another in one turn. Envelopes may be lost, repeated or
/// reordered, but each such mishap costs a round trip, so a transport should keep their order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope;

impl Envelope {
    /// `None` from a candidate.
    pub fn sender(&self) -> Option<(ClusterId, NodeId)> {
        unimplemented!()
    }

    /// About how many bytes it takes when encoded.
    pub fn weight(&self) -> usize {
        unimplemented!()
    }
}

/// What a turn asks for. Whatever had to be durable first already is, so the parts can be carried
/// out in any order.
#[derive(Debug, Default)]
pub struct Output {
    pub envelopes: Vec<(Address, Envelope)>,
    pub replies: Vec<(Ticket, Reply)>,
    /// For each proposed change, the epoch that made it.
    pub changes: Vec<(Ticket, Result<Epoch, Refusal>)>,
    pub journal: Vec<JournalWork>,
    pub store: Vec<StoreWork>,
    pub reads: Vec<ReadWork>,
    pub bulk: Vec<BulkWork>,
    /// The node must not be used again.
    pub exit: Option<Exit>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Exit {
    /// Set the data aside, and start again as a candidate.
    #[error("this disk is older than what {witness} has seen of it, so it may have lost promises")]
    RolledBack { witness: String },
    /// Set the data aside, and start again as a candidate.
    #[error("the cluster no longer trusts this disk")]
    Disowned,
    #[error("this node was removed from the cluster; to add it again, start it with an empty data folder")]
    Removed,
    #[error("the cluster refused this node: {0}")]
    Refused(Refusal),
    #[error(
        "this data folder belongs to {0}; give each node a folder of its own, and keep its name and addresses"
    )]
    Foreign(String),
}

/// Rebuilds a node from its journal. An empty journal makes a candidate.
pub struct Replay;

impl Replay {
    /// `seed` must be new at each start.
    pub fn new(config: Config, seed: u64, now: Now) -> Self {
        unimplemented!()
    }

    /// Takes the next batch, and returns its effects, for a store whose mark is below `position`.
    pub fn batch(&mut self, position: Position, entries: Vec<Entry>) -> StoreBatch {
        unimplemented!()
    }

    /// Every batch must by now be durable, and its effects in the store.
    pub fn finish(self, now: Now) -> Node {
        unimplemented!()
    }
}

/// One node. A *turn* is [`Node::set_time`], any number of inputs, and [`Node::poll`].
pub struct Node;

impl Node {
    pub fn set_time(&mut self, now: Now) {
        unimplemented!()
    }

    pub fn receive(&mut self, envelope: Envelope) {
        unimplemented!()
    }

    /// A hint that the connection to this peer address broke or was refused.
    pub fn unreachable(&mut self, address: &Address) {
        unimplemented!()
    }

    /// Exactly one reply follows.
    pub fn submit(&mut self, ticket: Ticket, request: Request) {
        unimplemented!()
    }

    /// Exactly one entry in [`Output::changes`] follows.
    pub fn propose(&mut self, ticket: Ticket, change: Change) {
        unimplemented!()
    }

    pub fn complete(&mut self, completion: Completion) {
        unimplemented!()
    }

    /// Gives a candidate the map of epoch 1, which it passes on to the other founders.
    /// Returns false, and does nothing, unless the map names this candidate.
    pub fn found(&mut self, map: Map) -> bool {
        unimplemented!()
    }

    /// Runs the timers that are due, and ends the turn.
    pub fn poll(&mut self) -> Output {
        unimplemented!()
    }

    /// When the next turn is due, even without input.
    pub fn wake_at(&self) -> Instant {
        unimplemented!()
    }

    /// `None` once the node has a place in a cluster.
    pub fn candidate(&self) -> Option<Candidate> {
        unimplemented!()
    }

    pub fn map(&self) -> Option<&Map> {
        unimplemented!()
    }

    /// Takes time in proportion to the ranges held.
    pub fn report(&self) -> Report {
        unimplemented!()
    }

    /// The oldest unfinished attempts, at most `limit`.
    pub fn stuck(&self, limit: usize) -> Vec<Stuck> {
        unimplemented!()
    }
}
