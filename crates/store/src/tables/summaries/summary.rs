//! What one table has under each prefix: about how many rows, and between which suffixes.
//!
//! It may claim keys that the table lacks, and never denies one that it has. That holds after a bit has flipped in it too,
//! because each piece that could deny a key has a sum, which is checked at each use.

use std::ops::RangeInclusive;

use xxhash_rust::xxh3::xxh3_64;

use crate::cell::Bounds;
use crate::rows::head;

/// A key's *prefixes* end with a separator. Only the first few count, and only within so many bytes.
/// Tables store [what follows them](super::Reaches), so none of this may change.
const PREFIXES_MAX: usize = 6;
const PREFIX_BYTES_MAX: usize = 128;
/// A bucket is a cache line. It is half full on average, and about one in 300 is full.
const BUCKET_PREFIXES: usize = 20;
/// Quantiles cut the suffixes into so many parts, and are taken from one key in so many.
const PARTS: usize = 16;
const SAMPLED_ONE_IN: usize = 13;

fn is_separator(byte: &u8) -> bool {
    b"/:#|".iter().fold(false, |is_one, separator| is_one | (byte == separator))
}

pub fn prefixes(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = key.iter().zip(1..=PREFIX_BYTES_MAX).filter(|(byte, _)| is_separator(byte));
    ends.map(|(_, end)| &key[..end]).take(PREFIXES_MAX)
}

/// The first 16 bytes after a prefix, filled up with zeros. A higher key never has a lower one.
pub type Suffix = u128;

/// After the key's last separator.
#[inline]
pub fn last_suffix(key: &[u8]) -> Suffix {
    // Without a branch, the processor looks at sixteen bytes at once.
    let has_none =
        |bytes: &&[u8; 16]| bytes.iter().fold(0, |found, byte| found | u8::from(is_separator(byte))) == 0;
    let end = key.len() - 16 * key.as_rchunks().1.iter().rev().take_while(has_none).count();
    head(&key[key[..end].iter().rposition(is_separator).map_or(0, |index| index + 1)..])
}

#[derive(Clone, Copy)]
pub struct Prefix<'a> {
    bytes: &'a [u8],
    hash: u64,
}

impl<'a> Prefix<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, hash: xxh3_64(bytes) }
    }

    /// The longest that all these keys have.
    pub fn of_all(Bounds { start, end }: &'a Bounds) -> Option<Self> {
        let is_shared = |prefix: &&[u8]| {
            let (separator, name) = prefix.split_last().expect("it ends with a separator");
            end.starts_with(prefix) || end.split_last() == Some((&(separator + 1), name))
        };
        prefixes(start).filter(is_shared).last().map(Self::new)
    }

    /// The key has this prefix, or is above all that have it.
    pub fn suffix(self, key: &[u8]) -> Suffix {
        key.strip_prefix(self.bytes).map_or(Suffix::MAX, head)
    }

    pub fn length(self) -> u8 {
        self.bytes.len() as u8
    }

    pub fn key(self, suffix: Suffix) -> Vec<u8> {
        [self.bytes, &suffix.to_be_bytes()].concat()
    }
}

/// What a table may have under one prefix.
pub struct Holding<'a> {
    /// Of its rows and its deletions.
    pub suffixes: RangeInclusive<Suffix>,
    /// An estimate, on which no answer may depend.
    pub rows: usize,
    /// Likewise. They cut the suffixes into parts that have about as many rows each.
    pub quantiles: &'a [Suffix],
}

pub struct Summary {
    buckets: Box<[Bucket]>,
    /// For all prefixes of each length together. Where rows are named by their time, a table has one short stretch of it.
    suffixes: Box<[Suffixes]>,
    /// Of those. A few rows that came late make the stretch long, and hardly move these.
    quantiles: Box<[Vec<Suffix>]>,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    /// Zero where there is none. A full bucket may have had to leave some out.
    fingerprints: [u16; BUCKET_PREFIXES],
    rows: [u8; BUCKET_PREFIXES],
    sum: u32,
}

/// All from the least to the greatest.
#[derive(Clone, Copy)]
pub struct Suffixes {
    least: Suffix,
    greatest: Suffix,
    /// The exclusive or of those.
    sum: Suffix,
}

impl Suffixes {
    pub const BYTES: usize = 3 * size_of::<Suffix>();
    pub const NONE: Self = Self { least: Suffix::MAX, greatest: 0, sum: Suffix::MAX };

    /// A sum that was wrong stays wrong.
    pub fn add(&mut self, suffix: Suffix) {
        let (least, greatest) = (self.least.min(suffix), self.greatest.max(suffix));
        *self = Self { least, greatest, sum: self.sum ^ self.least ^ self.greatest ^ least ^ greatest };
    }

    pub fn encode(self) -> Vec<u8> {
        [self.least, self.greatest, self.sum].map(Suffix::to_le_bytes).concat()
    }

    pub fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let [least, greatest, sum] =
            std::array::from_fn(|index| Suffix::from_le_bytes(bytes.as_chunks().0[index]));
        Self { least, greatest, sum }
    }

    pub fn checked(self) -> RangeInclusive<Suffix> {
        if self.least ^ self.greatest == self.sum { self.least..=self.greatest } else { 0..=Suffix::MAX }
    }
}

impl Summary {
    /// `None` if the table surely has no key with this prefix.
    pub fn holding(&self, prefix: Prefix) -> Option<Holding<'_>> {
        let (bucket, fingerprint) = self.place(prefix.hash);
        let Bucket { fingerprints, rows, sum } = self.buckets[bucket];
        let is_sound = || fingerprints.into_iter().map(u32::from).sum::<u32>() == sum;
        let rows = match fingerprints.iter().position(|other| *other == fingerprint) {
            Some(slot) => rows[slot].into(),
            None if fingerprints.contains(&0) && is_sound() => return None,
            None => 0,
        };
        let length = prefix.bytes.len() - 1;
        Some(Holding { suffixes: self.suffixes[length].checked(), rows, quantiles: &self.quantiles[length] })
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.buckets) + size_of_val(&*self.suffixes)
    }

    fn place(&self, hash: u64) -> (usize, u16) {
        ((((hash >> 32) * self.buckets.len() as u64) >> 32) as usize, (hash as u16).max(1))
    }
}

/// Takes a table's keys in order.
pub struct Builder {
    /// The hash of each prefix, and its rows.
    found: Vec<(u64, u8)>,
    /// Of those hashes.
    sum: u64,
    /// Where among them the prefixes of the last key are.
    latest: [usize; PREFIXES_MAX],
    keys: usize,
    samples: Vec<Vec<Suffix>>,
    suffixes: Box<[Suffixes]>,
}

impl Default for Builder {
    fn default() -> Self {
        let suffixes = [Suffixes::NONE; PREFIX_BYTES_MAX].into();
        Self {
            found: vec![],
            sum: 0,
            latest: [0; _],
            keys: 0,
            samples: vec![vec![]; PREFIX_BYTES_MAX],
            suffixes,
        }
    }
}

impl Builder {
    pub fn add(&mut self, key: &[u8], is_row: bool) {
        self.keys += 1;
        for (prefix, latest) in prefixes(key).map(Prefix::new).zip(&mut self.latest) {
            if self.found.get(*latest).is_none_or(|(hash, _)| *hash != prefix.hash) {
                *latest = self.found.len();
                self.found.push((prefix.hash, 0));
                self.sum = self.sum.wrapping_add(prefix.hash);
            }
            let (_, rows) = &mut self.found[*latest];
            *rows = rows.saturating_add(is_row.into());
            let (length, suffix) = (prefix.bytes.len() - 1, prefix.suffix(key));
            self.suffixes[length].add(suffix);
            self.samples[length]
                .extend((is_row && self.keys.is_multiple_of(SAMPLED_ONE_IN)).then_some(suffix));
        }
    }

    /// `None` if what it has gathered has changed in memory.
    pub fn finish(self) -> Option<Summary> {
        let Self { found, mut sum, suffixes, samples, .. } = self;
        let quantiles = samples.into_iter().map(|mut sample| {
            sample.sort_unstable();
            (1..PARTS).filter_map(|part| sample.get(part * sample.len() / PARTS).copied()).collect()
        });
        let buckets = vec![Bucket::default(); found.len() / (BUCKET_PREFIXES / 2) + 1].into();
        let mut summary = Summary { buckets, suffixes, quantiles: quantiles.collect() };
        for (hash, rows) in found {
            sum = sum.wrapping_sub(hash);
            let (bucket, fingerprint) = summary.place(hash);
            let bucket = &mut summary.buckets[bucket];
            if let Some(slot) = bucket.fingerprints.iter().position(|other| *other == 0) {
                (bucket.fingerprints[slot], bucket.rows[slot]) = (fingerprint, rows);
                bucket.sum += u32::from(fingerprint);
            }
        }
        (sum == 0).then_some(summary)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(accounts: u32) -> Vec<Vec<u8>> {
        (0..accounts).map(|account| format!("acct/{account:06}/row {}", account % 7).into()).collect()
    }

    fn gather(keys: &[Vec<u8>]) -> Builder {
        let mut builder = Builder::default();
        keys.iter().for_each(|key| builder.add(key, true));
        builder
    }

    fn admits(summary: &Summary, key: &[u8]) -> bool {
        let holds =
            |prefix| summary.holding(prefix).is_some_and(|it| it.suffixes.contains(&prefix.suffix(key)));
        prefixes(key).map(Prefix::new).all(holds)
    }

    #[test]
    fn no_key_is_denied_though_buckets_are_full() {
        let keys = keys(100_000);
        let summary = gather(&keys).finish().unwrap();
        assert!(summary.buckets.iter().any(|bucket| !bucket.fingerprints.contains(&0)));
        assert!(keys.iter().all(|key| admits(&summary, key)));
    }

    #[test]
    fn no_key_is_denied_whichever_bit_flips() {
        let keys = keys(5);
        let try_flip = |flip: &dyn Fn(&mut Summary)| {
            let mut summary = gather(&keys).finish().unwrap();
            assert!(!admits(&summary, b"acct/000009/row 1") && !admits(&summary, b"acct/000001/row 9"));
            flip(&mut summary);
            assert!(keys.iter().all(|key| admits(&summary, key)));
        };
        for bit in 0..16 * BUCKET_PREFIXES {
            try_flip(&|summary| summary.buckets[0].fingerprints[bit / 16] ^= 1 << (bit % 16));
        }
        for bit in 0..Suffix::BITS {
            try_flip(&|summary| summary.suffixes.iter_mut().for_each(|it| it.least ^= 1 << bit));
            try_flip(&|summary| summary.suffixes.iter_mut().for_each(|it| it.greatest ^= 1 << bit));
        }
        for bit in 0..u64::BITS {
            let mut builder = gather(&keys);
            builder.found[2].0 ^= 1 << bit;
            assert!(builder.finish().is_none());
        }
    }
}
