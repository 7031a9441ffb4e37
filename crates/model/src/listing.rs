//! Outcomes have no keys, but can be *listed* under some that no value has: those above the system range.
//!
//! ```text
//! FF FF, escaped home key, 00 00, UUID
//! ```
//!
//! Escaping turns each 00 into 00 FF. Outcomes then sort by home key even when one home key is a
//! prefix of another, so the escaped ends of a span select exactly its outcomes.

use crate::{Cell, Key, RequestId, Span, Uuid};

pub const LISTING_PREFIX: &[u8] = &[0xFF, 0xFF];

impl Span {
    /// Where the outcomes of these keys are listed.
    #[must_use]
    pub fn listing(&self) -> Span {
        let [start, end] = [&self.start, &self.end].map(|home| Key::new(prefixed(home)));
        Span { start, end }
    }

    pub fn is_listing(&self) -> bool {
        self.start.starts_with(LISTING_PREFIX)
    }
}

impl Key {
    /// The key that decides which range holds what is at this one.
    #[must_use]
    pub fn home(&self) -> Key {
        self.strip_prefix(LISTING_PREFIX).map_or_else(|| self.clone(), |rest| Key::new(unescape_home(rest)))
    }
}

impl Cell {
    /// The key at which a scan finds it.
    pub fn listed(&self) -> Key {
        match self {
            Self::Value(key) => key.clone(),
            Self::Outcome(id) => id.listed(),
        }
    }
}

impl RequestId {
    pub fn listed(&self) -> Key {
        Key::new([&prefixed(&self.home)[..], &[0, 0], &self.uuid.0].concat())
    }

    /// `None` unless an outcome is listed at this key.
    pub fn listed_at(key: &Key) -> Option<Self> {
        let id = Self { home: key.home(), uuid: Uuid(*key.strip_prefix(LISTING_PREFIX)?.last_chunk()?) };
        (id.listed() == *key).then_some(id)
    }
}

fn prefixed(home: &[u8]) -> Vec<u8> {
    let mut key = LISTING_PREFIX.to_vec();
    escape_home(home, &mut key);
    key
}

#[inline]
pub fn escape_home(home: &[u8], to: &mut Vec<u8>) {
    for piece in home.split_inclusive(|byte| *byte == 0) {
        to.extend_from_slice(piece);
        to.extend(piece.ends_with(&[0]).then_some(0xFF));
    }
}

/// As much of a home key as these bytes begin with.
pub fn unescape_home(mut escaped: &[u8]) -> Vec<u8> {
    let mut home = Vec::new();
    while let [byte @ 0, 0xFF, rest @ ..] | [byte @ 1..=0xFF, rest @ ..] = escaped {
        home.push(*byte);
        escaped = rest;
    }
    home
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spans_listing_has_exactly_its_outcomes() {
        let keys = [&b""[..], b"\0", b"\0\0", b"\0\xFF", b"a", b"a\0", b"a\x01", b"\xFF"].map(Key::new);
        for (home, byte) in keys.iter().flat_map(|home| [(home, 0), (home, 0xFF)]) {
            let id = RequestId { home: home.clone(), uuid: Uuid([byte; 16]) };
            assert_eq!(RequestId::listed_at(&id.listed()).as_ref(), Some(&id));
            for (start, end) in keys.iter().flat_map(|start| keys.iter().map(move |end| (start, end))) {
                let span = Span { start: start.clone(), end: end.clone() };
                assert_eq!(span.listing().contains(&id.listed()), span.contains(home));
            }
        }
    }
}
