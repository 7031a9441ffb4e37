//! A [`Window`] and a [`Line`] for each range or key at which a coordinator's calls pile up. While there is none, a call costs
//! this module two comparisons.
//!
//! A *gate* opens at a range when an answer is late and the range's quorum lags. It opens at a key when a call that writes it
//! exactly has waited long after its decision, or a replica has no room in the key's queue.
//!
//! A coordinator cannot see which of a stalled call's ranges and keys holds it up, so all get gates. One with several
//! stalled calls, and no answer since, *stands still*: it lets only a trial through now and then.

mod place;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use slotmap::SlotMap;
use smallvec::SmallVec;
use tessera_model::{Failure, Instant, Key, RangeId};

use self::place::{Index, Place, PlaceView, places};
use super::line::{Line, Party, SWEEP_PERIOD, Waiting};
use super::window::{Margin, Window};
use crate::Body;
use crate::context::report::{Event, Limit};
use crate::context::{Asker, Context, Timer};

/// A gate stands still once this share of the limit on requests has stalled there since its last answer.
const STALLS_DIVISOR: usize = 32;
/// All lines together hold this share of the node's limits on requests.
const LINES_DIVISOR: usize = 2;
/// A request with more waits for room in only one of them. A line that stands gives each request only a chance, so it would
/// hardly ever get through them all.
const FEW_RANGES: usize = 3;
/// The weight of one answer in a gate's mean.
const MEAN_DIVISOR: u32 = 8;

slotmap::new_key_type! {
    pub(crate) struct GateId;
}

/// The gates at which a call is counted.
pub(crate) type GateIds = SmallVec<[GateId; 2]>;

#[derive(Default)]
pub(crate) struct Gates {
    all: SlotMap<GateId, Gate>,
    index: Index,
    /// Those at which requests wait, in the order of their turns.
    lined: VecDeque<GateId>,
    /// When the timer is due, if one is set.
    sweep_at: Option<Instant>,
    tidied_at: Instant,
}

struct Gate {
    place: Place,
    /// It does not count the calls that have stalled.
    window: Window,
    line: Line<Waiter>,
    is_lined: bool,
    /// Calls are known to have waited for each other here.
    is_crowded: bool,
    service_time: Duration,
    stalled: usize,
    stalled_since_answer: usize,
    next_trial: Instant,
    used_at: Instant,
    /// When there was last a reason to open it.
    wanted_at: Instant,
}

struct Waiter {
    asker: Asker,
    request: Body,
    /// It has had its turn at these, and keeps that. Otherwise it might never find room at all its gates at once.
    passed: GateIds,
}

/// How long a call took to be answered, and how much of that to be decided.
#[derive(Clone, Copy)]
pub(crate) struct Took {
    pub in_all: Duration,
    pub to_decide: Duration,
    /// Up to this it is not late, whatever the target.
    pub allowed: Duration,
}

/// Requests that have yet to begin.
impl Gates {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn has_lines(&self) -> bool {
        !self.lined.is_empty()
    }

    /// Says whether the request must wait. If so it comes out of [`Self::release`], or is refused.
    #[inline]
    pub fn hold(
        &mut self,
        context: &mut Context,
        asker: Asker,
        party: Party,
        request: &Body,
        timeout: Option<Duration>,
    ) -> bool {
        let Some(gate) = self.first_shut(context, request, timeout, &[]) else { return false };
        context.count(Event::Waited);
        self.make_room(context);
        // It meets the worst of many lines, so it takes turns with the crowd there, as if it had named a timeout.
        let takes_turns = self.all[gate].is_for_range() && is_wide(context, request);
        let timeout = timeout.or(takes_turns.then(|| context.timing.wide_line_patience()));
        let requests = Waiter { asker, request: request.clone(), passed: GateIds::new() };
        self.line_up(
            gate,
            Waiting { requests, party, count: 1, bytes: request.weight(), arrived: context.now(), timeout },
        );
        self.set_timer(context);
        true
    }

    /// A request whose turn has come. It must begin before the next is asked for.
    pub fn release(&mut self, context: &mut Context) -> Option<(Asker, Body, Option<Duration>)> {
        let (now, mut late, mut unvisited) = (context.now(), Vec::new(), self.lined.len());
        let released = loop {
            let Some(id) = self.lined.pop_front_if(|_| unvisited > 0) else { break None };
            let gate = &mut self.all[id];
            let next = gate.has_room(context).then(|| gate.line.next(now, gate.forecast(), &mut late));
            gate.is_lined = !gate.line.is_empty();
            self.lined.extend(gate.is_lined.then_some(id));
            let Some(mut next) = next.flatten() else {
                unvisited -= 1;
                continue;
            };
            next.requests.passed.push(id);
            match self.first_shut(context, &next.requests.request, next.timeout, &next.requests.passed) {
                Some(other) => self.line_up(other, next),
                None => break Some((next.requests.asker, next.requests.request, next.timeout)),
            }
            unvisited = self.lined.len();
        };
        refuse(context, late, &Failure::Overloaded);
        released
    }

    pub fn on_timer(&mut self, context: &mut Context) {
        let (now, mut late) = (context.now(), Vec::new());
        for &id in &self.lined {
            let gate = &mut self.all[id];
            gate.line.sweep(now, gate.forecast(), &mut late);
        }
        refuse(context, late, &Failure::Overloaded);
        self.sweep_at = None;
        self.set_timer(context);
    }

    /// Sends all that wait to other nodes.
    pub fn dismiss(&mut self, context: &mut Context) {
        let mut all = Vec::new();
        for id in self.lined.drain(..) {
            while self.all[id].line.shed(context.now(), &mut all) {}
            self.all[id].is_lined = false;
        }
        refuse(context, all, &Failure::NotServing);
    }

    /// A range without a quorum holds nobody, since its callers can be told so at once.
    #[inline]
    fn first_shut(
        &self,
        context: &Context,
        request: &Body,
        timeout: Option<Duration>,
        passed: &[GateId],
    ) -> Option<GateId> {
        let has_had_its_turn = passed.iter().any(|&id| self.all.get(id).is_some_and(Gate::is_for_range))
            && is_wide(context, request);
        let holds = |gate: &Gate| {
            if has_had_its_turn && gate.is_for_range() {
                gate.is_stuck(context)
            } else {
                gate.holds(context, timeout)
            }
        };
        let shut = self.find(context, request).into_iter().filter(|&id| holds(&self.all[id]));
        let first = shut.filter(|id| !passed.contains(id)).max_by_key(|&id| self.all[id].suspicion());
        first.filter(|_| !places(context, request).any(|place| place.lacks_quorum(context)))
    }

    fn line_up(&mut self, id: GateId, waiting: Waiting<Waiter>) {
        self.all[id].line.push(waiting);
        if !std::mem::replace(&mut self.all[id].is_lined, true) {
            self.lined.push_back(id);
        }
    }

    /// The longest line pays for it, so a flood of one place costs the others nothing.
    fn make_room(&mut self, context: &mut Context) {
        let (limits, mut shed) = (&context.limits, Vec::new());
        for (measure, limit) in
            [Line::requests, Line::bytes].into_iter().zip([limits.requests, limits.request_bytes])
        {
            loop {
                let sizes = self.lined.iter().map(|&id| (measure(&self.all[id].line), id));
                let (sum, longest) = sizes.fold((0, None), |(sum, max), it| (sum + it.0, max.max(Some(it))));
                let Some((_, id)) = longest.filter(|_| sum > limit / LINES_DIVISOR) else { break };
                self.all[id].line.shed(context.now(), &mut shed);
            }
        }
        refuse(context, shed, &Failure::Overloaded);
    }

    fn set_timer(&mut self, context: &mut Context) {
        if self.sweep_at.is_none() && !self.lined.is_empty() {
            context.agenda.wake(*self.sweep_at.insert(context.now() + SWEEP_PERIOD), Timer::Lines);
        }
    }

    pub fn waiting(&self) -> BTreeMap<Limit, usize> {
        let mut waiting = BTreeMap::new();
        for gate in self.lined.iter().map(|&id| &self.all[id]).filter(|gate| !gate.line.is_empty()) {
            let limit = match gate.place {
                _ if gate.stalled_since_answer > 0 => Limit::Stall,
                Place::Range(_) => Limit::Range,
                Place::Key { .. } => Limit::Key,
            };
            *waiting.entry(limit).or_default() += gate.line.requests();
        }
        waiting
    }

    pub fn waiting_requests(&self) -> impl Iterator<Item = &Body> {
        self.lined.iter().flat_map(|&id| self.all[id].line.iter()).map(|waiter| &waiter.request)
    }
}

/// Calls that are under way.
impl Gates {
    #[inline]
    pub fn enter(&mut self, context: &Context, request: &Body) -> GateIds {
        let ids = self.find(context, request);
        ids.iter().for_each(|&id| self.all[id].window.enter());
        // It uses up only the trial of the likeliest cause. A key that stalls tells nothing about its range.
        let standing = ids.iter().filter(|&&id| self.all[id].stands_still(context));
        if let Some(&id) = standing.max_by_key(|&&id| self.all[id].suspicion()) {
            self.all[id].next_trial = context.now() + context.timing.trial_patience();
        }
        ids
    }

    /// A call has long had too few votes from the range. That may be so far behind that no word of its lag has come yet, so
    /// it gets hardly more calls than it has until one is answered.
    pub fn note_overdue(&mut self, context: &Context, range: RangeId) {
        if let Some(range) = context.map.range(range) {
            let place = PlaceView::Range(range);
            let id = self.open(context, place, Window::new(place.least_window(context)));
            self.all[id].is_crowded |= place.lags(context);
        }
    }

    /// The call gives up its places in windows, and counts as stalled at all its ranges and keys.
    pub fn stall(&mut self, context: &Context, ids: &mut GateIds, request: &Body) {
        self.leave(ids, false);
        self.tidy(context);
        *ids = places(context, request)
            .map(|place| self.open(context, place, Window::new(stalls_max(context))))
            .collect();
        ids.sort_unstable();
        ids.dedup();
        for &id in ids.iter() {
            self.all[id].stalled += 1;
            self.all[id].stalled_since_answer += 1;
            self.all[id].is_crowded |= self.all[id].stands_still(context);
        }
    }

    #[inline]
    pub fn leave(&mut self, ids: &[GateId], has_stalled: bool) {
        for &id in ids {
            let Some(gate) = self.all.get_mut(id) else { continue };
            if has_stalled {
                gate.stalled -= 1;
                gate.stalled_since_answer = gate.stalled_since_answer.min(gate.stalled);
            } else {
                gate.window.leave();
            }
        }
    }

    /// A call that was counted at these gates has left with an answer.
    #[inline]
    pub fn note_answer(&mut self, context: &Context, ids: &[GateId], request: &Body, took: Took) {
        if self.all.is_empty() && took.in_all <= context.timing.target_time() {
            return;
        }
        for place in places(context, request) {
            let margin = place.margin(context, took);
            let Some(id) = self.index.get(place) else {
                if let Some(margin) = margin.filter(|margin| margin.is_late()) {
                    let id = self.open(context, place, Window::after(margin, place.least_window(context)));
                    self.all[id].is_crowded = true;
                }
                continue;
            };
            let gate = &mut self.all[id];
            if !ids.contains(&id) {
                gate.window.inherit(margin.unwrap_or(Margin::WIDEST));
            }
            gate.is_crowded |= margin.is_some_and(Margin::is_late);
            match margin {
                Some(margin) => {
                    gate.window.steer(margin, place.least_window(context), context.limits.requests)
                }
                None if gate.is_crowded => gate.window.relax(),
                None => gate.window.widen_to(context.limits.requests),
            }
            gate.service_time = (gate.service_time * (MEAN_DIVISOR - 1) + took.in_all) / MEAN_DIVISOR;
            (gate.stalled_since_answer, gate.used_at) = (0, context.now());
        }
        self.tidy(context);
    }

    /// A replica has no room in the key's queue.
    pub fn note_jam(&mut self, context: &Context, key: &Key) {
        self.tidy(context);
        let id = self.open(context, PlaceView::Exact(key), Window::new(1));
        self.all[id].is_crowded = true;
        self.all[id].window.steer(Margin::WORST, 1, context.limits.requests);
    }

    #[inline]
    fn find(&self, context: &Context, request: &Body) -> GateIds {
        if self.all.is_empty() {
            return GateIds::new();
        }
        places(context, request).filter_map(|place| self.index.get(place)).collect()
    }

    /// A gate that is open already keeps its window.
    fn open(&mut self, context: &Context, place: PlaceView, window: Window) -> GateId {
        let id = self.index.get(place).unwrap_or_else(|| {
            let id = self.all.insert(Gate {
                place: place.to_place(),
                window,
                line: Line::new(context.timing.line_patience()),
                is_lined: false,
                is_crowded: false,
                service_time: Duration::ZERO,
                stalled: 0,
                stalled_since_answer: 0,
                next_trial: Instant::default(),
                used_at: context.now(),
                wanted_at: context.now(),
            });
            self.index.insert(place.to_place(), id);
            id
        });
        self.all[id].wanted_at = context.now();
        id
    }

    /// Drops the gates that have nothing left to do.
    fn tidy(&mut self, context: &Context) {
        let now = context.now();
        if now - self.tidied_at < context.timing.target_time() {
            return;
        }
        self.tidied_at = now;
        self.all.retain(|_, gate| {
            let is_idle = gate.window.under_way() == 0 && now - gate.used_at >= context.timing.gate_memory();
            let is_wanted = now - gate.wanted_at < context.timing.gate_memory();
            let is_needed =
                is_wanted || gate.is_lined || gate.stalled > 0 || !(is_idle || gate.window.is_roomy());
            if !is_needed {
                self.index.remove(&gate.place);
            }
            is_needed
        });
    }
}

impl Gate {
    fn is_for_range(&self) -> bool {
        matches!(self.place, Place::Range(_))
    }

    fn has_room(&self, context: &Context) -> bool {
        self.window.room() > 0 && !self.is_stuck(context)
    }

    /// A place at which only some calls stall must not use up the node's room for such calls either.
    fn is_stuck(&self, context: &Context) -> bool {
        self.stalled >= context.limits.requests
            || self.stands_still(context) && context.now() < self.next_trial
    }

    /// A request without a timeout would soon be refused, so it does not wait on a guess.
    fn holds(&self, context: &Context, timeout: Option<Duration>) -> bool {
        let is_full = self.window.room() == 0 || !self.line.is_empty();
        self.is_stuck(context) || is_full && (self.is_crowded || timeout.is_some())
    }

    fn stands_still(&self, context: &Context) -> bool {
        self.stalled_since_answer >= stalls_max(context)
    }

    /// The higher, the likelier that it is this place that holds its calls up.
    fn suspicion(&self) -> (bool, usize) {
        (matches!(self.place, Place::Key { .. }), self.stalled_since_answer)
    }

    /// A line keeps twice this in hand, but the calls of one queue differ less. With nothing under way it tries a
    /// request, or a slow past would keep all out for good.
    fn forecast(&self) -> Duration {
        if self.window.under_way() == 0 { Duration::ZERO } else { self.service_time * 3 / 4 }
    }
}

fn is_wide(context: &Context, request: &Body) -> bool {
    places(context, request).filter(|place| matches!(place, PlaceView::Range(_))).count() > FEW_RANGES
}

fn stalls_max(context: &Context) -> usize {
    context.limits.requests.div_ceil(STALLS_DIVISOR)
}

fn refuse(context: &mut Context, all: Vec<Waiting<Waiter>>, failure: &Failure) {
    for waiting in all {
        context.count(Event::NotAdmitted);
        context.answer(waiting.requests.asker, Err(failure.clone()));
    }
}
