//! Refusing requests before they cost anything.
//!
//! How much is let in follows how much has lately come out. Calls that have stalled will not come out soon,
//! and count only against the requests that would join them.

use std::collections::BTreeSet;
use std::ops::{AddAssign, SubAssign};

use tessera_model::{Instant, Key};

use super::queues::WRITERS_MIN;
use super::stalls::{Place, Stalls};
use crate::context::Context;
use crate::{Body, KeyMap};

/// There is room for this share of the limit on requests however slowly they are answered.
const ROOM_MIN_DIVISOR: usize = 8;
/// The same for those that write a hot key. They wait for each other, so more of them would only wait longer.
const HOT_ROOM_MIN_DIVISOR: usize = 128;
/// Shares that take no more are bounded well enough by the number of calls.
const SPREAD_BYTES_FREE: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Admission {
    inside: Load,
    /// Those inside that have not stalled.
    moving: Load,
    /// What the shares of those inside take, beyond the requests themselves.
    spread_bytes: usize,
    /// What of that is still held for calls that have left, and until when.
    resting: Vec<(Instant, usize)>,
    /// Requests answered in this period of `Timing::throughput_period`, and in the one before.
    answered: [usize; 2],
    period_start: Instant,
    /// Keys whose replicas have no room for more writers, or lately had none. They stay *hot* for a while.
    jammed: KeyMap<Key, Heat>,
    stalls: Stalls,
}

#[derive(Default)]
struct Heat {
    jammed_at: Instant,
    /// The calls inside that came while the key was hot.
    writers: usize,
}

#[derive(Clone, Copy, Default)]
struct Load {
    calls: usize,
    bytes: usize,
    /// The calls that scan and do not write.
    scans: usize,
    /// The calls that write a hot key.
    hot: usize,
}

/// What a call holds from its admission until it leaves.
pub(crate) struct Pass {
    load: Load,
    hot_keys: Vec<Key>,
    spread_bytes: usize,
    spread_at: Instant,
    standing: Standing,
}

enum Standing {
    Moving,
    /// Let in to find out whether calls still stall at the place.
    OnTrial(Box<Place>),
    Stalled(Box<[Place]>),
}

impl Pass {
    pub fn has_stalled(&self) -> bool {
        matches!(self.standing, Standing::Stalled(_))
    }
}

impl Admission {
    /// Says whether the request may go on. Either way it must `leave`.
    pub fn admit(&mut self, context: &Context, bytes: usize, request: &Body) -> (Pass, bool) {
        let only_scans = request.has_scans() && !request.writes();
        let hot_keys = self.hot_keys(context, request);
        let is_hot = !hot_keys.is_empty();
        let is_jammed = hot_keys.iter().any(|key| self.is_jammed(context, &self.jammed[key]))
            || is_hot && self.moving.hot >= self.earned_above(context, HOT_ROOM_MIN_DIVISOR);
        hot_keys.iter().for_each(|key| self.heat(key).writers += 1);
        let mut pass = Pass {
            load: Load { calls: 1, bytes, scans: only_scans.into(), hot: is_hot.into() },
            hot_keys,
            spread_bytes: 0,
            spread_at: context.now(),
            standing: Standing::Moving,
        };
        // A burst of scans is inside before any disk's queue shows it, and must leave room for writers.
        let crowds_out = only_scans && self.moving.scans * 2 >= self.earned(context);
        let room_bytes = context.limits.request_room(bytes);
        let mut admitted = self.has_room(context, room_bytes) && !crowds_out && !is_jammed;
        if admitted && self.is_crowded(context, room_bytes) {
            match self.stalls.admit(context, request) {
                Ok(None) => {}
                Ok(Some(place)) => pass.standing = Standing::OnTrial(Box::new(place)),
                Err(_) => admitted = false,
            }
        }
        self.inside += pass.load;
        self.moving += pass.load;
        (pass, admitted)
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

    /// How many more requests would be let in. An idle node is offered anything, or a batch larger
    /// than its limit would wait in vain.
    pub fn room(&self, context: &Context) -> usize {
        match self.moving.calls {
            0 => usize::MAX,
            moving => self.earned(context).saturating_sub(moving),
        }
    }

    fn earned(&self, context: &Context) -> usize {
        self.earned_above(context, ROOM_MIN_DIVISOR)
    }

    fn earned_above(&self, context: &Context, min_divisor: usize) -> usize {
        let limit = context.limits.requests;
        self.earned_alone().max(limit.div_ceil(min_divisor)).min(limit)
    }

    /// Half a period's answers: a longer queue would add to the waits and not to the throughput.
    fn earned_alone(&self) -> usize {
        self.answered[0].max(self.answered[1]) / 2
    }

    fn has_room(&self, context: &Context, room_bytes: usize) -> bool {
        let limits = &context.limits;
        self.moving.calls < self.earned(context)
            && self.moving.bytes <= room_bytes
            && self.inside.calls / 2 < limits.requests
            && self.inside.bytes / 2 <= room_bytes
    }

    /// The last quarter of the room is kept for requests that are not likely to stall.
    fn is_crowded(&self, context: &Context, room_bytes: usize) -> bool {
        self.moving.calls < self.inside.calls
            && (self.inside.calls * 4 >= self.earned(context) * 3 || self.inside.bytes >= room_bytes / 4 * 3)
    }

    /// Those of a writer's keys that were lately called jammed, each once.
    fn hot_keys(&self, context: &Context, request: &Body) -> Vec<Key> {
        if self.jammed.is_empty() || !request.writes() {
            return vec![];
        }
        let known = request.keys().filter_map(|key| self.jammed.get_key_value(key));
        let hot = known.filter(|(_, heat)| heat.is_felt(context)).map(|(key, _)| key.clone());
        BTreeSet::from_iter(hot).into_iter().collect()
    }

    /// Given more writers than a queue has room for, each replica takes other ones, and none may get a quorum.
    /// One key would also take the room of all that are hot.
    fn is_jammed(&self, context: &Context, heat: &Heat) -> bool {
        context.now() - heat.jammed_at < context.timing.jam_memory()
            || heat.writers >= WRITERS_MIN + self.earned_alone()
    }

    fn heat(&mut self, key: &Key) -> &mut Heat {
        self.jammed.get_mut(key).expect("a key is kept while its writers are counted")
    }

    pub fn stall(&mut self, context: &Context, pass: &mut Pass, request: &Body) {
        self.moving -= pass.load;
        pass.standing = Standing::Stalled(self.stalls.add(context, request));
    }

    pub fn leave(&mut self, context: &Context, pass: Pass, request: &Body, answered: bool) {
        let now = context.now();
        if now - self.period_start >= context.timing.throughput_period() {
            (self.answered, self.period_start) = ([0, self.answered[0]], now);
            self.jammed.retain(|_, heat| heat.writers > 0 || heat.is_felt(context));
        }
        pass.hot_keys.iter().for_each(|key| self.heat(key).writers -= 1);
        self.answered[0] += usize::from(answered);
        self.inside -= pass.load;
        if pass.spread_bytes > 0 {
            self.resting.push((now + context.timing.wide_rest(now - pass.spread_at), pass.spread_bytes));
        }
        match pass.standing {
            Standing::Stalled(places) => return self.stalls.remove(&places, answered),
            Standing::OnTrial(place) => self.stalls.end_trial(&place),
            Standing::Moving => {}
        }
        self.moving -= pass.load;
        if answered {
            self.stalls.got_through(context, request);
        }
    }

    pub fn jam(&mut self, context: &Context, key: Key) {
        self.jammed.entry(key).or_default().jammed_at = context.now();
    }
}

impl Heat {
    fn is_felt(&self, context: &Context) -> bool {
        context.now() - self.jammed_at < context.timing.heat_memory()
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        (self.calls, self.bytes) = (self.calls + other.calls, self.bytes + other.bytes);
        (self.scans, self.hot) = (self.scans + other.scans, self.hot + other.hot);
    }
}

impl SubAssign for Load {
    fn sub_assign(&mut self, other: Self) {
        (self.calls, self.bytes) = (self.calls - other.calls, self.bytes - other.bytes);
        (self.scans, self.hot) = (self.scans - other.scans, self.hot - other.hot);
    }
}
