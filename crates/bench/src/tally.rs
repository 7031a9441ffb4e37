//! What any load counts. Each thread keeps its own, and they add up.

use std::fmt::Write;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::latency::{Wait, Waits};
use crate::settings::Settings;

pub const SLOT: Duration = Duration::from_millis(100);

/// When the load starts, when its warm-up is over, and when it ends.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    pub start: Instant,
    pub measured: Instant,
    pub end: Instant,
}

impl Schedule {
    pub fn new(start: Instant, settings: &Settings) -> Self {
        Self { start, measured: start + settings.warmup, end: start + settings.warmup + settings.seconds }
    }

    pub fn measures(&self, moment: Instant) -> bool {
        (self.measured..self.end).contains(&moment)
    }

    /// The moment's place in the timeline. `None` during the warm-up.
    pub fn slot(&self, moment: Instant) -> Option<usize> {
        Some((moment.checked_duration_since(self.measured)?.as_millis() / SLOT.as_millis()) as usize)
    }
}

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

/// The requests that ended in some stretch of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slot {
    pub commits: u64,
    pub waits: Waits,
}

impl Slot {
    pub fn record(&mut self, fate: &Fate, wait: Wait) {
        self.commits += u64::from(*fate == Fate::Committed);
        self.waits.record(wait);
    }

    pub fn merge(&mut self, other: &Self) {
        self.commits += other.commits;
        self.waits.merge(&other.waits);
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
    pub timeline: Vec<Slot>,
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

    pub fn slot(&mut self, slot: usize) -> &mut Slot {
        if self.timeline.len() <= slot {
            self.timeline.resize_with(slot + 1, Slot::default);
        }
        &mut self.timeline[slot]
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
        other.timeline.iter().enumerate().for_each(|(index, slot)| self.slot(index).merge(slot));
    }

    /// `moving` has the number of ranges that were moving in each slot.
    pub fn timeline_csv(&self, moving: &[usize]) -> String {
        let mut csv = String::from("seconds,commits,errors,p50_ms,p99_ms,max_ms,moving_ranges\n");
        for (index, Slot { commits, waits }) in self.timeline.iter().enumerate() {
            let [p50, p99, max] = [0.5, 0.99, 1.0]
                .map(|quantile| waits.quantile(quantile).map(|wait| wait.to_string()).unwrap_or_default());
            let (seconds, errors) = (index as f64 * SLOT.as_secs_f64(), waits.endless());
            let moving = moving.get(index).unwrap_or(&0);
            writeln!(csv, "{seconds:.1},{commits},{errors},{p50},{p99},{max},{moving}")
                .expect("a string takes any write");
        }
        csv
    }
}
