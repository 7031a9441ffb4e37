//! Telling a disk that was rolled back from one that was only switched off (R14).
//!
//! Each start adds a random boot to a chain in the journal. Peers remember the latest boot they
//! have met and how far its journal had come. A disk whose chain does not contain that point is
//! older than something it once said, and may have lost a promise.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_map::{Heir, Map};
use tessera_model::{BootId, ClusterId, Epoch, NodeId, Position};

/// A peer whose memory is older than this many boots has nothing to check it against.
const BOOTS_MAX: usize = 32;
/// How far the number of a reinstated disk's boot leaps, to pass those of the lives that ran in its place.
const REINSTATED_LEAP: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    pub number: u64,
    pub id: BootId,
    /// The first batch that it journaled.
    pub start: Position,
    /// An operator has taken the disk back, so it may lack what earlier boots have shown.
    pub is_reinstated: bool,
}

impl Boot {
    pub fn at(self, synced: Position) -> Sighting {
        Sighting { number: self.number, boot: self.id, synced, last_heard: Position(0) }
    }
}

/// A point in a node's life that it has shown to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub number: u64,
    pub boot: BootId,
    pub synced: Position,
    /// The last batch in which it had noted a letter from that peer. It may not have been synced yet.
    pub last_heard: Position,
}

impl Sighting {
    /// Of two that have the same boot.
    pub(crate) fn is_behind(self, other: Self) -> bool {
        self.synced < other.synced || self.last_heard < other.last_heard
    }

    /// That boot, as a reprieve names it.
    pub(crate) fn as_heir(self, node: NodeId) -> Heir {
        Heir { node, boot: (self.number > 0).then_some(self.boot) }
    }
}

/// A life that no anchor has shown to follow the node's last one. That may have left a folder behind, beside an anchor
/// which still fits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// Above that of every arrival of the node that this one knew of.
    rank: u64,
    boot: BootId,
}

impl Arrival {
    /// A disk that an operator has taken back outranks the lives that ran in its place.
    pub fn after(earlier: Option<Self>, boot: BootId, is_reinstated: bool) -> Self {
        let step = if is_reinstated { REINSTATED_LEAP } else { 1 };
        Self { rank: earlier.map_or(0, |earlier| earlier.rank).saturating_add(step), boot }
    }

    pub fn outranks(self, other: Option<Self>) -> bool {
        other.is_none_or(|other| other.rank < self.rank)
    }

    /// Only a lie can lead to it, and no later arrival of the node would be news.
    pub fn has_last_rank(self) -> bool {
        self.rank == u64::MAX
    }

    /// Whether a disk whose own last arrival is that one has missed this. A tie at the last rank could never be broken,
    /// and would make the disk suspect for ever.
    pub fn is_missed_by(self, own: Option<Self>) -> bool {
        own.is_none_or(|own| own != self && own.rank <= self.rank && !own.has_last_rank())
    }
}

/// The numbers of the latest boots that a node has met, of those peers that have had more than one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restarts {
    /// Rises with each change.
    pub edition: u64,
    pub boots: BTreeMap<NodeId, u64>,
    /// The latest arrival of each node that it has heard of, from whomever, and its own.
    pub arrivals: BTreeMap<NodeId, Arrival>,
}

impl Restarts {
    /// Returns whether the boot is news.
    pub fn meet(&mut self, node: NodeId, number: u64) -> bool {
        let is_news = number > self.boots.get(&node).copied().unwrap_or_default();
        if is_news {
            self.boots.insert(node, number);
            self.edition += 1;
        }
        is_news
    }

    /// Returns whether the arrival is news.
    pub fn learn(&mut self, node: NodeId, arrival: Arrival) -> bool {
        let is_news = arrival.outranks(self.arrivals.get(&node).copied());
        if is_news {
            self.arrivals.insert(node, arrival);
            self.edition += 1;
        }
        is_news
    }

    /// Goes back to an earlier arrival of the node, or to none. Returns the one that it had.
    pub fn retract_arrival(&mut self, node: NodeId, known: Option<Arrival>) -> Option<Arrival> {
        let told = self.arrivals.get(&node).copied().filter(|told| told.outranks(known))?;
        self.arrivals.remove(&node);
        self.arrivals.extend(known.map(|known| (node, known)));
        self.edition += 1;
        Some(told)
    }
}

/// The node's own sighting of itself, which it keeps in memory that outlasts the process and is no part of the disk.
/// It is raised after each sync, before anything that reports that sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub(crate) reached: Sighting,
    /// A boot that began on that very journal, and has said nothing yet.
    pub(crate) next: Option<BootId>,
}

/// Whose anchor it is: the cluster, and the member's token.
pub type AnchorKey = (ClusterId, u64);

/// The boot that journaled a batch. A store keeps it with its rows, and so can be told from any that another journal filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub member: AnchorKey,
    pub boot: BootId,
    /// The first batch of that boot.
    pub first: Position,
}

/// What a node notes of a disk that it sets aside, so that an operator can take it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelved {
    pub cluster: ClusterId,
    pub member: NodeId,
    /// The point that a witness has shown it to lack.
    pub lacked: Option<Sighting>,
    /// The epoch in which an operator gave it up.
    pub condemned: Option<Epoch>,
    /// The life that set it aside. An operator names the disk by this, so that no word holds for a later occasion.
    pub label: BootId,
}

impl Shelved {
    /// The map may be too old to have its member.
    pub fn may_come_back(&self, map: &Map) -> bool {
        self.cluster == map.cluster() && (map.may_speak(self.member) || self.member > map.last_node())
    }
}

/// What a replica that recollects knows of its own disk, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trust {
    /// It has all that it has ever reported, or an operator says so.
    Whole,
    /// Nothing tells, as after a reboot.
    Unproven,
    /// It is old, or a copy.
    Suspect,
}

/// How far a replica that recollects trusts its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub trust: Trust,
    /// The voters whose disks were already given up in the map that the disk in doubt had. Whoever has read a later word
    /// of this node had discounted theirs, so they were in no quorum with anything that the disk may have lost.
    pub given_up: Vec<GivenUp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GivenUp {
    pub node: NodeId,
    /// It had a reprieve, and so may have spoken since.
    pub heir: Option<Heir>,
}

impl GivenUp {
    pub fn of(map: &Map, node: NodeId) -> Option<Self> {
        match map.reprieve(node) {
            Some(reprieve) => reprieve.heir.map(|heir| Self { node, heir: Some(heir) }),
            None => (!map.is_present(node)).then_some(Self { node, heir: None }),
        }
    }

    /// What excuses the voter from both of two doubts. A reprieve in either outweighs a final loss in the other.
    fn and(self, other: Self) -> Option<Self> {
        let one_heir_does = self.heir.zip(other.heir).is_none_or(|(ours, theirs)| ours == theirs);
        (self.node == other.node && one_heir_does).then_some(Self { heir: self.heir.or(other.heir), ..self })
    }
}

impl Doubt {
    pub fn new(trust: Trust) -> Self {
        Self { trust, given_up: vec![] }
    }

    /// The worse of the two.
    pub fn join(mut self, mut other: Self) -> Self {
        if self.trust < other.trust {
            std::mem::swap(&mut self, &mut other);
        }
        if other.trust > Trust::Whole {
            let in_both = |ours: &GivenUp| other.given_up.iter().find_map(|&theirs| ours.and(theirs));
            self.given_up = self.given_up.iter().filter_map(in_both).collect();
        }
        self
    }
}

/// A node's latest boots, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chain(Vec<Boot>);

impl Chain {
    /// A disk is `reinstated` after it was set aside for lack of that point.
    pub fn successor(&self, id: BootId, start: Position, reinstated: Option<Sighting>) -> Boot {
        let next = self.0.last().map_or(0, |last| last.number + 1);
        let number = reinstated.map_or(next, |lacked| next.max(lacked.number) + REINSTATED_LEAP);
        Boot { number, id, start, is_reinstated: reinstated.is_some() }
    }

    pub fn push(&mut self, boot: Boot) {
        if self.0.len() == BOOTS_MAX {
            self.0.remove(0);
        }
        self.0.push(boot);
    }

    pub fn current(&self) -> Boot {
        *self.0.last().expect("a member has booted")
    }

    pub(crate) fn numbered(&self, number: u64) -> Option<Boot> {
        self.0.iter().find(|boot| boot.number == number).copied()
    }

    /// The one that journaled this batch, unless that is too long ago.
    pub fn of(&self, position: Position) -> Option<Boot> {
        self.0.iter().rfind(|boot| boot.start <= position).copied()
    }

    /// The first boot that is known to have come after the loss of a point that the chain does not contain.
    pub fn first_after_losing(&self, sighting: Sighting) -> u64 {
        let is_ours = self.0.iter().any(|boot| (boot.number, boot.id) == (sighting.number, sighting.boot));
        (sighting.number + u64::from(is_ours)).min(self.current().number)
    }

    /// Of a journal that ends at `last`. One that has gone on in a life which the anchor does not know
    /// has been elsewhere, and may have been set back there.
    pub(crate) fn trust(&self, last: Position, anchor: Option<Anchor>, copied: bool) -> Trust {
        let boot = self.current().id;
        match anchor {
            Some(Anchor { next, .. }) if next == Some(boot) => Trust::Whole,
            Some(Anchor { reached, .. }) if reached.boot == boot && reached.synced <= last => Trust::Whole,
            Some(Anchor { reached, .. }) if reached.boot == boot || !self.contains(reached) => Trust::Suspect,
            _ if copied => Trust::Suspect,
            _ => Trust::Unproven,
        }
    }

    /// Whether the disk, which now shows that last note, may go on in the place of one that has shown this point.
    pub fn follows(&self, sighting: Sighting, last_heard: Position) -> bool {
        self.contains(sighting) && !self.lacks_note(sighting, last_heard)
            || self.is_reinstated_after(sighting)
    }

    /// Whether the boot that was sighted had noted a letter of the peer which this disk has not, its last note being that one.
    pub fn lacks_note(&self, sighting: Sighting, last_heard: Position) -> bool {
        // A note that a kill has taken was in a batch that a later boot has written anew.
        let has_that_batch = || self.of(sighting.last_heard).is_some_and(|boot| boot.id == sighting.boot);
        last_heard < sighting.last_heard && has_that_batch()
    }

    /// Whether the sighted boot ends short of that point, though no boot since has been an arrival. This is the latest of those.
    pub fn is_cut_short_unnoticed(&self, sighting: Sighting, latest: Option<Arrival>) -> bool {
        let mut later = self.0.iter().skip_while(|boot| boot.id != sighting.boot).skip(1).peekable();
        later.peek().is_some_and(|next| next.start <= sighting.synced)
            && later.all(|boot| latest.is_none_or(|arrival| arrival.boot != boot.id))
    }

    /// Whether it has that boot, and no operator has taken the disk back since.
    pub fn answers_for(&self, id: BootId) -> bool {
        self.0.iter().rfind(|boot| boot.id == id || boot.is_reinstated).is_some_and(|boot| boot.id == id)
    }

    pub fn is_reinstated_after(&self, sighting: Sighting) -> bool {
        self.0.iter().any(|boot| boot.is_reinstated && sighting.number < boot.number)
    }

    pub fn contains(&self, sighting: Sighting) -> bool {
        let Some(index) = self.0.iter().position(|boot| boot.number == sighting.number) else {
            return self.0.first().is_some_and(|oldest| sighting.number < oldest.number);
        };
        self.0[index].id == sighting.boot
            && self.0.get(index + 1).is_none_or(|next| sighting.synced < next.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lost(node: u32, heirs_boot: Option<u32>) -> GivenUp {
        let heir = heirs_boot.map(|boot| Heir { node: NodeId(9), boot: Some(BootId(boot)) });
        GivenUp { node: NodeId(node), heir }
    }

    #[test]
    fn no_arrival_is_still_missed_by_the_one_that_follows_it() {
        for rank in [1, u64::MAX - 1, u64::MAX] {
            let told = Arrival { rank, boot: BootId(1) };
            assert!(told.is_missed_by(None));
            assert!(!told.is_missed_by(Some(Arrival::after(Some(told), BootId(2), false))), "{rank}");
        }
    }

    #[test]
    fn two_doubts_excuse_a_voter_only_on_the_terms_of_both() {
        let doubt = |lost| Doubt { trust: Trust::Unproven, given_up: vec![lost] };
        for (one, other, both) in [
            (lost(1, None), lost(1, None), vec![lost(1, None)]),
            (lost(1, Some(5)), lost(1, Some(5)), vec![lost(1, Some(5))]),
            (lost(1, Some(5)), lost(1, None), vec![lost(1, Some(5))]),
            (lost(1, Some(5)), lost(1, Some(6)), vec![]),
            (lost(1, None), lost(2, None), vec![]),
        ] {
            assert_eq!(doubt(one).join(doubt(other)).given_up, both);
            assert_eq!(doubt(other).join(doubt(one)).given_up, both);
        }
    }
}
