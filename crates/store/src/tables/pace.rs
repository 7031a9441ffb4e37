//! Spreads compaction out, so that it goes as fast as it must and not as fast as it can.
//!
//! Compactions are few and large, and the replicas of a range come to them together. At full speed they
//! take all that the disk has, and every journal's syncs wait. Nobody waits for a compaction, so it
//! gets what will pay off the debt in about half a minute. The debt grows until that is enough.

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The time to pay shrinks as level 0 fills, and is up well before RocksDB would slow the drains.
const LEVEL_ZERO_FILES_MAX: u64 = 96;
const TIME_PER_FILE: Duration = Duration::from_millis(500);
const BYTES_PER_SECOND_MIN: f64 = 16e6;
/// Reclaiming is no part of the debt, and the space may be needed.
const RECLAIMING_BYTES_PER_SECOND_MIN: f64 = 128e6;
/// A compaction rests after this much.
pub const STEP_BYTES: usize = 256 << 10;

/// Shared by the compactions of one store.
pub struct Pace(Mutex<State>);

struct State {
    bytes_per_second: f64,
    last_step: Instant,
}

impl Pace {
    pub fn new() -> Self {
        Self(Mutex::new(State { bytes_per_second: 0.0, last_step: Instant::now() }))
    }

    /// `debt_bytes` are what compaction still has to rewrite.
    pub fn set(&self, debt_bytes: u64, level_zero_files: u64) {
        let time = TIME_PER_FILE * LEVEL_ZERO_FILES_MAX.saturating_sub(level_zero_files) as u32;
        self.0.lock().bytes_per_second = debt_bytes.max(1) as f64 / time.as_secs_f64();
    }

    /// Sleeps for what is left of the time that these bytes should have taken.
    pub fn rest_after(&self, bytes: usize, reclaiming: bool) {
        let least = if reclaiming { RECLAIMING_BYTES_PER_SECOND_MIN } else { BYTES_PER_SECOND_MIN };
        let (mut state, now) = (self.0.lock(), Instant::now());
        let time = Duration::from_secs_f64(bytes as f64 / state.bytes_per_second.max(least));
        state.last_step = now.max(state.last_step + time);
        let rest = state.last_step - now;
        drop(state);
        thread::sleep(rest);
    }
}
