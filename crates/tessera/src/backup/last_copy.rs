//! Whether a node that leaves may have the last copy of writes that the archive lacks.
//!
//! A node keeps its unshipped writes when their ranges leave it. One that answers says whether it has any. For a silent one,
//! the archive and the others' logs must have every write between them.

use std::time::{Duration, Instant};

use anyhow::Result;
use tessera_api::{name_of, pb};
use tessera_console::ArchiveHealth;
use tessera_map::Map;
use tessera_model::{Key, NodeId, Span, Timestamp};
use tessera_protocol::backup::{Region, Regions};
use tonic::Code;

use super::health::failures;
use crate::alarms::needing;
use crate::cluster::{Cluster, PATIENCE, ask, ask_each};
use crate::exit::Exit;
use crate::output::{note, some_of};

/// For a node that reads the archive's indexes. So many are asked in turn.
const READER_PATIENCE: Duration = Duration::from_secs(20);
const READERS_MAX: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Risk {
    None,
    HasLeftovers,
    /// Some writes were found nowhere else.
    Unaccounted,
    /// No node's release can tell.
    Unknown,
}

/// Which logs count. Another command may be counting on a leaver that answers, so that one must not count on other leavers.
#[derive(Clone, Copy, PartialEq)]
enum Logs {
    OfAll,
    OfHolders,
}

/// Gives the nodes a few ticks to ship. One that `is_drained` must ship all that it has.
async fn assess(cluster: &Cluster, leavers: &[NodeId], is_drained: bool) -> Result<Risk> {
    let Some(archive) = cluster.map.archive().filter(|_| !leavers.is_empty()) else {
        return Ok(Risk::None);
    };
    let (deadline, mut now) = (Instant::now() + archive.destination.tick * 3 + Duration::from_secs(5), None);
    loop {
        let reports = cluster.reports(|node| leavers.contains(&node)).await;
        let report = reports.into_values().find(|report| !report.candidate);
        let logs = if report.is_some() { Logs::OfHolders } else { Logs::OfAll };
        let is_late = Instant::now() >= deadline;
        let risk = match report.filter(|_| is_drained).map(|report| report.archive) {
            Some(Some(archive)) if archive.has_leftovers => Risk::HasLeftovers,
            // One that has missed its drain cannot tell.
            Some(Some(archive)) if archive.spans.is_empty() => Risk::None,
            // It is starting, and will tell soon.
            Some(None) if !is_late => Risk::Unaccounted,
            _ => risk_without(cluster, leavers, logs, &mut now).await?,
        };
        if matches!(risk, Risk::None | Risk::Unknown) || is_late {
            return Ok(risk);
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

async fn assess_drained(cluster: &Cluster, name: &str) -> Result<Risk> {
    assess(cluster, cluster.map.member_named(name).map(|member| member.id).as_slice(), true).await
}

/// Whether the archive and the other nodes' logs lack writes that these nodes may have by that time.
pub async fn may_have_last_copy(cluster: &Cluster, nodes: &[NodeId], now: Timestamp) -> Result<bool> {
    Ok(!nodes.is_empty()
        && risk_without(cluster, nodes, Logs::OfAll, &mut Some(now)).await? == Risk::Unaccounted)
}

/// A node of release 0.8.0 cannot tell what its log has. So beside one, all writes up to `now` must be found without it.
async fn risk_without(
    cluster: &Cluster,
    leavers: &[NodeId],
    logs: Logs,
    now: &mut Option<Timestamp>,
) -> Result<Risk> {
    let others = cluster.present().filter(|member| !leavers.contains(&member.id));
    let mut others = Vec::from_iter(others);
    fastrand::shuffle(&mut others);
    let debtors = Vec::from_iter(leavers.iter().map(|node| node.0));
    let request = |reads_archive| pb::FindWritesRequest { debtors: debtors.clone(), reads_archive };
    let addresses = others.iter().map(|member| &member.profile.client_address);
    let answers = ask_each(addresses, PATIENCE, async |admin| admin.find_writes(request(false)).await).await;
    let (mut all, mut readers, mut has_old_nodes) = (vec![], vec![], false);
    for (member, answer) in others.iter().zip(answers) {
        match answer {
            Ok(found) => {
                all.push((member.id, found));
                readers.push(&member.profile.client_address);
            }
            Err(status) if status.code() == Code::Unimplemented => has_old_nodes = true,
            Err(status) if status.code() == Code::PermissionDenied => {
                return Err(Exit::Denied.because(status.message()));
            }
            Err(_) => {}
        }
    }
    let mut kept = kept_by(&all, logs, &cluster.map);
    if has_old_nodes {
        let Some(address) = readers.first() else { return Ok(Risk::Unknown) };
        if now.is_none() {
            let cut = ask(address, PATIENCE, async |admin| admin.cut_now(pb::CutNowRequest {}).await).await;
            *now = cut.ok().map(|cut| Timestamp(cut.at));
        }
        now.inspect(|&now| kept.add(&Region { span: Span::data(), times: now..Timestamp::MAX }));
    }
    let is_safe = |found: &pb::FindWritesResponse| regions_of(&found.lacking).without(&kept).is_empty();
    if all.iter().any(|(_, found)| is_safe(found)) {
        return Ok(Risk::None);
    }
    for address in readers.iter().take(READERS_MAX) {
        if let Ok(found) =
            ask(address, READER_PATIENCE, async |admin| admin.find_writes(request(true)).await).await
        {
            return Ok(if is_safe(&found) { Risk::None } else { Risk::Unaccounted });
        }
    }
    Ok(Risk::Unaccounted)
}

/// A replica that lags may take a copy, and never log what it expects. So that counts only for times that no log has whole yet,
/// and only from a node whose map is this new.
fn kept_by(all: &[(NodeId, pb::FindWritesResponse)], logs: Logs, map: &Map) -> Regions {
    let mut secured = Regions::default();
    for (node, found) in all {
        let held = map
            .held_by(*node)
            .map(|range| Region { span: range.span.clone(), times: Timestamp(0)..Timestamp::MAX });
        let logged = regions_of(&found.secured);
        let ignored =
            if logs == Logs::OfHolders { logged.without(&held.collect()) } else { Regions::default() };
        logged.without(&ignored).iter().for_each(|region| secured.add(&region));
    }
    let past = secured.iter().map(|Region { span, times }| Region { span, times: Timestamp(0)..times.end });
    let current = all.iter().map(|(_, found)| found).filter(|found| found.epoch >= map.epoch().0);
    let expected = regions_of(current.flat_map(|found| &found.expected)).without(&past.collect());
    secured.iter().chain(expected.iter()).collect()
}

fn regions_of<'a>(regions: impl IntoIterator<Item = &'a pb::Region>) -> Regions {
    let region = |it: &pb::Region| Region {
        span: Span { start: Key::new(&it.start), end: Key::new(&it.end) },
        times: Timestamp(it.from)..Timestamp(it.to),
    };
    regions.into_iter().map(region).collect()
}

pub async fn check_removal(cluster: &Cluster, name: &str, force: bool) -> Result<()> {
    let why = match assess_drained(cluster, name).await? {
        Risk::HasLeftovers if !force => {
            "has unshipped writes, and may have their last copy; try again once it can write to the archive"
        }
        Risk::Unaccounted if !force => {
            "is silent or cut off, and may have the last copy of unshipped writes; let it run until it has shipped them"
        }
        risk => {
            warn(cluster, name, risk).await;
            return Ok(());
        }
    };
    Err(Exit::Refused.because(format!("{name} {why}, or accept a gap in the archive with --force")))
}

/// It is silent if a range needs the disk. That has a refusal of its own, which `--force` would overrule too.
pub async fn check_disowning(cluster: &Cluster, name: &str) -> Result<()> {
    let node = cluster.node(name)?.id;
    match check_loss(cluster, &[node]).await {
        Err(_) if needing(&cluster.map, &cluster.reports(|_| true).await, node).is_some() => Ok(()),
        checked => checked,
    }
}

/// Refuses unless the archive can do without these members' disks.
pub async fn check_loss(cluster: &Cluster, nodes: &[NodeId]) -> Result<()> {
    if assess(cluster, nodes, false).await? != Risk::Unaccounted {
        return Ok(());
    }
    Err(Exit::Refused.because(format!(
        "the disk of {} may have the last copy of unshipped writes; let it ship them, or accept a gap in the archive with --force",
        some_of(nodes.iter().map(|&node| name_of(&cluster.map, node)))
    )))
}

pub async fn warn_of_unshipped_writes(cluster: &Cluster, name: &str) {
    warn(cluster, name, assess_drained(cluster, name).await.unwrap_or(Risk::Unknown)).await
}

/// A node of an older build tells only whether its last try has failed.
async fn warn(cluster: &Cluster, name: &str, risk: Risk) {
    let Some(member) = cluster.map.member_named(name).filter(|_| cluster.map.archive().is_some()) else {
        return;
    };
    if let Risk::Unaccounted | Risk::Unknown = risk {
        return note(format_args!(
            "warning: {name} does not answer, and may have unshipped writes; keep its data folder until \
             `tessera backup verify` finds no gap"
        ));
    }
    let leftovers = (risk == Risk::HasLeftovers).then(|| format!("{name} has unshipped writes"));
    let reports = cluster.reports(|node| node == member.id).await;
    if let Some(words) =
        ArchiveHealth::of(&cluster.map, reports.values()).as_ref().and_then(failures).or(leftovers)
    {
        note(format_args!(
            "warning: {words}. It may have the last copy of writes that the archive lacks, which then has a gap once {name} is gone"
        ));
    }
}
