//! What a member keeps for each peer.

use std::collections::hash_map::{Entry, VacantEntry};

use tessera_map::{Address, Map, Nodes};
use tessera_model::{Instant, NodeId, Position, RangeId};

use super::Outboxes;
use super::liveness::Liveness;
use super::session::Session;
use super::wall_clock::WallClock;
use crate::HashMap;
use crate::format::disk::Headroom;
use crate::format::envelope::Plight;
use crate::format::envelope::ScanQueue;

#[derive(Default)]
pub(crate) struct Links {
    by_node: HashMap<NodeId, Link>,
}

#[derive(Default)]
pub(crate) struct Link {
    address: Address,
    sent: u64,
    /// This incarnation has had a packet from the peer.
    pub is_heard: bool,
    /// The last batch in which this node has noted a packet from the peer, in any incarnation of either.
    pub last_heard: Position,
    /// The peer is lost, and has not written since. The link only keeps what was seen of its disk, in case that comes back.
    pub is_dormant: bool,
    pub liveness: Liveness,
    pub window: Window,
    pub session: Session,
    pub wall_clock: WallClock,
    /// As of its last packet.
    pub headroom: Headroom,
    /// Likewise.
    pub stranded: Vec<(RangeId, Plight)>,
    pub scan_queue: ScanQueue,
}

/// The large messages that the peer may not have read yet.
#[derive(Default)]
pub(crate) struct Window {
    pub bytes: usize,
    /// The turn in which it last filled up.
    pub closed_in: u64,
}

impl Link {
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// Messages were dropped while it was dormant, and the peer may have run all along, so it must see a packet missing.
    fn wake(&mut self, node: NodeId, outboxes: &mut Outboxes) {
        if std::mem::take(&mut self.is_dormant) {
            outboxes.lose(node);
            self.number_packet();
        }
    }

    /// Keeps this node's side of the correspondence, and forgets what the peer's last incarnation said.
    pub fn begin_session(&mut self, session: Session) {
        let Self { address, sent, is_heard, last_heard, liveness, .. } = std::mem::take(self);
        *self = Self {
            address,
            sent,
            is_heard,
            last_heard,
            liveness: liveness.for_new_incarnation(),
            session,
            ..Self::default()
        };
    }

    pub fn number_packet(&mut self) -> u64 {
        self.sent += 1;
        self.sent
    }
}

impl Links {
    pub fn get(&self, node: NodeId) -> Option<&Link> {
        self.by_node.get(&node)
    }

    pub fn get_mut(&mut self, node: NodeId) -> Option<&mut Link> {
        self.by_node.get_mut(&node)
    }

    pub fn liveness(&self, node: NodeId) -> Option<&Liveness> {
        self.get(node).filter(|link| !link.is_dormant).map(|link| &link.liveness)
    }

    pub fn liveness_mut(&mut self, node: NodeId) -> Option<&mut Liveness> {
        self.get_mut(node).filter(|link| !link.is_dormant).map(|link| &mut link.liveness)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Link)> {
        self.by_node.iter().map(|(&node, link)| (node, link))
    }

    pub fn each_liveness(&mut self) -> impl Iterator<Item = &mut Liveness> {
        self.by_node.values_mut().map(|link| &mut link.liveness)
    }

    /// The link to a node that has written from this address, whether or not the map has it yet.
    pub fn meet(&mut self, node: NodeId, address: &Address, outboxes: &mut Outboxes) -> &mut Link {
        let link = self.by_node.entry(node).or_default();
        link.address = address.clone();
        link.wake(node, outboxes);
        link
    }

    /// The link to a node that the journal speaks of.
    pub fn restore(&mut self, node: NodeId, map: &Map) -> &mut Link {
        let address =
            || map.member(node).map(|member| member.profile.peer_address.clone()).unwrap_or_default();
        let is_dormant = map.rejoin_right(node).is_some();
        self.by_node.entry(node).or_insert_with(|| Link { address: address(), is_dormant, ..Link::default() })
    }

    /// Takes the addresses that are new in the map, and drops those who have left it.
    pub fn follow(&mut self, before: &Map, map: &Map, outboxes: &mut Outboxes) {
        self.by_node.retain(|&node, link| {
            let [old, new] = [before, map].map(|map| Some(&map.member(node)?.profile.peer_address));
            link.address = new.filter(|_| new != old).unwrap_or(&link.address).clone();
            if map.is_present(node) {
                link.wake(node, outboxes);
            }
            map.may_speak(node) || node > map.last_node()
        });
        outboxes.keep_only(|node| self.by_node.contains_key(&node));
    }

    /// The link over which to write to a node, unless that is no longer a member, or its link is dormant.
    #[inline]
    pub fn open(&mut self, map: &Map, node: NodeId) -> Option<&mut Link> {
        match self.by_node.entry(node) {
            Entry::Occupied(entry) => Some(entry.into_mut()).filter(|link| !link.is_dormant),
            Entry::Vacant(entry) => open_new(entry, map),
        }
    }

    /// Drops what has yet to leave, as if a packet to each peer had been lost.
    pub fn lose_outboxes(&mut self, outboxes: &mut Outboxes) {
        for (&node, link) in &mut self.by_node {
            if outboxes.lose(node) {
                link.number_packet();
            }
        }
    }

    /// Returns the peers at the address that were thought to be connected.
    pub fn disconnect(&mut self, address: &Address, now: Instant) -> Nodes {
        let there = self.by_node.iter_mut().filter(|(_, link)| link.address == *address);
        there.filter_map(|(&node, link)| link.liveness.disconnect(now).then_some(node)).collect()
    }
}

#[cold]
fn open_new<'a>(entry: VacantEntry<'a, NodeId, Link>, map: &Map) -> Option<&'a mut Link> {
    let node = *entry.key();
    let address = map.member(node).filter(|_| map.is_present(node))?.profile.peer_address.clone();
    Some(entry.insert(Link { address, ..Link::default() }))
}
