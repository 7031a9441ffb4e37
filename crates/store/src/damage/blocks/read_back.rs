//! Reads a whole table that has just been written, before anything depends on it.
//!
//! A bit that flips while a block is built gets a checksum that holds. A row's own checksum shows that only if the row is
//! found, and a changed key, type or offset hides rows or crashes their reader. What the table was made from still exists
//! at this point, so nothing is lost if it is thrown away.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::*;

/// Data blocks are read so many bytes at a time.
const PIECE_BYTES: usize = 256 << 10;

/// The first key and the end of each range tombstone.
type Tombstones = Vec<Range<Vec<u8>>>;
/// Fills the bytes from this offset of the file.
type ReadAt<'a> = &'a dyn Fn(&File, &mut [u8], u64) -> io::Result<()>;

/// Hands over the key of each entry in order, with its stored row unless it is a deletion.
/// `None` if a block is bad or malformed, or a key is not where a search would look for it.
pub fn read_back(table: &Path, take: impl FnMut(&[u8], Option<&[u8]>)) -> io::Result<Option<Tombstones>> {
    read_back_by(table, &File::read_exact_at, take)
}

/// The same, for a caller that paces the reading, or may end it.
pub fn read_back_by(
    table: &Path,
    read: ReadAt,
    take: impl FnMut(&[u8], Option<&[u8]>),
) -> io::Result<Option<Tombstones>> {
    let file = File::open(table)?;
    let end = file.metadata()?.len() as usize;
    let mut reader = Reader { file, read, end, salt: 0, piece: Vec::new(), piece_start: 0, failure: None };
    let tombstones = reader.read_all(take);
    reader.failure.map_or(Ok(tombstones), Err)
}

/// Unlike an [`Outline`], it keeps only the piece that it read last.
struct Reader<'a> {
    file: File,
    read: ReadAt<'a>,
    end: usize,
    salt: u32,
    piece: Vec<u8>,
    piece_start: usize,
    failure: Option<io::Error>,
}

impl Reader<'_> {
    fn read_all(&mut self, mut take: impl FnMut(&[u8], Option<&[u8]>)) -> Option<Tombstones> {
        let body_bytes = self.end.checked_sub(FOOTER_BYTES)?;
        let (salt, metaindex) = read_footer(self.bytes(body_bytes..self.end)?.first_chunk()?, body_bytes)?;
        self.salt = salt;
        let described = places_in(&self.block(metaindex)?, Values::Sized)?;
        let place_of = |name: &[u8]| described.iter().find(|(other, _)| other == name).map(|it| it.1.clone());
        let is_plain = has_plain_index(&self.block(place_of(b"rocksdb.properties")?)?)?;
        let mut previous = Vec::new();
        for (mut last, place) in places_in(&self.block(place_of(b"rocksdb.index")?)?, Values::Places)? {
            last.truncate(last.len().checked_sub(if is_plain { 0 } else { KEY_SUFFIX_BYTES })?);
            let mut is_in_order = true;
            for_each_in(&self.block(place)?, |key, stored| {
                is_in_order &= *previous <= *key;
                key.clone_into(&mut previous);
                take(key, stored);
            })?;
            if !is_in_order || previous > last {
                return None;
            }
            // Only under another kind of index may a key have versions in two blocks.
            previous = last;
            previous.extend(is_plain.then_some(0));
        }
        place_of(b"rocksdb.range_del").map_or(Some(vec![]), |place| tombstones_in(&self.block(place)?))
    }

    /// Expanded.
    fn block(&mut self, place: Range<usize>) -> Option<Cow<'_, [u8]>> {
        let (salt, end) = (self.salt, place.end.checked_add(TRAILER_BYTES)?);
        let (summed, stored) = self.bytes(place.start..end)?.split_last_chunk()?;
        let (&compression, block) = summed.split_last()?;
        if checksum(summed, place.start, salt) != u32::from_le_bytes(*stored) {
            return None;
        }
        if compression == PLAIN { Some(block.into()) } else { lz4::expand(block).map(Cow::from) }
    }

    fn bytes(&mut self, place: Range<usize>) -> Option<&[u8]> {
        if place.is_empty() || place.end > self.end {
            return None;
        }
        if place.start < self.piece_start || place.end > self.piece_start + self.piece.len() {
            self.piece_start = place.start;
            self.piece.resize(PIECE_BYTES.clamp(place.len(), self.end - place.start), 0);
            self.failure = (self.read)(&self.file, &mut self.piece, place.start as u64).err();
        }
        self.failure.is_none().then(|| &self.piece[place.start - self.piece_start..][..place.len()])
    }
}
