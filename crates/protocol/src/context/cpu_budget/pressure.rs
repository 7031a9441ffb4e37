//! How much processor time transactions leave, judged by how long they wait for it.
//!
//! Idle time would not tell. Turns and packets fill as the load grows, so a node's cores are all busy long before it is full.
//! The share falls with the square of the wait, and keeps no memory of its own. So it is right from a chore's first piece on.

use std::time::Duration;

use tessera_model::Instant;

use crate::Timing;
use crate::context::gauges::moving_mean;

/// Of a core. Chores get this much however long transactions wait.
pub(super) const SHARE_MIN: f64 = 0.1;
/// The same for large reads, and for each of a node's lanes.
const LARGE_READS_SHARE_MIN: f64 = 0.05;
/// A hop passes about so many threads that each wait for a core.
const THREADS_PER_HOP: u32 = 2;

#[derive(Default)]
pub(super) struct Pressure {
    /// For this node's thread, of late.
    packet_wait: Duration,
    /// Of a thread that is ready to run, of late.
    core_wait: Duration,
    /// The longer of the two for a hop, over some seconds.
    lasting_wait: Duration,
    noted_at: Instant,
    has_had_transaction: bool,
    transactions_until: Instant,
    is_full: bool,
}

impl Pressure {
    #[inline]
    pub fn note_transaction(&mut self) {
        self.has_had_transaction = true;
    }

    pub fn note_core_wait(&mut self, wait: Duration) {
        self.core_wait = (self.core_wait + wait) / 2;
    }

    pub fn note_turn(&mut self, packet_wait: Duration, now: Instant, timing: &Timing) {
        let last = std::mem::replace(&mut self.noted_at, now);
        if std::mem::take(&mut self.has_had_transaction) {
            self.transactions_until = last + timing.transaction_memory();
        }
        self.packet_wait = packet_wait;
        // One pause must not make the node full.
        let (full, elapsed) = (timing.full_wait(), now - last);
        let wait = if self.has_transactions(now) { self.wait().min(full * 2) } else { Duration::ZERO };
        self.lasting_wait = moving_mean(self.lasting_wait, timing.fullness_memory(), wait, elapsed);
        self.is_full = self.lasting_wait >= if self.is_full { full / 2 } else { full };
    }

    fn wait(&self) -> Duration {
        self.packet_wait.max(self.core_wait * THREADS_PER_HOP)
    }

    pub fn has_transactions(&self, now: Instant) -> bool {
        self.has_had_transaction || now < self.transactions_until
    }

    pub fn share(&self, now: Instant, timing: &Timing) -> f64 {
        self.share_at(self.wait(), now, timing)
    }

    /// For work that keeps no transaction from this node's thread.
    pub fn share_of_cores(&self, now: Instant, timing: &Timing) -> f64 {
        self.share_at(self.core_wait * THREADS_PER_HOP, now, timing)
    }

    /// Whoever asks for them has the next ready, so they give way sooner than chores, and for longer after a transaction.
    pub fn share_of_large_reads(&self, now: Instant, timing: &Timing) -> f64 {
        let until = self.transactions_until + timing.large_reads_restraint();
        if !self.has_had_transaction && (now >= until || self.transactions_until == Instant::default()) {
            return f64::INFINITY;
        }
        timing.easy_wait_for_large_reads().div_duration_f64(self.wait()).powi(2).max(LARGE_READS_SHARE_MIN)
    }

    fn share_at(&self, wait: Duration, now: Instant, timing: &Timing) -> f64 {
        if wait.is_zero() || !self.has_transactions(now) {
            return f64::INFINITY;
        }
        timing.easy_wait().div_duration_f64(wait).powi(2).max(SHARE_MIN)
    }

    pub fn lasting_wait(&self) -> Duration {
        self.lasting_wait
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.is_full && self.has_transactions(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Node(Pressure, Instant);

    impl Node {
        /// Turns of 10 ms with these waits, in microseconds.
        fn run(&mut self, millis: u64, has_transactions: bool, packet_wait: u64, core_wait: u64) {
            for _ in 0..millis / 10 {
                self.1 = self.1 + Duration::from_millis(10);
                self.0.note_core_wait(Duration::from_micros(core_wait));
                self.0.note_turn(Duration::from_micros(packet_wait), self.1, &Timing::default());
                if has_transactions {
                    self.0.note_transaction();
                }
            }
        }
    }

    #[test]
    fn a_slow_thread_and_crowded_cores_each_cut_the_share_but_only_beside_transactions() {
        let shares = |has_transactions, packet_wait, core_wait| {
            let (mut node, timing) = (Node(Pressure::default(), Instant::default()), Timing::default());
            node.run(1000, has_transactions, packet_wait, core_wait);
            [node.0.share(node.1, &timing), node.0.share_of_cores(node.1, &timing)]
                .map(|share| (share * 100.0).round().min(999.0) as u32)
        };
        assert_eq!(shares(true, 100, 10), [999, 999]);
        assert_eq!(shares(true, 2500, 10), [25, 999]);
        assert_eq!(shares(true, 100, 1250), [25, 25]);
        assert_eq!(shares(true, 900_000, 900_000), [10, 10]);
        assert_eq!(shares(false, 900_000, 900_000), [999, 999]);
    }

    #[test]
    fn large_reads_keep_a_floor_and_are_let_loose_only_a_while_after_the_last_transaction() {
        let mut node = Node(Pressure::default(), Instant::default());
        let mut share_after = |millis, has_transactions, wait| {
            node.run(millis, has_transactions, wait, 0);
            node.0.share_of_large_reads(node.1, &Timing::default())
        };
        assert_eq!(share_after(10, false, 0), f64::INFINITY);
        assert_eq!(share_after(1000, true, 900_000), LARGE_READS_SHARE_MIN);
        assert!(share_after(1000, true, 100) > 4.0);
        assert_eq!(share_after(1000, false, 900_000), LARGE_READS_SHARE_MIN);
        assert_eq!(share_after(1000, false, 900_000), f64::INFINITY);
    }

    #[test]
    fn a_node_is_full_only_after_long_waits_have_lasted_and_until_they_are_well_over() {
        let mut node = Node(Pressure::default(), Instant::default());
        let mut is_full_after = |millis, has_transactions, wait| {
            node.run(millis, has_transactions, wait, 0);
            node.0.is_full(node.1)
        };
        assert!(!is_full_after(500, true, 5_000_000));
        assert!(!is_full_after(20_000, true, 7000));
        assert!(is_full_after(3000, true, 20_000));
        assert!(is_full_after(20_000, true, 7000));
        assert!(!is_full_after(3000, true, 1000));
        assert!(is_full_after(3000, true, 20_000));
        assert!(!is_full_after(2000, false, 20_000));
    }
}
