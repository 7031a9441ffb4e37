//! Telling a disk that was rolled back from one that was only switched off (R14).
//!
//! Each start adds an incarnation, with a random id, to a chain in the journal. Peers remember the latest incarnation they
//! have met and how far its journal had come. A disk whose chain does not contain that point is
//! older than something it once said, and may have lost a promise.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_map::{Map, Replacement};
use tessera_model::{ClusterId, Epoch, IncarnationId, NodeId, Position};

/// A peer whose memory is older than this many incarnations has nothing to check it against.
const INCARNATIONS_MAX: usize = 32;
/// How far the number of a reinstated disk's incarnation leaps, to pass those of the incarnations that ran in its place.
const REINSTATED_LEAP: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub number: u64,
    pub id: IncarnationId,
    /// The first batch that it journaled.
    pub start: Position,
    /// An operator has taken the disk back, so it may lack what earlier incarnations have shown.
    pub is_reinstated: bool,
}

impl Incarnation {
    pub fn at(self, synced: Position) -> LastSeen {
        LastSeen { number: self.number, incarnation: self.id, synced, last_heard: Position(0) }
    }
}

/// A point in a node's history that it has shown to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastSeen {
    pub number: u64,
    pub incarnation: IncarnationId,
    pub synced: Position,
    /// The last batch in which it had noted a packet from that peer. It may not have been synced yet.
    pub last_heard: Position,
}

impl LastSeen {
    /// Of two that have the same incarnation.
    pub fn is_behind(self, other: Self) -> bool {
        self.synced < other.synced || self.last_heard < other.last_heard
    }

    /// That incarnation, as a right to rejoin names it.
    pub fn as_replacement(self, node: NodeId) -> Replacement {
        Replacement { node, incarnation: (self.number > 0).then_some(self.incarnation) }
    }
}

/// An incarnation that no anchor has shown to follow the node's last one. That may have left a folder behind, beside an anchor
/// which still fits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnprovenStart {
    /// Above that of every unproven start of the node that this one knew of.
    rank: u64,
    incarnation: IncarnationId,
}

impl UnprovenStart {
    /// A disk that an operator has taken back outranks the incarnations that ran in its place.
    pub fn after(earlier: Option<Self>, incarnation: IncarnationId, is_reinstated: bool) -> Self {
        let step = if is_reinstated { REINSTATED_LEAP } else { 1 };
        Self { rank: earlier.map_or(0, |earlier| earlier.rank).saturating_add(step), incarnation }
    }

    pub fn incarnation(self) -> IncarnationId {
        self.incarnation
    }

    pub fn outranks(self, other: Option<Self>) -> bool {
        other.is_none_or(|other| other.rank < self.rank)
    }

    /// Only a lie can lead to it, and no later unproven start of the node would be news.
    pub fn has_last_rank(self) -> bool {
        self.rank == u64::MAX
    }

    /// Whether a disk whose own last unproven start is that one has missed this. A tie at the last rank could never be broken,
    /// and would make the disk suspect for ever.
    pub fn is_missed_by(self, own: Option<Self>) -> bool {
        own.is_none_or(|own| own != self && own.rank <= self.rank && !own.has_last_rank())
    }
}

/// The numbers of the latest incarnations that a node has met, of those peers that have had more than one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restarts {
    /// Rises with each change.
    pub edition: u64,
    pub incarnations: BTreeMap<NodeId, u64>,
    /// The latest unproven start of each node that it has heard of, from whomever, and its own.
    pub unproven_starts: BTreeMap<NodeId, UnprovenStart>,
}

impl Restarts {
    /// Returns whether the incarnation is news.
    pub fn meet(&mut self, node: NodeId, number: u64) -> bool {
        let is_news = number > self.incarnations.get(&node).copied().unwrap_or_default();
        if is_news {
            self.incarnations.insert(node, number);
            self.edition += 1;
        }
        is_news
    }

    /// Returns whether the unproven start is news.
    pub fn learn(&mut self, node: NodeId, unproven_start: UnprovenStart) -> bool {
        let is_news = unproven_start.outranks(self.unproven_starts.get(&node).copied());
        if is_news {
            self.unproven_starts.insert(node, unproven_start);
            self.edition += 1;
        }
        is_news
    }

    /// Goes back to an earlier unproven start of the node, or to none. Returns the one that it had.
    pub fn retract_unproven_start(
        &mut self,
        node: NodeId,
        known: Option<UnprovenStart>,
    ) -> Option<UnprovenStart> {
        let told = self.unproven_starts.get(&node).copied().filter(|told| told.outranks(known))?;
        self.unproven_starts.remove(&node);
        self.unproven_starts.extend(known.map(|known| (node, known)));
        self.edition += 1;
        Some(told)
    }
}

/// How far the node has come. It keeps this in memory that outlasts the process and is no part of the disk.
/// It is raised after each sync, before anything that reports that sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub reached: LastSeen,
    /// An incarnation that began on that very journal, and has said nothing yet.
    pub next: Option<IncarnationId>,
}

/// Whose anchor it is: the cluster, and the member's token.
pub type AnchorKey = (ClusterId, u64);

/// The incarnation that journaled a batch. A store keeps it with its rows, and so can be told from any that another
/// journal filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub member: AnchorKey,
    pub incarnation: IncarnationId,
    /// The first batch of that incarnation.
    pub first: Position,
}

/// What a node notes of a disk that it sets aside, so that an operator can take it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelved {
    pub cluster: ClusterId,
    pub member: NodeId,
    /// The point that a witness has shown it to lack.
    pub lacked: Option<LastSeen>,
    /// The epoch in which an operator gave it up.
    pub condemned: Option<Epoch>,
    /// The incarnation that set it aside. An operator names the disk by this, so that no word holds for a later occasion.
    pub label: IncarnationId,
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
pub struct Doubt {
    pub trust: Trust,
    /// The voters whose disks were already given up in the map that the disk in doubt had. Whoever has read a later word
    /// of this node had discounted theirs, so they were in no quorum with anything that the disk may have lost.
    pub given_up: Vec<GivenUp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GivenUp {
    pub node: NodeId,
    /// It had a right to rejoin, and so may have spoken since.
    pub replacement: Option<Replacement>,
}

impl GivenUp {
    pub fn of(map: &Map, node: NodeId) -> Option<Self> {
        match map.rejoin_right(node) {
            Some(rejoin_right) => {
                rejoin_right.replacement.map(|replacement| Self { node, replacement: Some(replacement) })
            }
            None => (!map.is_present(node)).then_some(Self { node, replacement: None }),
        }
    }

    /// What excuses the voter from both of two doubts. A right to rejoin in either outweighs a final loss in the other.
    fn and(self, other: Self) -> Option<Self> {
        let one_replacement_does =
            self.replacement.zip(other.replacement).is_none_or(|(ours, theirs)| ours == theirs);
        (self.node == other.node && one_replacement_does)
            .then_some(Self { replacement: self.replacement.or(other.replacement), ..self })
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

/// A node's latest incarnations, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chain(Vec<Incarnation>);

impl Chain {
    /// A disk is `reinstated` after it was set aside for lack of that point.
    pub fn successor(&self, id: IncarnationId, start: Position, reinstated: Option<LastSeen>) -> Incarnation {
        let next = self.0.last().map_or(0, |last| last.number + 1);
        let number = reinstated.map_or(next, |lacked| next.max(lacked.number) + REINSTATED_LEAP);
        Incarnation { number, id, start, is_reinstated: reinstated.is_some() }
    }

    pub fn push(&mut self, incarnation: Incarnation) {
        if self.0.len() == INCARNATIONS_MAX {
            self.0.remove(0);
        }
        self.0.push(incarnation);
    }

    #[inline]
    pub fn current(&self) -> Incarnation {
        *self.0.last().expect("a member has booted")
    }

    pub fn numbered(&self, number: u64) -> Option<Incarnation> {
        self.0.iter().find(|incarnation| incarnation.number == number).copied()
    }

    /// The one that journaled this batch, unless that is too long ago.
    pub fn of(&self, position: Position) -> Option<Incarnation> {
        self.0.iter().rfind(|incarnation| incarnation.start <= position).copied()
    }

    /// The first incarnation that is known to have come after the loss of a point that the chain does not contain.
    pub fn first_after_losing(&self, last_seen: LastSeen) -> u64 {
        let is_ours = self.0.iter().any(|incarnation| {
            (incarnation.number, incarnation.id) == (last_seen.number, last_seen.incarnation)
        });
        (last_seen.number + u64::from(is_ours)).min(self.current().number)
    }

    /// Of a journal that ends at `last`. One that has gone on in an incarnation which the anchor does not know
    /// has been elsewhere, and may have been set back there.
    pub fn trust(&self, last: Position, anchor: Option<Anchor>, copied: bool) -> Trust {
        let incarnation = self.current().id;
        match anchor {
            Some(Anchor { next, .. }) if next == Some(incarnation) => Trust::Whole,
            Some(Anchor { reached, .. }) if reached.incarnation == incarnation && reached.synced <= last => {
                Trust::Whole
            }
            Some(Anchor { reached, .. }) if reached.incarnation == incarnation || !self.contains(reached) => {
                Trust::Suspect
            }
            _ if copied => Trust::Suspect,
            _ => Trust::Unproven,
        }
    }

    /// Whether the disk, which now shows that last note, may go on in the place of one that has shown this point.
    pub fn follows(&self, last_seen: LastSeen, last_heard: Position) -> bool {
        self.contains(last_seen) && !self.lacks_note(last_seen, last_heard)
            || self.is_reinstated_after(last_seen)
    }

    /// Whether the incarnation that was last seen had noted a packet of the peer which this disk has not, its last note
    /// being that one.
    pub fn lacks_note(&self, last_seen: LastSeen, last_heard: Position) -> bool {
        // A note that a kill has taken was in a batch that a later incarnation has written anew.
        let has_that_batch = || {
            self.of(last_seen.last_heard).is_some_and(|incarnation| incarnation.id == last_seen.incarnation)
        };
        last_heard < last_seen.last_heard && has_that_batch()
    }

    /// Whether the incarnation that was last seen ends short of that point, though no start since has been unproven.
    /// This is the latest of those.
    pub fn is_cut_short_unnoticed(&self, last_seen: LastSeen, latest: Option<UnprovenStart>) -> bool {
        let mut later = self
            .0
            .iter()
            .skip_while(|incarnation| incarnation.id != last_seen.incarnation)
            .skip(1)
            .peekable();
        later.peek().is_some_and(|next| next.start <= last_seen.synced)
            && later.all(|incarnation| {
                latest.is_none_or(|unproven_start| unproven_start.incarnation != incarnation.id)
            })
    }

    /// Whether it has that incarnation, and no operator has taken the disk back since.
    pub fn answers_for(&self, id: IncarnationId) -> bool {
        self.0
            .iter()
            .rfind(|incarnation| incarnation.id == id || incarnation.is_reinstated)
            .is_some_and(|incarnation| incarnation.id == id)
    }

    pub fn is_reinstated_after(&self, last_seen: LastSeen) -> bool {
        self.0.iter().any(|incarnation| incarnation.is_reinstated && last_seen.number < incarnation.number)
    }

    pub fn contains(&self, last_seen: LastSeen) -> bool {
        let Some(index) = self.0.iter().position(|incarnation| incarnation.number == last_seen.number) else {
            return self.0.first().is_some_and(|oldest| last_seen.number < oldest.number);
        };
        self.0[index].id == last_seen.incarnation
            && self.0.get(index + 1).is_none_or(|next| last_seen.synced < next.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lost(node: u32, replacements_incarnation: Option<u32>) -> GivenUp {
        let replacement = replacements_incarnation.map(|incarnation| Replacement {
            node: NodeId(9),
            incarnation: Some(IncarnationId(incarnation)),
        });
        GivenUp { node: NodeId(node), replacement }
    }

    #[test]
    fn no_unproven_start_is_still_missed_by_the_one_that_follows_it() {
        for rank in [1, u64::MAX - 1, u64::MAX] {
            let told = UnprovenStart { rank, incarnation: IncarnationId(1) };
            assert!(told.is_missed_by(None));
            assert!(
                !told.is_missed_by(Some(UnprovenStart::after(Some(told), IncarnationId(2), false))),
                "{rank}"
            );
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
