//! The slow requests that a node has coordinated, and its own waits, in names that an operator knows.

use std::cmp::Reverse;
use std::time::{Duration, UNIX_EPOCH};

use tessera_api::{Invalid, name_of, pb};
use tessera_map::Map;
use tessera_model::{AttemptId, Instant, Span, Timestamp};
use tessera_node::trace::{Attempt, Trace, Traces};

const TRACES_MAX: u32 = 100;
const ATTEMPTS_MAX: usize = 64;

pub fn slow(traces: &Traces, map: &Map, request: &pb::TraceRequest) -> Result<pb::TraceResponse, Invalid> {
    let pb::TraceRequest { uuid, limit, within_ms } = request;
    if ![0, 16].contains(&uuid.len()) {
        return Err(Invalid::new("uuid", "must be empty, or have 16 bytes"));
    }
    let now = Timestamp(0) + UNIX_EPOCH.elapsed().unwrap_or_default();
    let mut found = traces.slow();
    found.retain(|trace| {
        (uuid.is_empty() || trace.uuid.is_some_and(|own| own.0 == uuid[..]))
            && within_ms.is_none_or(|ms| trace.ended() + Duration::from_millis(ms) >= now)
    });
    found.sort_by_key(|trace| Reverse(trace.took));
    found.truncate(TRACES_MAX.min(*limit) as usize);
    Ok(pb::TraceResponse { traces: found.iter().map(|one| trace(map, one)).collect() })
}

pub fn waits(traces: &Traces, request: &pb::WaitsRequest) -> Result<pb::WaitsResponse, Invalid> {
    let attempts = request.attempts.iter().map(|id| Some(AttemptId::from_bytes(id[..].try_into().ok()?)));
    let attempts = attempts.collect::<Option<Vec<_>>>().filter(|all| all.len() <= ATTEMPTS_MAX);
    let attempts = attempts
        .ok_or_else(|| Invalid::new("attempts", format!("must be at most {ATTEMPTS_MAX} ids of 16 bytes")))?;
    let longest = traces.longest_waits(Timestamp(request.from_unix_ns), Timestamp(request.to_unix_ns));
    let held_up = traces.hold_ups(&attempts).map(|(one, waited)| pb::TimeSpent {
        key: one.key.map(|key| key.to_vec().into()),
        ..spent((one.cause, waited))
    });
    Ok(pb::WaitsResponse { longest: longest.map(spent).collect(), held_up: held_up.collect() })
}

fn spent((on, time): (impl Into<&'static str>, Duration)) -> pb::TimeSpent {
    pb::TimeSpent { on: on.into().into(), us: time.as_micros() as u64, key: None }
}

fn trace(map: &Map, trace: &Trace) -> pb::RequestTrace {
    pb::RequestTrace {
        uuid: trace.uuid.map(|uuid| uuid.0.to_vec()).unwrap_or_default().into(),
        keys: trace.keys.iter().map(|key| key.to_vec().into()).collect(),
        scans: trace.scans.iter().map(span).collect(),
        caller: trace.origin.name().to_string(),
        from: trace.origin.address().to_string(),
        answer: <&str>::from(trace.answer).into(),
        arrived_unix_ns: trace.arrived.wall.0,
        took_us: trace.took.as_micros() as u64,
        stages: trace.stages().map(spent).collect(),
        attempts: trace.attempts.iter().map(|one| attempt(map, trace, one)).collect(),
    }
}

fn span(Span { start, end }: &Span) -> pb::request_trace::Span {
    let end = if *end < Span::data().end { end.to_vec() } else { vec![] };
    pb::request_trace::Span { start: start.to_vec().into(), end: end.into() }
}

fn attempt(map: &Map, trace: &Trace, attempt: &Attempt) -> pb::request_trace::Attempt {
    let event = |at: Instant, what: &str| pb::request_trace::Event {
        at_us: (at - trace.arrived.monotonic).as_micros() as u64,
        what: what.into(),
        ..Default::default()
    };
    let mut events = vec![event(attempt.began, "began")];
    events.extend(attempt.answers.iter().map(|&(at, heard)| pb::request_trace::Event {
        node: name_of(map, heard.from),
        range: trace.ranges.get(&heard.generation).map(|range| range.0),
        ..event(at, heard.said.into())
    }));
    let decision = if attempt.has_committed { "committed" } else { "aborted" };
    let phases =
        [(attempt.quorum, "quorum"), (attempt.second_round, "second_round"), (attempt.decided, decision)];
    events.extend(phases.into_iter().filter_map(|(at, what)| Some(event(at?, what))));
    // Of one turn's events, parts follow from the decision.
    events.sort_by_key(|event| (event.at_us, event.what == "part"));
    pb::request_trace::Attempt {
        id: attempt.id.to_bytes().to_vec().into(),
        requests: attempt.requests,
        events,
    }
}
