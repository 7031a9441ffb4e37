//! Brings memory into the processor's cache ahead of its use.
//!
//! A node has hundreds of replicas, and rows go to places scattered over gigabytes, so much of its time is
//! misses. Amid other work they come one after another. In a loop that does nothing else they overlap.

use std::sync::Arc;

const LINE_BYTES: usize = 64;
/// The processor reads ahead by itself in what is longer.
const BYTES_MAX: usize = 32 << 10;

#[inline]
pub fn warm<T: ?Sized>(piece: &T) {
    let (start, bytes) = (std::ptr::from_ref(piece).cast(), size_of_val(piece));
    if align_of_val(piece) >= LINE_BYTES { warm_lines(start, bytes) } else { warm_at(start, bytes) }
}

/// What a clone or a drop changes, which lies just ahead of the bytes.
#[inline]
pub fn warm_count(shared: &Arc<[u8]>) {
    prefetch(shared.as_ptr().wrapping_sub(2 * size_of::<usize>()));
}

/// For memory that is about to be written, and so cannot be borrowed yet.
#[inline]
pub fn warm_at(start: *const u8, bytes: usize) {
    warm_lines(start, bytes);
    prefetch(start.wrapping_add(bytes.min(BYTES_MAX).saturating_sub(1)));
}

#[inline]
fn warm_lines(start: *const u8, bytes: usize) {
    (0..bytes.min(BYTES_MAX).div_ceil(LINE_BYTES))
        .for_each(|line| prefetch(start.wrapping_add(line * LINE_BYTES)));
}

#[cfg(target_arch = "x86_64")]
#[expect(
    unsafe_code,
    reason = "it saves a quarter of the store's writer's time; see journal/decisions/store-writer.md"
)]
#[inline]
fn prefetch(line: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: a prefetch has no effect that a program can see, whatever its address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(line.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline]
fn prefetch(_: *const u8) {}
