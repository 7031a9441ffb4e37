//! The cluster's time, as one node estimates it.
//!
//! Time affects speed and retention, never order. Each clock is kept as its offset from this
//! process's monotonic clock, so a sample stays good however old it is, and a node whose own wall
//! clock jumps can carry on with its peers'.

use std::time::Duration;

use smallvec::SmallVec;

use crate::{Instant, NodeId, Now, Timestamp};

/// A clock this near the median is believed. Samples are late by their time on the way.
const TOLERANCE: Duration = Duration::from_secs(2);
const SAMPLES_MAX: usize = 6;

type Offset = i128;

pub(crate) struct Clock {
    now: Now,
    samples: SmallVec<[(NodeId, Offset); SAMPLES_MAX]>,
    believed: Offset,
    /// The least offset at which no timestamp that was observed lies in the future.
    observed: Offset,
    issued: Timestamp,
}

impl Clock {
    pub fn new(now: Now) -> Self {
        let samples = SmallVec::new();
        let mut clock = Self { now, samples, believed: 0, observed: Offset::MIN, issued: Timestamp(0) };
        clock.set(now);
        clock
    }

    pub fn set(&mut self, now: Now) {
        self.now = now;
        let own = self.offset(now.wall);
        let mut offsets: SmallVec<[Offset; SAMPLES_MAX + 1]> = self.offsets().collect();
        offsets.sort_unstable();
        // Of two, the lower: a slow clock is set right by refusals, but a fast one drags all along.
        let median = offsets[(offsets.len() - 1) / 2];
        self.believed = if own.abs_diff(median) <= TOLERANCE.as_nanos() { own } else { median };
    }

    pub fn sample(&mut self, node: NodeId, wall: Timestamp) {
        let offset = self.offset(wall);
        if let Some(sample) = self.samples.iter_mut().find(|(other, _)| *other == node) {
            sample.1 = offset;
            return;
        }
        if self.samples.len() == SAMPLES_MAX {
            self.samples.remove(0);
        }
        self.samples.push((node, offset));
        self.set(self.now);
    }

    /// Whether it has been compared with any other clock.
    pub fn is_checked(&self) -> bool {
        !self.samples.is_empty()
    }

    pub fn monotonic(&self) -> Instant {
        self.now.monotonic
    }

    pub fn wall(&self) -> Timestamp {
        self.now.wall
    }

    pub fn time(&self) -> Timestamp {
        self.at(self.believed.max(self.observed))
    }

    /// The time by the fastest clock known.
    pub fn latest(&self) -> Timestamp {
        self.at(self.offsets().fold(self.observed, Offset::max))
    }

    pub fn observe(&mut self, time: Timestamp) {
        self.observed = self.observed.max(self.offset(time));
    }

    /// A time later than any issued before.
    pub fn issue(&mut self) -> Timestamp {
        self.issued = self.time().max(self.issued.next());
        self.issued
    }

    fn offsets(&self) -> impl Iterator<Item = Offset> {
        self.samples.iter().map(|(_, offset)| *offset).chain([self.offset(self.now.wall)])
    }

    fn offset(&self, time: Timestamp) -> Offset {
        Offset::from(time.0) - Offset::from(self.now.monotonic.0)
    }

    fn at(&self, offset: Offset) -> Timestamp {
        Timestamp((offset + Offset::from(self.now.monotonic.0)).clamp(0, i64::MAX.into()) as u64)
    }
}
