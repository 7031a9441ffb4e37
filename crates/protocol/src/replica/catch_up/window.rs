//! How much of a copy may be on its way.
//!
//! Pieces share a link with the letters of transactions, which wait behind any that queue there. So the window
//! grows while pieces are staged about as soon as they ever were, and shrinks while they take longer.

use std::collections::VecDeque;
use std::time::Duration;

use tessera_model::Instant;

/// One piece travels while the taker stages another.
const PIECES_MIN: usize = 2;
pub const PIECES_MAX: usize = 8;

pub struct Window {
    /// In full pieces. Small ones count for their bytes.
    pieces: usize,
    /// The least time from the sending of a full piece to the word that it is staged.
    quickest: Duration,
    /// When each piece that is on its way was first sent.
    sent_at: VecDeque<Instant>,
}

impl Window {
    /// It begins wide for a taker that is far away, since writes would pile up while it grew.
    pub fn new(is_far: bool) -> Self {
        let pieces = if is_far { PIECES_MAX } else { PIECES_MIN };
        Self { pieces, quickest: Duration::MAX, sent_at: VecDeque::new() }
    }

    pub fn pieces(&self) -> usize {
        self.pieces
    }

    /// `place` counts from the oldest piece that is not staged.
    pub fn note_sent(&mut self, place: usize, now: Instant) {
        if place == self.sent_at.len() {
            self.sent_at.push_back(now);
        }
    }

    /// `slack` allows for the jitter of machines and disks, which a smaller window would not cure.
    pub fn note_staged(&mut self, is_full: bool, now: Instant, slack: Duration) {
        let Some(sent_at) = self.sent_at.pop_front().filter(|_| is_full) else { return };
        self.quickest = self.quickest.min(now - sent_at);
        let pieces =
            if now - sent_at <= self.quickest * 2 + slack { self.pieces + 1 } else { self.pieces - 1 };
        self.pieces = pieces.clamp(PIECES_MIN, PIECES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after a hundred pieces, over a path that takes so long for a piece behind so many others.
    fn settled(millis: impl Fn(u64) -> u64) -> usize {
        let (mut window, mut now) = (Window::new(false), Instant::default());
        for _ in 0..100 {
            window.note_sent(0, now);
            now = now + Duration::from_millis(millis(window.pieces() as u64 - 1));
            window.note_staged(true, now, Duration::from_millis(10));
        }
        window.pieces()
    }

    #[test]
    fn a_long_link_is_filled_and_a_narrow_one_is_not_flooded() {
        assert_eq!(settled(|ahead| 100 + ahead), PIECES_MAX);
        assert!(settled(|ahead| 300 * ahead) <= PIECES_MAX / 2);
    }
}
