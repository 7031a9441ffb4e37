//! How long packets wait in the network on their way to this node.
//!
//! A full link delays every answer, and no inbox shows that. So it counts as this node's lag, by which peers grow patient
//! and windows close. See `journal/decisions/full-networks.md`.

use std::time::Duration;

use tessera_model::{Instant, Timestamp};

use crate::Timing;

/// The median of so many packets counts, so that no one peer's clock or link does.
const SAMPLES: usize = 16;
/// Clocks drift apart by less than one part in so many. A route that has become longer is forgiven at that rate too.
const DRIFT_DIVISOR: u64 = 1000;

/// What one peer's packets are compared with. The clocks need not agree.
#[derive(Default)]
pub(crate) struct Quickest {
    /// By how many nanoseconds this node's monotonic clock was ahead of the time on the last packet, and on the quickest.
    ahead: Option<(i64, i64)>,
    noted_at: Instant,
}

impl Quickest {
    /// Returns how much longer than the quickest this packet took. The first says nothing.
    pub fn note(&mut self, sent: Timestamp, now: Instant) -> Option<Duration> {
        let drift = now.0.saturating_sub(std::mem::replace(&mut self.noted_at, now).0) / DRIFT_DIVISOR;
        let ahead = now.0.wrapping_sub(sent.0) as i64;
        let least = self.ahead.map(|(_, least)| least.saturating_add_unsigned(drift).min(ahead));
        self.ahead = Some((ahead, least.unwrap_or(ahead)));
        least.map(|least| Duration::from_nanos(ahead.abs_diff(least)))
    }

    /// The same for the last packet.
    pub fn last(&self) -> Duration {
        self.ahead.map_or(Duration::ZERO, |(last, least)| Duration::from_nanos(last.abs_diff(least)))
    }

    /// The last packet took no longer than this. If it seemed to, the peer's clock has been set back.
    pub fn on_echo(&mut self, round_trip: Duration) {
        if let Some((last, least)) = &mut self.ahead {
            *least = last.saturating_sub_unsigned(round_trip.as_nanos() as u64).max(*least);
        }
    }
}

#[derive(Default)]
pub(crate) struct TransitGauge {
    /// Newest first.
    samples: [(Duration, Instant); SAMPLES],
}

impl TransitGauge {
    pub fn note(&mut self, wait: Duration, now: Instant) {
        self.samples.rotate_right(1);
        self.samples[0] = (wait, now);
    }

    /// It is nothing unless it would make a node crowded, since short waits are usual in any network.
    pub fn wait(&self, now: Instant, timing: &Timing) -> Duration {
        let counts = |wait, at| wait >= timing.crowding_lag() && now - at < timing.crowding_memory();
        let mut waits = self.samples.map(|(wait, at)| if counts(wait, at) { wait } else { Duration::ZERO });
        *waits.select_nth_unstable(SAMPLES / 2 - 1).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    #[test]
    fn a_wait_does_not_depend_on_the_clocks() {
        let mut quickest = Quickest::default();
        let mut note = |sent: u64, read: u64| quickest.note(Timestamp(sent * MS), Instant(read * MS));
        let waits = [note(9000, 10), note(9010, 320), note(9400, 405), note(3000, 410)];
        assert_eq!(waits.map(|wait| wait.map(|it| it.as_millis())), [None, Some(299), Some(0), Some(6404)]);
        // The peer's clock was set back, as its echo shows.
        quickest.on_echo(Duration::from_millis(2));
        assert!(quickest.note(Timestamp(3010 * MS), Instant(420 * MS)) <= Some(Duration::from_millis(2)));
    }

    #[test]
    fn only_long_waits_of_most_recent_packets_count() {
        let (timing, ms) = (Timing::default(), Duration::from_millis);
        let seen =
            [([90, 90, 90, 1], 0), ([90, 1, 1, 1], 0), ([15; 4], 0), ([90; 4], 300)].map(|(waits, later)| {
                let mut gauge = TransitGauge::default();
                waits.repeat(10).into_iter().for_each(|wait| gauge.note(ms(wait), Instant(1000 * MS)));
                gauge.wait(Instant((1000 + later) * MS), &timing).as_millis()
            });
        assert_eq!(seen, [90, 0, 0, 0]);
    }
}
