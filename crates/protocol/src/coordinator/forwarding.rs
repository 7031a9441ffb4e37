//! Handing a hot key's transfers across ranges to its [gatherers](super::gathering).
//!
//! Among hundreds of coordinators none has enough of them to fill a star, so the key's replicas would deal with each
//! transfer apart. The node that took the request, its *origin*, keeps the call, and coordinates it after all if the
//! gatherer declines or is silent. The outcome row lets only one of the two run it (R8). See `journal/decisions/gatherers.md`.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::fast::FixedState;
use slotmap::{Key as _, KeyData};
use tessera_map::{Electorate, Map};
use tessera_model::{Answer, Epoch, Failure, Instant, NodeId, Verdict};

use super::Coordinator;
use super::bundles::is_fit_to_ride;
use super::shares::Shares;
use super::stars::added_keys;
use crate::context::report::Event;
use crate::context::{Context, Timer};
use crate::flow::admission;
use crate::format::body::{Action, Intent};
use crate::format::disk::Headroom;
use crate::format::forward::{CallName, Forward, Forwarded};
use crate::format::message::Message;
use crate::replica::Replicas;
use crate::{Body, CallId};

/// So many of the following gatherers may stand in for one that is silent.
const SPARES: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Forwarding {
    /// It is a client's new call, which is awaited until then.
    Possible(Instant),
    /// To that node, at that time.
    Done(NodeId, Instant),
    Never,
}

/// [`Map::gatherers_near`], in that epoch.
#[derive(Default)]
pub(super) struct Gatherers(Epoch, Vec<NodeId>);

impl Gatherers {
    /// The hot keys take them in turn. Each gatherer of a key deals with only some of the other replica sets.
    fn choose(&mut self, context: &mut Context, hot: usize, spoke: &Electorate) -> Option<NodeId> {
        let Self(epoch, nodes) = self;
        if std::mem::replace(epoch, context.map.epoch()) != context.map.epoch() {
            *nodes = context.map.gatherers_near(context.me);
        }
        let counts = context.map.hot_keys()[..=hot].iter().map(|hot| usize::from(hot.gatherers));
        let (end, count) = counts.fold((0, 0), |(end, _), count| (end + count, count));
        let first = end - count + FixedState::default().hash_one(spoke.holders()[0]) as usize % count;
        let mut in_turn = nodes.iter().cycle().skip(first).take(1 + SPARES).copied();
        in_turn.find(|&node| {
            let is_quiet = context.is_quiet(node);
            // Only a probe shows that it is back.
            is_quiet.then(|| context.suspect(node));
            !is_quiet
        })
    }
}

/// G1: whether the request may be forwarded, whatever the map. The answer to a failed premise would say that nothing was
/// applied, and that to a read may be large.
pub(super) fn is_fit_to_forward(request: &Body) -> bool {
    !request.is_bundle()
        && request.claim().is_some_and(|claim| matches!(claim.intent, Intent::Run(_)))
        && is_fit_to_ride(request)
        && request.guards().all(|step| !matches!(step.action, Action::Premise(_)))
        && request.operations().all(|step| step.action != Action::Get)
}

/// The request's two ranges, if it has just two and both hold data.
pub(super) fn ranges_of(request: &Body, map: &Map) -> Option<[Electorate; 2]> {
    let [one, other] = Shares::short_route(request, map)?.map(|generation| map.electorate(generation?));
    Some([*one?, *other?]).filter(|ranges| ranges.iter().all(|range| !range.is_system))
}

/// The place among the hot keys of the hottest that the request adds to.
pub(super) fn hottest_key(request: &Body, map: &Map) -> Option<usize> {
    let hot = map.hot_keys();
    let places = added_keys(request).filter_map(|key| hot.iter().position(|hot| *hot.key == *key));
    places.max_by_key(|&place| (hot[place].gatherers, usize::MAX - place))
}

impl Coordinator {
    /// Whether the new call has gone to a gatherer.
    pub(super) fn forwards(&mut self, context: &mut Context, id: CallId) -> bool {
        let call = &self.calls[id];
        let (Forwarding::Possible(until), 0) = (call.forwarding, call.attempts) else { return false };
        let Some(gatherer) = self.gatherer_for(context, id).filter(|&node| node != context.me) else {
            return false;
        };
        let (call, now) = (&mut self.calls[id], context.now());
        let timeout = (until - now).min(context.timing.forwarded_timeout());
        let forward = Forward {
            call: CallName { incarnation: context.incarnation, number: id.data().as_ffi() },
            timeout_ms: timeout.as_millis() as u32,
            request: call.request.clone(),
        };
        context.send(gatherer, Message::Forward(Box::new(forward)));
        context.count(Event::Forwarded);
        // G2: whatever the gatherer says, another copy of the message may yet run.
        (call.forwarding, call.in_doubt) = (Forwarding::Done(gatherer, now), true);
        call.due = (now + context.timing.vote_patience()).min(call.deadline);
        context.agenda.wake_in_order(call.due, Timer::Call(id));
        true
    }

    /// `None` also for a call that this node would refuse, since only now can it say that nothing was applied.
    fn gatherer_for(&mut self, context: &mut Context, id: CallId) -> Option<NodeId> {
        let (request, map) = (&self.calls[id].request, &context.map);
        let hot = hottest_key(request, map)?;
        let ranges = ranges_of(request, map)?;
        let is_able = |range: &Electorate| {
            range.quorum(|node| context.may_vote_with(node, range.range, Headroom::Ample))
        };
        if !is_fit_to_forward(request) || !self.may_ride(context, id) || !ranges.iter().all(is_able) {
            return None;
        }
        let hub = map.range_of(&map.hot_keys()[hot].key).id;
        self.gatherers.choose(context, hot, &ranges[usize::from(ranges[0].range == hub)])
    }

    /// G3: the answer counts only from the node that was asked, and for the incarnation that asked.
    pub fn on_forwarded(&mut self, context: &mut Context, from: NodeId, name: CallName, answer: Forwarded) {
        let id = CallId::from(KeyData::from_ffi(name.number));
        let Some(call) = self.calls.get(id).filter(|_| name.incarnation == context.incarnation) else {
            return;
        };
        if !matches!(call.forwarding, Forwarding::Done(gatherer, _) if gatherer == from) {
            return;
        }
        let results_due =
            |verdict| if verdict == Verdict::Committed { call.request.operations().count() } else { 0 };
        match answer {
            Forwarded::Ran(outcome, results) if results.len() == results_due(outcome.verdict) => {
                self.finish(context, id, Ok(Answer::Ran { outcome, results }))
            }
            Forwarded::Recorded(outcome) => self.finish(context, id, Ok(Answer::Recorded(outcome))),
            Forwarded::Failed => self.finish(context, id, Err(Failure::Unknown)),
            Forwarded::Ran(..) | Forwarded::Declined => {
                self.take_back(context, id);
                self.calls[id].wake(context, id, Duration::ZERO);
            }
        }
    }

    /// The timer of a call that has been forwarded.
    pub(super) fn watch_gatherer(&mut self, context: &mut Context, replicas: Option<&Replicas>, id: CallId) {
        let (call, now) = (&mut self.calls[id], context.now());
        let Forwarding::Done(gatherer, since) = call.forwarding else { return };
        if now >= call.deadline {
            return self.finish(context, id, Err(Failure::Unknown));
        } else if context.is_quiet(gatherer) || now - since >= context.timing.gatherer_patience() {
            self.take_back(context, id);
            return self.begin(context, replicas, id);
        }
        context.suspect_sparingly(gatherer);
        call.wake(context, id, context.timing.vote_patience() / 2);
        let ranges = ranges_of(&call.request, &context.map);
        // It has two hops more than an attempt, and may have waited for its turn.
        if admission::has_stalled(context, ranges.iter().flatten(), (now - since) / 2) {
            self.stall(context, id);
        }
    }

    fn take_back(&mut self, context: &mut Context, id: CallId) {
        context.count(Event::TakenBack);
        (self.calls[id].forwarding, self.calls[id].is_riding) = (Forwarding::Never, false);
    }
}
