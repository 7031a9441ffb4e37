//! When optional moves wait.
//!
//! A node that is silent or catching up leaves its peers more to do, and their gauges then show strains that will pass. A
//! copy would add to that work, and a move, split or merge makes a replica that is away copy what it could have replayed.
//! Only that node's peers wait, since among hundreds of nodes one is always in trouble.

use std::collections::BTreeSet;

use tessera_model::NodeId;

use super::ledger::{Ledger, Prospect};
use crate::{Health, Map, Member, Reason, Standing};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
pub enum Trouble {
    #[strum(to_string = "is silent")]
    Silent,
    #[strum(to_string = "is catching up")]
    Behind,
    /// Its peers do not wait, and it may still merge ranges, and give some away for their load.
    #[strum(to_string = "has no processor time to spare")]
    Full,
}

impl Member {
    pub fn trouble(&self) -> Option<Trouble> {
        match self.room.condition {
            _ if self.health != Health::Up || self.standing == Standing::Lost => Some(Trouble::Silent),
            condition if condition.is_behind => Some(Trouble::Behind),
            condition => condition.is_full.then_some(Trouble::Full),
        }
    }

    /// It is silent or behind.
    pub fn is_away(&self) -> bool {
        matches!(self.trouble(), Some(Trouble::Silent | Trouble::Behind))
    }
}

/// The members for which some balancing and merges wait.
pub fn troubles(map: &Map) -> impl Iterator<Item = (&Member, Trouble)> {
    let troubled = map.members().filter_map(|member| Some((&**member, member.trouble()?)));
    troubled.filter(|(member, _)| map.held_by(member.id).next().is_some())
}

impl Ledger<'_> {
    /// It is away, or shares a range with a node that is.
    pub fn is_disturbed(&self, node: NodeId) -> bool {
        let find = || -> BTreeSet<_> {
            let away = troubles(self.map).filter(|(member, _)| member.is_away());
            away.flat_map(|(member, _)| self.peers(member.id)).copied().collect()
        };
        self.disturbed.get_or_init(find).contains(&node)
    }

    /// Zones, a joining node and a disk that is filling wait for nobody.
    pub fn must_wait(&self, &Prospect { range, from, to, reason, .. }: &Prospect) -> bool {
        let is_troubled = |&node: &NodeId| self[node].member.trouble().is_some() || self.is_disturbed(node);
        match reason {
            Reason::Bytes if from.is_some_and(|from| self[from].member.room.filling) => false,
            Reason::Load => {
                to.iter().any(is_troubled) || range.replicas().iter().any(|&node| self.is_disturbed(node))
            }
            // Narrow ranges may be what fills a node, so their merges go on there, though with one copy at a time.
            Reason::Merge => to.iter().chain(range.replicas()).any(|&node| {
                self.is_disturbed(node) || is_troubled(&node) && self[node].sending + self[node].arriving > 0
            }),
            Reason::Bytes | Reason::ReplicaSets => to.iter().chain(range.replicas()).any(is_troubled),
            _ => false,
        }
    }
}
