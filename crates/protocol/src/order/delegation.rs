//! Who speaks for a range in a write over several.
//!
//! If every replica writes to every replica of the other ranges, a transfer takes some sixty packets. So the coordinator
//! asks only two voters of each range for their parts, as few as W2 allows. It sends the ruling to the first, the
//! *delegate*, which passes it on in the packets that it writes to its fellows anyway. The second is the *seconder*.
//!
//! A write within one range needs no ruling. If it needs two parts, the third replica just hears of it later.
//!
//! Nothing of this is durable, and anyone may call it off at any time: a replica that hears a plain decision takes part in
//! the direct exchange. This file has what coordinators and replicas must both know.

use tessera_map::{Electorate, Seats};
use tessera_model::NodeId;

use crate::context::Context;
use crate::format::attempt::Share;
use crate::format::delegates::Pair;
use crate::order::agreement;

/// Whether the attempt may be delegated, as far as this share shows.
pub(crate) fn suits(context: &Context, share: &Share) -> bool {
    agreement::is_needed_to_answer(&context.map, share)
        && share.route.len() <= context.limits.delegated_ranges
        && !share.body.has_scans()
        && !share.is_large()
}

/// The first two candidates, counting from the coordinator if it is a replica. Otherwise the count begins elsewhere for
/// each coordinator, so that the replicas of a busy range share the work.
pub(crate) fn choose(electorate: &Electorate, coordinator: NodeId, candidates: Seats) -> Option<Pair> {
    let replicas = electorate.replicas();
    let mut first = electorate.seat(coordinator) & replicas;
    if first.is_empty() {
        first = replicas.nth_in_turn(u64::from(coordinator.0).wrapping_add(electorate.range.0));
    }
    let fit = replicas & candidates;
    let mut fit =
        electorate.nodes(fit - first.all_before()).chain(electorate.nodes(fit & first.all_before()));
    Some([fit.next()?, fit.next()?])
}

/// Those who are chosen if all is well. Only they are sent notices of the attempt at once.
pub(crate) fn usual_pair(electorate: &Electorate, coordinator: NodeId) -> Option<Pair> {
    choose(electorate, coordinator, electorate.replicas())
}

/// Whether nobody has held back a notice that this pair needs.
pub(crate) fn is_usual(electorate: &Electorate, coordinator: NodeId, pair: Pair) -> bool {
    pair == [coordinator; 2] || usual_pair(electorate, coordinator) == Some(pair)
}
