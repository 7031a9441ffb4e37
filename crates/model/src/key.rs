//! Keys, values, and the places where rows are kept.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Timestamp, Version};

/// Bytes that are cheap to clone. Up to `N` are kept inline, which spares a transfer some twenty
/// allocations and as many cache misses on each replica.
#[derive(Clone)]
enum Bytes<const N: usize> {
    Inline(u8, [u8; N]),
    Shared(Arc<[u8]>),
}

macro_rules! bytes {
    ($(#[$doc:meta])* $name:ident, $inline:literal) => {
        $(#[$doc])*
        #[derive(Clone)]
        pub struct $name(Bytes<$inline>);

        impl $name {
            pub fn new(bytes: impl AsRef<[u8]>) -> Self {
                let (bytes, mut inline) = (bytes.as_ref(), [0; $inline]);
                let Some(room) = inline.get_mut(..bytes.len()) else { return Self(Bytes::Shared(bytes.into())) };
                room.copy_from_slice(bytes);
                Self(Bytes::Inline(bytes.len() as u8, inline))
            }
        }

        impl Deref for $name {
            type Target = [u8];
            #[inline]
            fn deref(&self) -> &[u8] {
                match &self.0 {
                    Bytes::Inline(length, bytes) => &bytes[..usize::from(*length)],
                    Bytes::Shared(bytes) => bytes,
                }
            }
        }

        impl Default for $name {
            fn default() -> Self {
                Self::new([])
            }
        }

        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                **self == **other
            }
        }

        impl Eq for $name {}

        impl PartialOrd for $name {
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl Ord for $name {
            fn cmp(&self, other: &Self) -> Ordering {
                (**self).cmp(other)
            }
        }

        impl Hash for $name {
            fn hash<H: Hasher>(&self, hasher: &mut H) {
                (**self).hash(hasher);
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
    /// Keys that begin with 0xFF belong to the system range.
    Key, 46
}
bytes! {
    /// What a key holds.
    Value, 22
}
bytes! {
    /// Bytes that the protocol carries from one store to another without looking inside.
    Opaque, 0
}

impl Value {
    /// The number that this value holds in canonical decimal, if it does.
    pub fn integer(&self) -> Option<i64> {
        let (digits, sign) = match &**self {
            [b'0'] => return Some(0),
            [b'-', digits @ ..] => (digits, -1),
            digits => (digits, 1),
        };
        let digit = |byte: &u8| byte.is_ascii_digit().then(|| sign * i64::from(byte - b'0'));
        let first = digit(digits.first()?).filter(|&first| first != 0)?;
        digits[1..].iter().try_fold(first, |number, byte| number.checked_mul(10)?.checked_add(digit(byte)?))
    }
}

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        Self::new(itoa::Buffer::new().format(number))
    }
}

/// The keys from `start` up to, but not including, `end`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    pub start: Key,
    pub end: Key,
}

/// The keys of any number of spans. A key is looked up in a few steps, however many they are.
#[derive(Clone, Debug, Default)]
pub struct Spans(Vec<Span>);

impl Spans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.0.get(self.0.partition_point(|span| span.end <= *key)).is_some_and(|span| span.contains(key))
    }
}

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut spans: Vec<_> = spans.into_iter().filter(|span| !span.is_empty()).collect();
        spans.sort_unstable_by(|a, b| a.start.cmp(&b.start));
        spans.dedup_by(|next, last| {
            let joins = next.start <= last.end;
            if joins && next.end > last.end {
                last.end = next.end.clone();
            }
            joins
        });
        Self(spans)
    }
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
