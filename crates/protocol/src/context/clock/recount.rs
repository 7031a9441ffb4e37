//! Finding out how late it was by the clocks of two failure domains at one moment.
//!
//! A sample tells what a clock showed at some time in the past. Two that agree may thus come from clocks that were
//! wrong one after the other. So a *recount* notes the samples and probes their nodes. Each clock that answers has been read
//! both before and after the recount began, and the lesser reading counts for that moment.

use tessera_map::domains::Domain;
use tessera_model::{Instant, NodeId};

use super::Offset;

#[derive(Clone, Copy)]
pub(super) struct Vote {
    pub domain: Domain,
    pub offset: Offset,
}

#[derive(Clone)]
pub(super) struct Recount {
    pub began_at: Instant,
    pub asked: usize,
    awaited: Vec<(NodeId, Vote)>,
    highest: Vote,
}

impl Recount {
    pub fn begin(now: Instant, own: Vote, peers: Vec<(NodeId, Vote)>) -> Self {
        Self { began_at: now, asked: peers.len(), awaited: peers, highest: own }
    }

    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.awaited.iter().map(|&(node, _)| node)
    }

    /// Returns an offset that this clock and one of another domain had both reached.
    pub fn on_echo(&mut self, node: NodeId, probed_at: Instant, offset: Offset) -> Option<Offset> {
        let index = self.awaited().position(|it| it == node).filter(|_| probed_at >= self.began_at)?;
        let (_, before) = self.awaited.remove(index);
        let (vote, other) = (Vote { offset: offset.min(before.offset), ..before }, self.highest);
        if vote.offset > other.offset {
            self.highest = vote;
        }
        (vote.domain != other.domain).then(|| vote.offset.min(other.offset))
    }
}

#[cfg(test)]
mod tests {
    use tessera_map::Profile;
    use tessera_map::domains::Unit;

    use super::*;

    /// The first vote is the node's own, and the others are those of nodes 1, 2 and so on.
    fn recount(votes: &[(&str, Offset)]) -> Recount {
        let mut votes = votes.iter().map(|&(zone, offset)| {
            let profile = Profile {
                name: String::new(),
                zone: zone.into(),
                peer_address: "".into(),
                client_address: "".into(),
                http_address: "".into(),
            };
            Vote { domain: Unit::Zone.domain(&profile), offset }
        });
        Recount::begin(Instant(10), votes.next().unwrap(), (1..).map(NodeId).zip(votes).collect())
    }

    #[test]
    fn only_clocks_of_two_domains_prove_a_time() {
        let mut recount = recount(&[("a", 0), ("b", 9), ("b", 9), ("c", 7)]);
        let proved = [1, 2, 3].map(|node| recount.on_echo(NodeId(node), Instant(10), 8));
        assert_eq!(proved, [Some(0), None, Some(7)]);
    }

    #[test]
    fn the_echo_of_an_earlier_probe_proves_nothing() {
        let mut recount = recount(&[("a", 9), ("b", 9)]);
        assert_eq!(recount.on_echo(NodeId(1), Instant(9), 9), None);
        assert_eq!(recount.on_echo(NodeId(1), Instant(10), 0), Some(0));
    }
}
