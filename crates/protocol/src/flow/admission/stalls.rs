//! Where calls have stalled, so that only the requests that would join them need be refused.
//!
//! A coordinator cannot see which of a call's ranges or keys holds it up, so all are *suspect*. A call
//! that gets through promptly clears its own for a while. To find that out, each suspect is sent one
//! request at a time, as a *trial*.
//!
//! A request with many suspects would hardly ever find all their trials free. That is as it should be if they are
//! stuck, but not if they are only slow. So stalled calls that are answered earn *credit*, which lets in a few
//! of the requests that would be shut out, however many places they have. A place that answers nothing earns none.

use std::cmp::Reverse;
use std::time::Duration;

use tessera_map::Electorate;
use tessera_model::{Instant, Key, NodeId, RangeId};

use crate::Timing;
use crate::context::Context;
use crate::format::attempt::Share;
use crate::{Body, KeyMap};

/// A call that is moving ends within this many round trips.
const ROUND_TRIPS_MAX: u32 = 8;
/// Four late answers let three requests in. With one for one, those would keep the node crowded by themselves.
const CREDIT_PER_LATE_ANSWER: usize = 3;
const CREDIT_PER_REQUEST: usize = 4;
const CREDIT_MAX: usize = 16 * CREDIT_PER_REQUEST;

/// Whether a call has waited for longer than slow peers in its ranges would explain.
pub(crate) fn has_stalled<'a>(
    context: &Context,
    ranges: impl Iterator<Item = &'a Electorate>,
    waited: Duration,
) -> bool {
    waited >= context.timing.stall_age() && is_unexplained(context, ranges, waited)
}

/// The same, with less `patience`, for a read-only attempt that holds up tallies at a replica. Its coordinator may be the slow one.
pub(crate) fn is_read_stuck(context: &Context, share: &Share, since: Instant, patience: Duration) -> bool {
    let waited = context.now() - since;
    let ranges = share.route.iter().filter_map(|&generation| context.map.electorate(generation));
    waited >= patience
        && explains_nothing(context, share.id.attempt.coordinator, waited)
        && is_unexplained(context, ranges, waited)
}

/// Under overload every read is slow, and withdrawing them all would only bring them back. So a read goes early only if it
/// keeps a tally from passing another, and has waited many times as long as that `passer` took to be decided.
pub(crate) fn patience_with_read(timing: &Timing, passer: Option<Duration>) -> Duration {
    let early = passer.map(|decided_in| (decided_in * ROUND_TRIPS_MAX).max(timing.tally_patience()));
    early.unwrap_or(Duration::MAX).min(timing.stall_age())
}

fn is_unexplained<'a>(
    context: &Context,
    mut ranges: impl Iterator<Item = &'a Electorate>,
    waited: Duration,
) -> bool {
    ranges.all(|range| range.quorum(|node| explains_nothing(context, node, waited)))
}

fn explains_nothing(context: &Context, node: NodeId, waited: Duration) -> bool {
    context.is_absent(node) || context.round_trip(node) * ROUND_TRIPS_MAX < waited
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Place {
    Range(RangeId),
    Key(Key),
}

#[derive(Default)]
pub(super) struct Stalls {
    places: KeyMap<Place, Stall>,
    credit: usize,
}

#[derive(Default)]
struct Stall {
    calls: usize,
    cleared_until: Instant,
    /// When its trial request is given up for lost.
    trial_until: Instant,
}

/// The request would most likely stall too.
pub(super) struct Shut;

impl Stalls {
    /// Returns the place for which the request is the trial, if it is one.
    pub fn admit(&mut self, context: &Context, request: &Body) -> Result<Option<Place>, Shut> {
        let (now, mut likeliest, mut needs_credit) = (context.now(), None::<(Place, _)>, false);
        for place in places(context, request) {
            let Some(stall) = self.places.get(&place) else { continue };
            // A range in which only some calls stall must not use up the node's allowance for them.
            if stall.calls >= context.limits.requests {
                return Err(Shut);
            } else if now < stall.cleared_until {
                continue;
            }
            // A key that stalls in a suspect range would tell nothing about the range.
            let mixed = likeliest.as_ref().is_some_and(|(other, _)| other.is_key() != place.is_key());
            needs_credit |= mixed || now < stall.trial_until;
            if needs_credit && self.credit < CREDIT_PER_REQUEST {
                return Err(Shut);
            }
            let likelihood = (stall.calls, Reverse(stall.trial_until));
            if likeliest.as_ref().is_none_or(|(_, highest)| likelihood > *highest) {
                likeliest = Some((place, likelihood));
            }
        }
        if needs_credit {
            self.credit -= CREDIT_PER_REQUEST;
            return Ok(None);
        }
        let Some((place, _)) = likeliest else { return Ok(None) };
        self.places
            .entry(place.clone())
            .and_modify(|stall| stall.trial_until = now + context.timing.trial_patience());
        Ok(Some(place))
    }

    /// Returns what to `remove` when the call ends, by when the map may be another.
    pub fn add(&mut self, context: &Context, request: &Body) -> Box<[Place]> {
        let mut places: Vec<_> = places(context, request).collect();
        places.sort_unstable();
        places.dedup();
        places.iter().for_each(|place| self.places.entry(place.clone()).or_default().calls += 1);
        places.into()
    }

    pub fn remove(&mut self, places: &[Place], answered: bool) {
        self.credit = CREDIT_MAX.min(self.credit + usize::from(answered) * CREDIT_PER_LATE_ANSWER);
        for place in places {
            let stall = self.places.get_mut(place).expect("a stalled call is counted at its places");
            stall.calls -= 1;
            if stall.calls == 0 {
                self.places.remove(place);
            }
        }
    }

    pub fn end_trial(&mut self, place: &Place) {
        self.places.get_mut(place).into_iter().for_each(|stall| stall.trial_until = Instant::default());
    }

    pub fn got_through(&mut self, context: &Context, request: &Body) {
        if self.places.is_empty() {
            return;
        }
        let until = context.now() + context.timing.clearance();
        for place in places(context, request) {
            self.places.get_mut(&place).into_iter().for_each(|stall| stall.cleared_until = until);
        }
    }
}

impl Place {
    fn is_key(&self) -> bool {
        matches!(self, Self::Key(_))
    }
}

/// A scan counts as the key at which its span starts.
fn places<'a>(context: &'a Context, request: &'a Body) -> impl Iterator<Item = Place> + 'a {
    let home = request.claim().map(|claim| Place::Range(context.map.range_of(claim.home).id));
    let keys = request.keys().map(Key::new).chain(request.scans().map(|scan| scan.span.start));
    keys.flat_map(|key| [Place::Range(context.map.range_of(&key).id), Place::Key(key)]).chain(home)
}
