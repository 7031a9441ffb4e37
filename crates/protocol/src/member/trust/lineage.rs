//! Noticing that the map has forked.
//!
//! Only a majority of the system range that has lost a promise can write two maps for one epoch. Each would then give
//! other meanings to the same generations and nodes, and nothing tells which is right. So a node reads no packets and
//! takes no requests for as long as it hears from a peer whose map is not one of those that led to its own.
//! A whole map comes with the hashes of the maps that its recipient has missed, and a node that still lacks some asks its peers.
//! From cluster version 8 that goes only for the recent ones, and `lookup` finds the others in the system range.
//!
//! A node that was removed can make up a map too, and give it to a member that has missed the removal. But it does not know
//! the removal's secret. So a packet that does not show all the reader's removal secrets is not read, and stops nobody.
//! Its sender is given the map if it is only behind, and is itself stopped if it is on another branch.

mod lookup;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tessera_map::{Delta, Map};
use tessera_model::{Epoch, Instant, NodeId, Position};

pub(in crate::member) use self::lookup::{HashReads, Lookups};
use crate::Limits;
use crate::context::Link;
use crate::context::journal::Fact;
use crate::format::envelope::{Contents, Packet, RemovalSecrets};
use crate::format::message::{Message, Packed};
use crate::member::Member;

/// The newest, and all that a checkpoint may have. A peer with an older map of version 7 cannot be checked.
const EPOCHS_MAX: usize = 1 + Limits::JOURNALED_EPOCHS_MAX;
/// How many are kept of those that the system range has too.
const RECENT_MAX: u64 = 1024;
/// The hashes in one answer to a peer that lacks some.
const ANSWER_MAX: usize = 1024;

pub(in crate::member) struct Lineage {
    /// The hashes of the maps that led to this node's, oldest first.
    hashes: VecDeque<(Epoch, u64)>,
    /// Those of the newest, and their sum.
    removal_secrets: BTreeSet<u64>,
    removal_secret_sum: u64,
    forks: BTreeMap<NodeId, Fork>,
    /// A peer with more removal secrets has had another map than the newest in that epoch, whatever their hashes say.
    is_dead_end: bool,
    /// The batch with the last map that has shut some node out.
    shut_out_in: Position,
}

/// A peer on another branch.
struct Fork {
    heard_at: Instant,
    /// This node has found that out itself. Only the one with the later epoch can, and it tells the other.
    is_caught: bool,
}

impl Lineage {
    pub fn new(map: &Map) -> Self {
        let mut lineage = Self {
            hashes: VecDeque::new(),
            removal_secrets: BTreeSet::new(),
            removal_secret_sum: 0,
            forks: BTreeMap::new(),
            is_dead_end: false,
            shut_out_in: Position::default(),
        };
        lineage.extend(map);
        lineage
    }

    pub fn extend(&mut self, map: &Map) {
        self.hashes.push_back((map.epoch(), map.hash()));
        self.trim(map);
        self.is_dead_end = false;
        self.removal_secrets = map.removal_secrets().collect();
        self.removal_secret_sum = sum(map.removal_secrets());
    }

    fn trim(&mut self, map: &Map) {
        let hashes = &mut self.hashes;
        let older_than = |count| hashes.partition_point(|&(epoch, _)| map.epoch().0 - epoch.0 > count);
        let (old, expired) = (older_than(RECENT_MAX), older_than(Limits::JOURNALED_EPOCHS_MAX as u64));
        let early = hashes.partition_point(|&(epoch, _)| is_early(map, epoch));
        hashes.drain(early.min(old)..old);
        hashes.drain(..expired.min(early));
        hashes.drain(..hashes.len().saturating_sub(EPOCHS_MAX));
    }

    pub fn show_removal_secrets(&self, in_full: bool) -> RemovalSecrets {
        if in_full {
            RemovalSecrets::All(self.removal_secrets.iter().copied().collect())
        } else {
            RemovalSecrets::Sum(self.removal_secret_sum)
        }
    }

    /// How a peer's removal secrets compare with these. They are less unless they are shown to include them all.
    fn weigh_removal_secrets(&self, theirs: &RemovalSecrets) -> Ordering {
        match theirs {
            RemovalSecrets::Sum(sum) if *sum == self.removal_secret_sum => Ordering::Equal,
            RemovalSecrets::Sum(_) if self.removal_secrets.is_empty() => Ordering::Greater,
            RemovalSecrets::All(all) if self.removal_secrets.is_subset(&all.iter().copied().collect()) => {
                all.len().cmp(&self.removal_secrets.len())
            }
            _ => Ordering::Less,
        }
    }

    /// For a checkpoint: at most so many of the hashes before the newest.
    pub fn earlier(&self, count: usize) -> Vec<(Epoch, u64)> {
        let newest = self.hashes.len() - 1;
        self.hashes.range(newest.saturating_sub(count)..newest).copied().collect()
    }

    /// Takes on the hashes that it lacks. Returns whether there were any.
    pub fn restore(&mut self, map: &Map, earlier: Vec<(Epoch, u64)>) -> bool {
        let known = std::mem::take(&mut self.hashes);
        let earlier = earlier.into_iter().filter(|&(epoch, _)| epoch < map.epoch());
        self.hashes.extend(BTreeMap::from_iter(earlier.chain(known.iter().copied())));
        self.trim(map);
        self.hashes != known
    }

    /// The epoch that follows the latest whose hash is missing and would be kept, if that is among the last so many.
    fn gap(&self, map: &Map, count: usize) -> Option<Epoch> {
        let is_wanted = |epoch: Epoch| {
            let age = map.epoch().0 - epoch.0;
            epoch > Epoch(0) && age <= count as u64 && (age <= RECENT_MAX || is_early(map, epoch))
        };
        let epochs = self.hashes.iter().rev().map(|&(epoch, _)| epoch);
        let mut pairs = epochs.clone().zip(epochs.skip(1).chain([Epoch(0)]));
        let follows_gap =
            |&(epoch, before): &(Epoch, Epoch)| before.next() < epoch && is_wanted(Epoch(epoch.0 - 1));
        pairs.find(follows_gap).map(|(epoch, _)| epoch)
    }

    /// At most so many hashes, up to that of this epoch.
    fn up_to(&self, last: Epoch, count: usize) -> Vec<(Epoch, u64)> {
        let end = self.hashes.partition_point(|&(epoch, _)| epoch <= last);
        self.hashes.range(end.saturating_sub(count)..end).copied().collect()
    }

    pub fn newest(&self) -> u64 {
        self.hashes.back().expect("a member has a map").1
    }

    pub fn has_caught(&self, node: NodeId) -> bool {
        self.forks.get(&node).is_some_and(|fork| fork.is_caught)
    }

    pub fn is_forked(&self) -> bool {
        !self.forks.is_empty()
    }

    pub fn forked_peers(&self) -> Vec<NodeId> {
        self.forks.keys().copied().collect()
    }

    fn hash_of(&self, epoch: Epoch) -> Option<u64> {
        let at = self.hashes.binary_search_by_key(&epoch, |&(ours, _)| ours).ok()?;
        Some(self.hashes[at].1)
    }
}

/// The system range has no hash of an epoch of version 7, so nodes keep those for as long as that version does.
/// The one that follows them is kept too, since a node asks for them by it.
fn is_early(map: &Map, epoch: Epoch) -> bool {
    !map.version_at(Epoch(epoch.0.max(2) - 1)).has_hashes_of_maps()
}

fn sum(removal_secrets: impl Iterator<Item = u64>) -> u64 {
    removal_secrets.fold(0, u64::wrapping_add)
}

/// Confirming a removal.
impl Member {
    /// For a map that has just removed a node, given up a disk, or changed who is revoked.
    pub(in crate::member) fn sync_map(&mut self) {
        self.lineage.shut_out_in = self.context.journal.tip();
        self.context.journal.hurry();
    }

    /// What a start has replayed may have been in the kernel's cache only, until the incarnation is synced.
    pub fn confirm(&self, epoch: Epoch) -> Option<u64> {
        let is_synced = self.lineage.shut_out_in <= self.context.journal.synced();
        self.lineage.hash_of(epoch).filter(|_| is_synced && self.context.incarnation_is_synced())
    }
}

/// Filling the gaps.
impl Member {
    /// Goes with a whole map, for a peer that leaps over so many epochs.
    pub(in crate::member) fn send_lineage(&mut self, node: NodeId, count: usize) {
        let hashes = self.lineage.up_to(self.context.map.epoch(), count);
        self.context.send(node, Message::Lineage(hashes));
    }

    /// A packet's map is adopted even if its messages are never read.
    pub(in crate::member) fn take_lineage_from(&mut self, packet: &Packet) {
        for message in packet.messages.iter().flat_map(Packed::unpack) {
            if let Message::Lineage(hashes) = message {
                self.on_lineage(hashes);
            }
        }
    }

    /// The map, for a node that reads no packets under it yet, and has none after this epoch.
    pub(in crate::member) fn invitation(&self, known: Epoch) -> Contents {
        let map = &self.context.map;
        let missed = map.epoch().0.saturating_sub(known.0) as usize;
        let hashes = self.lineage.up_to(map.epoch(), missed.min(self.context.limits.journaled_epochs() + 1));
        Contents::InviteLate(Box::new(map.clone()), hashes)
    }

    pub(in crate::member) fn ask_for_lineage(&mut self, node: NodeId) {
        if let Some(epoch) = self.lineage.gap(&self.context.map, self.context.limits.journaled_epochs()) {
            self.context.send(node, Message::AskLineage(epoch));
        }
    }

    pub(in crate::member) fn on_ask_lineage(&mut self, from: NodeId, epoch: Epoch) {
        let hashes = self.lineage.up_to(epoch, self.context.limits.journaled_epochs().min(ANSWER_MAX) + 1);
        if matches!(hashes[..], [.., (before, _), _] if before.next() == epoch) {
            self.context.send(from, Message::Lineage(hashes));
        }
    }

    pub(in crate::member) fn on_lineage(&mut self, hashes: Vec<(Epoch, u64)>) {
        let is_ours = hashes.last().is_some_and(|last| self.lineage.hashes.binary_search(last).is_ok());
        if is_ours && hashes.len() <= EPOCHS_MAX && self.lineage.restore(&self.context.map, hashes.clone()) {
            self.context.write(Fact::EarlierMaps(hashes));
        }
    }
}

/// Judging packets.
impl Member {
    /// A forged map may have the hash of a true one, but the delta with the next removal secret does not apply to it.
    pub(in crate::member) fn note_dead_end(&mut self, packet: &Packet, offered: &[Arc<Delta>]) {
        let map = &self.context.map;
        let is_stray = |delta: &Arc<Delta>| delta.epoch() == map.epoch().next() && !map.is_followed_by(delta);
        self.lineage.is_dead_end |= offered.iter().any(is_stray)
            && self.lineage.weigh_removal_secrets(&packet.removal_secrets).is_gt();
    }

    /// Whether the sender has another map than this node's branch had in that epoch. `None` while that is looked up.
    fn is_contradicted_by(&mut self, packet: &Packet) -> Option<bool> {
        let map = &self.context.map;
        if packet.map_hash == self.lineage.newest() || packet.epoch > map.epoch() {
            return Some(false);
        }
        match self.lineage.hash_of(packet.epoch) {
            Some(ours) => Some(ours != packet.map_hash),
            None if !map.version_at(packet.epoch).has_hashes_of_maps() => Some(false),
            None => self.lookups.judge(&mut self.context, packet),
        }
    }

    /// Takes note of the sender's map. A packet that this stops counts as lost.
    pub(in crate::member) fn is_stopped_by_fork(&mut self, packet: &Packet) -> bool {
        let verdict = self.is_contradicted_by(packet);
        let contradicts = verdict == Some(true);
        let removal_secrets = self.lineage.weigh_removal_secrets(&packet.removal_secrets);
        if removal_secrets.is_lt() {
            if verdict.is_some() {
                self.answer_without_secrets(packet, contradicts);
            }
            return true;
        } else if let Some(Link { session, .. }) = self.context.node.links.get_mut(packet.from) {
            (session.lacks_removal_secrets, session.is_astray) = (false, false);
        }
        // No map loses a removal secret, so one that has more is a later one, or of another branch.
        let is_caught = contradicts || removal_secrets.is_gt() && packet.epoch <= self.context.map.epoch();
        if is_caught || packet.is_forked || removal_secrets.is_gt() && self.lineage.is_dead_end {
            let fork = Fork { heard_at: self.context.now(), is_caught };
            if self.lineage.forks.insert(packet.from, fork).is_none() {
                self.context.write_to(packet.from);
            }
        }
        verdict.is_none() || self.lineage.is_forked()
    }

    /// Gives the sender what it needs to follow the map, or to see that it cannot.
    fn answer_without_secrets(&mut self, packet: &Packet, is_astray: bool) {
        let (epoch, context) = (self.context.map.epoch(), &mut self.context);
        let Some(Link { session, is_heard, .. }) = context.node.links.get_mut(packet.from) else { return };
        // Without this proof, the sender would hold the packets of a node that has just started.
        *is_heard = true;
        // Nor would it read them without this node's chain, if its disk has lost this incarnation.
        session.has_met_us &= packet.recipient.is_some_and(|seen| seen.incarnation == context.incarnation);
        let is_news = (session.lacks_removal_secrets, session.is_astray) != (true, is_astray);
        (session.lacks_removal_secrets, session.is_astray) = (true, is_astray);
        if is_astray {
            session.epoch = epoch;
        } else if packet.wants_news {
            (session.wants_news, session.epoch) = (true, packet.epoch);
        } else {
            session.epoch = session.epoch.max(packet.epoch);
        }
        if is_news || session.epoch < epoch {
            context.write_to(packet.from);
        }
        context.suspect(packet.from);
    }

    /// Both sides keep writing to each other, so a fork is forgotten only once one of them has been stopped.
    pub(in crate::member) fn tend_forks(&mut self) {
        let context = &mut self.context;
        self.lineage.forks.retain(|_, fork| context.now() - fork.heard_at < context.timing.fork_memory());
        self.lineage.forks.keys().for_each(|&node| context.probe(node));
    }
}
