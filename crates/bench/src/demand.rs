//! How much load to offer, and when each request is due.

use std::time::{Duration, Instant};

use crate::part::Part;
use crate::schedule::Schedule;

/// Each thread has its own stream to every node, so fewer threads send fuller batches.
const CLIENTS_PER_THREAD: u32 = 1024;

#[derive(Clone, Copy)]
pub enum Demand {
    /// Requests are due at a steady rate, whatever the answers do. The `surge` multiplies it in the
    /// middle third of the run.
    Open { rate: f64, surge: f64 },
    /// Each client's request is due when its last one has ended.
    Closed { clients: u32 },
}

impl Demand {
    pub fn share(self, part: Part) -> Self {
        match self {
            Self::Open { rate, surge } => Self::Open { rate: rate / f64::from(part.count), surge },
            Self::Closed { clients } => Self::Closed { clients: part.share(clients).len() as u32 },
        }
    }

    pub fn threads_needed(self, rate_per_thread: f64) -> u32 {
        match self {
            Self::Open { rate, surge } => (rate * surge.max(1.0) / rate_per_thread).ceil() as u32,
            Self::Closed { clients } => clients.div_ceil(CLIENTS_PER_THREAD),
        }
    }
}

/// When one thread's requests are due in an open loop. The threads take turns.
pub fn dues(schedule: Schedule, rate: f64, surge: f64, thread: Part) -> impl Iterator<Item = Instant> {
    let (surging, gap_seconds) = (schedule.middle_third(), f64::from(thread.count) / rate);
    let mut seconds = f64::from(thread.index) / rate;
    let dues = std::iter::repeat_with(move || {
        let due = schedule.start + Duration::from_secs_f64(seconds);
        seconds += if surging.contains(&due) { gap_seconds / surge } else { gap_seconds };
        due
    });
    dues.take_while(move |&due| due < schedule.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_threads_together_offer_the_rate_and_its_surge() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let schedule = Schedule { start, measured: at(1), end: at(4) };
        let mut by_second = [0; 4];
        for due in Part::all(4).flat_map(|thread| dues(schedule, 1024.0, 2.0, thread)) {
            by_second[(due - start).as_secs() as usize] += 1;
        }
        assert!(
            by_second
                .into_iter()
                .zip([1024, 1024, 2048, 1024])
                .all(|(due, rate)| u32::abs_diff(due, rate) <= 4)
        );
    }
}
