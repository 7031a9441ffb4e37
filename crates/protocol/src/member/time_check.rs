//! A node that has started, or may have missed some time, asks its peers for the time before it stamps a request.
//!
//! That takes one round trip. If no other failure domain answers, the node goes on by the timestamps that it has
//! observed, so that a zone which is cut off still serves its own ranges. No deadline rests on this.

use tessera_map::Nodes;
use tessera_model::Instant;

use super::Member;
use crate::context::{Context, Timer};

/// The probes that the gathered requests are waiting for.
pub(super) struct TimeCheck {
    peers: Nodes,
    turn: u64,
    asked_at: Instant,
}

impl Member {
    /// Whether the gathered requests must wait. If so, a packet or a timer will bring another turn.
    pub(super) fn awaits_the_time(&mut self) -> bool {
        let Some(since) = self.context.clock.doubted_since().filter(|_| self.coordinator.has_gathered())
        else {
            return false;
        };
        let check = self.time_check.take();
        if !self.context.clock.is_undisputed() {
            // The node may have stood still again while it waited.
            let check = check.filter(|check| check.asked_at >= since);
            let check = check.unwrap_or_else(|| self.ask_for_the_time());
            if !self.is_over(&check) {
                self.time_check = Some(check);
                return true;
            }
            self.observe_own_ranges();
        }
        self.context.clock.end_check();
        false
    }

    pub(super) fn recount_clocks(&mut self) {
        let context = &mut self.context;
        let ask = if context.clock.recount_if_due() { Context::probe } else { Context::suspect };
        context.clock.awaited().into_iter().for_each(|peer| ask(context, peer));
    }

    fn ask_for_the_time(&mut self) -> TimeCheck {
        let (peers, context) = (self.gossip_peers(), &mut self.context);
        peers.iter().for_each(|&peer| context.probe(peer));
        for wait in [context.timing.far_round_trip(), context.timing.time_check_patience()] {
            context.agenda.wake(context.now() + wait, Timer::Riders);
        }
        TimeCheck { peers, turn: context.turn(), asked_at: context.now() }
    }

    /// The believed time may be far too early, and an attempt below a floor is refused without a better one.
    fn observe_own_ranges(&mut self) {
        let Self { context, replicas, .. } = self;
        for replica in context.map.held_by(context.me).filter_map(|range| replicas.find(range.id)) {
            context.clock.observe(replica.unwritten());
        }
    }

    fn is_over(&self, check: &TimeCheck) -> bool {
        let context = &self.context;
        let has_echoed = |peer| context.node.links.liveness(peer).is_some_and(|it| it.has_echoed(check.turn));
        let waited = context.now() - check.asked_at;
        // One that is only adrift asks for every request, in case its links have just come back, and so waits less.
        let may_go_on = match context.clock.lapsed_at() {
            Some(_) => context.clock.believed().is_some() && !context.awaits_recount(),
            None => waited >= context.timing.far_round_trip(),
        };
        waited >= context.timing.time_check_patience()
            || may_go_on && check.peers.iter().all(|&peer| has_echoed(peer) || context.is_down(peer))
    }
}
