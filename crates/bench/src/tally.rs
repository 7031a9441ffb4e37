//! What any load counts. Each thread keeps its own, and they add up.

use std::iter::Sum;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::latency::{Wait, Waits};
use crate::schedule::Schedule;
use crate::timeline::Timeline;

/// How one request ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    Committed,
    Declined,
    GivenUp(String),
}

impl Fate {
    pub fn wait(&self, due: Instant, ended: Instant) -> Wait {
        match self {
            Self::Committed | Self::Declined => Wait::Took(ended - due),
            Self::GivenUp(_) => Wait::Endless,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Of the requests that were due while the run was measured, whenever they ended.
    pub waits: Waits,
    /// How late the generator sent those.
    pub lags: Waits,
    /// Answers that came while the run was measured. A backlog cleared afterwards earns nothing.
    pub commits: u64,
    pub declines: u64,
    /// These and the rest include the warm-up.
    pub errors: u64,
    pub first_error: Option<String>,
    pub resends: u64,
    pub aborts: u64,
    pub overloads: u64,
    pub timeline: Timeline,
}

impl Tally {
    pub fn record(&mut self, schedule: &Schedule, fate: Fate, due: Instant, sent: Instant, ended: Instant) {
        if schedule.measures(due) {
            self.waits.record(fate.wait(due, ended));
            self.lags.record(Wait::Took(sent - due));
        }
        let measured = u64::from(schedule.measures(ended));
        match fate {
            Fate::Committed => self.commits += measured,
            Fate::Declined => self.declines += measured,
            Fate::GivenUp(error) => {
                self.errors += 1;
                self.first_error.get_or_insert(error);
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.waits.merge(&other.waits);
        self.lags.merge(&other.lags);
        self.commits += other.commits;
        self.declines += other.declines;
        self.errors += other.errors;
        self.first_error = self.first_error.take().or(other.first_error);
        self.resends += other.resends;
        self.aborts += other.aborts;
        self.overloads += other.overloads;
        self.timeline.merge(&other.timeline);
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        let mut total = Self::default();
        tallies.for_each(|tally| total.merge(tally));
        total
    }
}
