//! Telling a node's letters from those of another history of the same boot (R14).
//!
//! After a machine is set back with its memory, it gives its letters the same numbers again, but it does not write them in
//! the same nanosecond. So it remembers when it wrote each letter, until the peer shows that one or a later one. The peer
//! shows the last of each unbroken run that it has had, since it cannot know whether one history wrote both sides of a gap.
//!
//! Both journal this now and then. A letter is taken for a stranger's only if it is known not to be the node's own.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessera_model::{BootId, NodeId, Position, Timestamp};

use crate::HashMap;
use crate::trust::boot::{Chain, Sighting};

/// Further letters to a peer that does not answer cannot be checked. The earlier ones are the likelier to have arrived.
const UNANSWERED_MAX: usize = 1 << 14;
/// The room that an outage may leave behind.
const SPARE_MAX: usize = 256;
/// Beyond these, the oldest run is forgotten.
const RUNS_MAX: usize = 16;

/// A letter's place among all that one node has written to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Serial {
    boot_number: u64,
    sequence: u64,
}

/// What the recipient keeps of a letter.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Postmark {
    serial: Serial,
    wall: Timestamp,
    boot: BootId,
    synced: Position,
}

impl Postmark {
    pub fn new(sender: Sighting, sequence: u64, wall: Timestamp) -> Self {
        let Sighting { number: boot_number, boot, synced, .. } = sender;
        Self { serial: Serial { boot_number, sequence }, wall, boot, synced }
    }
}

/// The last letter of each unbroken run that has come from a peer, oldest first.
type Runs = SmallVec<[Postmark; 1]>;

/// What a letter says of those that went before it, both ways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Trail {
    /// When the sender wrote its last letter to the recipient.
    previous: Timestamp,
    /// The recipient has shown this letter of the sender, and no stranger's beside it.
    checked: Serial,
    received: Runs,
}

/// The letters between this node and one peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Correspondence {
    received: Runs,
    checked: Serial,
    /// The last letter for which there was no room.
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

    /// All of it, but of the list only what follows that letter.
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
pub(crate) struct Trails {
    peers: HashMap<NodeId, Correspondence>,
    /// For each boot: the journal accounts for every letter that showed less than this as synced. A kill may take later ones.
    accounted: HashMap<BootId, Position>,
    /// What outages had added to the lists when all was last saved.
    outage_bytes: usize,
}

/// As the journal has them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SavedTrails {
    peers: Vec<(NodeId, Correspondence)>,
    accounted: Vec<(BootId, Position)>,
}

impl Trails {
    /// Returns what the letter is to say.
    pub fn write(&mut self, to: NodeId, letter: Postmark) -> Trail {
        let peer = self.peers.entry(to).or_default();
        peer.is_unsaved = true;
        if peer.unanswered.len() < UNANSWERED_MAX {
            peer.unanswered.push_back((letter.serial, letter.wall));
        } else {
            peer.unlisted = letter.serial;
        }
        let previous = std::mem::replace(&mut peer.previous, letter.wall);
        Trail { previous, checked: peer.checked, received: peer.received.clone() }
    }

    pub fn receive(&mut self, from: NodeId, letter: Postmark, trail: &Trail) {
        let Correspondence { received, is_unsaved, .. } = self.peers.entry(from).or_default();
        if received.last().is_some_and(|last| letter.serial <= last.serial) {
            return;
        }
        let previous = Serial { sequence: letter.serial.sequence.wrapping_sub(1), ..letter.serial };
        let is_continued = |end: &Postmark| (end.serial, end.wall) == (previous, trail.previous);
        received.retain(|end| !is_continued(end) && end.serial >= trail.checked);
        if received.len() >= RUNS_MAX {
            received.remove(0);
        }
        received.push(letter);
        *is_unsaved = true;
    }

    /// Whether the peer has had a letter from one of these boots which that boot has not written in this history.
    pub fn shows_a_stranger(&self, from: NodeId, trail: &Trail, chain: &Chain) -> bool {
        let unknown = Correspondence::default();
        let Correspondence { unanswered, checked, unlisted, .. } = self.peers.get(&from).unwrap_or(&unknown);
        let is_accounted_for = |shown: &Postmark| {
            shown.boot == chain.current().id
                || self.accounted.get(&shown.boot).is_some_and(|&synced| shown.synced < synced)
        };
        trail.of(chain).any(|shown| match unanswered.binary_search_by_key(&shown.serial, |ours| ours.0) {
            Ok(index) => unanswered[index].1 != shown.wall,
            Err(_) => shown.serial > *checked.max(unlisted) && is_accounted_for(shown),
        })
    }

    /// The trail shows no stranger.
    pub fn forget_answered(&mut self, from: NodeId, trail: &Trail, chain: &Chain) {
        if let Some((peer, last)) = self.peers.get_mut(&from).zip(trail.of(chain).next_back()) {
            peer.forget_before(last.serial);
        }
    }

    pub fn keep_only(&mut self, is_peer: impl Fn(NodeId) -> bool, chain: &Chain) {
        self.peers.retain(|&node, _| is_peer(node));
        self.accounted.retain(|&boot, _| chain.answers_for(boot));
    }
}

impl Trail {
    fn of(&self, chain: &Chain) -> impl DoubleEndedIterator<Item = &Postmark> {
        self.received.iter().filter(|shown| chain.answers_for(shown.boot))
    }
}

/// Outlasting restarts.
impl Trails {
    /// What has changed. No later letter of the boot will show less than this as synced.
    pub fn save_news(&mut self, boot: BootId, synced: Position) -> SavedTrails {
        self.accounted.insert(boot, synced);
        let changed = self.peers.iter_mut().filter(|(_, peer)| peer.is_unsaved);
        let peers = changed.map(|(&node, peer)| (node, peer.save(peer.saved))).collect();
        SavedTrails { peers, accounted: vec![(boot, synced)] }
    }

    pub fn save_all(&mut self) -> SavedTrails {
        let excess = self.peers.values().map(|peer| peer.unanswered.len().saturating_sub(SPARE_MAX));
        self.outage_bytes = excess.sum::<usize>() * size_of::<(Serial, Timestamp)>();
        let peers = self.peers.iter_mut().map(|(&node, peer)| (node, peer.save(Serial::default()))).collect();
        SavedTrails { peers, accounted: self.accounted.iter().map(|(&boot, &at)| (boot, at)).collect() }
    }

    pub fn outage_bytes(&self) -> usize {
        self.outage_bytes
    }

    pub fn restore(&mut self, saved: SavedTrails) {
        saved.peers.into_iter().for_each(|(node, peer)| self.peers.entry(node).or_default().restore(peer));
        self.accounted.extend(saved.accounted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);
    const PEER: NodeId = NodeId(2);

    /// A node that syncs a batch before each letter.
    #[derive(Default)]
    struct Writer {
        trails: Trails,
        chain: Chain,
        journal: Vec<SavedTrails>,
        sequence: u64,
        synced: Position,
        /// Each has its own times.
        history: u64,
    }

    impl Writer {
        fn start(&mut self) {
            self.chain.push(self.chain.successor(BootId(self.synced.0 as u32), self.synced.next(), None));
            (self.trails, self.sequence, self.synced) = (Trails::default(), 0, self.synced.next());
            self.journal.iter().for_each(|saved| self.trails.restore(saved.clone()));
        }

        fn save(&mut self) {
            self.journal.push(self.trails.save_news(self.chain.current().id, self.synced));
        }

        fn write(&mut self, count: usize, peer: &mut Trails, arrives: impl Fn(u64) -> bool) {
            for _ in 0..count {
                (self.sequence, self.synced) = (self.sequence + 1, self.synced.next());
                let wall = Timestamp(10 * self.synced.0 + self.history);
                let letter = Postmark::new(self.chain.current().at(self.synced), self.sequence, wall);
                let trail = self.trails.write(PEER, letter);
                if arrives(self.sequence) {
                    peer.receive(NODE, letter, &trail);
                }
            }
        }

        fn is_exposed_by(&self, answer: &Trail) -> bool {
            self.trails.shows_a_stranger(PEER, answer, &self.chain)
        }
    }

    fn answer(peer: &Trails) -> Trail {
        let received = peer.peers.get(&NODE).map(|node| node.received.clone()).unwrap_or_default();
        Trail { previous: Timestamp(0), checked: Serial::default(), received }
    }

    /// The node as it is after the set-back. The peer has had so many letters before the snapshot, and five since.
    fn set_back_after(letters: usize) -> (Writer, Trails) {
        let mut peer = Trails::default();
        let [mut lost, ours] = [1, 2].map(|history| {
            let mut writer = Writer::default();
            writer.start();
            writer.write(letters, &mut peer, |sequence| sequence != 3);
            Writer { history, ..writer }
        });
        lost.write(5, &mut peer, |_| true);
        (ours, peer)
    }

    #[test]
    fn the_other_history_is_found_whichever_letters_of_this_one_arrive() {
        for (count, first_to_arrive) in (0..15).flat_map(|count| (6..=21).map(move |first| (count, first))) {
            let (mut ours, mut peer) = set_back_after(5);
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
    #[should_panic(expected = "the set-back is not found")]
    fn the_other_history_is_found_after_any_number_of_unanswered_letters() {
        let (mut ours, mut peer) = set_back_after(UNANSWERED_MAX);
        ours.write(10, &mut peer, |_| false);
        assert!(ours.is_exposed_by(&answer(&peer)), "the set-back is not found");
    }

    /// Every second letter arrives, so each is a run of its own.
    fn is_found_after_broken_runs(runs: usize) -> bool {
        let (mut ours, mut peer) = set_back_after(5);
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
    #[should_panic(expected = "the set-back is not found")]
    fn the_other_history_is_found_after_any_number_of_broken_runs() {
        assert!(is_found_after_broken_runs(RUNS_MAX), "the set-back is not found");
    }

    #[test]
    fn one_history_is_never_taken_for_two_and_stays_within_its_bounds() {
        let (mut random, mut ours) = (fastrand::Rng::with_seed(1), Writer::default());
        let (mut peer, mut answers) = (Trails::default(), vec![]);
        ours.start();
        for _ in 0..1000 {
            let period = random.u64(1..5);
            ours.write(1 << random.u32(..16), &mut peer, |sequence| sequence % period == 0);
            answers.push(answer(&peer));
            match random.u32(..6) {
                0 => ours.start(),
                1 => ours.save(),
                2 => ours.journal = vec![ours.trails.save_all()],
                3 => ours.journal.push(ours.trails.save_all()),
                _ => {
                    let late = random.usize(answers.len().saturating_sub(3)..answers.len());
                    ours.trails.forget_answered(PEER, &answers[late], &ours.chain);
                }
            }
            assert!(answers.iter().all(|answer| !ours.is_exposed_by(answer)));
            assert!(ours.trails.peers.values().all(|peer| peer.unanswered.len() <= UNANSWERED_MAX));
            assert!(answer(&peer).received.len() <= RUNS_MAX);
        }
    }
}
