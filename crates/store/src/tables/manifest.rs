//! The damage to a manifest that one flipped bit can do, and that RocksDB does not report.
//!
//! It reads a record's type before its checksum. If that is a type of recycled logs, which no manifest is, it reads
//! the same record again for ever. And it takes a length that points beyond the end of the file for the work of a crash,
//! so it deletes the tables that only this record and the later ones name.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use crate::Error;

const BLOCK_BYTES: usize = 32 << 10;
const RECYCLED_TYPES: [u8; 6] = [5, 6, 7, 8, 11, 131];

/// Call it before RocksDB opens the tables in that folder. What cannot be read is left for RocksDB to report.
pub fn check(rows: &Path) -> Result<(), Error> {
    let Ok(name) = fs::read_to_string(rows.join("CURRENT")) else { return Ok(()) };
    let path = rows.join(name.trim_end());
    match readable_part(&path).chunks(BLOCK_BYTES).find_map(damage_in) {
        Some(damage) => Err(Error::Corrupt(format!("{} has a record of {damage}", path.display()))),
        None => Ok(()),
    }
}

/// The manifest with the length put right that its checksum vouches for, if one is wrong.
pub fn mended(rows: &Path) -> Option<(PathBuf, Vec<u8>)> {
    let path = rows.join(fs::read_to_string(rows.join("CURRENT")).ok()?.trim_end());
    let mut manifest = fs::read(&path).ok()?;
    manifest.chunks_mut(BLOCK_BYTES).find_map(mend_length).map(|()| (path, manifest))
}

fn mend_length(block: &mut [u8]) -> Option<()> {
    let mut start = 0;
    loop {
        let &[_, _, _, _, low, high, _] = block[start..].first_chunk()?;
        let end = start + 7 + usize::from(u16::from_le_bytes([low, high]));
        if end > block.len() {
            let length = true_length(&block[start..])? as u16;
            block[start + 4..start + 6].copy_from_slice(&length.to_le_bytes());
            return Some(());
        }
        start = end;
    }
}

/// RocksDB reads block by block, so it comes to all that lies before a bad sector.
fn readable_part(path: &Path) -> Vec<u8> {
    let mut manifest = Vec::new();
    let Ok(file) = File::open(path) else { return manifest };
    while (&file).take(BLOCK_BYTES as u64).read_to_end(&mut manifest).is_ok_and(|bytes| bytes > 0) {}
    manifest
}

/// A record has four bytes of checksum, two of length and one of type. Zeros pad the rest of a block.
fn damage_in(mut block: &[u8]) -> Option<&'static str> {
    while let Some((&[_, _, _, _, low, high, kind], rest)) = block.split_first_chunk() {
        match (usize::from(u16::from_le_bytes([low, high])), kind) {
            _ if RECYCLED_TYPES.contains(&kind) => return Some("an unknown type"),
            (0, 0) => break,
            (length, _) if length > rest.len() => return true_length(block).map(|_| "a wrong length"),
            (length, _) => block = &rest[length..],
        }
    }
    None
}

/// That for which the checksum of the first record holds. There is none if a crash has cut the record short.
/// The checksum is a masked CRC-32C of the type and of all that follows.
fn true_length(records: &[u8]) -> Option<usize> {
    let (&[stored @ .., _, _], summed) = records.split_first_chunk::<6>()?;
    let (mut sum, shift) = (!0, |sum: u32, _| (sum >> 1) ^ ((sum & 1) * 0x82f6_3b78));
    summed.iter().position(|byte| {
        sum = (0..8).fold(sum ^ u32::from(*byte), shift);
        (!sum).rotate_right(15).wrapping_add(0xa282_ead8).to_le_bytes() == stored
    })
}
