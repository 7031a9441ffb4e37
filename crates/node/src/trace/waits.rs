//! The waits that a node imposes on whatever passes through it.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use strum::{EnumCount, EnumIter, IntoStaticStr};
use tessera_model::{Instant, NodeId, Now, Position, Timestamp};
use tessera_protocol::disk::{Completion, JournalWork};

/// Of the waits that end this close together, only the longest is remembered.
const INCIDENT_PERIOD: Duration = Duration::from_millis(20);
const INCIDENTS_MAX: usize = 16 << 10;
/// A peer's quickest packet is remembered for one or two of these, in which clocks drift little.
const HOP_PERIOD: Duration = Duration::from_secs(5);
/// How far apart the imagined packets of [`Wait::Socket`] arrive. Timers are due on whole milliseconds, and these must not be.
const ARRIVAL_PERIOD_NS: u64 = 618_034;

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Wait {
    Turn,
    /// Serving the sockets after a turn.
    Sending,
    /// The rest that a busy node takes between turns.
    Gathering,
    /// How long a packet that arrived at a random moment would wait for those three to end.
    Socket,
    /// How long the oldest packet of a turn may have waited in this node.
    Lag,
    /// From the start of the turn that sent a packet to the start of the one that read it, less the same for that peer's
    /// quickest recent packet. So the clocks need not agree.
    Hop,
    /// From the start of the turn that asked for a sync to the start of the one that learned of it.
    Sync,
}

/// The ends and lengths of long waits of one kind.
#[derive(Default)]
pub struct Incidents(VecDeque<(Timestamp, Duration)>);

impl Incidents {
    pub fn add(&mut self, end: Timestamp, took: Duration) {
        let period = |at: Timestamp| at.round_down(INCIDENT_PERIOD);
        match self.0.back_mut().filter(|last| period(last.0) == period(end)) {
            Some(last) if last.1 >= took => {}
            Some(last) => *last = (end, took),
            None => super::push_within(&mut self.0, INCIDENTS_MAX, (end, took)),
        }
    }

    pub fn longest(&self, from: Timestamp, to: Timestamp) -> Option<Duration> {
        self.0.iter().filter(|&&(end, took)| end >= from && end - took <= to).map(|&(_, took)| took).max()
    }
}

#[derive(Default)]
pub struct Hops {
    /// For each peer, the least that this clock was ahead of a packet's, in this period and in the last.
    least: HashMap<NodeId, [i64; 2]>,
    period_end: Instant,
}

impl Hops {
    pub fn delay(&mut self, peer: NodeId, sent: Timestamp, now: Now) -> Duration {
        if now.monotonic >= self.period_end {
            self.period_end = now.monotonic + HOP_PERIOD;
            self.least.retain(|_, least| {
                *least = [i64::MAX, least[0]];
                least[1] < i64::MAX
            });
        }
        let (ahead, least) = (now.wall.0.wrapping_sub(sent.0) as i64, self.least.entry(peer));
        let least = least.or_insert([i64::MAX; 2]);
        least[0] = least[0].min(ahead);
        Duration::from_nanos(ahead.abs_diff(least[0].min(least[1])))
    }
}

/// The batches that the journal has yet to sync, each with when it was asked to.
#[derive(Default)]
pub struct Syncs(VecDeque<(Position, Instant)>);

impl Syncs {
    pub fn ask(&mut self, work: &[JournalWork], now: Instant) {
        self.0.extend(work.iter().filter_map(|work| match work {
            JournalWork::Append(position, _) => Some((*position, now)),
            JournalWork::Trim(_) => None,
        }));
    }

    pub fn last_of(completions: &[Completion]) -> Option<Position> {
        completions
            .iter()
            .rev()
            .find_map(|one| if let Completion::Synced(at) = one { Some(*at) } else { None })
    }

    pub fn take_up_to(&mut self, synced: Option<Position>) -> Option<Instant> {
        self.0.pop_front_if(|(position, _)| Some(*position) <= synced).map(|(_, asked)| asked)
    }
}

/// The waits of evenly spaced arrivals, each with how many had it, at a thread that was idle and then busy until `end`.
pub fn arrivals(idle: Instant, busy: Instant, end: Instant) -> impl Iterator<Item = (Duration, u64)> {
    let [idle, busy, last] = [idle, busy, end].map(|at| at.0 / ARRIVAL_PERIOD_NS);
    let waits = (busy + 1..=last).map(move |number| (end - Instant(number * ARRIVAL_PERIOD_NS), 1));
    waits.chain((busy > idle).then(|| (Duration::ZERO, busy - idle)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    #[test]
    fn a_thread_that_is_busy_half_the_time_keeps_arrivals_for_a_quarter_of_a_turn() {
        let cycle = |number: u64| [0, 4, 8].map(|ms| Instant((number * 8 + ms) * MS));
        let all =
            Vec::from_iter((0..1000).map(cycle).flat_map(|[idle, busy, end]| arrivals(idle, busy, end)));
        let waited: Duration = all.iter().map(|&(wait, times)| wait * times as u32).sum();
        let mean = waited / all.iter().map(|&(_, times)| times as u32).sum::<u32>();
        assert!((990..1010).contains(&mean.as_micros()), "{mean:?}");
    }

    #[test]
    fn the_delay_of_a_hop_does_not_depend_on_the_clocks() {
        let mut hops = Hops::default();
        let mut delay = |sent: u64, read: u64| {
            let now = Now { monotonic: Instant(read * MS), wall: Timestamp(read * MS) };
            hops.delay(NodeId(2), Timestamp(sent * MS), now).as_millis()
        };
        assert_eq!([delay(9000, 1), delay(9010, 18), delay(9020, 21)], [0, 7, 0]);
        // The peer's clock is set back.
        assert_eq!([delay(6000, 6001), delay(12_000, 12_001), delay(12_010, 12_014)], [9000, 0, 3]);
    }

    #[test]
    fn a_wait_counts_for_all_the_time_that_it_lasted() {
        let (mut incidents, at) = (Incidents::default(), |ms| Timestamp(ms * MS));
        for (end, took) in [(100, 5), (1000, 500), (1001, 3), (2000, 9)] {
            incidents.add(at(end), Duration::from_millis(took));
        }
        let longest = |from, to| incidents.longest(at(from), at(to)).map(|took| took.as_millis());
        assert_eq!([longest(0, 200), longest(600, 700), longest(1100, 1900)], [Some(5), Some(500), None]);
    }
}
