//! Turns rounds of reports into the picture that the page draws. It has no sockets or clocks.
//!
//! Nodes report running totals. Rates are taken node by node, between that node's last two reports,
//! so a late, missing or restarted node never shows as a spike.

mod activity;
mod nodes;
mod ranges;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::HashMap;
use std::time::{Duration, Instant, SystemTime};

use serde::Serialize;
use tessera_api::pb;
use tessera_map::Map;
use tessera_model::NodeId;

use self::activity::Activity;
use self::nodes::NodeView;
use self::ranges::{MoveView, RangeView};
use self::timeline::Timeline;
use crate::ArchiveHealth;

/// Moves that are shown with their details. The mosaic marks them all.
const MOVES_MAX: usize = 50;

/// The nodes that answered in one round, with when and what.
pub type Heard = HashMap<NodeId, (Instant, pb::ReportResponse)>;

#[derive(Serialize)]
pub struct Picture<'a> {
    host: &'a str,
    epoch: u64,
    period_ms: u128,
    nodes: Vec<NodeView>,
    /// In key order.
    ranges: Vec<RangeView>,
    /// Oldest first.
    moves: Vec<MoveView>,
    archive: Option<ArchiveHealth>,
    #[serde(flatten)]
    timeline: &'a Timeline,
}

pub struct Survey {
    host: String,
    /// The last report of each member, from whichever round.
    earlier: Heard,
    timeline: Timeline,
}

/// All that is known in one round.
struct Round<'a> {
    map: &'a Map,
    heard: &'a Heard,
    activities: HashMap<NodeId, Activity>,
    /// Where each member is among the picture's nodes.
    indexes: HashMap<NodeId, usize>,
}

impl Survey {
    pub fn new(host: String) -> Self {
        Self { host, earlier: Heard::new(), timeline: Timeline::default() }
    }

    pub fn round(&mut self, map: &Map, heard: Heard, now: SystemTime, period: Duration) -> Picture<'_> {
        let activities = (heard.iter())
            .filter_map(|(node, later)| Some((*node, Activity::between(self.earlier.get(node)?, later)?)))
            .collect();
        let indexes = map.members().map(|member| member.id).zip(0..).collect();
        let round = Round { map, heard: &heard, activities, indexes };

        let nodes = nodes::views(&round);
        let ranges = map.ranges().map(|range| RangeView::of(range, &round)).collect();
        let mut moving: Vec<_> = map.ranges().filter(|range| range.step().is_some()).collect();
        moving.sort_by_key(|range| range.movement.as_ref().map(|movement| movement.since));
        let moves = moving.iter().take(MOVES_MAX).filter_map(|range| MoveView::of(range, &round)).collect();
        let at_ms = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
        self.timeline.extend(at_ms, &round, &nodes);

        let archive = ArchiveHealth::of(map, heard.values().map(|(_, report)| report));
        self.earlier.extend(heard);
        self.earlier.retain(|&node, _| map.is_present(node));
        let (host, timeline) = (&self.host, &self.timeline);
        Picture {
            host,
            epoch: map.epoch().0,
            period_ms: period.as_millis(),
            nodes,
            ranges,
            moves,
            archive,
            timeline,
        }
    }
}

impl Round<'_> {
    fn report(&self, node: NodeId) -> Option<&pb::ReportResponse> {
        self.heard.get(&node).map(|(_, report)| report)
    }
}

/// Keeps the picture's numbers short.
pub fn rounded(figure: f64) -> f64 {
    (figure * 100.0).round() / 100.0
}
