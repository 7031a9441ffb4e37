//! Whether a node that leaves may have the last copy of writes that the archive lacks.
//!
//! A node keeps its unshipped writes when their ranges leave it. One that answers says whether it has any. For a silent one,
//! the archive and the others' logs must have every write between them.

use std::time::{Duration, Instant};

use anyhow::Result;
use tessera_api::pb;
use tessera_console::ArchiveHealth;
use tessera_model::{Key, NodeId, Span, Timestamp};
use tessera_protocol::backup::{Region, Regions};
use tonic::Code;

use super::health::failures;
use crate::alarms::needing;
use crate::cluster::{Cluster, PATIENCE, ask, ask_each};
use crate::exit::Exit;
use crate::output::note;

/// For a node that reads the archive's indexes. So many are asked in turn.
const READER_PATIENCE: Duration = Duration::from_secs(20);
const READERS_MAX: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Risk {
    None,
    HasLeftovers,
    /// Some writes were found nowhere else.
    Unaccounted,
    /// Some nodes' release cannot tell what they have.
    Unknown,
}

/// Gives the nodes a few ticks to ship. A node that `is_drained` must ship all that it has.
async fn assess(cluster: &Cluster, name: &str, is_drained: bool) -> Result<Risk> {
    let Some((member, archive)) = cluster.map.member_named(name).zip(cluster.map.archive()) else {
        return Ok(Risk::None);
    };
    let deadline = Instant::now() + archive.destination.tick * 3 + Duration::from_secs(5);
    loop {
        let report = cluster.reports(|node| is_drained && node == member.id).await.remove(&member.id);
        let is_late = Instant::now() >= deadline;
        let risk = match report.filter(|report| !report.candidate).map(|report| report.archive) {
            Some(Some(archive)) if archive.has_leftovers => Risk::HasLeftovers,
            Some(Some(_)) => Risk::None,
            // It is starting, and will tell soon.
            Some(None) if !is_late => Risk::Unaccounted,
            _ => risk_without(cluster, &[member.id]).await?,
        };
        if matches!(risk, Risk::None | Risk::Unknown) || is_late {
            return Ok(risk);
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

/// Whether the archive and the other nodes' logs lack writes that these nodes may have.
pub async fn may_have_last_copy(cluster: &Cluster, nodes: &[NodeId]) -> Result<bool> {
    Ok(!nodes.is_empty() && risk_without(cluster, nodes).await? == Risk::Unaccounted)
}

async fn risk_without(cluster: &Cluster, leavers: &[NodeId]) -> Result<Risk> {
    let others = cluster.present().filter(|member| !leavers.contains(&member.id));
    let mut others = Vec::from_iter(others.map(|member| &member.profile.client_address));
    fastrand::shuffle(&mut others);
    let request = pb::FindWritesRequest { owed_by: None };
    let answers = ask_each(&others, PATIENCE, async |admin| admin.find_writes(request).await).await;
    let (mut archived, mut logged, mut readers) = (vec![], vec![], vec![]);
    for (address, answer) in others.iter().zip(answers) {
        match answer {
            Ok(found) => {
                archived.extend(found.archived);
                logged.extend(found.logged);
                readers.push(address);
            }
            Err(status) if status.code() == Code::Unimplemented => return Ok(Risk::Unknown),
            Err(status) if status.code() == Code::PermissionDenied => {
                return Err(Exit::Denied.because(status.message()));
            }
            Err(_) => {}
        }
    }
    let (archived, logged) = (regions_of(&archived), regions_of(&logged));
    let judge = |wanted: Regions| {
        if wanted.without(&archived).without(&logged).is_empty() { Risk::None } else { Risk::Unaccounted }
    };
    for address in readers.iter().take(READERS_MAX) {
        if let Some(lacking) = read_lacking(address, leavers).await {
            return Ok(judge(lacking));
        }
    }
    // Without the archive, the logs must go on from what their nodes know to be there. Older writes could be missing
    // only if several holders were.
    let onwards = |Region { span, times }| Region { span, times: times.start..Timestamp::MAX };
    let wanted = Regions::from_iter(archived.iter().map(onwards));
    let is_known =
        leavers.len() == 1 && readers.len() == others.len() && wanted.latest(&Span::data()).is_some();
    Ok(if is_known { judge(wanted) } else { Risk::Unaccounted })
}

async fn read_lacking(address: &str, debtors: &[NodeId]) -> Option<Regions> {
    let mut lacking = vec![];
    for debtor in debtors {
        let request = pb::FindWritesRequest { owed_by: Some(debtor.0) };
        lacking.extend(
            ask(address, READER_PATIENCE, async |admin| admin.find_writes(request).await).await.ok()?.lacking,
        );
    }
    Some(regions_of(&lacking))
}

fn regions_of(regions: &[pb::Region]) -> Regions {
    let region = |it: &pb::Region| Region {
        span: Span { start: Key::new(&it.start), end: Key::new(&it.end) },
        times: Timestamp(it.from)..Timestamp(it.to),
    };
    regions.iter().map(region).collect()
}

pub async fn check_removal(cluster: &Cluster, name: &str, force: bool) -> Result<()> {
    let why = match assess(cluster, name, true).await? {
        Risk::HasLeftovers if !force => {
            "has unshipped writes, and may have their last copy; try again once it can write to the archive"
        }
        Risk::Unaccounted if !force => {
            "does not answer, and may have the last copy of unshipped writes; let it run until it has shipped them"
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
    if assess(cluster, name, false).await? != Risk::Unaccounted
        || needing(&cluster.map, &cluster.reports(|_| true).await, cluster.node(name)?.id).is_some()
    {
        return Ok(());
    }
    Err(Exit::Refused.because(format!(
        "the disk of {name} may have the last copy of unshipped writes; let it ship them, or accept a gap in the archive with --force"
    )))
}

pub async fn warn_of_unshipped_writes(cluster: &Cluster, name: &str) {
    warn(cluster, name, assess(cluster, name, true).await.unwrap_or(Risk::Unknown)).await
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
