//! Keeps a timestamp that is too old from meeting a `before_unix_ms` that has passed.
//!
//! A deadline is judged by the attempt's timestamp, so that all replicas agree. But a coordinator cannot know that its
//! time is right: its machine may have stood still with both clocks. So a replica casts no vote for a timestamp that
//! meets a deadline which has passed by its own clock. A commit needs a quorum, and one right clock in it is enough.
//!
//! The wall clock counts even where it is outvoted. Samples of other clocks are late by an unknown time, so they can
//! show that a moment has come, but never that it has not.

use std::time::Duration;

use tessera_model::Timestamp;

use crate::Body;
use crate::clock::Clock;
use crate::evaluate;

/// An attempt that is stamped just in time has this long to reach a replica, whose clock may also be a little fast.
const GRACE: Duration = Duration::from_millis(100);

/// Why a timestamp must not stand.
pub(crate) enum Objection {
    /// A deadline has passed, as this later timestamp would show.
    Passed(Timestamp),
    /// It has by this machine's clock, which the others do not bear out.
    InDoubt,
}

#[inline]
pub(crate) fn objection(clock: &Clock, body: &Body, stamp: Timestamp) -> Option<Objection> {
    let (time, wall) = (clock.time(), clock.wall());
    let has_passed = |now: Timestamp| {
        let is_missed =
            |guard| evaluate::holds(guard, None, stamp) && !evaluate::holds(guard, None, now - GRACE);
        stamp < now - GRACE && body.deadlines().any(|step| is_missed(step.action))
    };
    if has_passed(time) {
        Some(Objection::Passed(time))
    } else {
        has_passed(wall).then_some(Objection::InDoubt)
    }
}
