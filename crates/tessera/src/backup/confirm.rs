//! Has a node look in the archive for a cut, as a restore would. The nodes' reports tell only what they once stored.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::Result;
use tessera_api::pb;
use tessera_map::Destination;
use tessera_model::{Epoch, Timestamp};
use tonic::{Code, Status};

use super::restorable::wait_until_restorable;
use crate::cluster::{Cluster, ask, require_epoch};
use crate::exit::Exit;
use crate::output::note;

/// For one node. It doubles whenever none has answered, since a large archive takes long.
const PATIENCE: Duration = Duration::from_secs(30);

/// The time of a cut that has all that was answered so far, and that was found in the archive.
pub async fn wait_until_confirmed(cluster: &mut Cluster, new_base: bool) -> Result<Timestamp> {
    let (mut at, mut patience, mut has_mended) =
        (wait_until_restorable(cluster, new_base).await?, PATIENCE, false);
    loop {
        let to = &cluster.map.archive().expect("it was just waited for").destination;
        let request = pb::ConfirmCutRequest { archive: Some(in_contract(to)), at: at.0, closes: false };
        let Err(status) = confirm(cluster, request, patience).await else { return Ok(at) };
        let reason = status.message();
        match status.code() {
            Code::DataLoss if !has_mended => {
                note(format_args!(
                    "warning: objects have gone from the archive, so all rows are written anew: {reason}"
                ));
                (at, has_mended) = (wait_until_restorable(cluster, true).await?, true);
            }
            Code::DataLoss | Code::FailedPrecondition => {
                return Err(
                    Exit::Refused.because(format!("the archive cannot restore the present: {reason}"))
                );
            }
            Code::PermissionDenied => return Err(Exit::Denied.because(reason)),
            code => {
                note(format_args!("asking again, since no node could read the archive: {reason}"));
                patience *= if code == Code::DeadlineExceeded { 2 } else { 1 };
                tokio::time::sleep(Duration::from_secs(1)).await;
                at = wait_until_restorable(cluster, false).await?;
            }
        }
    }
}

pub fn in_contract(to: &Destination) -> pb::Archive {
    pb::Archive { url: to.url.clone(), tick_ms: to.tick.as_millis() as u32 }
}

/// Asks up to three nodes in turn, first those that reach the archive, until one can tell.
/// That node also stores the settings and the revoked names, so it must have the newest map.
pub async fn confirm(
    cluster: &Cluster,
    request: pb::ConfirmCutRequest,
    patience: Duration,
) -> Result<(), Status> {
    let mut nodes = Vec::from_iter(cluster.reports(|_| true).await);
    fastrand::shuffle(&mut nodes);
    let is_failing =
        |report: &pb::ReportResponse| report.archive.as_ref().is_some_and(|it| !it.failure.is_empty());
    nodes.sort_by_key(|(_, report)| (is_failing(report), Reverse(report.epoch)));
    let sound = nodes.first().filter(|(_, report)| !is_failing(report));
    let newest = sound.map_or(0, |(_, report)| report.epoch).max(cluster.map.epoch().0);
    let mut failures = Vec::from_iter(nodes.is_empty().then(|| Status::unavailable("no node answers")));
    for (member, report) in
        nodes.iter().filter_map(|(node, report)| Some((cluster.map.member(*node)?, report)))
    {
        let answer = ask(&member.profile.client_address, patience, async |admin| {
            require_epoch(admin, report.epoch, Epoch(newest)).await?;
            admin.confirm_cut(request.clone()).await
        });
        let answer = answer.await;
        let Err(status) = answer else { return Ok(()) };
        match status.code() {
            Code::DataLoss | Code::FailedPrecondition | Code::PermissionDenied => return Err(status),
            _ if failures.len() == 2 => return Err(status),
            _ => failures.push(status),
        }
    }
    failures.pop().map_or(Ok(()), Err)
}
