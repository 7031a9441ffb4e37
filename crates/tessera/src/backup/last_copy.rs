//! Whether a node that leaves may have the last copy of writes that the archive lacks.
//!
//! A node keeps its unshipped writes when their ranges leave it. One that answers says whether it has any. For a silent one,
//! the archive and the others' logs must have every write between them.

use std::time::{Duration, Instant};

use anyhow::Result;
use tessera_api::{name_of, pb};
use tessera_console::ArchiveHealth;
use tessera_map::{Map, Refusal};
use tessera_model::{Key, NodeId, Span, Timestamp};
use tessera_protocol::backup::{Region, Regions};
use tonic::Code;

use super::health::failures;
use crate::alarms::needing;
use crate::certificate;
use crate::cluster::{Cluster, Keepers, PATIENCE, ask, ask_each, map_after_a_read};
use crate::exit::Exit;
use crate::output::{note, some_of};

/// For a node that reads the archive's indexes. So many are asked in turn.
const READER_PATIENCE: Duration = Duration::from_secs(20);
const READERS_MAX: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Risk {
    None,
    /// All is in the archive or in the others' logs.
    Covered,
    HasLeftovers,
    /// Some writes were found nowhere else.
    Unaccounted,
}

impl Risk {
    fn keepers(self, cluster: &Cluster, leavers: &[NodeId]) -> Keepers {
        if self == Self::Covered { Keepers::all_but(cluster, leavers) } else { Keepers::default() }
    }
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
    let deadline = Instant::now() + archive.destination.tick * 3 + Duration::from_secs(5);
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
            _ => risk_without(cluster, leavers, logs, None).await?,
        };
        if matches!(risk, Risk::None | Risk::Covered) || is_late {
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
    Ok(!nodes.is_empty() && risk_without(cluster, nodes, Logs::OfAll, Some(now)).await? != Risk::Covered)
}

/// Writes from `now` on do not count.
async fn risk_without(
    cluster: &Cluster,
    leavers: &[NodeId],
    logs: Logs,
    now: Option<Timestamp>,
) -> Result<Risk> {
    let others = cluster.present().filter(|member| !leavers.contains(&member.id));
    let mut others = Vec::from_iter(others);
    fastrand::shuffle(&mut others);
    let debtors = Vec::from_iter(leavers.iter().map(|node| node.0));
    let request = |reads_archive| pb::FindWritesRequest { debtors: debtors.clone(), reads_archive };
    let addresses = others.iter().map(|member| &member.profile.client_address);
    let answers = ask_each(addresses, PATIENCE, async |admin| admin.find_writes(request(false)).await).await;
    let (mut all, mut readers) = (vec![], vec![]);
    for (member, answer) in others.iter().zip(answers) {
        match answer {
            Ok(found) => {
                all.push((member.id, found));
                readers.push(&member.profile.client_address);
            }
            Err(status) if status.code() == Code::PermissionDenied => {
                return Err(Exit::Denied.because(status.message()));
            }
            Err(_) => {}
        }
    }
    if certificate::tls().is_some() {
        drop_those_cut_off(&mut all, &cluster.map).await;
    }
    let mut kept = kept_by(&all, logs, &cluster.map);
    now.inspect(|&now| kept.add(&Region { span: Span::data(), times: now..Timestamp::MAX }));
    let is_safe = |found: &pb::FindWritesResponse| regions_of(&found.lacking).without(&kept).is_empty();
    if all.iter().any(|(_, found)| is_safe(found)) {
        return Ok(Risk::Covered);
    }
    for address in readers.iter().take(READERS_MAX) {
        if let Ok(found) =
            ask(address, READER_PATIENCE, async |admin| admin.find_writes(request(true)).await).await
        {
            return Ok(if is_safe(&found) { Risk::Covered } else { Risk::Unaccounted });
        }
    }
    Ok(Risk::Unaccounted)
}

/// A replica that lags may take a copy, and never log what it expects. So that counts only for times that no log has whole yet,
/// and only from a node whose map is this new.
fn kept_by(all: &[(NodeId, pb::FindWritesResponse)], logs: Logs, map: &Map) -> Regions {
    let mut secured = Regions::default();
    for (node, found) in all {
        let logged = regions_of(&found.secured);
        let ignored =
            if logs == Logs::OfHolders { logged.without(&held_by(map, *node)) } else { Regions::default() };
        logged.without(&ignored).iter().for_each(|region| secured.add(&region));
    }
    let past = secured.iter().map(|Region { span, times }| Region { span, times: Timestamp(0)..times.end });
    let current = all.iter().map(|(_, found)| found).filter(|found| found.epoch >= map.epoch().0);
    let expected = regions_of(current.flat_map(|found| &found.expected)).without(&past.collect());
    secured.iter().chain(expected.iter()).collect()
}

/// Under TLS, a node that is cut off may void the logs of its former ranges when it hears of the removal.
async fn drop_those_cut_off(all: &mut Vec<(NodeId, pb::FindWritesResponse)>, map: &Map) {
    let former_holders = Vec::from_iter(
        all.iter()
            .filter(|(node, found)| !regions_of(&found.secured).without(&held_by(map, *node)).is_empty())
            .filter_map(|(node, _)| map.member(*node)),
    );
    let addresses = former_holders.iter().map(|member| &member.profile.client_address);
    for (member, answer) in former_holders.iter().zip(ask_each(addresses, PATIENCE, map_after_a_read).await) {
        if answer.is_err() {
            all.retain(|(node, _)| *node != member.id);
        }
    }
}

fn held_by(map: &Map, node: NodeId) -> Regions {
    let region = |span: &Span| Region { span: span.clone(), times: Timestamp(0)..Timestamp::MAX };
    map.held_by(node).map(|range| region(&range.span)).collect()
}

fn regions_of<'a>(regions: impl IntoIterator<Item = &'a pb::Region>) -> Regions {
    let region = |it: &pb::Region| Region {
        span: Span { start: Key::new(&it.start), end: Key::new(&it.end) },
        times: Timestamp(it.from)..Timestamp(it.to),
    };
    regions.into_iter().map(region).collect()
}

pub async fn check_removal(cluster: &Cluster, name: &str, force: bool) -> Result<Keepers> {
    let why = match assess_drained(cluster, name).await? {
        Risk::HasLeftovers if !force => {
            "has unshipped writes, and may have their last copy; try again once it can write to the archive"
        }
        Risk::Unaccounted if !force => {
            "is silent or cut off, and may have the last copy of unshipped writes; let it run until it has shipped them"
        }
        risk => {
            warn(cluster, name, risk).await;
            let leaver = cluster.map.member_named(name).map(|member| member.id);
            return Ok(if force { Keepers::default() } else { risk.keepers(cluster, leaver.as_slice()) });
        }
    };
    Err(Exit::Refused.because(format!("{name} {why}, or accept a gap in the archive with --force")))
}

/// If a range needs the disk too, the refusal says that instead, since `--force` would overrule both.
pub async fn check_disowning(cluster: &Cluster, node: NodeId) -> Result<Keepers> {
    let checked = check_loss(cluster, &[node]).await;
    if checked.as_ref().is_err_and(|error| Exit::of(error) == Some(Exit::Refused))
        && let Some(range) = needing(&cluster.map, &cluster.reports(|_| true).await, node)
    {
        return Err(Exit::Refused.because(Refusal::Needed(range, name_of(&cluster.map, node))));
    }
    checked
}

/// Refuses unless the archive can do without these members' disks.
pub async fn check_loss(cluster: &Cluster, nodes: &[NodeId]) -> Result<Keepers> {
    let risk = assess(cluster, nodes, false).await?;
    let names = some_of(nodes.iter().map(|&node| name_of(&cluster.map, node)));
    if risk != Risk::Unaccounted {
        return Ok(risk.keepers(cluster, nodes));
    }
    Err(Exit::Refused.because(format!(
        "the disk of {names} may have the last copy of unshipped writes; let it ship them, or accept a gap in the archive with --force"
    )))
}

pub async fn warn_of_unshipped_writes(cluster: &Cluster, name: &str) {
    warn(cluster, name, assess_drained(cluster, name).await.unwrap_or(Risk::Unaccounted)).await
}

async fn warn(cluster: &Cluster, name: &str, risk: Risk) {
    let Some(member) = cluster.map.member_named(name).filter(|_| cluster.map.archive().is_some()) else {
        return;
    };
    if risk == Risk::Unaccounted {
        return note(format_args!(
            "warning: {name} does not answer, and may have unshipped writes; keep its data folder until \
             `tessera backup verify` finds no gap"
        ));
    }
    let reports = cluster.reports(|node| node == member.id).await;
    let leftovers = (risk == Risk::HasLeftovers).then(|| format!("{name} has unshipped writes"));
    if let Some(words) =
        ArchiveHealth::of(&cluster.map, reports.values()).as_ref().and_then(failures).or(leftovers)
    {
        note(format_args!(
            "warning: {words}. It may have the last copy of writes that the archive lacks, which then has a gap once {name} is gone"
        ));
    }
}
