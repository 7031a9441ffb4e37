//! The names of things, and the kinds of time.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl $name {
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
    BootId(u32)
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
    /// Chosen by the caller, and handed back with the reply.
    Ticket(u64)
}
number! {
    /// Names one copy of a range, on both its ends and in the taker's store.
    CopyId(u64)
}
number! {
    /// Nanoseconds since 1970, as nearly as the cluster knows. Orders transactions.
    Timestamp(u64)
}
number! {
    /// Nanoseconds on this process's monotonic clock. Drives timers.
    Instant(u64)
}

impl Timestamp {
    pub const MAX: Self = Self(u64::MAX);
}

fn nanos(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Timestamp {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(nanos(duration)))
    }
}

impl Add<Duration> for Instant {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(nanos(duration)))
    }
}

impl Sub for Instant {
    type Output = Duration;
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
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub time: Timestamp,
    pub coordinator: NodeId,
    /// Keeps ids apart when the coordinator restarts with its clock set back.
    pub boot: BootId,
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

    /// The form that clients see.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(&self.at.0.to_be_bytes());
        bytes[8..16].copy_from_slice(&self.attempt.time.0.to_be_bytes());
        bytes[16..20].copy_from_slice(&self.attempt.coordinator.0.to_be_bytes());
        bytes[20..].copy_from_slice(&self.attempt.boot.0.to_be_bytes());
        bytes
    }
}
