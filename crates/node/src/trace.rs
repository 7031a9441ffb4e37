//! Where the time of requests goes. `journal/decisions/tracing.md` has the reasons and the costs.
//!
//! Nothing is sent for it. A coordinator keeps the `timelines` of its requests, and the `slowest` of those that have ended.
//! Every node keeps its own long `waits`. Whoever asks about a request joins the two, by the attempt and by the time.

mod slowest;
mod timelines;
mod waits;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use strum::{EnumCount, IntoEnumIterator};
use tessera_map::Map;
use tessera_model::{AttemptId, Instant, Now, Position, Ticket, Timestamp};
use tessera_protocol::trace::{HoldUp, Note};
use tessera_protocol::{Body, Output};

use self::slowest::Slowest;
pub use self::slowest::Trace;
use self::timelines::Timelines;
pub use self::timelines::{Attempt, Stage};
pub use self::waits::Wait;
use self::waits::{Hops, Incidents, Syncs};
use crate::Histogram;
use crate::clock;
use crate::inbox::{Inbox, Input};
use crate::requests::Callers;

/// One request in so many counts in the histograms. It is a prime, since requests come in pieces of 16.
const SAMPLE_STRIDE: u64 = 17;
/// A wait is remembered if it is this share of what makes a request slow.
const NOTABLE_DIVISOR: u32 = 10;
const HOLD_UPS_MAX: usize = 16 << 10;
/// Longer keys are cut short.
const KEY_BYTES_MAX: usize = 128;

/// What has been found so far. It outlasts the node's incarnations, but not the process.
#[derive(Default)]
pub struct Traces {
    stages: [Histogram; Stage::COUNT],
    waits: [Histogram; Wait::COUNT],
    slowest: Mutex<Slowest>,
    incidents: [Mutex<Incidents>; Wait::COUNT],
    hold_ups: Mutex<VecDeque<HoldUp>>,
}

impl Traces {
    /// Of a sample of the requests that were answered. Each counts in every stage, so the means add up to its latency.
    pub fn stages(&self) -> impl Iterator<Item = (Stage, &Histogram)> {
        Stage::iter().zip(&self.stages)
    }

    pub fn waits(&self) -> impl Iterator<Item = (Wait, &Histogram)> {
        Wait::iter().zip(&self.waits)
    }

    /// The slow requests that this node has coordinated lately.
    pub fn slow(&self) -> Vec<Arc<Trace>> {
        self.slowest.lock().all()
    }

    /// The longest notable wait of each kind that overlapped this time of the node's clock.
    pub fn longest_waits(&self, from: Timestamp, to: Timestamp) -> impl Iterator<Item = (Wait, Duration)> {
        let all = Wait::iter().zip(&self.incidents);
        all.filter_map(move |(wait, incidents)| Some((wait, incidents.lock().longest(from, to)?)))
    }

    /// What this node's replicas waited for before they evaluated these attempts, and for how long.
    pub fn hold_ups(&self, attempts: &[AttemptId]) -> impl Iterator<Item = (HoldUp, Duration)> {
        let is_wanted = |one: &&HoldUp| attempts.contains(&one.share.attempt);
        let (found, mut ends) =
            (Vec::from_iter(self.hold_ups.lock().iter().filter(is_wanted).cloned()), BTreeMap::new());
        found.into_iter().map(move |one| {
            let waited = one.until.saturating_sub(ends.insert(one.share, one.until).unwrap_or_default());
            (one, waited)
        })
    }
}

/// Follows the turns of one incarnation.
pub(crate) struct Tracer<'a> {
    traces: &'a Traces,
    inbox: &'a Inbox,
    slow: Duration,
    timelines: Timelines,
    hops: Hops,
    syncs: Syncs,
    /// When the present or last turn began.
    turn: Now,
    lap: Instant,
    idle_since: Instant,
}

impl<'a> Tracer<'a> {
    pub fn new(traces: &'a Traces, inbox: &'a Inbox, slow: Duration) -> Self {
        let (now, (timelines, hops, syncs, turn)) = (inbox.now(), Default::default());
        Self { traces, inbox, slow, timelines, hops, syncs, turn, lap: now, idle_since: now }
    }

    pub fn begin_turn(&mut self, input: &Input) {
        self.lap = self.inbox.now();
        self.turn = Now { monotonic: self.lap, wall: clock::wall() };
        for (peer, sent) in input.envelopes.iter().filter_map(|envelope| envelope.sent()) {
            let delay = self.hops.delay(peer, sent, self.turn);
            self.waited(Wait::Hop, delay);
        }
        input.wait.into_iter().for_each(|wait| self.waited(Wait::Lag, wait));
        self.synced(Syncs::last_of(&input.completions), self.lap);
    }

    pub fn synced(&mut self, position: Option<Position>, now: Instant) {
        while let Some(asked) = self.syncs.take_up_to(position) {
            self.waited(Wait::Sync, now - asked);
        }
    }

    pub fn ask_for_syncs(&mut self, output: &Output) {
        self.syncs.ask(&output.journal, self.turn.monotonic);
    }

    pub fn submit(&mut self, ticket: Ticket, request: &Body, arrived: Instant) {
        self.timelines.open(ticket, request.clone(), arrived, self.turn.monotonic);
    }

    pub fn take_notes(&mut self, output: &mut Output, map: Option<&Map>, callers: &Callers) {
        let at = self.turn.monotonic;
        for note in output.notes.drain(..) {
            match note {
                Note::Began(attempt, ticket) => self.timelines.begin(attempt, ticket, at),
                Note::Heard(attempt, heard) => self.timelines.hear(attempt, heard, at),
                Note::Reached(attempt, phase) => self.timelines.reach(attempt, phase, at),
                Note::HeldUp(hold_up) => self.held_up(*hold_up),
            }
        }
        let now = if output.replies.is_empty() { return } else { self.inbox.now() };
        for (ticket, reply) in &output.replies {
            self.timelines.close(*ticket, now, |timeline| {
                if ticket.0 % SAMPLE_STRIDE == 0 && reply.is_ok() {
                    self.traces.stages.iter().zip(timeline.stages(at)).for_each(|(all, one)| all.add(one, 1));
                }
                if timeline.took() >= self.slow {
                    let trace = || Trace::new(timeline, callers.origin(*ticket), reply, self.turn, map);
                    self.traces.slowest.lock().offer(now, timeline.took(), trace);
                }
            });
        }
    }

    /// The thread has spent the time since the turn began, or since the last lap, on this.
    pub fn lap(&mut self, wait: Wait) {
        let last = std::mem::replace(&mut self.lap, self.inbox.now());
        self.waited(wait, self.lap - last);
    }

    /// The thread is ready for another turn.
    pub fn idle(&mut self) {
        let last = std::mem::replace(&mut self.idle_since, self.inbox.now());
        let histogram = &self.traces.waits[Wait::Socket as usize];
        waits::arrivals(last, self.turn.monotonic, self.idle_since)
            .for_each(|(wait, times)| histogram.add(wait, times));
    }

    /// It ended with the last lap.
    fn waited(&self, wait: Wait, took: Duration) {
        self.traces.waits[wait as usize].add(took, 1);
        if took * NOTABLE_DIVISOR >= self.slow {
            let end = self.turn.wall + (self.lap - self.turn.monotonic);
            self.traces.incidents[wait as usize].lock().add(end, took);
        }
    }

    fn held_up(&self, hold_up: HoldUp) {
        if hold_up.until * NOTABLE_DIVISOR >= self.slow {
            let key = hold_up.key.as_deref().map(shortened);
            push_within(&mut self.traces.hold_ups.lock(), HOLD_UPS_MAX, HoldUp { key, ..hold_up });
        }
    }
}

fn shortened(key: &[u8]) -> tessera_model::Key {
    tessera_model::Key::new(&key[..key.len().min(KEY_BYTES_MAX)])
}

fn push_within<T>(queue: &mut VecDeque<T>, limit: usize, item: T) {
    if queue.len() == limit {
        queue.pop_front();
    }
    queue.push_back(item);
}
