//! What a coordinator's calls hold, from their admission until they leave: places in the node's window and in those
//! of their [`Gates`], and memory.
//!
//! Calls that have stalled will not come out soon, and count only against the requests that would join them.

use std::time::Duration;

use tessera_model::Instant;

use crate::context::Context;
use crate::flow::Capacity;
use crate::flow::forecast::Forecast;
use crate::flow::gates::{GateIds, Gates, Took};
use crate::flow::intake::scale;
use crate::flow::window::{Margin, OWN_WINDOW_MIN, Window};
use crate::{Body, Limits};

/// Unless the node is busy, its window has this share of the limit on requests however slowly they are answered.
const USUAL_WINDOW_DIVISOR: usize = 8;
/// The window grows to so many times the calls under way, and so has room for those that a short stall holds up.
const SPARE_FACTOR: usize = 16;
/// Shares that take no more are bounded well enough by the number of calls.
const SPREAD_BYTES_FREE: usize = 32 << 10;

pub(crate) struct Admission {
    pub gates: Gates,
    /// It counts the calls that have not stalled.
    window: Window,
    forecast: Forecast,
    inside_calls: usize,
    inside_bytes: usize,
    /// Of the calls in the window: their bytes, and how many scan and do not write.
    moving_bytes: usize,
    moving_scans: usize,
    /// What the shares of those inside take, beyond the requests themselves.
    spread_bytes: usize,
    /// What of that is still held for calls that have left, and until when.
    resting: Vec<(Instant, usize)>,
}

/// What a call holds from its admission until it leaves.
pub(crate) struct Pass {
    bytes: usize,
    only_scans: bool,
    has_stalled: bool,
    gates: GateIds,
    began: Instant,
    allowed: Duration,
    decided_at: Option<Instant>,
    spread_bytes: usize,
    spread_at: Instant,
}

impl Pass {
    pub fn has_stalled(&self) -> bool {
        self.has_stalled
    }

    /// From now on the call waits for its turn at its keys.
    pub fn note_decision(&mut self, now: Instant) {
        self.decided_at = Some(now);
    }
}

impl Admission {
    pub fn new(limits: &Limits) -> Self {
        Self {
            gates: Gates::default(),
            window: Window::new(usual_window(limits)),
            forecast: Forecast::default(),
            inside_calls: 0,
            inside_bytes: 0,
            moving_bytes: 0,
            moving_scans: 0,
            spread_bytes: 0,
            resting: Vec::new(),
        }
    }

    /// Says whether the request may go on. Either way it must `leave`.
    pub fn admit(
        &mut self,
        context: &Context,
        bytes: usize,
        request: &Body,
        timeout: Option<Duration>,
    ) -> (Pass, bool) {
        let (limits, now) = (&context.limits, context.now());
        let (only_scans, room_bytes) = (request.has_scans() && !request.writes(), limits.request_room(bytes));
        // A burst of scans is inside before any disk's queue shows it, and must leave room for writers.
        let size = self.window.size().max(usual_window(limits));
        let crowds_out = only_scans && self.moving_scans * 2 >= size;
        // Requests leave the intake several at a time, and so may overfill the window a little.
        let is_admitted = !crowds_out
            && self.window.under_way() < size + size / USUAL_WINDOW_DIVISOR
            && self.moving_bytes <= room_bytes
            && self.inside_calls / 2 < calls_max(context)
            && self.inside_bytes / 2 <= room_bytes;
        self.window.enter();
        self.inside_calls += 1;
        self.inside_bytes += bytes;
        self.moving_bytes += bytes;
        self.moving_scans += usize::from(only_scans);
        let pass = Pass {
            bytes,
            only_scans,
            has_stalled: false,
            gates: self.gates.enter(context, request),
            began: now,
            allowed: context.timing.allowed_time(timeout),
            decided_at: None,
            spread_bytes: 0,
            spread_at: now,
        };
        (pass, is_admitted)
    }

    /// Says whether the call may build shares that take so many bytes, in place of any that it had. Those of wide
    /// attempts have a room of their own, so they keep no others out. One is let in, however large.
    ///
    /// Their shares take time as well as memory, of every node that they reach. So a call keeps its part of the
    /// room for a while after it has left, and for the longer the slower those nodes were.
    pub fn spread(&mut self, context: &Context, pass: &mut Pass, bytes: usize) -> bool {
        self.spread_bytes -= std::mem::take(&mut pass.spread_bytes);
        if bytes <= SPREAD_BYTES_FREE {
            return true;
        }
        let rested = self.resting.extract_if(.., |(until, _)| *until <= context.now());
        self.spread_bytes -= rested.map(|(_, bytes)| bytes).sum::<usize>();
        let fits = self.spread_bytes == 0 || self.spread_bytes + bytes <= context.limits.request_bytes;
        if fits {
            (pass.spread_bytes, self.spread_bytes) = (bytes, self.spread_bytes + bytes);
            pass.spread_at = context.now();
        }
        fits
    }

    pub fn window_size(&self) -> usize {
        self.window.size()
    }

    pub fn room(&self) -> usize {
        self.window.room()
    }

    pub fn capacity(&mut self, context: &Context) -> Capacity {
        let service_time = self.forecast.service_time(context.now(), self.window.under_way());
        Capacity {
            room: self.room(),
            service_time,
            scale: scale(&context.map),
            large_reads: context.share_of_large_reads(),
        }
    }

    pub fn stall(&mut self, context: &Context, pass: &mut Pass, request: &Body) {
        self.leave_window(pass);
        self.gates.stall(context, &mut pass.gates, request);
        pass.has_stalled = true;
    }

    pub fn leave(&mut self, context: &Context, pass: Pass, request: &Body, answered: bool) {
        let now = context.now();
        self.inside_calls -= 1;
        self.inside_bytes -= pass.bytes;
        if pass.spread_bytes > 0 {
            self.resting.push((now + context.timing.wide_rest(now - pass.spread_at), pass.spread_bytes));
        }
        self.gates.leave(&pass.gates, pass.has_stalled);
        let took = Took {
            in_all: now - pass.began,
            to_decide: pass.decided_at.unwrap_or(now) - pass.began,
            allowed: pass.allowed,
        };
        if answered {
            self.gates.note_answer(context, &pass.gates, request, took);
            self.forecast.note_answer(now, took.in_all);
        }
        if !pass.has_stalled {
            if answered {
                self.steer(context, took);
            }
            self.leave_window(&pass);
        }
    }

    fn leave_window(&mut self, pass: &Pass) {
        self.window.leave();
        self.moving_bytes -= pass.bytes;
        self.moving_scans -= usize::from(pass.only_scans);
    }

    /// Only at a busy node is it certain that fewer calls would be faster. Slow disks and distant peers need many under way.
    fn steer(&mut self, context: &Context, took: Took) {
        let (timing, usual) = (&context.timing, usual_window(&context.limits));
        let (margin, least) = if context.is_busy() {
            (Margin::of(took.in_all, timing.target_time().max(took.allowed)), usual.min(OWN_WINDOW_MIN))
        } else if self.window.size() < usual {
            (Margin::WIDEST, usual)
        } else {
            (Margin::of(took.in_all, timing.idle_target_time().max(took.allowed)), usual)
        };
        let most = (self.window.under_way() * SPARE_FACTOR).min(calls_max(context) - usual).max(usual);
        self.window.steer(margin, least, most);
    }
}

/// In a large cluster the coordinator of the busiest key has many calls, which each take long.
fn calls_max(context: &Context) -> usize {
    context.limits.requests * scale(&context.map).min(context.limits.requests_scale)
}

fn usual_window(limits: &Limits) -> usize {
    limits.requests.div_ceil(USUAL_WINDOW_DIVISOR)
}
