//! A run told line by line. Tracing draws no random numbers, so it never changes a run.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::describe::abbreviate;
use crate::id::MachineId;

macro_rules! note {
    ($world:expr, $machine:expr, $topic:ident, $($text:tt)*) => {
        if $world.trace.covers($world.now) {
            let text = format!($($text)*);
            $world.trace.tell($world.now, $machine.into(), $crate::Topic::$topic, &text);
        }
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, clap::ValueEnum)]
#[strum(serialize_all = "kebab-case")]
pub enum Topic {
    /// Faults, their ends, starts and exits, and the acts of a run.
    Fault,
    /// Calls, proposed changes, and their answers.
    Client,
    /// Each epoch when it first appears, and each node learning of it.
    Map,
    /// Counted events, and changes in a replica's condition.
    Event,
    Send,
    Receive,
    /// Envelopes that were lost or held back.
    Lost,
    Journal,
    /// Work for the store, its readers and its staging.
    Store,
    /// Completed disk work.
    Done,
}

#[derive(Clone, Debug)]
pub struct Line {
    pub time: Duration,
    pub machine: Option<MachineId>,
    pub topic: Topic,
    pub text: String,
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let machine = self.machine.map(|machine| machine.to_string()).unwrap_or_default();
        let (millis, topic) = (self.time.as_secs_f64() * 1e3, <&str>::from(self.topic));
        write!(f, "{millis:10.3} {machine:2} {topic:7} {}", self.text)
    }
}

/// Where the lines of a run go. By default nowhere.
#[derive(Default)]
pub struct Trace {
    lines: Option<(RangeInclusive<Duration>, Sink)>,
    sampler: Option<Sampler>,
}

type Sink = Box<dyn FnMut(Line)>;
type Sampler = Box<dyn FnMut(&'static str, Vec<u8>)>;

impl Trace {
    /// The run stops at the end of the window.
    pub fn new(window: RangeInclusive<Duration>, sink: impl FnMut(Line) + 'static) -> Self {
        Self { lines: Some((window, Box::new(sink))), sampler: None }
    }

    /// Tells no lines, but hands over each envelope, journal record and map as bytes, with the name of its fuzzer.
    pub fn sampling(sampler: impl FnMut(&'static str, Vec<u8>) + 'static) -> Self {
        Self { lines: None, sampler: Some(Box::new(sampler)) }
    }

    pub(crate) fn sample(&mut self, fuzzer: &'static str, bytes: impl FnOnce() -> Vec<u8>) {
        if let Some(sampler) = &mut self.sampler {
            sampler(fuzzer, bytes());
        }
    }

    pub(crate) fn is_on(&self) -> bool {
        self.lines.is_some()
    }

    pub(crate) fn covers(&self, time: Duration) -> bool {
        self.lines.as_ref().is_some_and(|(window, _)| window.contains(&time))
    }

    pub(crate) fn is_over(&self, time: Duration) -> bool {
        self.lines.as_ref().is_some_and(|(window, _)| *window.end() < time)
    }

    pub(crate) fn tell(&mut self, time: Duration, machine: Option<MachineId>, topic: Topic, text: &str) {
        if let Some((_, sink)) = &mut self.lines {
            sink(Line { time, machine, topic, text: abbreviate(text) });
        }
    }
}
