//! Forty million accounts, none of which is stored until it is written.

use fastrand::Rng;
use tessera_model::{Key, Span, Uuid};

use crate::settings::Skew;

pub const ACCOUNTS: u64 = 40_000_000;
const PREFIX: &str = "acct/";
const ZIPF_EXPONENT: f64 = 0.99;

/// An account's rank by popularity, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Account(pub u64);

impl Account {
    pub const HOTTEST: Self = Self(0);
    pub const FEES: Self = Self(ACCOUNTS - 1);

    /// One account in 200 opens empty, so that some transfers are declined, but none of the hottest does.
    pub fn opening_balance(self) -> i64 {
        let scattered = self.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        if self.0 >= 32 && scattered.is_multiple_of(200) { 0 } else { 1_000_000_000_000 }
    }
}

/// Deals the accounts to the ranges in turn, so that the hottest are in different ones.
#[derive(Clone, Copy)]
pub struct Accounts {
    ranges: u64,
}

impl Accounts {
    pub fn new(ranges: u16) -> Self {
        Self { ranges: ranges.into() }
    }

    pub fn range(self, account: Account) -> usize {
        (account.0 % self.ranges) as usize
    }

    /// By its place in the range, which is also its rank there.
    pub fn in_range(self, range: usize, place: u64) -> Account {
        Account(range as u64 + place * self.ranges)
    }

    pub fn balance_key(self, account: Account) -> Key {
        Key::new(self.name(account))
    }

    pub fn ledger_key(self, account: Account, transfer: Uuid) -> Key {
        Key::new(format!("{}/{:032x}", self.name(account), u128::from_be_bytes(transfer.0)))
    }

    pub fn ledger(self, account: Account) -> Span {
        let name = self.name(account);
        Span { start: Key::new(format!("{name}/")), end: Key::new(format!("{name}0")) }
    }

    /// `None` unless it is the key of a balance.
    pub fn owner(self, key: &Key) -> Option<Account> {
        let number: u64 = str::from_utf8(key).ok()?.strip_prefix(PREFIX)?.parse().ok()?;
        Some(self.in_range((number / self.per_range()) as usize, number % self.per_range()))
    }

    pub fn draw(self, skew: Skew, random: &mut Rng) -> Account {
        draw_rank(skew, 0, 1, random)
    }

    pub fn draw_in(self, range: usize, skew: Skew, random: &mut Rng) -> Account {
        draw_rank(skew, range as u64, self.ranges, random)
    }

    fn name(self, account: Account) -> String {
        format!("{PREFIX}{:08}", account.0 % self.ranges * self.per_range() + account.0 / self.ranges)
    }

    fn per_range(self) -> u64 {
        ACCOUNTS / self.ranges + 1
    }
}

/// Draws among the ranks `first`, `first + stride` and so on, each with the weight that it has among all.
fn draw_rank(skew: Skew, first: u64, stride: u64, random: &mut Rng) -> Account {
    let steps = (ACCOUNTS - 1 - first) / stride;
    if skew == Skew::Uniform {
        return Account(first + stride * random.u64(..=steps));
    }
    // The first has its exact weight. The others are drawn by rejection, under the integral of the weights' curve.
    let (start, width, power) = ((first + 1) as f64, stride as f64, 1.0 - ZIPF_EXPONENT);
    let (low, high) = (start.powf(power), (start + width * steps as f64).powf(power));
    let (head, tail) = (start.powf(-ZIPF_EXPONENT), (high - low) / (power * width));
    while random.f64() * (head + tail) >= head {
        let point = (low + random.f64() * (high - low)).powf(power.recip());
        let step = ((point - start) / width).ceil().clamp(1.0, steps as f64);
        if random.f64() < (point / (start + width * step)).powf(ZIPF_EXPONENT) {
            return Account(first + stride * step as u64);
        }
    }
    Account(first)
}
