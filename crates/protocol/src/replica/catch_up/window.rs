//! How much of a copy may be on its way.
//!
//! Pieces share a link with the packets of transactions, which wait behind any that queue there. So the receiver
//! confirms each piece as it arrives, and what waits for its disk is kept apart from what is on the link.
//!
//! All of a node's copies together have only so many rows on their way as an empty path holds at the rate limit.
//! A path that is slower, or busier, then slows them before it has much of a queue. That is no help if the path is
//! long and narrow, nor with the tail, which has no limit. So the whole window also shrinks while pieces are late.
//!
//! Pieces are also late between busy nodes, so that leaves a window of some chunks. Those would be seconds on a narrow link.
//! So a window begins with one piece, doubles in each round trip, and halves whenever a long queue has built up.

use std::collections::VecDeque;
use std::time::Duration;

use tessera_model::Instant;

use crate::context::Context;
use crate::format::message::Piece;
use crate::{Limits, Timing};

/// The bounds of a window, in chunks.
const CHUNKS_MIN: usize = 2;
pub const CHUNKS_MAX: usize = 8;
/// The first window, and the least on a link with a long queue.
const FIRST_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Window {
    /// By how much it has shrunk.
    lost_bytes: usize,
    /// The least time from the sending of a piece to the word that it has arrived.
    quickest: Option<Duration>,
    /// When each piece that is on its way was first sent.
    sent_at: VecDeque<Instant>,
}

/// What may be on its way at one moment.
pub struct Room {
    bytes: usize,
    row_bytes: usize,
    has_rows: bool,
}

impl Room {
    /// One piece of rows always fits.
    pub fn admits(&self, piece: &Piece) -> bool {
        let is_too_much =
            matches!(piece, Piece::Rows(rows, _) if self.has_rows && rows.len() > self.row_bytes);
        self.bytes > 0 && !is_too_much
    }

    pub fn take(&mut self, piece: &Piece) {
        self.bytes = self.bytes.saturating_sub(piece.weight());
        if let Piece::Rows(rows, _) = piece {
            (self.row_bytes, self.has_rows) = (self.row_bytes.saturating_sub(rows.len()), true);
        }
    }
}

impl Window {
    pub fn new(limits: &Limits) -> Self {
        Self { lost_bytes: (CHUNKS_MAX * limits.chunk_bytes).saturating_sub(FIRST_BYTES), ..Self::default() }
    }

    /// The link is shared by so many `copies`, and so many chunks are `staging` at the receiver.
    pub fn room(&self, context: &Context, copies: u32, staging: u32) -> Room {
        let chunk_bytes = context.limits.chunk_bytes;
        let path = self.quickest.unwrap_or_default().max(context.timing.least_copy_path());
        let rate = context.map.settings().copy_bytes_per_second as f64 / f64::from(copies);
        Room {
            bytes: (CHUNKS_MAX * chunk_bytes)
                .saturating_sub(self.lost_bytes.max(staging as usize * chunk_bytes)),
            row_bytes: (rate * path.as_secs_f64()) as usize,
            has_rows: false,
        }
    }

    /// `place` counts from the oldest piece that has not arrived.
    pub fn note_sent(&mut self, place: usize, now: Instant) {
        if place == self.sent_at.len() {
            self.sent_at.push_back(now);
        }
    }

    pub fn note_received(&mut self, bytes: usize, now: Instant, timing: &Timing, limits: &Limits) {
        let Some(took) = self.sent_at.pop_front().map(|sent_at| now - sent_at) else { return };
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |quickest| quickest.min(took)));
        let (narrow, widest) = (CHUNKS_MIN * limits.chunk_bytes, CHUNKS_MAX * limits.chunk_bytes);
        let size = widest - self.lost_bytes;
        let size = if took > quickest + timing.copy_queue() {
            size.saturating_sub(bytes / 2).max(FIRST_BYTES.min(narrow))
        } else if took > quickest * 2 + timing.copy_slack() {
            narrow.clamp(size.saturating_sub(bytes), size + bytes)
        } else {
            widest.min(size + bytes)
        };
        self.lost_bytes = widest - size;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after a thousand pieces, in chunks, over a path that takes so long with so many on their way.
    fn settled(first_chunks: usize, millis: impl Fn(u64) -> u64) -> usize {
        let (timing, limits) = (Timing::default(), Limits::default());
        let chunks = |window: &Window| CHUNKS_MAX - window.lost_bytes / limits.chunk_bytes;
        let (mut window, mut now) = (Window::default(), Instant::default());
        window.lost_bytes = (CHUNKS_MAX - first_chunks) * limits.chunk_bytes;
        for piece in 0..1000 {
            window.note_sent(0, now);
            now = now + Duration::from_millis(millis(piece.min(chunks(&window) as u64)));
            window.note_received(limits.piece_bytes(), now, &timing, &limits);
        }
        chunks(&window)
    }

    #[test]
    fn a_long_link_is_filled_and_a_narrow_one_is_not_flooded() {
        assert_eq!(settled(CHUNKS_MIN, |ahead| 100 + ahead), CHUNKS_MAX);
        assert!(settled(CHUNKS_MAX, |ahead| 300 * (1 + ahead)) <= CHUNKS_MAX / 2);
    }
}
