//! The one rule about giving up a disk: no change does that while a range needs the disk for its majority.
//!
//! A node that answers nothing may be dead or may have been started on the wrong folder, and the map
//! cannot tell. So the rule counts only replicas that have just said that they are fit to vote. Only an
//! operator's [`Change::Disown`] or [`Change::Recover`] goes past it.
//!
//! What a change gives up is read from its edits, so no kind of change can be left out.

use tessera_model::{NodeId, RangeId};

use super::{Change, Draft, Refusal};
use crate::{Edit, Map, Nodes, Range, majority, union};

/// Whether a node has a replica of the range that holds its rows and may vote.
pub type IsFit<'a> = &'a dyn Fn(NodeId, &Range) -> bool;

/// A vote that a change takes away.
struct Loss<'a> {
    node: NodeId,
    range: &'a Range,
    /// Each of these must keep a majority without it.
    sets: Vec<Nodes>,
}

/// How readily a member's disk can vote, from least to most.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Prospect {
    Never,
    AtOperatorsWord,
    OnReturn,
    Present,
}

impl Map {
    /// The nodes whose word [`Map::check_majorities`] goes by. There are none for most changes.
    pub fn guarantors(&self, change: &Change) -> Nodes {
        let others = |loss: Loss| loss.sets.into_iter().flatten().filter(move |&node| node != loss.node);
        union(self.expected_losses(change).into_iter().flat_map(others))
    }

    /// Refuses the change if it would leave a range without a majority of fit replicas.
    pub fn check_majorities(&self, change: &Change, is_fit: IsFit) -> Result<(), Refusal> {
        self.afford(self.expected_losses(change), is_fit)
    }

    /// The same, for a draft that has only this change beyond this map.
    pub(super) fn check_draft(&self, change: &Change, draft: &Draft, is_fit: IsFit) -> Result<(), Refusal> {
        self.afford(self.losses(change, draft), is_fit)
    }

    /// A range that has no majority without the member's disk.
    pub fn range_needing(&self, node: NodeId, is_fit: IsFit) -> Option<RangeId> {
        let mut losses = self.losses_with_disk(node).into_iter();
        losses.find(|loss| !self.can_afford(loss, is_fit)).map(|loss| loss.range.id)
    }

    fn afford(&self, losses: Vec<Loss>, is_fit: IsFit) -> Result<(), Refusal> {
        let needed = losses.into_iter().find(|loss| !self.can_afford(loss, is_fit));
        needed.map_or(Ok(()), |it| {
            Err(Refusal::Needed(it.range.id, self.members[&it.node].profile.name.clone()))
        })
    }

    fn can_afford(&self, Loss { node, range, sets }: &Loss, is_fit: IsFit) -> bool {
        let remains = |other| other != *node && self.is_present(other) && is_fit(other, range);
        sets.iter().all(|set| majority(set, remains))
    }

    /// A change that is refused anyway has none.
    fn expected_losses(&self, change: &Change) -> Vec<Loss<'_>> {
        Draft::after(self).trial(change).map_or(vec![], |draft| self.losses(change, &draft))
    }

    /// A move that has a learner loses nothing, since that has just caught up when it takes the vote over.
    fn losses(&self, change: &Change, draft: &Draft) -> Vec<Loss<'_>> {
        let enough = match *change {
            Change::Move { range, from: Some(node), to: None, .. }
            | Change::MovePair { range, from: Some(node), to: None, .. } => {
                let sets = Vec::from_iter(draft.map.range(range).map(|shrinking| shrinking.destination()));
                return Vec::from_iter(self.range(range).map(|range| Loss { node, range, sets }));
            }
            Change::Disown(_) | Change::Recover(_) => Prospect::Never,
            // Only one of a node's two disks can run, and this tells which.
            Change::Return(..) => Prospect::OnReturn,
            _ => Prospect::Present,
        };
        let edited = draft.edits.iter().filter_map(|edit| match edit {
            Edit::PutMember(member) => Some(member.id),
            Edit::RemoveMember(node) => Some(*node),
            _ => None,
        });
        let is_given_up = |&node: &NodeId| {
            let after = draft.map.prospect(node);
            after < enough && after < self.prospect(node)
        };
        union(edited).into_iter().filter(is_given_up).flat_map(|node| self.losses_with_disk(node)).collect()
    }

    fn prospect(&self, node: NodeId) -> Prospect {
        match self.rejoin_right(node) {
            _ if self.is_present(node) => Prospect::Present,
            Some(right) if right.condemned.is_none() => Prospect::OnReturn,
            Some(_) => Prospect::AtOperatorsWord,
            None => Prospect::Never,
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
