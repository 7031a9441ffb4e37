//! What follows once an operator has accepted a report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use bytesize::ByteSize;
use futures_util::future::try_join_all;
use serde_json::json;
use tessera_api::{name_of, pb};
use tessera_archive::{Archive, Origin, Planned, Write};
use tessera_map::{Map, Nodes, Recovery, Stage};
use tessera_model::{Expiry, NodeId, RangeId, Span, Timestamp};
use tonic::Code;

use super::members::running;
use super::prepare::{Proposal, lacking};
use super::{PATIENCE, PAUSE, advance, kept, loss_of, on_archive};
use crate::backup::{time, wait_until_confirmed};
use crate::cluster::{self, Cluster, ask, ask_on, channel};
use crate::common::Common;
use crate::exit::{self, Exit};
use crate::output::{count, note};

/// So many pauses lie between two notes of a load's progress.
const PAUSES_PER_NOTE: u32 = 25;

pub async fn accept(cluster: &mut Cluster, archive: &Archive, hash: u128, common: &Common) -> Result<()> {
    cluster.make_current().await?;
    if recovery_of(&cluster.map, hash).is_none() {
        let proposal = kept(archive, hash).await?;
        publish(cluster, archive, hash, &proposal).await?;
        refound(cluster, archive, hash, &proposal).await?;
    }
    let recovery = recovery_of(&cluster.map, hash).expect("the change was just made");
    note("reading the new ranges");
    read_back(cluster, archive, &recovery).await?;
    note("waiting until the archive can restore the present");
    let restorable = wait_until_confirmed(cluster, false).await?;
    let end_of_ids = cluster.map.end_of_ids(&recovery);
    if recovery.has_lost_outcomes && end_of_ids > time::now() {
        note(format_args!(
            "warning: some client's clock ran ahead, so the recovered keys refuse ids from before {} as their home",
            time::show(end_of_ids)
        ));
    }
    let ranges = recovery.ranges.iter().flat_map(|(span, _)| cluster.map.ranges_over(span));
    let ranges = Vec::from_iter(ranges.map(|range| range.id));
    common.print(
        json!({"ranges": ranges, "at": recovery.at.to_string(), "restorable": restorable.to_string()}),
        format_args!(
            "Founded {} anew, and read from each. The archive can restore {}.",
            count(ranges.len(), "range"),
            time::show(restorable)
        ),
    );
    Ok(())
}

fn recovery_of(map: &Map, hash: u128) -> Option<Recovery> {
    map.recoveries().iter().find(|recovery| recovery.report == hash).cloned()
}

/// The map chooses one report, before any of its writes can reach a feed.
async fn publish(cluster: &mut Cluster, archive: &Archive, hash: u128, proposal: &Proposal) -> Result<()> {
    let loss = loss_of(&cluster.map)?;
    if let Some(other) = loss.accepted.filter(|&other| other != hash) {
        return Err(Exit::Refused.because(format!("report {other:032x} has been accepted; finish that one")));
    } else if loss.accepted.is_none() {
        if loss.since != proposal.since || lacking(archive, &cluster.map, &loss).await?.1 != proposal.lost {
            return Err(Exit::Refused.because("that report is out of date; write a new one with --lost"));
        }
        founders(&cluster.map, &running(cluster).await?)?;
        note("accepting the report");
        let is_accepted = |map: &Map| map.loss().is_some_and(|loss| loss.accepted == Some(hash));
        advance(cluster, Stage::Accept(loss.since, hash), is_accepted).await?;
    }
    exit::note_change();
    note(format_args!("adding {} to the archive", count(proposal.draft.writes.len(), "write")));
    let origin = Origin { writer: NodeId(0), epoch: proposal.since, map_hash: 0 };
    let regions =
        proposal.lost.iter().cloned().map(|it| tessera_archive::Region { span: it.span, times: it.times });
    let writes = proposal.draft.writes.iter().cloned().map(|(version, cell, row)| Write {
        version,
        cell,
        expiry: row.as_ref().map_or(Expiry::NEVER, |row| row.expiry),
        value: row.map(|row| row.value),
    });
    let (regions, writes) = (Vec::from_iter(regions), Vec::from_iter(writes));
    let has_lost_outcomes = proposal.draft.has_lost_outcomes();
    let archive = &archive
        .writing(tessera_archive::Format::of_cluster(cluster.map.version().has_second_archive_format()));
    let (early_ids, map, at) = (cluster.map.end_of_early_ids(), cluster.map.clone(), proposal.at);
    on_archive(archive, move |archive| {
        tessera_node::store_calendar(archive, &map, at)?;
        if has_lost_outcomes {
            archive.note_lost_ids(&regions, early_ids)?;
        }
        archive.put_recovered(origin, &regions, &writes, has_lost_outcomes)
    })
    .await
}

pub fn founders(map: &Map, running: &BTreeSet<NodeId>) -> Result<Vec<(RangeId, Nodes)>> {
    let too_few = "fewer than three nodes answer that could take the ranges; add nodes or cancel a drain, and run this again";
    map.founders(|node| running.contains(&node)).ok_or_else(|| Exit::Refused.because(too_few))
}

async fn refound(cluster: &mut Cluster, archive: &Archive, hash: u128, proposal: &Proposal) -> Result<()> {
    let founders = founders(&cluster.map, &running(cluster).await?)?;
    let spans = cluster.map.lost_ranges().map(|range| range.span.clone());
    load(cluster, archive, proposal.at, spans.zip(founders.iter().map(|(_, set)| set.clone())).collect())
        .await?;
    note("founding the ranges");
    let has_lost_outcomes = proposal.draft.has_lost_outcomes();
    let stage = Stage::Refound { report: hash, at: proposal.at, has_lost_outcomes, founders };
    advance(cluster, stage, |map| recovery_of(map, hash).is_some()).await
}

/// Has the nodes load those spans of the cut, which must be in order.
async fn load(cluster: &Cluster, archive: &Archive, at: Timestamp, sets: Vec<(Span, Nodes)>) -> Result<()> {
    note(format_args!("loading {} from the archive", count(sets.len(), "range")));
    let spans = Vec::from_iter(sets.iter().map(|(span, _)| span.clone()));
    let plans = on_archive(archive, move |archive| archive.plan(&spans, at)).await?;
    let mut orders = BTreeMap::<_, Vec<_>>::new();
    for ((span, set), Planned { note, .. }) in sets.iter().zip(&plans) {
        let [start, end, plan] =
            [&*span.start, &span.end, &note.hash.to_be_bytes()].map(Bytes::copy_from_slice);
        // A member may still need the files of a copy that it has installed, so each order has new ids.
        let range = pb::RangeToLoad { start, end, plan, fingerprint: fastrand::u64(..) };
        set.iter().for_each(|&node| orders.entry(node).or_default().push(range.clone()));
    }
    let map = &cluster.map;
    let request = |ranges| pb::LoadRequest {
        url: map.archive().map(|archive| archive.destination.url.clone()).unwrap_or_default(),
        source: map.cluster().0,
        at: at.0,
        horizon: plans.iter().map(|plan| plan.horizon.0).max().unwrap_or_default(),
        development: map.settings().development,
        cluster_version: map.version().number(),
        gone_until: 0,
        ranges,
    };
    try_join_all(orders.into_iter().map(|(node, ranges)| follow(cluster, node, request(ranges))))
        .await
        .map(drop)
}

async fn follow(cluster: &Cluster, node: NodeId, request: pb::LoadRequest) -> Result<()> {
    let (name, member) =
        (name_of(&cluster.map, node), cluster.map.member(node).expect("a founder is a member"));
    let (channel, mut heard_at) = (channel(&cluster.address_of(member))?, Instant::now());
    for round in 1.. {
        let call = async |admin: &mut cluster::Admin| {
            cluster::require_epoch(admin, 0, cluster.map.epoch()).await?;
            admin.load(request.clone()).await
        };
        match ask_on(channel.clone(), cluster::PATIENCE, call).await {
            Ok(status) if status.ranges == request.ranges.len() as u64 => break,
            Ok(status) => {
                heard_at = Instant::now();
                if round % PAUSES_PER_NOTE == 0 {
                    note(format_args!("{name} has loaded {}", ByteSize(status.bytes)));
                }
            }
            Err(status)
                if [Code::Unavailable, Code::DeadlineExceeded].contains(&status.code())
                    && heard_at.elapsed() < PATIENCE => {}
            Err(status) => {
                let reason = status.message();
                return Err(Exit::Unreachable
                    .because(format!("{name} cannot load its ranges: {reason}; run this again")));
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
    Ok(())
}

/// Returns once a majority of each range has read the same first rows. A founder that has restarted since its load takes a copy,
/// unless all have: then they load again.
async fn read_back(cluster: &mut Cluster, archive: &Archive, recovery: &Recovery) -> Result<()> {
    for (span, first) in &recovery.ranges {
        let (mut began, mut has_reloaded) = (Instant::now(), false);
        while let Err(reason) = read(cluster, span).await {
            let range = cluster.map.range_of(&span.start).clone();
            let reports = cluster.reports(|node| range.replicas().contains(&node)).await;
            let mut replicas =
                reports.values().flat_map(|it| &it.ranges).filter(|it| it.range == range.id.0).peekable();
            let is_empty = replicas.peek().is_some()
                && replicas.all(|it| it.condition() == pb::Condition::Unfilled)
                && range.generation(*first).is_some();
            if is_empty && !std::mem::replace(&mut has_reloaded, true) {
                let present = reports.keys().copied().collect();
                load(cluster, archive, recovery.at, vec![(span.clone(), present)]).await?;
                began = Instant::now();
            } else if began.elapsed() > PATIENCE {
                let advice = "see `tessera status`, and run this again";
                return Err(Exit::Unreachable
                    .because(format!("range {} cannot be read yet ({reason}); {advice}", range.id)));
            }
            cluster.follow().await;
        }
    }
    Ok(())
}

async fn read(cluster: &Cluster, span: &Span) -> Result<(), String> {
    let replicas = cluster.map.range_of(&span.start).replicas();
    let asked =
        fastrand::choice(replicas).and_then(|&node| cluster.map.member(node)).ok_or("it has no replica")?;
    let request = pb::CompareRequest { start: span.start.to_vec().into(), end: span.end.to_vec().into() };
    let page =
        ask(&cluster.address_of(asked), cluster::PATIENCE, async |admin| admin.compare(request).await).await;
    let page = page.map_err(|status| status.message().to_string())?;
    let sound = page.replicas.iter().filter(|replica| replica.finding() == pb::Finding::Sound).count();
    (2 * sound > replicas.len()).then_some(()).ok_or_else(|| "too few replicas have its rows".into())
}
