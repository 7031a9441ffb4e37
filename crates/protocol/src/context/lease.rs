//! D6: a node answers clients only while no recovery can have given it up.
//!
//! A recovery may give up any nodes that leave the system range a quorum, even all replicas of a range. Those nodes may still
//! run, and reach each other. All others then stop echoing their probes. So the echoes of a quorum of the system range
//! show that this node was not given up when the probes left, and a recovery waits until that has run out.

use tessera_map::Nodes;
use tessera_model::{Instant, NodeId};

use super::Context;

impl Context {
    /// Only a cluster with an archive can be recovered.
    #[inline]
    pub fn has_lease(&self) -> bool {
        self.now() < self.node.leased_until || self.map.archive().is_none()
    }

    /// Call it now and then. It probes the system range if the lease is due for renewal.
    pub fn tend_lease(&mut self) {
        let (now, lease) = (self.now(), self.timing.lease);
        if self.map.archive().is_none() {
            self.node.leased_until = now + lease;
            return;
        }
        self.renew_lease(self.me);
        if self.node.leased_until <= now + (lease - self.timing.lease_renewal()) {
            let mut lessors: Nodes = self.map.system_range().holders();
            lessors.retain(|node| self.map.may_speak(*node));
            lessors.into_iter().for_each(|node| self.probe(node));
        }
    }

    /// Call it after the node's echo.
    pub fn renew_lease(&mut self, echoer: NodeId) {
        let system = self.map.system_range();
        if !system.generations().any(|open| open.has_voter(echoer)) {
            return;
        }
        let vouched_at = |node| match node == self.me {
            true => Some(self.now()),
            false => {
                Some(self.node.links.liveness(node)?.answered_through()).filter(|&at| at > Instant::default())
            }
        };
        // A closing generation, or one set of a joint one, may since have ceased to count without knowing it.
        let bars_a_recovery =
            |&at: &Instant| system.current.iter().all(|it| it.quorum(|node| vouched_at(node) >= Some(at)));
        if let Some(at) = system.holders().into_iter().filter_map(vouched_at).filter(bars_a_recovery).max() {
            self.node.leased_until = self.node.leased_until.max(at + self.timing.lease);
        }
    }
}
