//! Starts that have only waited, and so are no evidence against a disk that lacks them (R14).
//!
//! An unproven start is *idle* until one of its replicas has heard enough to go on. Its packets say where its disk was last
//! active, and its peers keep that point beside its incarnation. No promise of it can reach anyone but in a packet that
//! ends this. So a disk that has the point has lost no more than in a rollback that nobody can prove. It may *pass over*
//! the idle start, at the price of being suspect.
//!
//! `journal/bug-a-start-that-never-voted-halts-ranges.md` has the argument. All of it holds from cluster version 9 on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_model::NodeId;

use super::incarnation::LastSeen;

/// What a packet says of idle starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Idleness {
    /// Where the sender's disk was last active, if its start is idle.
    pub sender: Option<LastSeen>,
    /// The same for the start of the recipient that the sender remembers.
    pub recipient: Option<LastSeen>,
    /// The sender has passed over the idle starts up to this number. It is sent with the chain.
    pub passed_over: u64,
}

/// The nodes whose latest known start is idle, this one included, and where the disk of each was last active.
#[derive(Default)]
pub(crate) struct IdleStarts(BTreeMap<NodeId, LastSeen>);

impl IdleStarts {
    pub fn last_active(&self, node: NodeId) -> Option<LastSeen> {
        self.0.get(&node).copied()
    }

    /// Returns whether that is news.
    pub fn set(&mut self, node: NodeId, last_active: Option<LastSeen>) -> bool {
        last_active
            != match last_active {
                Some(point) => self.0.insert(node, point),
                None => self.0.remove(&node),
            }
    }

    /// Forgets the other nodes, and returns the rest.
    pub fn keep_only(&mut self, is_kept: impl Fn(NodeId) -> bool) -> BTreeMap<NodeId, LastSeen> {
        self.0.retain(|&node, _| is_kept(node));
        self.0.clone()
    }

    /// Adds what was seen here of that incarnation, by which a machine that is set back with its memory is found.
    pub fn with_last_note(&self, node: NodeId, known: Option<LastSeen>, point: LastSeen) -> LastSeen {
        let mut earlier = known.into_iter().chain(self.last_active(node));
        let same = earlier.find(|earlier| earlier.incarnation == point.incarnation);
        same.map_or(point, |same| LastSeen { last_heard: same.last_heard, ..point })
    }
}
