//! The learners whose moves were turned back, so that the planner tries others and operators can see why.

use serde::{Deserialize, Serialize};
use tessera_model::NodeId;

/// A round ends after this many learners, however many more the cluster has.
const TRIES_MAX: usize = 8;

/// Why a node could not take a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
pub enum Cause {
    #[strum(to_string = "did not answer")]
    Silent,
    #[strum(to_string = "has no room for it")]
    NoRoom,
    #[strum(to_string = "could not be fed faster than the range is written to")]
    TooSlow,
    /// From cluster version 9 on.
    #[strum(to_string = "cannot take it while its replicas differ")]
    Disputed,
}

/// What has gone wrong since the range last came to rest. Each node is tried once in a round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbortedMoves {
    round: u32,
    /// The last round ended because no learner was left to try.
    ran_out: bool,
    /// Oldest first, each with the round in which it was last tried.
    learners: Vec<(NodeId, Cause, u32)>,
}

impl AbortedMoves {
    /// How many rounds have ended.
    pub fn round(&self) -> u32 {
        self.round
    }

    pub(crate) fn ran_out(&self) -> bool {
        self.ran_out
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Cause)> {
        self.learners.iter().map(|&(node, cause, _)| (node, cause))
    }

    /// Those of this round.
    pub fn barred(&self) -> impl Iterator<Item = NodeId> {
        self.learners.iter().filter(|(.., round)| *round == self.round).map(|(node, ..)| *node)
    }

    pub fn bars(&self, node: NodeId) -> bool {
        self.barred().count() == TRIES_MAX || self.barred().any(|barred| barred == node)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.learners.is_empty()
    }

    pub(super) fn add(&mut self, node: NodeId, cause: Cause) {
        self.learners.retain(|(other, ..)| *other != node);
        self.learners.push((node, cause, self.round));
        self.learners.drain(..self.learners.len().saturating_sub(TRIES_MAX));
    }

    pub(super) fn begin_round(&mut self, ran_out: bool) {
        (self.round, self.ran_out) = (self.round + 1, ran_out);
    }
}
