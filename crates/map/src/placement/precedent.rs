//! Leaving recent moves alone.
//!
//! The gauges show the present hour. A move for load was made for a peak that may come again, and an operator's for
//! reasons that no gauge shows. Each range remembers such moves, and the planner says which of those are recent.

use std::collections::BTreeSet;

use tessera_model::NodeId;

use super::account::Account;
use super::ledger::Ledger;
use crate::{Move, Range, Reason};

impl<'a> Ledger<'a> {
    /// Zones come first, and so does a disk that is filling or has twice its share.
    pub fn would_undo(&self, range: &'a Range, from: NodeId, to: NodeId, reason: Reason) -> bool {
        let is_urgent =
            reason == Reason::Bytes && (self[from].member.room.filling || self.is_overfull(&self[from], 0));
        if is_urgent || !matches!(reason, Reason::Bytes | Reason::Load | Reason::Merge | Reason::ReplicaSets)
        {
            return false;
        }
        let reverses =
            self.recent_moves(range).any(|past| past.shunned() == Some(to) || past.chosen() == Some(from));
        // In a quiet hour nothing shows which ranges it could not carry at the peak.
        reverses
            || !matches!(reason, Reason::Load | Reason::Merge)
                && self[to].is_at_ease
                && self.was_relieved(&self[to])
    }

    /// Whether it has lately given up a range because it was too busy.
    pub fn was_relieved(&self, account: &Account) -> bool {
        let find = || -> BTreeSet<_> {
            let moves = self.map.ranges().flat_map(|range| self.recent_moves(range));
            moves.filter(|last| last.reason == Reason::Load).filter_map(|last| last.from).collect()
        };
        account.capacity.is_some() && self.relieved.get_or_init(find).contains(&account.id())
    }

    /// Oldest first.
    pub fn recent_moves(&self, range: &'a Range) -> impl Iterator<Item = &'a Move> {
        let all = range.past_moves.iter().chain(&range.movement);
        all.filter(|it| it.since > self.recent_after && !it.turned_back)
    }
}
