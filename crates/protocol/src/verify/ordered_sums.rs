//! W11: hashes of the sums that each attempt's tallies would have made, had none passed another.
//!
//! Replicas apply tallies in different orders, and so log different sums. But each can work out from its own sums and the
//! deltas what they would have been in the order of the timestamps, and a wrong row is wrong in those too. Equal hashes
//! therefore spare a proof. Unequal or missing ones cost a proof and nothing else, so nothing here is journaled or sent again.
//!
//! A leaver and its heir send each other none.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::{AttemptId, GenerationId, Timestamp, Value};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::format::attempt::ShareId;

/// A replica that forgets nothing keeps no more of its fellows' hashes.
const HEARD_MAX: usize = 1 << 16;

/// Of a share, in the order of attempts. A replica whose range splits or merges can have two shares of one attempt.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub at: Timestamp,
    attempt: AttemptId,
    generation: GenerationId,
}

impl Place {
    pub fn of(ShareId { generation, attempt }: ShareId, at: Timestamp) -> Self {
        Self { at, attempt, generation }
    }
}

#[derive(Default)]
pub(crate) struct OrderedSums {
    /// Those that are not hashed yet. Each key's are in the order that their sums stand for.
    adds: Vec<Add>,
    ours: BTreeMap<Place, u64>,
    heard: BTreeSet<(Timestamp, u64)>,
}

#[derive(Clone, Copy)]
struct Add {
    key: u64,
    place: Place,
    delta: i64,
    sum: i64,
}

impl OrderedSums {
    /// Call it for all of an attempt's tallies or for none, as they are applied.
    pub fn note(&mut self, key: &[u8], place: Place, delta: i64, sum: Option<&Value>) {
        let sum = sum.and_then(Value::integer).unwrap_or_default();
        self.adds.push(Add { key: xxh3_64(key), place, delta, sum });
    }

    pub fn has_unhashed(&self) -> bool {
        !self.adds.is_empty()
    }

    /// Hashes the attempts before this time, which must have been applied with all that they passed. Returns what to tell
    /// the fellows.
    pub fn hash_until(&mut self, until: Timestamp) -> Vec<(Timestamp, u64)> {
        self.adds.sort_by_key(|add| add.key);
        self.adds.chunk_by_mut(|one, other| one.key == other.key).for_each(put_in_order);
        let mut hashes = BTreeMap::<Place, u64>::new();
        for Add { key, place, sum, .. } in self.adds.extract_if(.., |add| add.place.at < until) {
            let hash = hashes
                .entry(place)
                .or_insert_with(|| xxh3_64_with_seed(&place.attempt.to_bytes(), place.generation.0));
            *hash = hash.wrapping_add(xxh3_64_with_seed(&sum.to_le_bytes(), key));
        }
        let news = hashes.iter().map(|(place, &hash)| (place.at, hash)).collect();
        self.ours.extend(hashes);
        news
    }

    pub fn hear(&mut self, hashes: &[(Timestamp, u64)]) {
        self.heard.extend(hashes.iter().take(HEARD_MAX.saturating_sub(self.heard.len())));
    }

    /// Whether a fellow has the same sums for the attempt at this place.
    pub fn are_seconded(&self, place: Place) -> bool {
        self.ours.get(&place).is_some_and(|&hash| self.heard.contains(&(place.at, hash)))
    }

    /// For a split or a merge.
    pub fn inherit(&mut self, former: &Self) {
        self.adds.extend(&former.adds);
        self.ours.extend(&former.ours);
        self.heard.extend(&former.heard);
    }

    pub fn forget_before(&mut self, at: Timestamp) {
        self.ours = self.ours.split_off(&Place { at, ..Place::default() });
        self.heard = self.heard.split_off(&(at, 0));
    }
}

/// Takes the deltas so far out of each sum, and puts in those of the earlier places. An exact write between two tallies has
/// the same deltas before it in both orders.
fn put_in_order(adds: &mut [Add]) {
    if adds.is_sorted_by_key(|add| add.place) {
        return;
    }
    let shift = |adds: &mut [Add], by: fn(i64, i64) -> i64| {
        let mut deltas = 0i64;
        for add in adds {
            deltas = deltas.wrapping_add(add.delta);
            add.sum = by(add.sum, deltas);
        }
    };
    shift(adds, i64::wrapping_sub);
    adds.sort_by_key(|add| add.place);
    shift(adds, i64::wrapping_add);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(at: u64) -> Place {
        Place { at: Timestamp(at), ..Place::default() }
    }

    /// Each attempt adds its time to two keys, of which the first begins with this balance.
    fn replica(balance: i64, order: &[u64], hashed_every: usize) -> (OrderedSums, Vec<(Timestamp, u64)>) {
        let (mut sums, mut rows, mut told) = (OrderedSums::default(), [balance, 0, 0, 0], vec![]);
        for (done, &at) in order.iter().enumerate() {
            for key in [0, 1 + at as usize % 3] {
                rows[key] += at as i64;
                sums.note(&[key as u8], place(at), at as i64, Some(&Value::new(rows[key].to_string())));
            }
            if done % hashed_every == 0 || done + 1 == order.len() {
                told.extend(sums.hash_until(Timestamp(*order[done + 1..].iter().min().unwrap_or(&u64::MAX))));
            }
        }
        (sums, told)
    }

    #[test]
    fn right_sums_are_seconded_in_any_order_and_wrong_ones_in_none() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let mut draw = |balance| {
                let mut order = Vec::from_iter(1..20);
                random.shuffle(&mut order);
                replica(balance, &order, random.usize(1..9))
            };
            let ((_, told), (mut right, _), (mut wrong, _)) = (draw(100), draw(100), draw(101));
            assert!(!right.are_seconded(place(1)));
            [&mut right, &mut wrong].into_iter().for_each(|sums| sums.hear(&told));
            assert!((1..20).all(|at| right.are_seconded(place(at)) && !wrong.are_seconded(place(at))));
        }
    }
}
