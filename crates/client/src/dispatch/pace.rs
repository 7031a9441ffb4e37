//! How long to wait for a node, and how many extra sendings the cluster can be asked to bear.

use std::time::Duration;

const HEDGE_MAX: Duration = Duration::from_secs(2);
const BACKOFF_MIN: Duration = Duration::from_millis(5);
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// The median moves by one part in this many with each answer.
const MEDIAN_INERTIA: u32 = 512;

/// Resends are earned by verdicts, so they are a bounded share of the work that gets done. Few are
/// hedges: a request that is late because its key is busy would only join the same queue twice.
const RETRIES_PER_VERDICT: f64 = 0.1;
const HEDGES_PER_VERDICT: f64 = 0.002;
/// A resend that brings the verdict pays for more than itself. So each kind multiplies while it
/// mostly helps, and dies out while it does not.
const RESENDS_PER_SUCCESS: f64 = 1.5;
/// But what an overload has left over should get only the room that new requests leave. So its retries multiply only while
/// they are answered promptly.
const RESENDS_PER_SUCCESS_AFTER_OVERLOAD: f64 = 0.5;
/// A node that has no room to spare takes longer than this, beyond what its distance and its disks explain.
const PROMPT_WAIT: Duration = Duration::from_millis(40);
/// Lets a client that gets no verdicts find out that the cluster is back.
const RESENDS_PER_SECOND: f64 = 50.0;
pub(super) const RESENDS_SAVED_MAX: f64 = 1000.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Resend {
    /// No node has the request.
    Retry,
    /// Some node has, and is late.
    Hedge,
}

pub(super) struct Pace {
    slow: Duration,
    /// The median, unlike a mean or a high percentile, is not dragged up by the one slow node
    /// that it is there to expose.
    median: Duration,
    fastest: Duration,
    answers: u32,
    /// Of each kind.
    resends: [f64; 2],
}

impl Pace {
    pub fn new(slow: Duration) -> Self {
        Self { slow, median: Duration::ZERO, fastest: HEDGE_MAX, answers: 0, resends: [RESENDS_SAVED_MAX; 2] }
    }

    /// It may have been brought by a resend.
    pub fn verdict(&mut self, wait: Duration, brought_by: Option<Resend>, after_overload: bool) {
        self.answers = MEDIAN_INERTIA.min(self.answers + 1);
        let step = self.median / self.answers + Duration::from_nanos(1);
        self.median = match self.answers {
            1 => wait,
            _ if wait > self.median => self.median + step,
            _ => self.median.saturating_sub(step),
        };
        self.earn(Resend::Retry, RETRIES_PER_VERDICT);
        self.earn(Resend::Hedge, HEDGES_PER_VERDICT);
        self.fastest = self.fastest.min(wait);
        let earned = if after_overload && wait > PROMPT_WAIT + 2 * self.fastest {
            RESENDS_PER_SUCCESS_AFTER_OVERLOAD
        } else {
            RESENDS_PER_SUCCESS
        };
        brought_by.into_iter().for_each(|kind| self.earn(kind, earned));
    }

    pub fn pass(&mut self, elapsed: Duration) {
        for kind in [Resend::Retry, Resend::Hedge] {
            self.earn(kind, RESENDS_PER_SECOND * elapsed.as_secs_f64());
        }
    }

    fn earn(&mut self, kind: Resend, resends: f64) {
        let saved = &mut self.resends[kind as usize];
        *saved = RESENDS_SAVED_MAX.min(*saved + resends);
    }

    pub fn left(&self, kind: Resend) -> usize {
        self.resends[kind as usize] as usize
    }

    pub fn spend(&mut self, kind: Resend) {
        self.resends[kind as usize] -= 1.0;
    }

    /// Most answers take less.
    pub fn ample(&self) -> Duration {
        2 * self.median
    }

    /// One answer that takes longer than this is late.
    pub fn hedge(&self) -> Duration {
        (4 * self.median).min(HEDGE_MAX).max(self.slow)
    }

    /// The time between the answers of a node that has so many calls.
    pub fn usual_gap(&self, calls: u32) -> Duration {
        self.median.min(HEDGE_MAX) / calls.max(1)
    }

    /// A node that answers nothing at all for this much longer has gone quiet.
    pub fn quiet(&self) -> Duration {
        self.slow + self.median.min(HEDGE_MAX)
    }
}

/// The pause after a request's `failures`-th failure.
pub(super) fn backoff(failures: u32) -> Duration {
    BACKOFF_MAX.min(BACKOFF_MIN * (1 << failures.min(10))).mul_f64(0.5 + fastrand::f64() / 2.0)
}
