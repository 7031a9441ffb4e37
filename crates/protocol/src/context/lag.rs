//! Lag explains lateness. What waits in a queue is on its way, and asking for it again would only lengthen the queue.

use std::time::Duration;

use tessera_map::Electorate;
use tessera_model::{NodeId, Timestamp};

use super::Context;
use crate::context::gauges::Lag;
use crate::context::peers::Liveness;
use crate::format::attempt::Share;
use crate::format::message::{Message, ToShare};

impl Context {
    pub fn note_wait(&mut self, wait: Duration) {
        let wait = wait.max(self.node.transit.wait(self.clock.monotonic(), &self.timing));
        self.node.lag_gauge.note_wait(wait, self.clock.monotonic(), &self.timing);
        self.gauge_pressure();
        self.node.round_gauge.lapse(self.clock.monotonic(), &mut self.timing);
    }

    /// A packet has come with this time on it. Few nodes fill no link with their probes and recoveries.
    pub fn note_transit(&mut self, from: NodeId, sent: Timestamp) {
        let (now, is_large) = (self.clock.monotonic(), self.map.member_count() >= self.limits.paced_nodes);
        let wait = self.node.links.liveness_mut(from).and_then(|peer| peer.time_transit(sent, now));
        if let Some(wait) = wait.filter(|_| is_large) {
            self.node.transit.note(wait, now);
        }
    }

    /// A quorum's votes for one of this node's attempts took so long.
    pub fn note_round(&mut self, took: Duration) {
        match &mut self.branch {
            Some(branch) => branch.rounds.push(took),
            None => self.node.round_gauge.note(took, self.clock.monotonic(), &mut self.timing),
        }
    }

    /// What this turn's packets say of the node's lag.
    pub fn lag_report(&self) -> Option<Message> {
        let lag = self.lag_of(self.me);
        (!lag.is_zero()).then(|| Message::Lag(lag.as_micros().try_into().unwrap_or(u32::MAX)))
    }

    pub fn hear_of_lag(&mut self, from: NodeId, micros: u32) {
        if let Some(peer) = self.node.links.liveness_mut(from) {
            peer.on_lag(Duration::from_micros(micros.into()), self.clock.monotonic(), &self.timing);
        }
    }

    fn lag(&self, node: NodeId) -> Lag {
        if node == self.me {
            self.node.lag_gauge.lag()
        } else {
            self.node.links.liveness(node).map(Liveness::lag).unwrap_or_default()
        }
    }

    pub fn lag_of(&self, node: NodeId) -> Duration {
        self.lag(node).at(self.now())
    }

    pub fn is_network_full(&self) -> bool {
        !self.node.transit.wait(self.now(), &self.timing).is_zero()
    }

    /// This node is short of processor time, or its network is full.
    pub fn is_busy(&self) -> bool {
        self.node.lag_gauge.is_busy(&self.timing)
    }

    /// How long this node's packets have lately waited, on average.
    pub fn mean_wait(&self) -> Duration {
        self.node.lag_gauge.mean()
    }

    pub fn is_crowded(&self, node: NodeId) -> bool {
        self.lag(node).is_crowded(self.now())
    }

    /// That of the slowest holder.
    pub fn worst_lag(&self, electorate: &Electorate) -> Duration {
        electorate.holders().iter().map(|&node| self.lag_of(node)).max().unwrap_or_default()
    }

    /// That of the slowest member of the fastest quorum.
    pub fn quorum_lag(&self, electorate: &Electorate) -> Duration {
        let lags = || electorate.holders().iter().map(|&node| self.lag_of(node));
        if lags().all(|lag| lag.is_zero()) {
            return Duration::ZERO;
        }
        let suffices =
            |lag: &Duration| electorate.quorum(|node| self.lag_of(node) <= *lag && !self.is_absent(node));
        lags().filter(suffices).min().unwrap_or_default()
    }

    /// Call it after sending the shares. Their ranges may hear from nobody but the coordinator, which so tells them of the slowest.
    pub fn pass_on_lag(&mut self, shares: &[(Electorate, Share)]) {
        if shares.len() == 1 {
            return;
        }
        let lags = shares.iter().map(|(range, share)| (self.quorum_lag(range), share.id.generation));
        let Some((lag, slowest)) = lags.max().filter(|(lag, _)| !lag.is_zero()) else { return };
        let report = ToShare::Lags(slowest, lag.as_millis().try_into().unwrap_or(u16::MAX));
        let is_concerned = |share: &Share| {
            share.id.generation != slowest && (!share.route.is_spoke() || share.route.contains(&slowest))
        };
        for (range, share) in shares.iter().filter(|(_, share)| is_concerned(share)) {
            range
                .holders()
                .iter()
                .for_each(|&node| self.send(node, Message::Share(share.id, report.clone())));
        }
    }

    /// [Suspects](Self::suspect) a peer that an attempt waits for, but less often while either node is crowded.
    /// Nothing else backs off, since a quarantine ends by how soon a peer is found silent.
    pub fn suspect_sparingly(&mut self, node: NodeId) {
        if !self.is_spared(node) {
            self.suspect(node);
        }
    }

    /// A crowded peer that keeps writing is alive, and one that owes an echo has yet to read the last probe.
    fn is_spared(&self, node: NodeId) -> bool {
        let Some(link) = self.node.links.get(node) else { return false };
        let (now, peer) = (self.now(), &link.liveness);
        let is_crowded = peer.lag().is_crowded(now);
        if !(is_crowded || self.is_crowded(self.me))
            || !self.node.stranded.is_empty()
            || !link.stranded.is_empty()
        {
            return false;
        }
        let lags = self.lag_of(node) + self.lag_of(self.me);
        let wanted = if is_crowded && now - peer.heard_at() < self.timing.tick() + lags * 2 {
            Duration::MAX
        } else if peer.owes_echo() {
            peer.delay(now) * 3 / 4
        } else {
            Duration::ZERO
        };
        peer.probed_at().is_some_and(|at| now - at < self.timing.crowded_probe_pause(wanted, lags))
    }
}
