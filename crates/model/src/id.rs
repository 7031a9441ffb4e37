//! The names of things, and the kinds of time.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::decode_array;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        number!($(#[$doc])* #[derive(Serialize, Deserialize)] $name($inner), without its encoding);
    };
    ($(#[$doc:meta])* $name:ident($inner:ty), without its encoding) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub $inner);

        impl $name {
            #[inline]
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                write!(f, "{}({})", stringify!($name), self.0)
            }
        }
    };
}

number! {
    /// Drawn at random when a cluster is founded.
    ClusterId(u64)
}
number! {
    /// One member with one disk. A node that loses its disk returns under a new id.
    NodeId(u32)
}
number! {
    /// Drawn at random each time a node starts.
    IncarnationId(u32)
}
number! {
    /// Numbers the versions of the map, from 1.
    Epoch(u64)
}
number! {
    /// Names a range to operators. The protocol goes by generations.
    RangeId(u64)
}
number! {
    /// Names a generation. Never reused, and higher for later ones.
    GenerationId(u64)
}
number! {
    /// Numbers the batches in one node's journal, from 1, without gaps and across restarts.
    Position(u64)
}
number! {
    /// A running hash of a journal's batches, from its first up to one of them. It names that history.
    JournalHash(u64)
}
number! {
    /// A hash of all that a sealed copy holds.
    CopyHash(u64)
}
number! {
    /// Chosen by the caller, and handed back with the reply.
    Ticket(u64)
}
number! {
    /// Names one copy of a range, on both its ends and in the receiver's store.
    CopyId(u64)
}
number! {
    /// Nanoseconds since 1970, as nearly as the cluster knows. Orders transactions.
    Timestamp(u64), without its encoding
}
number! {
    /// Nanoseconds on this process's monotonic clock. Drives timers.
    Instant(u64)
}

impl Timestamp {
    pub const MAX: Self = Self(u64::MAX);

    /// To a whole multiple of the step.
    #[must_use]
    pub fn round_down(self, step: Duration) -> Self {
        Self(self.0 - self.0.checked_rem(nanos(step)).unwrap_or(0))
    }
}

/// Its numbers are too large to gain by an encoding of variable length, which is slower.
impl Serialize for Timestamp {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0.to_be_bytes())
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        decode_array(deserializer).map(|bytes| Self(u64::from_be_bytes(bytes)))
    }
}

#[inline]
fn nanos(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Timestamp {
    type Output = Self;
    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;
    #[inline]
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(nanos(duration)))
    }
}

impl Add<Duration> for Instant {
    type Output = Self;
    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub for Instant {
    type Output = Duration;
    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// A reading of both of the machine's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub monotonic: Instant,
    /// May jump by any amount, either way.
    pub wall: Timestamp,
}

/// Names one try at committing a transaction. Its time is the timestamp that it proposes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AttemptId {
    pub time: Timestamp,
    pub coordinator: NodeId,
    /// Keeps ids apart when the coordinator restarts with its clock set back.
    pub incarnation: IncarnationId,
}

impl AttemptId {
    #[inline]
    pub fn to_bytes(self) -> [u8; 16] {
        let Self { time, coordinator, incarnation } = self;
        (u128::from(time.0) << 64 | u128::from(coordinator.0) << 32 | u128::from(incarnation.0)).to_be_bytes()
    }

    #[inline]
    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let all = u128::from_be_bytes(bytes);
        Self {
            time: Timestamp((all >> 64) as u64),
            coordinator: NodeId((all >> 32) as u32),
            incarnation: IncarnationId(all as u32),
        }
    }
}

impl Serialize for AttemptId {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.to_bytes())
    }
}

impl<'de> Deserialize<'de> for AttemptId {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        decode_array(deserializer).map(Self::from_bytes)
    }
}

impl fmt::Debug for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}@{}", self.time, self.coordinator)
    }
}

/// A place in the order of transactions. A key's version is that of its last writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub at: Timestamp,
    pub attempt: AttemptId,
}

impl Version {
    pub const BYTES: usize = 24;

    /// The version of one of the transactions that share an attempt, given that of the first. They count up in the last
    /// field, so no other attempt's version lies between them, whatever its timestamp.
    #[inline]
    #[must_use]
    pub fn of_rider(mut self, rider: usize) -> Self {
        self.attempt.incarnation.0 = self.attempt.incarnation.0.saturating_add(rider as u32);
        self
    }

    /// The form that clients see.
    #[inline]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(&self.at.0.to_be_bytes());
        bytes[8..].copy_from_slice(&self.attempt.to_bytes());
        bytes
    }

    #[inline]
    pub fn from_bytes([a, b, c, d, e, f, g, h, attempt @ ..]: [u8; Self::BYTES]) -> Self {
        let at = Timestamp(u64::from_be_bytes([a, b, c, d, e, f, g, h]));
        Self { at, attempt: AttemptId::from_bytes(attempt) }
    }
}
