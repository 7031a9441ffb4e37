//! When a node begins its next large read, so that those take no more than the CPU budget leaves them.
//!
//! A scan that has had its votes holds up the later writes to its span, and then keeps a snapshot that each of them pays for.
//! So the excess waits before that, outside the [`Node`](crate::Node). A read pays for the answer that is expected, and the
//! difference is settled when it has ended. `journal/decisions/cheap-pages.md` has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_model::Instant;

/// What a read costs beside its answer, and what a row and a byte of that cost. These are for all the nodes that work on it.
const SECONDS_PER_READ: f64 = 1e-3;
const SECONDS_PER_ROW: f64 = 1e-6;
const SECONDS_PER_BYTE: f64 = 5e-9;
/// So much time of the share is saved up, since timers are late.
const SAVED_SECONDS: f64 = 0.002;
/// A read keeps the next waiting no longer than this, however large it was.
const DEBT_SECONDS_MAX: f64 = 2.0;
/// What those under way may cost together, even with an endless share. A transaction that then comes waits behind no more.
const UNDER_WAY_SECONDS_MAX: f64 = 0.1;
/// One that has taken this long is stuck, and no longer counts among them.
const STUCK: Duration = Duration::from_secs(1);

/// Its costs are in seconds of a core.
#[derive(Default)]
pub struct LargeReads {
    debt: f64,
    paid_at: Instant,
    begun: u64,
    /// By their numbers, with when they began and what they have paid.
    under_way: BTreeMap<u64, (Instant, f64)>,
}

/// A read that has begun.
#[derive(Clone, Copy)]
pub struct LargeRead {
    number: u64,
    paid: f64,
}

impl LargeReads {
    /// Of an answer.
    pub const fn cost(rows: usize, bytes: usize) -> f64 {
        SECONDS_PER_ROW * rows as f64 + SECONDS_PER_BYTE * bytes as f64
    }

    /// Begins a read whose answer should [cost](Self::cost) so much. Or says how long it must wait, unless another ends or the `share`
    /// changes, which is [`Capacity::large_reads`](super::Capacity::large_reads) for all lanes.
    pub fn begin(&mut self, expected: f64, share: f64, now: Instant) -> Result<LargeRead, Duration> {
        let seconds = (now - std::mem::replace(&mut self.paid_at, now)).as_secs_f64();
        self.debt = match share.is_finite() {
            true => (self.debt - seconds * share).clamp(-SAVED_SECONDS * share, DEBT_SECONDS_MAX * share),
            false => 0.0,
        };
        self.under_way.retain(|_, (began, _)| now - *began < STUCK);
        if self.debt > 0.0 {
            return Err(Duration::from_secs_f64(self.debt / share));
        } else if self.under_way.values().map(|(_, paid)| paid).sum::<f64>() >= UNDER_WAY_SECONDS_MAX
            && let Some(&(oldest, _)) = self.under_way.values().next()
        {
            return Err(oldest + STUCK - now);
        }
        let read = LargeRead { number: self.begun, paid: SECONDS_PER_READ + expected };
        (self.begun, self.debt) = (self.begun + 1, self.debt + read.paid);
        self.under_way.insert(read.number, (now, read.paid));
        Ok(read)
    }

    pub fn end(&mut self, read: LargeRead, cost: f64) {
        self.under_way.remove(&read.number);
        self.debt += SECONDS_PER_READ + cost - read.paid;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With that a read costs a hundredth of a second.
    const USUAL: f64 = LargeReads::cost(1500, 1_500_001);
    const LARGEST: f64 = LargeReads::cost(20_000, 4 << 20);

    /// How many of an endless line begin in ten seconds. Each ends at once with `cost`, or never.
    fn begun(share: f64, expected: f64, cost: Option<f64>) -> usize {
        let mut reads = LargeReads::default();
        let begins = |millis: &u64| {
            let read = reads.begin(expected, share, Instant(0) + Duration::from_millis(*millis));
            read.ok().zip(cost).into_iter().for_each(|(read, cost)| reads.end(read, cost));
            read.is_ok()
        };
        (0..10_000).filter(begins).count()
    }

    #[test]
    fn reads_get_their_share_by_their_true_size_whatever_was_expected() {
        for expected in [0.0, USUAL, LARGEST] {
            assert!((99..=101).contains(&begun(0.1, expected, Some(USUAL))));
            assert!((499..=501).contains(&begun(0.5, expected, Some(USUAL))));
        }
        assert_eq!(begun(f64::INFINITY, LARGEST, Some(LARGEST)), 10_000);
    }

    #[test]
    fn an_idle_node_has_only_so_many_under_way_and_those_that_are_stuck_make_room() {
        assert_eq!(begun(f64::INFINITY, USUAL, None), 100);
    }

    #[test]
    fn the_largest_reads_go_on_at_the_least_share() {
        assert_eq!(begun(0.005, LARGEST, Some(LARGEST)), 5);
    }
}
