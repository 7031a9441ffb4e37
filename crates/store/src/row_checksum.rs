//! Guards each stored row for as long as it lives, in memory, in tables and in copies.
//!
//! A block's checksum is made anew whenever a drain, a compaction or a copy writes the block, and so vouches for any bit
//! that flipped on the way. A row's is made once, as the row enters a store, and is only ever carried along.
//!
//! ```text
//! stored row   content, the checksum of the key and the content (u32), that of the key alone (u16)
//! ```
//!
//! The second serves only a repair, to which it tells whose row has gone wrong.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Error;

/// What a row's checksums need of its key.
#[derive(Clone, Copy)]
pub struct KeySum(u64);

impl KeySum {
    pub fn of(key: &[u8]) -> Self {
        Self(xxh3_64(key))
    }

    /// Ends the row that begins at `start`.
    pub fn append(self, to: &mut Vec<u8>, start: usize) {
        to.extend(self.with(&to[start..]));
        to.extend(self.alone());
    }

    fn with(self, content: &[u8]) -> [u8; 4] {
        (xxh3_64_with_seed(content, self.0) as u32).to_le_bytes()
    }

    fn alone(self) -> [u8; 2] {
        (self.0 as u16).to_le_bytes()
    }
}

fn split(stored: &[u8]) -> Option<(&[u8], [u8; 4], [u8; 2])> {
    let (rest, of_key) = stored.split_last_chunk()?;
    let (content, of_row) = rest.split_last_chunk()?;
    Some((content, *of_row, *of_key))
}

/// This checks nothing.
pub fn content(stored: &[u8]) -> Option<&[u8]> {
    split(stored).map(|(content, ..)| content)
}

/// Both checksums, which tell rows apart without another hash.
pub fn bits(stored: &[u8]) -> u64 {
    split(stored).map_or(1, |(_, [a, b, c, d], [e, f])| u64::from_le_bytes([a, b, c, d, e, f, 0, 0]))
}

pub fn holds(key: &[u8], stored: &[u8]) -> bool {
    split(stored).is_some_and(|(content, of_row, _)| KeySum::of(key).with(content) == of_row)
}

/// Call it for each row that leaves the store, or its memory.
pub fn check(key: &[u8], stored: &[u8]) -> Result<(), Error> {
    if holds(key, stored) { Ok(()) } else { Err(Error::WrongRow(key.to_vec())) }
}

/// The key under which a wrong row was stored. `None` if the key that it has now differs from that in more than one bit.
pub fn true_key(key: &[u8], stored: &[u8]) -> Option<Vec<u8>> {
    let (content, of_row, of_key) = split(stored)?;
    let flipped = (0..8 * key.len()).map(|bit| {
        let mut flipped = key.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        flipped
    });
    let mut sums = flipped.map(|other| (KeySum::of(&other), other));
    let other = sums.find(|(sum, _)| sum.alone() == of_key && sum.with(content) == of_row);
    other.map(|(_, other)| other).or_else(|| (KeySum::of(key).alone() == of_key).then(|| key.to_vec()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_is_harmless_or_traced_to_its_key() {
        let (key, mut stored) = (b"acct/00000001", b"a version and a balance".to_vec());
        KeySum::of(key).append(&mut stored, 0);
        for bit in 0..8 * (key.len() + stored.len()) {
            let mut both = [key, &stored[..]].concat();
            both[bit / 8] ^= 1 << (bit % 8);
            let (read_key, read) = both.split_at(key.len());
            if holds(read_key, read) {
                assert_eq!((read_key, content(read)), (&key[..], content(&stored)));
            } else {
                assert_eq!(true_key(read_key, read).as_deref(), Some(&key[..]));
            }
        }
        assert_eq!(true_key(b"acct/00000002", &stored), None);
    }
}
