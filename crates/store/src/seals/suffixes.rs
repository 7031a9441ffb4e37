//! Enough about a stretch's keys to tell that most new ones are new.

use serde::{Deserialize, Serialize};

use crate::cell::Family;
use crate::tables::{Suffix, last_suffix};

/// Each takes up to 38 bytes of the file of seals, and only a stretch with many kinds of keys has many.
const RUNS_MAX: usize = 8;

/// Runs that cover the suffix of every key that the stretch has had, each from its least to its greatest, in order.
///
/// Ledger rows and outcomes end in an id that goes by time, so a new one lies outside, and needs no search to tell that it
/// replaces nothing. A suffix with another first byte gets a run of its own, or else one odd key, such as an account's
/// profile, would have all ids to come lie between itself and the old ones.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Suffixes(Vec<(Suffix, Suffix)>);

fn initial(suffix: Suffix) -> u8 {
    suffix.to_be_bytes()[0]
}

impl Suffixes {
    #[inline]
    pub fn of(family: Family, key: &[u8]) -> Suffix {
        family.id_in(key).unwrap_or_else(|| last_suffix(key))
    }

    #[inline]
    pub fn add(&mut self, suffix: Suffix) {
        match self.0.iter_mut().find(|run| (initial(run.0)..=initial(run.1)).contains(&initial(suffix))) {
            Some(run) => *run = (run.0.min(suffix), run.1.max(suffix)),
            None => self.add_runs(&[(suffix, suffix)]),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.add_runs(&other.0);
    }

    #[inline]
    pub fn may_hold(&self, suffix: Suffix) -> bool {
        self.0.iter().any(|(least, greatest)| (*least..=*greatest).contains(&suffix))
    }

    /// Joins those that share a first byte, and then the nearest while there are too many.
    fn add_runs(&mut self, more: &[(Suffix, Suffix)]) {
        let runs = &mut self.0;
        runs.extend(more);
        runs.sort_unstable();
        runs.dedup_by(|next, last| {
            let touches = initial(next.0) <= initial(last.1);
            if touches {
                last.1 = last.1.max(next.1);
            }
            touches
        });
        while runs.len() > RUNS_MAX {
            let gap_before = |index: &usize| runs[*index].0 - runs[index - 1].1;
            let nearest = (1..runs.len()).min_by_key(gap_before).expect("there are several");
            runs[nearest - 1].1 = runs.remove(nearest).1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_ledger_row_needs_no_search_although_other_keys_lie_beside_the_ledger() {
        let of = |name: &str| Suffixes::of(Family::Long, format!("acct/00000007/{name}").as_bytes());
        let newest_first = |millis: u128| of(&format!("{:032x}", !(millis << 80)));
        let oldest_first = |millis: u128| of(&format!("{:032x}", millis << 80));
        for row in [&newest_first as &dyn Fn(u128) -> Suffix, &oldest_first] {
            let mut suffixes = Suffixes::default();
            for millis in 1_800_000_000_000..1_800_000_000_100 {
                assert!(!suffixes.may_hold(row(millis)));
                suffixes.add(row(millis));
                ["batches/1234", "batches/56", "profile", "settings"]
                    .iter()
                    .for_each(|name| suffixes.add(of(name)));
            }
        }
    }

    #[test]
    fn no_leg_of_a_new_transfer_needs_a_search() {
        let mut suffixes = Suffixes::default();
        for millis in 1_800_000_000_000..1_800_000_000_100_u128 {
            let row = format!("acct/00000007/{:032x}", !(millis << 80 | 7 << 76 | 2 << 62));
            let legs =
                ["", "/0001", "/00f2"].map(|leg| Suffixes::of(Family::Long, [&row, leg].concat().as_bytes()));
            assert!(legs.iter().all(|leg| !suffixes.may_hold(*leg)));
            legs.into_iter().for_each(|leg| suffixes.add(leg));
        }
    }

    /// One that was denied would leave its old row in the seal, on all replicas alike.
    #[test]
    fn no_suffix_that_was_added_or_merged_is_ever_denied() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2_000 {
            let (mut parts, mut added) = ([Suffixes::default(), Suffixes::default()], vec![]);
            let initials = random.u8(1..);
            for _ in 0..40 {
                let rest = [0, Suffix::MAX, random.u128(..)][random.usize(..3)] >> 8;
                let suffix = Suffix::from(random.u8(..=initials)) << 120 | rest;
                parts[random.usize(..2)].add(suffix);
                added.push(suffix);
                if random.u8(..8) == 0 {
                    let other = std::mem::take(&mut parts[1]);
                    parts[0].merge(&other);
                }
                assert!(added.iter().all(|suffix| parts.iter().any(|part| part.may_hold(*suffix))));
                assert!(parts.iter().all(|part| part.0.len() <= RUNS_MAX));
            }
        }
    }
}
