//! Requests whose ids lie in the future.
//!
//! An outcome is kept until its id has expired, so an id that is far ahead must not be given one. But it may have one
//! already, from a time when some clock was wrong. So the clocks decide only whether an outcome may be written, and never
//! whether it is read. And an id may be closed further ahead than it may run, so that whatever may have run can be closed.

use std::iter;
use std::time::Duration;

use crate::Body;
use crate::body::{Claim, Intent};
use crate::clock::Clock;

/// How far ahead of the fastest clock an id may be, if it is to run.
const ID_LEAD_MAX: Duration = Duration::from_secs(60 * 60);
/// A clock that is further ahead of the cluster's time counts as only this far ahead.
const CLOCK_LEAD_MAX: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// The request itself, or if its id is too far ahead for it, one that only recalls the id's outcome.
pub(super) fn restrain(clock: &Clock, request: Body) -> Body {
    let Some(claim) = request.claim() else { return request };
    let (fastest, digest) = match claim.intent {
        Intent::Run(digest) if clock.believed().is_none() => (clock.latest(), Some(digest)),
        Intent::Run(digest) => (clock.latest().min(clock.time() + CLOCK_LEAD_MAX), Some(digest)),
        // The node that ran it may have a later time than this one.
        Intent::Close => (clock.latest() + CLOCK_LEAD_MAX + ID_LEAD_MAX, None),
        Intent::Peek | Intent::Recall(_) => return request,
    };
    if claim.uuid.time() <= fastest + ID_LEAD_MAX {
        return request;
    }
    Body::build(Some(Claim { intent: Intent::Recall(digest), ..claim }), iter::empty())
}
