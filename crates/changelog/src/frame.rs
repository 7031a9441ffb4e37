//! A *frame* is the writes and marks of some batches. Its body has the writes, and its head all else.
//!
//! ```text
//! body   `Writes`, one after another
//! head   its length (u32) | its bytes | their checksum (u64)
//! ```

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessera_model::{Epoch, JournalHash, Position, Span, Timestamp, Version, codec};
use tessera_protocol::disk::Writes;
use xxhash_rust::xxh3::xxh3_64;

use crate::coverage::Note;

#[derive(Default)]
pub struct Frame {
    pub notes: Vec<Note>,
    body: Vec<u8>,
    times: Option<Range<Timestamp>>,
}

/// Which archive a log is for, and how far it has followed which journal.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    pub archive: Epoch,
    pub position: Position,
    pub hash: Option<JournalHash>,
}

#[derive(Serialize, Deserialize)]
pub struct Head {
    format: Format,
    /// The checksum of the head before it, by which a missing or foreign frame shows.
    pub previous: u64,
    pub stamp: Stamp,
    /// `None` if it has no writes.
    pub body: Option<Body>,
    pub notes: Vec<Note>,
}

#[derive(Serialize, Deserialize)]
enum Format {
    V8,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Body {
    pub place: Range<u64>,
    checksum: u64,
    /// All its timestamps lie within these.
    pub times: Range<Timestamp>,
}

impl Frame {
    /// Leaves out the system range's writes. They are never shipped, and the seals in a map must not be parked.
    pub fn add(&mut self, writes: &Writes) {
        let (data, mut has_others) = (Span::data(), false);
        for (Version { at, .. }, write) in writes.by_transaction() {
            if *write.cell.key() < *data.end {
                let times = self.times.get_or_insert(at..at);
                *times = times.start.min(at)..times.end.max(at.next());
            } else {
                has_others = true;
            }
        }
        if self.times.is_some() {
            codec::encode(
                &mut self.body,
                has_others.then(|| writes.within(&data)).as_ref().unwrap_or(writes),
            );
        }
    }

    pub fn bytes(&self) -> u64 {
        self.body.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.notes.is_empty() && self.body.is_empty()
    }

    pub fn has_void(&self) -> bool {
        self.notes.iter().any(|note| matches!(note, Note::Void(_)))
    }

    /// Returns its head and its body, which goes at this offset.
    pub fn seal(&self, previous: u64, stamp: Stamp, offset: u64) -> (Head, &[u8]) {
        let (place, checksum) = (offset..offset + self.bytes(), xxh3_64(&self.body));
        let body = self.times.clone().map(|times| Body { place, checksum, times });
        (Head { format: Format::V8, previous, stamp, body, notes: self.notes.clone() }, &self.body)
    }
}

impl Head {
    /// Also returns the checksum.
    pub fn encode(&self) -> (Vec<u8>, u64) {
        let bytes = postcard::to_stdvec(self).expect("a head can be encoded");
        let checksum = xxh3_64(&bytes);
        ([&(bytes.len() as u32).to_le_bytes()[..], &bytes, &checksum.to_le_bytes()].concat(), checksum)
    }

    /// The first of these bytes, with its length and its checksum.
    pub fn decode(all: &[u8]) -> Option<(Self, u64, u64)> {
        let (length, rest) = all.split_first_chunk()?;
        let (bytes, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let checksum = xxh3_64(bytes);
        let rest = rest.strip_prefix(&checksum.to_le_bytes())?;
        Some((postcard::from_bytes(bytes).ok()?, (all.len() - rest.len()) as u64, checksum))
    }
}

/// Its words show whether two reads have given the same wrong bytes.
pub fn unsound(bytes: &[u8]) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("a checksum is wrong, of bytes whose hash is {:016x}", xxh3_64(bytes)),
    )
}

impl Body {
    pub fn matches(&self, bytes: &[u8]) -> bool {
        xxh3_64(bytes) == self.checksum
    }

    pub fn decode(&self, mut bytes: &[u8]) -> io::Result<Vec<Writes>> {
        if !self.matches(bytes) {
            return Err(unsound(bytes));
        }
        let mut all = Vec::new();
        while !bytes.is_empty() {
            let writes;
            (writes, bytes) = postcard::take_from_bytes(bytes)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
            all.push(writes);
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::{Cell, Key};

    use super::*;

    #[test]
    fn of_a_batch_with_both_only_the_system_ranges_writes_are_left_out() {
        let (ours, theirs) = (Key::new("k"), Span::system().start);
        for keys in [[&ours, &theirs], [&theirs, &ours]] {
            let writes = |keys: &[&Key]| {
                Writes::of(Version::default(), keys.iter().map(|&key| (Cell::Value(key.clone()), None)))
            };
            let mut frame = Frame::default();
            frame.add(&writes(&keys));
            let (head, body) =
                frame.seal(0, Stamp { archive: Epoch(1), position: Position(1), hash: None }, 0);
            assert!(head.body.unwrap().decode(body).unwrap() == [writes(&[&ours])]);
        }
    }
}
