//! Sending fewer and fuller packets to a node that is far behind.
//!
//! A packet costs its receiver's kernel time whether or not the node reads it. Hundreds of nodes with one call each, and the
//! probes and resends for those, can so take all of a small machine, and no window can be smaller than that. Only the
//! senders can end it. See `journal/decisions/pacing-packets.md`.

use tessera_model::{Instant, NodeId};

use crate::context::Context;

/// A pause grows with the cluster up to so many lags. Beyond that, the peer would take the sender for quiet.
const LAGS_MAX: f32 = 4.0;

/// `None` if the peer's packet may leave now. The few nodes that share a range with it need not wait as long, since it
/// needs their word to finish what it has. Nor do the gatherers of its hot keys, who stand for all the other nodes. Those few
/// wait only once it is flagged as slow or the network is full, when their packets are most of the work.
pub(crate) fn put_off_until(context: &Context, peer: NodeId) -> Option<Instant> {
    let (map, now) = (&context.map, context.now());
    let nodes = Some(map.member_count()).filter(|&nodes| nodes >= context.limits.paced_nodes)?;
    let factor = LAGS_MAX.min(nodes as f32 / context.limits.paced_nodes as f32);
    let liveness = context.node.links.liveness(peer)?;
    let until = liveness.next_packet_at(now, &context.timing, factor);
    let shares_a_range = || map.held_by(context.me).any(|range| range.holders().contains(&peer));
    if now < until && !shares_a_range() && map.hottest_range_of(peer).is_none() {
        return Some(until);
    }
    let until = liveness.written_at() + context.lag_of(peer) / 3;
    (now < until && (map.is_slow(peer) || context.is_network_full())).then_some(until)
}
