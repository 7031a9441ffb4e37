//! `tessera trace`: where the time of slow requests went.
//!
//! Any node may have coordinated a request, so all are asked. Those that took part are then asked what kept them.

mod story;

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tessera_access::Privilege;
use tessera_api::{name_of, pb};
use tessera_model::{NodeId, RangeId};
use uuid::Uuid;

use self::story::Story;
pub use self::story::span_in_words;
use crate::certificate;
use crate::cluster::Cluster;
use crate::common::Common;
use crate::exit::Exit;
use crate::output::{note, some_of};

const KEPT: &str = "a node keeps the slowest recent requests that took it longer than its --trace-after";

/// List the slowest recent requests, or say where the time of one went, by stage and node
///
/// Each node keeps, in memory, the slowest requests that took longer than its --trace-after. Traces show keys, so the
/// command needs an admin's or a node's certificate.
///
/// A stage says what the request waited for. `inbox` is the protocol thread and room on the node, and `line` is room at its
/// ranges and keys. `no_attempt` is a read of one key, an earlier call with its id, or a refusal. `earlier_attempts` came
/// to nothing. `quorum` is a majority's votes, which take a round trip and a sync, and `last_vote` is the others.
/// `second_round` follows a conflict or a missing vote. `parts` is the evaluation by two replicas of each range, after any
/// queue at its keys. `answer` is the making of the answer.
///
/// The trace then lists when each replica's answer came: a `vote`, a `later_vote` for a higher timestamp, a refusal (`busy`
/// or `too_late`), `accepted`, a `part`, an `abstention`, news of a `recovery`, or a scan's `confirmation`.
///
/// Last come each node's longest waits at that time. A long `sync` points to the disk. A long `turn`, `sending`, `socket`
/// or `lag` points to a busy protocol thread, and `gathering` is its rest between turns. What a `hop` has beyond those was
/// spent in the network, or waiting for a core. After the commit, a replica may wait for a key's `queue`, for `rows` from
/// the disk, or for `witnesses`, the notices of its fellow replicas.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera trace
  tessera trace --since 30s --limit 3 --full
  tessera trace 01936b2e-8a51-7c3e-9d0f-5b1c2a7e4f60")]
pub struct Args {
    /// The UUID of a transaction's id. Each slow call with it is shown, resends included
    uuid: Option<Uuid>,
    /// The most requests to show, slowest first
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=100))]
    limit: u32,
    /// Only those that were answered this recently [default: 5m, or any with a UUID]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    since: Option<Duration>,
    /// Show each request in full, as with a UUID. A read has none
    #[arg(long)]
    full: bool,
}

pub async fn run(Args { uuid, limit, since, full }: Args, common: &Common) -> Result<()> {
    certificate::require(Privilege::Inspect)?;
    let cluster = Cluster::newest(&common.addr).await?;
    let since = since.or(uuid.is_none().then_some(Duration::from_mins(5)));
    let request = pb::TraceRequest {
        uuid: uuid.map(|uuid| uuid.as_bytes().to_vec()).unwrap_or_default().into(),
        limit,
        within_ms: since.map(|since| since.as_millis().try_into().unwrap_or(u64::MAX)),
    };
    let answers = cluster.survey(|_| true, async |admin| admin.trace(request.clone()).await).await;
    let silent = cluster.present().filter(|member| !answers.contains_key(&member.id));
    let silent = Vec::from_iter(silent.map(|member| &member.profile.name));
    if answers.is_empty() {
        return Err(Exit::Unreachable.because("no node answered; they may be of an older release"));
    } else if !silent.is_empty() {
        note(format_args!("no answer from {}, whose requests are left out", some_of(&silent)));
    }
    let mut traces =
        Vec::from_iter(answers.iter().flat_map(|(&node, all)| all.traces.iter().map(move |one| (node, one))));
    traces.sort_by_key(|(_, trace)| Reverse(trace.took_us));
    traces.truncate(limit as usize);
    if let Some(uuid) = uuid.filter(|_| traces.is_empty()) {
        return Err(Exit::Refused.because(format!(
            "no trace of {uuid} was found: {KEPT}. `tessera explain` shows what is still under way"
        )));
    }

    let (full, mut stories) = (full || uuid.is_some(), vec![]);
    for (node, trace) in traces {
        let mut story = Story::new(name_of(&cluster.map, node), trace);
        if full {
            add_waits(&cluster, node, trace, &mut story).await;
        }
        stories.push(story);
    }
    let text = match (stories.is_empty(), full) {
        (true, _) => format!("No request was slow: {KEPT}."),
        (_, true) => Vec::from_iter(stories.iter().map(Story::to_string)).join("\n"),
        (_, false) => story::table(&stories),
    };
    common.print(json!({"traces": stories, "silent": silent}), text);
    Ok(())
}

/// The replicas that never answered are asked too, since those may be the reason.
async fn add_waits(cluster: &Cluster, coordinator: NodeId, trace: &pb::RequestTrace, story: &mut Story) {
    let (map, events) = (&cluster.map, || trace.attempts.iter().flat_map(|attempt| &attempt.events));
    let ranges = events().filter_map(|event| map.range(RangeId(event.range?)));
    let ranges = Vec::from_iter(ranges.chain(trace.keys.iter().map(|key| map.range_of(key))));
    let took_part = |node| {
        let name = name_of(map, node);
        node == coordinator
            || events().any(|event| event.node == name)
            || ranges.iter().any(|range| range.holders().contains(&node))
    };
    let request = pb::WaitsRequest {
        from_unix_ns: trace.arrived_unix_ns,
        to_unix_ns: trace.arrived_unix_ns + trace.took_us * 1000,
        attempts: trace.attempts.iter().map(|attempt| attempt.id.clone()).collect(),
    };
    let waits = cluster.survey(took_part, async |admin| admin.waits(request.clone()).await).await;
    for member in cluster.present().filter(|member| took_part(member.id)) {
        story.add_node(&member.profile.name, waits.get(&member.id));
    }
}
