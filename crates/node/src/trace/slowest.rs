//! The slowest requests of each recent second. So a flood of slow ones costs little, and does not push out the worst.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use strum::{EnumCount, IntoEnumIterator};
use tessera_map::Map;
use tessera_model::{GenerationId, Instant, Key, Now, RangeId, Reply, Span, Timestamp, Uuid};

use super::timelines::{Attempt, Stage, Timeline};
use crate::{AnswerKind, Origin};

const PERIOD: Duration = Duration::from_secs(1);
const TRACES_PER_PERIOD: usize = 64;
const BYTES_MAX: usize = 8 << 20;
const KEYS_MAX: usize = 4;

#[derive(Debug)]
pub struct Trace {
    /// A request that only reads has none.
    pub uuid: Option<Uuid>,
    pub origin: Origin,
    pub keys: Vec<Key>,
    pub scans: Vec<Span>,
    pub answer: AnswerKind,
    /// The attempts' times are of the same monotonic clock.
    pub arrived: Now,
    pub took: Duration,
    stages: [Duration; Stage::COUNT],
    pub attempts: Vec<Attempt>,
    /// Of the generations that answered, unless they were retired by the end.
    pub ranges: BTreeMap<GenerationId, RangeId>,
}

impl Trace {
    pub(super) fn new(
        timeline: Timeline,
        origin: &Origin,
        reply: &Reply,
        turn: Now,
        map: Option<&Map>,
    ) -> Self {
        let answered = timeline.attempts().flat_map(|attempt| &attempt.answers);
        let range = |generation| Some((generation, map?.generation(generation)?.0.id));
        let shortened =
            |Span { start, end }| Span { start: super::shortened(&start), end: super::shortened(&end) };
        Self {
            origin: origin.clone(),
            scans: timeline.body().scans().take(KEYS_MAX).map(|scan| shortened(scan.span)).collect(),
            uuid: timeline.body().claim().map(|claim| claim.uuid),
            keys: timeline.body().keys().take(KEYS_MAX).map(super::shortened).collect(),
            answer: AnswerKind::of(reply),
            arrived: Now {
                monotonic: timeline.arrived(),
                wall: turn.wall - (turn.monotonic - timeline.arrived()),
            },
            took: timeline.took(),
            stages: timeline.stages(turn.monotonic),
            attempts: timeline.attempts().cloned().collect(),
            ranges: answered.filter_map(|(_, heard)| range(heard.generation)).collect(),
        }
    }

    pub fn stages(&self) -> impl Iterator<Item = (Stage, Duration)> {
        Stage::iter().zip(self.stages)
    }

    pub fn ended(&self) -> Timestamp {
        self.arrived.wall + self.took
    }

    /// About how much memory it holds.
    fn weight(&self) -> usize {
        const RANGES_BYTES: usize = 192;
        let attempts = self.attempts.iter().map(|one| size_of_val(one) + size_of_val(&one.answers[..]));
        let bounds = self.scans.iter().flat_map(|span| [&span.start, &span.end]);
        let keys = self.keys.iter().chain(bounds).map(|key| size_of_val(key) + key.len());
        size_of_val(self) + RANGES_BYTES * (1 + self.ranges.len() / 8) + attempts.chain(keys).sum::<usize>()
    }
}

#[derive(Default)]
pub struct Slowest {
    /// Slowest first.
    present: Vec<Arc<Trace>>,
    period_end: Instant,
    past: VecDeque<Arc<Trace>>,
    past_bytes: usize,
}

impl Slowest {
    pub fn offer(&mut self, now: Instant, took: Duration, trace: impl FnOnce() -> Trace) {
        if now >= self.period_end {
            self.period_end = now + PERIOD;
            self.past_bytes += self.present.iter().map(|trace| trace.weight()).sum::<usize>();
            self.past.extend(self.present.drain(..).rev());
            while let Some(oldest) = self.past.pop_front_if(|_| self.past_bytes > BYTES_MAX) {
                self.past_bytes -= oldest.weight();
            }
        }
        let rank = self.present.partition_point(|other| other.took >= took);
        if rank < TRACES_PER_PERIOD {
            self.present.truncate(TRACES_PER_PERIOD - 1);
            self.present.insert(rank, Arc::new(trace()));
        }
    }

    pub fn all(&self) -> Vec<Arc<Trace>> {
        self.past.iter().chain(&self.present).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::{Failure, Ticket};

    use super::super::timelines::{Timelines, tests::body};
    use super::*;

    #[test]
    fn a_flood_leaves_the_slowest_of_each_recent_second_within_the_bound() {
        let (mut slowest, mut timelines) = (Slowest::default(), Timelines::default());
        let origin = Origin::local();
        for tick in 1000..1_001_000 {
            let now = Instant(0) + Duration::from_millis(tick);
            timelines.open(Ticket(1), body(), Instant(now.0 - tick * 7 % 1000), now);
            timelines.close(Ticket(1), now, |one| {
                let turn = Now { monotonic: now, wall: Timestamp(now.0) };
                slowest
                    .offer(now, one.took(), || Trace::new(one, &origin, &Err(Failure::Unknown), turn, None));
            });
        }
        let all = slowest.all();
        assert!(all.iter().all(|trace| trace.took.as_nanos() as usize >= 1000 - TRACES_PER_PERIOD));
        let bytes: usize = all.iter().map(|trace| trace.weight()).sum();
        assert!(bytes.abs_diff(BYTES_MAX) < BYTES_MAX / 100, "{bytes}");
        assert!(all[0].ended() > Timestamp(0) + PERIOD * 500);
    }
}
