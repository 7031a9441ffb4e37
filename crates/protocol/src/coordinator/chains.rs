//! Bundling the requests over three or more ranges that wait for each other's exact adds.
//!
//! Where busy keys lie in two ranges, each range's next attempt needs the other's part of an earlier one. Only a few attempts
//! get through in a round trip, however idle the nodes are, so each must carry more requests. Those of one key run one after
//! another anyway, so they lose little by sharing a bundle although their other ranges differ (B5).

use std::time::Duration;

use smallvec::SmallVec;
use tessera_map::Map;
use tessera_model::GenerationId;

use super::bundles::{Calls, Planned};
use super::busy::keys_with;
use super::shares::Shares;
use super::{Coordinator, new_attempt};
use crate::context::Context;
use crate::format::body::Action;
use crate::replica::Replicas;
use crate::{Body, CallId};

type Ranges = SmallVec<[GenerationId; 8]>;

impl Coordinator {
    /// Whether the call is kept for the next bundle of a busy key whose adds have waited long after their decisions.
    pub(super) fn awaits_chain(&mut self, context: &mut Context, id: CallId) -> bool {
        let (may_ride, call) = (self.may_ride(context, id), &self.calls[id]);
        let (chains, period) = (&mut self.chains, context.timing.chain_spacing_max() / 2);
        let busy = added_keys(&call.request).filter(|_| may_ride && call.attempts == 0);
        let busiest = busy.filter_map(|key| Some((chains.count(context, key, period)?, key))).max();
        let slow = busiest.filter(|(_, key)| chains.spacing(key) >= context.timing.last_vote);
        slow.map(|(_, key)| chains.hold(context, key, &[id])).is_some()
    }

    /// The call's attempt has all its parts. It may be only the bundles that keep the key's queue short, so they stay a
    /// decision apart for as long as that gathers several requests.
    pub(super) fn note_chain(&mut self, context: &Context, id: CallId) {
        let call = &self.calls[id];
        let Some(attempt) = call.attempt.as_ref().filter(|attempt| attempt.shares.shares.len() > 2) else {
            return;
        };
        let took = context.now() - attempt.started_at;
        let waited = took.saturating_sub(attempt.decided_in.saturating_mul(3));
        let spacing = if attempt.riders.is_empty() { waited } else { waited + attempt.decided_in.min(took) };
        for key in added_keys(&call.request).filter(|_| spacing > Duration::ZERO) {
            self.chains.set_spacing(key, spacing.min(context.timing.chain_spacing_max()));
        }
    }

    /// No bundle is wide, since its rulings would then take a sync and a hop more.
    pub(super) fn plan_chains(&mut self, context: &Context) {
        while let Some((_, calls)) = self.chains.take_due(context) {
            let riders_max = self.riders_max(context, &calls);
            let mut calls = Vec::from_iter(
                calls.into_iter().map(|id| (ranges(&context.map, &self.calls[id].request), id)),
            );
            calls.sort_by(|(one, _), (other, _)| one.cmp(other));
            let (mut riders, mut route) = (Calls::new(), Ranges::new());
            for (own, id) in calls {
                let mut both = sorted(route.iter().chain(&own).copied());
                if both.len() > context.limits.direct_ranges || riders.len() == riders_max {
                    self.bundles.plan(Planned::Chain(std::mem::take(&mut riders)));
                    both = own;
                }
                route = both;
                riders.push(id);
            }
            self.bundles.plan(Planned::Chain(riders));
        }
    }

    pub(super) fn begin_chain(&mut self, context: &mut Context, replicas: Option<&Replicas>, ids: &[CallId]) {
        // R8: an id may have expired while it waited.
        let may_all_ride = ids.iter().all(|&id| self.may_ride(context, id));
        if ids.len() > 1 && may_all_ride && !self.bundles.is_resting(ids.len()) {
            let requests: Vec<&Body> = ids.iter().map(|&id| &self.calls[id].request).collect();
            let route = sorted(requests.iter().flat_map(|request| ranges(&context.map, request)));
            let shares = Shares::bundle_over(&route, &requests, new_attempt(context), context, replicas);
            if self.launch_riders(context, ids, shares).is_some() {
                return;
            }
        }
        self.begin_apart(context, replicas, ids);
    }
}

fn added_keys(request: &Body) -> impl Iterator<Item = &[u8]> {
    keys_with(request, |action| matches!(action, Action::Add(_)))
}

fn ranges(map: &Map, request: &Body) -> Ranges {
    sorted(request.cells().map(|(cell, _)| map.range_of(cell.key()).current_for(cell.key()).id))
}

fn sorted(ranges: impl Iterator<Item = GenerationId>) -> Ranges {
    let mut ranges: Ranges = ranges.collect();
    ranges.sort_unstable();
    ranges.dedup();
    ranges
}
