//! Beginning no attempt that could not be seen through at once.

use tessera_map::Electorate;
use tessera_model::{Failure, Instant, NodeId, RangeId};

use super::headroom;
use crate::context::Context;
use crate::context::report::Event;
use crate::format::attempt::Share;
use crate::format::message::{Message, ToRange};

/// Why an attempt does not begin.
pub(crate) enum Hold {
    Refused(Failure),
    /// It may well begin in a moment.
    Unheard,
}

/// The peers that are in the way are probed, so that the refusals end by themselves. The call has been `held` since then.
pub(crate) fn check_attempt(
    context: &mut Context,
    shares: &[(Electorate, Share)],
    held: Instant,
) -> Result<(), Hold> {
    let is_fit = |node, range| context.may_vote(node, range) && !context.has_piled_up(node);
    if !shares.iter().all(|(electorate, _)| electorate.quorum(|node| is_fit(node, electorate.range))) {
        check_quorums(context, shares, held)?;
    }
    if let Some(node) =
        shares.iter().find_map(|(electorate, share)| headroom::full_voter(context, electorate, share))
    {
        let name = context.map.member(node).expect("a voter is in the map").profile.name.clone();
        return Err(Hold::Refused(Failure::DiskFull(name.into())));
    }
    Ok(())
}

fn check_quorums(context: &mut Context, shares: &[(Electorate, Share)], held: Instant) -> Result<(), Hold> {
    if let Some(range) = without_quorum(context, shares, Context::may_vote) {
        context.count(Event::NotAdmitted);
        return Err(Hold::Refused(Failure::Unreachable(range)));
    }
    // An attempt holds up its keys everywhere until this node has read the votes.
    let is_heard =
        |context: &Context, node, _| !context.is_absent(node) && context.is_heard_since(node, held);
    without_quorum(context, shares, is_heard).map_or(Ok(()), |_| Err(Hold::Unheard))
}

/// The first range in which no quorum passes the test.
fn without_quorum(
    context: &mut Context,
    shares: &[(Electorate, Share)],
    test: impl Fn(&Context, NodeId, RangeId) -> bool,
) -> Option<RangeId> {
    let (electorate, share) = shares
        .iter()
        .find(|(electorate, _)| !electorate.quorum(|node| test(context, node, electorate.range)))?;
    call_on_holders(context, electorate, share);
    Some(electorate.range)
}

/// Too few of them will vote for the share. One in quarantine cannot see that, if only this node misses the others.
pub(super) fn call_on_holders(context: &mut Context, electorate: &Electorate, share: &Share) {
    for &node in electorate.holders() {
        context.suspect(node);
        if context.is_quarantined(node, electorate.range) && !context.is_absent(node) {
            context.send(node, Message::Range(share.id.generation, ToRange::Needed));
        }
    }
}
