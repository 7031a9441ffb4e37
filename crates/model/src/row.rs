//! What a cell holds.

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Age, AttemptId, Expiry, Timestamp, Value, Version};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Row {
    pub value: Value,
    /// Means nothing in an outcome cell, where a store may drop it.
    pub version: Version,
    pub expiry: Expiry,
}

impl Row {
    /// One that is kept for good.
    #[inline]
    pub fn new(value: Value, version: Version) -> Self {
        Self { value, version, expiry: Expiry::NEVER }
    }

    /// The row as a reader of this age finds it.
    #[inline]
    pub fn at(&self, age: Age) -> Option<&Self> {
        (!self.expiry.has_passed(age)).then_some(self)
    }

    /// The row that a committed add has met. That fails on a row with a lifetime, which had therefore gone (L4).
    #[inline]
    pub fn added_to(&self) -> Option<&Self> {
        (!self.expiry.is_set()).then_some(self)
    }
}

/// The fields of version 7. From version 10 on, the bytes of the timestamp may go on with an expiry.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Row")]
struct Encoded<V> {
    value: V,
    version: EncodedVersion,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Version")]
struct EncodedVersion {
    at: RowTimes,
    attempt: AttemptId,
}

struct RowTimes(Timestamp, Expiry);

impl Serialize for Row {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { value, version: Version { at, attempt }, expiry } = self;
        let version = EncodedVersion { at: RowTimes(*at, *expiry), attempt: *attempt };
        Encoded { value, version }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Row {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Encoded { value, version: EncodedVersion { at: RowTimes(at, expiry), attempt } } =
            Encoded::deserialize(deserializer)?;
        Ok(Self { value, version: Version { at, attempt }, expiry })
    }
}

impl Serialize for RowTimes {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let both = [self.0.0, self.1.unix_ms()].map(u64::to_be_bytes);
        serializer.serialize_bytes(if self.1.is_set() { both.as_flattened() } else { &both[0] })
    }
}

impl<'de> Deserialize<'de> for RowTimes {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (at, unix_ms) = match <&[u8]>::deserialize(deserializer)?.as_chunks() {
            ([at], []) => (at, 0),
            ([at, unix_ms], []) => (at, u64::from_be_bytes(*unix_ms)),
            _ => return Err(D::Error::custom("malformed times of a row")),
        };
        Ok(Self(Timestamp(u64::from_be_bytes(*at)), Expiry::from_unix_ms(unix_ms)))
    }
}
