//! A replica gives no vote, and keeps no body, while its node's memory or disk is too far behind, or the
//! coordinator is.

use tessera_model::{GenerationId, NodeId};

use crate::context::Context;
use crate::format::attempt::Share;
use crate::replica::Replica;

/// A replica always has room for this many, so that a full node starves none of its ranges.
const BODIES_RESERVED: usize = 4;
/// And for so many more that have won a draw. An attempt that finds room in only some of its ranges is refused, and keeps
/// those places until it is forgotten, so the others are never free in several ranges at once.
const BODIES_DRAWN: usize = 8;

/// The system range always has room, since the moves that would end the trouble depend on it.
pub(crate) fn has_room_for_attempt(context: &Context, replica: &mut Replica, share: &Share) -> bool {
    let (reserve, records) = replica.reserve_and_records();
    let is_over_limit = context.memory.bytes() > context.limits.record_bytes;
    let is_full = is_over_limit
        || !reserve.admit(context, share, || records.last_large())
        || context.disk_is_swamped()
        || spares_its_disk(context, replica, share.id.generation);
    if !is_full {
        return true;
    }
    let (reserve, records) = replica.reserve_and_records();
    reserve.winners.retain(|&id| records.stance(id).is_some());
    let has_place = reserve.winners.len() < BODIES_DRAWN && records.bodies() < BODIES_RESERVED + BODIES_DRAWN;
    if is_over_limit && reserve.is_drawn(context, share) && has_place {
        reserve.winners.push(share.id);
        return true;
    }
    // Attempts of one range are in no draw, so the winners must not take their places.
    records.bodies().saturating_sub(reserve.winners.len()) < BODIES_RESERVED || replica.range().is_system()
}

/// The coordinator would leave its attempts undecided for far longer than one among the quorum would.
/// It gets one vote at a time, so that its own clients still get through, and is probed until that is over.
pub(crate) fn must_take_turns(context: &mut Context, replica: &Replica, coordinator: NodeId) -> bool {
    let (delay, limit) = (context.round_trip(coordinator), context.timing.late_coordinator());
    let is_late =
        delay >= limit && !replica.range().is_system() && replica.quorum_is_faster_than(context, delay);
    if is_late {
        context.suspect(coordinator);
    }
    is_late
        && context.node.links.liveness(coordinator).is_some_and(|peer| peer.has_stayed_as_slow_as(limit))
        && replica.has_undecided_attempt_of(coordinator)
}

/// It is a voter, but needs the disk to catch up more than the range needs its votes.
fn spares_its_disk(context: &Context, replica: &Replica, generation: GenerationId) -> bool {
    context.disk_is_busy()
        && replica.range().generation(generation).is_some_and(|open| open.has_voter(context.me))
        && (!replica.is_current() || is_outpaced(context, replica))
        && replica.others_suffice(context)
}

/// While one sync has dragged on here, a quorum has reported higher floors.
fn is_outpaced(context: &Context, replica: &Replica) -> bool {
    context.journal.syncing_since().is_some_and(|since| context.now() - since >= context.timing.slow_sync())
        && replica.quorum_is_ahead(context)
}
