//! `tessera purge`: the values that a prefix no longer has leave every node's files.
//!
//! ```text
//! 1  the replicas of its ranges are compared, which shows that each has applied the deletions
//! 2  every node has a map as new as that of step 1, so it has dropped the rows that it no longer holds,
//!    and forgets the attempts that it knows, so none can pass an old value on
//! 3  if one of those ranges was moving, all that is done again, since a copy may carry old values too
//! 4  every node rewrites its files, as any may have held the rows or a transaction that wrote them
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde_json::json;
use tessera_access::Privilege;
use tessera_api::pb;
use tessera_map::{Map, Member, Range};
use tessera_model::{Epoch, NodeId, Span};

use crate::certificate;
use crate::check::walk::{Checked, walk};
use crate::cluster::{CALLS_AT_ONCE, Cluster, PATIENCE, ask, ask_each, require_epoch};
use crate::common::Common;
use crate::exit::Exit;
use crate::output::{count, escape, note, unescape};

/// Take the deleted and overwritten values under a prefix out of every node's files
///
/// It deletes no row, so delete them first. The cluster serves meanwhile, but every node flushes its store and compacts some
/// of it. Whatever could not be purged is named, and the exit code is then 10. The command may be repeated.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tessera delete acct/7/profile\n  tessera purge --prefix acct/7/")]
pub struct Args {
    /// The keys begin with this; '' is every key
    #[arg(long, value_parser = unescape)]
    prefix: Bytes,
    /// How long to wait for any one thing, such as a move or the archive. A node has twice as long for all its work
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

/// What may still hold the values, in words.
type Left = BTreeSet<String>;

pub async fn run(Args { prefix, timeout }: Args, common: &Common) -> Result<()> {
    certificate::require(Privilege::Administer)?;
    let span = Span::of_prefix(&prefix);
    if !Span::data().contains(&span.start) {
        return Err(Exit::Invalid.because("no client's key begins with that prefix"));
    }
    let cluster = &mut Cluster::newest(&common.addr).await?;
    let patience_ms = timeout.as_millis().try_into().unwrap_or(u32::MAX);
    let request = pb::PurgeRequest { prefix, patience_ms, ..Default::default() };
    let began = Instant::now();
    let mut left = loop {
        let compared = walk(cluster, |range| range.span.overlaps(&span)).await?;
        let mut left =
            ask_all(cluster.map.epoch(), cluster.present().map(|member| (member, request.clone()))).await;
        left.extend(compared.iter().flat_map(unproven));
        left.extend(
            cluster
                .make_current()
                .await
                .err()
                .map(|doubt| format!("newer members and copies, since {doubt}")),
        );
        match compared.iter().find(|checked| !has_rested(&cluster.map, &checked.range)) {
            None => break left,
            Some(moving) if began.elapsed() < timeout => {
                note(format_args!("waiting for range {} to rest", moving.range.id))
            }
            Some(moving) => {
                left.insert(format!("the copies of range {}, which is moving", moving.range.id));
                break left;
            }
        }
        while began.elapsed() < timeout && cluster.map.ranges_over(&span).any(|it| it.step().is_some()) {
            cluster.follow().await;
        }
    };

    // A zone at a time, so that each range keeps a majority whose disks are not busy with this.
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    cluster.present().for_each(|member| zones.entry(&member.profile.zone).or_default().push(member));
    for (zone, members) in zones {
        note(format_args!("rewriting the files of {} in zone {zone}", count(members.len(), "node")));
        let needed = needed_backlogs(cluster).await;
        let order = |node| pb::PurgeRequest {
            rewrite: true,
            keep_backlog: needed.contains(&node),
            ..request.clone()
        };
        left.extend(
            ask_all(cluster.map.epoch(), members.into_iter().map(|member| (member, order(member.id)))).await,
        );
    }
    let lost = cluster.map.members().filter(|member| !cluster.map.is_present(member.id));
    left.extend(lost.map(|member| format!("{}: the disk that it has lost", member.profile.name)));
    report(&cluster.map, &escape(&request.prefix), &left, common)
}

fn unproven(checked: &Checked) -> impl Iterator<Item = String> {
    let replicas = checked.replicas.values().filter(|replica| replica.finding != pb::Finding::Sound);
    replicas.map(|it| {
        format!("{}: its replica of range {} may not have the deletions", it.name, checked.range.id)
    })
}

fn has_rested(map: &Map, earlier: &Range) -> bool {
    let generations = |range: &Range| Vec::from_iter(range.generations().map(|generation| generation.id));
    let is_same = |now: &Range| now.step().is_none() && generations(now) == generations(earlier);
    earlier.step().is_none() && map.range(earlier.id).is_some_and(|now| is_same(now))
}

/// The nodes that share a range with a replica that is silent or has to catch up.
async fn needed_backlogs(cluster: &Cluster) -> BTreeSet<NodeId> {
    let addresses = cluster.present().map(|member| &member.profile.client_address);
    let reports =
        ask_each(addresses, PATIENCE, async |admin| admin.report(pb::ReportRequest::default()).await);
    let mut current = BTreeSet::new();
    for report in reports.await.into_iter().flatten() {
        let replicas = report.ranges.iter().filter(|it| it.condition() == pb::Condition::Current);
        current.extend(replicas.map(|replica| (replica.range, report.member)));
    }
    let lags = |range: &Range| range.holders().iter().any(|node| !current.contains(&(range.id.0, node.0)));
    cluster.map.ranges().filter(|range| lags(range)).flat_map(|range| range.holders()).collect()
}

async fn ask_all(epoch: Epoch, orders: impl Iterator<Item = (&Member, pb::PurgeRequest)>) -> Left {
    let calls = stream::iter(orders).map(async |(member, request)| {
        let limit = PATIENCE + 2 * Duration::from_millis(request.patience_ms.into());
        let (name, address) = (&member.profile.name, &member.profile.client_address);
        // This also spares a frozen node the long limit.
        let answer = match ask(address, PATIENCE, async |admin| {
            admin.report(pb::ReportRequest { brief: true, probe: false }).await
        })
        .await
        {
            Ok(report) if report.member == member.id.0 => {
                ask(address, limit, async |admin| {
                    require_epoch(admin, report.epoch, epoch).await?;
                    admin.purge(request).await
                })
                .await
            }
            Ok(_) => return vec![format!("{name}: it is starting, or another node has its address")],
            Err(_) => return vec![format!("{name}: it does not answer")],
        };
        match answer {
            Ok(answer) => answer.kept.iter().map(|place| format!("{name}: {place}")).collect(),
            Err(status) => vec![format!("{name}: {}", status.message())],
        }
    });
    calls.buffer_unordered(CALLS_AT_ONCE).flat_map(stream::iter).collect().await
}

fn report(map: &Map, prefix: &str, left: &Left, common: &Common) -> Result<()> {
    let mut lines = vec![match left.is_empty() {
        true => format!(
            "the deleted values under \"{prefix}\" have left the files of all {}",
            count(map.member_count(), "node")
        ),
        false => format!("the deleted values under \"{prefix}\" may still be at:"),
    }];
    lines.extend(left.iter().map(|place| format!("  {place}")));
    let archive = map.archive().map(|archive| &archive.destination.url);
    lines.push(archive.map_or("no archive is set; an earlier one keeps what it was sent".into(), |url| {
        format!(
            "the archive at {url} still holds all that it was sent. Run `tessera backup now --base`, and \
             `tessera backup prune` once that base is older than its --keep"
        )
    }));
    common.print(
        json!({"prefix": prefix, "purged": left.is_empty(), "left": left, "archive": archive}),
        lines.join("\n"),
    );
    if left.is_empty() {
        return Ok(());
    }
    Err(Exit::Unchecked.because(
        "the purge is not complete; see \"Erase deleted rows\" in docs/operations.md, and run it again",
    ))
}
