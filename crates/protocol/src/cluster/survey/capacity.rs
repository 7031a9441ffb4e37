//! Measuring how much load would keep this node's protocol thread busy all the time.
//!
//! It is the load that the map gives the node, divided by the share of time that the thread works. So it takes in whatever
//! the gauges miss: a slow machine, the work of coordinating, reads, and their own errors. Work is not quite in proportion
//! to load, but each move is followed by a new measurement.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use tessera_map::Change;
use tessera_model::Instant;

use crate::context::Context;
use crate::context::report::Event;

/// It goes by the median of so many gossip periods, so that a pause or a burst counts for nothing.
const SAMPLES: usize = 7;
/// Below this, a thread's time goes mostly to what any turn costs, which says little of its capacity.
const TELLING_SHARE: f64 = 0.2;
/// The map is put right once it is wrong about the thread's share of time by this much.
const ERROR_MAX: f64 = 0.04;

#[derive(Default)]
pub(crate) struct CapacityMeter {
    worked: Duration,
    since: Instant,
    applied: u64,
    samples: VecDeque<Sample>,
}

#[derive(Clone, Copy)]
struct Sample {
    load: f64,
    busy: f64,
}

impl CapacityMeter {
    pub fn note_turn(&mut self, took: Duration) {
        self.worked += took;
    }

    /// Once in each gossip period.
    pub fn read(&mut self, context: &Context) -> Option<Change> {
        let (map, applied) = (&context.map, context.counters().get(Event::Applied));
        let is_idle = std::mem::replace(&mut self.applied, applied) == applied;
        let passed = context.now() - std::mem::replace(&mut self.since, context.now());
        let worked = std::mem::take(&mut self.worked).min(passed);
        if is_idle || worked.is_zero() {
            self.samples.clear();
            return None;
        }
        let load: u64 = map.held_by(context.me).map(|range| map.gauge(range.id).usage.load).sum();
        let sample = Sample { load: load.max(1) as f64, busy: worked.div_duration_f64(passed) };
        let is_asked = || map.members().any(|member| member.room.capacity.is_some());
        let median = self.add(sample).filter(|_| map.settings().autopilot.balance)?;
        let capacity = median.news(map.member(context.me)?.room.capacity, is_asked)?;
        Some(Change::Capacity(context.me, capacity))
    }

    /// The least part of any recent period for which the thread has worked.
    pub fn busy(&self) -> f64 {
        let least = self.samples.iter().map(|sample| sample.busy).reduce(f64::min);
        least.filter(|_| self.samples.len() == SAMPLES).unwrap_or(0.0)
    }

    fn add(&mut self, sample: Sample) -> Option<Sample> {
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front(sample);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_by(|one, other| one.capacity().total_cmp(&other.capacity()));
        (sorted.len() == SAMPLES).then(|| sorted[SAMPLES / 2])
    }
}

impl Sample {
    fn capacity(self) -> f64 {
        self.load / self.busy
    }

    /// A node that has little to do speaks only once, when another has.
    fn news(self, known: Option<NonZeroU32>, is_asked: impl Fn() -> bool) -> Option<NonZeroU32> {
        let is_news = match known.map(|known| self.load / f64::from(known.get())) {
            Some(believed) => {
                believed.max(self.busy) >= TELLING_SHARE && (believed - self.busy).abs() > ERROR_MAX
            }
            None => self.busy >= TELLING_SHARE || is_asked(),
        };
        NonZeroU32::new(self.capacity() as u32).filter(|&found| is_news && Some(found) != known)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lasts_changes_the_capacity() {
        let mut meter = CapacityMeter::default();
        let mut after = |periods, busy| {
            let found = (0..periods).map(|_| meter.add(Sample { load: 1000.0, busy }));
            found.collect::<Vec<_>>().pop()?.map(Sample::capacity)
        };
        assert_eq!([after(6, 0.5), after(1, 0.5)], [None, Some(2000.0)]);
        assert_eq!([after(3, 1.0), after(1, 1.0)], [Some(2000.0), Some(1000.0)]);
    }

    #[test]
    fn neither_noise_nor_a_quiet_hour_is_news() {
        let news = |load, busy, known, is_asked| {
            Sample { load, busy }.news(NonZeroU32::new(known), || is_asked).map(NonZeroU32::get)
        };
        assert_eq!([news(1000.0, 0.53, 2000, true), news(1000.0, 0.625, 2000, true)], [None, Some(1600)]);
        assert_eq!(news(20.0, 0.125, 2000, true), None);
        assert_eq!([news(500.0, 0.125, 0, false), news(500.0, 0.125, 0, true)], [None, Some(4000)]);
    }
}
