//! Telling a node's packets from those of another history of the same incarnation (R14).
//!
//! After a machine is set back with its memory, it gives its packets the same numbers again, but it does not write them in
//! the same nanosecond. So it remembers when it wrote each packet, until the peer shows that one or a later one. The peer
//! shows the last of each unbroken run that it has had, since it cannot know whether one history wrote both sides of a gap.
//!
//! Both journal this now and then. A packet is taken for a stranger's only if it is known not to be the node's own.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessera_model::{IncarnationId, NodeId, Position, Timestamp};

use crate::hashing::HashMap;
use crate::trust::incarnation::{Chain, LastSeen};

/// Further packets to a peer that does not answer cannot be checked. The earlier ones are the likelier to have arrived.
const UNANSWERED_MAX: usize = 1 << 14;
/// The room that an outage may leave behind.
const SPARE_MAX: usize = 256;
/// Beyond these, the oldest run is forgotten.
const RUNS_MAX: usize = 16;

/// A packet's place among all that one node has written to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Serial {
    incarnation_number: u64,
    sequence: u64,
}

/// What the recipient keeps of a packet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PacketStamp {
    serial: Serial,
    wall: Timestamp,
    incarnation: IncarnationId,
    synced: Position,
}

impl PacketStamp {
    pub fn new(sender: LastSeen, sequence: u64, wall: Timestamp) -> Self {
        let LastSeen { number: incarnation_number, incarnation, synced, .. } = sender;
        Self { serial: Serial { incarnation_number, sequence }, wall, incarnation, synced }
    }
}

/// The last packet of each unbroken run that has come from a peer, oldest first.
type Runs = SmallVec<[PacketStamp; 1]>;

/// What a packet says of those that went before it, both ways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// When the sender wrote its last packet to the recipient.
    previous: Timestamp,
    /// The recipient has shown this packet of the sender, and no stranger's beside it.
    checked: Serial,
    received: Runs,
}

/// The packets between this node and one peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Correspondence {
    received: Runs,
    checked: Serial,
    /// The last packet for which there was no room.
    unlisted: Serial,
    unanswered: VecDeque<(Serial, Timestamp)>,
    #[serde(skip)]
    previous: Timestamp,
    #[serde(skip)]
    is_unsaved: bool,
    /// The last of the list that is in the journal.
    #[serde(skip)]
    saved: Serial,
}

impl Correspondence {
    fn forget_before(&mut self, checked: Serial) {
        self.checked = self.checked.max(checked);
        while self.unanswered.pop_front_if(|(serial, _)| *serial < self.checked).is_some() {}
        if self.unanswered.len() < SPARE_MAX / 2 {
            self.unanswered.shrink_to(SPARE_MAX);
        }
    }

    fn last_listed(&self) -> Serial {
        self.unanswered.back().map(|&(serial, _)| serial).unwrap_or_default()
    }

    /// All of it, but of the list only what follows that packet.
    fn save(&mut self, after: Serial) -> Self {
        let first = self.unanswered.partition_point(|&(serial, _)| serial <= after);
        (self.is_unsaved, self.saved) = (false, self.last_listed());
        let unanswered = self.unanswered.range(first..).copied().collect();
        Self { received: self.received.clone(), unanswered, ..*self }
    }

    fn restore(&mut self, saved: Self) {
        let last = self.last_listed();
        self.unanswered.extend(saved.unanswered.into_iter().filter(|&(serial, _)| serial > last));
        (self.received, self.unlisted, self.saved) = (saved.received, saved.unlisted, self.last_listed());
        self.forget_before(saved.checked);
    }
}

#[derive(Default)]
pub struct Acknowledgements {
    peers: HashMap<NodeId, Correspondence>,
    /// For each incarnation: the journal accounts for every packet that showed less than this as synced. A kill may
    /// take later ones.
    accounted: HashMap<IncarnationId, Position>,
    /// What outages had added to the lists when all was last saved.
    outage_bytes: usize,
}

/// As the journal has them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedAcknowledgements {
    peers: Vec<(NodeId, Correspondence)>,
    accounted: Vec<(IncarnationId, Position)>,
}

impl Acknowledgements {
    /// Returns what the packet is to say.
    pub fn write(&mut self, to: NodeId, packet: PacketStamp) -> Acknowledgement {
        let peer = self.peers.entry(to).or_default();
        peer.is_unsaved = true;
        if peer.unanswered.len() < UNANSWERED_MAX {
            peer.unanswered.push_back((packet.serial, packet.wall));
        } else {
            peer.unlisted = packet.serial;
        }
        let previous = std::mem::replace(&mut peer.previous, packet.wall);
        Acknowledgement { previous, checked: peer.checked, received: peer.received.clone() }
    }

    pub fn receive(&mut self, from: NodeId, packet: PacketStamp, acknowledgement: &Acknowledgement) {
        let Correspondence { received, is_unsaved, .. } = self.peers.entry(from).or_default();
        if received.last().is_some_and(|last| packet.serial <= last.serial) {
            return;
        }
        let previous = Serial { sequence: packet.serial.sequence.wrapping_sub(1), ..packet.serial };
        let is_continued = |end: &PacketStamp| (end.serial, end.wall) == (previous, acknowledgement.previous);
        received.retain(|end| !is_continued(end) && end.serial >= acknowledgement.checked);
        if received.len() >= RUNS_MAX {
            received.remove(0);
        }
        received.push(packet);
        *is_unsaved = true;
    }

    /// Whether the peer has had a packet from one of these incarnations which that incarnation has not written in this history.
    pub fn shows_a_stranger(&self, from: NodeId, acknowledgement: &Acknowledgement, chain: &Chain) -> bool {
        let unknown = Correspondence::default();
        let Correspondence { unanswered, checked, unlisted, .. } = self.peers.get(&from).unwrap_or(&unknown);
        let is_accounted_for = |shown: &PacketStamp| {
            shown.incarnation == chain.current().id
                || self.accounted.get(&shown.incarnation).is_some_and(|&synced| shown.synced < synced)
        };
        acknowledgement.of(chain).any(|shown| {
            match unanswered.binary_search_by_key(&shown.serial, |ours| ours.0) {
                Ok(index) => unanswered[index].1 != shown.wall,
                Err(_) => shown.serial > *checked.max(unlisted) && is_accounted_for(shown),
            }
        })
    }

    /// The acknowledgement shows no stranger.
    pub fn forget_answered(&mut self, from: NodeId, acknowledgement: &Acknowledgement, chain: &Chain) {
        if let Some((peer, last)) = self.peers.get_mut(&from).zip(acknowledgement.of(chain).next_back()) {
            peer.forget_before(last.serial);
        }
    }

    pub fn keep_only(&mut self, is_peer: impl Fn(NodeId) -> bool, chain: &Chain) {
        self.peers.retain(|&node, _| is_peer(node));
        self.accounted.retain(|&incarnation, _| chain.answers_for(incarnation));
    }
}

impl Acknowledgement {
    fn of(&self, chain: &Chain) -> impl DoubleEndedIterator<Item = &PacketStamp> {
        self.received.iter().filter(|shown| chain.answers_for(shown.incarnation))
    }
}

/// Outlasting restarts.
impl Acknowledgements {
    /// What has changed. No later packet of the incarnation will show less than this as synced.
    pub fn save_news(&mut self, incarnation: IncarnationId, synced: Position) -> SavedAcknowledgements {
        self.accounted.insert(incarnation, synced);
        let changed = self.peers.iter_mut().filter(|(_, peer)| peer.is_unsaved);
        let peers = changed.map(|(&node, peer)| (node, peer.save(peer.saved))).collect();
        SavedAcknowledgements { peers, accounted: vec![(incarnation, synced)] }
    }

    pub fn save_all(&mut self) -> SavedAcknowledgements {
        let excess = self.peers.values().map(|peer| peer.unanswered.len().saturating_sub(SPARE_MAX));
        self.outage_bytes = excess.sum::<usize>() * size_of::<(Serial, Timestamp)>();
        let peers = self.peers.iter_mut().map(|(&node, peer)| (node, peer.save(Serial::default()))).collect();
        SavedAcknowledgements {
            peers,
            accounted: self.accounted.iter().map(|(&incarnation, &at)| (incarnation, at)).collect(),
        }
    }

    pub fn outage_bytes(&self) -> usize {
        self.outage_bytes
    }

    pub fn restore(&mut self, saved: SavedAcknowledgements) {
        saved.peers.into_iter().for_each(|(node, peer)| self.peers.entry(node).or_default().restore(peer));
        self.accounted.extend(saved.accounted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);
    const PEER: NodeId = NodeId(2);

    /// A node that syncs a batch before each packet.
    #[derive(Default)]
    struct Writer {
        acknowledgements: Acknowledgements,
        chain: Chain,
        journal: Vec<SavedAcknowledgements>,
        sequence: u64,
        synced: Position,
        /// Each has its own times.
        history: u64,
    }

    impl Writer {
        fn start(&mut self) {
            self.chain.push(self.chain.successor(
                IncarnationId(self.synced.0 as u32),
                self.synced.next(),
                None,
            ));
            (self.acknowledgements, self.sequence, self.synced) =
                (Acknowledgements::default(), 0, self.synced.next());
            self.journal.iter().for_each(|saved| self.acknowledgements.restore(saved.clone()));
        }

        fn save(&mut self) {
            self.journal.push(self.acknowledgements.save_news(self.chain.current().id, self.synced));
        }

        fn write(&mut self, count: usize, peer: &mut Acknowledgements, arrives: impl Fn(u64) -> bool) {
            for _ in 0..count {
                (self.sequence, self.synced) = (self.sequence + 1, self.synced.next());
                let wall = Timestamp(10 * self.synced.0 + self.history);
                let packet = PacketStamp::new(self.chain.current().at(self.synced), self.sequence, wall);
                let acknowledgement = self.acknowledgements.write(PEER, packet);
                if arrives(self.sequence) {
                    peer.receive(NODE, packet, &acknowledgement);
                }
            }
        }

        fn is_exposed_by(&self, answer: &Acknowledgement) -> bool {
            self.acknowledgements.shows_a_stranger(PEER, answer, &self.chain)
        }
    }

    fn answer(peer: &Acknowledgements) -> Acknowledgement {
        let received = peer.peers.get(&NODE).map(|node| node.received.clone()).unwrap_or_default();
        Acknowledgement { previous: Timestamp(0), checked: Serial::default(), received }
    }

    /// The node as it is after the rollback. The peer has had so many packets before the snapshot, and five since.
    fn roll_back_after(packets: usize) -> (Writer, Acknowledgements) {
        let mut peer = Acknowledgements::default();
        let [mut lost, ours] = [1, 2].map(|history| {
            let mut writer = Writer::default();
            writer.start();
            writer.write(packets, &mut peer, |sequence| sequence != 3);
            Writer { history, ..writer }
        });
        lost.write(5, &mut peer, |_| true);
        (ours, peer)
    }

    #[test]
    fn the_other_history_is_found_whichever_packets_of_this_one_arrive() {
        for (count, first_to_arrive) in (0..15).flat_map(|count| (6..=21).map(move |first| (count, first))) {
            let (mut ours, mut peer) = roll_back_after(5);
            ours.write(count, &mut peer, |sequence| sequence >= first_to_arrive);
            assert!(ours.is_exposed_by(&answer(&peer)), "{count} {first_to_arrive}");
            ours.synced = Position(100);
            ours.save();
            ours.start();
            ours.write(3, &mut peer, |_| true);
            assert!(ours.is_exposed_by(&answer(&peer)), "{count} {first_to_arrive}, after a restart");
        }
    }

    /// A stated limit. See docs/promises.md.
    #[test]
    #[should_panic(expected = "the rollback is not found")]
    fn the_other_history_is_found_after_any_number_of_unanswered_packets() {
        let (mut ours, mut peer) = roll_back_after(UNANSWERED_MAX);
        ours.write(10, &mut peer, |_| false);
        assert!(ours.is_exposed_by(&answer(&peer)), "the rollback is not found");
    }

    /// Every second packet arrives, so each is a run of its own.
    fn is_found_after_broken_runs(runs: usize) -> bool {
        let (mut ours, mut peer) = roll_back_after(5);
        ours.write(5, &mut peer, |_| false);
        ours.write(2 * runs, &mut peer, |sequence| sequence % 2 == 0);
        ours.is_exposed_by(&answer(&peer))
    }

    #[test]
    fn the_other_history_is_found_after_fifteen_broken_runs_of_this_one() {
        assert!(is_found_after_broken_runs(15));
    }

    /// A stated limit. See docs/promises.md.
    #[test]
    #[should_panic(expected = "the rollback is not found")]
    fn the_other_history_is_found_after_any_number_of_broken_runs() {
        assert!(is_found_after_broken_runs(RUNS_MAX), "the rollback is not found");
    }

    #[test]
    fn one_history_is_never_taken_for_two_and_stays_within_its_bounds() {
        let (mut random, mut ours) = (fastrand::Rng::with_seed(1), Writer::default());
        let (mut peer, mut answers) = (Acknowledgements::default(), vec![]);
        ours.start();
        for _ in 0..1000 {
            let period = random.u64(1..5);
            ours.write(1 << random.u32(..16), &mut peer, |sequence| sequence % period == 0);
            answers.push(answer(&peer));
            match random.u32(..6) {
                0 => ours.start(),
                1 => ours.save(),
                2 => ours.journal = vec![ours.acknowledgements.save_all()],
                3 => ours.journal.push(ours.acknowledgements.save_all()),
                _ => {
                    let late = random.usize(answers.len().saturating_sub(3)..answers.len());
                    ours.acknowledgements.forget_answered(PEER, &answers[late], &ours.chain);
                }
            }
            assert!(answers.iter().all(|answer| !ours.is_exposed_by(answer)));
            assert!(ours.acknowledgements.peers.values().all(|peer| peer.unanswered.len() <= UNANSWERED_MAX));
            assert!(answer(&peer).received.len() <= RUNS_MAX);
        }
    }
}
