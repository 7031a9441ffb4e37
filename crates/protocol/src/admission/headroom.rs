//! Refusing what a replica's disk has no room for.
//!
//! A replica cannot protect its disk by withholding its vote, since it would be outvoted and must apply
//! whatever commits. So every letter says how much headroom its sender has, and a coordinator begins no
//! attempt that any voter lacks the room for. A voter that is down has no say.

use tessera_map::Electorate;
use tessera_model::NodeId;

use crate::attempt::Share;
use crate::context::Context;
use crate::disk::Headroom;

/// A voter whose disk is too full for the share. It is asked again, so that the refusals end by themselves.
pub(super) fn full_voter(context: &mut Context, electorate: &Electorate, share: &Share) -> Option<NodeId> {
    let headroom = |node| match context.links.get(node) {
        _ if node == context.me => context.headroom,
        link => link.map_or(Headroom::Ample, |link| link.headroom),
    };
    let is_full = |&node: &NodeId| {
        headroom(node) < Headroom::Ample && headroom(node) < needed(share) && !context.is_down(node)
    };
    // Drains and repairs, which end the trouble, depend on the system range.
    let full = electorate.nodes(electorate.voters()).find(is_full).filter(|_| !electorate.is_system)?;
    context.suspect(full);
    Some(full)
}

fn needed(share: &Share) -> Headroom {
    if share.body.grows() {
        Headroom::Ample
    } else if share.body.cells().any(|(_, access)| access.writes) {
        Headroom::Low
    } else {
        Headroom::Exhausted
    }
}
