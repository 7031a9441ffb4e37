//! The one kind of damage to a manifest that RocksDB does not report.
//!
//! It reads a record's type before its checksum. If that is a type of recycled logs, which no manifest is, it reads
//! the same record again for ever. One flipped bit can make it so.

use std::fs;
use std::path::Path;

use crate::Error;

const BLOCK_BYTES: usize = 32 << 10;
const RECYCLED_TYPES: [u8; 6] = [5, 6, 7, 8, 11, 131];

/// Call it before RocksDB opens the tables in that folder. A manifest that cannot be read is left for RocksDB to report.
pub fn check(rows: &Path) -> Result<(), Error> {
    let Ok(name) = fs::read_to_string(rows.join("CURRENT")) else { return Ok(()) };
    let path = rows.join(name.trim_end());
    if fs::read(&path).is_ok_and(|manifest| manifest.chunks(BLOCK_BYTES).any(has_recycled_record)) {
        return Err(Error::Corrupt(format!("{} has a record of an unknown type", path.display())));
    }
    Ok(())
}

/// A record has four bytes of checksum, two of length and one of type. Zeros pad the rest of a block.
fn has_recycled_record(mut block: &[u8]) -> bool {
    while let Some((&[_, _, _, _, low, high, kind], rest)) = block.split_first_chunk() {
        match (u16::from_le_bytes([low, high]), kind) {
            _ if RECYCLED_TYPES.contains(&kind) => return true,
            (0, 0) => break,
            (length, _) => block = rest.get(length.into()..).unwrap_or_default(),
        }
    }
    false
}
