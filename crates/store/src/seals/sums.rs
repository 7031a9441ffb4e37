//! What one stretch's seal holds: sums of hashes, and its keys' suffixes.

use serde::{Deserialize, Serialize};
use tessera_model::{CellView, Expiry, Timestamp, Uuid};

use super::suffixes::Suffixes;
use crate::cell::{self, Family};

/// Periods double in length when there are more. So whatever the retention, the oldest, which has begun to expire and no longer
/// counts, has at most about a sixteenth of the outcomes.
const PERIODS_MAX: usize = 32;

/// What a stored row adds to its seal. One that cannot be decoded fails its checksum wherever it is read.
#[inline]
pub fn hash_of(family: Family, key: &[u8], stored: Option<&[u8]>) -> u64 {
    let Some(Ok(row)) = stored.map(|stored| family.view_row(stored)) else { return 0 };
    let cell = match key.last_chunk().filter(|_| family == Family::Outcomes) {
        Some(uuid) => CellView::Outcome(&[], Uuid(*uuid)),
        None => CellView::Value(key),
    };
    row.hash(cell)
}

/// What decides a row's period. Values without a lifetime all lie in the last.
#[inline]
pub fn time_of(family: Family, key: &[u8], expiry: Expiry) -> Timestamp {
    match family {
        Family::Outcomes => cell::outcome_time(key).unwrap_or(Timestamp::MAX),
        Family::Short | Family::Long => expiry.time(),
    }
}

/// A row's hash, and what decides its period.
#[derive(Clone, Copy, PartialEq)]
pub struct Term {
    pub time: Timestamp,
    pub hash: u64,
}

impl Term {
    #[inline]
    pub fn of(family: Family, key: &[u8], stored: Option<&[u8]>) -> Self {
        let expiry = stored.map(cell::expiry_of).unwrap_or_default();
        Self { time: time_of(family, key, expiry), hash: hash_of(family, key, stored) }
    }

    /// Of the row that a write has met. That has no lifetime, since such writes count as blind.
    #[inline]
    pub fn met(family: Family, key: &[u8], hash: u64) -> Self {
        Self { time: time_of(family, key, Expiry::NEVER), hash }
    }

    #[inline]
    pub fn negated(self) -> Self {
        Self { hash: self.hash.wrapping_neg(), ..self }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Period {
    /// Its first time, which is a multiple of its length.
    start: u64,
    #[serde(with = "postcard::fixint::le")]
    sum: u64,
    /// An estimate, which only decides when the stretch is cut.
    bytes: i64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sums {
    /// A period lasts two to the power of this many nanoseconds.
    shift: u32,
    /// In order.
    periods: Vec<Period>,
}

impl Sums {
    /// No rows, in periods as long as these.
    pub fn emptied(&self) -> Self {
        Self { shift: self.shift, periods: vec![] }
    }

    #[inline]
    pub fn take_in(&mut self, Term { time, hash }: Term, bytes: i64) {
        if hash != 0 || bytes != 0 {
            self.add(time, hash, bytes);
        }
    }

    #[inline]
    pub fn add(&mut self, time: Timestamp, sum: u64, bytes: i64) {
        let start = time.0 >> self.shift << self.shift;
        match self.periods.binary_search_by_key(&start, |period| period.start) {
            Ok(index) => self.periods[index].add(sum, bytes),
            Err(index) => {
                self.periods.insert(index, Period { start, sum, bytes });
                while self.periods.len() > PERIODS_MAX {
                    self.lengthen(self.shift + 1);
                }
            }
        }
    }

    /// Drops the periods that begin before this time. One that it has dropped stays out of any longer period that counts,
    /// since that begins no later.
    pub fn expire(&mut self, counted_from: Timestamp) {
        self.periods.retain(|period| period.start >= counted_from.0);
    }

    pub fn bytes(&self) -> u64 {
        self.periods.iter().map(|period| period.bytes).sum::<i64>().max(0) as u64
    }

    pub fn merge(&mut self, other: &Self) {
        self.lengthen(other.shift);
        other.periods.iter().for_each(|it| self.add(Timestamp(it.start), it.sum, it.bytes));
    }

    /// What these have beyond the others.
    pub fn minus(&self, other: &Self) -> Self {
        let negated = |it: &Period| Period { start: it.start, sum: it.sum.wrapping_neg(), bytes: -it.bytes };
        let mut difference =
            Self { shift: other.shift, periods: other.periods.iter().map(negated).collect() };
        difference.merge(self);
        difference
    }

    /// Whether every period that counts has a sum of zero.
    pub fn is_zero(&self, counted_from: Timestamp) -> bool {
        self.periods.iter().all(|period| period.sum == 0 || period.start < counted_from.0)
    }

    fn lengthen(&mut self, shift: u32) {
        self.shift = self.shift.max(shift);
        self.periods.iter_mut().for_each(|period| period.start = period.start >> self.shift << self.shift);
        self.periods.dedup_by(|next, last| {
            let is_same = next.start == last.start;
            if is_same {
                last.add(next.sum, next.bytes);
            }
            is_same
        });
    }
}

impl Period {
    fn add(&mut self, sum: u64, bytes: i64) {
        (self.sum, self.bytes) = (self.sum.wrapping_add(sum), self.bytes + bytes);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Seal {
    pub sums: Sums,
    pub suffixes: Suffixes,
    /// It has had a value with a lifetime, which may still be in the tables.
    pub has_lifetimes: bool,
}

impl Seal {
    pub fn merge(&mut self, other: &Self) {
        self.sums.merge(&other.sums);
        self.suffixes.merge(&other.suffixes);
        self.has_lifetimes |= other.has_lifetimes;
    }

    #[inline]
    pub fn note(&mut self, family: Family, row: Term) {
        self.has_lifetimes |= family != Family::Outcomes && row.time != Timestamp::MAX;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Outcomes come in no order, expire as time goes on, and linger in the tables for a while after that.
    #[test]
    fn sums_that_were_kept_up_equal_those_of_the_rows_left_unless_a_row_that_counts_is_missing() {
        const RETENTION: u64 = 1 << 30;
        let mut random = fastrand::Rng::with_seed(1);
        let (mut seal, mut rows, mut found) = (Sums::default(), vec![], 0);
        for now in (1..2_000).map(|step| RETENTION + step * RETENTION / 500) {
            let (row, horizon) =
                ((Timestamp(now - random.u64(..RETENTION)), random.u64(..)), Timestamp(now - RETENTION));
            seal.add(row.0, row.1, 1);
            seal.expire(horizon);
            rows.push(row);
            rows.retain(|(time, _)| *time >= horizon || random.bool());
            let adds_up = |rows: &[(Timestamp, u64)]| {
                let mut sums = Sums::default();
                rows.iter().for_each(|&(time, hash)| sums.add(time, hash, 1));
                seal.minus(&sums).is_zero(horizon)
            };
            assert!(adds_up(&rows));
            found += usize::from(!adds_up(&rows[..rows.len() - 1]));
        }
        assert!(found > 1_850, "only {found} missing rows were found");
    }
}
