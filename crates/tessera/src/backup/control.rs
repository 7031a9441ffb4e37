//! `tessera backup start`, `stop` and `now`. They ask only nodes, so the command needs no keys for the archive.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tessera_api::pb;
use tessera_api::pb::change_request::Change;
use tessera_archive::Location;
use tessera_map::{Destination, Member};
use tessera_model::Timestamp;
use tonic::{Code, Status};

use super::confirm::{self, in_contract, wait_until_confirmed};
use super::restorable::wait_until_shipped;
use super::time;
use crate::cluster::{Cluster, ask_each};
use crate::common::Common;
use crate::exit::Exit;
use crate::output::{note, some_of};

/// Longer than a node waits for the archive.
const PROBE_PATIENCE: Duration = Duration::from_secs(60);
/// For so long, and two ticks, a command that leaves an archive waits for its last writes.
const STOP_PATIENCE: Duration = Duration::from_secs(30);
const FORCED_STOP_PATIENCE: Duration = Duration::from_secs(10);

pub async fn start(url: &str, tick: Option<Duration>, without: &[String], common: &Common) -> Result<()> {
    let url = url.parse::<Location>()?.to_string();
    let mut cluster = Cluster::current(&common.addr).await?;
    let present = cluster.map.archive().map(|setting| setting.destination.clone());
    let tick = tick.or(present.as_ref().map(|present| present.tick)).unwrap_or(Duration::from_secs(1));
    let wanted = Destination { url, tick };
    let archive = in_contract(&wanted);
    probe(&cluster, &archive, without).await?;
    let earlier = present.as_ref().filter(|earlier| earlier.url != wanted.url);
    if let Some(Destination { url, tick }) = earlier {
        let shipped = tokio::time::timeout(STOP_PATIENCE + 2 * *tick, wait_until_shipped(&mut cluster)).await;
        let advice = "try again later, or first give them up with `tessera backup stop --force`";
        let refusal = format!("the backup goes on to {url}, which still lacks some writes; {advice}");
        shipped.map_err(|_| Exit::Refused.because(refusal))??;
    }
    if present.as_ref() != Some(&wanted) {
        cluster
            .change(Change::StartBackup(archive), |map| {
                map.archive().is_some_and(|set| set.destination == wanted)
            })
            .await?;
    }
    if let Some(earlier) = earlier {
        note(format_args!("nothing more is written to {}", earlier.url));
    }
    note(format_args!("the nodes write to {}, and go on if this command is stopped", wanted.url));
    let at = wait_until_confirmed(&mut cluster, false).await?;
    // Each node learns from when on the archive counts, so that it can vouch for a dead one even if that is away.
    let request = || pb::FindWritesRequest { debtors: vec![], reads_archive: true };
    cluster.survey(|_| true, async |admin| admin.find_writes(request()).await).await;
    print_restorable(at, common);
    Ok(())
}

pub async fn now(new_base: bool, common: &Common) -> Result<()> {
    let mut cluster = Cluster::newest(&common.addr).await?;
    print_restorable(wait_until_confirmed(&mut cluster, new_base).await?, common);
    Ok(())
}

pub async fn stop(force: bool, common: &Common) -> Result<()> {
    let mut cluster = Cluster::current(&common.addr).await?;
    let Some(to) = cluster.map.archive().map(|setting| setting.destination.clone()) else {
        common.print(json!({"at": null}), "The cluster has no archive.");
        return Ok(());
    };
    let patience = if force { FORCED_STOP_PATIENCE } else { STOP_PATIENCE } + 2 * to.tick;
    let request =
        |at: Timestamp, closes| pb::ConfirmCutRequest { archive: Some(in_contract(&to)), at: at.0, closes };
    let last =
        match tokio::time::timeout(patience, wait_until_shipped(&mut cluster)).await.ok().transpose()? {
            Some(at) => match confirm::confirm(&cluster, request(at, false), PROBE_PATIENCE).await {
                Ok(()) => Ok(at),
                Err(status) => {
                    Err(format!("the last cut was not found in the archive ({})", status.message()))
                }
            },
            None => Err("the archive still lacks some writes".into()),
        };
    let at = match last {
        Err(why) if !force => {
            let advice = "try again once `tessera backup now` has succeeded, or stop it with --force";
            return Err(Exit::Refused.because(format!("the backup goes on, since {why}; {advice}")));
        }
        last => last.inspect_err(|why| note(format_args!("warning: {why}"))).ok(),
    };
    cluster.change(Change::StopBackup(pb::StopBackup {}), |map| map.archive().is_none()).await?;
    if let Some(at) = at
        && let Err(status) = confirm::confirm(&cluster, request(at, true), PROBE_PATIENCE).await
    {
        note(format_args!("warning: the archive was not marked as closed: {}", status.message()));
    }
    let end = match at {
        Some(at) => format!("It can restore {}", time::show(at)),
        None => "It may lack the last writes; `tessera backup verify` shows what it can restore".into(),
    };
    common.print(
        json!({"at": at.map(|at| at.to_string())}),
        format_args!("Nothing more is written to {}. {end}.", to.url),
    );
    Ok(())
}

fn print_restorable(at: Timestamp, common: &Common) {
    common.print(json!({"at": at.to_string()}), format_args!("The archive can restore {}.", time::show(at)));
}

/// One node writes a nonce to the archive, and all others must find it there. Only then is an archive begun.
async fn probe(cluster: &Cluster, archive: &pb::Archive, without: &[String]) -> Result<()> {
    without.iter().try_for_each(|name| cluster.node(name).map(drop))?;
    let members: Vec<_> =
        cluster.present().filter(|member| !without.contains(&member.profile.name)).collect();
    let (writer, readers) =
        members.split_at_checked(1).ok_or_else(|| Exit::Invalid.because("--without leaves no node"))?;
    let nonce = fastrand::u64(..);
    for (members, first, trial) in [(writer, true, true), (readers, false, true), (writer, false, false)] {
        let request = pb::ProbeArchiveRequest { archive: Some(archive.clone()), nonce, first, trial };
        let addresses = members.iter().map(|member| &member.profile.client_address);
        let answers =
            ask_each(addresses, PROBE_PATIENCE, async |admin| admin.probe_archive(request.clone()).await)
                .await;
        let failed: Vec<_> = members
            .iter()
            .zip(answers)
            .filter_map(|(&member, answer)| Some((member, answer.err()?)))
            .collect();
        if let Some(error) = failure_of(&failed) {
            return Err(error);
        }
    }
    Ok(())
}

fn failure_of(failed: &[(&Member, Status)]) -> Option<anyhow::Error> {
    let ((member, status), others) = failed.split_first()?;
    let (name, reason) = (&member.profile.name, status.message());
    let (exit, mut words) = match status.code() {
        Code::PermissionDenied => return Some(Exit::Denied.because(reason)),
        Code::FailedPrecondition | Code::InvalidArgument | Code::ResourceExhausted => {
            (Exit::Refused, format!("{name} cannot use the archive: {reason}"))
        }
        _ => (
            Exit::Unreachable,
            format!("{name} does not answer ({reason}); start it, or name it with --without"),
        ),
    };
    if !others.is_empty() {
        words += &format!(
            ". The check also failed on {}",
            some_of(others.iter().map(|(member, _)| &member.profile.name))
        );
    }
    Some(exit.because(format!("the cluster was not changed, since {words}")))
}
