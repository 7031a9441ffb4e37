//! Requests whose ids lie in the future.
//!
//! An outcome is kept until its id has expired, so an id that is far ahead must not be given one. But it may have one
//! already, from a time when some clock was wrong. So the clocks decide only whether an outcome may be written, and never
//! whether it is told.
//!
//! The same goes for an id whose outcome a lost range may have taken along, while its writes stand in other ranges (D5).

use std::iter;

use tessera_map::{Change, Map};
use tessera_model::{Failure, ID_LEAD_MAX};

use crate::Body;
use crate::context::Context;
use crate::context::clock::Clock;
use crate::format::body::{Claim, Intent};

/// The request itself, or if its id is too far ahead, one that only recalls the id's outcome.
pub(super) fn restrain(clock: &Clock, request: Body) -> Body {
    request.claim().filter(|claim| is_ahead(clock, claim)).map(recall).unwrap_or(request)
}

/// The same for an id that may have lost its outcome, by the very map that an attempt is stamped from.
pub(super) fn restrain_after_loss(map: &Map, request: &mut Body) {
    if let Some(claim) = request.claim().filter(|claim| claim.intent.writes() && may_be_lost(map, claim)) {
        *request = recall(claim);
    }
}

pub(super) fn may_be_lost(map: &Map, claim: &Claim) -> bool {
    map.may_have_lost_outcome(claim.home, claim.uuid.time())
}

/// What the map must say before the id may run, so that a recovery can tell how far ahead a lost one may have been.
#[inline]
pub(super) fn admission(context: &Context, claim: &Claim) -> Option<Change> {
    let change = context.map.admission_of_id(claim.uuid.time(), context.clock.time());
    change.filter(|_| matches!(claim.intent, Intent::Run(_)))
}

fn recall(claim: Claim) -> Body {
    let digest = if let Intent::Run(digest) = claim.intent { Some(digest) } else { None };
    Body::build(Some(Claim { intent: Intent::Recall(digest), ..claim }), iter::empty())
}

/// Why a request that was only recalled has no outcome. A machine that has just resumed may since have learned the time.
pub(super) fn refusal(context: &Context, request: &Body) -> Failure {
    match request.claim() {
        Some(claim) if may_be_lost(&context.map, &claim) => Failure::IdExpired,
        Some(claim) if is_ahead(&context.clock, &claim) => Failure::IdAhead,
        _ => Failure::Aborted,
    }
}

fn is_ahead(clock: &Clock, claim: &Claim) -> bool {
    claim.uuid.time() > clock.latest() + ID_LEAD_MAX
}
