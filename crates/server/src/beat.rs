//! Lets input gather while the thread for clients is busy.
//!
//! A wake-up, a read and a write cost more than the few requests that they would carry. So a busy thread rests
//! after each round of its event loop, deaf to sockets and to the node, and nobody pays to wake it. It goes by
//! the same [`Pace`] as the node's turns, so a quiet thread answers each input at once.

use std::cell::RefCell;
use std::thread;
use std::time::{Duration, Instant};

use tessera_node::Pace;
use tokio::runtime::Builder;

/// A request waits half of this on its way in, on average, and its answer as long on the way out.
const BEAT_MAX: Duration = Duration::from_micros(500);
/// Requests a second on one thread's streams, from which its beat is that long.
const BUSY_RATE: f64 = 20_000.0;
/// Going to sleep and waking takes about this long.
const REST_MIN: Duration = Duration::from_micros(80);

struct Round {
    pace: Pace,
    start: Instant,
    requests: usize,
}

thread_local! {
    static ROUND: RefCell<Round> = {
        let start = Instant::now();
        RefCell::new(Round { pace: Pace::new(BEAT_MAX, BUSY_RATE, start), start, requests: 0 })
    };
}

/// For the runtime on which [`serve`](crate::serve) will run.
pub fn keep_beat(runtime: &mut Builder) {
    runtime
        .on_thread_park(rest)
        .on_thread_unpark(|| ROUND.with_borrow_mut(|round| round.start = Instant::now()));
}

pub fn count(requests: usize) {
    ROUND.with_borrow_mut(|round| round.requests += requests);
}

fn rest() {
    let next = ROUND
        .with_borrow_mut(|round| round.pace.after_turn(round.start, std::mem::take(&mut round.requests)));
    let rest = next.saturating_duration_since(Instant::now());
    if rest >= REST_MIN {
        thread::sleep(rest);
    }
}
