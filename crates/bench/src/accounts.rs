//! How accounts and their ledgers are laid out in keys and values.
//!
//! A balance is `acct/NNNNNNNN`, or `acct/<uuid>` with those digits first. A ledger row is that, a slash and the complement of the transfer's
//! UUID in hex, so that the newest rows sort next to the balance. It holds the account's gain, the
//! run's tag and random bytes, with spaces between.

use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessera_client::{Routing, Uuid};
use xxhash_rust::xxh3::xxh3_64;

/// How many account numbers there are.
pub const NUMBERS: u32 = 100_000_000;
/// Enough for one account to pay for a million transfers a second for hours.
const WEALTH: i64 = 1_000_000_000_000;
/// One account in this many opens empty, so that some transfers are declined and guards matter.
const POOR_ONE_IN: u64 = 200;
const PREFIX: &[u8] = b"acct/";
/// Makes an account's number into a UUID.
pub const LONG_KEYS: KeyKind = KeyKind { name: "long-keys", tail: b"-0000-4000-8000-000000000000" };
pub const SUFFIXED_KEYS: KeyKind = KeyKind { name: "suffixed-keys", tail: b"/balance" };

/// It is not on the heap.
pub type Key = SmallVec<[u8; 96]>;

/// Keys that have more than the digits. Accounts of another kind count as someone else's keys.
pub struct KeyKind {
    pub name: &'static str,
    tail: &'static [u8],
}

/// A process makes one run, so this is set at most once, before any key is made.
pub static KEY_KIND: OnceLock<KeyKind> = OnceLock::new();

/// What follows the digits in an account's key.
fn tail() -> &'static [u8] {
    KEY_KIND.get().map_or(b"", |kind| kind.tail)
}

/// The digits in an account's key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Number(pub u32);

impl Number {
    pub fn key(self) -> Key {
        let mut key = Key::from_slice(b"acct/00000000");
        let mut rest = self.0;
        for digit in key[PREFIX.len()..].iter_mut().rev() {
            *digit += (rest % 10) as u8;
            rest /= 10;
        }
        key.extend_from_slice(tail());
        key
    }

    /// What the keys of its ledger rows begin with.
    pub fn ledger(self) -> Key {
        let mut prefix = self.key();
        prefix.push(b'/');
        prefix
    }

    pub fn row_key(self, transfer: Uuid) -> Key {
        let mut key = self.ledger();
        key.extend_from_slice(complement(transfer).simple().encode_lower(&mut [0; 32]).as_bytes());
        key
    }

    /// The same whatever the number of accounts, so that runs of different sizes can share a cluster.
    pub fn opening_balance(self) -> i64 {
        if xxh3_64(&self.0.to_le_bytes()).is_multiple_of(POOR_ONE_IN) { 0 } else { WEALTH }
    }
}

impl std::fmt::Display for Number {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.key().escape_ascii().fmt(f)
    }
}

/// The account of a balance, or of a ledger row with its transfer. `None` for anyone else's key.
pub fn parse_key(key: &[u8]) -> Option<(Number, Option<Uuid>)> {
    let (digits, rest) = key.strip_prefix(PREFIX)?.split_at_checked(8)?;
    let add = |number, digit: &u8| digit.is_ascii_digit().then(|| 10 * number + u32::from(digit - b'0'));
    let number = Number(digits.iter().try_fold(0, add)?);
    match rest.strip_prefix(tail())? {
        [] => Some((number, None)),
        [b'/', hex @ ..] if hex.len() == 32 => {
            Some((number, Some(complement(Uuid::try_parse_ascii(hex).ok()?))))
        }
        _ => None,
    }
}

fn complement(uuid: Uuid) -> Uuid {
    Uuid::from_u128(!uuid.as_u128())
}

pub fn integer(text: &[u8]) -> Option<i64> {
    str::from_utf8(text).ok()?.parse().ok()
}

/// Tells one run's ledger rows from those of earlier runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunTag(pub u32);

/// A ledger row's value, which at the usual size is not on the heap.
pub fn row_value(gain: i64, run: RunTag, random_bytes: usize) -> SmallVec<[u8; 128]> {
    let mut value = SmallVec::from_slice(itoa::Buffer::new().format(gain).as_bytes());
    let mut tag = [b' '; 10];
    hex::encode_to_slice(run.0.to_be_bytes(), &mut tag[1..9]).expect("four bytes are eight digits");
    value.extend_from_slice(&tag);
    let head = value.len();
    value.resize(head + random_bytes, 0);
    fastrand::fill(&mut value[head..]);
    value
}

pub fn parse_row(value: &[u8]) -> Option<(i64, RunTag)> {
    let mut fields = value.splitn(3, |&byte| byte == b' ');
    let gain = integer(fields.next()?)?;
    Some((gain, RunTag(u32::from_str_radix(str::from_utf8(fields.next()?).ok()?, 16).ok()?)))
}

/// This many accounts, spread evenly over the numbers. They are counted by their *index*, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Accounts(pub u32);

impl Accounts {
    pub fn number(self, index: u32) -> Number {
        Number((u64::from(index) * u64::from(NUMBERS) / u64::from(self.0)) as u32)
    }

    /// How many have a lower number.
    pub fn below(self, number: Number) -> u32 {
        (u64::from(number.0) * u64::from(self.0)).div_ceil(NUMBERS.into()) as u32
    }

    pub fn contains(self, number: Number) -> bool {
        self.number(self.below(number)) == number
    }

    /// The indexes of the accounts in each range.
    pub fn by_range(self, routing: &Routing) -> Vec<Range<u32>> {
        routing.ranges.iter().map(|range| self.before(&range.start)..self.before(&range.end)).collect()
    }

    /// How many have a lower key.
    pub fn before(self, key: &[u8]) -> u32 {
        let (mut low, mut high) = (0, self.0);
        while low < high {
            let middle = low.midpoint(high);
            if self.number(middle).key()[..] < *key { low = middle + 1 } else { high = middle }
        }
        low
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_numbers_and_keys_agree() {
        for accounts in [2, 7, 1000, 40_000_000, NUMBERS].map(Accounts) {
            for index in [0, 1, accounts.0 / 3, accounts.0 - 1] {
                let number = accounts.number(index);
                assert_eq!(accounts.below(number), index);
                assert_eq!(accounts.before(&number.key()), index);
                assert_eq!(parse_key(&number.key()), Some((number, None)));
                assert_eq!(parse_key(&number.row_key(Uuid::max())), Some((number, Some(Uuid::max()))));
                assert!(accounts.contains(number));
            }
        }
        assert!(!Accounts(7).contains(Number(1)));
    }

    #[test]
    fn the_newest_row_is_next_to_the_balance_and_home_to_its_id() {
        let (account, id) = (Number(7), tessera_client::RequestId::in_ledger(Number(7).ledger()));
        assert_eq!(*id.home_key, *account.row_key(id.uuid));
        assert!(account.row_key(id.uuid) < account.row_key(Uuid::from_u128(id.uuid.as_u128() - 1)));
    }
}
