//! Spreads compaction out, so that it goes as fast as it must and not as fast as it can.
//!
//! Compactions are few and large, and the replicas of a range come to them together. At full speed they
//! take all that the disk has, and every journal's syncs wait. Nobody waits for a compaction, so it
//! gets what will pay off the debt in about half a minute. The debt grows until that is enough.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The time to pay shrinks as level 0 fills, and is up well before RocksDB would slow the drains.
const LEVEL_ZERO_FILES_MAX: u64 = 96;
const TIME_PER_FILE: Duration = Duration::from_millis(500);
const BYTES_PER_SECOND_MIN: f64 = 16e6;
/// Reclaiming is no part of the debt, and the space may be needed.
const RECLAIMING_BYTES_PER_SECOND_MIN: f64 = 128e6;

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

    /// What is left of the time that a step of these bytes should have taken.
    pub fn rest_after(&self, bytes: usize, reclaiming: bool, now: Instant) -> Duration {
        let least = if reclaiming { RECLAIMING_BYTES_PER_SECOND_MIN } else { BYTES_PER_SECOND_MIN };
        let mut state = self.0.lock();
        let time = Duration::from_secs_f64(bytes as f64 / state.bytes_per_second.max(least));
        state.last_step = now.max(state.last_step + time);
        state.last_step - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_rises_with_the_debt_and_with_level_zero() {
        let rest_ms = |debt_bytes, level_zero_files| {
            let (pace, now) = (Pace::new(), Instant::now() + Duration::from_secs(60));
            pace.set(debt_bytes, level_zero_files);
            assert_eq!(pace.rest_after(1_000_000, false, now), Duration::ZERO);
            pace.rest_after(1_000_000, false, now).as_millis()
        };
        assert_eq!(rest_ms(0, 0), 62);
        assert_eq!(rest_ms(3_000_000_000, 24), 12);
        assert_eq!(rest_ms(3_000_000_000, 84), 2);
        assert_eq!(rest_ms(0, LEVEL_ZERO_FILES_MAX), 0);
    }
}
