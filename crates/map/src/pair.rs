//! Moves that add or drop two replicas at once.
//!
//! Four replicas need three for a majority, and in three zones one has two of them. So a range goes from three
//! replicas to five, and back, in one joint step.

use serde::{Deserialize, Serialize};
use tessera_model::{Epoch, NodeId};

use crate::{Move, Reason};

/// What such a move has beyond its one end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pair {
    /// It comes with [`Move::to`], or goes with [`Move::from`].
    pub second: NodeId,
    /// The learner that has caught up, and waits for the other.
    pub filled: Option<NodeId>,
}

impl Move {
    pub fn leavers(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.with_second(self.from)
    }

    pub fn newcomers(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        self.with_second(self.to)
    }

    fn with_second(&self, end: Option<NodeId>) -> impl Iterator<Item = NodeId> + Clone + use<> {
        end.into_iter().chain(end.and(self.pair).map(|pair| pair.second))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Move")]
pub(crate) struct EncodedMove {
    from: Option<NodeId>,
    to: Option<NodeId>,
    since: Epoch,
    reason: Reason,
    #[serde(rename = "turned_back")]
    course: Course,
}

/// The first two variants have the bytes of the `bool` that version 9 reads in this place.
#[derive(Serialize, Deserialize)]
enum Course {
    Onward,
    TurnedBack,
    V10(bool, Pair),
}

impl From<EncodedMove> for Move {
    fn from(EncodedMove { from, to, since, reason, course }: EncodedMove) -> Self {
        let (turned_back, pair) = match course {
            Course::Onward => (false, None),
            Course::TurnedBack => (true, None),
            Course::V10(turned_back, pair) => (turned_back, Some(pair)),
        };
        Self { from, to, since, reason, turned_back, pair }
    }
}

impl From<Move> for EncodedMove {
    fn from(Move { from, to, since, reason, turned_back, pair }: Move) -> Self {
        let course = match pair {
            Some(pair) => Course::V10(turned_back, pair),
            None if turned_back => Course::TurnedBack,
            None => Course::Onward,
        };
        Self { from, to, since, reason, course }
    }
}
