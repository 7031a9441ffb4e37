//! `tessera node remove --stolen`: whoever may still listen to a thief is given up.
//!
//! A member that has missed the removal believes whatever the key's holder tells it, and would pass that on. So each
//! member either confirms the removal or loses its disk. Those who confirm must in turn know whom not to read, so they
//! are asked again after every loss, until a round needs none.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use serde_json::json;
use tessera_api::pb::change_request::Change;
use tessera_api::{name_of, pb};
use tessera_map::Map;
use tessera_model::NodeId;
use tokio::time::sleep;

use super::{ASKING_PAUSE, revoke};
use crate::alarms::needing;
use crate::backup::check_loss;
use crate::certificate;
use crate::cluster::{Cluster, Keepers, PATIENCE, ask_each};
use crate::common::Common;
use crate::exit::Exit;
use crate::output::{note, some_of};

/// How long a member has to confirm, and how long its ranges then have to show that they can do without it.
const GRACE: Duration = Duration::from_secs(10);

type Members = BTreeSet<NodeId>;

/// It may be repeated, and may follow a plain removal.
pub async fn remove(cluster: &mut Cluster, name: &str, force: bool, common: &Common) -> Result<()> {
    if certificate::tls().is_none() {
        return Err(Exit::Invalid.because(
            "--stolen needs a cluster with TLS; without it, whoever reaches the port for peers counts as a node",
        ));
    }
    if cluster.map.can_remove(name) {
        // The node's own word counts for nothing.
        let node = cluster.map.member_named(name).map(|it| it.id);
        revoke(cluster, name, async |cluster| check(cluster, node.as_slice(), force).await).await?;
    } else if !cluster.map.has_removed(name) {
        return Err(Exit::Refused.because(format!(
            "there is no node {name}; `tessera cert revoke {name}` shuts out a key that was never a member's"
        )));
    }
    // The exit code of a step would say that nothing has changed.
    let disowned = disown_the_unaware(cluster, force).await.map_err(|error| {
        anyhow!(
            "{name} was removed, but some members may still trust its key: {error:#}. Replace the authority before \
             they return. The command may be repeated"
        )
    })?;
    common.print(
        json!({"name": name, "state": "removed", "disowned": disowned, "epoch": cluster.map.epoch()}),
        format_args!(
            "{name} was removed, and every remaining member has confirmed that. Clients and new nodes are safe from \
             its key only once the authority is replaced"
        ),
    );
    Ok(())
}

/// Returns the names of the members that it has disowned.
async fn disown_the_unaware(cluster: &mut Cluster, force: bool) -> Result<Vec<String>> {
    let mut disowned = vec![];
    loop {
        let map = cluster.map.clone();
        let (aware, unaware) = ask_to_confirm(&map).await?;
        if unaware.is_empty() {
            return Ok(disowned);
        } else if aware.is_empty() {
            bail!("no member confirms the removal");
        }
        *cluster = Cluster::open(&addresses(&map, &aware)).await?;
        check_majorities(cluster, &unaware).await?;
        let keepers = check(cluster, &Vec::from_iter(unaware.iter().copied()), force).await?;
        for node in unaware {
            disown(cluster, node, &keepers).await?;
            let name = name_of(&map, node);
            note(format_args!(
                "{name} has not confirmed, so its disk was given up; it is refilled when it runs"
            ));
            disowned.push(name);
        }
    }
}

async fn check(cluster: &Cluster, leavers: &[NodeId], force: bool) -> Result<Keepers> {
    if force { Ok(Keepers::default()) } else { check_loss(cluster, leavers).await }
}

fn addresses(map: &Map, nodes: &Members) -> Vec<String> {
    let members = map.members().filter(|member| nodes.contains(&member.id));
    members.map(|member| member.profile.client_address.to_string()).collect()
}

/// Sorts all members that may yet speak into those that have this map's removals on their disks, and the rest.
async fn ask_to_confirm(map: &Map) -> Result<(Members, Members)> {
    let (request, began) = (pb::ConfirmRequest { epoch: map.epoch().0 }, Instant::now());
    let members = map.members().map(|member| member.id);
    let (mut aware, mut unaware) =
        (Members::new(), Members::from_iter(members.filter(|&it| map.may_speak(it))));
    let mut noted = 0;
    loop {
        let answers =
            ask_each(addresses(map, &unaware), PATIENCE, async |admin| admin.confirm(request).await);
        for (node, answer) in unaware.clone().into_iter().zip(answers.await) {
            match answer {
                // A forged map can have any epoch, but not this hash, which depends on the removal's secret.
                Ok(answer) if (answer.member, answer.map_hash) == (node.0, Some(map.hash())) => {
                    aware.extend(unaware.take(&node))
                }
                Ok(_) | Err(_) => {}
            }
        }
        if unaware.is_empty() || began.elapsed() >= GRACE {
            return Ok((aware, unaware));
        } else if std::mem::replace(&mut noted, unaware.len()) != unaware.len() {
            let names = some_of(unaware.iter().map(|&node| name_of(map, node)));
            note(format_args!("waiting for {names} to confirm epoch {}", map.epoch()));
        }
        sleep(ASKING_PAUSE).await;
    }
}

/// No disk is given up unless all of them can be. The cluster checks that again for each (R16).
async fn check_majorities(cluster: &mut Cluster, unaware: &Members) -> Result<()> {
    let began = Instant::now();
    loop {
        let (reports, map) = (cluster.reports(|node| !unaware.contains(&node)).await, &cluster.map);
        match unaware.iter().find_map(|&node| Some((node, needing(map, &reports, node)?))) {
            None => return Ok(()),
            Some((node, range)) if began.elapsed() >= GRACE => {
                bail!(
                    "{} has not confirmed, and range {range} has no majority without it",
                    name_of(map, node)
                )
            }
            Some(_) => sleep(ASKING_PAUSE).await,
        }
        cluster.refresh().await;
    }
}

/// The first change is refused if a range needs the disk. The second sees to it that no operator takes the disk back.
async fn disown(cluster: &mut Cluster, node: NodeId, keepers: &Keepers) -> Result<()> {
    let is_gone = |map: &Map| !map.may_speak(node);
    let is_condemned =
        |map: &Map| is_gone(map) || map.rejoin_right(node).is_some_and(|it| it.condemned.is_some());
    bring_about(cluster, keepers, Change::Condemn(node.0), is_condemned).await?;
    bring_about(cluster, &Keepers::default(), Change::Disown(node.0), is_gone).await
}

/// The cluster forgets a lost member by itself once that holds nothing, and then refuses changes to it.
async fn bring_about(
    cluster: &mut Cluster,
    keepers: &Keepers,
    change: Change,
    is_made: impl Fn(&Map) -> bool,
) -> Result<()> {
    if !is_made(&cluster.map)
        && let Err(error) = cluster.change_beside(keepers, change, &is_made).await
    {
        cluster.refresh().await;
        if !is_made(&cluster.map) {
            return Err(error);
        }
    }
    Ok(())
}
