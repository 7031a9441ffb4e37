//! The machine's two clocks, in the protocol's terms.

use std::time::{self, Duration, SystemTime};

use tessera_model::{Instant, Now, Timestamp};

#[derive(Clone, Copy)]
pub struct Clock {
    origin: time::Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: time::Instant::now() }
    }

    pub fn now(self) -> Now {
        Now { monotonic: Instant(0) + self.origin.elapsed(), wall: wall() }
    }

    pub fn deadline(self, instant: Instant) -> time::Instant {
        self.origin + Duration::from_nanos(instant.0)
    }
}

pub fn wall() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
