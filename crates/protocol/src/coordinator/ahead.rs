//! Requests whose ids lie in the future.
//!
//! An outcome is kept until its id has expired, so an id that is far ahead must not be given one. But it may have one
//! already, from a time when some clock was wrong. So the clocks decide only whether an outcome may be written, and never
//! whether it is told.

use std::iter;

use tessera_model::{Failure, ID_LEAD_MAX};

use crate::Body;
use crate::context::clock::Clock;
use crate::format::body::{Claim, Intent};

/// The request itself, or if its id is too far ahead, one that only recalls the id's outcome.
pub(super) fn restrain(clock: &Clock, request: Body) -> Body {
    let Some(claim) = request.claim().filter(|claim| is_ahead(clock, claim)) else {
        return request;
    };
    let digest = if let Intent::Run(digest) = claim.intent { Some(digest) } else { None };
    Body::build(Some(Claim { intent: Intent::Recall(digest), ..claim }), iter::empty())
}

/// Why a request that was only recalled has no outcome. A machine that has just resumed may since have learned the time.
pub(super) fn refusal(clock: &Clock, request: &Body) -> Failure {
    if request.claim().is_some_and(|claim| is_ahead(clock, &claim)) {
        Failure::IdAhead
    } else {
        Failure::Aborted
    }
}

fn is_ahead(clock: &Clock, claim: &Claim) -> bool {
    claim.uuid.time() > clock.latest() + ID_LEAD_MAX
}
