//! One slow request, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tessera_api::pb;
use uuid::Uuid;

use crate::output::{escape, some_of};

#[derive(Serialize)]
pub struct Story {
    uuid: Option<String>,
    /// A node of release 0.9.0 does not tell these two, or the scans.
    caller: Option<String>,
    from: Option<String>,
    keys: Vec<String>,
    scans: Vec<Span>,
    coordinator: String,
    answer: String,
    arrived: String,
    took_ms: f64,
    stages: Vec<Spent>,
    attempts: Vec<Attempt>,
    /// `None` for one that did not answer.
    nodes: BTreeMap<String, Option<Waits>>,
}

#[derive(Serialize)]
struct Span {
    start: String,
    /// `None` if it is open.
    end: Option<String>,
}

#[derive(Serialize)]
struct Spent {
    on: String,
    ms: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
}

#[derive(Serialize)]
struct Attempt {
    requests: u32,
    events: Vec<Event>,
}

#[derive(Serialize)]
struct Event {
    at_ms: f64,
    what: String,
    node: Option<String>,
    range: Option<u64>,
}

#[derive(Serialize)]
struct Waits {
    longest: Vec<Spent>,
    held_up: Vec<Spent>,
}

fn ms(us: u64) -> f64 {
    us as f64 / 1e3
}

fn spent(all: &[pb::TimeSpent]) -> Vec<Spent> {
    let one =
        |it: &pb::TimeSpent| Spent { on: it.on.clone(), ms: ms(it.us), key: it.key.as_deref().map(escape) };
    all.iter().map(one).collect()
}

impl Story {
    pub fn new(coordinator: String, trace: &pb::RequestTrace) -> Self {
        let event = |event: &pb::request_trace::Event| Event {
            at_ms: ms(event.at_us),
            what: event.what.clone(),
            node: Some(event.node.clone()).filter(|name| !name.is_empty()),
            range: event.range,
        };
        let attempt = |attempt: &pb::request_trace::Attempt| Attempt {
            requests: attempt.requests,
            events: attempt.events.iter().map(event).collect(),
        };
        let unless_empty = |bytes: &[u8]| (!bytes.is_empty()).then(|| escape(bytes));
        let span =
            |it: &pb::request_trace::Span| Span { start: escape(&it.start), end: unless_empty(&it.end) };
        let arrived = UNIX_EPOCH + Duration::from_nanos(trace.arrived_unix_ns);
        Self {
            uuid: Uuid::from_slice(&trace.uuid).ok().map(|uuid| uuid.to_string()),
            keys: trace.keys.iter().map(|key| escape(key)).collect(),
            scans: trace.scans.iter().map(span).collect(),
            caller: unless_empty(trace.caller.as_bytes()),
            from: unless_empty(trace.from.as_bytes()),
            coordinator,
            answer: trace.answer.clone(),
            arrived: humantime::format_rfc3339_millis(arrived).to_string(),
            took_ms: ms(trace.took_us),
            stages: spent(&trace.stages),
            attempts: trace.attempts.iter().map(attempt).collect(),
            nodes: BTreeMap::new(),
        }
    }

    pub fn add_node(&mut self, name: &str, waits: Option<&pb::WaitsResponse>) {
        let parts = || self.attempts.iter().flat_map(|one| &one.events).filter(|event| event.what == "part");
        // The other replicas evaluate at their leisure, and nobody waits for that.
        let was_awaited = parts().any(|part| part.node.as_deref() == Some(name)) || self.answer == "unknown";
        let waits = waits.map(|waits| Waits {
            longest: spent(&waits.longest),
            held_up: spent(if was_awaited { &waits.held_up } else { &[] }),
        });
        self.nodes.insert(name.into(), waits);
    }
}

pub fn table(stories: &[Story]) -> String {
    let rows = stories.iter().map(
        |Story { uuid, caller, coordinator, answer, arrived, took_ms, stages, .. }| {
            let longest = stages.iter().max_by(|a, b| a.ms.total_cmp(&b.ms));
            let (uuid, longest) = (uuid.as_deref().unwrap_or("-"), some_of(longest));
            let caller = caller.as_deref().unwrap_or("-");
            format!(
                "\n{took_ms:.1} ms\t{uuid}\t{arrived}\t{coordinator}\t{}\t{longest}\t{caller}",
                words(answer)
            )
        },
    );
    format!("TOOK\tUUID\tARRIVED\tNODE\tANSWER\tLONGEST STAGE\tCALLER{}", String::from_iter(rows))
}

pub fn span_in_words(start: &str, end: Option<&str>) -> String {
    format!("{} to {}", if start.is_empty() { "the first key" } else { start }, end.unwrap_or("the last key"))
}

fn words(name: &str) -> String {
    name.replace('_', " ")
}

impl fmt::Display for Spent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let key = self.key.as_ref().map(|key| format!(" of {key}")).unwrap_or_default();
        write!(f, "{}{key} {:.1} ms", words(&self.on), self.ms)
    }
}

impl fmt::Display for Story {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            uuid,
            caller,
            from,
            keys,
            scans,
            coordinator,
            answer,
            arrived,
            took_ms,
            stages,
            attempts,
            nodes,
        } = self;
        let (subject, answer) = (uuid.as_deref().unwrap_or("A read"), words(answer));
        writeln!(f, "{subject} reached {coordinator} at {arrived} and took {took_ms:.1} ms: {answer}")?;
        if let Some((caller, from)) = caller.as_ref().zip(from.as_ref()) {
            writeln!(f, "Caller: {caller}, from {from}")?;
        }
        if !keys.is_empty() {
            writeln!(f, "Keys: {}", some_of(keys))?;
        }
        for Span { start, end } in scans {
            writeln!(f, "Scan: {}", span_in_words(start, end.as_deref()))?;
        }
        writeln!(f, "Stages")?;
        for stage in stages.iter().filter(|stage| stage.ms > 0.0) {
            writeln!(f, "{:9.1} ms  {}", stage.ms, words(&stage.on))?;
        }
        for (number, Attempt { requests, events }) in (1..).zip(attempts) {
            let shared =
                if *requests > 1 { format!(", shared by {requests} requests") } else { String::new() };
            writeln!(f, "Attempt {number}{shared}")?;
            for Event { at_ms, what, node, range } in events {
                let node = node.as_ref().map(|node| format!(" from {node}")).unwrap_or_default();
                let range = range.map(|range| format!(" in range {range}")).unwrap_or_default();
                writeln!(f, "{at_ms:9.1} ms  {}{node}{range}", words(what))?;
            }
        }
        writeln!(f, "Nodes")?;
        for (name, waits) in nodes {
            let Some(Waits { longest, held_up }) = waits else {
                writeln!(f, "  {name}\tdoes not answer")?;
                continue;
            };
            let lists = [("held it up for", held_up), ("longest at that time:", longest)];
            let lists = lists.iter().filter(|(_, list)| !list.is_empty());
            let said =
                Vec::from_iter(lists.map(|(title, list)| format!("{title} {}", some_of(*list)))).join("; ");
            writeln!(f, "  {name}\t{}", if said.is_empty() { "remembers no long wait" } else { &said })?;
        }
        Ok(())
    }
}
