//! `tessera cert revoke` and `tessera cert revoked`: the cluster's list of clients that are shut out.

use std::path::Path;

use anyhow::Result;
use serde_json::json;
use tessera_access::{Role, Tls};
use tessera_api::pb::change_request::Change;

use crate::cluster::Cluster;
use crate::common::Common;
use crate::confirmation::unconfirmed;
use crate::exit::Exit;
use crate::output::{note, some_of};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The name (CN) in the client's certificates
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: String,
    /// Accept all certificates with this name again, a stolen one too if it has not expired
    #[arg(long)]
    undo: bool,
    /// Go on though a node has the name too, or the authority's folder knows no such holder
    #[arg(long, conflicts_with = "undo")]
    force: bool,
}

pub async fn run(Args { name, undo, force }: Args, authority: &Path, common: &Common) -> Result<()> {
    let mut cluster = Cluster::current(&common.addr).await?;
    if !undo && !force {
        check_name(&cluster, authority, &name)?;
    }
    let change = if undo { Change::Unrevoke(name.clone()) } else { Change::Revoke(name.clone()) };
    cluster.change(change, |map| map.revoked().contains(&name) != undo).await?;
    let unconfirmed = unconfirmed(&cluster).await;
    if !unconfirmed.is_empty() {
        note(format_args!(
            "not confirmed by {}; a node that is down or cut off learns of it when it hears from the others",
            some_of(&unconfirmed)
        ));
    }
    let state = match undo {
        true => "accepted",
        false if cluster.map.can_remove(&name) => "revoked, except for those of the node with that name",
        false => "revoked; give its successor another name",
    };
    common.print(
        json!({"name": name, "revoked": !undo, "epoch": cluster.map.epoch(), "unconfirmed": unconfirmed}),
        format_args!("the certificates of {name} are {state}"),
    );
    Ok(())
}

/// A mistyped name would be revoked with success, and leave the thief in.
fn check_name(cluster: &Cluster, authority: &Path, name: &str) -> Result<()> {
    let doubt = if cluster.map.can_remove(name) {
        format!("{name} is a node, whose certificates only `tessera node remove --stolen` voids")
    } else if name.contains('/') {
        format!("{name} looks like a path, and not like the name in a certificate")
    } else if authority.join("ca.key").exists() && !authority.join(name).exists() {
        format!("{} has no certificate for {name}", authority.display())
    } else if Tls::load(authority.join(name)).is_ok_and(|tls| tls.identity().role == Role::Feed) {
        format!("{name} is a feed server, whose key consumers trust until the authority is replaced")
    } else {
        return Ok(());
    };
    Err(Exit::Refused.because(format!("{doubt}; if a client does have this name, add --force")))
}

pub async fn list(common: &Common) -> Result<()> {
    let map = Cluster::newest(&common.addr).await?.map;
    let names = Vec::from_iter(map.revoked().names());
    if names.is_empty() {
        note("no certificate is revoked");
    }
    common.print(json!({"revoked": names, "epoch": map.epoch()}), names.join("\n"));
    Ok(())
}
