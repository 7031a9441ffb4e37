//! A thread with a high rate works to a beat: it sends all that is due, takes all answers, and rests.
//!
//! That spares both ends most of their wake-ups and writes. A request's wait runs from when it was due, so it
//! includes the rests.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Builder;
use tokio::sync::Notify;

const PERIOD_MAX: Duration = Duration::from_micros(500);
/// Requests a second from which the period is that long. At lower rates it is shorter in proportion.
const BUSY_RATE: f64 = 50_000.0;
/// Going to sleep and waking takes about this long.
const REST_MIN: Duration = Duration::from_micros(80);

pub struct Beat {
    period: Duration,
    woke: Mutex<Instant>,
    rested: Notify,
}

impl Beat {
    /// Has the runtime's thread rest whenever it runs out of work.
    pub fn keep(runtime: &mut Builder, rate: f64) -> Arc<Self> {
        let period = PERIOD_MAX.mul_f64((rate / BUSY_RATE).min(1.0));
        let beat = Arc::new(Self { period, woke: Mutex::new(Instant::now()), rested: Notify::new() });
        let (resting, waking) = (beat.clone(), beat.clone());
        runtime.on_thread_park(move || resting.rest());
        runtime.on_thread_unpark(move || *waking.woke.lock() = Instant::now());
        beat
    }

    /// Whether the moment will have passed by the [`next`](Self::next) beat.
    pub fn reaches(&self, moment: Instant) -> bool {
        moment + REST_MIN <= *self.woke.lock() + self.period
    }

    pub async fn next(&self) {
        self.rested.notified().await;
    }

    fn rest(&self) {
        let rest = self.period.saturating_sub(self.woke.lock().elapsed());
        if rest >= REST_MIN {
            thread::sleep(rest);
        }
        self.rested.notify_waiters();
    }
}
