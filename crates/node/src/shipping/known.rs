//! What a node knows of the newest bases of its ranges, and which it has been asked to write.

use std::ops::Range;
use std::time::{Duration, Instant};

use rangemap::RangeMap;
use tessera_archive::{FoundPart, cells_of};
use tessera_model::{Cell, Key, NodeId, Span, Timestamp};
use tessera_protocol::backup::Duty;

/// A node that has not shipped all the slices since a base guesses at the rest, but at no more than this many times its own.
const GUESS_MAX: f64 = 8.0;

pub struct SpanStatus {
    pub duty: Duty,
    /// How old the newest archived time is, by the cluster's time.
    pub lag: Duration,
    pub base: Option<Base>,
}

/// Parts that cover a span, and that its archived slices continue.
#[derive(Clone, Debug, PartialEq)]
pub struct Base {
    /// While they were read. Every archived time from its end on can be restored.
    pub times: Range<Timestamp>,
    /// Of its first part.
    pub writer: NodeId,
    pub(super) bytes: u64,
    /// That of its oldest part.
    learnt: Moment,
}

/// A time, and how many bytes of slices the node had shipped by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Moment {
    pub time: Timestamp,
    pub shipped_bytes: u64,
}

#[derive(Clone, PartialEq, Eq)]
struct Part {
    found: FoundPart,
    /// The slices reach from its start to here without a gap.
    reaches: Timestamp,
    learnt: Moment,
}

pub(super) struct Known {
    began: Instant,
    parts: RangeMap<Cell, Part>,
    /// How often those were forgotten.
    forgotten: u64,
    /// The earliest start of a base that was asked for.
    asked: RangeMap<Key, Timestamp>,
}

pub(super) fn between(earlier: Timestamp, later: Timestamp) -> Duration {
    Duration::from_nanos(later.0.saturating_sub(earlier.0))
}

fn keys_of(span: &Span) -> Range<Key> {
    span.start.clone()..span.end.clone()
}

impl Base {
    /// About how much the node has shipped since, or would have.
    pub(super) fn bytes_since(&self, now: Moment) -> u64 {
        let [age, seen] =
            [self.times.start, self.learnt.time].map(|time| between(time, now.time).as_secs_f64() + 1.0);
        ((now.shipped_bytes - self.learnt.shipped_bytes) as f64 * (age / seen).clamp(1.0, GUESS_MAX)) as u64
    }
}

impl Known {
    pub fn new() -> Self {
        Self { began: Instant::now(), parts: RangeMap::new(), forgotten: 0, asked: RangeMap::new() }
    }

    pub fn status(&self, duty: &Duty) -> SpanStatus {
        let lag = duty.archived.as_ref().map_or(self.began.elapsed(), |times| between(times.end, duty.now));
        SpanStatus { duty: duty.clone(), lag, base: self.base(duty) }
    }

    pub fn base(&self, duty: &Duty) -> Option<Base> {
        let (archived, cells) = (duty.archived.as_ref()?, cells_of(&duty.span));
        let parts = || cells.iter().flat_map(|cells| self.parts.overlapping(cells)).map(|(_, part)| part);
        let is_whole = cells.iter().all(|cells| self.parts.gaps(cells).next().is_none())
            && parts().all(|part| part.reaches >= archived.start);
        let oldest = parts().min_by_key(|part| part.found.times.start).filter(|_| is_whole)?;
        Some(Base {
            times: oldest.found.times.start..parts().map(|part| part.found.times.end).max()?,
            writer: parts().next()?.found.writer,
            bytes: parts().map(|part| part.found.bytes).sum(),
            learnt: oldest.learnt,
        })
    }

    pub fn forgotten(&self) -> u64 {
        self.forgotten
    }

    pub fn forget_parts(&mut self) {
        self.parts.clear();
        self.forgotten += 1;
    }

    /// Does nothing if parts were forgotten since the caller began to look for this one, or to write it.
    pub fn learn(&mut self, forgotten: u64, found: FoundPart, reaches: Timestamp, learnt: Moment) {
        if forgotten == self.forgotten {
            let reaches = reaches.max(found.times.start);
            let same = self.parts.get(&found.cells.start).filter(|part| part.found.times == found.times);
            let learnt = same.map_or(learnt, |part| part.learnt);
            self.parts.insert(found.cells.clone(), Part { found, reaches, learnt });
        }
    }

    pub fn ask_for(&mut self, span: &Span, from: Timestamp) {
        if !span.is_empty() {
            self.asked.insert(keys_of(span), self.asked_of(span).map_or(from, |asked| asked.max(from)));
        }
    }

    fn asked_of(&self, span: &Span) -> Option<Timestamp> {
        self.asked.overlapping(keys_of(span)).map(|(_, &from)| from).max()
    }

    /// The earliest start of the base that the node has yet to write, having been asked to.
    pub fn owed(&mut self, duty: &Duty) -> Option<Timestamp> {
        let from = self.asked_of(&duty.span)?;
        if self.base(duty).is_some_and(|base| base.times.start >= from) {
            self.asked.remove(keys_of(&duty.span));
            return None;
        }
        Some(from)
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::RangeId;

    use super::*;

    fn moment(seconds: u64, shipped_bytes: u64) -> Moment {
        Moment { time: Timestamp(0) + Duration::from_secs(seconds), shipped_bytes }
    }

    #[test]
    fn the_lag_goes_by_the_clusters_time_whatever_the_nodes_clock_says() {
        for end in [Timestamp(1), Timestamp(u64::MAX / 4)] {
            let (lag, archived) = (Duration::from_secs(7), Some(Timestamp(0)..end));
            let duty = Duty {
                range: RangeId(1),
                span: Span::data(),
                ships: true,
                resolved: end,
                archived,
                now: end + lag,
            };
            assert_eq!(Known::new().status(&duty).lag, lag);
        }
    }

    #[test]
    fn a_base_counts_once_it_is_whole_and_while_the_slices_continue_it() {
        let duty = |start| Duty {
            range: RangeId(1),
            span: Span::data(),
            ships: true,
            resolved: Timestamp(99),
            archived: Some(Timestamp(start)..Timestamp(90)),
            now: Timestamp(100),
        };
        let part = |kind: usize, from| FoundPart {
            cells: cells_of(&Span::data())[kind].clone(),
            times: Timestamp(from)..Timestamp(from + 5),
            writer: NodeId(1),
            bytes: 1,
        };
        let mut known = Known::new();
        known.learn(0, part(0, 10), Timestamp(0), moment(0, 0));
        assert_eq!(known.base(&duty(10)), None);
        known.learn(0, part(1, 20), Timestamp(0), moment(0, 0));
        assert_eq!(known.base(&duty(10)).unwrap().times, Timestamp(10)..Timestamp(25));
        assert_eq!(known.base(&duty(11)), None);

        known.forget_parts();
        (0..2).for_each(|kind| known.learn(0, part(kind, 10), Timestamp(50), moment(0, 0)));
        assert_eq!(known.base(&duty(10)), None);
        (0..2).for_each(|kind| known.learn(1, part(kind, 10), Timestamp(50), moment(1000, 500)));
        // It looks again before it writes a new one, which must not make this one seem light.
        (0..2).for_each(|kind| known.learn(1, part(kind, 10), Timestamp(50), moment(1001, 600)));
        let base = known.base(&duty(50)).unwrap();
        assert_eq!(base.bytes_since(moment(1001, 600)), 800);
        assert!((195..=200).contains(&base.bytes_since(moment(2000, 600))));
    }
}
