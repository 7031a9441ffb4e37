//! Simulated time is a `Duration` since the run began.

use std::time::Duration;

use tessera_model::Timestamp;

/// What a true wall clock reads when a run begins.
pub const WALL_ORIGIN: Timestamp = Timestamp(1_000_000_000_000_000);

pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}
