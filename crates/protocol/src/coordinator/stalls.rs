//! Where calls have stalled, so that only the requests that would join them need be refused.
//!
//! A coordinator cannot see which of a call's ranges or keys holds it up, so all are *suspect*. A call
//! that gets through promptly clears its own for a while. To find that out, each suspect is sent one
//! request at a time, its *scout*.

use std::cmp::Reverse;

use crate::context::Context;
use crate::{HashMap, Instant, Key, Operation, RangeId, Request};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Place {
    Range(RangeId),
    Key(Key),
}

#[derive(Default)]
pub(super) struct Stalls(HashMap<Place, Stall>);

#[derive(Default)]
struct Stall {
    calls: usize,
    cleared_until: Instant,
    /// When its scout is given up for lost.
    scouted_until: Instant,
}

/// The request would most likely stall too.
pub(super) struct Shut;

impl Stalls {
    /// Returns the place for which the request is the scout, if it is one.
    pub fn admit(&mut self, context: &Context, request: &Request) -> Result<Option<Place>, Shut> {
        let (now, mut likeliest) = (context.now(), None::<(Place, _)>);
        for place in places(context, request) {
            let Some(stall) = self.0.get(&place) else { continue };
            // A range in which only some calls stall must not use up the node's allowance for them.
            if stall.calls >= context.limits.requests {
                return Err(Shut);
            } else if now < stall.cleared_until {
                continue;
            }
            // A key that stalls in a suspect range would tell nothing about the range.
            let mixed = likeliest.as_ref().is_some_and(|(other, _)| other.is_key() != place.is_key());
            if mixed || now < stall.scouted_until {
                return Err(Shut);
            }
            let likelihood = (stall.calls, Reverse(stall.scouted_until));
            if likeliest.as_ref().is_none_or(|(_, highest)| likelihood > *highest) {
                likeliest = Some((place, likelihood));
            }
        }
        let Some((place, _)) = likeliest else { return Ok(None) };
        self.0.entry(place.clone()).and_modify(|stall| stall.scouted_until = now + context.timing.straggler);
        Ok(Some(place))
    }

    /// Returns what to `remove` when the call ends, by when the map may be another.
    pub fn add(&mut self, context: &Context, request: &Request) -> Box<[Place]> {
        let mut places: Vec<_> = places(context, request).collect();
        places.sort_unstable();
        places.dedup();
        places.iter().for_each(|place| self.0.entry(place.clone()).or_default().calls += 1);
        places.into()
    }

    pub fn remove(&mut self, places: &[Place]) {
        for place in places {
            let stall = self.0.get_mut(place).expect("a stalled call is counted at its places");
            stall.calls -= 1;
            if stall.calls == 0 {
                self.0.remove(place);
            }
        }
    }

    pub fn scout_returned(&mut self, place: &Place) {
        self.0.get_mut(place).into_iter().for_each(|stall| stall.scouted_until = Instant::default());
    }

    pub fn got_through(&mut self, context: &Context, request: &Request) {
        if self.0.is_empty() {
            return;
        }
        let until = context.now() + context.timing.fence;
        for place in places(context, request) {
            self.0.get_mut(&place).into_iter().for_each(|stall| stall.cleared_until = until);
        }
    }
}

impl Place {
    fn is_key(&self) -> bool {
        matches!(self, Self::Key(_))
    }
}

/// A scan counts as the key at which its span starts.
fn places<'a>(context: &'a Context, request: &'a Request) -> impl Iterator<Item = Place> + 'a {
    let operated = request.operations().iter().filter_map(|operation| match operation {
        Operation::Scan(scan) => Some(&scan.span.start),
        _ => operation.key(),
    });
    let tested = request.guards().iter().map(|guard| &guard.key);
    let home = request.id().map(|id| Place::Range(context.map.range_of(&id.home).id));
    let keys = tested.chain(operated);
    keys.flat_map(|key| [Place::Range(context.map.range_of(key).id), Place::Key(key.clone())]).chain(home)
}
