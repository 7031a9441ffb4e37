//! Which node gains a replica, and which loses one, whatever the reason for the move.
//!
//! Regions and zones come first, then load. Among nodes whose loads are within the slack, those that already
//! share ranges with the other replicas win, which keeps the number of replica sets down.

use std::cmp::Reverse;

use tessera_model::NodeId;

use super::Obstacle;
use super::account::{Account, Measure};
use super::ledger::Ledger;
use crate::{Nodes, Range, Reason, replace};

impl Ledger<'_> {
    /// The node that should take the place of `from`, or be added if there is none.
    pub fn target(&self, range: &Range, from: Option<NodeId>, reason: Reason) -> Result<NodeId, Obstacle> {
        self.target_for(range, &range.destination(), from, reason)
    }

    /// The same, if the range had these replicas.
    pub fn target_for(
        &self,
        range: &Range,
        replicas: &Nodes,
        from: Option<NodeId>,
        reason: Reason,
    ) -> Result<NodeId, Obstacle> {
        let others = replace(replicas, from, None);
        let mut targets: Vec<_> =
            self.accounts.iter().filter(|a| a.takes_ranges() && !replicas.contains(&a.id())).collect();
        // One whose lost disk still has a seat can take only that, which `replacement` sees to.
        if reason != Reason::LostDisk && others.iter().any(|&node| !self.map.is_present(node)) {
            targets.retain(|account| self.map.seat_of(account.id(), &others).is_none());
        }
        if targets.is_empty() {
            return Err(Obstacle::NoTarget);
        }

        let shape = if from.is_some() { self.shape_of(replicas) } else { self.shape(range) };
        let places = self.places(&others);
        let crowding = |account: &Account| shape.crowding_by(account.place, &places);
        // A replica in a crowded zone is better than none, but a drain can afford to wait.
        let could_fit = targets.iter().any(|account| crowding(account) == 0);
        targets.retain(|account| !range.aborted_moves.bars(account.id()));
        let crowdings = || targets.iter().map(|account| crowding(account));
        let least = crowdings().find(|&crowding| crowding == 0).or_else(|| crowdings().min());
        if least != Some(0) && !matches!(reason, Reason::LostDisk | Reason::NodeDown) {
            return Err(if could_fit { Obstacle::TurnedBack } else { Obstacle::ZoneDown });
        }
        let least = least.ok_or(Obstacle::TurnedBack)?;
        targets.retain(|account| crowding(account) == least);

        let fits = |account: &&Account| account.fits(self.map.gauge(range.id).usage.bytes);
        if targets.iter().any(fits) {
            targets.retain(fits);
        }
        // A drain can also wait for a node that has time for the range.
        let has_time =
            |account: &&Account| account.capacity.is_none() || Measure::Load.surplus(account) < 0.0;
        if reason == Reason::Drain && self.map.gauge(range.id).usage.load > 0 && targets.iter().any(has_time)
        {
            targets.retain(has_time);
        }
        // What a drain gives to others while a joining node is busy would only have to move again.
        let worth_a_wait = |account: &Account| reason == Reason::Drain && account.is_joining();
        let first = targets[0];
        targets.retain(|account| self.can_receive(account) || worth_a_wait(account));
        let target = self.best(range, &others, targets).unwrap_or(first);
        self.vacancy(target)
    }

    /// The node, if it has a slot for one more move.
    pub fn vacancy(&self, account: &Account) -> Result<NodeId, Obstacle> {
        let no_slot = || Obstacle::NoSlot(account.member.profile.name.clone());
        self.can_receive(account).then(|| account.id()).ok_or_else(no_slot)
    }

    /// The replica that a range with too many can best do without.
    pub fn spare(&self, range: &Range) -> NodeId {
        let (replicas, shape) = (range.replicas(), self.shape(range));
        let rank = |&&node: &&NodeId| {
            let crowding = self.crowding(&replace(replicas, Some(node), None), shape);
            (crowding, self[node].up, Reverse(self.fullness(&self[node])), self.lot(range.id, node))
        };
        *replicas.iter().min_by_key(rank).expect("a range has replicas")
    }

    fn best<'t>(
        &self,
        range: &Range,
        others: &[NodeId],
        targets: Vec<&'t Account<'t>>,
    ) -> Option<&'t Account<'t>> {
        let peers: Vec<_> = others.iter().filter(|_| self.slack > 0).map(|&node| self.peers(node)).collect();
        let acceptable = targets.iter().map(|account| self.fullness(account)).min()? + self.slack;
        let rank = |account: &&Account| {
            let strangers = peers.iter().filter(|peers| !peers.contains(&account.id())).count();
            (strangers, self.fullness(account), self.lot(range.id, account.id()))
        };
        targets.into_iter().filter(|account| self.fullness(account) <= acceptable).min_by_key(rank)
    }
}
