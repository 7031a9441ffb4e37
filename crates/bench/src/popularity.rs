//! Draws accounts by Zipf's law, from all of them or from those of one range.
//!
//! A fixed stride scatters the ranks over the accounts, so a range holds an arbitrary subset of
//! ranks. The most popular accounts, the *head*, are in a table in account order. The rest are
//! drawn by rejection under the head's lowest weight. The draw is exact, with a table a
//! sixty-fourth the size of one over all accounts.

use std::ops::Range;

use crate::accounts::Accounts;

pub const ZIPF_EXPONENT: f64 = 0.99;
const HEAD_ONE_IN: u32 = 64;
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

pub struct Popularity {
    accounts: u64,
    /// Zero makes all accounts alike.
    exponent: f64,
    hottest: u32,
    /// Undoes the stride, modulo the number of accounts.
    unstride: u64,
    head: Vec<u32>,
    /// The total weight of the head before each of its accounts, and at the end that of all.
    weight_before: Vec<f64>,
    tail_weight_max: f64,
    /// Rejects most draws from the tail before their weight is computed.
    weight_times_rank_max: f64,
}

/// Some consecutive accounts, made ready for drawing.
pub struct Pool {
    pub accounts: Range<u32>,
    head: Range<usize>,
}

impl Popularity {
    pub fn new(accounts: Accounts, exponent: f64) -> Self {
        let count = u64::from(accounts.0);
        let (stride, unstride) = ((count as f64 / GOLDEN_RATIO) as u64..)
            .find_map(|stride| Some((stride, inverse(stride, count)?)))
            .expect("some number is coprime to any other");
        let ranked =
            |hottest: u32, rank: u32| ((u64::from(hottest) + u64::from(rank) * stride) % count) as u32;
        // A popular account that opened empty would push declines past 1%.
        let is_rich = |index| accounts.number(index).opening_balance() > 0;
        let hottest = (accounts.0 / 3..accounts.0)
            .find(|&hottest| (0..32.min(accounts.0 / 2)).all(|rank| is_rich(ranked(hottest, rank))))
            .unwrap_or(0);

        let head_size = if exponent == 0.0 { 0 } else { accounts.0.div_ceil(HEAD_ONE_IN) };
        let mut head: Vec<_> = (0..head_size).map(|rank| (ranked(hottest, rank), rank)).collect();
        head.sort_unstable();
        let sums = head.iter().scan(0.0, |sum, &(_, rank)| {
            *sum += weight(rank.into(), exponent);
            Some(*sum)
        });
        Self {
            accounts: count,
            exponent,
            hottest,
            unstride,
            weight_before: [0.0].into_iter().chain(sums).collect(),
            head: head.into_iter().map(|(account, _)| account).collect(),
            tail_weight_max: weight(head_size.into(), exponent),
            weight_times_rank_max: (count as f64).powf(1.0 - exponent).max(1.0),
        }
    }

    pub fn hottest(&self) -> u32 {
        self.hottest
    }

    pub fn pool(&self, accounts: Range<u32>) -> Pool {
        let before = |bound| self.head.partition_point(|&account| account < bound);
        Pool { head: before(accounts.start)..before(accounts.end), accounts }
    }

    /// The pool must not be empty.
    pub fn draw(&self, pool: &Pool) -> u32 {
        if self.head.is_empty() {
            return fastrand::u32(pool.accounts.clone());
        }
        let weights = &self.weight_before[pool.head.start..=pool.head.end];
        let head_weight = weights[weights.len() - 1] - weights[0];
        let envelope = head_weight + pool.accounts.len() as f64 * self.tail_weight_max;
        loop {
            let point = fastrand::f64() * envelope;
            if point < head_weight {
                let passed = weights[1..weights.len() - 1].partition_point(|&sum| sum <= weights[0] + point);
                return self.head[pool.head.start + passed];
            }
            let account = fastrand::u32(pool.accounts.clone());
            let (rank, height) = (self.rank(account), fastrand::f64() * self.tail_weight_max);
            if rank >= self.head.len() as u64
                && height * ((rank + 1) as f64) < self.weight_times_rank_max
                && height < weight(rank, self.exponent)
            {
                return account;
            }
        }
    }

    fn rank(&self, account: u32) -> u64 {
        (u64::from(account) + self.accounts - u64::from(self.hottest)) * self.unstride % self.accounts
    }
}

fn weight(rank: u64, exponent: f64) -> f64 {
    ((rank + 1) as f64).powf(-exponent)
}

/// By Euclid's algorithm. `None` unless the two are coprime.
fn inverse(number: u64, modulus: u64) -> Option<u64> {
    let (mut last, mut this) = ((modulus as i64, 0), (number as i64, 1));
    while this.0 != 0 {
        let quotient = last.0 / this.0;
        (last, this) = (this, (last.0 - quotient * this.0, last.1 - quotient * this.1));
    }
    (last.0 == 1).then(|| last.1.rem_euclid(modulus as i64) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_account_is_drawn_by_its_weight_in_any_pool() {
        fastrand::seed(1);
        let popularity = Popularity::new(Accounts(1000), ZIPF_EXPONENT);
        for accounts in [0..1000, 300..400, 990..1000] {
            let (pool, draws) = (popularity.pool(accounts.clone()), 1_000_000);
            let mut counts = [0.0; 1000];
            (0..draws).for_each(|_| counts[popularity.draw(&pool) as usize] += 1.0);
            let weight_of = |account| weight(popularity.rank(account), ZIPF_EXPONENT);
            let total: f64 = accounts.clone().map(weight_of).sum();
            for account in accounts {
                let (count, expected) =
                    (counts[account as usize], f64::from(draws) * weight_of(account) / total);
                assert!(
                    (count - expected).abs() < 5.0 * expected.sqrt(),
                    "{account}: {count}, not {expected}"
                );
            }
        }
    }

    #[test]
    fn every_rank_has_one_account() {
        for count in [2, 3, 10, 600, 1001] {
            let popularity = Popularity::new(Accounts(count), ZIPF_EXPONENT);
            let mut ranks: Vec<_> = (0..count).map(|account| popularity.rank(account)).collect();
            ranks.sort_unstable();
            assert!(ranks.into_iter().eq(0..count.into()));
        }
    }
}
