//! The ranges of an attempt, and which of them deal with each other.

use std::ops::{Deref, Range};

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use smallvec::{SmallVec, smallvec};
use tessera_model::GenerationId;

use crate::message::ToShare;

/// A set of a star's riders fits what was padding in every record.
pub const STAR_RIDERS_MAX: usize = u32::BITS as usize;

/// Every generation that an attempt is stamped with, as far as a share must know. It never changes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Route {
    #[serde(deserialize_with = "at_least_one")]
    generations: SmallVec<[GenerationId; 2]>,
    #[serde(rename = "wide")]
    shape: Shape,
}

/// How the ranges tell each other of their parts, and that they have applied. Version 7 has the first two, as a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Shape {
    /// Each to each. That is quickest, but grows with the square of their number.
    #[default]
    Direct,
    /// Through the first, the *hub*, which rules for all.
    Wide,
    /// The hub of a star, and then its spokes in the order of their riders. The last rider of each has a bit.
    Star(u32),
    /// The hub of a star and one spoke, with the number that the spoke's first rider has at the hub.
    Spoke(u8),
}

fn at_least_one<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SmallVec<[GenerationId; 2]>, D::Error> {
    let generations = SmallVec::deserialize(deserializer)?;
    if generations.is_empty() { Err(D::Error::custom("an empty route")) } else { Ok(generations) }
}

impl Route {
    pub fn new(generations: impl Iterator<Item = GenerationId>, direct_max: usize) -> Self {
        let generations: SmallVec<_> = generations.collect();
        Self { shape: if generations.len() > direct_max { Shape::Wide } else { Shape::Direct }, generations }
    }

    pub(super) fn weight(&self) -> usize {
        if self.generations.spilled() { size_of_val(&self[..]) } else { 0 }
    }

    /// That of a wide attempt.
    pub fn hub(&self) -> Option<GenerationId> {
        (self.shape == Shape::Wide).then(|| self.generations[0])
    }

    /// The other generations that this one deals with.
    #[inline]
    pub fn partners(&self, own: GenerationId) -> impl DoubleEndedIterator<Item = GenerationId> {
        let known = if self.hub().is_some_and(|hub| hub != own) { &self[..1] } else { self };
        known.iter().copied().filter(move |&other| other != own)
    }
}

/// A *star* is a bundle whose riders all use one range, its hub, and each one other, its *spoke*.
impl Route {
    /// That of the hub's share. Each spoke comes with how many riders it has.
    pub fn of_star(hub: GenerationId, spokes: impl Iterator<Item = (GenerationId, usize)>) -> Self {
        let (mut generations, mut riders, mut lasts) = (smallvec![hub], 0, 0);
        for (spoke, count) in spokes {
            SmallVec::push(&mut generations, spoke);
            riders += count;
            lasts |= 1 << (riders - 1);
        }
        Self { generations, shape: Shape::Star(lasts) }
    }

    pub fn of_spoke(hub: GenerationId, spoke: GenerationId, first_rider: usize) -> Self {
        Self { generations: smallvec![hub, spoke], shape: Shape::Spoke(first_rider as u8) }
    }

    /// Whether it is that of any share of a star.
    pub fn is_star(&self) -> bool {
        self.has_spokes() || self.is_spoke()
    }

    pub fn has_spokes(&self) -> bool {
        matches!(self.shape, Shape::Star(_))
    }

    pub fn is_spoke(&self) -> bool {
        matches!(self.shape, Shape::Spoke(_))
    }

    /// Each with its riders. There are none unless this is the route of a star's hub.
    pub fn spokes(&self) -> impl Iterator<Item = (GenerationId, Range<usize>)> {
        let (mut lasts, mut start) = (if let Shape::Star(lasts) = self.shape { lasts } else { 0 }, 0);
        self.generations.iter().skip(1).map_while(move |&spoke| {
            let end = lasts.trailing_zeros() as usize + 1;
            lasts &= lasts.checked_sub(1)?;
            Some((spoke, std::mem::replace(&mut start, end)..end))
        })
    }

    /// B1: the number that the share's first rider has in the whole attempt.
    pub fn first_rider(&self) -> usize {
        match self.shape {
            Shape::Spoke(first) => first.into(),
            Shape::Direct | Shape::Wide | Shape::Star(_) => 0,
        }
    }

    /// A part or a ruling, as that generation is to hear it. A spoke hears only of its own riders.
    pub fn narrow(&self, to: GenerationId, mut message: ToShare) -> ToShare {
        if let Some((_, riders)) = self.spokes().find(|(spoke, _)| *spoke == to) {
            match &mut message {
                ToShare::Part(_, part) | ToShare::SecondhandPart(_, part) => *part = part.slice(riders),
                ToShare::Applied { ruling, .. } | ToShare::Replayed { ruling, .. } => {
                    *ruling = ruling.slice(riders)
                }
                _ => unreachable!("nothing else that leaves a hub has riders"),
            }
        }
        message
    }
}

impl Deref for Route {
    type Target = [GenerationId];
    #[inline]
    fn deref(&self) -> &[GenerationId] {
        &self.generations
    }
}

impl Clone for Route {
    fn clone(&self) -> Self {
        Self { generations: SmallVec::from_slice(self), shape: self.shape }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A wide one would have no hub.
    #[test]
    fn an_empty_route_is_not_decoded() {
        let is_decoded = |ranges| {
            let route = Route { generations: (0..ranges).map(GenerationId).collect(), shape: Shape::Wide };
            postcard::from_bytes::<Route>(&postcard::to_stdvec(&route).unwrap()).is_ok()
        };
        assert_eq!([0, 1, 40].map(is_decoded), [false, true, true]);
    }

    #[test]
    fn the_spokes_of_a_full_star_divide_its_riders() {
        let [hub, one, other] = [1, 2, 3].map(GenerationId);
        let route = Route::of_star(hub, [(one, 1), (other, STAR_RIDERS_MAX - 1)].into_iter());
        assert!(route.spokes().eq([(one, 0..1), (other, 1..STAR_RIDERS_MAX)]));
        assert_eq!(Route::of_spoke(hub, other, 1).spokes().count(), 0);
    }
}
