//! Refusing what disks have no room for, while giving no single disk a veto.
//!
//! Every packet says how much headroom its sender has, and a coordinator begins an attempt only if a quorum has room
//! for it. The other voters are outvoted, and follow at the cost of their reserve. So each also guards its own disk:
//! with half of the reserve gone it takes on no more growth, by a vote, a fetched body or a block, and falls behind.
//! The other half is for the deletes of its other ranges. It catches up when it has room again.

use tessera_map::Electorate;
use tessera_model::{NodeId, RangeId};

use super::attempts::call_on_holders;
use crate::context::Context;
use crate::format::attempt::Share;
use crate::format::disk::Headroom;

impl Context {
    /// As the peer last said. This node's own also counts what it has taken on since its disk was measured.
    pub fn headroom_of(&self, node: NodeId) -> Headroom {
        if node != self.me {
            self.node.links.get(node).map_or(Headroom::Ample, |link| link.headroom)
        } else if self.intake_bytes() > self.node.intake_limit_bytes {
            self.node.headroom.min(Headroom::Tight)
        } else {
            self.node.headroom
        }
    }

    /// A checkpoint may write every record again before it frees any of the journal.
    fn intake_bytes(&self) -> u64 {
        self.journal.total_bytes() + self.memory.bytes() as u64 / Headroom::COPIES
    }

    /// It may take on whatever the others commit.
    pub fn has_room_to_follow(&self) -> bool {
        self.headroom_of(self.me) >= Headroom::Low
    }

    /// An attempt in that range which needs this much headroom may count on the node.
    pub fn may_vote_with(&self, node: NodeId, range: RangeId, needed: Headroom) -> bool {
        self.may_vote(node, range) && self.headroom_of(node) >= needed
    }
}

/// A voter whose disk is too full for the share, unless the others are a quorum. All are asked again, so that the
/// refusals end by themselves.
pub(super) fn full_voter(context: &mut Context, electorate: &Electorate, share: &Share) -> Option<NodeId> {
    let (range, needed) =
        (electorate.range, if share.body.grows() { Headroom::Ample } else { headroom_to_vote(share) });
    // Drains and repairs, which end the trouble, depend on the system range.
    if electorate.is_system || electorate.quorum(|node| context.may_vote_with(node, range, needed)) {
        return None;
    }
    call_on_holders(context, electorate, share);
    let is_full = |&node: &NodeId| context.may_vote(node, range) && context.headroom_of(node) < needed;
    electorate.nodes(electorate.voters()).find(is_full)
}

/// What a replica needs to take on the share.
pub(crate) fn headroom_to_vote(share: &Share) -> Headroom {
    if share.body.grows() {
        Headroom::Low
    } else if share.body.cells().any(|(_, access)| access.writes) {
        Headroom::Tight
    } else {
        Headroom::Exhausted
    }
}
