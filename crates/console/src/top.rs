//! The busiest callers, keys and spans of a whole cluster, as the console and `tessera top` show them.

use serde::Serialize;
use tessera_api::escape;
use tessera_api::pb::{Measure, TopEntry, TopRequest, TopResponse, Usage};
use tessera_api::top::{KEY_BYTES_SHOWN, merge};
use tessera_model::Span;

use crate::survey::rounded;

/// A name that is high in the sum may be lower on each node, so the nodes are asked for more than is shown.
const ASKED_PER_SHOWN: u32 = 4;
const ASKED_MIN: u32 = 64;
/// A caller that has two thirds of a key's load is sure to be found with this much.
const MAIN_SHARE_MIN: f64 = 1.0 / 3.0;

#[derive(Serialize)]
pub struct Top {
    pub total: Rates,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub callers: Option<Vec<CallerRow>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keys: Option<Vec<KeyRow>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spans: Option<Vec<SpanRow>>,
    /// How many nodes the figures are from.
    pub nodes: usize,
    /// The others, whose requests are left out.
    pub silent: Vec<String>,
}

/// Each is for one second.
#[derive(Serialize)]
pub struct Rates {
    pub requests: f64,
    pub writes: f64,
    pub scans: f64,
    pub rows: f64,
    pub bytes: f64,
}

#[derive(Serialize)]
pub struct CallerRow {
    pub caller: String,
    /// One of its busier connections.
    pub from: String,
    pub per_second: Rates,
}

#[derive(Serialize)]
pub struct KeyRow {
    pub key: String,
    pub main_caller: Option<String>,
    pub per_second: Rates,
}

#[derive(Serialize)]
pub struct SpanRow {
    pub start: String,
    /// `None` if it is open.
    pub end: Option<String>,
    pub reverse: bool,
    pub main_caller: Option<String>,
    pub per_second: Rates,
}

impl Top {
    /// What to ask each node, in order to show so many rows.
    pub fn request(order: Measure, limit: u32) -> TopRequest {
        TopRequest { order: order.into(), limit: ASKED_MIN.max(ASKED_PER_SHOWN * limit) }
    }

    /// Takes each node's name and answer. An address may have passed to a node of another name.
    pub fn of<'a>(
        answers: impl IntoIterator<Item = (&'a str, Option<TopResponse>)>,
        order: Measure,
        limit: u32,
    ) -> Self {
        let (mut all, mut total, mut nodes, mut silent) =
            (TopResponse::default(), Usage::default(), 0, vec![]);
        for (name, answer) in answers {
            let Some(answer) = answer.filter(|answer| answer.name == name) else {
                silent.push(name.to_owned());
                continue;
            };
            nodes += 1;
            total += answer.total.unwrap_or_default();
            all.callers.extend(answer.callers);
            all.keys.extend(answer.keys);
            all.spans.extend(answer.spans);
        }
        silent.sort();
        let [callers, keys, spans] =
            [all.callers, all.keys, all.spans].map(|all| merge(all, order, limit as usize).into_iter());
        Self {
            total: Some(total).into(),
            callers: Some(callers.map(CallerRow::from).collect()),
            keys: Some(keys.map(KeyRow::from).collect()),
            spans: Some(spans.map(SpanRow::from).collect()),
            nodes,
            silent,
        }
    }

    pub fn without_keys(self) -> Self {
        Self { keys: None, spans: None, ..self }
    }
}

impl From<Option<Usage>> for Rates {
    fn from(usage: Option<Usage>) -> Self {
        let Usage { requests, writes, scans, rows, bytes } = usage.unwrap_or_default();
        let [requests, writes, scans, rows, bytes] = [requests, writes, scans, rows, bytes].map(rounded);
        Self { requests, writes, scans, rows, bytes }
    }
}

impl From<TopEntry> for CallerRow {
    fn from(entry: TopEntry) -> Self {
        Self { caller: shown(&entry.name), from: entry.source, per_second: entry.usage.into() }
    }
}

impl From<TopEntry> for KeyRow {
    fn from(entry: TopEntry) -> Self {
        Self { key: shown(&entry.name), main_caller: main_caller(&entry), per_second: entry.usage.into() }
    }
}

impl From<TopEntry> for SpanRow {
    fn from(entry: TopEntry) -> Self {
        let (start, end) =
            if entry.reverse { (&entry.name, &entry.from) } else { (&entry.from, &entry.name) };
        Self {
            start: shown(start),
            end: (end[..] < Span::data().end[..]).then(|| shown(end)),
            reverse: entry.reverse,
            main_caller: main_caller(&entry),
            per_second: entry.usage.into(),
        }
    }
}

fn main_caller(entry: &TopEntry) -> Option<String> {
    (entry.source_share >= MAIN_SHARE_MIN).then(|| shown(entry.source.as_bytes()))
}

fn shown(name: &[u8]) -> String {
    match name.split_at_checked(KEY_BYTES_SHOWN) {
        Some((beginning, [_, ..])) => escape(beginning) + "…",
        _ => escape(name),
    }
}
