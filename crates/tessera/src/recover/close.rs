//! The first two epochs of a recovery, after which the other ranges no longer wait for the lost ones.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anyhow::Result;
use tessera_archive::Archive;
use tessera_map::{Change, Map, Plan, Stage, UNNOTED_ID_LEAD};
use tessera_model::{NodeId, Timestamp};
use tessera_protocol::Timing;
use tessera_protocol::loss::Question;
use tessera_recovery::Hearing;

use super::members::{of_all, running, speakers};
use super::prepare::check_archive;
use super::refound::founders;
use super::{advance, keep, loss_of};
use crate::cluster::Cluster;
use crate::exit::Exit;
use crate::output::{count, note, some_of};

/// All that could refuse the recovery is checked first, since the disks cannot be taken back.
pub async fn close(cluster: &mut Cluster, archive: &Archive, names: &[String]) -> Result<()> {
    if let Some(hash) = cluster.map.loss().and_then(|loss| loss.accepted) {
        let advice = format!("finish it with `tessera range recover --accept {hash:032x}`");
        return Err(Exit::Refused.because(format!("a report has been accepted; first {advice}")));
    }
    let runs = running(cluster).await?;
    let (nodes, next) = closed(cluster, names, &runs)?;
    let silent = speakers(cluster).filter(|member| !runs.contains(&member.id) && !nodes.contains(&member.id));
    let silent = BTreeSet::from_iter(silent.map(|member| &member.profile.name));
    if !silent.is_empty() {
        return Err(Exit::Unreachable.because(format!(
            "a disk of {} does not answer, and may be the only one that knows how a transaction has ended; \
             bring it back, or add it to --lost",
            some_of(silent)
        )));
    }
    let wanted = loss_of(&next)?;
    let has_them = |map: &Map| {
        let is_closed = |node| !map.may_speak(node) && map.loss().is_some_and(|it| it.nodes.contains(&node));
        nodes.iter().copied().all(is_closed)
            && map.loss().is_some_and(|it| it.generations.len() >= wanted.generations.len())
    };
    if !has_them(&cluster.map) {
        founders(&next, &runs)?;
        check_archive(archive, &next).await?;
        keep(archive, Timestamp(0), &()).await?;
        note(format_args!("closing ranges {}", some_of(next.lost_ranges().map(|range| range.id))));
        advance(cluster, Stage::Close(nodes.clone()), has_them).await?;
    }
    Ok(())
}

/// The members that the names mean, and the map that would follow.
fn closed(cluster: &Cluster, names: &[String], runs: &BTreeSet<NodeId>) -> Result<(Vec<NodeId>, Map)> {
    let (map, mut nodes) = (&cluster.map, Vec::new());
    for name in names {
        if !map.has_known(name) {
            return Err(cluster.refusal(format!("there is no node {name}; `tessera status` lists the nodes")));
        }
        let selves = Vec::from_iter(map.members().filter(|it| it.profile.name == *name).map(|it| it.id));
        // Once its old disk has been replaced in all ranges, the map forgets that.
        if map.loss().is_none() && !selves.is_empty() && selves.iter().all(|node| runs.contains(node)) {
            return Err(cluster.refusal(format!("{name} answers, so its disk is not lost")));
        }
        nodes.extend(selves.into_iter().filter(|node| !runs.contains(node)));
    }
    let (delta, mut verdicts) = map.draft([&Change::Recover(Stage::Close(nodes.clone()).into())]);
    verdicts.remove(0).map_err(|refusal| Exit::Refused.because(refusal))?;
    Ok((nodes, delta.and_then(|delta| map.advance(&delta)).expect("the change was allowed")))
}

pub async fn settle(cluster: &mut Cluster, archive: &Archive) -> Result<()> {
    let loss = loss_of(&cluster.map)?;
    if loss.unsettled.is_empty() {
        return Ok(());
    }
    note("asking every node to shut the lost nodes out");
    let first =
        of_all(cluster, &loss, async |witness| witness.testify(&Question::About(vec![])).await).await?;
    let closed_at = first.iter().map(|testimony| testimony.latest).max().unwrap_or_default();
    // D6. The plan's time is then above all that they can have confirmed.
    let expiry = Timing::default().lease_expiry();
    note(format_args!("waiting {} s, after which the lost nodes answer no client", expiry.as_secs()));
    tokio::time::sleep(expiry).await;
    // Another command may have come further meanwhile.
    cluster.refresh().await;
    if cluster.map.loss() != Some(&loss) {
        return Box::pin(settle(cluster, archive)).await;
    }
    note("asking every node for the transactions in doubt");
    let hearing = RefCell::new(Hearing::default());
    let hear_all = async |first: Question| {
        of_all(cluster, &loss, async |witness| {
            let mut next = Some(first.clone());
            while let Some(question) = next {
                let testimony = witness.testify(&question).await?;
                next = hearing.borrow_mut().hear(testimony);
            }
            Ok(())
        })
        .await
    };
    hear_all(Question::Pending { after: None }).await?;
    let question = hearing.borrow().question();
    hear_all(question).await?;
    let (mut plan, evidence) = hearing.into_inner().settle(&cluster.map, &loss);
    // D5. The wait was longer than that.
    plan.at = plan.at.max(closed_at + UNNOTED_ID_LEAD);
    let shares = count(plan.settlements.len(), "attempt");
    if plan.weight() > Plan::BYTES_MAX {
        let advice = "restore a new cluster from the archive";
        return Err(
            Exit::Refused.because(format!("{shares} are in doubt, more than the map can hold; {advice}"))
        );
    }
    plan.evidence.push(keep(archive, plan.at, &evidence).await?);
    note(format_args!("ending {shares} in the other ranges"));
    let is_settled = |map: &Map| map.loss().is_some_and(|it| it.unsettled.is_empty());
    advance(cluster, Stage::Settle(loss.since, plan), is_settled).await
}
