//! How cells are laid out as RocksDB keys and values.
//!
//! ```text
//! short      key                              -> version, value
//! long       key                              -> version, value
//! outcomes   escaped home key, 00 00, UUID    -> value
//! ```
//!
//! Values are kept apart by the length of their key. Short keys tend to name things that are loaded and
//! overwritten, like balances, and long ones what piles up under them, like ledger rows. Apart, the
//! first lie densely, and compacting either does not rewrite the other. Any key works in either.
//!
//! Escaping turns each 00 into 00 FF. Outcomes then sort by home key even when one home key is a
//! prefix of another, so the escaped ends of a span select exactly its outcomes.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessera_model::{AttemptId, BootId, Cell, Key, NodeId, Row, Span, Timestamp, Uuid, Value, Version};

use crate::Error;

/// Too short for a name with a UUID in hex under it.
const SHORT_KEY_BYTES_MAX: usize = 40;

/// A column family that holds cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Family {
    Short,
    Long,
    Outcomes,
}

/// RocksDB keys within one family.
pub type Bounds = Range<Vec<u8>>;

impl Family {
    pub const ALL: [Self; 3] = [Self::Short, Self::Long, Self::Outcomes];
    pub const VALUES: [Self; 2] = [Self::Short, Self::Long];

    pub fn of(cell: &Cell) -> Self {
        match cell {
            Cell::Value(key) if key.len() <= SHORT_KEY_BYTES_MAX => Self::Short,
            Cell::Value(_) => Self::Long,
            Cell::Outcome(_) => Self::Outcomes,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Short => "short",
            Self::Long => "long",
            Self::Outcomes => "outcomes",
        }
    }

    pub fn bounds(self, span: &Span) -> Bounds {
        let end = (&span.end).max(&span.start);
        match self {
            Self::Short | Self::Long => span.start.to_vec()..end.to_vec(),
            Self::Outcomes => escape(&span.start)..escape(end),
        }
    }

    /// The least span that has every cell from `first` to `last`, which need not be whole keys.
    pub fn span_over(self, first: &[u8], last: &[u8]) -> Span {
        let [start, mut end] = [first, last].map(|key| match self {
            Self::Short | Self::Long => key.to_vec(),
            Self::Outcomes => unescape(key),
        });
        end.push(0);
        Span { start: Key::new(start), end: Key::new(end) }
    }

    /// Appends to `stored`.
    pub fn encode_row(self, version: Version, value: &Value, stored: &mut Vec<u8>) {
        if self != Self::Outcomes {
            stored.extend_from_slice(&version.to_bytes());
        }
        stored.extend_from_slice(value);
    }

    pub fn decode_row(self, stored: &[u8]) -> Result<Row, Error> {
        let (version, value) = match self {
            Self::Short | Self::Long => {
                split_version(stored).ok_or_else(|| Error::Corrupt("a row has no version".into()))?
            }
            Self::Outcomes => (Version::default(), stored),
        };
        Ok(Row { value: Value::new(value), version })
    }
}

pub fn key(cell: &Cell) -> Cow<'_, [u8]> {
    match cell {
        Cell::Value(key) => Cow::Borrowed(key),
        Cell::Outcome(id) => {
            let mut key = escape(&id.home);
            key.extend_from_slice(&[0, 0]);
            key.extend_from_slice(&id.uuid.0);
            Cow::Owned(key)
        }
    }
}

/// When the request of this outcome was named.
pub fn outcome_time(key: &[u8]) -> Option<Timestamp> {
    key.last_chunk().map(|uuid| Uuid(*uuid).time())
}

fn escape(home: &[u8]) -> Vec<u8> {
    let mut escaped = Vec::with_capacity(home.len() + 2 + size_of::<Uuid>());
    for &byte in home {
        escaped.push(byte);
        if byte == 0 {
            escaped.push(0xFF);
        }
    }
    escaped
}

/// As much of a home key as these bytes begin with.
fn unescape(mut escaped: &[u8]) -> Vec<u8> {
    let mut home = Vec::new();
    while let [byte @ 0, 0xFF, rest @ ..] | [byte @ 1..=0xFF, rest @ ..] = escaped {
        home.push(*byte);
        escaped = rest;
    }
    home
}

fn split_version(stored: &[u8]) -> Option<(Version, &[u8])> {
    let (at, rest) = stored.split_first_chunk()?;
    let (time, rest) = rest.split_first_chunk()?;
    let (coordinator, rest) = rest.split_first_chunk()?;
    let (boot, rest) = rest.split_first_chunk()?;
    let attempt = AttemptId {
        time: Timestamp(u64::from_be_bytes(*time)),
        coordinator: NodeId(u32::from_be_bytes(*coordinator)),
        boot: BootId(u32::from_be_bytes(*boot)),
    };
    Some((Version { at: Timestamp(u64::from_be_bytes(*at)), attempt }, rest))
}
