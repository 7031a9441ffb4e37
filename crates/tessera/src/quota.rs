//! `tessera quota`: limits on what one caller may ask of each node.

use std::net::IpAddr;
use std::num::NonZeroU64;

use anyhow::Result;
use serde_json::{Value, json};
use tessera_api::pb::{self, change_request::Change};
use tessera_map::Quota;

use crate::cluster::Cluster;
use crate::common::Common;
use crate::confirmation::unconfirmed;
use crate::exit::Exit;
use crate::output::{note, some_of};

/// Limit the requests and rows a second that one caller may ask of each node
#[derive(clap::Subcommand)]
pub enum Command {
    /// Give a caller a quota, in place of any that it has
    ///
    /// Each node counts by itself, so a caller that spreads its requests over three nodes gets three times as much.
    /// A request over the quota applies nothing. It is refused with RESOURCE_EXHAUSTED, and clients send it again.
    ///
    /// A caller may save up a second's worth. The metric `tessera_answers_total` counts these refusals as `over_quota`.
    #[command(after_help = "Example:\n  tessera quota set reports --requests 200 --rows 50000")]
    Set {
        #[command(flatten)]
        caller: Caller,
        #[command(flatten)]
        limits: Limits,
    },
    /// List the quotas
    #[command(after_help = "Example:\n  tessera quota show")]
    Show {
        /// Only this caller's
        #[arg(value_parser = name)]
        name: Option<String>,
    },
    /// Take a caller's quota away
    #[command(after_help = "Example:\n  tessera quota remove reports")]
    Remove(Caller),
}

#[derive(clap::Args)]
pub struct Caller {
    /// As `tessera top --by caller` shows it: the name (CN) in its certificate, or without TLS its IP address
    #[arg(value_parser = name)]
    name: String,
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Limits {
    /// Requests a second, at each node
    #[arg(long, value_name = "N")]
    requests: Option<NonZeroU64>,
    /// Rows a second, at each node: the keys that its requests name, and the rows that its scans list
    #[arg(long, value_name = "N")]
    rows: Option<NonZeroU64>,
}

pub async fn run(command: Command, common: &Common) -> Result<()> {
    match command {
        Command::Set { caller, limits: Limits { requests, rows } } => {
            set(&caller.name, Some(Quota { requests, rows }), common).await
        }
        Command::Remove(caller) => set(&caller.name, None, common).await,
        Command::Show { name } => show(name.as_deref(), common).await,
    }
}

async fn set(name: &str, quota: Option<Quota>, common: &Common) -> Result<()> {
    let mut cluster = Cluster::current(&common.addr).await?;
    if !cluster.map.version().has_quotas() {
        return Err(Exit::Refused.because("quotas need cluster version 10; run `tessera upgrade finalize`"));
    }
    let Quota { requests, rows } = quota.unwrap_or_default();
    let [requests, rows] = [requests, rows].map(|limit| limit.map_or(0, NonZeroU64::get));
    let change = Change::Quota(pb::Quota { caller: name.into(), requests, rows });
    cluster.change(change, |map| map.quota_of(name) == quota).await?;
    let found = cluster.map.quota_of(name);
    if found != quota {
        return Err(
            Exit::Unknown.because(format!("someone else has changed it since: {}", line(name, found)))
        );
    }
    let unconfirmed = unconfirmed(&cluster).await;
    if !unconfirmed.is_empty() {
        note(format_args!(
            "not confirmed by {}; a node that is down or cut off learns of it when it hears from the others",
            some_of(&unconfirmed)
        ));
    }
    let mut result = entry(name, found.unwrap_or_default());
    (result["epoch"], result["unconfirmed"]) = (json!(cluster.map.epoch()), json!(unconfirmed));
    common.print(result, line(name, found));
    Ok(())
}

async fn show(only: Option<&str>, common: &Common) -> Result<()> {
    let map = Cluster::newest(&common.addr).await?.map;
    let quotas = Vec::from_iter(map.quotas().filter(|(name, _)| only.is_none_or(|only| only == *name)));
    if quotas.is_empty() {
        note(only.map_or("no caller has a quota".into(), |name| line(name, None)));
    }
    let (entries, lines): (Vec<_>, Vec<_>) =
        quotas.into_iter().map(|(name, quota)| (entry(name, quota), line(name, Some(quota)))).unzip();
    common.print(json!({"quotas": entries, "epoch": map.epoch()}), lines.join("\n"));
    Ok(())
}

fn entry(name: &str, Quota { requests, rows }: Quota) -> Value {
    json!({"name": name, "requests_per_second": requests, "rows_per_second": rows})
}

fn line(name: &str, quota: Option<Quota>) -> String {
    let Some(Quota { requests, rows }) = quota else { return format!("{name} has no quota") };
    let limits =
        [(requests, "requests"), (rows, "rows")].map(|(limit, what)| Some(format!("{} {what}", limit?)));
    format!(
        "{name} may ask each node for {} a second",
        Vec::from_iter(limits.into_iter().flatten()).join(" and ")
    )
}

/// An IP address has several spellings, and nodes use one.
fn name(text: &str) -> Result<String> {
    Ok(text.parse().map_or_else(|_| text.into(), |address: IpAddr| address.to_canonical().to_string()))
}
