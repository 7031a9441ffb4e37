//! Each member, as the map and its own report show it.

use serde::Serialize;
use tessera_map::{Member, Standing};

use super::{Round, rounded};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Serving,
    Joining,
    Draining,
    /// It answers, but takes no requests.
    Starting,
    /// The same, because its disk takes no writes.
    Stalled,
    /// It did not answer this console.
    Silent,
    Lost,
}

#[derive(Serialize)]
pub struct NodeView {
    pub name: String,
    zone: String,
    pub state: State,
    answered: f64,
    p99_ms: Option<f64>,
    cores: f64,
    resident_bytes: u64,
}

pub(super) fn views(round: &Round) -> Vec<NodeView> {
    round.map.members().map(|member| view(member, round)).collect()
}

fn view(member: &Member, round: &Round) -> NodeView {
    let (report, activity) = (round.report(member.id), round.activities.get(&member.id));
    let state = match (member.standing, report) {
        (Standing::Lost, _) => State::Lost,
        (_, None) => State::Silent,
        (_, Some(report)) if report.stalled => State::Stalled,
        (_, Some(report)) if !report.serving => State::Starting,
        (Standing::Joining, _) => State::Joining,
        (Standing::Draining, _) => State::Draining,
        (Standing::Active, _) => State::Serving,
    };
    NodeView {
        name: member.profile.name.clone(),
        zone: member.profile.zone.clone(),
        state,
        answered: activity.map_or(0.0, |activity| rounded(activity.answered)),
        p99_ms: activity.and_then(|activity| activity.latencies.quantile_ms(0.99)),
        cores: activity.map_or(0.0, |activity| rounded(activity.cores)),
        resident_bytes: report.map_or(0, |report| report.resident_bytes),
    }
}
