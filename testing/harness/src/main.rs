//! Tries to catch real Tessera processes breaking a promise of `docs/promises.md`.
//!
//! It knows the nodes as a client and an operator do, through their public services, and as their
//! machines do, through signals, files, proxies and a preloaded library.

/// Prints a line with the time of day, to be read beside the nodes' logs.
macro_rules! say {
    ($($text:tt)*) => {{
        let now = humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string();
        println!("{} {}", &now[11..23], format_args!($($text)*))
    }};
}

mod archive;
mod campaign;
mod clients;
mod cluster;
mod damage;
mod deck;
mod fleet;
mod folders;
mod keys;
mod logs;
mod machine;
mod nemesis;
mod network;
mod node;
mod operator;
mod reboots;
mod scenario;
mod shim;
mod snapshots;
mod stopwatch;
mod tally;
mod trial;
mod wire;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use strum::IntoEnumIterator;

use crate::campaign::Campaign;
use crate::cluster::Cluster;
use crate::fleet::Fleet;
use crate::machine::Machine;
use crate::nemesis::Fault;
use crate::scenario::{Scenario, Stage};

/// Breaks real Tessera nodes under load, and checks every promise against what clients saw
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    command: Command,
    /// Decides the requests and the order of the faults, though not how they meet [default: a fresh one]
    #[arg(long, global = true)]
    seed: Option<u64>,
    /// Where to make the run's folder, which is kept if the run fails [default: the temporary folder]
    #[arg(long, global = true, value_name = "DIR")]
    dir: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a cluster, and break it in every way while its ranges move
    Run {
        #[command(flatten)]
        campaign: campaign::Options,
        #[command(flatten)]
        fleet: fleet::Options,
        #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u8).range(5..=64))]
        nodes: u8,
        /// Only these faults
        #[arg(long, value_delimiter = ',')]
        faults: Vec<Fault>,
        /// Not these faults
        #[arg(long, value_delimiter = ',', value_name = "FAULTS")]
        except: Vec<Fault>,
    },
    /// Play scripted stories, each on a cluster of its own
    Scenario {
        /// [default: all]
        scenarios: Vec<Scenario>,
        #[command(flatten)]
        fleet: fleet::Options,
    },
    /// Load, move and check a cluster that something else breaks. It writes keys that begin with "harness-"
    Record {
        #[command(flatten)]
        campaign: campaign::Options,
        /// Every node of the cluster
        #[arg(long, required = true, value_name = "HOST:PORT", value_delimiter = ',')]
        addr: Vec<String>,
    },
    /// Compare all that the change logs of running nodes vouch for, until interrupted
    Logs {
        #[arg(required = true)]
        data_folders: Vec<PathBuf>,
    },
}

#[tokio::main]
async fn main() -> ExitCode {
    let Err(error) = run(Args::parse()).await else { return ExitCode::SUCCESS };
    say!("{error:#}");
    ExitCode::FAILURE
}

async fn run(Args { command, seed, dir }: Args) -> Result<()> {
    let seed = seed.unwrap_or_else(|| fastrand::u64(..1_000_000_000));
    let name = format!("tessera-harness-{seed}-{}", std::process::id());
    let folder = &std::path::absolute(dir.unwrap_or_else(std::env::temp_dir).join(name))?;
    fs::create_dir_all(folder)?;
    say!("seed {seed}, in {}", folder.display());
    match command {
        Command::Run { campaign, fleet, nodes, faults, except } => {
            let mut faults = if faults.is_empty() { Fault::iter().collect() } else { faults };
            faults.retain(|fault| !except.contains(fault));
            let fleet = Fleet::new(&fleet.with_quota(), folder, nodes.into()).await?;
            let cluster = &Arc::new(Cluster::new(&fleet.addresses)?);
            let campaign = Campaign { options: &campaign, cluster, folder, seed };
            supervise(cluster, Some(&fleet), folder, campaign.with_faults(&fleet, &faults)).await?;
        }
        Command::Scenario { scenarios, fleet } => {
            for scenario in if scenarios.is_empty() { Scenario::iter().collect() } else { scenarios } {
                say!("{scenario}");
                let folder = &folder.join(scenario.to_string());
                fs::create_dir(folder)?;
                let fleet = &Fleet::new(&fleet, folder, scenario.machines()).await?;
                let cluster = &Arc::new(Cluster::new(&fleet.addresses)?);
                let stage = Stage { fleet, cluster, folder, seed };
                supervise(cluster, Some(fleet), folder, scenario.play(&stage)).await?;
            }
        }
        Command::Record { campaign, addr } => {
            let cluster = &Arc::new(Cluster::new(&addr)?);
            let campaign = Campaign { options: &campaign, cluster, folder, seed };
            supervise(cluster, None, folder, campaign.without_faults()).await?;
        }
        Command::Logs { data_folders } => logs::compare(&data_folders, folder).await?,
    }
    say!("every promise was kept");
    Ok(fs::remove_dir_all(folder)?)
}

/// Runs a test beside the checks that never stop, and leaves evidence if any of them fails.
async fn supervise(
    cluster: &Cluster,
    fleet: Option<&Fleet>,
    folder: &Path,
    test: impl Future<Output = Result<()>>,
) -> Result<()> {
    let end = tokio::select! {
        end = test => end,
        breach = cluster.watch() => breach,
        Some(breach) = async { Some(fleet?.watch().await) } => breach,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    };
    let mut machines = fleet.into_iter().flat_map(|fleet| &fleet.machines);
    let end = end.and_then(|()| machines.try_for_each(Machine::check_log));
    print!("{}", cluster.tally);
    if end.is_err() {
        fs::write(folder.join("state"), cluster.describe().await?)?;
    }
    end.with_context(|| format!("the run failed; its evidence is in {}", folder.display()))
}
