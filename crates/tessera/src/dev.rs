//! `tessera dev`: a cluster of real processes on one machine.
//!
//! It does nothing that an operator could not: it runs `tessera serve` for each node, and founds the
//! cluster as `tessera init` does. After that it only starts added nodes, and stops them all.

mod fleet;
mod folder;

use std::time::Duration;

use anyhow::Result;
use tessera_access::Role;
use tessera_map::{Autopilot, Settings};

use self::fleet::Fleet;
pub use self::folder::Folder;
use self::folder::{Listing, Plan};
use crate::common::Common;
use crate::exit::Exit;
use crate::founding::{self, Founding};
use crate::output::{count, note};
use crate::roll_call::RollCall;
use crate::{certificate, signals};

/// How often the nodes and the folder are looked at.
const TICK: Duration = Duration::from_millis(250);

/// Run a cluster on this machine, or resume the one in --dir
///
/// Stays in the foreground until SIGINT or SIGTERM, which stop every node. A node that dies is not
/// restarted. Once all serve, DIR/cluster.json lists their addresses, process ids and command lines.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera dev
  tessera dev --tls
  tessera dev --nodes 1000 --ranges 3000 --dir /tmp/large
  tessera dev --nodes 7 -- --client-threads 2")]
pub struct Args {
    /// Nodes of a new cluster
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    /// Zones over which they are dealt
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    zones: u16,
    /// Regions over which the zones are dealt [default: none]
    #[arg(long)]
    regions: Option<std::num::NonZeroUsize>,
    /// The client port of n1. Each node takes three ports: for clients, peers and HTTP
    #[arg(long, default_value_t = 7401, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// Give a new cluster mutual TLS, with its authority in DIR/certs and an admin's folder in DIR/certs/admin
    #[arg(long)]
    tls: bool,
    /// Let a new cluster repair, split, merge and balance its ranges; `tessera settings` changes this later
    #[arg(long)]
    autopilot: bool,
    /// Give each node's protocol thread a core of its own. Use it for only one cluster on a machine at a time
    #[arg(long)]
    pin: bool,
    #[command(flatten)]
    folder: Folder,
    #[command(flatten)]
    founding: founding::Args,
    /// Further options for each `tessera serve`
    #[arg(last = true, value_name = "SERVE OPTIONS")]
    serve_options: Vec<String>,
}

pub async fn run(args: Args, common: &Common) -> Result<()> {
    let Args { nodes, zones, regions, base_port, tls, autopilot, pin, folder, founding, serve_options } =
        args;
    let mut founding = founding.resolve(Settings::default()).await?;
    founding.settings.development = true;
    if autopilot {
        founding.settings.autopilot = Autopilot::ON;
    }
    founding.check(nodes)?;
    let stop_requested = signals::stop_requested()?;
    let (folder, _lock) = folder.claim()?;
    let plan = match folder.plan()? {
        Some(plan) => {
            note(format_args!("resuming the cluster in {folder}, with its own nodes, ranges and ports"));
            plan
        }
        None => Plan { nodes, zones: zones.into(), regions, base_port, tls },
    };
    if plan.tls {
        certificate::adopt(&folder.certify("admin", Role::Admin)?)?;
    }
    let mut fleet = Fleet::new(folder, plan, serve_options)?;
    if pin {
        fleet.pin()?;
    }
    let result = tokio::select! {
        result = tend(&mut fleet, &founding, common) => result,
        () = stop_requested => Ok(()),
    };
    fleet.stop().await;
    result
}

async fn tend(fleet: &mut Fleet, founding: &Founding, common: &Common) -> Result<()> {
    let addresses = fleet.start_all().await?;
    let answers = attend(fleet, RollCall::answering(&addresses)).await?.into_answers();
    if answers.iter().all(|answer| answer.token.is_some()) {
        founding.check(answers.len())?;
        tokio::select! {
            founded = founding.found(answers, Duration::MAX) => drop(founded?),
            ended = first_end(fleet) => return Err(ended),
        }
    } else {
        founding.restored_earlier(&answers).await?;
    }
    attend(fleet, RollCall::serving(&fleet.addresses())).await?;
    let listing = fleet.publish()?;
    common.print(serde_json::to_value(&listing)?, welcome(fleet, &listing, common));

    let mut newcomers: Option<RollCall> = None;
    loop {
        tokio::time::sleep(TICK).await;
        for ended in fleet.reap() {
            note(&ended);
            if newcomers.take_if(|roll| roll.misses(&ended.address)).is_some() {
                fleet.forget(&ended.address);
            }
        }
        if let Some(roll) = &mut newcomers {
            if roll.round().await {
                newcomers = None;
                fleet.publish()?;
            }
        } else {
            let added = fleet.start_added().unwrap_or_else(|error| {
                note(format_args!("{error:#}"));
                None
            });
            newcomers = added.map(|address| RollCall::serving(&[address]));
        }
    }
}

async fn first_end(fleet: &mut Fleet) -> anyhow::Error {
    loop {
        tokio::time::sleep(TICK).await;
        if let Some(ended) = fleet.reap().into_iter().next() {
            return Exit::Unreachable.because(ended);
        }
    }
}

/// Fails if a node ends meanwhile, unless that is because it has been removed from the cluster.
async fn attend(fleet: &mut Fleet, mut roll: RollCall) -> Result<RollCall> {
    loop {
        let complete = roll.round().await;
        for ended in fleet.reap() {
            if !ended.was_turned_away() {
                return Err(Exit::Unreachable.because(ended));
            }
            note(&ended);
            roll.excuse(&ended.address);
            fleet.forget(&ended.address);
        }
        if complete {
            return Ok(roll);
        }
    }
}

fn welcome(fleet: &Fleet, listing: &Listing, common: &Common) -> String {
    let addresses = fleet.addresses();
    let first = &addresses[..addresses.len().min(3)];
    let mut export = match first == common.addr {
        true => String::new(),
        false => format!("  export TESSERA_ADDR={}\n", first.join(",")),
    };
    if certificate::tls().is_some() {
        export += &format!("  export TESSERA_CERTS={}\n", fleet.folder().certs().join("admin").display());
    }
    let scheme = if certificate::tls().is_some() { "https" } else { "http" };
    format!(
        "{} serving, with data and logs in {}. Ctrl-C stops them.\nThe console is at {scheme}://{}/. Try:\n{export}  \
         tessera status\n  tessera put greeting hello\n  tessera bench transfer --seconds 10",
        count(addresses.len(), "node"),
        fleet.folder(),
        listing.nodes.first().map_or("", |node| &node.http),
    )
}
