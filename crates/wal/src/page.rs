//! The bytes on disk.
//!
//! Every page says where it belongs, so any one page that survives proves that its group was begun,
//! and therefore that all earlier groups were synced. A page's number is under its checksum and is
//! never used twice, so what a recycled segment still holds is never taken for news.
//!
//! Every page also names its journal and that one's history, by the running hash of all records before its
//! group and after it. So a page of another journal never follows on, even if its number does.
//!
//! ```text
//! page    checksum, number, start position, hash before the group, hash after it, the file's identity
//!         (each a little-endian u64), its index in the group, the group's pages, the pages from
//!         the start to the group, payload length (each a little-endian u32), payload, zeros
//! group   the payloads of its pages, joined: any number of records
//! record  position, length (each a little-endian u64), bytes
//! ```

use std::ops::Range;

use tessera_model::{JournalHash, Position};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const WORD_BYTES: usize = size_of::<u64>();
pub const HEADER_BYTES: usize = 8 * WORD_BYTES;
/// No journal counts this far, and counting on from here cannot overflow.
const NUMBER_MAX: u64 = 1 << 62;

/// A place where a replay can begin: the first page of a group, and the first record to yield.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Start {
    pub page: u64,
    pub position: Position,
}

impl Start {
    pub const FIRST: Self = Self { page: 0, position: Position(1) };
}

#[derive(Clone, Debug)]
pub struct Header {
    pub number: u64,
    pub group: Range<u64>,
    /// Where a replay begins, once this group is durable.
    pub start: Start,
    /// The identity of the file that the page was written into.
    pub file: u64,
    pub before: JournalHash,
    pub after: JournalHash,
}

impl Header {
    /// Whether the page just before this one is of the same journal, in the same history.
    pub fn follows(&self, previous: &Self) -> bool {
        if self.number == self.group.start {
            (self.number, self.before) == (previous.group.end, previous.after)
        } else {
            (&self.group, self.before, self.after) == (&previous.group, previous.before, previous.after)
        }
    }
}

/// The hash of a journal that has one more record.
pub fn extend(hash: JournalHash, record: &[u8]) -> JournalHash {
    JournalHash(xxh3_64_with_seed(record, hash.0))
}

pub fn encode(page: &mut [u8], header: &Header, payload: &[u8]) {
    let Header { number, group, start, file, before, after } = header;
    let words = [*number, start.position.0, before.0, after.0, *file];
    let counts =
        [number - group.start, group.end - group.start, group.start - start.page, payload.len() as u64]
            .map(|count| u32::try_from(count).expect("a journal is trimmed long before it has 2^32 pages"));
    let (checksum, covered) = page.split_at_mut(WORD_BYTES);
    let (head, body) = covered.split_at_mut(HEADER_BYTES - WORD_BYTES);
    let (wide, narrow) = head.split_at_mut(size_of_val(&words));
    wide.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    narrow.copy_from_slice(counts.map(u32::to_le_bytes).as_flattened());
    body[..payload.len()].copy_from_slice(payload);
    body[payload.len()..].fill(0);
    checksum.copy_from_slice(&xxh3_64(covered).to_le_bytes());
}

/// `None` if the page is unused, torn or damaged.
pub fn decode(page: &[u8]) -> Option<(Header, &[u8])> {
    let ([checksum, number, position, before, after, file], rest) = split_words(page)?;
    let ([index, pages, since_start, length], body) = split_counts(rest)?;
    let first = number.checked_sub(index)?;
    let group = first..first.checked_add(pages)?;
    let sensible = index < pages && position > 0 && group.end.max(position) <= NUMBER_MAX;
    if !sensible || checksum != xxh3_64(&page[WORD_BYTES..]) {
        return None;
    }
    let start = Start { page: first.checked_sub(since_start)?, position: Position(position) };
    let (before, after) = (JournalHash(before), JournalHash(after));
    Some((Header { number, group, start, file, before, after }, body.get(..length as usize)?))
}

pub fn push_record(group: &mut Vec<u8>, position: Position, record: &[u8]) {
    group.extend_from_slice([position.0, record.len() as u64].map(u64::to_le_bytes).as_flattened());
    group.extend_from_slice(record);
}

/// The first record, and the bytes after it.
pub fn split_record(group: &[u8]) -> Option<(Position, &[u8], &[u8])> {
    let ([position, length], rest) = split_words(group)?;
    let (record, rest) = rest.split_at_checked(length as usize)?;
    Some((Position(position), record, rest))
}

fn split_words<const N: usize>(bytes: &[u8]) -> Option<([u64; N], &[u8])> {
    let (head, rest) = bytes.split_at_checked(N * WORD_BYTES)?;
    let (words, _) = head.as_chunks();
    Some((std::array::from_fn(|index| u64::from_le_bytes(words[index])), rest))
}

fn split_counts<const N: usize>(bytes: &[u8]) -> Option<([u64; N], &[u8])> {
    let (head, rest) = bytes.split_at_checked(N * size_of::<u32>())?;
    let (counts, _) = head.as_chunks();
    Some((std::array::from_fn(|index| u32::from_le_bytes(counts[index]).into()), rest))
}

/// Memory that is aligned as direct I/O demands.
#[derive(Default)]
pub struct Buffer(Vec<u8>);

impl Buffer {
    /// The most pages that one read or write moves.
    pub const PAGES_MAX: u64 = 256;

    pub fn pages(&mut self, count: u64, page_bytes: usize) -> &mut [u8] {
        let bytes = count as usize * page_bytes;
        self.0.resize(self.0.len().max(bytes + page_bytes), 0);
        let padding = self.0.as_ptr().addr().wrapping_neg() % page_bytes;
        &mut self.0[padding..padding + bytes]
    }
}

/// Cuts a range of pages into pieces that fit a [`Buffer`].
pub fn strides(pages: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = pages.end;
    pages.step_by(Buffer::PAGES_MAX as usize).map(move |start| start..end.min(start + Buffer::PAGES_MAX))
}
