//! Expands a block that RocksDB has compressed, since its binding cannot read a single table.
//!
//! ```text
//! block      its expanded length (varint), sequences
//! sequence   two lengths (4 bits each), literal bytes, how far back a match begins (u16); the last has no match
//! ```

const MATCH_BYTES_MIN: usize = 4;

/// `None` if it is malformed.
pub fn expand(block: &[u8]) -> Option<Vec<u8>> {
    let (bytes, mut unread): (u32, _) = postcard::take_from_bytes(block).ok()?;
    let mut expanded = Vec::new();
    loop {
        let lengths = *unread.split_off_first()?;
        let literal_bytes = take_length(lengths >> 4, &mut unread)?;
        expanded.extend_from_slice(unread.split_off(..literal_bytes)?);
        let Some((back, rest)) = unread.split_first_chunk() else {
            return (expanded.len() == bytes as usize).then_some(expanded);
        };
        unread = rest;
        let start = expanded.len().checked_sub(u16::from_le_bytes(*back).into())?;
        let end = expanded.len() + MATCH_BYTES_MIN + take_length(lengths & 0xF, &mut unread)?;
        // A match may run on into the bytes that it adds.
        while expanded.len() < end {
            let bytes = (end - expanded.len()).min(expanded.len().checked_sub(start + 1)? + 1);
            expanded.extend_from_within(start..start + bytes);
        }
    }
}

/// A length goes on in another byte for as long as each part is all ones.
fn take_length(first: u8, unread: &mut &[u8]) -> Option<usize> {
    let (mut length, mut goes_on) = (usize::from(first), first == 0xF);
    while goes_on {
        let more = *unread.split_off_first()?;
        (length, goes_on) = (length + usize::from(more), more == u8::MAX);
    }
    Some(length)
}
