//! `tessera explain`: everything that is waiting, and for whom.
//!
//! Each node knows only what it waits for itself, so all are asked and their answers are joined by attempt.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tessera_access::Privilege;
use tessera_api::{name_of, pb};
use tessera_map::{Map, Range};
use tessera_model::{NodeId, RangeId};

use crate::alarms::alarms;
use crate::certificate;
use crate::cluster::{Cluster, Reports};
use crate::common::Common;
use crate::orphans::MoreRequests;
use crate::output::{escape, roughly, some_of};
use crate::progress::{Progress, catching_up, held_up};

/// Say what stuck transactions and moves are waiting for, down to the node
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tessera explain\n  tessera explain --range 3 --older-than 100ms")]
pub struct Args {
    /// Only this range, and the attempts that are stuck on it
    #[arg(long, value_name = "ID")]
    range: Option<u64>,
    /// The most attempts to show, oldest first
    #[arg(long, default_value_t = 10)]
    limit: usize,
    /// Leave out attempts that are younger than this
    #[arg(long, default_value = "1s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    older_than: Duration,
}

#[derive(Default, Serialize)]
struct Attempt {
    attempt: String,
    home_key: Option<String>,
    uuid: Option<String>,
    more_requests: MoreRequests,
    age_ms: u64,
    keys: BTreeSet<String>,
    waits: Vec<Wait>,
}

#[derive(Serialize)]
struct Wait {
    node: String,
    range: u64,
    waits_for: String,
    silent: Vec<String>,
}

pub async fn run(args: Args, common: &Common) -> Result<()> {
    certificate::require(Privilege::Inspect)?;
    let cluster = Cluster::newest(&common.addr).await?;
    let map = &cluster.map;
    let only = args.range.map(|id| cluster.range(RangeId(id))).transpose()?;
    let asked = |node| only.as_ref().is_none_or(|range| range.holders().contains(&node));
    let ranges = || map.ranges().filter(|range| only.as_ref().is_none_or(|only| only.id == range.id));
    let (reports, mut stuck) = tokio::join!(
        cluster.reports(asked),
        cluster.survey(asked, async |admin| admin.stuck(pb::StuckRequest { limit: 1000 }).await),
    );
    stuck.retain(|node, _| reports.contains_key(node));

    let members = cluster.present().filter(|member| asked(member.id));
    let nodes: Vec<_> =
        members.filter_map(|member| node_trouble(&member.profile.name, reports.get(&member.id))).collect();
    let mut replicas: Vec<_> = ranges().flat_map(|range| range_trouble(map, range, &reports)).collect();
    replicas.extend(held_up(map, |node| !reports.contains_key(&node), |_| only.is_none()));
    replicas.extend(catching_up(map, &reports));
    let moves: Vec<_> = ranges().filter_map(|range| Progress::of(map, range, Some(&reports))).collect();
    let attempts = attempts(map, stuck, &args);

    let alarms = alarms(map, &reports);
    let sections = [
        section("Alarms", &alarms),
        section("Nodes", &nodes),
        section("Ranges", &replicas),
        section("Moves", &moves),
        section("Stuck attempts", &attempts),
    ];
    let text = sections.into_iter().flatten().reduce(|text, section| format!("{text}\n\n{section}"));
    common.print(
        json!({"epoch": map.epoch(), "alarms": alarms, "nodes": nodes, "ranges": replicas, "moves": moves, "attempts": attempts}),
        text.as_deref().unwrap_or("Nothing is waiting: every node serves, no range moves, no attempt is stuck."),
    );
    Ok(())
}

fn node_trouble(name: &str, report: Option<&pb::ReportResponse>) -> Option<String> {
    let Some(report) = report else { return Some(format!("{name} does not answer")) };
    if report.stalled {
        return Some(format!("{name} refuses every call, because its disk has stalled or is full"));
    } else if !report.forked.is_empty() || report.ranges.iter().any(|replica| !replica.awaited.is_empty()) {
        return Some(format!("{name} is up, but waits; see the alarms"));
    } else if !report.serving {
        return Some(format!(
            "{name} is up but not serving: it is starting, stopping, having its disk checked or cut off from the system range"
        ));
    }
    let quiet =
        |peer: &pb::QuietPeer| format!("{} for {}", peer.name, roughly(Duration::from_millis(peer.quiet_ms)));
    let quiet = some_of(report.quiet.iter().map(quiet));
    (!quiet.is_empty()).then(|| format!("{name} has had no answer from {quiet}"))
}

fn range_trouble(map: &Map, range: &Range, reports: &Reports) -> Vec<String> {
    let id = range.id;
    let condition = |node: NodeId| {
        let replica = reports.get(&node)?.ranges.iter().find(|replica| replica.range == id.0)?;
        Some(replica.condition())
    };
    if map.is_lost(range) {
        return vec![format!("range {id} is being recovered; see `tessera status`")];
    }
    let mut trouble = vec![];
    let votes = |node| {
        matches!(
            condition(node),
            Some(pb::Condition::Current | pb::Condition::Behind | pb::Condition::Damaged)
        )
    };
    if let Some(generation) = range.generations().find(|generation| !generation.quorum(votes)) {
        let missing = generation.voters().into_iter().filter(|&node| !votes(node));
        let missing = some_of(missing.map(|node| name_of(map, node)));
        let mut replicas =
            reports.values().flat_map(|report| &report.ranges).filter(|replica| replica.range == id.0);
        let needs_word = |replica: &pb::RangeReport| {
            !replica.awaited.is_empty()
                || matches!(replica.condition(), pb::Condition::Halted | pb::Condition::Disputed)
        };
        let remedy = if replicas.any(needs_word) {
            "see the alarms"
        } else if map.archive().is_some() && map.version().has_recovery() && !range.is_system() {
            "it goes on when they are back; if their disks are gone, see `tessera range recover`"
        } else {
            "it goes on when they are back"
        };
        trouble.push(format!("range {id} has no majority without {missing}; {remedy}"));
    }
    for holder in range.holders().into_iter().filter(|&holder| !range.is_learner(holder)) {
        let state = match condition(holder) {
            Some(pb::Condition::Halted) => "has halted",
            Some(pb::Condition::Disputed) => "has halted, since its replicas differ",
            Some(pb::Condition::Unvouched) => "waits for its peers to vouch for its disk",
            Some(pb::Condition::Unfilled) => "needs a copy",
            Some(pb::Condition::Damaged) => {
                "has lost rows to a damaged disk or has a wrong one, and needs a copy"
            }
            Some(pb::Condition::Behind) => "is catching up",
            _ => continue,
        };
        trouble.push(format!("range {id} on {} {state}", name_of(map, holder)));
    }
    trouble
}

fn attempts(map: &Map, stuck: BTreeMap<NodeId, pb::StuckResponse>, args: &Args) -> Vec<Attempt> {
    let mut attempts = BTreeMap::<String, Attempt>::new();
    for (node, response) in stuck {
        for seen in response.attempts.into_iter().filter(|seen| args.range.is_none_or(|id| id == seen.range))
        {
            let attempt = attempts.entry(seen.attempt.clone()).or_default();
            attempt.attempt.clone_from(&seen.attempt);
            if let Ok(uuid) = uuid::Uuid::from_slice(&seen.uuid) {
                (attempt.home_key, attempt.uuid) = (Some(escape(&seen.home_key)), Some(uuid.to_string()));
                attempt.more_requests = MoreRequests::of(&seen);
            }
            attempt.age_ms = attempt.age_ms.max(seen.age_ms);
            attempt.keys.extend(seen.keys.iter().map(|key| escape(key)));
            let pb::StuckAttempt { range, waits_for, silent, .. } = seen;
            attempt.waits.push(Wait { node: name_of(map, node), range, waits_for, silent });
        }
    }
    let old = |attempt: &Attempt| Duration::from_millis(attempt.age_ms) >= args.older_than;
    let mut attempts: Vec<_> = attempts.into_values().filter(old).collect();
    attempts.sort_by_key(|attempt| std::cmp::Reverse(attempt.age_ms));
    attempts.truncate(args.limit);
    attempts
}

fn section(heading: &str, items: &[impl fmt::Display]) -> Option<String> {
    let lines: Vec<_> = items.iter().map(|item| format!("  {item}")).collect();
    (!lines.is_empty()).then(|| format!("{heading}\n{}", lines.join("\n")))
}

impl fmt::Display for Attempt {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let age = roughly(Duration::from_millis(self.age_ms));
        write!(f, "attempt {}, {age} old, on {}", self.attempt, some_of(&self.keys))?;
        if let Some((home_key, uuid)) = self.home_key.as_ref().zip(self.uuid.as_ref()) {
            write!(f, " (request {home_key} {uuid}{})", self.more_requests)?;
        }
        for Wait { node, range, waits_for, silent } in &self.waits {
            write!(f, "\n    range {range} on {node} waits for {waits_for}")?;
            if !silent.is_empty() {
                write!(f, "; no answer from {}", some_of(silent))?;
            }
        }
        Ok(())
    }
}
