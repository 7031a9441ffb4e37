//! Who holds a generation's rows and who votes in it, in a form that is quick to ask.
//!
//! A [`Range`] says the same, but spread over several allocations, and every message of a transaction asks.

use std::ops::{BitAnd, BitOr, BitOrAssign, Sub, SubAssign};

use tessera_model::{NodeId, RangeId};

use super::{Generation, Nodes, Range};

/// Two replica sets of five need no more, even if they have no node in common.
const HOLDERS_MAX: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Electorate {
    pub range: RangeId,
    pub is_system: bool,
    count: u8,
    /// The same twice, except in the joint step of a move.
    sets: [Seats; 2],
    /// As [`Generation::needed_sets`].
    needed: [Seats; 2],
    holders: [NodeId; HOLDERS_MAX],
}

/// Some of an electorate's holders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seats(u16);

impl Electorate {
    pub fn of(range: &Range, generation: &Generation) -> Self {
        let mut electorate = Self {
            range: range.id,
            is_system: range.is_system(),
            count: 0,
            sets: Default::default(),
            needed: Default::default(),
            holders: Default::default(),
        };
        for (place, node) in electorate.holders.iter_mut().zip(range.holders()) {
            (*place, electorate.count) = (node, electorate.count + 1);
        }
        let seats = |set: Option<&Nodes>| electorate.those(|node| set.is_some_and(|set| set.contains(&node)));
        let both = |sets: &[Nodes]| [sets.first(), sets.last()].map(seats);
        Self { sets: both(&generation.sets), needed: both(generation.needed_sets()), ..electorate }
    }

    /// As [`Range::holders`].
    #[inline]
    pub fn holders(&self) -> &[NodeId] {
        &self.holders[..usize::from(self.count)]
    }

    #[inline]
    pub fn voters(&self) -> Seats {
        self.sets[0] | self.sets[1]
    }

    /// In the joint step, the old replica set.
    #[inline]
    pub fn replicas(&self) -> Seats {
        self.sets[0]
    }

    /// Empty unless the node is a holder.
    #[inline]
    pub fn seat(&self, node: NodeId) -> Seats {
        Seats(self.holders().iter().position(|&holder| holder == node).map_or(0, |index| 1 << index))
    }

    #[inline]
    pub fn has_voter(&self, node: NodeId) -> bool {
        !(self.seat(node) & self.voters()).is_empty()
    }

    /// Whether they are two voters, and neither takes the other's place in a move.
    #[inline]
    pub fn has_in_one_set(&self, one: NodeId, other: NodeId) -> bool {
        let both = self.those(|node| node == one || node == other);
        self.sets.iter().any(|&set| (both & set).0.count_ones() == 2)
    }

    #[inline]
    pub fn those(&self, test: impl Fn(NodeId) -> bool) -> Seats {
        Seats(self.holders().iter().rev().fold(0, |seats, &node| seats << 1 | u16::from(test(node))))
    }

    #[inline]
    pub fn nodes(&self, seats: Seats) -> impl Iterator<Item = NodeId> {
        seats.indexes().map(|index| self.holders[index as usize])
    }

    /// Whether they are a majority of every set that is needed.
    #[inline]
    pub fn is_quorum(&self, seats: Seats) -> bool {
        let [one, other] = self.needed;
        seats.is_majority_of(one) && (one == other || seats.is_majority_of(other))
    }

    pub fn spares_a_set(&self) -> bool {
        self.needed != self.sets
    }

    /// As [`Generation::quorum`].
    #[inline]
    pub fn quorum(&self, test: impl Fn(NodeId) -> bool) -> bool {
        self.is_quorum(self.those(test))
    }
}

impl Seats {
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// One of them, counting round and round.
    #[inline]
    pub fn nth_in_turn(self, number: u64) -> Self {
        let nth =
            number.checked_rem(self.0.count_ones().into()).and_then(|nth| self.indexes().nth(nth as usize));
        Self(nth.map_or(0, |index| 1 << index))
    }

    /// The seats that come before the first of these.
    #[inline]
    pub fn all_before(self) -> Self {
        Self(self.0.wrapping_sub(1) & !self.0)
    }

    #[inline]
    fn indexes(mut self) -> impl Iterator<Item = u32> {
        std::iter::from_fn(move || {
            let index = (!self.is_empty()).then(|| self.0.trailing_zeros())?;
            self.0 &= self.0 - 1;
            Some(index)
        })
    }

    /// Those who are there outlast those who are not. Counting bits takes longer without an instruction that older processors lack.
    #[inline]
    fn is_majority_of(self, set: Self) -> bool {
        let mut present = (self & set).indexes();
        (set - self).indexes().for_each(|_| _ = present.next());
        present.next().is_some()
    }
}

impl BitOr for Seats {
    type Output = Self;
    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Seats {
    type Output = Self;
    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Seats {
    type Output = Self;
    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BitOrAssign for Seats {
    #[inline]
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl SubAssign for Seats {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}
