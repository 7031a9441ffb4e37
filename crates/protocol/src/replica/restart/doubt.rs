//! Which lost voters a replica that doubts its disk can do without (R14, R18).
//!
//! After several unproven restarts, a replica skips an absent voter only if it could have done so after each. It waits up
//! to two seconds longer for a peer that writes from a new address, so that it does not take that peer for absent.

use tessera_model::NodeId;

use crate::context::Context;
use crate::format::trust::incarnation::{Doubt, GivenUp, Trust};
use crate::replica::group::Group;

/// A doubt about a disk that has the present map, on top of this one.
///
/// A replica that is no voter under that map can have lost only votes from later epochs, however old its doubt is.
pub(in crate::replica) fn deepen_doubt(
    doubt: Doubt,
    context: &Context,
    group: &Group,
    trust: Trust,
) -> Doubt {
    let others = group.others(context).into_iter();
    let given_up = others.filter_map(|node| GivenUp::of(&context.map, node)).collect();
    if group.range.generations().any(|open| open.has_voter(context.me)) {
        doubt.join(Doubt { trust, given_up })
    } else {
        Doubt { trust: doubt.trust.max(trust), given_up }
    }
}

/// Whether the voter has said nothing since the disk in doubt learned of its loss. One with a right to rejoin may have, even
/// while its replacement ran, since their address may have led to two machines.
pub(super) fn excuses(doubt: &Doubt, voter: NodeId) -> bool {
    doubt.given_up.iter().any(|lost| lost.node == voter && lost.replacement.is_none())
}
