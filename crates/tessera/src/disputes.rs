//! Telling an operator that replicas have differed, and ending a halt that no majority can.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use serde_json::json;
use tessera_api::pb::overrule_request::Ruling;
use tessera_api::pb::{self, DisputeState};
use tessera_map::Member;
use tessera_model::{NodeId, RangeId, Timestamp};
use tonic::Code;

use crate::alarms::overrule;
use crate::cluster::{Cluster, PATIENCE, Reports, ask};
use crate::common::Common;
use crate::exit::Exit;
use crate::founding::now;
use crate::mend::{self, Replica};
use crate::output::{escape, note, some_of};

/// For how long a dispute that has ended is still shown.
const SHOWN_FOR: Duration = Duration::from_hours(24);
const KEYS_MAX: usize = 4;
const POLL: Duration = Duration::from_millis(200);

/// One sentence for each attempt, as the replica tells it that has come furthest, and one for each replica that may need a mend.
pub fn alarms(reports: &Reports) -> Vec<String> {
    let mut all = Vec::from_iter(reports.values().flat_map(|report| &report.ranges).flat_map(|replica| {
        replica.disputes.iter().map(|dispute| (&dispute.attempt, (replica.range, dispute)))
    }));
    all.sort_by_key(|(_, (_, dispute))| dispute.state);
    BTreeMap::from_iter(all)
        .into_values()
        .filter_map(|(range, dispute)| alarm(reports, range, dispute))
        .chain(
            reports.values().flat_map(|report| report.ranges.iter().filter_map(|it| flaw(&report.name, it))),
        )
        .map(|words| format!("{words}; see \"Replicas differ\" in docs/troubleshooting.md"))
        .collect()
}

fn flaw(name: &str, replica: &pb::RangeReport) -> Option<String> {
    let (range, has_halted) = (replica.range, replica.condition() == pb::Condition::Disputed);
    let is_in_dispute = replica.disputes.iter().any(|dispute| dispute.state() == DisputeState::Open);
    let state = match (replica.convicted, has_halted) {
        (true, false) => {
            return Some(format!("rows of {name} in range {range} do not add up, and are being compared"));
        }
        (true, true) => "its rows do not add up",
        (false, true) if !is_in_dispute => "it is outvoted, and no replica can give it a copy",
        (false, _) => return None,
    };
    Some(format!(
        "range {range} has halted on {name}, and {state}. Bring back any replica that is absent, or run \
         `tessera range mend {range}`"
    ))
}

fn alarm(reports: &Reports, range: u64, dispute: &pb::Dispute) -> Option<String> {
    let request = match uuid::Uuid::from_slice(&dispute.uuid) {
        Ok(uuid) => format!("request {uuid} of key {}", escape(&dispute.home_key)),
        Err(_) => format!("attempt {}", dispute.attempt),
    };
    let keys = some_of(dispute.keys.iter().map(|key| escape(key)));
    let subject = if keys.is_empty() { request } else { format!("{request}, which uses {keys}") };
    let nodes = if dispute.nodes.is_empty() { "replicas".into() } else { some_of(&dispute.nodes) };
    let outvoted = some_of(&dispute.outvoted);
    let is_recent = now() < Timestamp(dispute.unix_ns) + SHOWN_FOR;
    let words = match dispute.state() {
        DisputeState::Open => format!(
            "{nodes} differ in range {range} on {subject}.{} The range halts until a majority of its replicas agree, so \
             bring back any that is absent. If that cannot be, `tessera range resume {range} --keep NODE` goes on with one node's rows",
            values(reports, range)
        ),
        DisputeState::Inconclusive if is_recent => format!(
            "{nodes} differed in range {range} on {subject}, and nothing showed which is right; \
             run `tessera check --range {range}`"
        ),
        DisputeState::Settled if is_recent => {
            let theirs =
                Vec::from_iter(reports.values().filter(|report| dispute.outvoted.contains(&report.name)));
            let mut replicas = theirs.iter().flat_map(|report| &report.ranges).filter(|it| it.range == range);
            let is_repaired = theirs.len() == dispute.outvoted.len()
                && replicas.all(|replica| replica.condition() == pb::Condition::Current);
            let state = if is_repaired { "has been repaired" } else { "takes a copy from the others" };
            format!(
                "{outvoted} had a wrong row in range {range}, and {state}. It showed in {subject}. Check the hardware"
            )
        }
        _ => return None,
    };
    Some(words)
}

/// A sentence for each of the first few keys at which the replicas of a halted range hold different values.
fn values(reports: &Reports, range: u64) -> String {
    let mut holders = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for report in reports.values() {
        for row in report.ranges.iter().filter(|it| it.range == range).flat_map(|it| &it.disputed_rows) {
            let name = format!("{}{}", report.name, if row.stale { " (which is behind)" } else { "" });
            holders.entry(&row.key).or_default().entry(&row.value).or_default().push(name);
        }
    }
    holders.retain(|_, values| values.len() > 1);
    let sentences = holders.into_iter().take(KEYS_MAX).map(|(key, values)| {
        let values = values.into_iter().map(|(value, names)| {
            format!("{} on {}", value.as_deref().map_or("absent".into(), escape), names.join(" and "))
        });
        format!(" Key {} is {}.", escape(key), some_of(values))
    });
    sentences.collect()
}

pub async fn keep(cluster: &Cluster, range: RangeId, name: &str, force: bool, common: &Common) -> Result<()> {
    let member = cluster.node(name)?;
    if !cluster.range(range)?.holders().contains(&member.id) {
        return Err(cluster.refusal(format!("{name} holds no replica of range {range}")));
    }
    if !force && let Some(objection) = objection(cluster, member, range).await {
        return Err(Exit::Refused.because(format!(
            "{name} {objection}, so keeping it can make money or undo confirmed writes, and nothing was changed. \
             Keep another node, or try `tessera range mend {range}`. As a last resort, add --force"
        )));
    }
    let replica = if force { Replica::of(cluster, member, range).await.ok() } else { None };
    let broken = replica.map(|it| it.flaws.broken).unwrap_or_default();
    let ruling = Ruling::KeepRows(pb::KeptRows { name: name.into(), range: range.0, force });
    let keeper = pb::Keeper { member: member.id.0, range: range.0, force };
    let fellows =
        Vec::from_iter(cluster.range(range)?.holders().into_iter().filter(|&node| node != member.id));
    let kept = async {
        make_way(cluster, name, keeper, &fellows).await?;
        overrule(cluster, &[member.id], ruling).await
    };
    let kept = kept.await;
    if !kept.as_ref().map_or_else(|error| Exit::of(error) == Some(Exit::Unknown), |&is_kept| is_kept) {
        // Whoever misses this waits for a minute.
        join_all(fellows.iter().map(|&node| prepare(cluster, node, Ruling::CallOffKeep(keeper)))).await;
    }
    if !kept? {
        return Err(Exit::Refused.because(format!(
            "range {range} has not halted on {name} over replicas that differ, or {name} lacks some of its rows, \
             or another node has been chosen within the last minute, so nothing was changed; see `tessera status`"
        )));
    }
    if !broken.is_empty() {
        note(format_args!(
            "the rows of {name} {} did not add up, and now count as right. Write the right values yourself. If a replica \
             returns and differs there, it is likely the right one",
            some_of(broken.iter().map(mend::in_words))
        ));
    }
    common.print(
        json!({"range": range, "resumed": true, "kept": name}),
        format_args!(
            "range {range} goes on with the rows of {name}, and the replicas that differed take a copy; \
             run `tessera check --range {range}` once all are up"
        ),
    );
    Ok(())
}

/// Any two majorities share a replica, so two keeps of different nodes cannot both get past this.
async fn make_way(cluster: &Cluster, name: &str, keeper: pb::Keeper, fellows: &[NodeId]) -> Result<()> {
    let range = cluster.range(RangeId(keeper.range))?;
    let answers = join_all(fellows.iter().map(|&node| prepare(cluster, node, Ruling::MakeWay(keeper)))).await;
    let answers = BTreeMap::from_iter(fellows.iter().copied().zip(answers));
    let reason = if answers.values().any(|answer| *answer == Some(false)) {
        format!(
            "{name} has been outvoted, or another node has been chosen within the last minute; see `tessera status`"
        )
    } else if keeper.force
        || range.generations().all(|open| open.quorum(|node| answers.get(&node).is_none_or(Option::is_some)))
    {
        return Ok(());
    } else {
        "no majority of its replicas answers, so another may have been kept. Bring one back, or as a last resort add --force".into()
    };
    Err(Exit::Refused.because(format!("nothing was changed in range {}, since {reason}", range.id.0)))
}

/// Whether the node agrees, if it answers. One of release 0.10.0 does not know these words, and so cannot object.
async fn prepare(cluster: &Cluster, node: NodeId, ruling: Ruling) -> Option<bool> {
    let address = cluster.address_of(cluster.map.member(node)?);
    let request = pb::OverruleRequest { ruling: Some(ruling) };
    match ask(&address, PATIENCE, async |admin| admin.overrule(request.clone()).await).await {
        Ok(answer) => Some(!answer.unchanged),
        Err(status) => (status.code() == Code::InvalidArgument).then_some(true),
    }
}

/// Waits for the replica's proof. This only gives the reason: a node that does not answer here refuses by itself.
async fn objection(cluster: &Cluster, member: &Member, range: RangeId) -> Option<&'static str> {
    let mut has_waited = false;
    loop {
        match Replica::of(cluster, member, range).await.ok()?.flaws.objection() {
            pb::Objection::Unspecified => return None,
            pb::Objection::Convicted => return Some("has rows that do not add up to their seals"),
            pb::Objection::Outvoted => return Some("has been outvoted"),
            pb::Objection::Proving if std::mem::replace(&mut has_waited, true) => {}
            pb::Objection::Proving => {
                note(format_args!("waiting for {} to add up its rows", member.profile.name))
            }
        }
        tokio::time::sleep(POLL).await;
    }
}
