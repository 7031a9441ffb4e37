//! Guards bytes that leave RocksDB's care, by a checksum at their end.

use xxhash_rust::xxh3::xxh3_64;

pub fn append(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// `None` if the bytes are damaged.
pub fn strip(bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (xxh3_64(content) == u64::from_le_bytes(*checksum)).then_some(content)
}
