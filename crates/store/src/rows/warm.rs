//! Brings memory into the processor's cache ahead of its use.
//!
//! Rows come from other cores and go to places scattered over gigabytes, so the store's time is mostly
//! misses. Amid other work they come one after another. In a loop that does nothing else they overlap.

use std::hint::black_box;

const LINE_BYTES: usize = 64;
/// The processor reads ahead by itself in what is longer.
const PIECE_BYTES_MAX: usize = 32 << 10;

pub fn warm<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) {
    let lines = pieces.into_iter().flat_map(|piece| {
        let piece = &piece[..piece.len().min(PIECE_BYTES_MAX)];
        piece.iter().step_by(LINE_BYTES).chain(piece.last())
    });
    black_box(lines.fold(0, |sum, byte| sum ^ byte));
}
