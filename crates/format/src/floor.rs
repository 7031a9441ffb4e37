//! Floors: how a few bytes speak for all the attempts that are over.
//!
//! Each generation has a floor of its own, because a fence in one does not bind the voters of the
//! next (H3). Floors form a lattice: they only ever rise, by [`Floors::join`].

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessera_map::Range;
use tessera_model::{AttemptId, GenerationId, Timestamp};

use crate::attempt::{Share, ShareId};

/// A replica's promise to cast no more votes in one generation, for two kinds of attempt, and to confirm no old scans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// For those that began before this.
    pub bound: Timestamp,
    /// For those that claim a request id from before this (R8), or whose age may be lower (L5).
    pub horizon: Timestamp,
    /// It confirms neither the scans nor the read-only attempts that began before this (R6, Q6).
    pub scans: Timestamp,
}

impl Fence {
    pub fn shuts_out(self, share: &Share) -> bool {
        share.id.attempt.time < self.bound || share.claim_time() < self.horizon
    }

    pub fn join(self, other: Fence) -> Fence {
        Fence {
            bound: self.bound.max(other.bound),
            horizon: self.horizon.max(other.horizon),
            scans: self.scans.max(other.scans),
        }
    }
}

/// The fences of one range's open generations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fences(SmallVec<[(GenerationId, Fence); 1]>);

impl Fences {
    #[inline]
    pub fn of(&self, generation: GenerationId) -> Fence {
        self.iter().find(|(id, _)| *id == generation).map(|(_, fence)| fence).unwrap_or_default()
    }

    /// In the order of their generations.
    pub fn iter(&self) -> impl Iterator<Item = (GenerationId, Fence)> {
        self.0.iter().copied()
    }

    pub fn set(&mut self, generation: GenerationId, fence: Fence) {
        match self.0.binary_search_by_key(&generation, |(id, _)| *id) {
            Ok(index) => self.0[index].1 = fence,
            Err(index) => self.0.insert(index, (generation, fence)),
        }
    }

    pub fn retain(&mut self, test: impl Fn(GenerationId) -> bool) {
        self.0.retain(|(generation, _)| test(*generation));
        self.0.shrink_to_fit();
    }
}

/// Covers the attempts that began before `bound`, less the exceptions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub bound: Timestamp,
    /// In order, and all below the bound.
    pub except: Vec<AttemptId>,
}

impl Floor {
    #[inline]
    pub fn covers(&self, attempt: AttemptId) -> bool {
        attempt.time < self.bound && self.except.binary_search(&attempt).is_err()
    }

    pub fn includes(&self, other: &Floor) -> bool {
        self.bound >= other.bound && !self.except.iter().any(|&attempt| other.covers(attempt))
    }

    fn join(&self, other: &Floor) -> Floor {
        let uncovered = |attempt: &AttemptId| !self.covers(*attempt) && !other.covers(*attempt);
        let mut except: Vec<_> = self.except.iter().chain(&other.except).copied().filter(uncovered).collect();
        except.sort_unstable();
        except.dedup();
        Floor { bound: self.bound.max(other.bound), except }
    }

    fn meet(&self, other: &Floor) -> Floor {
        let bound = self.bound.min(other.bound);
        let mut except: Vec<_> =
            self.except.iter().chain(&other.except).copied().filter(|attempt| attempt.time < bound).collect();
        except.sort_unstable();
        except.dedup();
        Floor { bound, except }
    }

    /// It covers every attempt that began before this.
    pub fn first_uncovered(&self) -> Timestamp {
        self.except.first().map_or(self.bound, |attempt| attempt.time)
    }

    /// Whether it covers its whole generation.
    pub fn is_complete(&self) -> bool {
        self.bound == Timestamp::MAX && self.except.is_empty()
    }
}

/// The floors of one range's open generations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floors(SmallVec<[(GenerationId, Floor); 1]>);

static NO_FLOOR: Floor = Floor { bound: Timestamp(0), except: Vec::new() };

impl Floors {
    #[inline]
    pub fn of(&self, generation: GenerationId) -> &Floor {
        self.iter().find(|(id, _)| *id == generation).map_or(&NO_FLOOR, |(_, floor)| floor)
    }

    pub fn iter(&self) -> impl Iterator<Item = &(GenerationId, Floor)> {
        self.0.iter()
    }

    #[inline]
    pub fn covers(&self, id: ShareId) -> bool {
        self.of(id.generation).covers(id.attempt)
    }

    pub fn exceptions(&self) -> impl Iterator<Item = ShareId> {
        self.iter().flat_map(|&(generation, ref floor)| {
            floor.except.iter().map(move |&attempt| ShareId { generation, attempt })
        })
    }

    /// From now on they cover the exceptions that pass the test.
    pub fn lift(&mut self, test: impl Fn(ShareId) -> bool) {
        for &mut (generation, ref mut floor) in &mut self.0 {
            floor.except.retain(|&attempt| !test(ShareId { generation, attempt }));
        }
    }

    pub fn has_exceptions(&self) -> bool {
        self.iter().any(|(_, floor)| !floor.except.is_empty())
    }

    /// They cover every attempt of the range's open generations that began before this.
    pub fn first_uncovered(&self, range: &Range) -> Timestamp {
        range.generations().map(|open| self.of(open.id).first_uncovered()).min().unwrap_or_default()
    }

    /// They cover no attempt that began later.
    pub fn highest_bound(&self) -> Timestamp {
        self.iter().map(|(_, floor)| floor.bound).max().unwrap_or_default()
    }

    /// Whether these cover all that the others do.
    pub fn includes(&self, other: &Floors) -> bool {
        other.iter().all(|(generation, floor)| self.of(*generation).includes(floor))
    }

    /// The same, for the generations that are open in the range.
    pub fn includes_within(&self, other: &Floors, range: &Range) -> bool {
        other.iter().all(|(generation, floor)| {
            range.generation(*generation).is_none() || self.of(*generation).includes(floor)
        })
    }

    pub fn raise(&mut self, generation: GenerationId, floor: &Floor) {
        match self.0.binary_search_by_key(&generation, |(id, _)| *id) {
            Ok(index) => self.0[index].1 = self.0[index].1.join(floor),
            Err(index) => self.0.insert(index, (generation, floor.clone())),
        }
    }

    pub fn join(&mut self, other: &Floors) {
        other.iter().for_each(|(generation, floor)| self.raise(*generation, floor));
    }

    /// Covers what both do.
    pub fn meet(&self, other: &Floors) -> Floors {
        let met = self.iter().map(|(generation, floor)| (*generation, floor.meet(other.of(*generation))));
        Floors(met.filter(|(_, floor)| *floor != NO_FLOOR).collect())
    }

    /// Drops the floors of generations that are not open in the range.
    pub fn confine(&mut self, range: &Range) {
        self.0.retain(|(generation, _)| range.generation(*generation).is_some());
        self.0.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn attempt(time: u64) -> AttemptId {
        AttemptId { time: Timestamp(time), ..AttemptId::default() }
    }

    #[test]
    fn a_join_covers_what_either_covers_and_a_meet_what_both_do() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut draw = || {
            let bound = random.u64(0..8);
            Floor {
                bound: Timestamp(bound),
                except: (0..bound).filter(|_| random.bool()).map(attempt).collect(),
            }
        };
        for _ in 0..1000 {
            let (a, b) = (draw(), draw());
            let joined = a.join(&b);
            for id in (0..8).map(attempt) {
                assert_eq!(joined.covers(id), a.covers(id) || b.covers(id));
                assert_eq!(a.meet(&b).covers(id), a.covers(id) && b.covers(id));
                assert!(!a.includes(&b) || a.covers(id) || !b.covers(id));
            }
            assert!(joined.includes(&a) && joined.includes(&b));
        }
    }
}
