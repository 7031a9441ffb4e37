//! Letting the transfers of one busy account share that account's side of an attempt, wherever their other sides lie.
//!
//! Such a bundle is a *star*. Its *hub* is the account's range, whose share has all the riders. Each other range is a *spoke*,
//! and sees an attempt over two ranges that has only its own riders. The hub alone decides (S1), and rules with each spoke
//! apart (S2), so no rider waits for a spoke that it does not use.

use std::ops::Range;

use smallvec::SmallVec;
use tessera_model::{GenerationId, Key, Reply, Version};

use super::answer::Found;
use super::bundles::{Batch, Planned};
use super::busy::keys_with;
use super::forwarding::hottest_key;
use super::shares::Shares;
use super::{Attempt, Coordinator, new_attempt};
use crate::context::Context;
use crate::context::report::Event;
use crate::format::body::Action;
use crate::format::route::{Route, STAR_RIDERS_MAX};
use crate::replica::Replicas;
use crate::{Body, CallId, evaluate};

/// With its hub, a star then has no more ranges than delegates serve.
const RIDERS_MAX: usize = STAR_RIDERS_MAX - 1;
/// So many riders with one pair of ranges gain little from a star.
const SPOKE_RIDERS_MAX: usize = 8;
/// A call that has had so many attempts joins no star.
const ATTEMPTS_MAX: u32 = 3;

pub(super) struct StarPlan {
    key: Key,
    hub: GenerationId,
    spokes: Vec<(GenerationId, Batch)>,
}

/// What an attempt has if it is a star. Its call is that of any rider that has yet to be answered.
pub(super) struct Star {
    pub key: Key,
    /// By the numbers of the riders, until they are answered.
    calls: Vec<Option<CallId>>,
    /// The ranges in which a voter has refused, and those whose votes were overdue at the last look.
    pub refusing: Vec<GenerationId>,
    pub overdue: Vec<GenerationId>,
}

/// `None` for a call that needs another attempt.
type Replies = SmallVec<[(CallId, Option<Reply>); 1]>;

/// Beginning.
impl Coordinator {
    /// Whether the batch is kept for the next star of a busy key that all its requests add to.
    pub(super) fn awaits_star(&mut self, context: &mut Context, batch: &Batch) -> bool {
        if batch.pair.is_none() || batch.calls.len() >= SPOKE_RIDERS_MAX || context.limits.riders < 2 {
            return false;
        }
        let Self { calls, hubs, .. } = self;
        let suits = |id: CallId, key| {
            calls[id].attempts < ATTEMPTS_MAX && added_keys(&calls[id].request).any(|other| other == key)
        };
        let first = &calls[batch.calls[0]];
        let hot = first.is_for_an_origin().then(|| hottest_key(&first.request, &context.map)).flatten();
        let hot = hot.map(|place| context.map.hot_keys()[place].key.clone());
        if let Some(key) = hot.as_deref().filter(|&key| batch.calls.iter().all(|&id| suits(id, key))) {
            hubs.count(context, key, context.timing.busy_key_period() * 4);
            hubs.hold(context, key, &batch.calls);
            return true;
        }
        let keys = added_keys(&first.request);
        let busy =
            keys.filter_map(|key| Some((hubs.count(context, key, context.timing.busy_key_period())?, key)));
        let busiest = busy.filter(|&(_, key)| batch.calls.iter().all(|&id| suits(id, key))).max();
        busiest.map(|(_, key)| hubs.hold(context, key, &batch.calls)).is_some()
    }

    pub(super) fn plan_stars(&mut self, context: &Context, replicas: &Replicas) {
        while let Some((key, calls)) = self.hubs.take_due(context) {
            let hub = context.map.range_of(&key).current_for(&key).id;
            let size = calls.len().div_ceil(calls.len().div_ceil(RIDERS_MAX));
            let (mut spokes, mut riders) = (Vec::<(GenerationId, Batch)>::new(), 0);
            let star = |spokes| Planned::Star(Box::new(StarPlan { key: key.clone(), hub, spokes }));
            // The map may have changed while they waited.
            for batch in self.batches(context, replicas, &calls) {
                let spoke = match batch.pair {
                    Some([one, other] | [other, one]) if one == hub => Some(other),
                    _ => None,
                };
                let is_new = |spoke| spokes.iter().all(|(other, _)| *other != spoke);
                let Some(spoke) = spoke.filter(|&spoke| {
                    batch.calls.len() < SPOKE_RIDERS_MAX && is_new(spoke) && is_prompt(context, spoke)
                }) else {
                    self.bundles.plan(Planned::Bundle(batch.calls));
                    continue;
                };
                if riders >= size || riders + batch.calls.len() > RIDERS_MAX {
                    self.bundles.plan(star(std::mem::take(&mut spokes)));
                    riders = 0;
                }
                riders += batch.calls.len();
                spokes.push((spoke, batch));
            }
            self.bundles.plan(star(spokes));
        }
    }

    pub(super) fn begin_star(
        &mut self,
        context: &mut Context,
        replicas: Option<&Replicas>,
        StarPlan { key, hub, spokes }: StarPlan,
    ) {
        let ids = Vec::from_iter(spokes.iter().flat_map(|(_, batch)| &batch.calls).copied());
        if spokes.len() >= least_spokes(context, hub, &key) && !self.bundles.is_resting(ids.len()) {
            let route = Route::of_star(hub, spokes.iter().map(|(spoke, batch)| (*spoke, batch.calls.len())));
            let requests: Vec<&Body> = ids.iter().map(|&id| &self.calls[id].request).collect();
            let shares = Shares::star(&requests, route, new_attempt(context), context);
            if let Some(attempt) = self.launch_riders(context, &ids, shares) {
                context.count(Event::Star);
                let calls = ids.into_iter().map(Some).collect();
                let star = Star { key, calls, refusing: vec![], overdue: vec![] };
                return attempt.star = Some(Box::new(star));
            }
        }
        spokes.iter().for_each(|(_, batch)| self.begin_bundle(context, replicas, &batch.calls));
    }
}

/// Ending.
impl Coordinator {
    /// Answers the riders of each spoke whose part is there, once that of the hub is (R6).
    pub(super) fn conclude_star(&mut self, context: &mut Context, replicas: Option<&Replicas>, id: CallId) {
        let attempt = self.calls[id].attempt.as_mut().expect("an indexed call has its attempt");
        attempt.parts.go_by_rulings_of_star(context, &attempt.shares.shares[0].1.route);
        let attempt = self.calls[id].attempt.as_ref().expect("an indexed call has its attempt");
        let (Some(at), Some((hub, results))) = (attempt.committed_at, attempt.parts.believed(0)) else {
            return;
        };
        let mut replies = Replies::new();
        for (index, riders) in attempt.unanswered_spokes() {
            let Some((part, own_results)) = attempt.parts.believed(index) else { continue };
            let ruling = evaluate::rule_on_spoke(hub, riders.clone(), part);
            attempt.delegates.rule_in(context, &attempt.shares.shares, index, &ruling);
            let mut found = Found::from([results, own_results].map(|results| results.clone().into()));
            for (there, rider) in riders.enumerate() {
                let call = attempt.star_call(rider).expect("a spoke's riders are answered together");
                let (parts, ruling) = ([(hub, rider), (part, there)].into_iter(), ruling.of(there));
                let version = Some(Version { at, attempt: attempt.id }.of_rider(rider));
                replies.push((
                    call,
                    attempt.reply(context, &self.calls[call], parts, ruling, version, &mut found).ok(),
                ));
            }
        }
        if replies.len() > attempt.riders.len() {
            let mut spokes = (1..).map_while(|index| attempt.parts.believed(index));
            let of_spoke = |_, riders| Some(evaluate::rule_on_spoke(hub, riders, spokes.next()?.0));
            let ruling = evaluate::rule_on_star(&attempt.shares.shares[0].1.route, of_spoke);
            attempt.delegates.rule_in(context, &attempt.shares.shares, 0, &ruling.expect("all are answered"));
        }
        if !replies.is_empty() {
            self.release_riders(context, id, &replies);
            self.deliver(context, replicas, replies.into_iter());
        }
    }

    /// If the attempt's own call is among them, it passes to one of those that are left.
    fn release_riders(&mut self, context: &mut Context, id: CallId, replies: &Replies) {
        let leaves = |call: &CallId| replies.iter().any(|(other, _)| other == call);
        let call = &mut self.calls[id];
        let attempt = call.attempt.as_mut().expect("an indexed call has its attempt");
        let places = attempt.star.iter_mut().flat_map(|star| &mut star.calls);
        places.for_each(|place| *place = place.filter(|call| !leaves(call)));
        attempt.riders.retain(|call| !leaves(call));
        let Some(mut attempt) = call.attempt.take_if(|_| leaves(&id)) else { return };
        let due = call.ride();
        self.by_attempt.remove(&attempt.id);
        if let Some(replacement) = attempt.riders.pop() {
            self.by_attempt.insert(attempt.id, replacement);
            let call = &mut self.calls[replacement];
            (call.attempt, call.is_riding) = (Some(attempt), false);
            call.wake(context, replacement, due - context.now());
        }
    }
}

impl Attempt {
    fn star_call(&self, rider: usize) -> Option<CallId> {
        self.star.as_ref()?.calls[rider]
    }

    /// Each by the index of its share, with its riders.
    fn unanswered_spokes(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        let spokes = (1..).zip(self.shares.shares[0].1.route.spokes().map(|(_, riders)| riders));
        spokes.filter(|(_, riders)| self.star_call(riders.start).is_some())
    }

    /// The riders of a star that has come to nothing, if their own ranges were not the cause.
    pub(super) fn blameless_riders(&self) -> Vec<CallId> {
        let (Some(star), route) = (&self.star, &self.shares.shares[0].1.route) else { return Vec::new() };
        let is_blamed = |generation| star.refusing.iter().chain(&star.overdue).any(|&it| it == generation);
        let spokes = route.spokes().filter(|&(spoke, _)| !is_blamed(route[0]) && !is_blamed(spoke));
        spokes.flat_map(|(_, riders)| riders).filter_map(|rider| star.calls[rider]).collect()
    }
}

/// The keys that the request adds to quietly.
pub(super) fn added_keys(request: &Body) -> impl Iterator<Item = &[u8]> {
    keys_with(request, |action| matches!(action, Action::QuietAdd(_)))
}

/// The attempts of a hub that lags seldom take the fast path, so even the smallest star then costs no round trip more.
fn least_spokes(context: &Context, hub: GenerationId, key: &[u8]) -> usize {
    let lags = context.map.electorate(hub).is_some_and(|hub| !context.worst_lag(hub).is_zero());
    if lags || context.map.gatherers_of(key) > 0 {
        context.limits.spokes.min(2)
    } else {
        context.limits.spokes
    }
}

/// A star is decided only once every spoke has voted, so one that may be slow is left out.
fn is_prompt(context: &Context, spoke: GenerationId) -> bool {
    context.map.electorate(spoke).is_some_and(|spoke| {
        spoke.quorum(|node| !context.is_quiet(node) && !context.is_stranded(node, spoke.range))
    })
}
