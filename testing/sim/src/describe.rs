//! The protocol's values in few enough words for a line of a trace.

use std::sync::LazyLock;

use regex::{Captures, Regex};
use tessera_check::Show;
use tessera_map::{Generation, Map, Range, Standing};
use tessera_model::Value;
use tessera_protocol::Envelope;

use crate::id::MachineId;
use crate::time::WALL_ORIGIN;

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
    let messages: Vec<_> = envelope.messages().map(|message| format!("{message:?}")).collect();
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

pub fn shown(value: &Option<Value>) -> String {
    value.as_ref().map_or("nothing".into(), |value| Show(&**value).to_string())
}
