//! Expands a block that RocksDB has compressed, since its binding cannot read a single table.

/// No byte of LZ4 stands for more than this many.
const RATIO_MAX: usize = 255;

/// The block begins with its expanded length, as a varint. `None` if it is malformed.
pub fn expand(block: &[u8]) -> Option<Vec<u8>> {
    let (bytes, compressed): (usize, _) = postcard::take_from_bytes(block).ok()?;
    let expanded = lz4_flex::block::decompress(compressed, bytes.min(compressed.len() * RATIO_MAX)).ok()?;
    (expanded.len() == bytes).then_some(expanded)
}
