//! The one rule about giving up a disk: no change does that while a range needs the disk for its majority.
//!
//! A node that answers nothing may be dead or may have been started on the wrong folder, and the map
//! cannot tell. So the rule counts only replicas that have just said that they are fit to vote. Only an
//! operator's [`Change::Disown`] goes past it.

use tessera_model::NodeId;

use super::{Change, Refusal};
use crate::{Map, Nodes, Range, majority, replace, union};

/// Whether a node has a replica of the range that holds its rows and may vote.
pub type IsFit<'a> = &'a dyn Fn(NodeId, &Range) -> bool;

/// A vote that a change takes away.
struct Loss<'a> {
    node: NodeId,
    range: &'a Range,
    /// Each of these must keep a majority without it.
    sets: Vec<Nodes>,
}

impl Map {
    /// The nodes whose word [`Map::check_majorities`] goes by. There are none for most changes.
    pub fn guarantors(&self, change: &Change) -> Nodes {
        let others = |loss: Loss| loss.sets.into_iter().flatten().filter(move |&node| node != loss.node);
        union(self.losses(change).into_iter().flat_map(others))
    }

    /// Refuses the change if it would leave a range without a majority of fit replicas.
    pub fn check_majorities(&self, change: &Change, is_fit: IsFit) -> Result<(), Refusal> {
        for Loss { node, range, sets } in self.losses(change) {
            let remains = |other| other != node && self.is_present(other) && is_fit(other, range);
            if !sets.iter().all(|set| majority(set, remains)) {
                return Err(Refusal::Needed(range.id, self.members[&node].profile.name.clone()));
            }
        }
        Ok(())
    }

    /// A move that has a learner loses nothing, since that has just caught up when it takes the vote over.
    fn losses(&self, change: &Change) -> Vec<Loss<'_>> {
        match change {
            Change::Condemn(node) => self.losses_with_disk(*node),
            Change::Join { candidate, .. } => (self.member_named(&candidate.profile.name))
                .filter(|namesake| namesake.profile.peer_address == candidate.profile.peer_address)
                .map_or(vec![], |namesake| self.losses_with_disk(namesake.id)),
            &Change::Move { range, from: Some(node), to: None, .. } => (self.range(range).into_iter())
                .filter(|range| range.replicas().contains(&node))
                .map(|range| Loss { node, range, sets: vec![replace(range.replicas(), Some(node), None)] })
                .collect(),
            _ => vec![],
        }
    }

    fn losses_with_disk(&self, node: NodeId) -> Vec<Loss<'_>> {
        let sets = |range: &Range| {
            let all = range.generations().flat_map(|generation| &generation.sets);
            all.filter(|set| set.contains(&node)).cloned().collect()
        };
        self.held_by(node).map(|range| Loss { node, range, sets: sets(range) }).collect()
    }
}
