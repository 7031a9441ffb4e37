//! What a range remembers of its retired moves: the latest, and every earlier one that balancing must not undo.
//! It also remembers why it begins where it does.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_model::{Epoch, Key, NodeId};

use crate::{Edit, Map, Move, Nodes, Range, Reason};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedMoves", into = "EncodedMoves")]
pub struct PastMoves {
    /// Oldest first.
    moves: Vec<Move>,
    pub(crate) start: Boundary,
    /// During a split, the start of the right half.
    pub(crate) cut: Boundary,
}

/// Whether the autopilot may merge across a range's start. Before version 10 all are free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Boundary {
    #[default]
    Free,
    /// An operator has asked for it, and only an operator takes it away.
    Operator,
    /// It was made in this epoch for a peak, which may come again.
    Load(Epoch),
}

/// The first two variants have the bytes of an `Option<Move>`.
#[derive(Serialize, Deserialize)]
enum EncodedMoves {
    None,
    One(Move),
    V9(Vec<Move>),
    V10(Vec<Move>, Boundary, Boundary),
}

impl From<EncodedMoves> for PastMoves {
    fn from(encoded: EncodedMoves) -> Self {
        let moves = match encoded {
            EncodedMoves::None => vec![],
            EncodedMoves::One(only) => vec![only],
            EncodedMoves::V9(all) => all,
            EncodedMoves::V10(moves, start, cut) => return Self { moves, start, cut },
        };
        Self { moves, ..Self::default() }
    }
}

impl From<PastMoves> for EncodedMoves {
    fn from(PastMoves { mut moves, start, cut }: PastMoves) -> Self {
        if [start, cut] != [Boundary::Free; 2] {
            Self::V10(moves, start, cut)
        } else if moves.len() > 1 {
            Self::V9(moves)
        } else {
            moves.pop().map_or(Self::None, Self::One)
        }
    }
}

impl Map {
    /// The first map of a cluster whose operator has asked for the ranges that start at these keys.
    pub fn keeping_starts<'a>(mut self, keys: impl IntoIterator<Item = &'a Key>) -> Self {
        assert_eq!(self.epoch(), Epoch(1), "a later map changes only by a new epoch");
        for key in keys {
            let mut range = Range::clone(self.range_of(key));
            if self.version().has_wide_ranges() && range.span.start == *key {
                range.past_moves.start = Boundary::Operator;
                self.edit(&Edit::PutRange(Arc::new(range)));
            }
        }
        self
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
        self.moves.last()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Move> {
        self.moves.iter()
    }

    /// For a range that is now on these replicas. Of the earlier moves it keeps one for each member at most.
    pub(crate) fn add(&mut self, moves: impl IntoIterator<Item = Move>, replicas: &Nodes, map: &Map) {
        self.moves.extend(moves.into_iter().filter(|it| !it.turned_back));
        self.moves.sort_by_key(|it| it.since);
        let (mut kept, mut bound) = (Vec::new(), Nodes::new());
        for past in self.moves.drain(..).rev() {
            let shunned = past.shunned().filter(|&node| !replicas.contains(&node) && map.is_present(node));
            let nodes = shunned.into_iter().chain(past.chosen().filter(|node| replicas.contains(node)));
            let new = Nodes::from_iter(nodes.filter(|node| !bound.contains(node)));
            if kept.is_empty() || !new.is_empty() {
                kept.push(past);
            }
            bound.extend(new);
        }
        self.moves.extend(kept.into_iter().rev());
    }
}
