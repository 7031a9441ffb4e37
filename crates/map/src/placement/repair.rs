//! Moves that have to happen: off members that are lost, down or draining, and towards the right number
//! of replicas. A range makes one move at a time, so each gets the one that it needs most.

use tessera_model::NodeId;

use super::Obstacle;
use super::account::{Account, Succession};
use super::ledger::{Ledger, Prospect};
use crate::{Range, Reason, Standing, replace};

impl<'a> Ledger<'a> {
    /// Starts what can be started: the system range first, then the ranges with the fewest live replicas.
    pub fn repair(&mut self) {
        let map = self.map;
        let leavers = map.unsettled_members().filter(|member| !self[member.id].stays());
        let mut left: Vec<_> = leavers.flat_map(|member| map.held_by(member.id)).collect();
        left.sort_by_cached_key(|range| {
            let replicas = range.replicas().iter().map(|&node| &self[node]);
            let intact = replicas.clone().all(|account| account.member.standing != Standing::Lost);
            (replicas.filter(|account| account.up).count(), intact, range.id)
        });
        left.dedup_by_key(|range| range.id);

        let replicas = self.data_shape.replicas;
        let suspects = (!map.census().all_have(replicas)).then(|| map.ranges()).into_iter().flatten();
        let misshapen = suspects.filter(|range| range.replicas().len() != replicas);
        for range in [map.system_range()].into_iter().chain(left).chain(misshapen) {
            if self.is_full() {
                return;
            }
            if let Ok(Some(prospect)) = self.remedy(range) {
                self.start(prospect);
            }
        }
    }

    /// The move that the range needs next, if it needs one.
    pub fn remedy(&self, range: &'a Range) -> Result<Option<Prospect<'a>>, Obstacle> {
        self.check_movable(range)?;
        let replicas = range.replicas();
        let wanted = self.shape(range).replicas;
        let busy = self.busy_source(range).map(|source| Obstacle::NoSlot(source.member.profile.name.clone()));
        if let Some(busy) = busy.clone().filter(|_| replicas.len() <= wanted) {
            return Err(busy);
        }
        let prospect = match self.leaver(range)? {
            Some((node, reason)) => self.replacement(range, node, reason)?,
            None if replicas.len() > wanted => self.shrinkage(range, None, Reason::ReplicaCount),
            None if replicas.len() < wanted => self.growth(range)?,
            None => return Ok(None),
        };
        if let Some(busy) = prospect.to.and(busy) {
            return Err(busy);
        }
        self.check_not_first_to_replacement(&prospect)?;
        let can_end = self.has_majority(&prospect.destination());
        can_end.then_some(Some(prospect)).ok_or(Obstacle::NoMajority)
    }

    /// A replacement's folder is needed from when it first votes. Until then a node that was started on the wrong one can
    /// simply go back to its own, so a system range that could not outlast a second fault does not hasten that moment.
    fn check_not_first_to_replacement(
        &self,
        &Prospect { range, from, to, .. }: &Prospect,
    ) -> Result<(), Obstacle> {
        let (Some(from), Some(to)) = (from, to) else { return Ok(()) };
        let votes_on_data = |node| {
            self.map
                .held_by(node)
                .any(|held| !held.is_system() && held.generations().any(|it| it.has_voter(node)))
        };
        let is_first = range.is_frail()
            && self
                .map
                .rejoin_right(from)
                .and_then(|rejoin_right| rejoin_right.replacement)
                .is_some_and(|replacement| replacement.node == to)
            && votes_on_data(from)
            && !votes_on_data(to);
        if is_first { Err(Obstacle::FollowsData(self[to].member.profile.name.clone())) } else { Ok(()) }
    }

    /// The move that takes the range off the node. If the target has a lost disk in the range too, that one goes first.
    pub fn replacement(
        &self,
        range: &'a Range,
        node: NodeId,
        reason: Reason,
    ) -> Result<Prospect<'a>, Obstacle> {
        let (replicas, from) = (range.destination(), Some(node));
        let shape = self.shape_of(&replicas);
        let suits = |successor| {
            !replicas.contains(&successor)
                && !range.aborted_moves.bars(successor)
                && self.crowding(&replace(&replicas, from, Some(successor)), shape)
                    <= self.crowding(&replicas, shape)
        };
        let to = match self[node].succession {
            Succession::Successor(successor) if suits(successor) => {
                self.vacancy(self.stand_in(range, node, suits).unwrap_or(&self[successor]))
            }
            _ => self.target(range, from, reason),
        };
        if replicas.len() > self.shape(range).replicas {
            // Where the rest would crowd a zone, the replica is replaced first, if it can be.
            let shrinkage = self.shrinkage(range, from, reason);
            let crowds =
                shrinkage.second.is_some() && self.crowding(&shrinkage.destination(), self.shape(range)) > 0;
            if !crowds || !matches!(to, Ok(_) | Err(Obstacle::NoSlot(_))) {
                return Ok(shrinkage);
            }
        }
        let to = to?;
        Ok(Prospect::new(range, self.map.seat_of(to, &replicas).or(from), Some(to), reason))
    }

    /// R19: a system range of three that passes between two folders of one node needs both, if another of its
    /// disks dies meanwhile. So it goes to a node with one folder, if any suits.
    fn stand_in(&self, range: &Range, lost: NodeId, suits: impl Fn(NodeId) -> bool) -> Option<&Account<'a>> {
        let is_at_risk = range.is_frail() && self.map.rejoin_right(lost).is_some();
        let fits = |account: &&Account| {
            account.takes_ranges() && !self.map.takes_turns(account.id()) && suits(account.id())
        };
        is_at_risk.then(|| self.accounts.iter().find(fits))?
    }

    /// The replica that should go first: a lost one, else one that is down, else a draining one.
    fn leaver(&self, range: &Range) -> Result<Option<(NodeId, Reason)>, Obstacle> {
        let leavers = range.replicas().iter().map(|&node| &self[node]).filter(|account| !account.stays());
        let first = leavers.min_by_key(|account| {
            (account.member.standing != Standing::Lost, account.succession == Succession::Awaited, account.up)
        });
        let Some(first) = first else { return Ok(None) };
        match (first.member.standing, first.succession) {
            (_, Succession::Awaited) => Err(Obstacle::AwaitsReturn(first.member.profile.name.clone())),
            (Standing::Lost, _) => Ok(Some((first.id(), Reason::LostDisk))),
            _ if first.given_up => Ok(Some((first.id(), Reason::NodeDown))),
            _ => Ok(Some((first.id(), Reason::Drain))),
        }
    }
}
