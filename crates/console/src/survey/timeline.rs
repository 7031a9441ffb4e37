//! The recent past: one point for each round, and an event whenever nodes change their state.

use std::collections::{BTreeMap, HashMap, VecDeque};

use serde::Serialize;
use tessera_model::NodeId;

use super::activity::{Activity, Latencies};
use super::nodes::{NodeView, State};
use super::{Round, rounded};

const POINTS_MAX: usize = 300;
const EVENTS_MAX: usize = 100;
const NAMES_MAX: usize = 3;

#[derive(Default, Serialize)]
pub struct Timeline {
    points: VecDeque<Point>,
    events: VecDeque<Event>,
    /// As of the last round.
    #[serde(skip)]
    states: HashMap<NodeId, (String, State)>,
}

#[derive(Serialize)]
struct Point {
    at_ms: u128,
    epoch: u64,
    answered: f64,
    failed: f64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    fast_path_share: Option<f64>,
}

/// All the nodes to which the same thing happened in one round, so that a zone's failure is one event.
#[derive(Serialize)]
struct Event {
    at_ms: u128,
    change: Change,
    nodes: usize,
    /// The first few of them.
    names: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Change {
    Silent,
    Lost,
    Back,
    Joined,
    Draining,
    Removed,
}

impl Timeline {
    pub(super) fn extend(&mut self, at_ms: u128, round: &Round, nodes: &[NodeView]) {
        if !round.activities.is_empty() {
            self.points.push_back(Point::of(at_ms, round));
        }
        let members = round.map.members().zip(nodes);
        let states = members.map(|(member, node)| (member.id, (node.name.clone(), node.state))).collect();
        let earlier = std::mem::replace(&mut self.states, states);
        if !earlier.is_empty() {
            self.note_changes(at_ms, earlier, round);
        }
        self.points.drain(..self.points.len().saturating_sub(POINTS_MAX));
        self.events.drain(..self.events.len().saturating_sub(EVENTS_MAX));
    }

    fn note_changes(&mut self, at_ms: u128, mut earlier: HashMap<NodeId, (String, State)>, round: &Round) {
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        for member in round.map.members() {
            let (name, state) = &self.states[&member.id];
            let change = match (earlier.remove(&member.id).map(|(_, before)| before), *state) {
                (None, _) => Change::Joined,
                (Some(before), now) if before == now => continue,
                (_, State::Silent) => Change::Silent,
                (_, State::Lost) => Change::Lost,
                (Some(State::Silent), _) => Change::Back,
                (_, State::Draining) => Change::Draining,
                _ => continue,
            };
            changes.entry(change).or_default().push(name.clone());
        }
        for (name, state) in earlier.into_values() {
            // A lost disk can be replaced and forgotten within one round.
            let change = if round.map.member_named(&name).is_some() { Change::Lost } else { Change::Removed };
            if state != State::Lost {
                changes.entry(change).or_default().push(name);
            }
        }
        self.events.extend(changes.into_iter().map(|(change, names)| Event {
            at_ms,
            change,
            nodes: names.len(),
            names: names.into_iter().take(NAMES_MAX).collect(),
        }));
    }
}

impl Point {
    fn of(at_ms: u128, round: &Round) -> Self {
        let total = |figure: fn(&Activity) -> f64| round.activities.values().map(figure).sum::<f64>();
        let latencies = Latencies::sum(round.activities.values().map(|activity| &activity.latencies));
        let (fast, slow) = (total(|node| node.fast_path), total(|node| node.slow_path));
        Self {
            at_ms,
            epoch: round.map.epoch().0,
            answered: rounded(total(|node| node.answered)),
            failed: rounded(total(|node| node.failed)),
            p50_ms: latencies.quantile_ms(0.5),
            p99_ms: latencies.quantile_ms(0.99),
            fast_path_share: (fast + slow > 0.0).then(|| rounded(fast / (fast + slow))),
        }
    }
}
