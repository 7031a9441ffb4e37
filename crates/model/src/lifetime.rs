//! Rows that go by themselves.
//!
//! A put with a [`Lifetime`] gives its row an [`Expiry`]. Nothing is written when that passes. Each transaction has an [`Age`],
//! which follows from its timestamp, and finds no row whose expiry is no later (L1).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

const NANOS_PER_MS: u64 = 1_000_000;

/// How long a put asks for its row to be kept, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lifetime {
    /// From the transaction's timestamp on.
    For(u64),
    /// From 1970 on.
    Until(u64),
}

impl Lifetime {
    pub const LONGEST: Duration = Duration::from_hours(100 * 366 * 24);

    /// As one number, which is stored.
    pub fn to_number(self) -> u64 {
        match self {
            Self::For(ms) => ms << 1,
            Self::Until(unix_ms) => unix_ms << 1 | 1,
        }
    }

    pub fn from_number(number: u64) -> Self {
        if number & 1 == 0 { Self::For(number >> 1) } else { Self::Until(number >> 1) }
    }
}

/// When a row goes: a whole number of milliseconds after 1970, or never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Expiry(u64);

impl Expiry {
    pub const NEVER: Self = Self(0);
    /// In the year 2262. The upper half of all timestamps is left to the rows that never go.
    pub const UNIX_MS_MAX: u64 = i64::MAX as u64 / NANOS_PER_MS;

    /// Zero is never, as in the contract.
    #[inline]
    pub fn from_unix_ms(unix_ms: u64) -> Self {
        Self(unix_ms.min(Self::UNIX_MS_MAX))
    }

    #[inline]
    pub fn unix_ms(self) -> u64 {
        self.0
    }

    #[inline]
    pub fn is_set(self) -> bool {
        self != Self::NEVER
    }

    #[inline]
    pub fn time(self) -> Timestamp {
        if self.is_set() { Timestamp(self.0 * NANOS_PER_MS) } else { Timestamp::MAX }
    }

    #[inline]
    pub fn has_passed(self, age: Age) -> bool {
        self.is_set() && self.time() <= age.0
    }
}

/// The time up to which rows have gone, for one reader. By the default none has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Age(pub Timestamp);

/// How timestamps become ages. The default goes by the timestamp alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ageing {
    /// Ages and expiries are multiples of this.
    pub tick_ms: u64,
    /// No age is higher, whatever the clocks say (L2).
    pub limit: Option<Age>,
}

impl Ageing {
    #[inline]
    pub fn at(self, time: Timestamp) -> Age {
        let time = self.limit.map_or(time, |Age(limit)| limit.min(time));
        Age(time.round_down(Duration::from_millis(self.tick_ms)))
    }

    /// The first tick that is no earlier.
    pub fn expiry_from(self, time: Timestamp) -> Expiry {
        let unix_ms = time.0.div_ceil(NANOS_PER_MS).max(1);
        Expiry::from_unix_ms(unix_ms.checked_next_multiple_of(self.tick_ms).unwrap_or(unix_ms))
    }
}
