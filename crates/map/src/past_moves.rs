//! What a range remembers of its retired moves: the latest, and every earlier one that balancing must not undo.

use serde::{Deserialize, Serialize};
use tessera_model::NodeId;

use crate::{Map, Move, Nodes, Reason};

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedMoves", into = "EncodedMoves")]
pub struct PastMoves(Vec<Move>);

/// The first two variants have the bytes of an `Option<Move>`.
#[derive(Serialize, Deserialize)]
enum EncodedMoves {
    None,
    One(Move),
    V9(Vec<Move>),
}

impl From<EncodedMoves> for PastMoves {
    fn from(encoded: EncodedMoves) -> Self {
        Self(match encoded {
            EncodedMoves::None => vec![],
            EncodedMoves::One(only) => vec![only],
            EncodedMoves::V9(all) => all,
        })
    }
}

impl From<PastMoves> for EncodedMoves {
    fn from(PastMoves(mut all): PastMoves) -> Self {
        if all.len() > 1 { Self::V9(all) } else { all.pop().map_or(Self::None, Self::One) }
    }
}

impl Move {
    /// The node to which balancing must not take the range back.
    pub(crate) fn shunned(&self) -> Option<NodeId> {
        self.from.filter(|_| !self.turned_back && matches!(self.reason, Reason::Operator | Reason::Load))
    }

    /// The node on which balancing must leave the range.
    pub(crate) fn chosen(&self) -> Option<NodeId> {
        self.to.filter(|_| !self.turned_back && self.reason == Reason::Operator)
    }
}

impl PastMoves {
    pub fn latest(&self) -> Option<&Move> {
        self.0.last()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Move> {
        self.0.iter()
    }

    /// For a range that is now on these replicas. Of the earlier moves it keeps one for each member at most.
    pub(crate) fn add(&mut self, moves: impl IntoIterator<Item = Move>, replicas: &Nodes, map: &Map) {
        self.0.extend(moves.into_iter().filter(|it| !it.turned_back));
        self.0.sort_by_key(|it| it.since);
        let (mut kept, mut bound) = (Vec::new(), Nodes::new());
        for past in self.0.drain(..).rev() {
            let shunned = past.shunned().filter(|&node| !replicas.contains(&node) && map.is_present(node));
            let nodes = shunned.into_iter().chain(past.chosen().filter(|node| replicas.contains(node)));
            let new = Nodes::from_iter(nodes.filter(|node| !bound.contains(node)));
            if kept.is_empty() || !new.is_empty() {
                kept.push(past);
            }
            bound.extend(new);
        }
        self.0.extend(kept.into_iter().rev());
    }
}
