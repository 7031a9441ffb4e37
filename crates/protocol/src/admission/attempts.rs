//! Beginning no attempt that could not be seen through at once.

use std::sync::Arc;

use tessera_map::Range;
use tessera_model::{Failure, NodeId};

use super::headroom;
use crate::attempt::Share;
use crate::context::Context;
use crate::report::Event;

/// Why an attempt does not begin.
pub(crate) enum Hold {
    Refused(Failure),
    /// It may well begin in a moment.
    Unheard,
}

/// The peers that are in the way are probed, so that the refusals end by themselves.
pub(crate) fn check_attempt(context: &mut Context, shares: &[(Arc<Range>, Share)]) -> Result<(), Hold> {
    if let Some(range) = without_quorum(context, shares, |context, node| !context.is_absent(node)) {
        context.count(Event::NotAdmitted);
        return Err(Hold::Refused(Failure::Unreachable(range.id)));
    }
    // An attempt holds up its keys everywhere until this node has read the votes.
    let is_heard = |context: &Context, node| !context.is_absent(node) && !context.has_piled_up(node);
    if without_quorum(context, shares, is_heard).is_some() {
        return Err(Hold::Unheard);
    }
    if let Some(node) = shares.iter().find_map(|(range, share)| headroom::full_voter(context, range, share)) {
        let name = context.map.member(node).expect("a voter is in the map").profile.name.clone();
        return Err(Hold::Refused(Failure::DiskFull(name.into())));
    }
    Ok(())
}

/// The first range in which no quorum passes the test.
fn without_quorum<'a>(
    context: &mut Context,
    shares: &'a [(Arc<Range>, Share)],
    test: impl Fn(&Context, NodeId) -> bool,
) -> Option<&'a Range> {
    let (range, _) = shares.iter().find(|(range, _)| !range.current[0].quorum(|node| test(context, node)))?;
    range.holders().into_iter().for_each(|node| context.suspect(node));
    Some(range)
}
