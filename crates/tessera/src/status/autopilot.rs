//! What the autopilot is doing, and why ranges are where they are.

use std::cmp::Reverse;
use std::fmt;

use bytesize::ByteSize;
use serde::Serialize;
use tessera_api::name_of;
use tessera_map::placement::{outage, troubles};
use tessera_map::{Indivisible, Map, Range};
use tessera_model::{Epoch, RangeId};

use crate::output::escape;

/// Past moves that are shown without `--all`.
const MOVES_SHOWN: usize = 5;

#[derive(Serialize)]
pub struct AutopilotStatus {
    on: bool,
    paused: Vec<&'static str>,
    /// Why it neither repairs nor balances for now.
    holding_back: Option<String>,
    /// The nodes near which it neither balances nor merges for now, each with the reason.
    waits_for: Vec<String>,
    replica_sets: usize,
    /// The last of each range, newest first.
    past_moves: Vec<PastMove>,
}

#[derive(Serialize)]
struct PastMove {
    epoch: Epoch,
    range: RangeId,
    from: Option<String>,
    to: Option<String>,
    reason: String,
    why: &'static str,
}

impl AutopilotStatus {
    pub fn of(map: &Map) -> Self {
        let autopilot = map.settings().autopilot;
        let parts = [
            ("repair", autopilot.repair),
            ("split", autopilot.split),
            ("merge", autopilot.merge),
            ("balance", autopilot.balance),
        ];
        let mut past_moves: Vec<_> = map.ranges().filter_map(|range| PastMove::of(map, range)).collect();
        past_moves.sort_by_key(|past| Reverse(past.epoch));
        Self {
            on: autopilot.is_on(),
            paused: parts.into_iter().filter(|(_, on)| !on).map(|(name, _)| name).collect(),
            holding_back: outage(map).filter(|_| autopilot.is_on()).map(|outage| outage.to_string()),
            waits_for: troubles(map)
                .filter(|_| autopilot.balance || autopilot.merge)
                .map(|(member, trouble)| format!("{} {trouble}", member.profile.name))
                .collect(),
            replica_sets: map.replica_sets(),
            past_moves,
        }
    }

    pub fn history(&self, all: bool) -> Option<String> {
        let row = |past: &PastMove| {
            let [from, to] = [&past.from, &past.to].map(|node| node.as_deref().unwrap_or("-"));
            format!("\n{}\t{}\t{from}\t{to}\t{}", past.epoch, past.range, past.why)
        };
        let shown = self.past_moves.iter().take(if all { usize::MAX } else { MOVES_SHOWN });
        let rows: String = shown.map(row).collect();
        (!rows.is_empty()).then(|| format!("EPOCH\tRANGE\tMOVED FROM\tTO\tBECAUSE{rows}"))
    }
}

/// A warning for each range that is over a limit, and that no split would help.
pub fn indivisible_ranges(map: &Map) -> impl Iterator<Item = String> {
    map.ranges().filter_map(|range| {
        let gauge = map.gauge(range.id);
        let trouble = match gauge.indivisible? {
            Indivisible::Bytes => format!(
                "most of its {} lie at one key, as the outcomes of a busy home key do. \
                 Give each request a home key of its own",
                ByteSize(gauge.usage.bytes)
            ),
            Indivisible::Load => format!(
                "its {} transactions a second share a key, or use keys that only grow. \
                 Begin such keys with something that varies",
                gauge.usage.load
            ),
        };
        let (id, start) = (range.id, escape(&range.span.start));
        Some(format!(
            "range {id}, from \"{start}\", cannot be split: {trouble}; see \"Choosing keys\" in the guide"
        ))
    })
}

impl PastMove {
    fn of(map: &Map, range: &Range) -> Option<Self> {
        let last = range.past_moves.latest().filter(|last| !last.turned_back)?;
        let second = last.pair.map(|pair| format!(" and {}", name_of(map, pair.second))).unwrap_or_default();
        let [from, to] = [last.from, last.to].map(|node| node.map(|node| name_of(map, node) + &second));
        let (reason, why) = (last.reason.to_string(), last.reason.explanation());
        Some(Self { epoch: last.since, range: range.id, from, to, reason, why })
    }
}

impl fmt::Display for AutopilotStatus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.holding_back {
            _ if !self.on => write!(f, "autopilot off"),
            Some(outage) => write!(
                f,
                "autopilot holding back: {outage}. Start them again, or `tessera node drain` those that are gone for good"
            ),
            None if self.paused.is_empty() => write!(f, "autopilot on"),
            None => write!(f, "autopilot on, with {} paused", self.paused.join(" and ")),
        }?;
        match &self.waits_for[..] {
            [first, rest @ ..] if self.holding_back.is_none() => {
                let others =
                    if rest.is_empty() { String::new() } else { format!(", and for {} more", rest.len()) };
                write!(f, "; some balancing waits while {first}{others}")
            }
            _ => Ok(()),
        }
    }
}
