//! Who pays whom.

use std::sync::Arc;

use smallvec::SmallVec;

use crate::accounts::Accounts;
use crate::popularity::{Pool, Popularity, ZIPF_EXPONENT};
use crate::ranges::Ranges;

/// Draws before any unused account will do, where one account has nearly all of a range's weight.
const DRAWS_MAX: usize = 1000;

/// One thing for each account of a transfer, of which there are usually two.
pub type Legs<T> = SmallVec<[T; 2]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Skew {
    /// Any payer and any payee
    Uniform,
    /// Both drawn with exponent 0.99, hot accounts scattered over the ranges
    Zipf,
    /// Half of all transfers pay one account
    Merchant,
    /// One account pays half of all transfers
    Payer,
}

pub struct Workload {
    pub accounts: Accounts,
    pub ranges: Arc<Ranges>,
    popularity: Popularity,
    all: Pool,
    by_range: Vec<Pool>,
    skew: Skew,
    cross_range: f64,
}

impl Workload {
    pub fn new(accounts: Accounts, ranges: Arc<Ranges>, skew: Skew, cross_range: f64) -> Self {
        let popularity = Popularity::new(accounts, if skew == Skew::Zipf { ZIPF_EXPONENT } else { 0.0 });
        let by_range = ranges.spans.iter().map(|span| popularity.pool(span.clone())).collect();
        Self {
            all: popularity.pool(0..accounts.0),
            by_range,
            accounts,
            ranges,
            popularity,
            skew,
            cross_range,
        }
    }

    pub fn hottest(&self) -> u32 {
        self.popularity.hottest()
    }

    pub fn any_account(&self) -> u32 {
        self.popularity.draw(&self.all)
    }

    /// The payer, and then the payees: `legs` different accounts, which must exist.
    pub fn parties(&self, legs: usize) -> Legs<u32> {
        let mut parties = Legs::with_capacity(legs);
        match self.skew {
            Skew::Payer if fastrand::bool() => parties.push(self.hottest()),
            Skew::Merchant if fastrand::bool() => {
                parties.extend([self.unused(&self.all, &[self.hottest()], |_| true), self.hottest()]);
            }
            _ => parties.push(self.any_account()),
        }
        let home = &self.by_range[self.ranges.of(parties[0])];
        let crosses = self.by_range.len() > 1 && fastrand::f64() < self.cross_range;
        while parties.len() < legs {
            parties.push(if crosses || home.accounts.len() < legs {
                self.unused(&self.all, &parties, |account| !home.accounts.contains(&account))
            } else {
                self.unused(home, &parties, |_| true)
            });
        }
        parties
    }

    fn unused(&self, pool: &Pool, used: &[u32], suits: impl Fn(u32) -> bool) -> u32 {
        let drawn = (0..DRAWS_MAX).map(|_| self.popularity.draw(pool)).filter(|&account| suits(account));
        let mut candidates = drawn.chain(pool.accounts.clone());
        candidates.find(|account| !used.contains(account)).expect("the pool has more accounts than are used")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shares of transfers that cross ranges, that the hottest account pays, and that it is paid.
    #[track_caller]
    fn check(skew: Skew, cross_range: f64, expected: [f64; 3]) {
        fastrand::seed(1);
        let accounts = Accounts(100_000);
        let ranges = Arc::new(Ranges::new(accounts, (0..100).map(|at| at * 1000..(at + 1) * 1000).collect()));
        let workload = Workload::new(accounts, ranges.clone(), skew, cross_range);
        let mut shares = [0.0; 3];
        for _ in 0..100_000 {
            let [payer, payee] = workload.parties(2)[..] else { unreachable!() };
            assert_ne!(payer, payee);
            let hottest = workload.hottest();
            let facts = [ranges.of(payer) != ranges.of(payee), payer == hottest, payee == hottest];
            shares.iter_mut().zip(facts).for_each(|(share, fact)| *share += f64::from(fact) / 1e5);
        }
        assert!(
            shares.iter().zip(expected).all(|(share, expected)| (share - expected).abs() < 0.01),
            "{shares:?}"
        );
    }

    #[test]
    fn each_skew_has_its_shares() {
        check(Skew::Uniform, 0.2, [0.2, 0.0, 0.0]);
        check(Skew::Zipf, 0.2, [0.2, 0.078, 0.02]);
        check(Skew::Zipf, 1.0, [1.0, 0.078, 0.074]);
        check(Skew::Merchant, 0.2, [0.595, 0.0, 0.5]);
        check(Skew::Payer, 0.2, [0.2, 0.5, 0.0]);
    }
}
