//! Which peers are worth waiting for, by their [`Liveness`] and the map.
//!
//! All of it is guesswork, and none of it decides an answer.

use std::time::Duration;

use tessera_map::Nodes;
use tessera_model::{IncarnationId, Instant, NodeId, Now, RangeId};

use super::Context;
use crate::context::peers::Liveness;
use crate::format::envelope::Plight;

impl Context {
    pub fn set_time(&mut self, now: Now) {
        let asleep =
            now.monotonic - self.agenda.next_timer_at().map_or(now.monotonic, |at| at.max(self.now()));
        // While this node stood still, or its disk kept its packets in, its peers had no chance to be heard.
        let unheard = if self.disk_has_stalled() { now.monotonic - self.now() } else { asleep };
        if asleep >= self.timing.noticeable_pause() || self.disk_has_stalled() {
            self.node.links.each_liveness().for_each(|peer| peer.excuse(unheard));
        }
        let has_stood_still = asleep >= self.timing.long_pause();
        if has_stood_still {
            self.note_pile();
            self.node.resumed_at = now.monotonic;
        }
        self.clock.set(now, has_stood_still);
    }

    /// Any peer's packets may be waiting unread.
    pub fn note_pile(&mut self) {
        self.node.links.each_liveness().for_each(|peer| peer.note_pile(self.turn));
    }

    /// Has this turn's packet to the peer carry a probe.
    pub fn probe(&mut self, node: NodeId) {
        if node != self.me {
            self.on_node(move |context| {
                context.write_to(node).into_iter().for_each(|link| link.liveness.want_probe())
            });
        }
    }

    /// Probes a peer that something is waiting for, unless it has just been probed.
    pub fn suspect(&mut self, node: NodeId) {
        if self.node.links.liveness(node).is_none_or(|peer| peer.is_worth_probing(self.now(), &self.timing)) {
            self.probe(node);
        }
    }

    /// The same for a peer that nothing waits for. One that keeps writing needs only its round trip measured now and then.
    pub fn suspect_unless_busy(&mut self, node: NodeId) {
        if !self.node.links.liveness(node).is_some_and(|peer| peer.keeps_writing(self.now(), &self.timing)) {
            self.suspect(node);
        }
    }

    /// The node is present, or is lost and has come back.
    pub fn takes_part(&self, node: NodeId) -> bool {
        self.map.is_present(node) || node == self.me || self.node.links.liveness(node).is_some()
    }

    /// For how long the peer has owed an echo and said nothing.
    pub fn silence(&self, node: NodeId) -> Duration {
        match self.node.links.liveness(node) {
            Some(peer) => peer.silence(self.now(), &self.timing),
            None if node == self.me || self.map.is_present(node) => Duration::ZERO,
            None => Duration::MAX,
        }
    }

    /// The same, but a broken connection counts only from when the peer was last heard. It may be restarting.
    pub fn absence(&self, node: NodeId) -> Duration {
        self.node
            .links
            .liveness(node)
            .map_or_else(|| self.silence(node), |peer| peer.absence(self.now(), &self.timing))
    }

    /// Not worth waiting for.
    pub fn is_quiet(&self, node: NodeId) -> bool {
        let silence = self.silence(node);
        silence >= self.timing.quiet_after(self.round_trip(node))
            && silence >= self.timing.quiet_after((self.lag_of(node) + self.lag_of(self.me)) * 2)
    }

    /// Its vote is worth waiting for.
    pub fn is_prompt_voter(&self, node: NodeId) -> bool {
        !self.node.links.liveness(node).is_some_and(Liveness::votes_late) && !self.is_quiet(node)
    }

    /// The peers that have become quiet since the last call. All that waits for one can then go on at once, as if its
    /// connection had broken. This has no timer, since a node that waits for anything has turns.
    pub fn take_newly_quiet(&mut self) -> Nodes {
        let (now, pause, mut quiet) = (self.now(), self.timing.silence_recheck(), Nodes::new());
        while let Some((_, node)) = self.node.probed.pop_front_if(|(looked_at, _)| now - *looked_at >= pause)
        {
            if !self.node.links.liveness(node).is_some_and(Liveness::owes_echo) || quiet.contains(&node) {
                continue;
            } else if !self.is_quiet(node) {
                self.node.probed.push_back((now, node));
            } else if self.silence(node) < Duration::MAX {
                quiet.push(node);
            }
        }
        quiet
    }

    /// Not worth starting an attempt that needs it.
    pub fn is_absent(&self, node: NodeId) -> bool {
        self.silence(node) >= self.timing.absent_after() && self.is_quiet(node)
    }

    /// It is absent, and what shows that is not much older than this moment (W7).
    pub fn is_absent_since(&self, node: NodeId, since: Instant) -> bool {
        let is_known = |peer: &Liveness| peer.is_known_since(since, self.now(), &self.timing);
        self.is_absent(node)
            && (!self.map.is_present(node) || self.node.links.liveness(node).is_none_or(is_known))
    }

    /// What the peer had sent by then has either come or is lost, since a later echo has come. Until that it may be
    /// crossing a narrow link.
    pub fn is_drained_up_to(&self, node: NodeId, time: Instant) -> bool {
        self.node.links.liveness(node).is_some_and(|peer| peer.answered_through() >= time)
    }

    /// Whatever the peer says next comes behind all that it said while this node was away.
    pub fn has_piled_up(&self, node: NodeId) -> bool {
        self.node.links.liveness(node).is_some_and(Liveness::has_piled_up)
    }

    /// No pile of its packets is older than that. A node that keeps pausing always has some new one.
    pub fn is_heard_since(&self, node: NodeId, time: Instant) -> bool {
        !self.has_piled_up(node) || self.is_drained_up_to(node, time)
    }

    /// An answer that is worth waiting for may yet show that it is later.
    pub fn awaits_recount(&self) -> bool {
        self.clock.awaited().into_iter().any(|node| !self.is_absent(node))
    }

    /// When this node last came out of a long pause.
    pub fn resumed_at(&self) -> Instant {
        self.node.resumed_at
    }

    /// It answers probes, but says that it can see no attempt through in that range.
    pub fn is_stranded(&self, node: NodeId, range: RangeId) -> bool {
        self.plight(node, range).is_some()
    }

    pub fn plight(&self, node: NodeId, range: RangeId) -> Option<Plight> {
        self.plights(node, range).find(|plight| !matches!(plight, Plight::Convicted | Plight::Aside))
    }

    /// Its last packet has said that its rows of that range do not add up (W12).
    pub fn is_convicted(&self, node: NodeId, range: RangeId) -> bool {
        self.plights(node, range).any(|plight| plight == Plight::Convicted)
    }

    /// Its last packet has said that it is a learner of that range, in the midst of a long copy.
    pub fn is_aside(&self, node: NodeId, range: RangeId) -> bool {
        self.plights(node, range).any(|plight| plight == Plight::Aside)
    }

    fn plights(&self, node: NodeId, range: RangeId) -> impl Iterator<Item = Plight> {
        let of_peer = || self.node.links.get(node).map_or(&[][..], |link| &link.stranded);
        let stranded = if node == self.me { &self.node.stranded } else { of_peer() };
        stranded.iter().filter_map(move |&(other, plight)| (other == range).then_some(plight))
    }

    /// An attempt in that range may count on its vote.
    pub fn may_vote(&self, node: NodeId, range: RangeId) -> bool {
        !self.is_absent(node) && !self.plight(node, range).is_some_and(Plight::bars_votes)
    }

    pub fn is_quarantined(&self, node: NodeId, range: RangeId) -> bool {
        self.plight(node, range) == Some(Plight::Quarantined)
    }

    /// Not worth counting on.
    pub fn is_down(&self, node: NodeId) -> bool {
        self.silence(node) >= self.timing.down_after()
    }

    /// How long a restarted replica waits for this peer, if it is down and the replica can do without it.
    pub fn patience_with_witness(&self, node: NodeId) -> Duration {
        if self.node.links.liveness(node).is_some_and(|peer| peer.may_have_moved(self.now(), &self.timing)) {
            self.timing.moved_witness_patience()
        } else {
            self.timing.witness_patience()
        }
    }

    /// Whether the peer may be asked about one more attempt that is late.
    pub fn may_retry(&mut self, node: NodeId) -> bool {
        let now = self.now();
        if let Some(branch) = &mut self.branch {
            let left = self
                .node
                .links
                .liveness(node)
                .map_or(usize::MAX, |peer| peer.retries_left(now, &self.timing));
            return branch.may_retry(node, left);
        }
        self.node.links.liveness_mut(node).is_none_or(|peer| peer.may_retry(now, &self.timing))
    }

    /// Notes whether the peer's last vote came too late to be worth waiting for.
    pub fn set_votes_late(&mut self, node: NodeId, late: bool) {
        if self.node.links.liveness(node).is_some_and(|voter| voter.votes_late() != late) {
            self.on_node(move |context| {
                context.node.links.liveness_mut(node).into_iter().for_each(|voter| voter.set_votes_late(late))
            });
        }
    }

    /// The time that the peer's last echo took.
    pub fn round_trip(&self, node: NodeId) -> Duration {
        self.node.links.liveness(node).map_or(Duration::ZERO, Liveness::round_trip)
    }

    /// For how long the peer's last packet has waited on its way.
    pub fn last_transit(&self, node: NodeId) -> Duration {
        self.node.links.liveness(node).map_or(Duration::ZERO, Liveness::last_transit)
    }

    pub fn is_far(&self, node: NodeId) -> bool {
        self.round_trip(node) >= self.timing.far_round_trip()
    }

    /// Its round trip, or longer if the next has already taken longer.
    pub fn delay(&self, node: NodeId) -> Duration {
        self.node.links.liveness(node).map_or(Duration::ZERO, |peer| peer.delay(self.now()))
    }

    /// This node has missed a packet, or one of its replicas has fallen behind.
    pub fn note_disturbance(&mut self) {
        self.on_node(|context| context.node.disturbed_at = context.now());
    }

    /// Whether a message about something that began at this time may have gone missing.
    pub fn is_disturbed_since(&self, time: Instant) -> bool {
        time <= self.node.disturbed_at + self.timing.disturbance()
    }

    /// Whether the node has been started again since this incarnation.
    pub fn has_restarted(&self, node: NodeId, incarnation: IncarnationId) -> bool {
        let last_seen = || self.node.links.get(node)?.session.incarnation();
        (if node == self.me { Some(self.incarnation) } else { last_seen() })
            .is_some_and(|latest| latest != incarnation)
    }

    /// How many of the nodes come before this one and are not quiet. Staggers what any may do.
    pub fn rank(&mut self, nodes: &[NodeId]) -> u32 {
        let me = self.me;
        let before = nodes.iter().take_while(|&&node| node != me);
        before.clone().for_each(|&node| self.suspect(node));
        before.filter(|&&node| !self.is_quiet(node)).count() as u32
    }
}
