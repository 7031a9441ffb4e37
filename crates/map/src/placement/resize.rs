//! Giving a range more replicas or fewer, two at a time wherever that is possible.

use std::cmp::Reverse;

use tessera_model::NodeId;

use super::Obstacle;
use super::ledger::{Ledger, Prospect};
use crate::{Nodes, Range, Reason, Standing, replace};

impl<'a> Ledger<'a> {
    pub fn growth(&self, range: &'a Range) -> Result<Prospect<'a>, Obstacle> {
        let (replicas, reason) = (range.replicas(), Reason::ReplicaCount);
        let first = self.target(range, None, reason)?;
        let second = || self.target_for(range, &replace(replicas, None, Some(first)), None, reason);
        let second = self.resizes_by_two(range, replicas).then(second).transpose()?;
        Ok(Prospect { second, ..Prospect::new(range, None, Some(first), reason) })
    }

    /// The move that drops the replicas that the range can best do without. The `leaver` is one of them.
    pub fn shrinkage(&self, range: &'a Range, leaver: Option<NodeId>, reason: Reason) -> Prospect<'a> {
        let replicas = range.destination();
        let firsts = replicas.iter().filter(|&&first| leaver.is_none_or(|leaver| leaver == first));
        let pairs = firsts.flat_map(|&first| replicas.iter().map(move |&second| [first, second]));
        let rank = |pair: &[NodeId; 2]| {
            let rest = Nodes::from_iter(replicas.iter().copied().filter(|node| !pair.contains(node)));
            let count =
                |is_meant: &dyn Fn(NodeId) -> bool| rest.iter().filter(|&&node| is_meant(node)).count();
            (
                !self.has_majority(&rest),
                count(&|node| self[node].member.standing == Standing::Lost),
                self.crowding(&rest, self.shape_of(&rest)),
                count(&|node| !self[node].stays()),
                count(&|node| !self[node].up),
                Reverse(pair.iter().map(|&node| self.fullness(&self[node])).sum::<isize>()),
                pair.map(|node| self.lot(range.id, node)),
            )
        };
        let pairs = pairs.filter(|[one, other]| one != other && self.resizes_by_two(range, &replicas));
        match pairs.min_by_key(rank) {
            Some([first, second]) => {
                Prospect { second: Some(second), ..Prospect::new(range, Some(first), None, reason) }
            }
            None => Prospect::new(range, leaver.or_else(|| Some(self.spare(range))), None, reason),
        }
    }

    fn resizes_by_two(&self, range: &Range, replicas: &Nodes) -> bool {
        self.map.version().has_pairs() && replicas.len().abs_diff(self.shape(range).replicas) == 2
    }
}
