//! A run told line by line. Tracing draws no random numbers, so it never changes a run.

use std::fmt::{self, Write};
use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::Duration;

use regex::{Captures, Regex};
use tessera_protocol::Envelope;
use tessera_protocol::map::{Generation, Map, Range, Standing};

use crate::MachineId;
use crate::machine::WALL_ORIGIN;
use crate::world::World;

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
pub struct Trace(Option<(RangeInclusive<Duration>, Sink)>);

type Sink = Box<dyn FnMut(Line)>;

impl Trace {
    /// The run stops at the end of the window.
    pub fn new(window: RangeInclusive<Duration>, sink: impl FnMut(Line) + 'static) -> Self {
        Self(Some((window, Box::new(sink))))
    }

    pub(crate) fn is_on(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn covers(&self, time: Duration) -> bool {
        self.0.as_ref().is_some_and(|(window, _)| window.contains(&time))
    }

    pub(crate) fn is_over(&self, time: Duration) -> bool {
        self.0.as_ref().is_some_and(|(window, _)| *window.end() < time)
    }

    pub(crate) fn tell(&mut self, time: Duration, machine: Option<MachineId>, topic: Topic, text: &str) {
        if let Some((_, sink)) = &mut self.0 {
            sink(Line { time, machine, topic, text: abbreviate(text) });
        }
    }
}

/// Shortens `Debug` output: `NodeId(3)` to `n3`, and timestamps to milliseconds of the run, as `T12.000345`.
pub fn abbreviate(text: &str) -> String {
    const PATTERNS: [&str; 5] = [
        r"\b(?:(NodeId|GenerationId|RangeId|Epoch|Position)|Timestamp)\((\d+)\)",
        r"\b(?:99|100)\d{13}\b|\b[89]\d{14}\b|\b1[01]\d{14}\b",
        r"Version \{ at: (\S+), attempt: (\S+) \}|Span \{ start: (\S+), end: (\S+) \}",
        r"ShareId \{ generation: (\S+), attempt: (\S+) \}",
        r#"RequestId \{ home: "(\S*)", uuid: Uuid\(\[(?:\d+, ){14}(\d+), (\d+)\]\) \}"#,
    ];
    static COMPILED: LazyLock<[Regex; 5]> =
        LazyLock::new(|| PATTERNS.map(|pattern| Regex::new(pattern).expect("the patterns are valid")));
    let [numbers, times, pairs, shares, requests] = &*COMPILED;
    let text = numbers.replace_all(text, |found: &Captures| {
        let initial = found.get(1).map_or("", |name| &name.as_str()[..1]);
        format!("{}{}", initial.to_lowercase(), &found[2])
    });
    let text = times.replace_all(&text, |found: &Captures| {
        let nanos = found[0].parse::<i64>().unwrap_or_default() - WALL_ORIGIN.0 as i64;
        let sign = if nanos < 0 { "-" } else { "" };
        format!("T{sign}{}.{:06}", nanos.abs() / 1_000_000, nanos.abs() % 1_000_000)
    });
    let pair = |found: &Captures| match found.get(1) {
        Some(at) => format!("{}/{}", at.as_str(), &found[2]),
        None => format!("{}..{}", &found[3], &found[4]),
    };
    let request = |found: &Captures| {
        let number = [&found[2], &found[3]].map(|byte| byte.parse().unwrap_or_default());
        format!("t{}@{}", u16::from_be_bytes(number), &found[1])
    };
    let text = pairs.replace_all(&text, pair);
    requests.replace_all(&shares.replace_all(&text, "$1:$2"), request).into_owned()
}

/// A line for each message, and one for the rest of the envelope if that is more than routine.
pub fn describe_envelope(envelope: &Envelope) -> Vec<String> {
    static ROUTINE: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = r"^.*(sequence: \d+).*(epoch: \S+), news: None, wants_news: false$";
        Regex::new(pattern).expect("the pattern is valid")
    });
    let text = format!("{envelope:?}");
    let head = text.split_once(", messages: [").map_or(&*text, |(head, _)| head);
    let head =
        head.split_once(", from: ").filter(|_| envelope.sender().is_some()).map_or(head, |(_, rest)| rest);
    let messages: Vec<_> = envelope.messages().iter().map(|message| format!("{message:?}")).collect();
    let Some(routine) =
        ROUTINE.captures(head).filter(|_| !messages.is_empty() && head.contains("chain: None"))
    else {
        return [format!("from {head}")].into_iter().chain(messages).collect();
    };
    let stamp = format!("s{} {}", &routine[1]["sequence: ".len()..], &routine[2]["epoch: ".len()..]);
    messages.into_iter().map(|message| format!("{stamp} {message}")).collect()
}

pub fn names(machines: &[MachineId]) -> String {
    machines.iter().map(MachineId::to_string).collect::<Vec<_>>().join(" ")
}

pub fn describe_members(map: &Map) -> String {
    let members = map.members().map(|member| match member.standing {
        Standing::Active => format!("n{}={}", member.id, member.profile.name),
        standing => format!("n{}={}({standing:?})", member.id, member.profile.name),
    });
    members.collect::<Vec<_>>().join(" ")
}

pub fn describe_range(range: &Range) -> String {
    let generations = |generations: &[Generation]| {
        let one = |Generation { id, sets, .. }: &Generation| format!("g{id}{sets:?}");
        generations.iter().map(one).collect::<Vec<_>>().join(" ")
    };
    let mut text = format!("r{} {:?} {}", range.id, range.span, generations(&range.current));
    if !range.closing.is_empty() {
        text += &format!(" closing {}", generations(&range.closing));
    }
    text.extend(range.step().map(|step| format!(" {step}")));
    text.extend(range.movement.as_ref().map(|movement| format!(" {movement:?}")));
    text
}

impl World {
    /// The newest map, what clients still wait for, and all that each node can say about itself.
    pub(crate) fn portrait(&self) -> String {
        let mut text = String::new();
        self.portray(&mut text).expect("a string takes any text");
        abbreviate(&text)
    }

    fn portray(&self, text: &mut String) -> fmt::Result {
        const STUCK_SHOWN: usize = 12;
        writeln!(text, "at {:.3} ms", self.now.as_secs_f64() * 1e3)?;
        if let Some(map) = &self.monitor.newest {
            writeln!(text, "newest map e{}: {}", map.epoch(), describe_members(map))?;
            map.ranges().try_for_each(|range| writeln!(text, "  {}", describe_range(range)))?;
        }
        self.clients
            .unfinished()
            .take(STUCK_SHOWN)
            .try_for_each(|call| writeln!(text, "unfinished {call}"))?;
        for machine in &self.machines {
            let Some(process) = &machine.process else {
                writeln!(text, "{} is {}", machine.id, if machine.wanted { "down" } else { "off" })?;
                continue;
            };
            let (node, report) = (&process.node, process.node.report());
            writeln!(
                text,
                "{} is {:?} in {:?}: serving {}, {} requests, {} records, quiet {:?}, synced p{}",
                machine.id,
                report.id,
                node.map().map(Map::epoch),
                report.serving,
                report.requests,
                report.records,
                report.quiet,
                machine.disk.synced,
            )?;
            let newest = self.monitor.newest.as_ref().map(Map::epoch);
            for range in
                node.map().filter(|map| Some(map.epoch()) != newest).into_iter().flat_map(Map::ranges)
            {
                writeln!(text, "  its map: {}", describe_range(range))?;
            }
            report.ranges.iter().try_for_each(|range| writeln!(text, "  {range:?}"))?;
            node.stuck(STUCK_SHOWN).iter().try_for_each(|stuck| writeln!(text, "  {stuck:?}"))?;
        }
        Ok(())
    }
}
