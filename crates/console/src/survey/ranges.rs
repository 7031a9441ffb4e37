//! Each range and each move, as the map and the holders' reports show them.

use std::collections::BTreeSet;

use serde::Serialize;
use tessera_api::{name_of, pb};
use tessera_map::Range;
use tessera_model::NodeId;

use super::{Round, rounded};
use crate::is_heard;

/// How much of a key is shown.
const KEY_BYTES_MAX: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Health {
    Whole,
    /// A replica is silent, lost or catching up.
    Degraded,
    /// Too few replicas work, and hear each other, to make a majority.
    Unavailable,
}

#[derive(Serialize)]
pub struct RangeView {
    id: u64,
    /// `None` for the system range.
    start: Option<String>,
    /// Indexes into the picture's nodes, with a move's learner among them.
    holders: Vec<usize>,
    /// Attempts applied per second.
    load: f64,
    health: Health,
    #[serde(skip_serializing_if = "Option::is_none")]
    step: Option<String>,
}

impl RangeView {
    pub(super) fn of(range: &Range, round: &Round) -> Self {
        let holders = range.holders();
        let condition = |node| replica(range, node, round).map(pb::RangeReport::condition);
        // A node that answers but does not list the range is only an epoch ahead or behind.
        let stands_still =
            |it| matches!(it, pb::Condition::Unvouched | pb::Condition::Halted | pb::Condition::Disputed);
        let votes = |node| round.report(node).is_some() && !condition(node).is_some_and(stands_still);
        let is_current = |&node: &NodeId| {
            votes(node)
                && replica(range, node, round)
                    .is_none_or(|it| it.condition() == pb::Condition::Current && !it.unverified)
        };
        let health = if !range.generations().all(|open| open.quorum(votes))
            || !is_heard(round.map, range, |node| round.report(node))
        {
            Health::Unavailable
        } else if range.replicas().iter().all(is_current) {
            Health::Whole
        } else {
            Health::Degraded
        };
        let mut loads: Vec<_> =
            holders.iter().filter_map(|node| round.activities.get(node)?.applied.get(&range.id.0)).collect();
        loads.sort_by(|one, other| one.total_cmp(other));
        let start = &range.span.start[..range.span.start.len().min(KEY_BYTES_MAX)];
        Self {
            id: range.id.0,
            start: (!range.is_system()).then(|| start.escape_ascii().to_string()),
            holders: holders.iter().filter_map(|node| round.indexes.get(node).copied()).collect(),
            // Every replica applies every attempt. The median ignores one that lags or is catching up.
            load: loads.get(loads.len() / 2).map_or(0.0, |&&load| rounded(load)),
            health,
            step: range.step().map(|step| step.to_string()),
        }
    }
}

#[derive(Serialize)]
pub struct MoveView {
    range: u64,
    step: String,
    from: Option<String>,
    to: Option<String>,
    reason: Option<String>,
    turned_back: bool,
    /// The bytes copied, and the bytes expected.
    copy: Option<(u64, u64)>,
    waits_for: BTreeSet<String>,
}

impl MoveView {
    pub(super) fn of(range: &Range, round: &Round) -> Option<Self> {
        let movement = range.movement.as_ref();
        let name = |node: Option<NodeId>| node.map(|node| name_of(round.map, node));
        let copy = range.learners().find_map(|node| replica(range, node, round)?.copy.as_ref());
        let replicas = range.holders().into_iter().filter_map(|node| replica(range, node, round));
        Some(Self {
            range: range.id.0,
            step: range.step()?.to_string(),
            from: name(movement.and_then(|movement| movement.from)),
            to: name(movement.and_then(|movement| movement.to)),
            reason: movement.map(|movement| movement.reason.to_string()),
            turned_back: movement.is_some_and(|movement| movement.turned_back),
            copy: copy.map(|copy| (copy.bytes, copy.bytes_expected)),
            waits_for: replicas
                .map(|replica| replica.waits_for.clone())
                .filter(|it| !it.is_empty())
                .collect(),
        })
    }
}

fn replica<'a>(range: &Range, node: NodeId, round: &'a Round) -> Option<&'a pb::RangeReport> {
    round.report(node)?.ranges.iter().find(|replica| replica.range == range.id.0)
}
