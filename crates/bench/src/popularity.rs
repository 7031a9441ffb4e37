//! Draws accounts by Zipf's law, from all of them or from those of one range.
//!
//! A fixed stride scatters the ranks over the accounts, so a range holds an arbitrary subset of
//! ranks. The most popular accounts, the *head*, are in an alias table. The rest are
//! drawn by rejection under the head's lowest weight. The draw is exact, with a table a
//! sixty-fourth the size of one over all accounts.

mod alias;

use std::ops::Range;

use self::alias::AliasTable;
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
    /// In account order, with their weights.
    head: Vec<(u32, f64)>,
    tail_weight_max: f64,
    /// Rejects most draws from the tail before their weight is computed.
    weight_times_rank_max: f64,
}

/// Some consecutive accounts, made ready for drawing.
pub struct Pool {
    pub accounts: Range<u32>,
    head: AliasTable,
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
        let mut head: Vec<_> =
            (0..head_size).map(|rank| (ranked(hottest, rank), weight(rank.into(), exponent))).collect();
        head.sort_unstable_by_key(|&(account, _)| account);
        Self {
            accounts: count,
            exponent,
            hottest,
            unstride,
            head,
            tail_weight_max: weight(head_size.into(), exponent),
            weight_times_rank_max: (count as f64).powf(1.0 - exponent).max(1.0),
        }
    }

    pub fn hottest(&self) -> u32 {
        self.hottest
    }

    pub fn pool(&self, accounts: Range<u32>) -> Pool {
        let before = |bound| self.head.partition_point(|&(account, _)| account < bound);
        Pool { head: AliasTable::new(&self.head[before(accounts.start)..before(accounts.end)]), accounts }
    }

    /// The pool must not be empty.
    pub fn draw(&self, pool: &Pool) -> u32 {
        if self.head.is_empty() {
            return fastrand::u32(pool.accounts.clone());
        }
        let envelope = pool.head.weight() + pool.accounts.len() as f64 * self.tail_weight_max;
        loop {
            if fastrand::f64() * envelope < pool.head.weight() {
                return pool.head.draw();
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

    /// The test above has a head of only sixteen accounts.
    #[test]
    fn a_long_head_is_drawn_by_its_weights() {
        fastrand::seed(1);
        let popularity = Popularity::new(Accounts(64_000), ZIPF_EXPONENT);
        let (table, draws, mut counts) = (popularity.pool(0..64_000).head, 2_000_000, vec![0.0; 64_000]);
        (0..draws).for_each(|_| counts[table.draw() as usize] += 1.0);
        for (account, weight) in popularity.head {
            let expected = f64::from(draws) * weight / table.weight();
            assert!((counts[account as usize] - expected).abs() < 5.0 * expected.sqrt(), "{account}");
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
