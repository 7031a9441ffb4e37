//! Keeps shipping from taking cores that transactions need. `journal/decisions/yielding-cores.md` has the measurements.
//!
//! A thread that has had to wait for a core has also kept others waiting, so it then rests many times as long. On idle cores it
//! never rests. A low priority would promise it no progress, and would not spare a container's quota.

use std::time::{Duration, Instant};
use std::{mem, thread};

use tessera_budget::waited_for_a_core;
use tessera_protocol::backup::Order;

/// A thread rests so many times as long as it has waited for a core.
const REST_RATIO: u32 = 50;
/// A node that is behind ships writes at least so many times as fast as they were made.
const SPEED_MIN: u32 = 2;
/// An order reads at least this part of what it may.
const ORDER_PARTS_MAX: u64 = 32;

/// Times some work of one thread.
pub struct Stopwatch {
    began: Instant,
    waited: Duration,
}

#[derive(Clone, Copy)]
pub struct Timing {
    pub took: Duration,
    /// For a core.
    waited: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { began: Instant::now(), waited: waited_for_a_core() }
    }

    pub fn read(&self) -> Timing {
        Timing { took: self.began.elapsed(), waited: waited_for_a_core().saturating_sub(self.waited) }
    }
}

impl Timing {
    /// The rest after this work, if both together may last so long.
    fn rest_within(self, allowed: Duration) -> Duration {
        (self.waited * REST_RATIO).min(allowed.saturating_sub(self.took))
    }
}

/// Sizes the orders of a node that is behind, and the rests between them.
pub struct CatchUp {
    parts: u64,
}

impl CatchUp {
    /// An archive that has failed may be far behind, and nothing is known of the cores yet.
    pub fn new(has_failed: bool) -> Self {
        Self { parts: if has_failed { ORDER_PARTS_MAX } else { 1 } }
    }

    /// How much to read for an order that allows this much.
    pub fn bytes(&self, allowed: u64) -> u64 {
        allowed.div_ceil(self.parts)
    }

    /// For an order that has shipped the writes of so long a time, and left more.
    pub fn rest_after(&mut self, order: Timing, shipped: Duration, tick: Duration) -> Duration {
        let allowed = shipped / SPEED_MIN;
        // Other holders would step in after a longer silence.
        let rest = order.rest_within(allowed.min(tick));
        // On crowded cores that makes one order a tick. More would cost more, and transactions would queue behind larger ones.
        if allowed < tick || rest < order.took {
            self.parts = self.parts.div_ceil(2);
        } else if allowed > 2 * tick {
            self.parts = ORDER_PARTS_MAX.min(2 * self.parts);
        }
        rest
    }
}

/// Says whether the change log can afford a rest. A gap in the archive would be worse than slow transactions.
#[derive(Default)]
pub struct Backlog {
    first_fullness: Option<f64>,
}

impl Backlog {
    /// Takes the share of its budget that the log has after each order, or `None` if that has failed or left nothing.
    /// A log that is over half full must not have grown since the catching up began, nor be nearly full.
    pub fn allows_rest(&mut self, fullness: Option<f64>) -> bool {
        self.first_fullness = fullness.map(|now| self.first_fullness.unwrap_or(now));
        fullness.zip(self.first_fullness).is_some_and(|(now, first)| now <= first.clamp(0.5, 0.95))
    }
}

/// The rest between two orders.
#[derive(Default)]
pub struct Rest {
    due: Duration,
    handed_back: Option<Order>,
}

impl Rest {
    pub fn plan(&mut self, length: Duration) {
        self.due = length;
    }

    /// Gives the order to carry out. After a rest it gives none, since a fresh one will leave out what others have shipped meanwhile.
    pub fn take_before(&mut self, mut order: Order) -> Option<Order> {
        // Only one order tells what was shipped of a range that the node has given up, and the log must learn of that.
        if let Some(earlier) = self.handed_back.take().filter(|earlier| earlier.archive == order.archive) {
            earlier.archived.iter().for_each(|region| order.archived.add(&region));
        }
        if self.due.is_zero() {
            return Some(order);
        }
        thread::sleep(mem::take(&mut self.due));
        self.handed_back = Some(order);
        None
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::{Epoch, Span, Timestamp};
    use tessera_protocol::backup::{Region, Regions};

    use super::*;

    const ORDER_BYTES: u64 = 32 << 20;
    const WRITTEN_PER_SECOND: f64 = 5e6;
    const BUILT_PER_SECOND: f64 = 150e6;

    /// Gives the seconds of writes that a second ships, and the most CPU seconds of one order.
    fn catch_up(waited_per_worked: f64, request_seconds: f64) -> (f64, f64) {
        let (mut catch_up, mut shipped, mut elapsed, mut longest) = (CatchUp::new(true), 0.0, 0.0, 0_f64);
        for _ in 0..1000 {
            let bytes = catch_up.bytes(ORDER_BYTES) as f64;
            let (worked, covered) = (bytes / BUILT_PER_SECOND, bytes / WRITTEN_PER_SECOND);
            let waited = Duration::from_secs_f64(worked * waited_per_worked);
            let took = waited + Duration::from_secs_f64(worked + request_seconds);
            let rest = catch_up.rest_after(
                Timing { took, waited },
                Duration::from_secs_f64(covered),
                Duration::from_secs(1),
            );
            (shipped, elapsed) = (shipped + covered, elapsed + (took + rest).as_secs_f64());
            longest = longest.max(worked);
        }
        (shipped / elapsed, longest)
    }

    #[test]
    fn what_an_order_calls_archived_outlasts_a_rest_but_not_its_archive() {
        let order = |archive, from, to| Order {
            archive: Epoch(archive),
            tick: Duration::from_secs(1),
            archived: Regions::from_iter([Region {
                span: Span::data(),
                times: Timestamp(from)..Timestamp(to),
            }]),
            left_to_others: Regions::default(),
            bytes: ORDER_BYTES,
            stage: Default::default(),
        };
        for (next_archive, known_from) in [(1, 10), (2, 20)] {
            let mut rest = Rest::default();
            rest.plan(Duration::from_nanos(1));
            assert!(rest.take_before(order(1, 10, 20)).is_none());
            let next = rest.take_before(order(next_archive, 20, 30)).unwrap();
            assert_eq!(next.archived, order(next_archive, known_from, 30).archived);
        }
    }

    #[test]
    fn a_long_log_allows_rests_while_it_shrinks_and_has_room() {
        let mut backlog = Backlog::default();
        let mut rests = |all: [f64; 3]| {
            assert!(!backlog.allows_rest(None));
            all.map(|fullness| backlog.allows_rest(Some(fullness)))
        };
        assert_eq!(rests([0.1, 0.4, 0.6]), [true, true, false]);
        assert_eq!(rests([0.8, 0.81, 0.7]), [true, false, true]);
        assert_eq!(rests([0.99, 0.96, 0.9]), [false, false, true]);
    }

    #[test]
    fn idle_cores_catch_up_at_full_speed() {
        assert_eq!(catch_up(0.0, 0.0).0.round(), BUILT_PER_SECOND / WRITTEN_PER_SECOND);
    }

    #[test]
    fn crowded_cores_catch_up_slowly_and_in_short_steps() {
        let (speed, longest) = catch_up(1.0, 0.0);
        assert!(
            (2.0..4.0).contains(&speed) && longest * BUILT_PER_SECOND < 4.0 * WRITTEN_PER_SECOND,
            "{speed} {longest}"
        );
    }

    #[test]
    fn a_distant_archive_is_caught_up_with_on_crowded_cores_too() {
        for request_seconds in [0.05, 0.3, 1.0] {
            let (speed, _) = catch_up(1.0, request_seconds);
            assert!(speed > 2.0, "{speed} with requests of {request_seconds} s");
        }
    }
}
