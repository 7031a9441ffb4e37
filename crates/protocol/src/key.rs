//! Keys, values, and the places where rows are kept.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Timestamp, Version};

macro_rules! bytes {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(Arc<[u8]>);

        impl $name {
            pub fn new(bytes: impl AsRef<[u8]>) -> Self {
                Self(bytes.as_ref().into())
            }
        }

        impl Deref for $name {
            type Target = [u8];
            fn deref(&self) -> &[u8] {
                &self.0
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                let shown = &self[..self.len().min(80)];
                write!(f, "\"{}{}\"", shown.escape_ascii(), if shown.len() < self.len() { "…" } else { "" })
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_bytes(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <&[u8]>::deserialize(deserializer).map(Self::new)
            }
        }
    };
}

bytes! {
    /// Cheap to clone. Keys that begin with 0xFF belong to the system range.
    Key
}
bytes! {
    /// Cheap to clone.
    Value
}
bytes! {
    /// Bytes that the protocol carries from one store to another without looking inside.
    Opaque
}

impl Value {
    /// The number that this value holds in canonical decimal, if it does.
    pub fn integer(&self) -> Option<i64> {
        let canonical = matches!(**self, [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..]);
        canonical.then(|| str::from_utf8(self).ok()?.parse().ok()).flatten()
    }
}

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        Self::new(number.to_string())
    }
}

/// The keys from `start` up to, but not including, `end`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    pub start: Key,
    pub end: Key,
}

impl Span {
    /// Every key that a client may use.
    pub fn data() -> Self {
        Self { start: Key::default(), end: Key::new([0xFF]) }
    }

    /// The keys that hold the map.
    pub fn system() -> Self {
        Self { start: Key::new([0xFF]), end: Key::new([0xFF, 0xFF]) }
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.start <= *key && *key < self.end
    }

    pub fn overlaps(&self, other: &Span) -> bool {
        self.start < other.end && other.start < self.end
    }

    #[must_use]
    pub fn intersect(&self, other: &Span) -> Span {
        Span { start: (&self.start).max(&other.start).clone(), end: (&self.end).min(&other.end).clone() }
    }
}

/// A UUIDv7.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Uuid(pub [u8; 16]);

impl Uuid {
    pub fn time(self) -> Timestamp {
        let millis = (u128::from_be_bytes(self.0) >> 80) as u64;
        Timestamp(millis.saturating_mul(1_000_000))
    }
}

/// A client's name for a transaction.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    pub home: Key,
    pub uuid: Uuid,
}

/// Where a row is kept. Outcomes have a key space of their own, but travel with their home key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Cell {
    Value(Key),
    Outcome(RequestId),
}

impl Cell {
    /// The key that decides which range holds the cell.
    pub fn key(&self) -> &Key {
        match self {
            Cell::Value(key) | Cell::Outcome(RequestId { home: key, .. }) => key,
        }
    }
}

/// What a cell holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Row {
    pub value: Value,
    /// Means nothing in an outcome cell, where a store may drop it.
    pub version: Version,
}
