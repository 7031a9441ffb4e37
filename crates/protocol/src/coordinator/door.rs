//! Refusing work before it costs anything.
//!
//! A request that is let in must be seen through, so an overloaded cluster stays useful only if the
//! excess is turned away here. How much is let in follows how much has lately come out.

use crate::context::Context;
use crate::{HashMap, Instant, Key, Operation, Request};

/// There is room for this share of the limit on requests however slowly they are answered.
const ROOM_MIN_DIVISOR: usize = 8;

#[derive(Default)]
pub(super) struct Door {
    bytes: usize,
    /// Requests answered in this period of `Timing::fence`, and in the one before.
    answered: [usize; 2],
    period_start: Instant,
    /// Keys whose replicas have no room for more writers, and until when that is believed.
    jammed: HashMap<Key, Instant>,
}

impl Door {
    /// Whether there is room beside the requests that are `inside`. Either way it must `leave`.
    pub fn admit(&mut self, context: &Context, inside: usize, bytes: usize, request: &Request) -> bool {
        let now = context.now();
        let full = inside >= self.room(context) || self.bytes > context.limits.request_bytes;
        self.bytes += bytes;
        if self.jammed.is_empty() || !request.writes() {
            return !full;
        }
        let tested = request.guards().iter().map(|guard| &guard.key);
        let mut keys = tested.chain(request.operations().iter().filter_map(Operation::key));
        !full && !keys.any(|key| self.jammed.get(key).is_some_and(|until| now < *until))
    }

    /// Half a period's answers: a longer queue would add to the waits and not to the throughput.
    pub fn room(&self, context: &Context) -> usize {
        let (earned, limit) = (self.answered[0].max(self.answered[1]) / 2, context.limits.requests);
        earned.max(limit.div_ceil(ROOM_MIN_DIVISOR)).min(limit)
    }

    pub fn leave(&mut self, context: &Context, bytes: usize, answered: bool) {
        let now = context.now();
        if now - self.period_start >= context.timing.fence {
            (self.answered, self.period_start) = ([0, self.answered[0]], now);
            self.jammed.retain(|_, until| now < *until);
        }
        self.bytes -= bytes;
        self.answered[0] += usize::from(answered);
    }

    pub fn jam(&mut self, context: &Context, key: Key) {
        self.jammed.insert(key, context.now() + context.timing.quiet);
    }
}
