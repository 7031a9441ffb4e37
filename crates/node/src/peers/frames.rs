//! The encoded messages of one link: those still to be written, behind those written a moment ago.
//!
//! A connection that is reset takes with it whatever was in flight. The protocol would repair that,
//! but at a round trip for each message, and the repairs travel on the same bad link. So the next
//! connection begins with the last moment of this one, and the receiver ignores what it has had.

use std::io::Cursor;
use std::time::Duration;

use tokio::time::Instant;

use super::BUFFER_BYTES_KEPT;

/// What is written is kept for one or two *periods*, each of which ends with either of these.
const PERIOD: Duration = Duration::from_millis(500);
const PERIOD_BYTES: usize = 512 << 10;

pub struct Frames {
    /// Its position is how far the connection has been given them.
    pub bytes: Cursor<Vec<u8>>,
    /// Where and when the present period began.
    period: (usize, Instant),
}

impl Frames {
    pub fn new() -> Self {
        Self { bytes: Cursor::default(), period: (0, Instant::now()) }
    }

    pub fn are_written(&self) -> bool {
        self.unwritten_bytes() == 0
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.bytes.get_ref().len() as u64 - self.bytes.position()
    }

    /// Lets go of the old ones. All must have been written, or given up.
    pub fn trim(&mut self) {
        let ((start, began), bytes) = (self.period, self.bytes.get_mut());
        let (age, length) = (began.elapsed(), bytes.len() - start);
        if age >= PERIOD || length >= PERIOD_BYTES {
            let spent = age >= 2 * PERIOD || length >= 2 * PERIOD_BYTES;
            bytes.drain(..if spent { bytes.len() } else { start });
            bytes.shrink_to(BUFFER_BYTES_KEPT);
            self.period = (bytes.len(), Instant::now());
            self.bytes.set_position(self.period.0 as u64);
        }
    }

    /// For a new connection.
    pub fn rewind(&mut self) {
        self.trim();
        self.bytes.set_position(0);
    }
}
