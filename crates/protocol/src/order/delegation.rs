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

use tessera_map::{Electorate, Profile, Seats};
use tessera_model::NodeId;

use crate::context::Context;
use crate::flow::admission::bulk;
use crate::format::attempt::Share;
use crate::format::delegates::Pair;
use crate::order::agreement;

/// Whether the attempt may be delegated, as far as this share shows.
pub(crate) fn suits(context: &Context, share: &Share) -> bool {
    agreement::is_needed_to_answer(&context.map, share)
        && share.route.len() <= context.limits.delegated_ranges
        && !share.body.has_scans()
        && !bulk::is_large(share)
}

/// The first two candidates, counting from the coordinator if it is a replica. Otherwise the count begins elsewhere for
/// each coordinator, so that the replicas of a busy range share the work.
pub(crate) fn choose(electorate: &Electorate, coordinator: NodeId, candidates: Seats) -> Option<Pair> {
    choose_from(electorate, coordinator, electorate.replicas(), candidates)
}

fn choose_from(
    electorate: &Electorate,
    coordinator: NodeId,
    firsts: Seats,
    candidates: Seats,
) -> Option<Pair> {
    let replicas = electorate.replicas();
    let mut first = electorate.seat(coordinator) & replicas;
    if first.is_empty() {
        first = firsts.nth_in_turn(u64::from(coordinator.0).wrapping_add(electorate.range.0));
    }
    let fit = replicas & candidates;
    let mut fit =
        electorate.nodes(fit - first.all_before()).chain(electorate.nodes(fit & first.all_before()));
    Some([fit.next()?, fit.next()?])
}

/// Whether it is a star whose voters will be asked for early parts only with the proposal, and need no notices until then.
pub(crate) fn is_asked_late(context: &Context, share: &Share) -> bool {
    share.route.is_star() && context.has_early_parts() && suits(context, share)
}

/// As [`choose`], but counting from the coordinator's own zone or region. Early parts go by three hops, and the first is then short.
pub(crate) fn choose_near(context: &Context, electorate: &Electorate, candidates: Seats) -> Option<Pair> {
    let profile = |node| context.map.member(node).map(|member| &member.profile);
    let ours = profile(context.me).filter(|_| !electorate.has_voter(context.me));
    let Some(ours) = ours else { return choose(electorate, context.me, candidates) };
    let those = |test: &dyn Fn(&Profile) -> bool| {
        electorate.those(|node| profile(node).is_some_and(test)) & electorate.replicas() & candidates
    };
    let mut near = those(&|theirs| theirs.zone == ours.zone);
    if let Some(region) = ours.region().filter(|_| near.is_empty()) {
        near = those(&|theirs| theirs.region() == Some(region));
    }
    choose_from(
        electorate,
        context.me,
        if near.is_empty() { electorate.replicas() } else { near },
        candidates,
    )
}

/// Those who are chosen if all is well. Only they are sent notices of the attempt at once.
pub(crate) fn usual_pair(electorate: &Electorate, coordinator: NodeId) -> Option<Pair> {
    choose(electorate, coordinator, electorate.replicas())
}

/// W4: who forecasts a write that lies within this range, if anyone does.
pub(crate) fn forecaster(electorate: &Electorate, coordinator: NodeId) -> Option<NodeId> {
    let pair = usual_pair(electorate, coordinator)?;
    (pair[0] == coordinator && electorate.quorum(|node| pair.contains(&node))).then_some(pair[1])
}

/// Whether nobody has held back a notice that this pair needs.
pub(crate) fn is_usual(electorate: &Electorate, coordinator: NodeId, pair: Pair) -> bool {
    pair == [coordinator; 2] || usual_pair(electorate, coordinator) == Some(pair)
}
