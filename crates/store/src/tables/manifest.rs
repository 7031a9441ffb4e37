//! Just enough of RocksDB's manifest to find the damage that it does not report, and to leave tables out of a copy of it.
//!
//! ```text
//! manifest   blocks of 32 KiB, each with whole pieces
//! piece      checksum (u32), length (u16), type (u8), and all or part of a record
//! ```
//!
//! RocksDB reads a piece's type before its checksum. If that is a type of recycled logs, which no manifest is, it reads
//! the same piece again for ever. One flipped bit can make it so. And it takes zeros for padding, so it may go on with the
//! records of a later block, although those before them are gone. It takes a length that points beyond the end of the file
//! for the work of a crash, so it deletes the tables that only this piece and the later ones name.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use rocksdb::LiveFile;

use crate::Error;
use crate::cell::Family;

const BLOCK_BYTES: usize = 32 << 10;
const HEADER_BYTES: usize = 7;
const PADDING: u8 = 0;
const WHOLE_RECORD: u8 = 1;
const START_OF_RECORD: u8 = 2;
const END_OF_RECORD: u8 = 4;
const RECYCLED_TYPES: [u8; 6] = [5, 6, 7, 8, 11, 131];
/// The tags of a record's fields.
const DELETED_TABLE: u32 = 6;
const FAMILY: u32 = 200;

/// Call it before RocksDB opens the tables in that folder. What cannot be read is left for RocksDB to report.
pub fn check(rows: &Path) -> Result<(), Error> {
    let Ok(path) = path_in(rows) else { return Ok(()) };
    let manifest = readable_part(&path);
    let types: Vec<_> = pieces(&manifest).map(|piece| piece.kind).collect();
    if types.iter().any(|kind| RECYCLED_TYPES.contains(kind)) {
        return Err(Error::Corrupt(format!("{} has a record of an unknown type", path.display())));
    }
    if types.iter().skip_while(|kind| **kind != PADDING).any(|kind| *kind != PADDING) {
        return Err(Error::Corrupt(format!("{} has zeros in the midst of its records", path.display())));
    }
    if wrong_length(&manifest).is_some() {
        return Err(Error::Corrupt(format!("{} has a record of a wrong length", path.display())));
    }
    Ok(())
}

pub fn read(rows: &Path) -> std::io::Result<(PathBuf, Vec<u8>)> {
    let path = path_in(rows)?;
    fs::read(&path).map(|manifest| (path, manifest))
}

fn path_in(rows: &Path) -> std::io::Result<PathBuf> {
    Ok(rows.join(fs::read_to_string(rows.join("CURRENT"))?.trim_end()))
}

/// RocksDB reads block by block, so it comes to all that lies before a bad sector.
fn readable_part(path: &Path) -> Vec<u8> {
    let mut manifest = Vec::new();
    let Ok(file) = File::open(path) else { return manifest };
    while (&file).take(BLOCK_BYTES as u64).read_to_end(&mut manifest).is_ok_and(|bytes| bytes > 0) {}
    manifest
}

/// The manifest with the length put right that its checksum vouches for, if one is wrong.
pub fn mended(rows: &Path) -> Option<(PathBuf, Vec<u8>)> {
    let (path, mut manifest) = read(rows).ok()?;
    let (start, length) = wrong_length(&manifest)?;
    manifest[start + 4..start + 6].copy_from_slice(&length.to_le_bytes());
    Some((path, manifest))
}

/// The start of a piece that seems to go on beyond the end, and the length for which its checksum holds.
/// There is none if a crash has cut the piece short.
fn wrong_length(manifest: &[u8]) -> Option<(usize, u16)> {
    pieces(manifest).filter(|piece| piece.kind != PADDING && piece.end > manifest.len()).find_map(|piece| {
        let (&[stored @ .., _, _], summed) = manifest[piece.start..].split_first_chunk::<6>()?;
        let length = checksums(summed).take(BLOCK_BYTES).position(|sum| sum.to_le_bytes() == stored)?;
        Some((piece.start, length as u16))
    })
}

/// Manifests that go on to delete these tables. A crash may have cut short the last record, or a flush's group of one for
/// each family, and nothing may follow those. So the first has all the whole records, and each next has one less.
pub fn without<'a>(manifest: &'a [u8], tables: &[LiveFile]) -> impl Iterator<Item = Vec<u8>> + use<'a> {
    let deletions: Vec<_> = tables.iter().map(deletion_of).collect();
    let is_end = |piece: &Piece| [WHOLE_RECORD, END_OF_RECORD].contains(&piece.kind);
    let ends: Vec<_> = pieces(manifest).filter(is_end).map(|piece| piece.end).collect();
    let whole = ends.into_iter().rev().filter_map(|end| manifest.get(..end));
    whole.take(Family::ALL.len() + 2).map(move |records| {
        let mut manifest = records.to_vec();
        deletions.iter().for_each(|record| append(&mut manifest, record));
        manifest
    })
}

struct Piece {
    kind: u8,
    /// Its place in the manifest.
    start: usize,
    end: usize,
}

/// As RocksDB comes to them. Zeros pad the rest of a block.
fn pieces(manifest: &[u8]) -> impl Iterator<Item = Piece> {
    manifest.chunks(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES)).flat_map(|(block, start)| {
        let mut next = 0;
        std::iter::from_fn(move || {
            let &[_, _, _, _, low, high, kind] = block.get(next..)?.first_chunk()?;
            let length = usize::from(u16::from_le_bytes([low, high]));
            let first = start + next;
            next = if (length, kind) == (0, PADDING) { BLOCK_BYTES } else { next + HEADER_BYTES + length };
            Some(Piece { kind, start: first, end: start + next })
        })
    })
}

/// RocksDB numbers the families in the order in which they were created, and refuses to delete a table that one lacks.
/// Its numbers of varying length are the same as postcard's.
fn deletion_of(table: &LiveFile) -> Vec<u8> {
    let family = Family::named(&table.column_family_name).map_or(0, |family| family as u32 + 1);
    let number: u64 = table.name.trim_matches(|c: char| !c.is_ascii_digit()).parse().unwrap_or_default();
    postcard::to_stdvec(&(DELETED_TABLE, table.level as u32, number, FAMILY, family))
        .expect("numbers can be encoded")
}

/// The record must be far smaller than a block. Only the room that is too small for a header is padded.
fn append(manifest: &mut Vec<u8>, record: &[u8]) {
    let room = BLOCK_BYTES - manifest.len() % BLOCK_BYTES;
    match room.checked_sub(HEADER_BYTES) {
        Some(fitting) if fitting >= record.len() => append_piece(manifest, WHOLE_RECORD, record),
        Some(fitting) => {
            append_piece(manifest, START_OF_RECORD, &record[..fitting]);
            append_piece(manifest, END_OF_RECORD, &record[fitting..]);
        }
        None => {
            manifest.resize(manifest.len() + room, 0);
            append_piece(manifest, WHOLE_RECORD, record);
        }
    }
}

fn append_piece(manifest: &mut Vec<u8>, kind: u8, bytes: &[u8]) {
    let summed = [&[kind], bytes].concat();
    manifest.extend(checksums(&summed).last().expect("it has a type").to_le_bytes());
    manifest.extend((bytes.len() as u16).to_le_bytes());
    manifest.extend(summed);
}

/// The CRC-32C of each beginning, masked as RocksDB stores it.
fn checksums(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.iter().scan(0, |sum, byte| {
        *sum = crc32c::crc32c_append(*sum, &[*byte]);
        Some(sum.rotate_right(15).wrapping_add(0xa282_ead8))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;
    use crate::tables::{self, Tables};

    #[test]
    fn a_table_is_left_out_wherever_in_its_block_the_manifest_ends() {
        let folder = tempfile::tempdir().unwrap();
        let tables = Tables::open(folder.path(), &Options::small(), &Default::default()).unwrap();
        tables.store_applied_position(Default::default()).unwrap();
        drop(tables);
        let rows = folder.path().join(tables::FOLDER);
        let ((path, manifest), named) = (read(&rows).unwrap(), tables::named_in(&rows).unwrap());
        assert_eq!(named.len(), 1);
        for room in 0..20 {
            // RocksDB passes over a field with this tag. The tag takes three bytes, and so does its length.
            let filler = vec![0_u8; BLOCK_BYTES - manifest.len() - HEADER_BYTES - 6 - room];
            let mut filled = manifest.clone();
            append(&mut filled, &postcard::to_stdvec(&(0x6000_u32, filler)).unwrap());
            assert_eq!(filled.len(), BLOCK_BYTES - room);
            fs::write(&path, without(&filled, &named).next().unwrap()).unwrap();
            assert!(tables::named_in(&rows).unwrap().is_empty());
        }
    }

    #[test]
    fn a_table_is_left_out_wherever_a_crash_has_cut_the_records_of_a_flush() {
        let folder = tempfile::tempdir().unwrap();
        let tables = Tables::open(folder.path(), &Options::small(), &Default::default()).unwrap();
        tables.store_applied_position(Default::default()).unwrap();
        let (rows, first) = (tables.db.path().to_owned(), tables.db.live_files().unwrap());
        let before = read(&rows).unwrap().1.len();
        let mut batch = rocksdb::WriteBatch::default();
        Family::ALL.into_iter().for_each(|family| batch.put_cf(tables.family(family), "key", "value"));
        tables.write(batch).and_then(|()| tables.store_applied_position(Default::default())).unwrap();
        drop(tables);
        let (path, manifest) = read(&rows).unwrap();
        for end in (before..manifest.len()).step_by(17) {
            let is_left_out = |edited: Vec<u8>| {
                fs::write(&path, edited).unwrap();
                tables::named_in(&rows)
                    .is_ok_and(|named| named.iter().all(|table| table.name != first[0].name))
            };
            assert!(without(&manifest[..end], &first).any(is_left_out), "cut at {end}");
        }
    }
}
