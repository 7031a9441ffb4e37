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
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { monotonic: Instant(0) + self.origin.elapsed(), wall: Timestamp(0) + since_1970 }
    }

    pub fn deadline(self, instant: Instant) -> time::Instant {
        self.origin + Duration::from_nanos(instant.0)
    }
}
